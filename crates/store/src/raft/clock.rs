//! Raft's clock, on which every timeout is longer while a replica is far from its quorum.
//!
//! openraft's timeouts are fixed, and its leader takes proposals only for 250 ms after it sent
//! something that a quorum has answered. On a longer round trip it would take none. So each of
//! Raft's instants carries the *stretch* of its replica, which multiplies any time counted from it.
//! No promise rests on these timeouts.

use std::cmp::Ordering;
use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use openraft::{AsyncRuntime, TokioInstant};

/// Below this round trip, the timeouts do as they are.
const NEAR: Duration = Duration::from_millis(100);
/// An answer may be two round trips and a heartbeat old, and that must fit in the 200 ms that a
/// proposer allows.
const ROUND_TRIP_MS_PER_STRETCH: u128 = 75;

tokio::task_local! {
    static STRETCH: Stretch;
}

/// One replica's. Clones change together.
#[derive(Clone)]
pub(crate) struct Stretch(Arc<AtomicU32>);

impl Default for Stretch {
    fn default() -> Self {
        Self(Arc::new(1.into()))
    }
}

impl Stretch {
    pub(crate) fn get(&self) -> u32 {
        self.0.load(Relaxed)
    }

    /// What it was fitted to, rounded up. That of near nodes counts as nothing.
    pub(crate) fn round_trip(&self) -> Duration {
        match self.get() {
            1 => Duration::ZERO,
            far => Duration::from_millis(ROUND_TRIP_MS_PER_STRETCH as u64) * far,
        }
    }

    pub(crate) fn fit(&self, round_trip: Duration) {
        let far = round_trip.as_millis().div_ceil(ROUND_TRIP_MS_PER_STRETCH) as u32;
        self.0.store(if round_trip < NEAR { 1 } else { far }, Relaxed);
    }

    /// It holds in `work`, and in every task that Raft spawns from there.
    pub(crate) fn scope<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        STRETCH.scope(self.clone(), work)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Instant {
    at: TokioInstant,
    stretch: u32,
}

impl openraft::Instant for Instant {
    fn now() -> Self {
        Self { at: TokioInstant::now(), stretch: STRETCH.try_with(Stretch::get).unwrap_or(1) }
    }

    fn checked_add(&self, duration: Duration) -> Option<Self> {
        Some(Self { at: self.at.checked_add(duration.checked_mul(self.stretch)?)?, ..*self })
    }

    fn checked_sub(&self, duration: Duration) -> Option<Self> {
        Some(Self { at: self.at.checked_sub(duration.checked_mul(self.stretch)?)?, ..*self })
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self { at: self.at + duration * self.stretch, ..self }
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self { at: self.at - duration * self.stretch, ..self }
    }
}

impl SubAssign<Duration> for Instant {
    fn sub_assign(&mut self, duration: Duration) {
        *self = *self - duration;
    }
}

impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        (self.at - earlier.at) / earlier.stretch
    }
}

impl Ord for Instant {
    fn cmp(&self, other: &Self) -> Ordering {
        self.at.cmp(&other.at)
    }
}

impl PartialOrd for Instant {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Instant {
    fn eq(&self, other: &Self) -> bool {
        self.at == other.at
    }
}

impl Eq for Instant {}

/// The runtime `R`, with this clock.
#[derive(Debug)]
pub struct Stretched<R>(R);

impl<R: AsyncRuntime<Instant = TokioInstant>> AsyncRuntime for Stretched<R> {
    type Instant = Instant;
    type JoinError = R::JoinError;
    type JoinHandle<T: Send + 'static> = R::JoinHandle<T>;
    type Sleep = R::Sleep;
    type TimeoutError = R::TimeoutError;
    type Timeout<T, F: Future<Output = T> + Send> = R::Timeout<T, F>;
    type ThreadLocalRng = R::ThreadLocalRng;
    type Mpsc = R::Mpsc;
    type Watch = R::Watch;
    type Oneshot = R::Oneshot;
    type Mutex<T: Send + 'static> = R::Mutex<T>;

    fn spawn<F: Future<Output: Send> + Send + 'static>(task: F) -> Self::JoinHandle<F::Output> {
        R::spawn(STRETCH.try_with(Stretch::clone).unwrap_or_default().scope(task))
    }

    fn spawn_blocking<F: FnOnce() -> T + Send + 'static, T: Send + 'static>(
        work: F,
    ) -> impl Future<Output = std::io::Result<T>> + Send {
        R::spawn_blocking(work)
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        R::sleep(duration)
    }

    fn sleep_until(deadline: Instant) -> Self::Sleep {
        R::sleep_until(deadline.at)
    }

    fn timeout<T, F: Future<Output = T> + Send>(limit: Duration, work: F) -> Self::Timeout<T, F> {
        R::timeout(limit, work)
    }

    fn timeout_at<T, F: Future<Output = T> + Send>(end: Instant, work: F) -> Self::Timeout<T, F> {
        R::timeout_at(end.at, work)
    }

    fn is_panic(error: &Self::JoinError) -> bool {
        R::is_panic(error)
    }

    fn thread_rng() -> Self::ThreadLocalRng {
        R::thread_rng()
    }

    fn new(threads: usize) -> Self {
        Self(R::new(threads))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, work: F) -> T {
        self.0.block_on(work)
    }
}
