//! Read leases, for keys that are read everywhere and seldom written.
//!
//! A sharer is named in the key's record before its share leaves, so every
//! later holder knows of it. While a record names any, nobody writes the key.
//! A holder that wants to recalls them, and waits until each has let go or is
//! retired. A paused sharer may go on reading an old value, but what it reads
//! counts only once its own journal takes an append, and that is sealed.

use leaseflow_protocol::{Key, Record, Stamp, Tenure};

use super::Life;
use super::commit::Waiter;
use crate::Counter;
use crate::cache::{Lease, Slot};
use crate::message::{Ask, AskReply, Message};

/// A holder's wait for its sharers. The record does not change meanwhile.
#[derive(Debug)]
pub(crate) struct Recall {
    pending: Vec<Tenure>,
    send_at_ms: u64,
}

impl Life {
    pub(crate) fn share_of(&self, key: &Key) -> Option<&Record> {
        let entry = &self.cache[self.cache.find(key)?];
        (entry.lease() == Lease::Shared).then(|| entry.record())
    }

    pub(super) fn share(&mut self, slot: Slot, ask: Ask) {
        self.stats.count(Counter::Shares);
        let sharers = self.cache[slot].record().sharers().iter().copied();
        let others = sharers.filter(|other| *other != ask.from && !self.view.is_retired(*other));
        let sharers = others.chain([ask.from]).collect();
        self.journal_write(slot, |record| record.set_sharers(sharers));
        let share = self.reply_to(slot, ask, AskReply::Share(self.cache[slot].record().clone()));
        self.journal.hold(Waiter::Send(ask.from, Box::new(share)));
        self.journal.boundary(&self.config);
    }

    /// Takes a share that answers the attempt in progress.
    pub(super) fn handle_share(&mut self, slot: Slot, record: Record) {
        let acquisition = self.begin_attempt(slot);
        if record.stamp() <= acquisition.recalled || record.holder == Some(self.tenure) {
            self.stats.count(Counter::StaleGrants);
            return self.ask_again(slot);
        }
        self.enter_cut_of(&record);
        self.cache.share(slot, record);
        let entry = &mut self.cache[slot];
        entry.activity_mut().acquisition = None;
        self.placement.handle_arrival(&entry.key, None, self.now_ms);
        self.announce(slot, true);
        if let Some(terms) = self.awaited_terms(slot) {
            self.want(slot, terms);
        }
    }

    /// Lets go at once. A workflow that has already been given the value is
    /// ordered before the coming write, whenever its own append lands.
    pub(super) fn handle_recall(&mut self, holder: Tenure, key: Key, stamp: Stamp) {
        if let Some(slot) = self.cache.find(&key) {
            self.cache.drop_share(slot);
            if let Some(acquisition) = &mut self.cache[slot].activity_mut().acquisition {
                acquisition.recalled = acquisition.recalled.max(stamp);
            }
            self.stir(slot);
        }
        self.send(holder, Message::Released(key, stamp));
    }

    /// Tells placement that a key is being read elsewhere, which it cannot see from here.
    pub(super) fn count_sharers(&mut self, slot: Slot) {
        let entry = &self.cache[slot];
        let sharers = entry.record().sharers().len();
        if sharers > 0 && entry.is_at_home() {
            self.placement.record_sharers(&entry.key, sharers, self.now_ms);
        }
    }

    pub(super) fn begin_recall(&mut self, slot: Slot) {
        self.count_sharers(slot);
        let entry = &mut self.cache[slot];
        if entry.activity_mut().recall.is_none() {
            self.stats.count(Counter::Recalls);
            let pending = entry.record().sharers().to_vec();
            entry.activity_mut().recall = Some(Recall { pending, send_at_ms: 0 });
        }
        self.stir(slot);
    }

    pub(super) fn handle_released(&mut self, sharer: Tenure, key: &Key, stamp: Stamp) {
        let slot = self.cache.find(key).filter(|slot| self.cache[*slot].record().stamp() == stamp);
        let Some(slot) = slot else { return };
        if let Some(recall) = &mut self.cache[slot].activity_mut().recall {
            recall.pending.retain(|pending| *pending != sharer);
        }
        self.stir(slot);
    }

    pub(super) fn tend_recall(&mut self, slot: Slot) {
        let Some(mut recall) = self.cache[slot].activity_mut().recall.take() else { return };
        recall.pending.retain(|sharer| *sharer != self.tenure && !self.view.is_retired(*sharer));
        if recall.pending.is_empty() {
            self.journal_write(slot, |record| record.set_sharers(Box::default()));
            self.journal.boundary(&self.config);
            return self.announce(slot, true);
        }
        if self.now_ms >= recall.send_at_ms {
            recall.send_at_ms = self.now_ms + self.config.ask_timeout_ms;
            let (key, stamp) = (self.cache[slot].key.clone(), self.cache[slot].record().stamp());
            for sharer in &recall.pending {
                // Ahead of its share it would void that, and a stream of writers starve a reader.
                self.send_once_durable(slot, *sharer, Message::Recall(key.clone(), stamp));
            }
        }
        self.stir_at(recall.send_at_ms, slot);
        self.cache[slot].activity_mut().recall = Some(recall);
    }
}
