//! Read leases, for keys that are read everywhere and seldom written: the shared state of a
//! coherence protocol.
//!
//! - A *sharer* is named in the key's record, durably, before its read lease leaves. So every later
//!   holder knows of it.
//! - While a record names any, nobody writes the key. A holder that wants to write revokes them,
//!   and waits until each has let go or is known to be [sealed](super::seals).
//!
//! No clock is involved. A paused sharer may go on reading an old value after that, but
//! what it reads counts only once its own journal takes an append (rule 2), and that is sealed.

use leaseflow_protocol::{Key, Record, Stamp, Tenure};

use super::entry::{Lease, Revocation, Step};
use super::table::{Leases, next_version};
use crate::context::Context;
use crate::ids::Slot;
use crate::peers::{LeaseReply, LeaseRequest, Message};
use crate::stats::Counter;

impl Leases {
    pub(crate) fn read_lease_of(&self, key: &Key) -> Option<&Record> {
        let entry = &self.cache[self.cache.find(key)?];
        (entry.lease == Lease::Shared).then_some(&entry.record)
    }

    /// Whether a job that only reads the key need not wait for it.
    pub(crate) fn can_read(&self, key: &Key) -> bool {
        self.cache.find(key).is_some_and(|slot| self.cache[slot].is_usable(false))
    }

    fn set_sharers(&mut self, cx: &mut Context, slot: Slot, sharers: Box<[Tenure]>) {
        assert_eq!(self.cache[slot].running, 0, "sharers do not change while a key may be written");
        self.journal(cx, slot, |record| {
            record.set_sharers(sharers);
            next_version(record);
        });
    }

    pub(super) fn grant_read_lease(&mut self, cx: &mut Context, slot: Slot, request: LeaseRequest) {
        cx.stats.count(Counter::ReadLeases);
        let sharers = self.cache[slot].record.sharers();
        // The reply waits for an append either way (rule 2). If each repeat of a request added to a
        // journal that is behind, they could come faster than it catches up.
        if self.is_durable(cx, slot) || !sharers.contains(&request.from) {
            let stays = |other: &Tenure| *other != request.from && !cx.view.is_retired(*other);
            let sharers = sharers.iter().copied().filter(stays).chain([request.from]).collect();
            self.set_sharers(cx, slot, sharers);
        }
        let read_lease =
            self.reply_to(slot, request, LeaseReply::ReadLease(self.cache[slot].record.clone()));
        self.send_once_durable(cx, slot, request.from, read_lease);
        cx.commit.journal.boundary();
    }

    /// Takes a read lease that answers the attempt in progress.
    pub(super) fn handle_read_lease(&mut self, cx: &mut Context, slot: Slot, record: Record) {
        let acquisition = self.begin_attempt(cx, slot);
        if record.stamp() <= acquisition.revoked || record.holder == Some(cx.tenure) {
            cx.stats.count(Counter::StaleGrants);
            return self.resume(slot, Step::ToAsk);
        }
        cx.snapshots.enter_that_of(&record, &mut cx.commit.journal);
        self.cache.take_read_lease(slot, record);
        self.end_attempt(slot);
        cx.placement.handle_arrival(&self.cache[slot].key, None, cx.now_ms);
        self.announce(cx, slot, true);
        if let Some(terms) = self.awaited_terms(slot) {
            self.want(cx, slot, terms);
        }
    }

    /// Lets go at once. A workflow that has already been given the value is
    /// ordered before the coming write, whenever its own append lands.
    pub(crate) fn handle_revocation(
        &mut self,
        cx: &mut Context,
        holder: Tenure,
        key: Key,
        stamp: Stamp,
    ) {
        if let Some(slot) = self.cache.find(&key) {
            self.cache.drop_read_lease(slot);
            if let Some(acquisition) = &mut self.cache[slot].contention_mut().acquisition {
                acquisition.revoked = acquisition.revoked.max(stamp);
            }
            self.mark_dirty(slot);
        }
        cx.send(holder, Message::Released(key, stamp));
    }

    /// Tells placement that a key is being read elsewhere, which it cannot see from here.
    pub(super) fn count_sharers(&mut self, cx: &mut Context, slot: Slot) {
        let entry = &self.cache[slot];
        let sharers = entry.record.sharers().len();
        if sharers > 0 && entry.is_at_home() {
            cx.placement.record_sharers(&entry.key, sharers, cx.now_ms);
        }
    }

    pub(super) fn begin_revocation(&mut self, cx: &mut Context, slot: Slot) {
        self.count_sharers(cx, slot);
        let entry = &mut self.cache[slot];
        if entry.contention_mut().revocation.is_none() {
            cx.stats.count(Counter::Revocations);
            let pending = entry.record.sharers().to_vec();
            entry.contention_mut().revocation = Some(Revocation { pending, send_at_ms: 0 });
        }
        self.mark_dirty(slot);
    }

    pub(crate) fn handle_released(&mut self, sharer: Tenure, key: &Key, stamp: Stamp) {
        let slot = self.cache.find(key).filter(|slot| self.cache[*slot].record.stamp() == stamp);
        let Some(slot) = slot else { return };
        if let Some(revocation) = &mut self.cache[slot].contention_mut().revocation {
            revocation.pending.retain(|pending| *pending != sharer);
        }
        self.mark_dirty(slot);
    }

    pub(super) fn reconcile_revocation(&mut self, cx: &mut Context, slot: Slot) {
        let Some(mut revocation) = self.cache[slot].contention_mut().revocation.take() else {
            return;
        };
        let is_fenced = |sharer| cx.view.is_retired(sharer) || self.seals.is_confirmed(sharer);
        revocation.pending.retain(|sharer| *sharer != cx.tenure && !is_fenced(*sharer));
        if revocation.pending.is_empty() {
            self.set_sharers(cx, slot, Box::default());
            cx.commit.journal.boundary();
            return self.announce(cx, slot, true);
        }
        if cx.now_ms >= revocation.send_at_ms {
            revocation.send_at_ms = cx.now_ms + cx.config.peer_timeout_ms;
            let (key, stamp) = (self.cache[slot].key.clone(), self.cache[slot].record.stamp());
            for sharer in &revocation.pending {
                if cx.view.has_ended(*sharer) {
                    self.seals.want(*sharer);
                }
                // Ahead of its read lease it would void that, and a stream of writers starve a
                // reader.
                self.send_once_durable(cx, slot, *sharer, Message::Revoke(key.clone(), stamp));
            }
        }
        self.wake_at(cx, revocation.send_at_ms, slot);
        self.cache[slot].contention_mut().revocation = Some(revocation);
    }
}
