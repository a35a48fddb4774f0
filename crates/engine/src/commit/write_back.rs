//! Copying a live tenure's durable after-images to their records, then trimming its journal.
//!
//! Each shard's after-images go as soon as they fill a small call, with several calls in flight. A
//! key that is often rewritten waits for the end of an interval instead, and is copied once however
//! many times it was written. An interval with little in it is drawn out, since a log entry costs
//! the store far more than an after-image does. So under load write-back is a steady stream, and
//! with little load or many shards it is rare. Shards and tenures have their intervals out of
//! phase.
//!
//! - Only durable after-images come here (rule 5).
//! - [`WriteBack::through`] never falls, and passes an entry only when the store has acknowledged
//!   each of its after-images, or a later one about the same key. Nothing beyond it is trimmed,
//!   unless it has been [carried](super::tail) forward.

use std::cmp::min;
use std::collections::BTreeMap;
use std::mem;

use leaseflow_protocol::store::{JournalRequest, Layout, RecordRequest, Request, Sequence, Shard};
use leaseflow_protocol::{AfterImage, Key, Tenure};

use super::journal::{Batch, image_bytes};
use super::tail::Tail;
use crate::calls::{CallId, RetriedCalls};
use crate::config::Config;
use crate::ids::Map;

/// While a shard is behind, its calls grow to this.
pub(crate) const CALL_KEYS_MAX: usize = 1024;
/// A call takes no more after-images once it is this large.
pub(crate) const CALL_BYTES_MAX: usize = 1 << 20;
/// A shard's leader holds a write-back for a while, to share a log entry with others.
const IN_FLIGHT_MAX: usize = 8;
/// A shard is called after this interval if so much was journaled for it, and otherwise only when
/// an after-image has waited as long as it may.
const INTERVAL_MS: u64 = 50;
const INTERVAL_BYTES_MIN: usize = 64 << 10;
/// A shard is stuck, and not just behind or failing over, once it has taken no call for this long.
const STUCK_MS: u64 = 2000;

/// What waits to go to one shard.
#[derive(Default)]
struct Outbox {
    images: Vec<AfterImage>,
    bytes: usize,
    rewrites: Map<Key, AfterImage>,
    /// The oldest entry that `images` stand for, and the same for `rewrites`.
    oldest: Option<Sequence>,
    oldest_rewrite: Option<Sequence>,
    /// When the oldest after-image of this interval came, and what has been journaled since.
    since_ms: Option<u64>,
    journaled_bytes: usize,
    /// All that the shard has yet to acknowledge, here or in calls.
    lacked_bytes: usize,
    /// When it last acknowledged a call, or had none.
    heard_ms: u64,
    is_stuck: bool,
}

pub(crate) struct WriteBack {
    tenure: Tenure,
    delay_ms_max: u64,
    backlog_bytes_max: usize,
    call_keys: usize,
    outboxes: Vec<Outbox>,
    calls: RetriedCalls,
    /// The oldest entry that each unacknowledged call stands for, and the call's size.
    unacknowledged: BTreeMap<CallId, (Sequence, usize)>,
    /// The oldest entry that each shard may lack some of.
    lacked: Vec<Sequence>,
    through: Sequence,
    stuck_bytes: usize,
    pub(super) tail: Tail,
}

impl WriteBack {
    pub(super) fn new(tenure: Tenure, config: &Config, layout: &Layout) -> Self {
        Self {
            tenure,
            delay_ms_max: config.write_back_delay_ms_max.max(1),
            backlog_bytes_max: config.journal_bytes_max,
            call_keys: config.call_keys_max,
            outboxes: layout.shards().map(|_| Outbox::default()).collect(),
            calls: RetriedCalls::new(IN_FLIGHT_MAX),
            unacknowledged: BTreeMap::new(),
            lacked: layout.shards().map(|_| Sequence::default().next()).collect(),
            through: Sequence::default(),
            stuck_bytes: 0,
            tail: Tail::default(),
        }
    }

    /// The last entry whose after-images are all in their records.
    pub(crate) fn through(&self) -> Sequence {
        self.through
    }

    /// The same, for only the after-images of one shard's keys.
    pub(crate) fn through_for(&self, shard: Shard) -> Sequence {
        Sequence(self.lacked[usize::from(shard.0)].0 - 1)
    }

    pub(crate) fn is_stuck(&self, shard: Shard) -> bool {
        self.outboxes[usize::from(shard.0)].is_stuck
    }

    pub(super) fn stuck_bytes(&self) -> usize {
        self.stuck_bytes
    }

    /// How much of the journal is there only for stuck shards.
    pub(super) fn excused_bytes(&self) -> usize {
        self.stuck_bytes + self.tail.carry.as_ref().map_or(0, |carry| carry.bytes)
    }

    /// Every durable after-image that `shard` has yet to acknowledge.
    pub(super) fn lacked_by(&self, shard: Shard) -> impl Iterator<Item = AfterImage> {
        let Outbox { images, rewrites, .. } = &self.outboxes[usize::from(shard.0)];
        let called = self.calls.requests(Some(shard)).flat_map(|request| match request {
            Request::Records(_, RecordRequest::WriteBack(images)) => images.as_slice(),
            _ => unreachable!("a record shard is sent only write-backs from here"),
        });
        called.chain(images).chain(rewrites.values()).cloned()
    }

    /// Takes the after-images of the next entry, which must be durable (rule 5).
    pub(super) fn push(&mut self, sequence: Sequence, batch: Batch, layout: &Layout, now_ms: u64) {
        assert_eq!(
            sequence,
            self.tail.durable().next(),
            "rule 5: only the next durable entry goes"
        );
        let may_advance = self.tail.push(batch.bytes);
        let mut rewrites = batch.rewrites.into_iter().peekable();
        for (place, image) in batch.images.into_iter().enumerate() {
            let shard = layout.shard_of(&image.key);
            let outbox = self.outbox(shard);
            outbox.since_ms.get_or_insert(now_ms);
            let bytes = image_bytes(&image);
            outbox.journaled_bytes += bytes;
            outbox.lacked_bytes += bytes;
            if rewrites.next_if_eq(&place).is_some() {
                outbox.oldest_rewrite.get_or_insert(sequence);
                let replaced = outbox.rewrites.insert(image.key.clone(), image);
                outbox.lacked_bytes -= replaced.as_ref().map_or(0, image_bytes);
            } else {
                self.add(shard, image, sequence);
            }
        }
        if may_advance {
            self.advance(now_ms);
        }
    }

    fn outbox(&mut self, shard: Shard) -> &mut Outbox {
        &mut self.outboxes[usize::from(shard.0)]
    }

    fn is_due(&self, shard: Shard, now_ms: u64) -> bool {
        let Outbox { since_ms: Some(since_ms), journaled_bytes, .. } =
            self.outboxes[usize::from(shard.0)]
        else {
            return false;
        };
        let interval_ms =
            if journaled_bytes >= INTERVAL_BYTES_MIN { INTERVAL_MS } else { u64::MAX }
                .min(self.delay_ms_max);
        let phase_ms = u64::from(self.tenure.0) * 37
            + u64::from(shard.0) * interval_ms / self.outboxes.len() as u64;
        (now_ms + phase_ms) / interval_ms > (since_ms + phase_ms) / interval_ms
    }

    fn add(&mut self, shard: Shard, image: AfterImage, sequence: Sequence) {
        let outbox = &mut self.outboxes[usize::from(shard.0)];
        outbox.oldest = Some(outbox.oldest.map_or(sequence, |oldest| oldest.min(sequence)));
        outbox.bytes += image_bytes(&image);
        outbox.images.push(image);
        let keys = outbox.images.len();
        if keys >= CALL_KEYS_MAX
            || outbox.bytes >= CALL_BYTES_MAX
            || keys >= self.call_keys && self.calls.has_room(Some(shard))
        {
            self.flush(shard);
        }
    }

    fn flush(&mut self, shard: Shard) {
        let outbox = self.outbox(shard);
        let Some(oldest) = outbox.oldest.take() else { return };
        let next = Vec::with_capacity(outbox.images.len());
        let images = mem::replace(&mut outbox.images, next);
        let bytes = mem::take(&mut outbox.bytes);
        let call = self.calls.push(Request::Records(shard, RecordRequest::WriteBack(images)));
        self.unacknowledged.insert(call, (oldest, bytes));
    }

    fn find_stuck(&mut self, now_ms: u64) {
        self.stuck_bytes = 0;
        for (shard, outbox) in (0..).map(Shard).zip(&mut self.outboxes) {
            if self.calls.requests(Some(shard)).next().is_none() {
                outbox.heard_ms = now_ms;
            }
            outbox.is_stuck = now_ms >= outbox.heard_ms + STUCK_MS;
            if outbox.is_stuck {
                self.stuck_bytes += outbox.lacked_bytes;
                // The checkpoint would never reach a carry that left this shard out.
                self.tail.carry.take_if(|carry| !carry.shards.contains(&shard));
            }
        }
    }

    /// Queues what has waited long enough.
    pub(crate) fn flush_due(&mut self, now_ms: u64) {
        self.find_stuck(now_ms);
        // No job starts until the backlog shrinks, so there is nothing more to wait for.
        let is_stalled = self.tail.bytes() >= self.backlog_bytes_max + self.excused_bytes()
            && self.unacknowledged.keys().flat_map(|call| call.shard).all(|it| self.is_stuck(it));
        for shard in (0..self.outboxes.len() as u16).map(Shard) {
            if !(is_stalled || self.is_due(shard, now_ms)) || !self.calls.has_room(Some(shard)) {
                continue;
            }
            let outbox = self.outbox(shard);
            (outbox.since_ms, outbox.journaled_bytes) = (None, 0);
            if let Some(oldest) = outbox.oldest_rewrite.take() {
                let mut rewrites = mem::take(&mut outbox.rewrites);
                rewrites.drain().for_each(|(_, image)| self.add(shard, image, oldest));
                self.outbox(shard).rewrites = rewrites;
            }
            self.flush(shard);
        }
        if self.calls.has_room(None)
            && let Some(through) = self.tail.poll_trim(now_ms)
        {
            self.calls.push(Request::Journal(self.tenure, JournalRequest::Trim { through }));
        }
    }

    pub(crate) fn poll(&mut self, now_ms: u64) -> Option<(CallId, Request)> {
        self.calls.poll(now_ms)
    }

    pub(crate) fn handle_reply(&mut self, call: CallId, succeeded: bool, now_ms: u64) {
        self.calls.finish(call, succeeded, now_ms);
        if succeeded
            && let Some(((_, bytes), shard)) = self.unacknowledged.remove(&call).zip(call.shard)
        {
            let outbox = self.outbox(shard);
            (outbox.lacked_bytes, outbox.heard_ms) = (outbox.lacked_bytes - bytes, now_ms);
            self.advance(now_ms);
        }
    }

    fn advance(&mut self, now_ms: u64) {
        let next = self.tail.durable().next();
        for (lacked, outbox) in self.lacked.iter_mut().zip(&self.outboxes) {
            *lacked = [outbox.oldest, outbox.oldest_rewrite].into_iter().flatten().fold(next, min);
        }
        for (call, (oldest, _)) in &self.unacknowledged {
            let lacked = &mut self.lacked[usize::from(call.shard.expect("it is a write-back").0)];
            *lacked = min(*lacked, *oldest);
        }
        let oldest = self.lacked.iter().copied().fold(next, min);
        assert!(
            oldest > self.through,
            "an entry was trimmable before its after-images were written back"
        );
        self.through = Sequence(oldest.0 - 1);
        self.tail.advance(&self.lacked, now_ms);
    }
}
