//! Asking a key's holder for it, and acting on the reply.

use leaseflow_protocol::{Key, Tenure};

use super::Step;
use crate::Counter;
use crate::cache::{Lease, Slot};
use crate::life::Life;
use crate::message::{Ask, AskReply, Attempt, Grant, Message, Terms};
use crate::placement::Pull;

impl Life {
    pub(super) fn ask(&mut self, slot: Slot, holder: Tenure, terms: Terms) {
        let (from, now_ms, timeout_ms) = (self.tenure, self.now_ms, self.config.ask_timeout_ms);
        let acquisition = self.acquisition(slot);
        let until_ms = match acquisition.step {
            Step::Asking { until_ms, .. } => until_ms,
            _ => now_ms + (timeout_ms << acquisition.backoffs),
        };
        acquisition.step = Step::Asking { sent: terms, until_ms };
        let token = acquisition.hint.map_or(acquisition.lead.token, |(_, token)| token);
        let ask = Ask { from, attempt: acquisition.attempt, token, terms };
        self.stats.count(Counter::Asks);
        self.send(holder, Message::Ask(self.cache[slot].key.clone(), ask));
        self.stir_at(until_ms, slot);
    }

    pub(in crate::life) fn handle_ask_reply(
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
                self.acquisition(slot).hint = None;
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

    pub(in crate::life) fn ask_again(&mut self, slot: Slot) {
        self.resume(slot, Step::ToAsk);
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
