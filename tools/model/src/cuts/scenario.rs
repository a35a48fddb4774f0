//! The rules, by their numbers in the architecture, and the bounds of a search.

use clap::{Args, ValueEnum, value_parser};

/// Something that cuts cannot do without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, ValueEnum)]
pub enum Rule {
    /// 18. Taking a key raises the clock to its version.
    AdoptionRaisesClock,
    /// 18. So does taking a read lease.
    ReadLeaseRaisesClock,
    /// 18. A key with no value is granted at the latest time that its group has been sent.
    MissingKeyGetsLatestTime,
    /// 18. A soft grant reads that time no earlier than it reads the row.
    LatestTimeIsReadAfterRow,
    /// 18. A new leader has that time, and so does a group's child.
    LatestTimeIsReplicated,
    /// 19. A clock enters a tick only once the store's has reached the one before.
    ClockAwaitsStore,
    /// 19. The first cut is chosen once every tenure times all that it does.
    FirstCutAwaitsAll,
    /// 20. A tick is not closed while one of its parts is running,
    TickAwaitsRunningParts,
    /// 20. or is not durable.
    TickAwaitsDurability,
    /// 20. A new tenure's clock starts at the store's.
    NewTenureStartsAtClock,
    /// 20. A retired tenure holds cuts up until its tail is uploaded.
    RetiredTenureStillOwes,
    /// 20. A journal keeps what is not uploaded.
    TrimAwaitsUpload,
    /// 21. A base is scanned once all up to the cut that it follows is written back.
    BaseAwaitsWriteBack,
    /// 21. It serves only the cuts that have all which it may have seen.
    BaseAwaitsLaterCut,
}

impl Rule {
    pub(super) fn witness(self) -> Scenario {
        match self {
            Self::AdoptionRaisesClock | Self::ReadLeaseRaisesClock => Scenario::SHARING,
            Self::MissingKeyGetsLatestTime
            | Self::LatestTimeIsReadAfterRow
            | Self::LatestTimeIsReplicated => Scenario::REMOVAL,
            Self::ClockAwaitsStore | Self::FirstCutAwaitsAll => Scenario::START,
            Self::TickAwaitsRunningParts
            | Self::TickAwaitsDurability
            | Self::NewTenureStartsAtClock
            | Self::RetiredTenureStillOwes
            | Self::TrimAwaitsUpload => Scenario::RECOVERY,
            Self::BaseAwaitsWriteBack | Self::BaseAwaitsLaterCut => Scenario::BASE,
        }
    }
}

/// Who takes part, and how often each event may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Args)]
pub struct Scenario {
    /// Tenures that are there from the start.
    #[arg(long, default_value_t = 2)]
    pub tenures: u8,
    /// Those that begin later.
    #[arg(long, default_value_t)]
    pub newcomers: u8,
    /// How many keys there are.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u8).range(1..=2))]
    pub keys: u8,
    /// Transactions. Each writes or deletes one key, and may read the other.
    #[arg(long, default_value_t = 2)]
    pub transactions: u8,
    /// Ticks of the store's clock.
    #[arg(long, default_value_t = 2)]
    pub ticks: u8,
    /// Tenures sealed and retired.
    #[arg(long, default_value_t)]
    pub recoveries: u8,
    /// Keys that are let go, so that their rows may be dropped, and their group's leader replaced.
    #[arg(long, default_value_t)]
    pub releases: u8,
    /// The tenures have yet to hear that the archive is on.
    #[arg(long)]
    pub is_starting: bool,
    /// A base is scanned.
    #[arg(long)]
    pub has_base: bool,
}

const PLAIN: Scenario = Scenario {
    tenures: 2,
    newcomers: 0,
    keys: 1,
    transactions: 2,
    ticks: 2,
    recoveries: 0,
    releases: 0,
    is_starting: false,
    has_base: false,
};

impl Scenario {
    const SHARING: Self = Self { keys: 2, transactions: 3, ticks: 1, ..PLAIN };
    const REMOVAL: Self = Self { releases: 1, recoveries: 1, ..PLAIN };
    const START: Self = Self { is_starting: true, recoveries: 1, ..PLAIN };
    const RECOVERY: Self = Self { tenures: 1, newcomers: 1, recoveries: 2, ..PLAIN };
    const BASE: Self = Self { has_base: true, ticks: 3, ..PLAIN };
    const FUZZY_BASE: Self = Self { tenures: 1, keys: 2, ..Self::BASE };

    pub(super) const ALL: [(&str, Self); 6] = [
        ("handoffs and read leases", Self::SHARING),
        ("a row that is dropped", Self::REMOVAL),
        ("the archive's start", Self::START),
        ("tenures that come and go", Self::RECOVERY),
        ("a base", Self::BASE),
        ("a base of two keys", Self::FUZZY_BASE),
    ];
}
