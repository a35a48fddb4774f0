//! Claiming a key from the store, and acting on the reply or on a forecast of it.
//!
//! This is what one key makes of a claim. The calls that carry many are kept by `claims`.

use leaseflow_protocol::store::Request;
use leaseflow_protocol::{Fact, Record, Stamp};

use super::{Step, is_in_progress};
use crate::Counter;
use crate::action::OwnPurpose;
use crate::cache::Slot;
use crate::config::RETRY_PAUSE_MS;
use crate::life::Life;
use crate::life::claims::{Claimed, Heard};

impl Life {
    /// Claims the key, or drops the attempt if nobody wants the key any more.
    pub(super) fn claim(&mut self, slot: Slot) {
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

    pub(in crate::life) fn send_claims(&mut self) {
        let is_current = |slot, attempt| is_in_progress(&self.cache, slot, attempt);
        for (shard, batch) in self.claims.poll(&self.config, self.view.members.len(), is_current) {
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
    pub(in crate::life) fn handle_claimed_key(&mut self, claimed: Claimed, record: Option<Record>) {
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
    pub(in crate::life) fn handle_forecast_key(
        &mut self,
        claimed: Claimed,
        record: Record,
    ) -> Heard {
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
}
