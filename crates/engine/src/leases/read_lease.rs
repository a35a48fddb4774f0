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

use super::line::{AttemptState, Lease, Revocation};
use super::table::{Leases, next_version};
use crate::context::Context;
use crate::ids::LineId;
use crate::peers::{LeaseReply, LeaseRequest, Message};
use crate::stats::Counter;

impl Leases {
    pub(crate) fn read_lease_of(&self, key: &Key) -> Option<&Record> {
        let cached = &self.cache[self.cache.find(key)?];
        (cached.lease == Lease::Shared).then_some(&cached.record)
    }

    /// Whether a job that only reads the key need not wait for it.
    pub(crate) fn can_read(&self, key: &Key) -> bool {
        self.cache.find(key).is_some_and(|line| self.cache[line].is_usable(false))
    }

    fn set_sharers(&mut self, cx: &mut Context, line: LineId, sharers: Box<[Tenure]>) {
        assert_eq!(self.cache[line].running, 0, "sharers do not change while a key may be written");
        self.journal(cx, line, |record| {
            record.set_sharers(sharers);
            next_version(record);
        });
    }

    pub(super) fn grant_read_lease(
        &mut self,
        cx: &mut Context,
        line: LineId,
        request: LeaseRequest,
    ) {
        cx.stats.count(Counter::ReadLeases);
        let cached = &mut self.cache[line];
        cached.is_shared_cold = request.terms.only_watches()
            && (cached.is_shared_cold || cached.record.sharers().is_empty());
        let sharers = self.cache[line].record.sharers();
        // The reply waits for an append either way (rule 2). If each repeat of a request added to a
        // journal that is behind, they could come faster than it catches up.
        if self.is_durable(cx, line) || !sharers.contains(&request.from) {
            let stays = |other: &Tenure| *other != request.from && !cx.view.is_retired(*other);
            let sharers = sharers.iter().copied().filter(stays).chain([request.from]).collect();
            self.set_sharers(cx, line, sharers);
        }
        let read_lease =
            self.reply_to(line, request, LeaseReply::ReadLease(self.cache[line].record.clone()));
        self.send_once_durable(cx, line, request.from, read_lease);
        cx.commit.journal.boundary();
    }

    /// Takes a read lease that answers the attempt in progress.
    pub(super) fn handle_read_lease(&mut self, cx: &mut Context, line: LineId, record: Record) {
        let acquisition = self.begin_attempt(cx, line);
        if record.stamp() <= acquisition.revoked || record.holder == Some(cx.tenure) {
            cx.stats.count(Counter::StaleGrants);
            return self.resume(line, AttemptState::ToAsk);
        }
        cx.commit.journal.recorder.observe(&record);
        cx.snapshots.enter_that_of(&record, &mut cx.commit.journal);
        self.cache.take_read_lease(line, record);
        self.cache[line].end_attempt();
        cx.placement.handle_arrival(&self.cache[line].key, None, cx.now_ms);
        self.announce(cx, line, true);
        if let Some(terms) = self.awaited_terms(line) {
            self.want(cx, line, terms);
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
        if let Some(line) = self.cache.find(&key) {
            self.cache.drop_read_lease(line);
            if let Some(acquisition) = &mut self.cache[line].contention_mut().acquisition {
                acquisition.revoked = acquisition.revoked.max(stamp);
            }
            self.mark_dirty(line);
        }
        cx.send(holder, Message::Released(key, stamp));
    }

    /// Tells placement that a key is being read elsewhere, which it cannot see from here.
    pub(super) fn count_sharers(&mut self, cx: &mut Context, line: LineId) {
        let cached = &self.cache[line];
        let sharers = cached.record.sharers().len();
        if sharers > 0 && cached.is_at_home() && !cached.is_shared_cold {
            cx.placement.record_sharers(&cached.key, sharers, cx.now_ms);
        }
    }

    pub(super) fn begin_revocation(&mut self, cx: &mut Context, line: LineId) {
        self.count_sharers(cx, line);
        let cached = &mut self.cache[line];
        if cached.contention_mut().revocation.is_none() {
            cx.stats.count(Counter::Revocations);
            let pending = cached.record.sharers().to_vec();
            cached.contention_mut().revocation = Some(Revocation { pending, send_at_ms: 0 });
        }
        self.mark_dirty(line);
    }

    pub(crate) fn handle_released(&mut self, sharer: Tenure, key: &Key, stamp: Stamp) {
        let line = self.cache.find(key).filter(|line| self.cache[*line].record.stamp() == stamp);
        let Some(line) = line else { return };
        if let Some(revocation) = &mut self.cache[line].contention_mut().revocation {
            revocation.pending.retain(|pending| *pending != sharer);
        }
        self.mark_dirty(line);
    }

    pub(super) fn reconcile_revocation(&mut self, cx: &mut Context, line: LineId) {
        let Some(mut revocation) = self.cache[line].contention_mut().revocation.take() else {
            return;
        };
        let is_fenced = |sharer| cx.view.is_retired(sharer) || self.seals.is_confirmed(sharer);
        revocation.pending.retain(|sharer| *sharer != cx.tenure && !is_fenced(*sharer));
        if revocation.pending.is_empty() {
            self.set_sharers(cx, line, Box::default());
            cx.commit.journal.boundary();
            return self.announce(cx, line, true);
        }
        if cx.now_ms >= revocation.send_at_ms {
            revocation.send_at_ms = cx.now_ms + cx.config.peer_timeout_ms;
            let (key, stamp) = (self.cache[line].key.clone(), self.cache[line].record.stamp());
            for sharer in &revocation.pending {
                if cx.view.has_ended(*sharer) {
                    self.seals.want(*sharer);
                }
                // Ahead of its read lease it would void that, and a stream of writers starve a
                // reader.
                self.send_once_durable(cx, line, *sharer, Message::Revoke(key.clone(), stamp));
            }
        }
        self.wake_at(cx, revocation.send_at_ms, line);
        self.cache[line].contention_mut().revocation = Some(revocation);
    }
}
