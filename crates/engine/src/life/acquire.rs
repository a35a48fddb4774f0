//! Getting one key: claiming it from the store, or asking its holder.
//!
//! An attempt follows *leads*: durable records that say where the key was
//! lately. Whenever a lead goes cold it claims again, and passes the store its
//! best lead, so that it never has to wait for somebody else's write-back.

use leaseflow_protocol::store::Request;
use leaseflow_protocol::{Fact, Key, Record, Stamp, Tenure};

use super::Life;
use super::claims::{Claimed, Heard};
use super::commit::Waiter;
use crate::Counter;
use crate::action::OwnPurpose;
use crate::cache::{Cache, Lease, Slot};
use crate::config::RETRY_PAUSE_MS;
use crate::message::{Ask, AskReply, Attempt, Grant, Message, Terms};
use crate::placement::Pull;

/// The wait for an ask's reply doubles this often, so that asking again does not swamp a
/// slow holder.
const BACKOFFS_MAX: u32 = 2;

/// The attempt in progress.
#[derive(Debug)]
pub(crate) struct Acquisition {
    pub(super) attempt: Attempt,
    pub(super) lead: Record,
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
        let holder = acquisition.lead.holder.filter(|holder| *holder != self.tenure);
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

    fn ask(&mut self, slot: Slot, holder: Tenure, terms: Terms) {
        let (from, now_ms, timeout_ms) = (self.tenure, self.now_ms, self.config.ask_timeout_ms);
        let acquisition = self.acquisition(slot);
        let until_ms = match acquisition.step {
            Step::Asking { until_ms, .. } => until_ms,
            _ => now_ms + (timeout_ms << acquisition.backoffs),
        };
        acquisition.step = Step::Asking { sent: terms, until_ms };
        let ask = Ask { from, attempt: acquisition.attempt, token: acquisition.lead.token, terms };
        self.stats.count(Counter::Asks);
        self.send(holder, Message::Ask(self.cache[slot].key.clone(), ask));
        self.stir_at(until_ms, slot);
    }

    /// Claims the key, or drops the attempt if nobody wants the key any more.
    fn claim(&mut self, slot: Slot) {
        let terms = self.awaited_terms(slot);
        let activity = self.cache[slot].activity_mut();
        if terms.is_none() && activity.asks.is_empty() {
            activity.acquisition = None;
            return;
        }
        let acquisition = self.acquisition(slot);
        (acquisition.terms, acquisition.step) = (terms, Step::Claiming);
        let attempt = acquisition.attempt;
        let shard = self.layout.shard_of(&self.cache[slot].key);
        self.claims.push(shard, slot, attempt);
    }

    pub(super) fn send_claims(&mut self) {
        let is_current = |slot, attempt| is_in_progress(&self.cache, slot, attempt);
        for (shard, batch) in self.claims.poll(&self.config, is_current) {
            let (mut keys, mut known) = (Vec::with_capacity(batch.len()), Vec::new());
            for (slot, _) in &batch {
                let key = self.cache[*slot].key.clone();
                let lead = &self.acquisition(*slot).lead;
                if lead.stamp() > Stamp::default() {
                    known.push(Fact { key: key.clone(), record: lead.clone() });
                }
                keys.push(key);
            }
            self.stats.add(Counter::Claims, keys.len());
            self.claims.open(shard, batch, keys, known);
        }
        for (shard, number, request) in self.claims.poll_requests(self.tenure, self.now_ms) {
            self.call_store(OwnPurpose::Claim(shard, number), Request::Records(shard, request));
        }
    }

    /// Takes what the store's reply says of one key, or that there was no reply.
    pub(super) fn handle_claimed_key(&mut self, claimed: Claimed, record: Option<Record>) {
        let Claimed { slot, attempt, heard } = claimed;
        let has_moved_on = match heard {
            Heard::Nothing => !self.is_current(Some(slot), attempt),
            Heard::Lead | Heard::Premise(_) => !is_in_progress(&self.cache, slot, attempt),
        };
        if has_moved_on {
            return;
        }
        // If it has been following a forecast's lead, it may be at any step.
        let is_waiting = heard == Heard::Nothing;
        match record {
            Some(record) if self.may_adopt(slot, &record) => self.adopt_claimed(slot, record),
            Some(record) if record.holder.is_some_and(|holder| holder != self.tenure) => {
                let has_moved = self.follow(slot, record);
                if is_waiting {
                    self.acquisition(slot).step = Step::ToAsk;
                } else if has_moved {
                    self.ask_again(slot);
                }
                self.redirect_all_asks(slot);
            }
            _ if is_waiting => {
                self.acquisition(slot).step = Step::ToClaim { at_ms: self.now_ms + RETRY_PAUSE_MS }
            }
            _ => {}
        }
        self.stir(slot);
    }

    /// Acts on what a forecast says of one key, if that is of any use.
    pub(super) fn handle_forecast_key(&mut self, claimed: Claimed, record: Record) -> Heard {
        let Claimed { slot, attempt, .. } = claimed;
        if !is_in_progress(&self.cache, slot, attempt) {
            return Heard::Nothing;
        }
        if self.may_adopt(slot, &record) {
            let stamp = record.stamp();
            self.adopt_claimed(slot, record);
            return Heard::Premise(stamp);
        }
        // Only news is acted on, or a lead that had gone cold would be chased at full speed.
        let is_lead = record.holder.is_some_and(|holder| holder != self.tenure);
        if is_lead && self.acquisition(slot).terms.is_some() && self.follow(slot, record) {
            self.acquisition(slot).step = Step::ToAsk;
            self.stir(slot);
            return Heard::Lead;
        }
        Heard::Nothing
    }

    fn adopt_claimed(&mut self, slot: Slot, record: Record) {
        self.placement.handle_claim(&self.cache[slot].key, self.now_ms);
        self.adopt(slot, record, false);
    }

    pub(super) fn handle_ask_reply(
        &mut self,
        from: Tenure,
        key: &Key,
        attempt: Attempt,
        mut reply: AskReply,
    ) {
        // Even if the grant does not count, or their senders would wait until they timed out.
        if let AskReply::Grant(grant) = &mut reply {
            grant.asks.drain(..).for_each(|ask| self.handle_ask(key, ask));
        }
        let slot = self.cache.find(key);
        let Some(slot) = self.is_current(slot, attempt).then_some(slot).flatten() else { return };
        match reply {
            AskReply::Grant(grant) if self.may_adopt(slot, &grant.record) => {
                self.handle_grant(slot, grant)
            }
            AskReply::Grant(_) => self.stats.count(Counter::StaleGrants),
            AskReply::Share(record) => self.handle_share(slot, record),
            AskReply::Moved(record) => {
                let step = if self.follow(slot, record) {
                    Step::ToAsk
                } else {
                    Step::ToClaim { at_ms: 0 }
                };
                self.resume(slot, step);
            }
            AskReply::Stay(pull) => self.handle_stay(slot, from, pull),
        }
        self.stir(slot);
    }

    /// Moves on after an ask's reply, unless the attempt has already done so.
    fn resume(&mut self, slot: Slot, step: Step) {
        let acquisition = self.acquisition(slot);
        if matches!(acquisition.step, Step::Asking { .. }) {
            acquisition.step = step;
        }
    }

    pub(super) fn ask_again(&mut self, slot: Slot) {
        self.resume(slot, Step::ToAsk);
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

    fn handle_grant(&mut self, slot: Slot, grant: Grant) {
        let Grant { record, heat, usage, .. } = grant;
        let entry = &mut self.cache[slot];
        entry.heat.add(heat, self.now_ms);
        if !entry.is_borrowed() {
            self.placement.handle_arrival(&entry.key, usage, self.now_ms);
        }
        self.adopt(slot, record, true);
    }

    /// Sends the holder those jobs that would rather travel. Any others ask again.
    fn handle_stay(&mut self, slot: Slot, holder: Tenure, pull: Pull) {
        let entry = &mut self.cache[slot];
        if pull.is_rally() {
            self.stats.count(Counter::Rallies);
        } else {
            self.placement.handle_hint(entry.key.clone(), holder, pull, self.now_ms);
        }
        let travels = |anchor: Pull| anchor < pull && anchor.is_rally() == pull.is_rally();
        let users = entry.activity_mut().users.iter().filter(|user| user.awaiting);
        let travellers: Vec<_> =
            users.map(|user| user.job).filter(|job| travels(self.jobs[*job].anchor)).collect();
        travellers.into_iter().for_each(|job| self.forward(job, holder));
        self.acquisition(slot).terms = self.awaited_terms(slot);
        self.ask_again(slot);
        assert_ne!(self.cache[slot].lease(), Lease::Held, "a held key has no attempt");
    }
}

fn is_in_progress(cache: &Cache, slot: Slot, attempt: Attempt) -> bool {
    let current = cache.get(slot).and_then(|entry| entry.activity()?.acquisition.as_ref());
    current.is_some_and(|current| current.attempt == attempt)
}
