//! When to call the store: the one rule for batching, and the one budget for retries.

use std::collections::{BTreeMap, VecDeque};

use leaseflow_protocol::store::{RecordGroup, Request};

/// So many calls go at once, however little they carry.
const PROMPT_CALLS_MAX: usize = 2;
/// The same on a beat, which already spaces them.
const PACED_CALLS_MAX: usize = 8;
/// Another goes once this part of a round trip's work is waiting.
const SHARES: usize = 6;
/// The pause after a failure. It doubles with each further one, this many times.
pub(crate) const RETRY_PAUSE_MS: u64 = 20;
const DOUBLINGS_MAX: u32 = 3;

/// When claims and appends may leave.
///
/// A worker with little to do has little to batch, so hundreds of them would make a call for every
/// request. A crowded store therefore asks for calls on a *beat*, one in each interval at most.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    /// Zero if the store asks for none.
    pub interval_ms: u64,
    next_beat_ms: u64,
}

impl Pace {
    /// Whether `waiting` things should go now, beside `calls` in flight that carry `in_flight`.
    ///
    /// This is Nagle's algorithm with a wider window. Calls that left whenever there was room would
    /// leave in a bunch and come back in one, and all that arrived in between would wait a whole
    /// round trip. So a further call waits until it is a fair share of what is out, which spaces
    /// them evenly. And each must be larger than the last, so a slow store is not sent more calls.
    pub(crate) fn is_due(
        self,
        now_ms: u64,
        waiting: usize,
        calls: usize,
        in_flight: usize,
    ) -> bool {
        let prompt = if self.interval_ms > 0 { PACED_CALLS_MAX } else { leaseflow_protocol::lab!("PROMPT").map_or(PROMPT_CALLS_MAX, |it| it as usize) };
        let shares = leaseflow_protocol::lab!("SHARES").map_or(SHARES, |it| it as usize);
        now_ms >= self.next_beat_ms
            && (calls < prompt || waiting >= calls * calls && waiting * shares >= in_flight)
    }

    /// The same, with no wait for the beat.
    pub(crate) fn off_beat(self) -> Self {
        Self { next_beat_ms: 0, ..self }
    }

    /// Calls have just left, so the next wait for the beat.
    pub(crate) fn record_calls(&mut self, now_ms: u64) {
        self.next_beat_ms = (now_ms + 1).checked_next_multiple_of(self.interval_ms).unwrap_or(0);
    }

    /// `None` if calls are not being held.
    pub(crate) fn next_beat_ms(self, now_ms: u64) -> Option<u64> {
        (self.next_beat_ms > now_ms).then_some(self.next_beat_ms)
    }
}

/// Exponential backoff. From a failure until a success, a shard gets one call after each pause,
/// however much is waiting for it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Backoff {
    /// How many pauses there have been since the last success.
    pauses: u32,
    resume_ms: u64,
}

impl Backoff {
    /// Whether a call may go now, which it then must.
    pub(crate) fn take_turn(&mut self, now_ms: u64) -> bool {
        let is_allowed = self.allows(now_ms);
        if is_allowed && self.pauses > 0 {
            self.pause(now_ms);
        }
        is_allowed
    }

    pub(crate) fn allows(&self, now_ms: u64) -> bool {
        now_ms >= self.resume_ms
    }

    pub(crate) fn record(&mut self, succeeded: bool, now_ms: u64) {
        if succeeded {
            *self = Self::default();
        } else if self.pauses == 0 {
            self.pause(now_ms);
        }
    }

    fn pause(&mut self, now_ms: u64) {
        self.resume_ms = now_ms + (RETRY_PAUSE_MS << self.pauses.min(DOUBLINGS_MAX));
        self.pauses = self.pauses.saturating_add(1);
    }
}

/// Names one call to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId {
    number: u64,
    /// `None` for the journals and the meta shard.
    pub(crate) group: Option<RecordGroup>,
}

struct Pending {
    id: CallId,
    request: Request,
    is_in_flight: bool,
}

#[derive(Default)]
struct Queue {
    calls: VecDeque<Pending>,
    backoff: Backoff,
}

/// Calls that are made until they succeed.
///
/// Each record group has a queue, and everything else shares one. Only the first few of a queue
/// are in flight, so background work paces itself to the group. With one, they run in order.
pub(crate) struct RetriedCalls {
    /// None is empty.
    queues: BTreeMap<Option<RecordGroup>, Queue>,
    in_flight_max: usize,
    pushed: u64,
}

impl RetriedCalls {
    pub(crate) fn new(in_flight_max: usize) -> Self {
        Self { queues: BTreeMap::new(), in_flight_max, pushed: 0 }
    }

    pub(crate) fn set_in_flight_max(&mut self, in_flight_max: usize) {
        self.in_flight_max = in_flight_max;
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// Whether another call to `group` would not have to wait for an earlier one.
    pub(crate) fn has_room(&self, group: Option<RecordGroup>) -> bool {
        self.queues.get(&group).is_none_or(|queue| queue.calls.len() < self.in_flight_max)
    }

    /// The calls to `group` that have yet to succeed.
    pub(crate) fn requests(&self, group: Option<RecordGroup>) -> impl Iterator<Item = &Request> {
        self.queues.get(&group).into_iter().flat_map(|queue| &queue.calls).map(|it| &it.request)
    }

    /// All such calls to one shard share a queue, however it has been split.
    pub(crate) fn push(&mut self, request: Request) -> CallId {
        let shard = if let Request::Records(shard, _) = request { Some(shard) } else { None };
        self.push_for(shard.map(|shard| RecordGroup(shard.0)), request)
    }

    pub(crate) fn push_for(&mut self, group: Option<RecordGroup>, request: Request) -> CallId {
        let id = self.new_id(group);
        let call = Pending { id, request, is_in_flight: false };
        self.queues.entry(group).or_default().calls.push_back(call);
        id
    }

    /// One that is never pushed is never in flight, so its reply counts for nothing.
    pub(crate) fn new_id(&mut self, group: Option<RecordGroup>) -> CallId {
        self.pushed += 1;
        CallId { number: self.pushed, group }
    }

    /// Takes back every call that has yet to succeed. No reply to those will count.
    pub(crate) fn take_all(&mut self) -> impl Iterator<Item = Request> + use<> {
        let queues = std::mem::take(&mut self.queues).into_values();
        queues.flat_map(|queue| queue.calls).map(|it| it.request)
    }

    pub(crate) fn poll(&mut self, now_ms: u64) -> Option<(CallId, Request)> {
        self.queues.values_mut().find_map(|Queue { calls, backoff }| {
            let call = calls.iter_mut().take(self.in_flight_max).find(|call| !call.is_in_flight)?;
            call.is_in_flight = backoff.take_turn(now_ms);
            call.is_in_flight.then(|| (call.id, call.request.clone()))
        })
    }

    pub(crate) fn is_in_flight(&self, id: CallId) -> bool {
        self.place_of(id).is_some()
    }

    fn place_of(&self, id: CallId) -> Option<usize> {
        let mut calls = self.queues.get(&id.group)?.calls.iter().take(self.in_flight_max);
        calls.position(|call| call.id == id && call.is_in_flight)
    }

    pub(crate) fn finish(&mut self, id: CallId, succeeded: bool, now_ms: u64) {
        let Some(place) = self.place_of(id) else { return };
        let queue = self.queues.get_mut(&id.group).expect("the call was just found in it");
        queue.backoff.record(succeeded, now_ms);
        queue.calls[place].is_in_flight = false;
        if succeeded {
            queue.calls.remove(place);
        }
        if queue.calls.is_empty() {
            self.queues.remove(&id.group);
        }
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::store::{RecordRequest, Shard};

    use super::*;

    /// The sizes of the last calls, when one thing arrives each tick.
    fn calls(round_trip_ticks: usize) -> Vec<usize> {
        let (mut out, mut waiting) = (VecDeque::new(), 0);
        for tick in 0..100 * round_trip_ticks {
            out.pop_front_if(|(sent, _)| *sent + round_trip_ticks <= tick);
            waiting += 1;
            if Pace::default().is_due(
                0,
                waiting,
                out.len(),
                out.iter().map(|(_, size)| *size).sum(),
            ) {
                out.push_back((tick, std::mem::take(&mut waiting)));
            }
        }
        out.into_iter().map(|(_, size)| size).collect()
    }

    #[test]
    fn steady_work_goes_in_even_calls() {
        let sizes = calls(360);
        assert!(sizes.iter().all(|size| (30..=65).contains(size)), "{sizes:?}");
    }

    #[test]
    fn a_trickle_gets_no_more_calls_than_the_prompt_ones() {
        assert_eq!(calls(4).len(), PROMPT_CALLS_MAX);
    }

    #[test]
    fn on_a_beat_one_call_leaves_in_each_interval_and_the_first_at_once() {
        let mut pace = Pace { interval_ms: 4, ..Pace::default() };
        let mut leaves = |now_ms: &u64| {
            let is_due = pace.is_due(*now_ms, 1, 0, 0);
            is_due.then(|| pace.record_calls(*now_ms)).is_some()
        };
        assert_eq!(Vec::from_iter((5..17).filter(&mut leaves)), [5, 8, 12, 16]);
    }

    #[test]
    fn a_failing_shard_gets_a_few_calls_a_second_and_all_of_them_once_it_answers() {
        let mut calls = RetriedCalls::new(8);
        for _ in 0..8 {
            calls.push(Request::Records(Shard(0), RecordRequest::WriteBack(Vec::new().into())));
        }
        let mut failures = 0;
        for now_ms in 0..1000 {
            while let Some((id, _)) = calls.poll(now_ms) {
                failures += 1;
                calls.finish(id, false, now_ms);
            }
        }
        assert!((5..=10).contains(&failures), "{failures}");
        while let Some((id, _)) = calls.poll(1200) {
            calls.finish(id, true, 1200);
        }
        assert!(calls.is_empty());
    }
}
