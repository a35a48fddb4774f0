//! Keeping a worker that was fenced because it could not commit from taking keys again at once.
//!
//! If the fault is on its own path to the journals, each new tenure would take keys and stall, and
//! every other worker would wait for those. So, as with a half-open circuit breaker, the next
//! tenure serves only once a *trial* append has been answered. That is numbered 0, which any
//! journal takes for a repeat, and it fills a packet, since a path may lose only those.
//!
//! A trial that is not answered counts as a stall, so that the worker moves on to another journal
//! group if this one is sick.
//!
//! The membership service takes stalls of most workers for an outage, and fences none. But they may
//! all have that fault. So a worker whose appends keep failing, while the store keeps taking its
//! renewals, ends its tenure itself. A store that is only busy fails no call.
//!
//! Nor may they outvote a healthy worker that their large packets do not reach. So a worker that
//! finds a peer silent makes the same append as a *check* of its own link, and accuses that peer only
//! once it is answered. It serves meanwhile, and is stalled by it as by any append, for as long as the
//! peer is silent. A silent peer that cannot even be dialled needs no check: that takes no large packet.
//!
//! A worker whose renewals have gone unanswered for a lease keeps making that check. If it is cut
//! off, it is then stalled, and so not ready, though it had nothing to append. If only the
//! membership service is down, it can still commit, and stays ready.

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Reply, Request, Sequence, Unavailable};
use xxhash_rust::xxh3::xxh3_64;

use super::state::Coordinator;
use crate::action::{Action, Call, OwnPurpose, Purpose};

/// After this long the worker serves anyway. Every worker may have the same fault, and small
/// commits may get through.
pub(crate) const TRIAL_MS_MAX: u64 = 20_000;
/// Fills even a jumbo frame.
const TRIAL_BYTES: usize = 9000;
const TRIAL_PAUSE_MS: u64 = 100;
/// So that checks do not feed congestion, however many peers fall silent.
const CHECK_PAUSE_MS: u64 = 500;
/// How long progress excuses a check, which may be behind a long message of a recovery.
const CHECK_EXCUSED_MS_MAX: u64 = 30_000;
/// The most that the membership service gives a tenure whose calls fail, grace period included.
const FAILING_LEASES_MAX: u64 = 5;

pub(super) struct Trial {
    began_ms: u64,
    ends_ms: u64,
    /// `None` while an append is out.
    next_ms: Option<u64>,
    is_check: bool,
    /// Until then, progress on the way to the journals is an excuse.
    excused_ms: u64,
}

impl Coordinator {
    pub(crate) fn begin_trial(&mut self, ends_ms: u64) {
        let began_ms = self.cx.now_ms;
        let next_ms = Some(began_ms);
        self.set_trial(Some(Trial { began_ms, ends_ms, next_ms, is_check: false, excused_ms: 0 }));
    }

    pub(super) fn is_on_trial(&self) -> bool {
        self.trial.as_ref().is_some_and(|trial| !trial.is_check)
    }

    pub(super) fn review_check(&mut self) {
        let (now_ms, (silent, _)) = (self.cx.now_ms, self.cx.peers.complaints());
        self.accused.retain(|tenure| silent.contains(tenure));
        if self.accused.len() == silent.len() && !self.is_out_of_touch {
            self.trial.take_if(|trial| trial.is_check);
        } else if self.trial.is_none() && now_ms >= self.next_check_ms {
            self.set_trial(Some(Trial {
                began_ms: now_ms,
                ends_ms: u64::MAX,
                next_ms: Some(now_ms),
                is_check: true,
                excused_ms: now_ms + CHECK_EXCUSED_MS_MAX,
            }));
        }
        // It may be behind an entry that is slow to cross, which speaks for itself.
        if self.cx.commit.journal.stalled_since_ms().is_some()
            && let Some(check) = self.trial.as_mut().filter(|trial| trial.is_check)
        {
            check.began_ms = now_ms;
        }
    }

    pub(crate) fn accuse_if_silent(&mut self, tenure: Tenure) {
        let (silent, _) = self.cx.peers.complaints();
        if silent.contains(&tenure) && !self.accused.contains(&tenure) {
            self.accused.push(tenure);
        }
    }

    pub(super) fn excuse_check(&mut self) {
        if let Some(check) = self.trial.as_mut().filter(|it| self.cx.now_ms < it.excused_ms) {
            check.began_ms = self.cx.now_ms;
        }
    }

    /// Since when an append of any kind has not got on.
    pub(super) fn stalled_since_ms(&self) -> Option<u64> {
        let trial_ms = self.trial.as_ref().map(|trial| trial.began_ms);
        trial_ms.into_iter().chain(self.cx.commit.journal.stalled_since_ms()).min()
    }

    /// An append has got no reply. Renewals have had theirs since `in_touch_since_ms`.
    pub(crate) fn resign_if_unable_to_commit(&mut self, in_touch_since_ms: u64) {
        let Some(stalled_ms) = self.stalled_since_ms().filter(|_| !self.is_on_trial()) else {
            return;
        };
        let is_known = self.trial_failed_ms.is_some_and(|it| stalled_ms < it + TRIAL_MS_MAX);
        let leases = if is_known { 1 } else { FAILING_LEASES_MAX };
        let patience_ms = leases * u64::from(self.cx.config.profile.lease_timeout_ms);
        if !self.is_sealed && self.cx.now_ms >= stalled_ms.max(in_touch_since_ms) + patience_ms {
            tracing::warn!("the store takes renewals but no journal entry; starting a new tenure");
            self.is_sealed = true;
        }
    }

    fn set_trial(&mut self, trial: Option<Trial>) {
        self.trial = trial;
        self.cx.placement.loads.is_on_trial = self.is_on_trial();
    }

    pub(super) fn poll_trial(&mut self) -> Option<Action> {
        let (trial, tenure, now_ms) = (self.trial.as_mut()?, self.cx.tenure, self.cx.now_ms);
        if now_ms >= trial.ends_ms {
            self.trial_failed_ms = Some(now_ms);
            self.set_trial(None);
            return None;
        }
        trial.next_ms.take_if(|next_ms| *next_ms <= now_ms)?;
        // The store's client compresses entries.
        let noise = (0..TRIAL_BYTES).map(|place| xxh3_64(&place.to_le_bytes()) as u8);
        let entry = Vec::from_iter(noise).into();
        let append = JournalRequest::Append { sequence: Sequence::default(), entry };
        let call = Call(Purpose::Own(tenure, OwnPurpose::Trial));
        Some(Action::Store(call, Request::Journal(tenure, append)))
    }

    pub(super) fn handle_trial(&mut self, reply: Result<Reply, Unavailable>) {
        if let Ok(Reply::Journal { sealed, .. }) = reply {
            self.is_sealed |= sealed;
            (self.accused, _) = self.cx.peers.complaints();
            self.next_check_ms = self.cx.now_ms + CHECK_PAUSE_MS;
            self.set_trial(None);
        } else if let Some(trial) = &mut self.trial {
            trial.next_ms = Some(self.cx.now_ms + TRIAL_PAUSE_MS);
        }
    }
}
