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
//!   each of its after-images, or a later one about the same key. Nothing beyond it is trimmed.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use leaseflow_protocol::store::{JournalRequest, Layout, RecordRequest, Request, Sequence, Shard};
use leaseflow_protocol::{AfterImage, Key, Record, Tenure};

use super::journal::{Batch, image_bytes};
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
/// A trim only shortens recovery, so it waits until there is this much, or for this long.
const TRIM_BYTES: usize = 2 << 20;
const TRIM_INTERVAL_MS: u64 = 1000;

/// What waits to go to one shard.
#[derive(Default)]
struct Outbox {
    images: Vec<AfterImage>,
    bytes: usize,
    rewrites: Map<Key, Record>,
    /// The oldest entry that `images` stand for, and the same for `rewrites`.
    oldest: Option<Sequence>,
    oldest_rewrite: Option<Sequence>,
    /// When the oldest after-image of this interval came, and what has been journaled since.
    since_ms: Option<u64>,
    journaled_bytes: usize,
}

pub(crate) struct WriteBack {
    tenure: Tenure,
    delay_ms_max: u64,
    backlog_bytes_max: usize,
    call_keys: usize,
    outboxes: Vec<Outbox>,
    calls: RetriedCalls,
    /// The oldest entry that each unacknowledged call stands for.
    unacknowledged: BTreeMap<CallId, Sequence>,
    through: Sequence,
    /// The sizes of the durable entries after that.
    entry_bytes: VecDeque<usize>,
    backlog_bytes: usize,
    /// What is written back and not trimmed, and when it will be at the latest.
    trimmable_bytes: usize,
    trim_due_ms: Option<u64>,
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
            through: Sequence::default(),
            entry_bytes: VecDeque::new(),
            backlog_bytes: 0,
            trimmable_bytes: 0,
            trim_due_ms: None,
        }
    }

    /// The last entry whose after-images are all in their records.
    pub(crate) fn through(&self) -> Sequence {
        self.through
    }

    pub(super) fn backlog_bytes(&self) -> usize {
        self.backlog_bytes
    }

    fn durable(&self) -> Sequence {
        Sequence(self.through.0 + self.entry_bytes.len() as u64)
    }

    /// Takes the after-images of the next entry, which must be durable (rule 5).
    pub(super) fn push(&mut self, sequence: Sequence, batch: Batch, layout: &Layout, now_ms: u64) {
        assert_eq!(sequence, self.durable().next(), "rule 5: only the next durable entry goes");
        self.entry_bytes.push_back(batch.bytes);
        self.backlog_bytes += batch.bytes;
        let mut rewrites = batch.rewrites.into_iter().peekable();
        for (place, image) in batch.images.into_iter().enumerate() {
            let shard = layout.shard_of(&image.key);
            let outbox = self.outbox(shard);
            outbox.since_ms.get_or_insert(now_ms);
            outbox.journaled_bytes += image_bytes(&image);
            if rewrites.next_if_eq(&place).is_some() {
                outbox.oldest_rewrite.get_or_insert(sequence);
                outbox.rewrites.insert(image.key, image.record);
            } else {
                self.add(shard, image, sequence);
            }
        }
        if self.entry_bytes.len() == 1 {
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
        outbox.bytes = 0;
        let call = self.calls.push(Request::Records(shard, RecordRequest::WriteBack(images)));
        self.unacknowledged.insert(call, oldest);
    }

    /// Queues what has waited long enough.
    pub(crate) fn flush_due(&mut self, now_ms: u64) {
        // No job starts until the backlog shrinks, so there is nothing more to wait for.
        let is_stalled =
            self.backlog_bytes >= self.backlog_bytes_max && self.unacknowledged.is_empty();
        for shard in (0..self.outboxes.len() as u16).map(Shard) {
            if !(is_stalled || self.is_due(shard, now_ms)) || !self.calls.has_room(Some(shard)) {
                continue;
            }
            let outbox = self.outbox(shard);
            (outbox.since_ms, outbox.journaled_bytes) = (None, 0);
            if let Some(oldest) = outbox.oldest_rewrite.take() {
                let mut rewrites = mem::take(&mut outbox.rewrites);
                rewrites
                    .drain()
                    .for_each(|(key, record)| self.add(shard, AfterImage { key, record }, oldest));
                self.outbox(shard).rewrites = rewrites;
            }
            self.flush(shard);
        }
        let is_trim_due =
            |due_ms: &mut u64| now_ms >= *due_ms || self.trimmable_bytes >= TRIM_BYTES;
        if self.calls.has_room(None) && self.trim_due_ms.take_if(is_trim_due).is_some() {
            self.trimmable_bytes = 0;
            self.calls.push(Request::Journal(
                self.tenure,
                JournalRequest::Trim { through: self.through },
            ));
        }
    }

    pub(crate) fn poll(&mut self, now_ms: u64) -> Option<(CallId, Request)> {
        self.calls.poll(now_ms)
    }

    pub(crate) fn handle_reply(&mut self, call: CallId, succeeded: bool, now_ms: u64) {
        self.calls.finish(call, succeeded, now_ms);
        if succeeded && self.unacknowledged.remove(&call).is_some() {
            self.advance(now_ms);
        }
    }

    fn advance(&mut self, now_ms: u64) {
        let unsent = self.outboxes.iter().flat_map(|outbox| [outbox.oldest, outbox.oldest_rewrite]);
        let oldest = unsent.flatten().chain(self.unacknowledged.values().copied()).min();
        let oldest = oldest.unwrap_or(self.durable().next());
        assert!(
            oldest > self.through,
            "an entry was trimmable before its after-images were written back"
        );
        while self.through.next() < oldest {
            let bytes = self.entry_bytes.pop_front().expect("each durable entry has a size");
            self.through = self.through.next();
            self.backlog_bytes -= bytes;
            self.trimmable_bytes += bytes;
            self.trim_due_ms.get_or_insert(now_ms + TRIM_INTERVAL_MS);
        }
    }
}
