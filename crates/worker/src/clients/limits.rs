//! Fixed limits that protect a worker's memory.
//!
//! Whether there is time for a request is not decided here, but by the engine's admission
//! control, which refuses work long before these limits are near.

use std::sync::Arc;
use std::time::Duration;

use leaseflow_net::tls::descriptors_max;
use leaseflow_protocol::request::{Code, Problem};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::clients::budget::{Budget, Loan, Purpose, Reservation};
use crate::clients::connection::Connection;
use crate::reads::Reads;

const CONNECTIONS_MAX: usize = 16 << 10;
/// For requests, and as much for answers.
const BYTES_MAX: usize = 256 << 20;
/// A request of up to this size is *small*, as a payment is.
pub(crate) const SMALL_BYTES_MAX: usize = 16 << 10;
/// What is large leaves the rest of either budget to what is small.
pub(crate) const LARGE_CEILING_BYTES: usize = BYTES_MAX / 8 * 7;
/// A connection may have this much to write whatever the others do, so one that reads is served.
pub(crate) const OWN_BYTES: usize = 64 << 10;
/// How long a client may be still, and yet keep what another is waiting for.
pub(crate) const PATIENCE: Duration = Duration::from_secs(1);
/// The same for the reader of a stream, which costs more to begin again.
pub(crate) const STREAM_PATIENCE: Duration = Duration::from_secs(5);
const REQUESTS_MAX: usize = 128 << 10;
/// Charging each request this much makes one budget enforce both bounds.
const REQUEST_BYTES: usize = BYTES_MAX / REQUESTS_MAX;

/// At the HTTP port. Half of the descriptors are left for reaching peers and the store.
pub(crate) fn connections_max() -> usize {
    CONNECTIONS_MAX.min(descriptors_max() as usize / 2)
}

pub(crate) fn full() -> Problem {
    Problem::new(Code::Overloaded, "this worker's queues are full; slow down")
}

pub(crate) fn unread() -> Problem {
    Problem::new(Code::Overloaded, "answers are not being read; read them faster")
}

/// Bounds the requests inside a worker, in count and in bytes.
///
/// A request holds a [`Loan`] while it arrives, and then a [`Reservation`] until it is answered,
/// so every queue on its way is bounded too.
pub(crate) struct MemoryBudget(Arc<Budget>);

impl MemoryBudget {
    pub(crate) fn new() -> Self {
        Self(Budget::new(PATIENCE))
    }

    pub(crate) fn reserve(&self, bytes: usize) -> Result<Reservation, Problem> {
        self.reserve_for(None, bytes)
    }

    pub(crate) fn reserve_for(
        &self,
        asker: Option<&Connection>,
        bytes: usize,
    ) -> Result<Reservation, Problem> {
        if self.is_closed() {
            return Err(Problem::new(Code::Unavailable, "this worker is stopping; try another"));
        }
        let ceiling = if bytes <= SMALL_BYTES_MAX { BYTES_MAX } else { LARGE_CEILING_BYTES };
        self.0.reserve(REQUEST_BYTES.saturating_add(bytes), ceiling, asker).ok_or_else(full)
    }

    pub(crate) fn lend(&self, connection: &Arc<Connection>) -> Loan {
        self.0.lend(connection, Purpose::Receiving)
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.0.is_closed()
    }

    pub(crate) fn used_bytes(&self) -> usize {
        self.0.used()
    }

    /// Reserves nothing more, and waits until every request inside is answered.
    pub(crate) async fn drain(&self) {
        self.0.close().await;
    }
}

/// How many may run at once, of each kind of work that does not pass through the engine.
pub(crate) struct ConcurrencyLimits {
    pub(crate) trial_loads: Arc<Semaphore>,
    pub(crate) exports: Arc<Semaphore>,
    pub(crate) feeds: Arc<Semaphore>,
    /// For the lines that those have in hand.
    pub(crate) feed_lines: Arc<Budget>,
    pub(crate) histories: Arc<Semaphore>,
    pub(crate) lease_lookups: Arc<Semaphore>,
    /// Of deployments and of versions. They are not listings, which wait for every record group.
    pub(crate) reports: Arc<Semaphore>,
    pub(crate) listings: Arc<Semaphore>,
    pub(crate) reads: Reads,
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
            feed_lines: Budget::new(STREAM_PATIENCE),
            histories: limit(4),
            lease_lookups: limit(64),
            reports: limit(4),
            listings: limit(4),
            reads: Reads::default(),
            dials: limit(64),
            redials: limit(8),
            http_watches: limit(connections_max() / 4 * 3),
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
        assert_eq!(fill(0).len(), REQUESTS_MAX);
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
