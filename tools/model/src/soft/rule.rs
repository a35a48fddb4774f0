//! The conditions that make soft claims safe. Each names the rule of the architecture, S1 to
//! S10, that it is part of.

use clap::ValueEnum;

use super::Scenario;

/// Something that soft claims cannot do without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, ValueEnum)]
pub enum Rule {
    /// S1. Every new soft table has a new epoch.
    NewTableNewEpoch,
    /// S1. A leader's own proposal applies only in its epoch.
    ProposalDiesWithEpoch,
    /// S1. A leader grants nothing once it has applied the opening of a later epoch.
    GrantsEndWithEpoch,

    /// S2. Only a registered client is granted a key.
    OnlyRegisteredClients,
    /// S2. A client is dismissed only with no grant in the table.
    DismissalAwaitsPersistence,
    /// S2. A client of an earlier epoch is not dismissed.
    AwaitedClientIsNotDismissed,
    /// S2. Its grants stop when its dismissal is proposed.
    DismissalStopsGrants,

    /// S3. A grant stays in the table until an after-image that covers it is applied.
    GrantStaysUntilApplied,
    /// S3. A later grant of its key does not push it out.
    GrantOutlivesLaterOne,
    /// S3. A client and its grants count until it is retired, not just sealed.
    ClientCountsUntilRetired,
    /// S3. A row that was read earlier is brought up to date.
    StaleRowIsUpdated,
    /// S3. The low-water mark that a record in a claim is judged by is no older than the row.
    FloorIsReadAfterRow,

    /// S4. A soft grant is only a hint to others, and never passed on.
    HintIsNotPassedOn,
    /// S4. "It is yours already" comes only through the log.
    OwnNameComesFromLog,

    /// S5. Nothing is granted while any client is of an earlier epoch.
    GraceGrantsNothing,
    /// S5. A claim does not change a registered client's epoch.
    ClaimIsNoConclusion,

    /// S6. A grant is kept though its key is handed on.
    KeptThoughHandedOn,
    /// S6. A grant is kept though its key is only read.
    KeptThoughOnlyRead,
    /// S6. A grant is kept though an after-image with a lower token is written back.
    OlderWriteBackCoversNothing,
    /// S6. Only a grant's own epoch can say that it has left the table.
    NumbersAreOfOneEpoch,

    /// S7. A client that has heard of an epoch accepts no grant of an earlier one.
    EarlierEpochIsIgnored,
    /// S7. It concludes only once all that it resends is applied.
    ConclusionAwaitsResend,
    /// S7. A conclusion counts only for the epoch that it names.
    ConclusionNamesEpoch,
    /// S7. A retired tenure's grants are neither resent nor persisted.
    RetiredGrantIsIgnored,

    /// S8. An after-image may create a record.
    ImageMayCreate,
    /// S8. But not below the low-water mark.
    ImageObeysFloor,
    /// S8. Nor does a record in a claim count there.
    KnownRecordObeysFloor,
    /// S8. A tombstone stays until the low-water mark has passed it.
    TombstoneAwaitsFloor,
    /// S8. Two operands, once merged, may create a record if either might.
    EitherOperandMayCreate,
    /// S8. Only a compaction of the whole table drops a tombstone.
    OnlyFullCompactionDrops,
    /// S8. And only by a low-water mark that was saved with the files that it takes in.
    CompactionUsesSavedFloor,
    /// S8. An operand that has been saved is not merged again.
    SavedOperandIsForgotten,

    /// S9. A new record's token is at least the mark.
    NewTokenFromMark,
    /// S9. So is that of every other grant.
    EveryTokenFromMark,
    /// S9. The low-water mark passes no grant in the table.
    FloorPassesNoGrant,
    /// S9. The low-water mark stands still during grace.
    FloorAwaitsGrace,

    /// S10. A key or a leadership moves only with no grant in the table.
    MoveAwaitsPersistence,
    /// S10. And not during grace.
    MoveAwaitsGrace,
    /// S10. A child starts with its parent's low-water mark.
    ChildInheritsFloor,
    /// S10. The parent's low-water mark stands still until the child has all its pages.
    FloorAwaitsSplit,

    /// Rule 23. A key is released early only under a token that is in a journal.
    EarlyReleaseHasJournaledToken,
    /// Rule 23. The release keeps that token.
    EarlyReleaseKeepsToken,
}

impl Rule {
    pub(super) fn witness(self) -> Scenario {
        match self {
            Self::NewTableNewEpoch
            | Self::ProposalDiesWithEpoch
            | Self::GrantsEndWithEpoch
            | Self::OnlyRegisteredClients
            | Self::GrantStaysUntilApplied
            | Self::HintIsNotPassedOn
            | Self::OwnNameComesFromLog
            | Self::GraceGrantsNothing
            | Self::ClaimIsNoConclusion
            | Self::KeptThoughHandedOn
            | Self::KeptThoughOnlyRead
            | Self::EarlierEpochIsIgnored
            | Self::ConclusionAwaitsResend => Scenario::FAILOVER,
            Self::DismissalAwaitsPersistence
            | Self::AwaitedClientIsNotDismissed
            | Self::DismissalStopsGrants => Scenario::DISMISSAL,
            Self::GrantOutlivesLaterOne
            | Self::ClientCountsUntilRetired
            | Self::RetiredGrantIsIgnored => Scenario::RECOVERY,
            Self::StaleRowIsUpdated | Self::FloorIsReadAfterRow => Scenario::STALE_ROWS,
            Self::ConclusionNamesEpoch
            | Self::OlderWriteBackCoversNothing
            | Self::NumbersAreOfOneEpoch => Scenario::TWO_FAILOVERS,
            Self::ImageMayCreate
            | Self::ImageObeysFloor
            | Self::TombstoneAwaitsFloor
            | Self::NewTokenFromMark
            | Self::FloorPassesNoGrant => Scenario::REMOVAL,
            Self::EitherOperandMayCreate
            | Self::OnlyFullCompactionDrops
            | Self::CompactionUsesSavedFloor
            | Self::SavedOperandIsForgotten => Scenario::OPERANDS,
            Self::EveryTokenFromMark | Self::KnownRecordObeysFloor => Scenario::ID_WINDOW,
            Self::FloorAwaitsGrace => Scenario::REMOVAL_FAILOVER,
            Self::MoveAwaitsPersistence | Self::MoveAwaitsGrace => Scenario::TRANSFER,
            Self::ChildInheritsFloor | Self::FloorAwaitsSplit => Scenario::SPLIT,
            Self::EarlyReleaseHasJournaledToken | Self::EarlyReleaseKeepsToken => {
                Scenario::EARLY_RELEASE
            }
        }
    }
}
