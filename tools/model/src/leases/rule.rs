//! The rules that make the protocol safe.
//!
//! The model names each rule at the place where it is obeyed, and can leave any
//! one out. That it then breaks shows both that the rule is needed, and that the
//! scenario is large enough to find such a mistake.

use clap::ValueEnum;

use super::Scenario;

/// Something that the protocol cannot do without.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, ValueEnum)]
pub enum Rule {
    /// A sealed journal takes no append.
    SealedJournalIsClosed,
    /// Even a read is answered only after an append sent since it ran.
    AnswerAfterAppend,
    /// A journal refuses an entry that would leave a gap.
    GapIsRefused,
    /// A journal does not take the same entry twice.
    RepeatIsIgnored,
    /// A transaction never spans two entries.
    OneAppendPerTransaction,
    /// An entry is trimmed only once it is written back.
    TrimAfterWriteBack,

    /// A write-back carries only durable after-images.
    WriteBackAfterDurable,
    /// An after-image applies only over an older stamp.
    ImageNeedsNewerStamp,
    /// Recovery seals a journal before it reads the tail.
    SealBeforeReadingTail,
    /// A shard retires a tenure only once it has the tail.
    RetireAfterWriteBack,
    /// A claim takes a key from a holder that is retired, not merely sealed.
    ClaimAwaitsRetirement,
    /// An after-image never applies where there is no record.
    ImageNeedsRecord,
    /// A new record's token is above that of any the shard removed.
    NewTokenAboveRemoved,

    /// A grant leaves only once its handoff is durable.
    GrantAfterDurable,
    /// A grant or a claim's reply counts only for the attempt in progress.
    AnswerMatchesAttempt,
    /// A worker adopts only a token above that of the record it has.
    AdoptOnlyHigherToken,
    /// A worker forgets a key only once all it journaled of it is written back.
    ForgetAfterWriteBack,
    /// A worker does not forget a key while trying to get it.
    NoForgettingMidAttempt,
    /// A redirection leaves only once the handoff that it reports is durable.
    MovedAfterDurable,
    /// A redirection is never adopted, even if it names the asker.
    MovedIsNotAdopted,
    /// A key is released early only once all that was journaled of it is durable.
    EarlyReleaseHasDurableValue,

    /// A read lease leaves only once it is durable.
    ReadLeaseAfterDurable,
    /// A read lease counts only for the attempt in progress.
    ReadLeaseMatchesAttempt,
    /// A read lease raises the version, even for a tenure that is listed already.
    EveryReadLeaseRaisesVersion,
    /// Sharers stay in a record that is handed on, even to nobody.
    HandoffKeepsSharers,
    /// Sharers stay in a record that is claimed.
    ClaimKeepsSharers,
    /// A record with sharers is not removed.
    SharedRecordStays,
    /// A holder writes only a key that has no sharers.
    RevocationBeforeWrite,
    /// A holder gives no read lease while its revocation goes on.
    NoReadLeaseDuringRevocation,
    /// A sharer's release counts only for the very stamp revoked.
    ReleaseMatchesStamp,
    /// A holder waits for a silent sharer until its journal is sealed.
    SilentSharerIsAwaited,
    /// A sharer stops reading before it answers a revocation.
    RevocationEndsReadLease,
    /// For the rest of its attempt, a sharer ignores read leases up to the revoked stamp.
    RevokedReadLeaseIsIgnored,
    /// A late revocation does not lower the revoked stamp.
    HighestRevocationIsKept,
}

impl Rule {
    pub(super) fn witness(self) -> Scenario {
        match self {
            Self::SealedJournalIsClosed
            | Self::AnswerAfterAppend
            | Self::GapIsRefused
            | Self::RepeatIsIgnored
            | Self::TrimAfterWriteBack
            | Self::WriteBackAfterDurable
            | Self::ImageNeedsNewerStamp
            | Self::SealBeforeReadingTail
            | Self::RetireAfterWriteBack
            | Self::ClaimAwaitsRetirement => Scenario::RECOVERY,
            Self::OneAppendPerTransaction => Scenario::TWO_KEYS,
            Self::ImageNeedsRecord | Self::NewTokenAboveRemoved => Scenario::REMOVAL,
            Self::GrantAfterDurable
            | Self::AnswerMatchesAttempt
            | Self::AdoptOnlyHigherToken
            | Self::ForgetAfterWriteBack
            | Self::NoForgettingMidAttempt => Scenario::HANDOFFS,
            Self::MovedAfterDurable | Self::MovedIsNotAdopted => Scenario::REDIRECTS,
            Self::EarlyReleaseHasDurableValue => Scenario::EARLY_RELEASE,
            Self::ReadLeaseAfterDurable | Self::ClaimKeepsSharers => Scenario::READ_LEASE_RECOVERY,
            Self::ReadLeaseMatchesAttempt
            | Self::EveryReadLeaseRaisesVersion
            | Self::RevocationBeforeWrite
            | Self::NoReadLeaseDuringRevocation
            | Self::ReleaseMatchesStamp
            | Self::SilentSharerIsAwaited
            | Self::RevocationEndsReadLease
            | Self::RevokedReadLeaseIsIgnored
            | Self::HighestRevocationIsKept => Scenario::REVOCATIONS,
            Self::HandoffKeepsSharers | Self::SharedRecordStays => Scenario::READ_LEASE_HANDOFFS,
        }
    }
}
