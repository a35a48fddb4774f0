//! Getting one key: by a [`claim`] on the store, or an [`ask`] of its holder.
//!
//! An attempt follows *leads*: durable records that say where the key was
//! lately. Whenever a lead goes cold it claims again, and passes the store its
//! best lead, so that it never has to wait for somebody else's write-back.

mod ask;
mod claim;

use leaseflow_protocol::{Record, Stamp, Tenure, Token};

use super::Life;
use super::commit::Waiter;
use crate::Counter;
use crate::cache::{Cache, Slot};
use crate::message::{Ask, Attempt, Terms};

/// The wait for an ask's reply doubles this often, so that asking again does not swamp a
/// slow holder.
const BACKOFFS_MAX: u32 = 2;

/// The attempt in progress.
#[derive(Debug)]
pub(crate) struct Acquisition {
    pub(super) attempt: Attempt,
    pub(super) lead: Record,
    /// Whom the store last said to ask. That grant may be lost, and its token given again,
    /// so it is never passed on, and counts only until that tenure answers or we claim again.
    hint: Option<(Tenure, Token)>,
    /// `None` if the key is wanted only to answer other workers' asks.
    terms: Option<Terms>,
    step: Step,
    backoffs: u32,
    /// A share with this stamp or an older one has been recalled.
    pub(super) recalled: Stamp,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// Our own handoff must be durable before it can serve as a lead (rule 5).
    AwaitingJournal,
    ToAsk,
    Asking {
        sent: Terms,
        until_ms: u64,
    },
    /// The lead names a holder that is being recovered.
    AwaitingRetirement {
        until_ms: u64,
    },
    ToClaim {
        at_ms: u64,
    },
    Claiming,
}

impl Life {
    /// Starts an attempt on a key that is not held, or adds to the terms of the one in progress.
    pub(super) fn want(&mut self, slot: Slot, terms: Terms) {
        let acquisition = self.begin_attempt(slot);
        acquisition.terms = Some(acquisition.terms.map_or(terms, |others| others.merge(terms)));
        self.stir(slot);
    }

    pub(super) fn begin_attempt(&mut self, slot: Slot) -> &mut Acquisition {
        let entry = &mut self.cache[slot];
        if entry.activity_mut().acquisition.is_none() {
            let is_durable = entry.journaled_at <= self.journal.durable();
            if !is_durable {
                self.journal.hold(Waiter::Stir(slot));
            }
            self.attempts += 1;
            entry.activity_mut().acquisition = Some(Acquisition {
                attempt: Attempt(self.attempts),
                lead: entry.record().clone(),
                hint: None,
                terms: None,
                backoffs: 0,
                step: if is_durable { Step::ToAsk } else { Step::AwaitingJournal },
                recalled: Stamp::default(),
            });
        }
        self.acquisition(slot)
    }

    /// Starts the attempt that gets a lent key back, whose ask goes with the grant.
    pub(super) fn begin_return(&mut self, slot: Slot, terms: Terms) -> Ask {
        let (from, until_ms) = (self.tenure, self.now_ms + self.config.ask_timeout_ms);
        self.stir_at(until_ms, slot);
        let acquisition = self.begin_attempt(slot);
        (acquisition.terms, acquisition.step) =
            (Some(terms), Step::Asking { sent: terms, until_ms });
        Ask { from, attempt: acquisition.attempt, token: acquisition.lead.token, terms }
    }

    fn acquisition(&mut self, slot: Slot) -> &mut Acquisition {
        self.cache[slot].activity_mut().acquisition.as_mut().expect("an attempt is in progress")
    }

    /// Whether a reply is to the attempt in progress, the only kind that counts (rule 6).
    fn is_current(&mut self, slot: Option<Slot>, attempt: Attempt) -> bool {
        let is_current = slot.is_some_and(|slot| is_in_progress(&self.cache, slot, attempt));
        self.stats.add(Counter::StaleGrants, usize::from(!is_current));
        is_current
    }

    pub(super) fn tend_acquisition(&mut self, slot: Slot) {
        let entry = &self.cache[slot];
        let Some(acquisition) = entry.activity().and_then(|activity| activity.acquisition.as_ref())
        else {
            return;
        };
        if entry.journaled_at > self.journal.durable() {
            // A loan's return is tended once its grant has left, too.
            return;
        }
        let holder = acquisition
            .hint
            .map(|(holder, _)| holder)
            .or(acquisition.lead.holder)
            .filter(|holder| *holder != self.tenure);
        let live_holder = holder.filter(|holder| !self.view.has_ended(*holder));
        let is_recovering =
            live_holder.is_none() && holder.is_some_and(|holder| !self.view.is_retired(holder));
        match (acquisition.step, live_holder.zip(acquisition.terms)) {
            (Step::Claiming, _) => {}
            (Step::Asking { until_ms, .. }, Some(_)) if self.now_ms >= until_ms => {
                self.stats.count(Counter::AsksTimedOut);
                self.acquisition(slot).backoffs = BACKOFFS_MAX.min(acquisition.backoffs + 1);
                self.claim(slot);
            }
            (Step::Asking { sent, until_ms }, Some((_, terms))) if sent == terms => {
                self.stir_at(until_ms, slot)
            }
            (Step::AwaitingJournal | Step::ToAsk | Step::Asking { .. }, Some((holder, terms))) => {
                self.ask(slot, holder, terms);
            }
            (Step::AwaitingJournal | Step::ToAsk | Step::Asking { .. }, None) if is_recovering => {
                let until_ms = self.now_ms + self.config.ask_timeout_ms;
                let acquisition = self.acquisition(slot);
                // The next holder has not been slow.
                (acquisition.step, acquisition.backoffs) =
                    (Step::AwaitingRetirement { until_ms }, 0);
                self.stir_at(until_ms, slot);
            }
            (Step::AwaitingRetirement { until_ms }, _)
                if is_recovering && self.now_ms < until_ms =>
            {
                self.stir_at(until_ms, slot);
            }
            (Step::ToClaim { at_ms }, _) if self.now_ms < at_ms => self.stir_at(at_ms, slot),
            _ => self.claim(slot),
        }
    }

    /// Takes `record` as the lead if it is newer, and says whether the key has moved.
    fn follow(&mut self, slot: Slot, record: Record) -> bool {
        let lead = &mut self.acquisition(slot).lead;
        let has_moved = record.token > lead.token;
        if record.stamp() > lead.stamp() {
            *lead = record;
        }
        has_moved
    }

    /// A token that we have handed away is never adopted again (rule 7).
    fn may_adopt(&self, slot: Slot, record: &Record) -> bool {
        record.holder == Some(self.tenure) && record.token > self.cache[slot].record().token
    }

    fn adopt(&mut self, slot: Slot, record: Record, crossed_workers: bool) {
        self.enter_cut_of(&record);
        self.cache.update(slot, |cached| *cached = record);
        self.cache[slot].activity_mut().acquisition = None;
        self.announce(slot, crossed_workers);
        if self.awaited_terms(slot).is_some() {
            self.begin_recall(slot);
        }
    }
}

fn is_in_progress(cache: &Cache, slot: Slot, attempt: Attempt) -> bool {
    let current = cache.get(slot).and_then(|entry| entry.activity()?.acquisition.as_ref());
    current.is_some_and(|current| current.attempt == attempt)
}
