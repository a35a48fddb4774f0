//! Fixed limits that protect a worker's memory.
//!
//! Whether there is time for a request is not decided here, but by the engine's admission
//! control, which refuses work long before these limits are near.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use leaseflow_net::tls::descriptors_max;
use leaseflow_protocol::request::{Code, Problem};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::shared_chore::SharedChore;

/// At the HTTP port. They also take no more than half of the descriptors.
pub(crate) const CONNECTIONS_MAX: usize = 16 << 10;
const BYTES_MAX: u32 = 256 << 20;
const REQUESTS_MAX: u32 = 128 << 10;
/// Charging each request this much makes one budget enforce both bounds.
const REQUEST_BYTES: usize = (BYTES_MAX / REQUESTS_MAX) as usize;

/// Bounds the requests inside a worker, in count and in bytes.
///
/// A request holds a [`Reservation`] from before its body is read until it is answered,
/// so every queue on its way is bounded too.
pub(crate) struct MemoryBudget {
    bytes: Arc<Semaphore>,
    closed: AtomicBool,
}

/// One request's share of the budget, given back when it is dropped.
pub(crate) struct Reservation(OwnedSemaphorePermit);

impl Reservation {
    /// For a watch, which the engine bounds by itself, so that watches leave room for commits.
    pub(crate) fn give_back(&mut self) {
        drop(self.0.split(self.0.num_permits()));
    }
}

impl MemoryBudget {
    pub(crate) fn new() -> Self {
        Self { bytes: Arc::new(Semaphore::new(BYTES_MAX as usize)), closed: AtomicBool::new(false) }
    }

    pub(crate) fn reserve(&self, bytes: usize) -> Result<Reservation, Problem> {
        if self.is_closed() {
            return Err(Problem::new(Code::Unavailable, "this worker is stopping; try another"));
        }
        self.take(REQUEST_BYTES.saturating_add(bytes)).map(Reservation)
    }

    /// Adds to the share of a request that is still arriving.
    pub(crate) fn grow(&self, reservation: &mut Reservation, bytes: usize) -> Result<(), Problem> {
        self.take(bytes).map(|more| reservation.0.merge(more))
    }

    fn take(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Problem> {
        let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
        let full = |_| Problem::new(Code::Overloaded, "this worker's queues are full; slow down");
        self.bytes.clone().try_acquire_many_owned(bytes).map_err(full)
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.closed.load(Ordering::Relaxed)
    }

    pub(crate) fn used_bytes(&self) -> usize {
        BYTES_MAX as usize - self.bytes.available_permits()
    }

    /// Reserves nothing more, and waits until every request inside is answered.
    pub(crate) async fn drain(&self) {
        self.closed.store(true, Ordering::Relaxed);
        drop(self.bytes.acquire_many(BYTES_MAX).await);
    }
}

/// How many may run at once, of each kind of work that does not pass through the engine.
pub(crate) struct ConcurrencyLimits {
    pub(crate) trial_loads: Arc<Semaphore>,
    pub(crate) exports: Arc<Semaphore>,
    /// Each may hold the lines of one cut.
    pub(crate) feeds: Arc<Semaphore>,
    pub(crate) lease_lookups: Arc<Semaphore>,
    /// Of deployments and of versions. They are not listings, which wait for every record group.
    pub(crate) reports: Arc<Semaphore>,
    pub(crate) listings: Arc<Semaphore>,
    /// Those of them that are at the store, where each takes a core of every record group.
    pub(crate) pages: Arc<Semaphore>,
    /// Writing back every journal, which each first page needs.
    pub(crate) catching_up: SharedChore,
    /// The last deadline that had passed before that was last done.
    pub(crate) caught_up_ms: AtomicU64,
    /// Connections being opened to other workers. A slower network therefore gets fewer dials.
    pub(crate) dials: Arc<Semaphore>,
    /// Those of them whose last attempt timed out, so that dead peers cannot take every permit.
    pub(crate) redials: Arc<Semaphore>,
    /// Each keeps a connection, and some must be left for other calls.
    http_watches: Arc<Semaphore>,
}

impl ConcurrencyLimits {
    pub(crate) fn new() -> Self {
        let limit = |permits| Arc::new(Semaphore::new(permits));
        Self {
            trial_loads: limit(2),
            exports: limit(4),
            feeds: limit(16),
            lease_lookups: limit(64),
            reports: limit(4),
            listings: limit(4),
            pages: limit(1),
            catching_up: SharedChore::default(),
            caught_up_ms: AtomicU64::default(),
            dials: limit(64),
            redials: limit(8),
            http_watches: limit(CONNECTIONS_MAX.min(descriptors_max() as usize / 2) / 4 * 3),
        }
    }

    pub(crate) fn admit_http_watch(&self) -> Result<OwnedSemaphorePermit, Problem> {
        let message = "too many of this worker's connections have a watch; try another worker, \
                       or an SDK, whose watches share one connection";
        let permit = self.http_watches.clone().try_acquire_owned();
        permit.map_err(|_| Problem::new(Code::Overloaded, message))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn both_count_and_bytes_are_bounded() {
        let budget = MemoryBudget::new();
        let fill = |bytes| std::iter::from_fn(|| budget.reserve(bytes).ok()).collect::<Vec<_>>();
        assert_eq!(fill(0).len(), REQUESTS_MAX as usize);
        assert_eq!(fill(100 << 20).len(), 2);
        assert_eq!(fill(usize::MAX).len(), 0);
    }

    #[test]
    fn draining_waits_for_those_inside_and_admits_no_more() {
        let budget = MemoryBudget::new();
        let reservation = budget.reserve(1).unwrap();
        let mut drain = Box::pin(budget.drain());
        assert!(drain.as_mut().now_or_never().is_none());
        drop(reservation);
        assert!(drain.now_or_never().is_some());
        assert_eq!(budget.reserve(1).err().unwrap().code, Code::Unavailable);
    }
}
