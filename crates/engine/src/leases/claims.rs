//! Gathering keys to claim into few calls, and keeping each call until it is over.
//!
//! A call costs the store far more than a key does. So while a group is busy
//! with a few calls of ours, further keys wait for company.

use std::collections::VecDeque;
use std::iter;

use leaseflow_protocol::AfterImage;
use leaseflow_protocol::store::{Groups, RecordGroup, Sequence};

use crate::admission::{Bounds, Room, Sent};
use crate::calls::{Backoff, Pace};
use crate::ids::{Attempt, LineId};

/// A group that has not answered for this long is out of reach, since a failover would have ended.
const CUT_OFF_MS: u64 = 2000;
/// With nothing more to claim there, only time can end that belief.
const CUT_OFF_MEMORY_MS: u64 = 30_000;
/// For each group. The oldest are then left to their write-backs.
const RELEASES_MAX: usize = 64;

/// One key of a claim. It has no attempt's number if this is its first claim.
pub(super) type Wanted = (LineId, Option<Attempt>);

/// Names one call.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClaimCall {
    group: RecordGroup,
    number: u64,
}

struct OpenCall {
    number: u64,
    batch: Vec<Wanted>,
    /// When it was made, or the first of the failed calls that it repeats.
    since_ms: u64,
    sent: Sent,
}

#[derive(Default)]
struct Queue {
    unsent: VecDeque<Wanted>,
    unsent_since_ms: Option<u64>,
    /// Whether its next call may leave off the beat.
    is_hurried: bool,
    calls: VecDeque<OpenCall>,
    /// When those of `unsent` that have been in a failed call were first sent.
    failed_since_ms: Option<u64>,
    /// To ride with its next call, each with the entry that has it. The oldest is first.
    releases: VecDeque<(Sequence, AfterImage)>,
    keys_in_flight: usize,
    room: Room,
    backoff: Backoff,
    /// When the group last answered, or owed us nothing.
    heard_ms: Option<u64>,
    cut_off_until_ms: u64,
}

pub(super) struct Claims {
    queues: Vec<Queue>,
    latest: u64,
    pub bounds: Bounds,
}

impl Claims {
    pub(super) fn new(groups: &Groups) -> Self {
        let queues = groups.all().map(|_| Queue::default()).collect();
        Self { queues, latest: 0, bounds: Bounds::default() }
    }

    /// Keys that are waiting already stay where they are.
    pub(super) fn regroup(&mut self, groups: &Groups) {
        self.queues.resize_with(groups.all().len(), Queue::default);
    }

    fn queue(&mut self, group: RecordGroup) -> &mut Queue {
        &mut self.queues[usize::from(group.0)]
    }

    pub(super) fn has_room(&self, group: RecordGroup) -> bool {
        let Queue { room, unsent, keys_in_flight, .. } = &self.queues[usize::from(group.0)];
        room.fits_more_than(unsent.len() + keys_in_flight, self.bounds)
    }

    /// The groups that have long left our claims unanswered.
    pub(super) fn cut_off_from(&self, now_ms: u64) -> Vec<RecordGroup> {
        let queues = (0..).map(RecordGroup).zip(&self.queues);
        queues
            .filter(|(_, queue)| now_ms < queue.cut_off_until_ms)
            .map(|(group, _)| group)
            .collect()
    }

    /// When the oldest claim that is unanswered was first sent. Later ones may have been answered.
    pub(super) fn oldest_ms(&self, group: RecordGroup) -> Option<u64> {
        let Queue { calls, failed_since_ms, .. } = &self.queues[usize::from(group.0)];
        calls.iter().map(|call| call.since_ms).chain(*failed_since_ms).min()
    }

    /// Those in flight come first.
    pub(super) fn unanswered(&self, group: RecordGroup) -> impl Iterator<Item = LineId> {
        let Queue { calls, unsent, .. } = &self.queues[usize::from(group.0)];
        calls.iter().flat_map(|call| &call.batch).chain(unsent).map(|(line, _)| *line)
    }

    pub(super) fn tick(&mut self, now_ms: u64) {
        for queue in &mut self.queues {
            let keys = queue.unsent.len() + queue.keys_in_flight;
            queue.failed_since_ms.take_if(|_| queue.unsent.is_empty());
            if keys == 0 {
                queue.heard_ms = Some(now_ms);
            }
            if now_ms >= *queue.heard_ms.get_or_insert(now_ms) + CUT_OFF_MS {
                queue.cut_off_until_ms = now_ms + CUT_OFF_MEMORY_MS;
            }
        }
    }

    pub(super) fn push(&mut self, group: RecordGroup, wanted: Wanted) {
        self.queue(group).unsent.push_back(wanted);
    }

    pub(super) fn push_release(&mut self, group: RecordGroup, entry: Sequence, image: AfterImage) {
        let releases = &mut self.queue(group).releases;
        if releases.len() >= RELEASES_MAX {
            releases.pop_front();
        }
        releases.push_back((entry, image));
    }

    /// Only those that are durable (rule 5).
    pub(super) fn take_releases(
        &mut self,
        group: RecordGroup,
        durable: Sequence,
    ) -> impl Iterator<Item = AfterImage> {
        let releases = &mut self.queue(group).releases;
        iter::from_fn(move || Some(releases.pop_front_if(|(entry, _)| *entry <= durable)?.1))
    }

    /// For a key that its last holder has just said is free. Its job has waited for one beat already.
    pub(super) fn hurry(&mut self, group: RecordGroup) {
        self.queue(group).is_hurried = true;
    }

    /// How many keys a call to `group` may take now, which is none if it should wait.
    pub(super) fn due(
        &mut self,
        group: RecordGroup,
        keys_max: usize,
        pace: Pace,
        now_ms: u64,
    ) -> usize {
        let pace = if self.queue(group).is_hurried { pace.off_beat() } else { pace };
        // With no room, no more will come to join them.
        let is_full = !self.has_room(group) && pace.next_beat_ms(now_ms).is_none();
        let Queue { unsent, unsent_since_ms, calls, keys_in_flight, backoff, .. } =
            self.queue(group);
        *unsent_since_ms = unsent_since_ms.or(Some(now_ms)).filter(|_| !unsent.is_empty());
        let is_due = unsent.len() >= keys_max
            || is_full
            || pace.is_due(now_ms, unsent.len(), calls.len(), *keys_in_flight);
        if is_due && backoff.allows(now_ms) { unsent.len().min(keys_max) } else { 0 }
    }

    pub(super) fn pop(&mut self, group: RecordGroup) -> Option<Wanted> {
        self.queue(group).unsent.pop_front()
    }

    pub(super) fn open(
        &mut self,
        group: RecordGroup,
        batch: Vec<Wanted>,
        now_ms: u64,
    ) -> ClaimCall {
        self.latest += 1;
        let number = self.latest;
        let queue = self.queue(group);
        queue.backoff.take_turn(now_ms);
        queue.keys_in_flight += batch.len();
        queue.is_hurried = false;
        let since_ms = queue.failed_since_ms.take().unwrap_or(now_ms);
        let at_ms = queue.unsent_since_ms.take().unwrap_or(now_ms);
        let sent = Sent { at_ms, unanswered: queue.keys_in_flight };
        queue.calls.push_back(OpenCall { number, batch, since_ms, sent });
        ClaimCall { group, number }
    }

    /// Gives the keys of a call that was answered. Those of one that failed are queued again.
    pub(super) fn finish(
        &mut self,
        call: ClaimCall,
        is_answered: bool,
        now_ms: u64,
    ) -> Vec<Wanted> {
        let queue = &mut self.queues[usize::from(call.group.0)];
        let place = queue.calls.iter().position(|open| open.number == call.number);
        let Some(OpenCall { batch, since_ms, sent, .. }) =
            place.and_then(|place| queue.calls.remove(place))
        else {
            return Vec::new();
        };
        queue.keys_in_flight -= batch.len();
        queue.backoff.record(is_answered, now_ms);
        if !is_answered {
            queue.unsent.extend(batch);
            queue.failed_since_ms = Some(since_ms.min(queue.failed_since_ms.unwrap_or(since_ms)));
            return Vec::new();
        }
        (queue.heard_ms, queue.cut_off_until_ms) = (Some(now_ms), 0);
        queue.room.record_answer(sent, self.bounds, now_ms);
        batch
    }
}

#[test]
fn a_new_group_is_not_cut_off_until_its_first_claim_is_late() {
    let mut claims = Claims::new(&Groups::unsplit(&leaseflow_protocol::store::Layout::even(1)));
    claims.queue(RecordGroup(0)).keys_in_flight = 1;
    for (after_ms, count) in [(0, 0), (CUT_OFF_MS - 1, 0), (CUT_OFF_MS, 1)] {
        claims.tick(60_000 + after_ms);
        assert_eq!(claims.cut_off_from(60_000 + after_ms).len(), count, "{after_ms}");
    }
}
