//! A tenure's write-ahead log, from the writer's side: pipelined group commit.
//!
//! After-images gather in an open entry, along with the answers and grants that wait for them. An
//! entry closes as soon as the pipeline is ready for it, so entries are small at light load and
//! large at heavy load. Say that 5 and 6 are in flight when a payment runs. Its writes and its
//! answer join 7, and the answer leaves once the store says that the journal ends at 7 or later. If
//! 6 is lost, 6 and 7 are both sent again (go-back-N).
//!
//! - Entries are numbered, are sent without waiting for earlier ones, and become durable in order.
//! - An entry closes only between workflows (rule 10), and is encoded once.
//! - A waiter is released only by an append that was first sent after it was held (rule 2). So even
//!   a read proves that the tenure was not yet fenced, as Raft's ReadIndex does of a leader.
//!
//! A job that is in the journal cannot be refused: it may commit. So the journal has a congestion window
//! in bytes, which bounds it in time: about what became durable in the last second. No job runs while
//! that is full.

use std::collections::VecDeque;
use std::mem;
use std::ops::RangeInclusive;

use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::store::{JournalRequest, Sequence};
use leaseflow_protocol::{AfterImage, Key, Record, SnapshotEpoch, Tenure};

use super::batch::{Batch, OpenBatch, image_bytes};
use super::cutoffs::Cutoff;
use crate::archive::Recorder;
use crate::calls::{Backoff, Pace};
use crate::config::Config;
use crate::ids::{JobId, LineId};
use crate::peers::Message;

/// Answers and grants queue behind full entries, so new work stops when this many have no
/// place in the pipeline.
const QUEUED_ENTRIES_MAX: usize = 14;
/// The window is this much, and what has become durable lately, which fades in about this time.
const WINDOW_BYTES_MIN: usize = 1 << 20;
const WINDOW_MS: f32 = 1000.0;
/// Letting a key go closes no entry that is smaller than this, and in a congested journal nothing does.
const RELEASE_BYTES_MIN: usize = 16 << 10;
/// With more than this on its way, an entry may be slow only because of that.
const LIGHT_BYTES_MAX: usize = 256 << 10;
/// How long progress excuses any append, since it may be behind another worker's long one.
const EXCUSED_MS_MIN: u64 = 30_000;
/// Its own bytes earn it more, at 2 Mbit/s. On a slower link its keys are better off elsewhere.
const EXCUSED_BYTES_PER_MS: usize = 250;

/// Something that waits for the journal.
pub(crate) enum Waiter {
    Answer(JobId),
    Send(Tenure, Box<Message>),
    /// A worker that asked how long a commit takes here, and how many have been made for it with this.
    Timing {
        asker: Tenure,
        asked_ms: u64,
        commits: u64,
    },
    /// A key to reconcile again, which is how a grant comes to be sent.
    Key(LineId),
    Snapshot(SnapshotEpoch),
    Deployment(DeploymentId),
    Cutoff(Cutoff),
}

/// One sending of one entry.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Append {
    sequence: Sequence,
    rewinds: u64,
}

/// An entry that takes no more after-images.
struct Closed {
    batch: Batch,
    waiters: Vec<Waiter>,
    /// When it was first sent, put off by any stall since.
    sent_ms: Option<u64>,
    /// The same, stalls or not.
    first_sent_ms: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Journal {
    entry_bytes_max: usize,
    in_flight_max: usize,
    open: OpenBatch,
    waiters: Vec<Waiter>,
    /// Not known to be durable, oldest first. The first `sent` are in flight.
    closed: VecDeque<Closed>,
    sent: usize,
    /// The last entry that the store is known to have.
    appended: Sequence,
    /// The last whose waiters have been released. It catches up with `appended` in the same event.
    durable: Sequence,
    closed_bytes: usize,
    /// Each byte that has become durable counts for less as it ages.
    recent_bytes: f32,
    /// How often sending has started over, so that one loss does not cause that twice.
    rewinds: u64,
    backoff: Backoff,
    /// Since when appends have been in flight without any becoming durable.
    waiting_since_ms: Option<u64>,
    /// When they were last seen to get on, within the time that this excuses.
    progressed_ms: u64,
    /// How long the last durable entry took, for each [`LIGHT_BYTES_MAX`] that were on their way.
    latency_ms: Option<u64>,
    pub recorder: Recorder,
}

impl Journal {
    pub(super) fn new(config: &Config) -> Self {
        let (entry_bytes_max, in_flight_max) =
            (config.entry_bytes_max, config.appends_in_flight_max);
        Self { entry_bytes_max, in_flight_max, ..Self::default() }
    }

    pub(crate) fn durable(&self) -> Sequence {
        self.durable
    }

    pub(super) fn undurable_bytes(&self) -> usize {
        self.open.bytes + self.closed_bytes
    }

    /// Whether what is journaled now would wait behind many round trips to the store.
    fn is_congested(&self) -> bool {
        self.closed.len() >= self.in_flight_max + QUEUED_ENTRIES_MAX
    }

    /// How much more may be journaled, and still be durable soon.
    pub(crate) fn room_bytes(&self) -> usize {
        (WINDOW_BYTES_MIN + self.recent_bytes as usize).saturating_sub(self.undurable_bytes())
    }

    /// Whether jobs should wait before they run, while they can still be refused.
    pub(crate) fn is_full(&self) -> bool {
        self.room_bytes() == 0 || self.is_congested() || self.recorder.is_outrun()
    }

    /// How long the oldest entry has been on its way, stalls aside.
    pub(crate) fn lag_ms(&self, now_ms: u64) -> u64 {
        self.closed.front().and_then(|entry| entry.sent_ms).map_or(0, |sent_ms| now_ms - sent_ms)
    }

    pub(crate) fn latency_ms(&self) -> Option<u64> {
        self.latency_ms
    }

    pub(crate) fn tick(&mut self, now_ms: u64, elapsed_ms: u64, is_stalled: bool) {
        self.recent_bytes *= (-(elapsed_ms as f32) / WINDOW_MS).exp();
        // A stall says nothing of how long the next entry will take.
        if is_stalled {
            for sent_ms in self.closed.iter_mut().filter_map(|entry| entry.sent_ms.as_mut()) {
                *sent_ms = now_ms.min(*sent_ms + elapsed_ms);
            }
        }
    }

    /// Whether some entries have no place in the pipeline, or jobs none in the window.
    pub(super) fn has_queue(&self) -> bool {
        self.closed.len() > self.in_flight_max || self.is_full()
    }

    pub(crate) fn stalled_since_ms(&self) -> Option<u64> {
        self.waiting_since_ms.map(|since_ms| since_ms.max(self.progressed_ms))
    }

    /// Bytes that move are no excuse for ever: they may only trickle, or be sent again and again.
    pub(crate) fn handle_progress(&mut self, now_ms: u64) {
        let in_flight = self.closed.iter().take(self.in_flight_max);
        let bytes: usize = in_flight.map(|entry| entry.batch.encoded.len()).sum();
        let excused_ms = EXCUSED_MS_MIN + (bytes / EXCUSED_BYTES_PER_MS) as u64;
        if self.waiting_since_ms.is_some_and(|since_ms| now_ms <= since_ms + excused_ms) {
            self.progressed_ms = now_ms;
        }
    }

    pub(crate) fn open_sequence(&self) -> Sequence {
        Sequence(self.durable.0 + self.closed.len() as u64).next()
    }

    /// The open entry, and the place in it of the next after-image.
    pub(crate) fn position(&self) -> (Sequence, usize) {
        (self.open_sequence(), self.open.count)
    }

    /// Adds an after-image, and gives the number of the entry that it will be in.
    pub(crate) fn push(&mut self, key: &Key, record: &Record) -> Sequence {
        self.open.push(key, record);
        self.open_sequence()
    }

    /// The same, for a new value of a key that is often written. An entry keeps only the last.
    pub(crate) fn push_rewrite(&mut self, key: &Key, record: &Record) -> Sequence {
        // A transcript counts on one new after-image for each key that its part wrote.
        self.open.push_rewrite(key, record, self.recorder.is_on());
        self.open_sequence()
    }

    /// Keeps `waiter` until an append that has not been sent yet is durable,
    /// even if that append has to be empty (rule 2).
    pub(crate) fn hold(&mut self, waiter: Waiter) {
        self.waiters.push(waiter);
    }

    /// Marks a point between workflows, where a full entry may end. Handoffs cannot be held back as
    /// jobs are, so in a congested journal they share an entry, however small those are meant to be.
    pub(crate) fn boundary(&mut self) {
        let bytes_min = if self.is_congested() { RELEASE_BYTES_MIN } else { 0 };
        if self.open.bytes >= self.entry_bytes_max.max(bytes_min) {
            self.close();
        }
    }

    /// The same, after a key was let go. Nobody waits for that, so however small entries
    /// are meant to be, it should not take a round trip from those who do.
    pub(crate) fn boundary_after_release(&mut self) {
        if self.open.bytes >= RELEASE_BYTES_MIN {
            self.boundary();
        }
    }

    fn close(&mut self) {
        if self.open.is_empty() && self.waiters.is_empty() {
            return;
        }
        assert!(self.sent <= self.closed.len(), "rule 2: waiters join an entry that is unsent");
        let batch = self.open.close(self.recorder.marks());
        self.recorder.handle_closed(self.open_sequence(), &batch.encoded);
        self.closed_bytes += batch.bytes;
        let next = Vec::with_capacity(self.waiters.len());
        let waiters = mem::replace(&mut self.waiters, next);
        self.closed.push_back(Closed { batch, waiters, sent_ms: None, first_sent_ms: None });
    }

    pub(super) fn undurable_images(&self) -> impl Iterator<Item = AfterImage> {
        self.closed.iter().flat_map(|entry| entry.batch.images()).chain(self.open.images())
    }

    /// Appends `images` again, in entries of their own, which give write-back nothing more to do.
    pub(super) fn carry(&mut self, images: Vec<AfterImage>) -> RangeInclusive<Sequence> {
        self.close();
        let (first, mut images) = (self.open_sequence(), images.into_iter().peekable());
        while images.peek().is_some() {
            let (mut carried, mut bytes) = (Vec::new(), 0);
            let bytes_max = self.entry_bytes_max.max(RELEASE_BYTES_MIN);
            while let Some(image) = images.next_if(|_| bytes < bytes_max) {
                bytes += image_bytes(&image);
                carried.push(image);
            }
            let batch = Batch::carrying(carried);
            self.closed_bytes += bytes;
            self.closed.push_back(Closed {
                batch,
                waiters: Vec::new(),
                sent_ms: None,
                first_sent_ms: None,
            });
        }
        first..=Sequence(self.open_sequence().0 - 1)
    }

    /// The next append to send, if the pipeline has room.
    pub(crate) fn poll(&mut self, pace: Pace, now_ms: u64) -> Option<(Append, JournalRequest)> {
        if self.sent >= self.in_flight_max || !self.backoff.allows(now_ms) {
            return None;
        }
        let in_flight = self.closed.iter().map(|entry| entry.waiters.len());
        // With half of the window in use, another entry would only queue, so it may as well fill.
        let is_busy = self.sent > 1 && self.undurable_bytes() > self.room_bytes();
        if self.sent == self.closed.len()
            && !is_busy
            && pace.is_due(now_ms, self.waiters.len(), self.sent, in_flight.sum())
        {
            self.close();
        }
        let closed = self.closed.get_mut(self.sent)?;
        closed.sent_ms.get_or_insert(now_ms);
        closed.first_sent_ms.get_or_insert(now_ms);
        let entry = closed.batch.encoded.clone();
        self.backoff.take_turn(now_ms);
        self.sent += 1;
        self.waiting_since_ms.get_or_insert(now_ms);
        let sequence = Sequence(self.durable.0 + self.sent as u64);
        Some((
            Append { sequence, rewinds: self.rewinds },
            JournalRequest::Append { sequence, entry },
        ))
    }

    /// Notes that `append` is over, and where the store's journal ends if it said. If the append
    /// did not get through, then neither did any after it, so all are sent again (go-back-N).
    /// Says whether that was needed.
    pub(crate) fn handle_reply(
        &mut self,
        append: Append,
        end: Option<Sequence>,
        now_ms: u64,
    ) -> bool {
        if let Some(end) = end.filter(|end| *end > self.appended) {
            self.appended = end;
            self.backoff.record(true, now_ms);
        }
        let is_lost = append.sequence > self.appended && append.rewinds == self.rewinds;
        if is_lost {
            (self.rewinds, self.sent) = (self.rewinds + 1, 0);
            self.backoff.record(false, now_ms);
        }
        is_lost
    }

    /// Takes the oldest entry, if it has become durable.
    pub(super) fn pop_durable(&mut self, now_ms: u64) -> Option<(Batch, Vec<Waiter>)> {
        if self.durable >= self.appended {
            return None;
        }
        let Closed { batch, waiters, first_sent_ms, .. } = self.closed.pop_front()?;
        let loads = self.closed_bytes.div_ceil(LIGHT_BYTES_MAX).max(1) as u64;
        self.latency_ms = first_sent_ms.map(|sent_ms| (now_ms - sent_ms) / loads);
        self.durable = self.durable.next();
        self.closed_bytes -= batch.bytes;
        self.recent_bytes += batch.bytes as f32;
        self.sent = self.sent.saturating_sub(1);
        self.waiting_since_ms = (!self.closed.is_empty()).then_some(now_ms);
        Some((batch, waiters))
    }
}
