//! Claiming a key from the store, and acting on the reply.
//!
//! This is what one key makes of a claim. The calls that carry many are kept by `claims`.

use std::iter;

use leaseflow_protocol::store::{Claimed, RecordRequest, Reply, Request, Shard, Unavailable};
use leaseflow_protocol::{Fact, Stamp};

use super::{Step, is_in_progress};
use crate::Counter;
use crate::action::OwnPurpose;
use crate::cache::Slot;
use crate::config::RETRY_PAUSE_MS;
use crate::life::Life;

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
        (acquisition.terms, acquisition.step, acquisition.hint) = (terms, Step::Claiming, None);
        let attempt = acquisition.attempt;
        let shard = self.layout.shard_of(&self.cache[slot].key);
        self.claims.push(shard, slot, attempt);
    }

    pub(in crate::life) fn send_claims(&mut self) {
        let is_current = |slot, attempt| is_in_progress(&self.cache, slot, attempt);
        for (shard, number, batch) in
            self.claims.poll(&self.config, self.view.members.len(), is_current)
        {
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
            let request = Request::Records(shard, RecordRequest::claim(self.tenure, keys, known));
            self.call_store(OwnPurpose::Claim(shard, number), request);
        }
    }

    pub(in crate::life) fn handle_claimed(
        &mut self,
        shard: Shard,
        number: u64,
        reply: Result<Reply, Unavailable>,
    ) {
        let answers = match reply {
            Ok(Reply::Claimed(answers)) => answers,
            _ => Vec::new(),
        };
        let answers = answers.into_iter().map(Some).chain(iter::repeat(None));
        for ((slot, attempt), answer) in self.claims.finish(shard, number).into_iter().zip(answers)
        {
            if self.is_current(Some(slot), attempt) {
                self.handle_claimed_key(slot, answer);
            }
        }
    }

    /// Takes what the store's reply says of one key, or that there was no reply.
    fn handle_claimed_key(&mut self, slot: Slot, answer: Option<Claimed>) {
        match answer {
            Some(Claimed::Record(record)) if self.may_adopt(slot, &record) => {
                self.placement.handle_claim(&self.cache[slot].key, self.now_ms);
                self.adopt(slot, record, false);
            }
            Some(Claimed::Record(record))
                if record.holder.is_some_and(|holder| holder != self.tenure) =>
            {
                self.follow(slot, record);
                self.acquisition(slot).step = Step::ToAsk;
                self.redirect_all_asks(slot);
            }
            Some(Claimed::Hint { holder, token }) if holder != self.tenure => {
                let acquisition = self.acquisition(slot);
                (acquisition.hint, acquisition.step) = (Some((holder, token)), Step::ToAsk);
                self.redirect_all_asks(slot);
            }
            _ => {
                self.acquisition(slot).step = Step::ToClaim { at_ms: self.now_ms + RETRY_PAUSE_MS }
            }
        }
        self.stir(slot);
    }
}
