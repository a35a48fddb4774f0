//! The bounds of a search.
//!
//! States multiply with every kind of event allowed, so there are several small
//! scenarios rather than one large one.

use clap::{Args, value_parser};

use crate::record::TENURES_MAX;

/// Who takes part, and how often each event may happen. Deliveries have no bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Args)]
pub struct Scenario {
    /// How many tenures there are.
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u8).range(1..=TENURES_MAX as i64))]
    pub tenures: u8,
    /// Attempts to get the key.
    #[arg(long, default_value_t)]
    pub attempts: u8,
    /// Soft grants.
    #[arg(long, default_value_t)]
    pub grants: u8,
    /// Journal entries: writes, deletions, handoffs, read leases and revocations.
    #[arg(long, default_value_t)]
    pub entries: u8,
    /// How many of those entries may be shares.
    #[arg(long, default_value_t)]
    pub read_leases: u8,
    /// Keys let go before that is durable.
    #[arg(long, default_value_t)]
    pub early_releases: u8,
    /// Tenures sealed and recovered.
    #[arg(long, default_value_t)]
    pub recoveries: u8,
    /// Leaders elected while the last one still answers.
    #[arg(long, default_value_t)]
    pub elections: u8,
    /// Planned transfers of leadership.
    #[arg(long, default_value_t)]
    pub transfers: u8,
    /// Child groups, to which the key then moves.
    #[arg(long, default_value_t)]
    pub splits: u8,
    /// Grants that a leader writes back itself.
    #[arg(long, default_value_t)]
    pub persists: u8,
    /// Clients dismissed.
    #[arg(long, default_value_t)]
    pub dismissals: u8,
    /// Raises of the low-water mark.
    #[arg(long, default_value_t)]
    pub floors: u8,
    /// Times that the horizon passes the key's value, as if it were an id.
    #[arg(long, default_value_t)]
    pub expiries: u8,
    /// Rows read some steps before the claim that uses them.
    #[arg(long, default_value_t)]
    pub early_reads: u8,
    /// Write-backs lie unmerged until a checkpoint, which is a step of its own.
    #[arg(long)]
    pub lazy_merges: bool,
}

const TWO_TENURES: Scenario = Scenario {
    tenures: 2,
    attempts: 0,
    grants: 0,
    entries: 0,
    read_leases: 0,
    early_releases: 0,
    recoveries: 0,
    elections: 0,
    transfers: 0,
    splits: 0,
    persists: 0,
    dismissals: 0,
    floors: 0,
    expiries: 0,
    early_reads: 0,
    lazy_merges: false,
};

impl Scenario {
    /// A leader is deposed, and goes on granting.
    pub const FAILOVER: Self =
        Self { attempts: 3, grants: 2, entries: 1, elections: 1, persists: 1, ..TWO_TENURES };

    /// A second leader is deposed during its grace, or after.
    pub const TWO_FAILOVERS: Self =
        Self { attempts: 3, grants: 3, entries: 1, elections: 2, ..TWO_TENURES };

    /// An idle client is dismissed around a failover.
    pub const DISMISSAL: Self = Self {
        attempts: 2,
        grants: 2,
        entries: 1,
        elections: 1,
        persists: 1,
        dismissals: 1,
        ..TWO_TENURES
    };

    /// A taker is recovered around a failover.
    pub const RECOVERY: Self = Self {
        tenures: 3,
        attempts: 3,
        grants: 3,
        entries: 1,
        elections: 1,
        recoveries: 1,
        ..TWO_TENURES
    };

    /// An early release is lost, while both its asker and a third tenure claim the key.
    pub const EARLY_RELEASE: Self = Self { early_releases: 1, elections: 0, ..Self::RECOVERY };

    /// A key is released early around a failover.
    pub const EARLY_RELEASE_FAILOVER: Self =
        Self { attempts: 3, grants: 3, entries: 1, early_releases: 1, elections: 1, ..TWO_TENURES };

    /// A key is shared before it has a record.
    pub const SHARES: Self = Self {
        attempts: 2,
        grants: 2,
        entries: 2,
        elections: 1,
        recoveries: 1,
        read_leases: 1,
        ..TWO_TENURES
    };

    /// A tombstone is dropped while old after-images are still about.
    pub const REMOVAL: Self = Self { attempts: 3, grants: 2, entries: 3, floors: 1, ..TWO_TENURES };

    /// The low-water mark rises around a failover, and the replicas compact at different times.
    pub const REMOVAL_FAILOVER: Self =
        Self { attempts: 2, grants: 2, entries: 2, elections: 1, floors: 1, ..TWO_TENURES };

    /// A record becomes a tombstone with no change to its stamp.
    pub const ID_WINDOW: Self =
        Self { attempts: 3, grants: 3, entries: 2, floors: 1, expiries: 1, ..TWO_TENURES };

    /// Write-backs lie unmerged while the low-water mark rises and tombstones are dropped.
    pub const OPERANDS: Self =
        Self { attempts: 2, grants: 2, entries: 3, floors: 1, lazy_merges: true, ..TWO_TENURES };

    /// After-images are applied, and tombstones dropped, between a claim's read and its answer.
    pub const STALE_ROWS: Self =
        Self { attempts: 3, grants: 3, entries: 2, floors: 1, early_reads: 1, ..TWO_TENURES };

    /// A planned transfer comes before or after a failover.
    pub const TRANSFER: Self =
        Self { attempts: 2, grants: 2, entries: 1, elections: 1, transfers: 1, ..TWO_TENURES };

    /// A tombstone is dropped while a child group is being filled.
    pub const SPLIT: Self =
        Self { attempts: 2, grants: 2, entries: 2, floors: 1, splits: 1, ..TWO_TENURES };

    pub(super) const ALL: [(&str, Self); 14] = [
        ("failover", Self::FAILOVER),
        ("two failovers", Self::TWO_FAILOVERS),
        ("dismissal", Self::DISMISSAL),
        ("recovery", Self::RECOVERY),
        ("early release", Self::EARLY_RELEASE),
        ("early release failover", Self::EARLY_RELEASE_FAILOVER),
        ("shares", Self::SHARES),
        ("removal", Self::REMOVAL),
        ("removal failover", Self::REMOVAL_FAILOVER),
        ("id window", Self::ID_WINDOW),
        ("operands", Self::OPERANDS),
        ("stale rows", Self::STALE_ROWS),
        ("transfer", Self::TRANSFER),
        ("split", Self::SPLIT),
    ];
}
