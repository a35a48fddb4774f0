//! A worker's only estimate of the store's time: a lower and an upper bound, and the logical clock.
//!
//! One machine may have a worker and all of the store's clock. So the bounds take in the store's
//! clock and the median worker's, and if those disagree the time between them is unknown. A store of
//! several nodes outvotes a wrong clock by itself, and it takes most of the workers to doubt it,
//! unless it has leapt.
//!
//! A reading is counted on by the steady clock. That may stand still while the machine is paused, so
//! no reading outlives the tenure that it was made for.
//!
//! An event has no time but its lease, which is a length. So that goes by the logical clock.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use leaseflow_protocol::Tenure;
use leaseflow_protocol::expiry::{CLOCK_TOLERANCE_MS, ClockLag, LEAD_MS_MAX, StoreTime};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{Clocks, MetaRequest, Reply, Request};
use leaseflow_protocol::version::ClusterVersion;

use super::host::Host;
use super::witness::{OwnClocks, Witness};

/// The store's clocks are read again this long after they were asked for, or if ours jumps.
const CLOCK_READING_MS: u64 = 1000;
/// The same while they disagree, which is mostly just after a pause.
const DOUBTFUL_READING_MS: u64 = 200;
/// Keys go on expiring for this long without another, which outlasts an election.
const EXPIRY_READING_MS: u64 = 10_000;
/// After an outage the store's own time and the workers' are behind, until each is heard again.
/// Clocks that disagree for longer than this are wrong.
const SETTLING_MS: u64 = 1500;
/// The most that the logical clock gains or loses when the store's jumps, as after a pause.
const MISCOUNT_MS_MAX: u64 = 250;
/// A disagreement is logged once it has lasted this long.
const DOUBT_LOGGED_MS: u64 = 5000;

/// The store's clocks, as they were last read.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    when: OwnClocks,
    round_trip_ms: u64,
    earliest_ms: u64,
    latest_ms: u64,
    uptime_ms: u64,
    /// If its bounds disagree, for how long readings have done so.
    doubted_ms: Option<u64>,
}

#[derive(Clone, Copy)]
pub(super) struct Now {
    /// This worker's clock, less whatever it is ahead of the lower bound. Timers are due by it.
    pub unix_ms: u64,
    /// The store's logical clock.
    pub uptime_ms: u64,
    /// The most that the reading's way here has left that behind.
    pub lag_ms: u64,
}

/// What the store's own clock may show, as `clocks` arrives.
fn store_ms(clocks: Clocks, round_trip_ms: u64) -> RangeInclusive<u64> {
    let [least_ms, most_ms] = clocks.nodes_ms.unwrap_or_default().map(|it| it.max(clocks.unix_ms));
    least_ms..=most_ms.max(least_ms) + round_trip_ms
}

impl Reading {
    /// `own_ms` stands for the workers, if the store has nothing of theirs.
    fn new(
        clocks: Clocks,
        own_ms: u64,
        (when, round_trip_ms): (OwnClocks, u64),
        last: Option<Self>,
    ) -> Self {
        let [lower_ms, upper_ms] = clocks.workers_ms.unwrap_or([own_ms; 2]);
        let (reached_ms, claimed_ms) = if clocks.nodes_ms.is_some() && !clocks.is_disputed {
            (upper_ms, lower_ms.saturating_sub(MISCOUNT_MS_MAX))
        } else {
            (lower_ms, upper_ms)
        };
        let mut earliest_ms = clocks.unix_ms.min(reached_ms.saturating_add(CLOCK_TOLERANCE_MS));
        let (least_ms, most_ms) = store_ms(clocks, round_trip_ms).into_inner();
        let is_store_behind = claimed_ms > most_ms + CLOCK_TOLERANCE_MS;
        let (least_ms, most_ms) =
            (least_ms.max(claimed_ms), most_ms.max(claimed_ms.saturating_add(round_trip_ms)));
        // A slow answer does not spoil a better estimate that agrees with it.
        let known_ms = last.map_or(own_ms, |last| last.latest_ms + when.since_ms(last.when));
        let is_refuted = known_ms + CLOCK_TOLERANCE_MS < least_ms;
        let mut latest_ms = if is_refuted { most_ms } else { known_ms.clamp(least_ms, most_ms) };
        let doubted_so_far =
            |it: Self| Some(it.doubted_ms? + when.since_ms(it.when).min(2 * DOUBTFUL_READING_MS));
        let doubted_ms = last.and_then(doubted_so_far).unwrap_or(0);
        if doubted_ms < SETTLING_MS {
            // What has upset the store's clock has upset its count of the other workers' too.
            let reached_ms = last.map_or(0, |last| last.earliest_ms + when.since_ms(last.when));
            earliest_ms = earliest_ms.min(reached_ms.max(own_ms + CLOCK_TOLERANCE_MS));
            let missed_ms = if is_store_behind { MISCOUNT_MS_MAX } else { 0 };
            latest_ms = latest_ms.max(known_ms.min(own_ms.max(latest_ms + missed_ms)));
        }
        let doubted_ms = (latest_ms - earliest_ms > CLOCK_TOLERANCE_MS).then_some(doubted_ms);
        Self {
            when,
            round_trip_ms,
            earliest_ms,
            latest_ms,
            uptime_ms: clocks.uptime_ms,
            doubted_ms,
        }
    }

    /// Whether the next would be no better.
    pub(super) fn is_settled(self) -> bool {
        self.doubted_ms.is_none_or(|doubted_ms| doubted_ms >= SETTLING_MS)
    }

    fn lead_ms(self) -> u64 {
        self.when.wall_ms.saturating_sub(self.earliest_ms + CLOCK_TOLERANCE_MS)
    }

    fn at(self, now: OwnClocks) -> Now {
        let unix_ms = now.wall_ms.saturating_sub(self.lead_ms());
        let uptime_ms = self.uptime_ms + now.since_ms(self.when);
        // One that took longer serves only the call that waited for it.
        Now { unix_ms, uptime_ms, lag_ms: self.round_trip_ms.min(CLOCK_READING_MS) }
    }

    fn is_fresh(self, now: OwnClocks) -> bool {
        let lifetime_ms =
            if self.doubted_ms.is_some() { DOUBTFUL_READING_MS } else { CLOCK_READING_MS };
        !now.have_parted(self.when) && self.round_trip_ms + now.since_ms(self.when) < lifetime_ms
    }

    fn store_time(self, now: OwnClocks) -> StoreTime {
        let elapsed_ms = now.since_ms(self.when);
        let latest_ms = self.latest_ms + elapsed_ms;
        if elapsed_ms < EXPIRY_READING_MS && !now.have_parted(self.when) {
            StoreTime::between(self.earliest_ms + elapsed_ms, latest_ms)
        } else {
            StoreTime::between(self.earliest_ms, latest_ms.max(now.wall_ms))
        }
    }

    /// The last deadline that had surely passed when it came.
    pub(super) fn passed_ms(self) -> u64 {
        self.store_time(self.when).earliest.passed_ms(self.when.wall_ms)
    }
}

#[derive(Default)]
struct State {
    reading: Option<Reading>,
    witness: Witness,
    /// The latest that this worker has had.
    tenure: Option<Tenure>,
    version: ClusterVersion,
    /// The most that the logical clock has shown, which a store that goes back must be told.
    uptime_ms: u64,
    /// [`Self::reached_ms`] at the last reading.
    reached: Option<(u64, OwnClocks)>,
}

impl State {
    /// The best lower bound so far, counted on, unless this worker's clock has been set back from it.
    fn reached_ms(&self, now: OwnClocks) -> u64 {
        self.reached.map_or(0, |(unix_ms, then)| now.wall_ms.min(unix_ms + now.since_ms(then)))
    }
}

#[derive(Default)]
pub(super) struct Clock {
    state: Mutex<State>,
    /// The upper bound less the steady clock, wrapping, so that intake takes no lock. 0 is unknown.
    offset_ms: AtomicU64,
}

fn own_clocks(host: &impl Host) -> OwnClocks {
    OwnClocks { wall_ms: host.unix_ms(), steady_ms: host.steady_ms() }
}

impl Clock {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic stops the process")
    }

    /// Hears of the cluster's version, and of this worker's tenure. A new one has no reading.
    pub(super) fn follow(&self, tenure: Option<Tenure>, version: ClusterVersion) {
        let mut state = self.state();
        state.version = state.version.max(version);
        if tenure > state.tenure {
            (state.tenure, state.reading) = (tenure, None);
            self.offset_ms.store(0, Ordering::Relaxed);
        }
    }

    pub(super) fn inherit(&self, earlier: &Self) {
        let (uptime_ms, mut state) = (earlier.state().uptime_ms, self.state());
        state.uptime_ms = state.uptime_ms.max(uptime_ms);
    }

    /// How far this worker's clock was last ahead of the lower bound.
    pub(super) fn lead_ms(&self) -> u64 {
        self.state().reading.map_or(0, Reading::lead_ms)
    }

    /// It counts on by the steady clock, so it is right at once if ours is set back.
    pub(super) fn lag(&self, own_ms: u64, steady_ms: u64) -> ClockLag {
        match self.offset_ms.load(Ordering::Relaxed) {
            0 => ClockLag::UNKNOWN,
            offset_ms => ClockLag::between(own_ms, steady_ms.wrapping_add(offset_ms)),
        }
    }

    pub(super) fn store_time(&self, now: OwnClocks) -> StoreTime {
        let state = self.state();
        let time = state.reading.map(|reading| reading.store_time(now)).unwrap_or_default();
        time.having_reached(state.reached_ms(now))
    }

    pub(super) async fn now(&self, host: &impl Host) -> Result<Now, Problem> {
        let reading = self.state().reading;
        let now = own_clocks(host);
        match reading.filter(|reading| reading.is_fresh(now)) {
            Some(reading) => Ok(reading.at(now)),
            None => self.read(host).await.map(|reading| reading.at(reading.when)),
        }
    }

    /// Asks the store, and tells it this worker's time.
    pub(super) async fn read(&self, host: &impl Host) -> Result<Reading, Problem> {
        let asked = own_clocks(host);
        let (tenure, request) = {
            let State { witness, tenure, version, uptime_ms, .. } = &*self.state();
            let exchange =
                MetaRequest::Clocks(tenure.map(|it| (it, witness.time_ms(asked), *uptime_ms)));
            (*tenure, if exchange.version() <= *version { exchange } else { MetaRequest::Clock })
        };
        let unread = || Problem::new(Code::Unavailable, "the store cannot be reached; try again");
        let clocks = match host.call_store(Request::Meta(request)).await {
            Some(Reply::Clocks(clocks)) => clocks,
            Some(Reply::Clock { unix_ms, uptime_ms }) => {
                Clocks { unix_ms, uptime_ms, ..Clocks::default() }
            }
            _ => return Err(unread()),
        };
        let (mut state, now) = (self.state(), own_clocks(host));
        if state.tenure != tenure {
            return Err(unread());
        }
        let round_trip_ms = now.since_ms(asked);
        state.uptime_ms = state.uptime_ms.max(clocks.uptime_ms);
        state.witness.hear(store_ms(clocks, round_trip_ms), now);
        let own_ms = state.witness.time_ms(now);
        let reading = Reading::new(clocks, own_ms, (now, round_trip_ms), state.reading);
        // Unless the store's clock has leapt, a bound falls far only when a new worker refutes it.
        let stands = |it: &u64| clocks.is_disputed || *it <= reading.earliest_ms + LEAD_MS_MAX;
        let reached_ms = Some(state.reached_ms(now)).filter(stands).unwrap_or(0);
        state.reached = Some((reached_ms.max(reading.earliest_ms), now));
        let is_logged = |it: Reading| it.doubted_ms >= Some(DOUBT_LOGGED_MS);
        let was_logged = state.reading.replace(reading).is_some_and(is_logged);
        self.offset_ms.store(reading.latest_ms.wrapping_sub(now.steady_ms), Ordering::Relaxed);
        drop(state);
        if is_logged(reading) && !was_logged {
            let advice = "the store's clock and the workers' disagree, so timers are late and keys \
                          near their deadlines are unavailable; set the clocks";
            tracing::warn!(by_ms = reading.latest_ms - reading.earliest_ms, "{advice}");
        }
        Ok(reading)
    }
}
