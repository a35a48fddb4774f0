//! How much this worker has to do, and how much the others last said that they have.

use std::collections::BTreeMap;
use std::mem;

use leaseflow_protocol::Tenure;
use serde::{Deserialize, Serialize};

/// A worker whose workflows wait this long for an executor, on average, is busy.
const BUSY_WAIT_MS: f32 = 1.0;
/// One that is busy at this many reviews in a row looks for a worker to shed keys to.
const BUSY_REVIEWS_MIN: u32 = 3;
/// Another worker's word is believed for this long.
const NEWS_MS_MAX: u64 = 2000;
/// A key is shed only to a worker that, with it, would have at most this share of what is left here.
/// So under even load nothing moves, however heavy that is.
const EVEN_SHARE: f32 = 0.8;

/// What every message says of its sender.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Load {
    runs_per_second: u32,
    /// It has no room for more hot keys.
    is_busy: bool,
    /// It lacks the code or a part of the store, or is slow to commit, however idle it looks.
    is_unfit: bool,
}

pub(crate) fn lab(bit: u32) -> bool {
    static BITS: std::sync::LazyLock<u32> = std::sync::LazyLock::new(|| std::env::var("LF_LAB").ok().and_then(|it| it.parse().ok()).unwrap_or(0));
    *BITS & bit != 0
}
pub(crate) static REASONS: std::sync::Mutex<BTreeMap<String, u64>> = std::sync::Mutex::new(BTreeMap::new());
pub(crate) fn note(reason: &str) {
    *REASONS.lock().unwrap().entry(reason.chars().take(22).collect()).or_default() += 1;
}

#[derive(Default)]
pub(crate) struct Loads {
    was_full: bool,
    pub(super) full_reviews: u32,
    /// Since the last review, with the sum of their waits for an executor.
    runs: u64,
    waited_ms: u64,
    runs_per_second: f32,
    busy_reviews: u32,
    pub(super) busy_until_ms: u64,
    pub(super) is_leaving: bool,
    others: BTreeMap<Tenure, (Load, u64)>,
    /// The mean of their runs a second, at the last review.
    usual_runs_per_second: f32,
    split_runs_per_second_min: Option<u32>,
    /// It has a part of a split value, which drew other hot keys to one worker while it was whole.
    pub(super) has_spread_out: bool,
}

impl Loads {
    pub(super) fn new(split_runs_per_second_min: Option<u32>) -> Self {
        Self { split_runs_per_second_min, ..Self::default() }
    }

    /// Whether so many runs a second are more than one worker should have.
    pub(super) fn is_crowd(&self, rate: f32) -> bool {
        let floor = |min| if lab(2) && self.full_reviews >= 2 { (min as f32).min(500.0) } else { min as f32 };
        let is_enough = |min| min == 0 || rate >= self.usual_runs_per_second.max(floor(min));
        self.split_runs_per_second_min.is_some_and(is_enough)
    }

    pub(crate) fn own(&self, is_unfit: bool, now_ms: u64) -> Load {
        let is_busy = self.is_leaving || self.busy_reviews > 0 || now_ms < self.busy_until_ms;
        let runs = if self.is_leaving { f32::INFINITY } else { self.runs_per_second };
        Load { runs_per_second: runs as u32, is_busy, is_unfit }
    }

    pub(crate) fn record_run(&mut self, waited_ms: u64) {
        self.runs += 1;
        self.waited_ms += waited_ms;
    }

    /// Notes that work is being turned away. That keeps waits short, but leaves no room for more.
    pub(crate) fn record_full(&mut self, now_ms: u64) {
        self.was_full = true;
        self.busy_until_ms = self.busy_until_ms.max(now_ms + NEWS_MS_MAX);
    }

    pub(crate) fn handle_report(&mut self, worker: Tenure, load: Load, now_ms: u64) {
        self.others.insert(worker, (load, now_ms));
    }

    /// Whether it would help to hear how other workers are doing.
    pub(crate) fn seeks_relief(&self) -> bool {
        self.busy_reviews + 1 >= BUSY_REVIEWS_MIN
    }

    pub(super) fn review(&mut self, elapsed_ms: u64, has_ended: impl Fn(Tenure) -> bool) {
        let (runs, waited_ms) = (mem::take(&mut self.runs) as f32, mem::take(&mut self.waited_ms));
        self.runs_per_second = runs * 1000.0 / elapsed_ms as f32;
        self.full_reviews = if mem::take(&mut self.was_full) { self.full_reviews + 1 } else { 0 };
        let is_busy = waited_ms as f32 >= BUSY_WAIT_MS * runs.max(1.0)
            || lab(1) && self.full_reviews > 0
            || (self.has_spread_out || lab(8)) && self.is_crowd(EVEN_SHARE * self.runs_per_second);
        self.busy_reviews = if is_busy { self.busy_reviews.saturating_add(1) } else { 0 };
        self.others.retain(|tenure, _| !has_ended(*tenure));
        // One that is leaving says that it has no end of them.
        let rates = self.others.values().map(|it| it.0.runs_per_second).filter(|it| *it < u32::MAX);
        self.usual_runs_per_second =
            rates.map(|rate| rate as f32).sum::<f32>() / self.others.len().max(1) as f32;
    }

    pub(super) fn is_busy(&self, worker: Tenure) -> bool {
        self.others.get(&worker).is_some_and(|(load, _)| load.is_busy)
    }

    pub(crate) fn is_leaving(&self, worker: Tenure) -> bool {
        self.others.get(&worker).is_some_and(|(load, _)| load.runs_per_second == u32::MAX)
    }

    /// The runs a second of each, and no less than their mean. One that has little to do may have
    /// only just started, and be about to get its own keys back.
    pub(super) fn expected_of(&self, workers: &[Tenure]) -> BTreeMap<Tenure, f32> {
        let runs = |it| self.others.get(it).map_or(0.0, |(load, _)| load.runs_per_second as f32);
        let mean = workers.iter().map(runs).sum::<f32>() / workers.len() as f32;
        workers.iter().map(|worker| (*worker, runs(worker).max(mean))).collect()
    }

    pub(super) fn can_run(&self, worker: Tenure, now_ms: u64) -> bool {
        let news = self.others.get(&worker).filter(|(_, heard_ms)| now_ms < heard_ms + NEWS_MS_MAX);
        news.is_none_or(|(load, _)| !load.is_unfit)
    }

    /// Whether a key should go to `worker`, where its work enters. That saves a hop, so it is right
    /// even if both are busy. Or hops could keep them all busy, and every key where it is.
    pub(super) fn welcomes(&self, worker: Tenure, is_coupled: bool) -> bool {
        let has_less = |load: &Load| (load.runs_per_second as f32) < self.runs_per_second;
        let is_staying = |load: &Load| load.runs_per_second < u32::MAX;
        let has_room =
            |load: &Load| !load.is_busy || has_less(load) || is_coupled && is_staying(load);
        self.others.get(&worker).is_none_or(|(load, _)| !load.is_unfit && has_room(load))
    }

    /// If this worker needs relief, the workers that could take a key with so many runs a second.
    pub(super) fn takers(&self, rate: f32, now_ms: u64) -> Vec<Tenure> {
        let can_take = |(load, heard_ms): &(Load, u64)| {
            self.busy_reviews >= BUSY_REVIEWS_MIN
                && !load.is_busy
                && !load.is_unfit
                && now_ms < heard_ms + NEWS_MS_MAX
                && load.runs_per_second as f32 + rate <= EVEN_SHARE * (self.runs_per_second - rate)
        };
        self.others.iter().filter(|(_, news)| can_take(news)).map(|(tenure, _)| *tenure).collect()
    }

    pub(super) fn is_weak(&self) -> bool {
        lab(4) && self.runs_per_second < 5000.0
    }

    pub(super) fn idlest(&self, now_ms: u64) -> Option<Tenure> {
        self.others.iter().filter(|(_, (load, heard_ms))| !load.is_busy && !load.is_unfit && now_ms < heard_ms + NEWS_MS_MAX && 2.0 * (load.runs_per_second as f32) < self.runs_per_second).min_by_key(|it| it.1.0.runs_per_second).map(|it| *it.0)
    }

    pub(super) fn debug(&self, now_ms: u64) -> Option<String> {
        let reasons = mem::take(&mut *REASONS.lock().unwrap());
        (reasons.values().sum::<u64>() > 20 || self.runs_per_second > 3500.0).then(|| {
            let fresh = self.others.values().filter(|it| now_ms < it.1 + NEWS_MS_MAX);
            format!("runs={:.0} usual={:.0} full={} busy={} so={} fresh={} free={} takers={} {reasons:?}", self.runs_per_second, self.usual_runs_per_second, self.full_reviews, self.busy_reviews, self.has_spread_out as u8, fresh.clone().count(), fresh.filter(|it| !it.0.is_busy).count(), self.takers(200.0, now_ms).len())
        })
    }

    pub(super) fn runs_per_second_at(&self, worker: Tenure) -> Option<u32> {
        self.others.get(&worker).map(|(load, _)| load.runs_per_second)
    }

    /// Counts on a move, until both workers have measured again.
    pub(super) fn record_move(&mut self, taker: Tenure, rate: f32) {
        self.runs_per_second -= rate;
        self.others.entry(taker).and_modify(|(load, _)| {
            load.runs_per_second = load.runs_per_second.saturating_add(rate as u32)
        });
    }
}
