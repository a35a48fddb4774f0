//! What the store's wall clock reads, as far as this worker knows.
//!
//! This is Cristian's algorithm, but for a lower bound. A suspension of this machine can only make
//! the estimate earlier, and so make a batch that is dated from it seem later than it is.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use leaseflow_protocol::store::{MetaRequest, Reply, Request, Store};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Two clocks drift little in this time.
const READING_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Less than a client waits for a connection.
const FIRST_READING_PATIENCE: Duration = Duration::from_secs(1);

/// The least that it read at some instant.
#[derive(Default)]
pub(crate) struct StoreClock(watch::Sender<Option<(u64, Instant)>>);

impl StoreClock {
    /// Keeps the estimate recent, so that no connection waits for the store as it opens.
    pub(crate) async fn follow(&self, store: &dyn Store) -> Infallible {
        loop {
            self.read(store).await;
            sleep(READING_INTERVAL).await;
        }
    }

    /// Gives what it read at some moment during this call. The caller bounds the wait.
    pub(crate) async fn read(&self, store: &dyn Store) -> u64 {
        loop {
            let asked = Instant::now();
            if let Ok(Reply::Clock { unix_ms, .. }) =
                store.call(Request::Meta(MetaRequest::Clock)).await
            {
                // A slow reading does not spoil a better estimate that agrees with it.
                let latest_ms = unix_ms.saturating_add(asked.elapsed().as_millis() as u64);
                let best_ms = self.estimate_ms().unwrap_or(0).clamp(unix_ms, latest_ms);
                self.0.send_replace(Some((best_ms, Instant::now())));
                return unix_ms;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    pub(crate) fn estimate_ms(&self) -> Option<u64> {
        self.0.borrow().map(|(unix_ms, at)| unix_ms.saturating_add(at.elapsed().as_millis() as u64))
    }

    /// For a worker that has only just started.
    pub(crate) async fn wait_for_estimate(&self) {
        drop(timeout(FIRST_READING_PATIENCE, self.0.subscribe().wait_for(Option::is_some)).await);
    }
}
