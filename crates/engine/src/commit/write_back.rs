//! Copying a live tenure's durable after-images to their records, then trimming its journal.
//!
//! Each group's after-images go as soon as they fill a small call, with several calls in flight. A
//! key that is often rewritten waits for the end of an interval instead, and is copied once however
//! many times it was written. An interval with little in it is drawn out, since a log entry costs
//! the store far more than an after-image does. So under load write-back is a steady stream, and
//! with little load or many groups it is rare. Shards and tenures have their intervals out of
//! phase.
//!
//! A commit does not wait for this, so an overload could leave a group with far more than it can apply.
//! So each group has [room](crate::admission) for what it takes in about a second.
//!
//! - Only durable after-images come here (rule 5).
//! - [`WriteBack::through`] never falls, and passes an entry only when the store has acknowledged
//!   each of its after-images, or a later one about the same key. Nothing beyond it is trimmed,
//!   unless it has been [carried](super::tail) forward.

use std::cmp::min;
use std::collections::BTreeMap;
use std::mem;

use leaseflow_protocol::store::{
    Groups, JournalRequest, RecordGroup, RecordRequest, Request, Sequence,
};
use leaseflow_protocol::{AfterImage, Key, Packer, Tenure, prefetch};

use super::batch::{Batch, image_bytes};
use super::tail::Tail;
use crate::admission::{Bounds, Room, Sent};
use crate::calls::{CallId, RetriedCalls};
use crate::config::{Config, TICK_MS};
use crate::ids::Map;

/// While a group is behind, its calls grow to this.
pub(crate) const CALL_KEYS_MAX: usize = 1024;
/// A call takes no more after-images once it is this large.
pub(crate) const CALL_BYTES_MAX: usize = 1 << 20;
/// A group's leader holds a write-back for a while, to share a log entry with others.
const IN_FLIGHT_MAX: usize = 8;
/// A group is called after this interval if so much was journaled for it, and otherwise only when
/// an after-image has waited as long as it may.
const INTERVAL_MS: u64 = 50;
const INTERVAL_BYTES_MIN: usize = 64 << 10;
/// A group is stuck, and not just behind or failing over, once it has taken no call for this long.
const STUCK_MS: u64 = 2000;
/// A group has room for what it takes in this time,
const TARGET_MS: u64 = 1000;
/// and from all workers together, for this part of one journal's bound.
const FLOOR_SHARE: usize = 8;

/// What waits to go to one group.
#[derive(Default)]
struct Outbox {
    images: Packer,
    bytes: usize,
    rewrites: Map<Key, AfterImage>,
    /// The oldest entry that `images` stand for, and the same for `rewrites`.
    oldest: Option<Sequence>,
    oldest_rewrite: Option<Sequence>,
    /// When the oldest after-image of this interval came, and what has been journaled since.
    since_ms: Option<u64>,
    journaled_bytes: usize,
    /// All that the group has yet to acknowledge, here or in calls.
    lacked_bytes: usize,
    /// When it last acknowledged a call, or had none. A new group has no such time yet.
    heard_ms: Option<u64>,
    is_stuck: bool,
    /// The part of `lacked_bytes` that is in calls.
    called_bytes: usize,
    room: Room,
    /// The group that it was split from, which has its after-images up to this entry.
    parent: Option<(RecordGroup, Sequence)>,
}

impl Outbox {
    /// Notes an after-image that has just become durable.
    fn count(&mut self, bytes: usize, now_ms: u64) -> &mut Self {
        self.since_ms.get_or_insert(now_ms);
        self.journaled_bytes += bytes;
        self.lacked_bytes += bytes;
        self
    }
}

pub(crate) struct WriteBack {
    tenure: Tenure,
    delay_ms_max: u64,
    backlog_bytes_max: usize,
    call_keys: usize,
    groups: Groups,
    outboxes: Vec<Outbox>,
    calls: RetriedCalls,
    /// The oldest entry that each unacknowledged call stands for, the call's size, and when it was queued.
    unacknowledged: BTreeMap<CallId, (Sequence, usize, Sent)>,
    /// The oldest entry that each group may lack some of.
    lacked: Vec<Sequence>,
    through: Sequence,
    /// A reader waits for `through` to get here, so until then no interval is drawn out.
    awaited: Sequence,
    /// A write-back has failed since `through` last moved.
    is_failing: bool,
    stuck_bytes: usize,
    bounds: Bounds,
    ticked_ms: u64,
    pub(super) tail: Tail,
}

impl WriteBack {
    pub(super) fn new(tenure: Tenure, config: &Config, groups: &Groups) -> Self {
        Self {
            tenure,
            delay_ms_max: config.write_back_delay_ms_max.max(1),
            backlog_bytes_max: config.journal_bytes_max,
            call_keys: config.call_keys_max,
            groups: groups.clone(),
            outboxes: groups.all().map(|_| Outbox::default()).collect(),
            calls: RetriedCalls::new(IN_FLIGHT_MAX),
            unacknowledged: BTreeMap::new(),
            lacked: groups.all().map(|_| Sequence::default().next()).collect(),
            through: Sequence::default(),
            awaited: Sequence::default(),
            is_failing: false,
            stuck_bytes: 0,
            bounds: Bounds::default(),
            ticked_ms: 0,
            tail: Tail::default(),
        }
    }

    /// From now on, nothing waits to fill a call or to be trimmed.
    pub(crate) fn leave(&mut self) {
        self.delay_ms_max = self.delay_ms_max.min(TICK_MS);
        self.tail.trims_at_once = true;
    }

    /// The last entry whose after-images are all in their records.
    pub(crate) fn through(&self) -> Sequence {
        self.through
    }

    /// The same, for a reader that waits for `entry`. `None` if it should not wait.
    pub(crate) fn hurry(&mut self, entry: Sequence) -> Option<Sequence> {
        self.awaited = self.awaited.max(entry);
        (!self.is_failing).then_some(self.through)
    }

    /// The same, for only the after-images of one group's keys. It never falls for any key.
    pub(crate) fn through_for(&self, group: RecordGroup) -> Sequence {
        let place = usize::from(group.0);
        let inherited = self.outboxes[place].parent.and_then(|(parent, split_at)| {
            Some(self.through_for(parent)).filter(|through| *through < split_at)
        });
        inherited.unwrap_or(Sequence(self.lacked[place].0 - 1))
    }

    /// What is waiting already stays where it is.
    pub(crate) fn regroup(&mut self, groups: &Groups) {
        let (known, durable) = (self.outboxes.len(), self.tail.durable());
        self.outboxes.resize_with(groups.all().len(), Outbox::default);
        self.lacked.resize(groups.all().len(), durable.next());
        let moves = self.groups.owners().iter().zip(groups.owners());
        for (old, new) in moves.filter(|(old, new)| old != new) {
            let place = usize::from(new.0);
            let (parent, _) = self.outboxes[place].parent.get_or_insert((*old, durable));
            assert!(place >= known && parent == old, "rule 8: a new group has one parent");
        }
        self.groups = groups.clone();
        // It chose among the after-images that were not yet durable by their old groups.
        self.tail.carry = None;
    }

    pub(crate) fn is_stuck(&self, group: RecordGroup) -> bool {
        self.outboxes[usize::from(group.0)].is_stuck
    }

    pub(super) fn stuck_bytes(&self) -> usize {
        self.stuck_bytes
    }

    /// How much of the journal is there only for stuck groups.
    pub(super) fn excused_bytes(&self) -> usize {
        self.stuck_bytes + self.tail.carry.as_ref().map_or(0, |carry| carry.bytes)
    }

    /// Every durable after-image that `group` has yet to acknowledge.
    pub(crate) fn lacked_by(&self, group: RecordGroup) -> impl Iterator<Item = AfterImage> {
        let Outbox { images, rewrites, .. } = &self.outboxes[usize::from(group.0)];
        let called = self.calls.requests(Some(group)).flat_map(|request| match request {
            Request::Records(_, RecordRequest::WriteBack(images)) => images.iter(),
            _ => unreachable!("a record group is sent only write-backs from here"),
        });
        let waiting: Vec<_> = images.packed().iter().collect();
        called.chain(waiting).chain(rewrites.values().cloned())
    }

    /// Takes the after-images of the next entry, which must be durable (rule 5).
    pub(super) fn push(&mut self, sequence: Sequence, batch: Batch, now_ms: u64) {
        assert_eq!(
            sequence,
            self.tail.durable().next(),
            "rule 5: only the next durable entry goes"
        );
        let may_advance = self.tail.push(batch.bytes);
        prefetch(&*batch.encoded);
        for (span, image) in batch.spans() {
            let (group, bytes) = (self.groups.owners()[span.slot as usize], span.bytes as usize);
            self.outbox(group).count(bytes, now_ms).images.push_encoded(image);
            self.handle_added(group, bytes, sequence);
        }
        for image in batch.rewrites {
            let outbox =
                self.outbox(self.groups.group_of(&image.key)).count(image_bytes(&image), now_ms);
            outbox.oldest_rewrite.get_or_insert(sequence);
            let replaced = outbox.rewrites.insert(image.key.clone(), image);
            outbox.lacked_bytes -= replaced.as_ref().map_or(0, image_bytes);
        }
        if may_advance {
            self.advance(now_ms);
        }
    }

    fn outbox(&mut self, group: RecordGroup) -> &mut Outbox {
        &mut self.outboxes[usize::from(group.0)]
    }

    fn is_due(&self, group: RecordGroup, now_ms: u64) -> bool {
        let Outbox { since_ms: Some(since_ms), journaled_bytes, .. } =
            self.outboxes[usize::from(group.0)]
        else {
            return false;
        };
        let is_urgent = journaled_bytes >= INTERVAL_BYTES_MIN || self.through < self.awaited;
        let interval_ms = if is_urgent { INTERVAL_MS } else { u64::MAX }.min(self.delay_ms_max);
        let phase_ms = u64::from(self.tenure.0) * 37
            + u64::from(group.0) * interval_ms / self.outboxes.len() as u64;
        (now_ms + phase_ms) / interval_ms > (since_ms + phase_ms) / interval_ms
    }

    fn add(&mut self, group: RecordGroup, image: AfterImage, sequence: Sequence) {
        self.outbox(group).images.push(&image);
        self.handle_added(group, image_bytes(&image), sequence);
    }

    fn handle_added(&mut self, group: RecordGroup, bytes: usize, sequence: Sequence) {
        let outbox = &mut self.outboxes[usize::from(group.0)];
        outbox.oldest = Some(outbox.oldest.map_or(sequence, |oldest| oldest.min(sequence)));
        outbox.bytes += bytes;
        let keys = outbox.images.count();
        if keys >= CALL_KEYS_MAX
            || outbox.bytes >= CALL_BYTES_MAX
            || keys >= self.call_keys && self.calls.has_room(Some(group))
        {
            self.flush(group);
        }
    }

    fn flush(&mut self, group: RecordGroup) {
        let outbox = self.outbox(group);
        let Some(oldest) = outbox.oldest.take() else { return };
        let images = outbox.images.packed();
        outbox.images.clear();
        let bytes = mem::take(&mut outbox.bytes);
        outbox.called_bytes += bytes;
        let sent = Sent { unanswered: outbox.called_bytes, at_ms: self.ticked_ms };
        let request =
            Request::Records(self.groups.shard_of(group), RecordRequest::WriteBack(images));
        let call = self.calls.push_for(Some(group), request);
        self.unacknowledged.insert(call, (oldest, bytes, sent));
    }

    fn find_stuck(&mut self, now_ms: u64) {
        self.stuck_bytes = 0;
        for (group, outbox) in (0..).map(RecordGroup).zip(&mut self.outboxes) {
            if self.calls.requests(Some(group)).next().is_none() {
                outbox.heard_ms = Some(now_ms);
            }
            outbox.is_stuck = now_ms >= *outbox.heard_ms.get_or_insert(now_ms) + STUCK_MS;
            if outbox.is_stuck {
                self.stuck_bytes += outbox.lacked_bytes;
                // The checkpoint would never reach a carry that left this group out.
                self.tail.carry.take_if(|carry| !carry.groups.contains(&group));
            }
        }
    }

    pub(crate) fn tick(&mut self, workers: usize, now_ms: u64) {
        self.ticked_ms = now_ms;
        let floor = self.backlog_bytes_max / FLOOR_SHARE / workers.max(1);
        self.bounds = Bounds { usual: CALL_BYTES_MAX, floor, target_ms: TARGET_MS };
    }

    /// Whether more may be written for `group`. What waits for a stuck one has a bound of its own.
    pub(crate) fn has_room(&self, group: RecordGroup) -> bool {
        let Outbox { room, called_bytes, is_stuck, .. } = &self.outboxes[usize::from(group.0)];
        *is_stuck || room.fits_more_than(*called_bytes, self.bounds)
    }

    /// Queues what has waited long enough.
    pub(crate) fn flush_due(&mut self, now_ms: u64) {
        self.find_stuck(now_ms);
        // No job starts until the backlog shrinks, so there is nothing more to wait for.
        let is_stalled = self.tail.bytes() >= self.backlog_bytes_max + self.excused_bytes()
            && self.unacknowledged.keys().flat_map(|call| call.group).all(|it| self.is_stuck(it));
        for group in self.groups.all() {
            if !(is_stalled || self.is_due(group, now_ms)) || !self.calls.has_room(Some(group)) {
                continue;
            }
            let outbox = self.outbox(group);
            (outbox.since_ms, outbox.journaled_bytes) = (None, 0);
            if let Some(oldest) = outbox.oldest_rewrite.take() {
                let mut rewrites = mem::take(&mut outbox.rewrites);
                rewrites.drain().for_each(|(_, image)| self.add(group, image, oldest));
                self.outbox(group).rewrites = rewrites;
            }
            self.flush(group);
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
        self.is_failing |= !succeeded && self.unacknowledged.contains_key(&call);
        if succeeded
            && let Some(((_, bytes, sent), group)) =
                self.unacknowledged.remove(&call).zip(call.group)
        {
            let outbox = &mut self.outboxes[usize::from(group.0)];
            (outbox.lacked_bytes, outbox.heard_ms) = (outbox.lacked_bytes - bytes, Some(now_ms));
            outbox.called_bytes -= bytes;
            outbox.room.record_answer(sent, self.bounds, now_ms);
            self.advance(now_ms);
        }
    }

    fn advance(&mut self, now_ms: u64) {
        let next = self.tail.durable().next();
        for (lacked, outbox) in self.lacked.iter_mut().zip(&self.outboxes) {
            *lacked = [outbox.oldest, outbox.oldest_rewrite].into_iter().flatten().fold(next, min);
        }
        for (call, (oldest, ..)) in &self.unacknowledged {
            let lacked = &mut self.lacked[usize::from(call.group.expect("it is a write-back").0)];
            *lacked = min(*lacked, *oldest);
        }
        let oldest = self.lacked.iter().copied().fold(next, min);
        assert!(
            oldest > self.through,
            "an entry was trimmable before its after-images were written back"
        );
        self.is_failing &= oldest == self.through.next();
        self.through = Sequence(oldest.0 - 1);
        self.tail.advance(&self.lacked, now_ms);
    }
}

#[test]
fn a_new_group_is_not_stuck_until_its_first_write_back_is_late() {
    use leaseflow_protocol::membership::Profile;

    let layout = leaseflow_protocol::store::Layout::even(1);
    let (name, url, peer_address, program) = Default::default();
    let config = Config::new(Profile {
        name,
        url,
        peer_address,
        lease_timeout_ms: 2000,
        program,
        zone: None,
    });
    let mut write_back = WriteBack::new(Tenure(1), &config, &Groups::unsplit(&layout));
    write_back.regroup(&Groups::new(&layout, |slot| RecordGroup(slot as u16 % 2)));
    let image = AfterImage { key: Key::user("a"), record: Default::default() };
    write_back.add(RecordGroup(1), image, Sequence(1));
    write_back.flush(RecordGroup(1));
    for (after_ms, is_stuck) in [(0, false), (STUCK_MS - 1, false), (STUCK_MS, true)] {
        write_back.find_stuck(60_000 + after_ms);
        assert_eq!(write_back.is_stuck(RecordGroup(1)), is_stuck, "{after_ms}");
    }
}
