//! A congestion window for the batches of an import or a restore.
//!
//! Batches in flight share every link on their way, and each must commit within the timeout. On a
//! slow link, too many would all run out of time together. So the bytes in flight start at one
//! batch, double while batches are quick, and halve at each that is not, as in TCP's slow start.
//!
//! A link that slows abruptly finds the window too wide. Batches that run out of time then, while
//! others get through, wait for room in the narrower one.

use std::cell::Cell;
use std::time::Duration;

use leaseflow_client::{Error, Value};
use leaseflow_protocol::limits::IMPORT_BYTES_MAX;
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

/// A batch is quick within this share of its timeout. That leaves room for the window's last
/// doubling, and for a retry.
const QUICK_SHARE: u32 = 12;

pub(crate) struct Window {
    quick: Duration,
    /// First come, first served.
    line: Mutex<()>,
    bytes: watch::Sender<Bytes>,
    /// How many batches have got through, but not quickly.
    slow_count: Cell<u64>,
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
}

impl Window {
    pub(crate) fn new(timeout: Duration) -> Self {
        let bytes = watch::Sender::new(Bytes { in_flight: 0, allowed: IMPORT_BYTES_MAX });
        let quick = timeout / QUICK_SHARE;
        Self { quick, line: Mutex::default(), bytes, slow_count: Cell::new(0) }
    }

    /// Makes `attempt` when there is room for `pairs`, and again if others crowded it out. So it
    /// must be safe to repeat.
    pub(crate) async fn send<T>(
        &self,
        pairs: &[(String, Value)],
        mut attempt: impl AsyncFnMut() -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            let room = self.room_for(pairs).await;
            let slow_count = self.slow_count.get();
            let sent = attempt().await;
            match sent {
                Err(Error::Unknown(_)) if self.slow_count.get() > slow_count => continue,
                Ok(_) if !room.is_quick() => self.slow_count.update(|count| count + 1),
                _ => {}
            }
            return sent;
        }
    }

    async fn room_for(&self, pairs: &[(String, Value)]) -> Room<'_> {
        let bytes = pairs.iter().map(|(name, value)| name.len() + value.len()).sum();
        let _first = self.line.lock().await;
        let fits = |now: &Bytes| now.in_flight == 0 || now.in_flight + bytes <= now.allowed;
        self.bytes.subscribe().wait_for(fits).await.expect("the window has the sender");
        self.bytes.send_modify(|now| now.in_flight += bytes);
        Room { window: self, bytes, began: Instant::now() }
    }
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
mod tests {
    use futures::{StreamExt, stream};
    use leaseflow_client::{Code, Problem};
    use tokio::time::{sleep, timeout};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    /// The longest that any of 240 batches took, and all of them. They cross a link in turn.
    async fn load(crossing: Duration, round_trip: Duration) -> (Duration, Duration) {
        let (window, link, began) = (Window::new(TIMEOUT), Mutex::new(()), Instant::now());
        let batch = [(String::new(), Value::from(vec![0; IMPORT_BYTES_MAX]))];
        let send = async |_| {
            let room = window.room_for(&batch).await;
            let turn = link.lock().await;
            sleep(crossing).await;
            drop(turn);
            sleep(round_trip).await;
            room.began.elapsed()
        };
        let times: Vec<_> = stream::iter(0..240).map(send).buffer_unordered(24).collect().await;
        (times.into_iter().max().unwrap(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn no_batch_runs_out_of_time_behind_others_on_a_slow_link() {
        for crossing_ms in [300, 2000, 9000] {
            let (longest, _) = load(Duration::from_millis(crossing_ms), Duration::ZERO).await;
            assert!(longest < TIMEOUT / 3, "{longest:?}");
        }
    }

    /// How many of 240 batches are given up on, if each from the hundredth takes `crossing`.
    async fn failures_once_slowed(crossing: Duration) -> usize {
        let (window, link) = (Window::new(TIMEOUT), Mutex::new(()));
        let batch = [(String::new(), Value::from(vec![0; IMPORT_BYTES_MAX]))];
        let cross = async |number| {
            let _turn = link.lock().await;
            sleep(if number < 100 { Duration::from_millis(20) } else { crossing }).await;
        };
        let late = |_| Error::Unknown(Problem::new(Code::Timeout, "too late"));
        let send = async |number| {
            window.send(&batch, async || timeout(TIMEOUT, cross(number)).await.map_err(late)).await
        };
        let sent: Vec<_> = stream::iter(0..240).map(send).buffer_unordered(24).collect().await;
        sent.iter().filter(|sent| sent.is_err()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_that_slows_abruptly_fails_no_batch_but_one_that_stops_does() {
        assert_eq!(failures_once_slowed(Duration::from_secs(4)).await, 0);
        assert_eq!(failures_once_slowed(TIMEOUT * 2).await, 140);
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_link_is_soon_filled() {
        let (_, all) = load(Duration::ZERO, Duration::from_secs(1)).await;
        assert!(all < Duration::from_secs(20), "{all:?}, where a full window takes 10 s");
    }
}
