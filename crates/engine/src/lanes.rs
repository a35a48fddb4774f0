//! How many jobs may be in progress, judged by how long they take.
//!
//! Each hot key has a *lane*, for the jobs that it anchors, and the worker has a common one.
//! A lane narrows with each job that ends late and widens with each that ends in time, so
//! under overload it settles where the worker is kept busy and waits are short.
//!
//! - A stall narrows nothing, since no job ends. A wide lane takes in the backlog.
//! - Nor does a key's backlog that is shrinking, though all of its jobs end late.
//! - A crowd on one key leaves the common lane, so only that key's work is turned away.
//! - A lane also narrows to what the key's holder accepts, so the excess is turned away
//!   where it enters, and the holder spends its time on work.
//! - However wide, a key's lane takes no job that it would not [drain](Drain) in time.
//!
//! None of this bounds memory, or is needed for a right answer.

use std::mem;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::advice::Clue;

use crate::drain::Drain;
use crate::placement::Escort;
use crate::{Config, Map, Room};

/// Together these settle where one job in five is late.
const WIDENING: f32 = 1.0 / 8.0;
const NARROWING: f32 = 1.0 / 2.0;
/// One key's jobs take up no more than this much of the common lane at its narrowest.
const KEY_SHARE_MAX: f32 = 1.0 / 4.0;
/// A slow store is no queue, so a job may take this many of its round trips and not be late.
/// Round trips lengthen with the batches, so a generous allowance would feed on itself.
const ROUND_TRIPS_ALLOWED: f32 = 4.0;
/// Nor is a key's way from another worker. One on loan must go home first, and each of those
/// handoffs waits for a place in the pipeline and then for its append.
const ASK_ROUND_TRIPS_ALLOWED: f32 = 6.0;
/// About how many appends the round trip is averaged over.
const ROUND_TRIPS_AVERAGED: f32 = 32.0;
/// An overloaded holder goes on refusing. After this long without that, it was only a stall.
const BACK_OFF_MS: u64 = 250;
/// A key's backlog waits in line, where it costs little, so its lane may be this much wider.
const KEY_WIDTH_FACTOR: f32 = 2.0;
/// A lane is shrinking if it has fewer jobs than about this long ago.
const TREND_MS: u64 = 200;
const SWEEP_INTERVAL_MS: u64 = 1000;
/// Each request is compared with all of them.
const FLOODS_MAX: usize = 16;

/// The lanes that count one job.
#[derive(Debug, Default)]
pub(crate) struct Place {
    pub since_ms: u64,
    /// It has waited for a key of another worker's.
    pub has_asked: bool,
    is_common: bool,
    /// With the worker at which the job entered.
    key: Option<(Escort, Tenure)>,
}

struct Lane {
    jobs: usize,
    /// The most since the last sweep.
    peak_jobs: usize,
    /// How many it had at the last two looks, the older first.
    earlier_jobs: [usize; 2],
    width: f32,
    width_max: f32,
    /// For a key's lane, how many of its jobs entered at each worker.
    by_entry: Map<Tenure, usize>,
    /// When the key's holder last turned one of them away, if that still narrows it.
    refused_ms: Option<u64>,
    /// For a key's lane, since it was last empty. For the common one, of all lanes together.
    drain: Drain,
}

pub(crate) struct Lanes {
    common: Lane,
    by_key: Map<Escort, Lane>,
    keyed_jobs: usize,
    /// Those in the common lane alone.
    keyless_jobs: usize,
    was_last_keyless_late: bool,
    /// Keys whose lanes have been full since the last sweep, and how to tell their requests.
    floods: Vec<(Escort, Option<Clue>)>,
    width_min: f32,
    width_max: f32,
    wait_ms_max: f32,
    round_trip_ms: f32,
    looked_ms: u64,
    swept_ms: u64,
}

impl Place {
    fn is_keyless(&self) -> bool {
        self.is_common && self.key.is_none()
    }
}

impl Lane {
    fn new(width: f32) -> Self {
        let (by_entry, drain) = Default::default();
        Self {
            jobs: 0,
            peak_jobs: 0,
            earlier_jobs: [0; 2],
            width,
            width_max: width,
            by_entry,
            refused_ms: None,
            drain,
        }
    }

    fn room(&self) -> usize {
        (self.width as usize).saturating_sub(self.jobs)
    }

    /// Each entry worker may have its share even of a full lane, or the holder's own clients
    /// would win every race.
    fn room_for(&self, entry: Tenure) -> usize {
        let own_jobs = self.by_entry.get(&entry).copied();
        let entries = self.by_entry.len() + usize::from(own_jobs.is_none());
        let share = (self.width as usize).div_ceil(entries);
        self.room().max(share.saturating_sub(own_jobs.unwrap_or(0)))
    }

    fn add_job(&mut self) {
        self.jobs += 1;
        self.peak_jobs = self.peak_jobs.max(self.jobs);
    }

    /// Lateness in a lane that is half empty was not for want of room, and is forgotten.
    /// Says whether the lane is in use.
    fn sweep(&mut self) -> bool {
        let peak_jobs = mem::replace(&mut self.peak_jobs, self.jobs);
        if (peak_jobs as f32) < self.width / 2.0 {
            self.width = self.width_max.min(2.0 * self.width);
        }
        peak_jobs > 0
    }

    /// Whether it is getting shorter by itself, and not because it turns jobs away.
    fn is_shrinking(&self) -> bool {
        self.jobs < self.earlier_jobs[0] && self.room() > self.jobs / 8
    }

    fn adapt(&mut self, is_late: bool, width_min: f32) {
        self.width = if is_late && self.width >= width_min {
            width_min.max(self.width - NARROWING)
        } else {
            self.width_max.min(self.width + WIDENING)
        };
    }
}

impl Lanes {
    pub(crate) fn new(config: &Config) -> Self {
        let width_max = config.backlog_max as f32;
        Self {
            common: Lane::new(width_max),
            by_key: Map::default(),
            keyed_jobs: 0,
            keyless_jobs: 0,
            was_last_keyless_late: false,
            floods: Vec::new(),
            width_min: config.backlog_min.min(config.backlog_max).max(1) as f32,
            width_max,
            wait_ms_max: config.wait_ms_max as f32,
            round_trip_ms: 0.0,
            looked_ms: 0,
            swept_ms: 0,
        }
    }

    /// For the requests that enter at this worker, which is `tenure`.
    pub(crate) fn room(&self, tenure: Tenure) -> Room {
        let floods = self.floods.iter();
        let by_clue =
            floods.filter_map(|(key, clue)| Some(((*clue)?, self.by_key[key].room_for(tenure))));
        Room { requests: self.common.room(), by_clue: by_clue.collect(), ..Room::default() }
    }

    pub(crate) fn record_flood(&mut self, key: Escort, clue: impl FnOnce() -> Option<Clue>) {
        if self.floods.len() < FLOODS_MAX && self.floods.iter().all(|(known, _)| *known != key) {
            self.floods.push((key, clue()));
        }
    }

    /// How long a job is likely to wait if no key's lane judges it. Jobs with no anchor may
    /// take turns too, with any others. While they end in time, they evidently do not.
    pub(crate) fn keyless_wait_ms(&self, now_ms: u64) -> f32 {
        if self.keyless_jobs == 0 || !self.was_last_keyless_late {
            return 0.0;
        }
        self.common.drain.wait_ms(self.keyless_jobs + self.keyed_jobs, now_ms)
    }

    /// A place in the common lane. It stretches a little for a request that has got this
    /// far, which has already cost a call of `keys` and perhaps a hop.
    pub(crate) fn enter(&mut self, now_ms: u64) -> Option<Place> {
        let width = self.common.width as usize;
        (self.common.jobs < width + width / 4).then(|| {
            self.common.add_job();
            self.keyless_jobs += 1;
            Place { since_ms: now_ms, has_asked: false, is_common: true, key: None }
        })
    }

    /// Puts a job in the lane of its first anchor. False if that has no room, or if the wait
    /// there would be over `wait_ms_max`.
    pub(crate) fn join(
        &mut self,
        place: &mut Place,
        key: Escort,
        entry: Tenure,
        wait_ms_max: f32,
        now_ms: u64,
    ) -> bool {
        if !place.is_keyless() {
            return true;
        }
        let lane = self.by_key.entry(key).or_insert(Lane::new(KEY_WIDTH_FACTOR * self.width_max));
        if lane
            .refused_ms
            .take_if(|refused_ms| place.since_ms >= *refused_ms + BACK_OFF_MS)
            .is_some()
        {
            lane.width = lane.width_max;
        }
        if lane.jobs == 0 {
            lane.drain = Drain::default();
        }
        if lane.room_for(entry) == 0 || lane.drain.wait_ms(lane.jobs, now_ms) > wait_ms_max {
            return false;
        }
        *lane.by_entry.entry(entry).or_default() += 1;
        lane.add_job();
        place.key = Some((key, entry));
        self.keyless_jobs -= 1;
        self.keyed_jobs += 1;
        if lane.jobs as f32 > self.width_min * KEY_SHARE_MAX {
            self.leave_common(place);
        }
        true
    }

    pub(crate) fn leave_common(&mut self, place: &mut Place) {
        self.keyless_jobs -= usize::from(place.is_keyless());
        self.common.jobs -= usize::from(mem::take(&mut place.is_common));
    }

    /// Stops counting a job whose wait says nothing about load.
    pub(crate) fn excuse(&mut self, place: &mut Place) {
        self.leave_common(place);
        self.leave_key(place);
    }

    /// Notes that a job has ended.
    pub(crate) fn leave(&mut self, place: &mut Place, now_ms: u64) {
        let width_min = self.width_min;
        let round_trips =
            ROUND_TRIPS_ALLOWED + f32::from(place.has_asked) * ASK_ROUND_TRIPS_ALLOWED;
        let allowed_ms = self.wait_ms_max + round_trips * self.round_trip_ms;
        let due_ms = place.since_ms + allowed_ms as u64;
        let is_late = now_ms > due_ms;
        if place.is_keyless() {
            self.was_last_keyless_late = is_late;
        }
        if place.is_common || place.key.is_some() {
            self.common.drain.record(due_ms, now_ms);
        }
        if place.is_common {
            self.common.adapt(is_late, width_min);
        }
        self.leave_common(place);
        if let Some(lane) = self.leave_key(place) {
            if !(is_late && lane.is_shrinking()) {
                lane.adapt(is_late, width_min);
            }
            lane.drain.record(due_ms, now_ms);
        }
    }

    /// Notes that the key's holder had no room for a job.
    pub(crate) fn back_off(&mut self, place: &mut Place, now_ms: u64) {
        if let Some(lane) = self.leave_key(place) {
            lane.refused_ms = Some(now_ms);
            lane.width = lane.width.min(lane.jobs.max(1) as f32);
        }
    }

    fn leave_key(&mut self, place: &mut Place) -> Option<&mut Lane> {
        let (key, entry) = place.key.take()?;
        let lane = self.by_key.get_mut(&key).expect("a lane outlasts its jobs");
        lane.jobs -= 1;
        self.keyed_jobs -= 1;
        lane.by_entry.entry(entry).and_replace_entry_with(|_, jobs| (jobs > 1).then(|| jobs - 1));
        Some(lane)
    }

    pub(crate) fn record_round_trip(&mut self, took_ms: u64) {
        self.round_trip_ms += (took_ms as f32 - self.round_trip_ms) / ROUND_TRIPS_AVERAGED;
    }

    pub(crate) fn sweep(&mut self, now_ms: u64) {
        if now_ms >= self.looked_ms + TREND_MS / 2 {
            self.looked_ms = now_ms;
            for lane in self.by_key.values_mut() {
                lane.earlier_jobs = [lane.earlier_jobs[1], lane.jobs];
            }
        }
        if now_ms >= self.swept_ms + SWEEP_INTERVAL_MS {
            self.swept_ms = now_ms;
            self.floods.clear();
            self.common.sweep();
            self.by_key.retain(|_, lane| lane.sweep());
        }
    }
}
