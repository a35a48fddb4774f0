//! The bound on the requests inside a worker, in count and in bytes.
//!
//! A request holds a [`Pass`] from before its body is read until it is
//! answered, so every queue on its way is bounded too. This guards memory.
//! Whether there is time for a request is the engine's decision.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use leaseflow_protocol::request::{Code, Problem};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const BYTES_MAX: u32 = 256 << 20;
const REQUESTS_MAX: u32 = 128 << 10;
/// Charging each request this much makes one budget enforce both bounds.
const REQUEST_BYTES: usize = (BYTES_MAX / REQUESTS_MAX) as usize;

pub(crate) struct Admission {
    budget: Arc<Semaphore>,
    closed: AtomicBool,
}

/// One request's share of the budget, given back when it is dropped.
pub(crate) struct Pass(OwnedSemaphorePermit);

impl Admission {
    pub(crate) fn new() -> Self {
        Self {
            budget: Arc::new(Semaphore::new(BYTES_MAX as usize)),
            closed: AtomicBool::new(false),
        }
    }

    pub(crate) fn admit(&self, bytes: usize) -> Result<Pass, Problem> {
        if self.is_closed() {
            return Err(Problem::new(Code::Unavailable, "this worker is stopping; try another"));
        }
        self.take(REQUEST_BYTES.saturating_add(bytes)).map(Pass)
    }

    /// Adds to the share of a request that is still arriving.
    pub(crate) fn charge(&self, pass: &mut Pass, bytes: usize) -> Result<(), Problem> {
        self.take(bytes).map(|more| pass.0.merge(more))
    }

    fn take(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Problem> {
        let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
        let full = |_| Problem::new(Code::Overloaded, "this worker's queues are full; slow down");
        self.budget.clone().try_acquire_many_owned(bytes).map_err(full)
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.closed.load(Ordering::Relaxed)
    }

    pub(crate) fn used_bytes(&self) -> usize {
        BYTES_MAX as usize - self.budget.available_permits()
    }

    /// Admits nothing more, and waits until every request inside is answered.
    pub(crate) async fn drain(&self) {
        self.closed.store(true, Ordering::Relaxed);
        drop(self.budget.acquire_many(BYTES_MAX).await);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn both_count_and_bytes_are_bounded() {
        let admission = Admission::new();
        let fill = |bytes| std::iter::from_fn(|| admission.admit(bytes).ok()).collect::<Vec<_>>();
        assert_eq!(fill(0).len(), REQUESTS_MAX as usize);
        assert_eq!(fill(100 << 20).len(), 2);
        assert_eq!(fill(usize::MAX).len(), 0);
    }

    #[test]
    fn draining_waits_for_those_inside_and_admits_no_more() {
        let admission = Admission::new();
        let pass = admission.admit(1).unwrap();
        let mut drain = Box::pin(admission.drain());
        assert!(drain.as_mut().now_or_never().is_none());
        drop(pass);
        assert!(drain.now_or_never().is_some());
        assert_eq!(admission.admit(1).err().unwrap().code, Code::Unavailable);
    }
}
