//! A congestion window for the batches of an import or a restore.
//!
//! Batches in flight share every link on their way, and each must commit within the timeout. On a
//! slow link, too many would all run out of time together. So the bytes in flight start at one
//! batch, double while batches are quick, and halve at each that is not, as in TCP's slow start.
//!
//! A link that slows abruptly finds the window too wide. Batches that run out of time then, while
//! others get through, wait for room in the narrower one. If none gets through, each is sent again
//! by itself, as after TCP's retransmission timeout. One that fails even so ends them all, unless the
//! workers say that what they sent earlier is still crossing to the store.

use std::cell::{Cell, OnceCell};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use leaseflow_client::{Client, Code, Error, Problem, Value};
use leaseflow_protocol::limits::IMPORT_BYTES_MAX;
use tokio::sync::{Mutex, MutexGuard, watch};
use tokio::time::{Instant, timeout};

/// A batch is quick within this share of its timeout. That leaves room for the window's last
/// doubling, and for a retry.
const QUICK_SHARE: u32 = 12;
/// Batches that were crowded out are given time to drain at 1 Mbit/s.
const DRAINED_BYTES_PER_MS: usize = 125;
/// Progress excuses no more than this many failures in a row, since it may be only other clients'.
const EXCUSED_MAX: u32 = 40;
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Window {
    /// Gives a number that changes while the workers' links to the store are draining.
    progress: Box<dyn Fn() -> LocalBoxFuture<'static, u64>>,
    /// What that last gave, and how often it has been asked, since a batch got through.
    last_progress: Cell<(u64, u32)>,
    quick: Duration,
    /// First come, first served.
    line: Mutex<()>,
    bytes: watch::Sender<Bytes>,
    /// How many batches have got through, but not quickly.
    slow_count: Cell<u64>,
    /// How many have been let in beside another.
    crowded_count: Cell<u64>,
    /// Until then, those that were crowded out may still be on their way from the workers to the
    /// store, and hold up even a batch that is sent by itself.
    drained: Cell<Instant>,
    /// Why a batch was given up on.
    failure: OnceCell<Problem>,
}

struct Bytes {
    in_flight: usize,
    allowed: usize,
}

/// One batch's room in the window. Drop it when the batch has ended.
struct Room<'a> {
    window: &'a Window,
    bytes: usize,
    began: Instant,
    /// The window's, before this batch was let in.
    crowded_count: u64,
    /// It keeps the others out.
    _line: Option<MutexGuard<'a, ()>>,
}

impl Window {
    /// Each of `clients` prefers another of the workers.
    pub(crate) fn through(clients: Vec<Client>, batch_timeout: Duration) -> Self {
        let of_one = async |client: Client| match timeout(STATUS_TIMEOUT, client.status()).await {
            Ok(Ok(status)) => status.store_progress,
            _ => 0,
        };
        let of_all = move || {
            let each = join_all(clients.clone().into_iter().map(of_one));
            each.map(|each| each.into_iter().fold(0, u64::wrapping_add)).boxed_local()
        };
        Self { progress: Box::new(of_all), ..Self::new(batch_timeout) }
    }

    fn new(timeout: Duration) -> Self {
        let bytes = watch::Sender::new(Bytes { in_flight: 0, allowed: IMPORT_BYTES_MAX });
        let quick = timeout / QUICK_SHARE;
        let (line, slow_count, crowded_count, failure) = Default::default();
        let drained = Cell::new(Instant::now());
        let (progress, last_progress) = (Box::new(|| async { 0 }.boxed_local()), Cell::default());
        Self {
            progress,
            last_progress,
            quick,
            line,
            bytes,
            slow_count,
            crowded_count,
            drained,
            failure,
        }
    }

    /// Makes `attempt` when there is room for `pairs`, and again if others crowded it out. So it
    /// must be safe to repeat.
    pub(crate) async fn send<T>(
        &self,
        pairs: &[(String, Value)],
        attempt: impl AsyncFnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.send_bytes(pairs.iter().map(|(name, value)| name.len() + value.len()).sum(), attempt)
            .await
    }

    /// The same, for a batch of this size.
    pub(crate) async fn send_bytes<T>(
        &self,
        bytes: usize,
        mut attempt: impl AsyncFnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut is_alone = false;
        loop {
            let room = self.room_for(bytes, is_alone).await;
            if let Some(problem) = self.failure.get() {
                return Err(Error::Unknown(problem.clone()));
            }
            let slow_count = self.slow_count.get();
            let sent = attempt().await;
            if sent.is_ok() {
                self.last_progress.update(|(last, _)| (last, 0));
            }
            let problem = match &sent {
                Err(Error::Unknown(problem)) => problem,
                // A batch of a restore has no id, so it is refused if no copy of it has run.
                Err(Error::Refused(problem)) if is_slow(problem) => problem,
                Ok(_) if !room.is_quick() => {
                    self.slow_count.update(|count| count + 1);
                    return sent;
                }
                _ => return sent,
            };
            is_alone = self.slow_count.get() == slow_count;
            if self.crowded_count.get() > room.crowded_count {
                let draining = Duration::from_millis((room.bytes / DRAINED_BYTES_PER_MS) as u64);
                self.drained.update(|drained| drained.max(Instant::now()) + draining);
            } else if !self.is_draining().await
                && (!is_slow(problem) || Instant::now() >= self.drained.get())
            {
                self.failure.get_or_init(|| problem.clone());
                return sent;
            }
        }
    }

    async fn is_draining(&self) -> bool {
        let progress = (self.progress)().await;
        let (last, asked) = self.last_progress.get();
        self.last_progress.set((progress, asked + 1));
        progress != last && progress > 0 && asked < EXCUSED_MAX
    }

    async fn room_for(&self, bytes: usize, is_alone: bool) -> Room<'_> {
        let first = self.line.lock().await;
        let fits =
            |now: &Bytes| now.in_flight == 0 || !is_alone && now.in_flight + bytes <= now.allowed;
        self.bytes.subscribe().wait_for(fits).await.expect("the window has the sender");
        let crowded_count = self.crowded_count.get();
        self.crowded_count.set(crowded_count + u64::from(self.bytes.borrow().in_flight > 0));
        self.bytes.send_modify(|now| now.in_flight += bytes);
        let _line = is_alone.then_some(first);
        Room { window: self, bytes, began: Instant::now(), crowded_count, _line }
    }
}

fn is_slow(problem: &Problem) -> bool {
    matches!(problem.code, Code::Timeout | Code::Overloaded)
}

impl Room<'_> {
    fn is_quick(&self) -> bool {
        self.began.elapsed() <= self.window.quick
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        let was_quick = self.is_quick();
        self.window.bytes.send_modify(|now| {
            if !was_quick {
                now.allowed = IMPORT_BYTES_MAX.max(now.allowed / 2);
            } else if now.allowed < 2 * now.in_flight + IMPORT_BYTES_MAX {
                // A window that is far from full has not been shown to be safe.
                now.allowed += self.bytes;
            }
            now.in_flight -= self.bytes;
        });
    }
}

#[cfg(test)]
mod tests;
