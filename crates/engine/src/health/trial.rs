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
use leaseflow_protocol::membership::Stall;
use leaseflow_protocol::store::{JournalRequest, Sequence};
use xxhash_rust::xxh3::xxh3_64;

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

struct Trial {
    began_ms: u64,
    ends_ms: u64,
    /// `None` while an append is out.
    next_ms: Option<u64>,
    is_check: bool,
    /// Until then, progress on the way to the journals is an excuse.
    excused_ms: u64,
}

/// Wherever it is given `journal_ms`, that is since when the journal's own appends have not got on.
#[derive(Default)]
pub(crate) struct Trials {
    trial: Option<Trial>,
    /// When a trial ran out unanswered.
    trial_failed_ms: Option<u64>,
    /// The peers that have been silent since before a trial append was answered, or a dial failed.
    accused: Vec<Tenure>,
    next_check_ms: u64,
    /// When a call to the store last got no reply.
    pub failed_ms: u64,
    /// The membership service has not replied for a lease.
    pub is_out_of_touch: bool,
}

impl Trials {
    pub(crate) fn begin(&mut self, ends_ms: u64, now_ms: u64) {
        let (began_ms, next_ms) = (now_ms, Some(now_ms));
        self.trial = Some(Trial { began_ms, ends_ms, next_ms, is_check: false, excused_ms: 0 });
    }

    pub(crate) fn is_on_trial(&self) -> bool {
        self.trial.as_ref().is_some_and(|trial| !trial.is_check)
    }

    pub(crate) fn tick(&mut self, silent: &[Tenure], journal_ms: Option<u64>, now_ms: u64) {
        self.accused.retain(|tenure| silent.contains(tenure));
        if self.accused.len() == silent.len() && !self.is_out_of_touch {
            self.trial.take_if(|trial| trial.is_check);
        } else if self.trial.is_none() && now_ms >= self.next_check_ms {
            self.trial = Some(Trial {
                began_ms: now_ms,
                ends_ms: u64::MAX,
                next_ms: Some(now_ms),
                is_check: true,
                excused_ms: now_ms + CHECK_EXCUSED_MS_MAX,
            });
        }
        // It may be behind an entry that is slow to cross, which speaks for itself.
        if let Some(check) = self.trial.as_mut().filter(|it| it.is_check && journal_ms.is_some()) {
            check.began_ms = now_ms;
        }
    }

    pub(crate) fn accuse_if_among(&mut self, tenure: Tenure, silent: &[Tenure]) {
        if silent.contains(&tenure) && !self.accuses(tenure) {
            self.accused.push(tenure);
        }
    }

    pub(crate) fn accuses(&self, tenure: Tenure) -> bool {
        self.accused.contains(&tenure)
    }

    pub(crate) fn handle_progress(&mut self, now_ms: u64) {
        if let Some(check) = self.trial.as_mut().filter(|it| now_ms < it.excused_ms) {
            check.began_ms = now_ms;
        }
    }

    /// Since when an append of any kind has not got on.
    fn stalled_since_ms(&self, journal_ms: Option<u64>) -> Option<u64> {
        self.trial.iter().map(|trial| trial.began_ms).chain(journal_ms).min()
    }

    pub(crate) fn stall(
        &self,
        journal_ms: Option<u64>,
        lease_ms: u64,
        now_ms: u64,
    ) -> Option<Stall> {
        let since_ms = self.stalled_since_ms(journal_ms).filter(|it| now_ms > it + lease_ms / 4)?;
        Some(if self.failed_ms > since_ms { Stall::Failing } else { Stall::Waiting })
    }

    /// When to end the tenure if appends still fail. Renewals have had replies since `in_touch_ms`.
    pub(crate) fn resigns_ms(
        &self,
        journal_ms: Option<u64>,
        in_touch_ms: u64,
        lease_ms: u64,
    ) -> Option<u64> {
        let stalled_ms = self.stalled_since_ms(journal_ms).filter(|_| !self.is_on_trial())?;
        let is_known = self.trial_failed_ms.is_some_and(|it| stalled_ms < it + TRIAL_MS_MAX);
        let leases = if is_known { 1 } else { FAILING_LEASES_MAX };
        Some(stalled_ms.max(in_touch_ms) + leases * lease_ms)
    }

    pub(crate) fn poll(&mut self, now_ms: u64) -> Option<JournalRequest> {
        if self.trial.take_if(|trial| now_ms >= trial.ends_ms).is_some() {
            self.trial_failed_ms = Some(now_ms);
        }
        self.trial.as_mut()?.next_ms.take_if(|next_ms| *next_ms <= now_ms)?;
        // The store's client compresses entries.
        let noise = (0..TRIAL_BYTES).map(|place| xxh3_64(&place.to_le_bytes()) as u8);
        let entry = Vec::from_iter(noise).into();
        Some(JournalRequest::Append { sequence: Sequence::default(), entry })
    }

    pub(crate) fn handle_answer(&mut self, silent: Vec<Tenure>, now_ms: u64) {
        (self.trial, self.accused, self.next_check_ms) = (None, silent, now_ms + CHECK_PAUSE_MS);
    }

    pub(crate) fn handle_failure(&mut self, now_ms: u64) {
        self.trial.iter_mut().for_each(|trial| trial.next_ms = Some(now_ms + TRIAL_PAUSE_MS));
    }
}
