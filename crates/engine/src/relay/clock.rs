//! A worker's only estimate of the store's time: a lower and an upper bound, and the logical clock.
//!
//! A reading is counted on by the steady clock. That may stand still while the machine is paused, so
//! no reading outlives the tenure that it was made for.
//!
//! An event has no time but its lease, which is a length. So that goes by the logical clock.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use leaseflow_protocol::Tenure;
use leaseflow_protocol::expiry::{ClockLag, LEAD_MS_MAX, StoreTime};
use leaseflow_protocol::request::{Code, Problem};
use leaseflow_protocol::store::{MachineId, MetaRequest, Reply, Request};
use leaseflow_protocol::version::ClusterVersion;

use super::host::Host;
use super::reading::{Now, Reading, store_ms};
use super::witness::{OwnClocks, Witness};

/// A disagreement is logged once it has lasted this long.
const DOUBT_LOGGED_MS: u64 = 5000;
/// A reading that is out is waited for so long, before another is asked for.
const SHARED_READING_MS: u64 = 100;
const LONE_CLOCK: &str = "only one machine's clock has been heard since the store restarted, so \
                          timers and keys with deadlines wait; start a worker on another machine, \
                          or check this one's clock and restart its worker with --trust-clock";

/// Why nothing that needs the time can be done, after a reading that is not known.
pub(super) fn lone_clock() -> Problem {
    Problem::new(Code::Unavailable, LONE_CLOCK)
}

/// A moment, by how many readings had begun. No clock can tell which came after it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Mark(u64);

#[derive(Default)]
struct State {
    reading: Option<Reading>,
    /// Just after that began, and after the latest did.
    read: Mark,
    begun: Mark,
    /// Until when, by the steady clock, callers wait for a reading that is out.
    shared_until_ms: Option<u64>,
    has_waiters: bool,
    machine: MachineId,
    version: ClusterVersion,
    /// The last that was known, which the next such must not contradict lightly.
    known: Option<Reading>,
    witness: Witness,
    /// The latest that this worker has had.
    tenure: Option<Tenure>,
    /// The most that the logical clock has shown, which a store that goes back must be told.
    uptime_ms: u64,
    /// [`Self::reached_ms`] at the last reading.
    reached: Option<(u64, OwnClocks)>,
    peak_ms: u64,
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

    /// Hears of this worker's tenure. A new one has no reading.
    pub(super) fn follow(&self, tenure: Option<Tenure>, version: ClusterVersion) {
        let mut state = self.state();
        state.version = state.version.max(version);
        if tenure > state.tenure {
            (state.tenure, state.reading) = (tenure, None);
            state.known = None;
            self.offset_ms.store(0, Ordering::Relaxed);
        }
    }

    pub(super) fn inherit(&self, earlier: &Self) {
        let (earlier, mut state) = (earlier.state(), self.state());
        state.uptime_ms = state.uptime_ms.max(earlier.uptime_ms);
        state.witness.inherit(&earlier.witness);
    }

    pub(super) fn place_on(&self, machine: MachineId) {
        self.state().machine = machine;
    }

    pub(super) fn trust(&self) {
        self.state().witness.is_trusted = true;
    }

    /// Takes a reading that is not known.
    fn forget_time(&self, mut state: MutexGuard<'_, State>, reading: Reading) -> Reading {
        state.uptime_ms = state.uptime_ms.max(reading.itself().uptime_ms);
        state.reached = None;
        let is_news = state.reading.replace(reading).is_none_or(|it| it.is_known);
        self.offset_ms.store(0, Ordering::Relaxed);
        drop(state);
        if is_news {
            tracing::warn!("{LONE_CLOCK}");
        }
        reading
    }

    /// The highest lower bound since the last call.
    pub(super) fn take_peak_ms(&self) -> u64 {
        std::mem::take(&mut self.state().peak_ms)
    }

    /// About how long it is until a reading will have reached `unix_ms`.
    pub(super) fn wait_ms(&self, host: &impl Host, unix_ms: u64) -> u64 {
        let (reading, now) = (self.state().reading, own_clocks(host));
        unix_ms.saturating_sub(reading.map_or(now.wall_ms, |it| it.at(now).unix_ms))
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

    /// An estimate, which may be counted on from a reading. Nothing is done by it.
    pub(super) async fn now(&self, host: &impl Host) -> Result<Now, Problem> {
        let reading = self.state().reading;
        let now = own_clocks(host);
        match reading.filter(|reading| reading.is_fresh(now)) {
            Some(reading) => Ok(reading.at(now)),
            None => self.read(host).await.map(Reading::itself),
        }
    }

    pub(super) fn mark(&self) -> Mark {
        self.state().begun
    }

    /// The time by a reading that began after `mark`. Callers share one where they can, since each is
    /// a commit of the meta shard.
    pub(super) async fn after(&self, host: &impl Host, mark: Mark) -> Result<Now, Problem> {
        loop {
            let (read, wait_ms) = {
                let (mut state, steady_ms) = (self.state(), host.steady_ms());
                if let Some(reading) = state.reading.filter(|_| state.read > mark) {
                    return Ok(reading.itself());
                }
                let Some(until_ms) = state.shared_until_ms.filter(|it| *it > steady_ms) else {
                    state.shared_until_ms = Some(steady_ms + SHARED_READING_MS);
                    break;
                };
                state.has_waiters = true;
                (state.read, until_ms - steady_ms)
            };
            let is_over = || self.state().read > read;
            host.wait(Some(wait_ms), is_over).await;
        }
        let reading = self.read(host).await;
        let has_waiters = {
            let mut state = self.state();
            state.shared_until_ms = None;
            std::mem::take(&mut state.has_waiters)
        };
        if has_waiters {
            host.wake();
        }
        reading.map(Reading::itself)
    }

    /// Asks the store, and tells it this worker's time.
    pub(super) async fn read(&self, host: &impl Host) -> Result<Reading, Problem> {
        let asked = own_clocks(host);
        let (tenure, begun, request) = {
            let State { witness, tenure, uptime_ms, begun, machine, version, .. } =
                &mut *self.state();
            let given = tenure.map(|it| (it, witness.time_ms(asked), *uptime_ms));
            begun.0 += 1;
            let request = if *version >= ClusterVersion::MACHINE_VOTES {
                MetaRequest::TestifyOn(*machine, given, witness.basis(asked))
            } else {
                MetaRequest::Testify(given, witness.basis(asked))
            };
            (*tenure, *begun, request)
        };
        let unread = || Problem::new(Code::Unavailable, "the store cannot be reached; try again");
        let reply = host.call_store(Request::Meta(request)).await;
        let (mut state, now) = (self.state(), own_clocks(host));
        let round_trip_ms = now.since_ms(asked);
        // This answer may be from before a standstill that the other has shown.
        if let Some(later) = state.reading.filter(|_| state.read > begun) {
            return Ok(later);
        }
        let clocks = match reply.filter(|_| state.tenure == tenure) {
            Some(Reply::Clocks(clocks)) => clocks,
            Some(Reply::LoneClock { uptime_ms }) => {
                state.read = begun;
                return Ok(
                    self.forget_time(state, Reading::unknown(uptime_ms, (now, round_trip_ms)))
                );
            }
            _ => return Err(unread()),
        };
        state.read = begun;
        state.uptime_ms = state.uptime_ms.max(clocks.uptime_ms);
        state.witness.hear(store_ms(clocks, round_trip_ms), now);
        let own_ms = state.witness.time_ms(now);
        let reading = Reading::new(clocks, own_ms, (now, round_trip_ms), state.known);
        state.known = Some(reading);
        state.witness.corroborate(tenure.is_some() && reading.bears_out(own_ms), now);
        // Unless the store's clock has leapt, a bound falls far only when a new worker refutes it.
        let stands = |it: &u64| clocks.is_disputed || *it <= reading.earliest_ms + LEAD_MS_MAX;
        let reached_ms = Some(state.reached_ms(now)).filter(stands).unwrap_or(0);
        // Before its first tenure, this worker's clock has had no say in the bounds.
        state.reached = tenure.map(|_| (reached_ms.max(reading.earliest_ms), now));
        state.peak_ms = state.peak_ms.max(reading.earliest_ms);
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
