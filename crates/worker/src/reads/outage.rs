//! Telling a store that is down from one that is at the end of a slow link.
//!
//! A call fails only once it has stopped making progress. So what a long job bounds is how long
//! its calls have been failing, and never how long they take.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use leaseflow_protocol::Value;
use leaseflow_protocol::store::{Layout, PendingReply, Request, Store};
use tokio::sync::watch;

/// A store, as one job finds it.
pub(crate) struct Watched {
    store: Arc<dyn Store>,
    /// The first and the last failure since a call succeeded.
    failures: watch::Sender<Option<(Instant, Instant)>>,
}

impl Watched {
    pub(crate) fn new(store: Arc<dyn Store>) -> Self {
        Self { store, failures: watch::Sender::new(None) }
    }

    /// For how long every call has failed.
    pub(crate) fn outage(&self) -> Duration {
        self.failures.borrow().map_or(Duration::ZERO, |(first, last)| last - first)
    }

    /// Gives `None` once there has been an outage of `length`.
    pub(crate) async fn unless_down<T>(
        &self,
        length: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let mut failures = self.failures.subscribe();
        let is_down = |it: &Option<(Instant, Instant)>| {
            it.is_some_and(|(first, last)| last - first >= length)
        };
        tokio::select! {
            biased;
            done = work => Some(done),
            _ = failures.wait_for(is_down) => None,
        }
    }
}

impl Store for Watched {
    fn layout(&self) -> &Layout {
        self.store.layout()
    }

    fn slot_of_cursor(&self, cursor: &Value) -> Option<usize> {
        self.store.slot_of_cursor(cursor)
    }

    fn cursor_of_slot(&self, slot: usize) -> Option<Value> {
        self.store.cursor_of_slot(slot)
    }

    fn call(&self, request: Request) -> PendingReply {
        let failures = self.failures.clone();
        Box::pin(self.store.call(request).inspect(move |reply| {
            let now = Instant::now();
            failures.send_modify(|failures| {
                let first = failures.map_or(now, |(first, _)| first);
                *failures = reply.is_err().then_some((first, now));
            });
        }))
    }
}
