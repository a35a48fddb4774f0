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

    /// A write-back carries only durable facts.
    WriteBackAfterDurable,
    /// A fact applies only over an older stamp.
    FactNeedsNewerStamp,
    /// Recovery seals a journal before it reads the tail.
    SealBeforeReadingTail,
    /// A shard retires a tenure only once it has the tail.
    RetireAfterWriteBack,
    /// A claim takes a key from a holder that is retired, not merely sealed.
    ClaimAwaitsRetirement,
    /// A fact never applies where there is no record.
    FactNeedsRecord,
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

    /// A share leaves only once it is durable.
    ShareAfterDurable,
    /// A share counts only for the attempt in progress.
    ShareMatchesAttempt,
    /// A share raises the version, even for a tenure that is listed already.
    EveryShareRaisesVersion,
    /// Sharers stay in a record that is handed on, even to nobody.
    HandoffKeepsSharers,
    /// Sharers stay in a record that is claimed.
    ClaimKeepsSharers,
    /// A record with sharers is not removed.
    SharedRecordStays,
    /// A holder writes only a key that has no sharers.
    RecallBeforeWrite,
    /// A holder gives no share while its recall goes on.
    NoShareDuringRecall,
    /// A sharer's release counts only for the very stamp recalled.
    ReleaseMatchesStamp,
    /// A holder waits for a silent sharer until that is retired.
    SilentSharerIsAwaited,
    /// A sharer stops reading before it answers a recall.
    RecallEndsShare,
    /// For the rest of its attempt, a sharer ignores shares up to the recalled stamp.
    RecalledShareIsIgnored,
    /// A late recall does not lower the recalled stamp.
    HighestRecallIsKept,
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
            | Self::FactNeedsNewerStamp
            | Self::SealBeforeReadingTail
            | Self::RetireAfterWriteBack
            | Self::ClaimAwaitsRetirement => Scenario::RECOVERY,
            Self::OneAppendPerTransaction => Scenario::TWO_KEYS,
            Self::FactNeedsRecord | Self::NewTokenAboveRemoved => Scenario::REMOVAL,
            Self::GrantAfterDurable
            | Self::AnswerMatchesAttempt
            | Self::AdoptOnlyHigherToken
            | Self::ForgetAfterWriteBack
            | Self::NoForgettingMidAttempt => Scenario::HANDOFFS,
            Self::MovedAfterDurable | Self::MovedIsNotAdopted => Scenario::REDIRECTS,
            Self::ShareAfterDurable | Self::ClaimKeepsSharers => Scenario::SHARE_RECOVERY,
            Self::ShareMatchesAttempt
            | Self::EveryShareRaisesVersion
            | Self::RecallBeforeWrite
            | Self::NoShareDuringRecall
            | Self::ReleaseMatchesStamp
            | Self::SilentSharerIsAwaited
            | Self::RecallEndsShare
            | Self::RecalledShareIsIgnored
            | Self::HighestRecallIsKept => Scenario::RECALLS,
            Self::HandoffKeepsSharers | Self::SharedRecordStays => Scenario::SHARE_HANDOFFS,
        }
    }
}
