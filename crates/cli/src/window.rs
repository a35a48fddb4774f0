//! A congestion window for the batches of an import or a restore.
//!
//! Batches in flight share every link on their way, and each must commit within the timeout. On a
//! slow link, too many would all run out of time together. So the bytes in flight start at one
//! batch, double while batches are quick, and halve at each that is not, as in TCP's slow start.

use std::time::Duration;

use leaseflow_client::Value;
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
}

struct Bytes {
    in_flight: usize,
    allowed: usize,
}

/// One batch's room in the window. Drop it when the batch has ended.
pub(crate) struct Room<'a> {
    window: &'a Window,
    bytes: usize,
    began: Instant,
}

impl Window {
    pub(crate) fn new(timeout: Duration) -> Self {
        let bytes = watch::Sender::new(Bytes { in_flight: 0, allowed: IMPORT_BYTES_MAX });
        Self { quick: timeout / QUICK_SHARE, line: Mutex::default(), bytes }
    }

    pub(crate) async fn room_for(&self, pairs: &[(String, Value)]) -> Room<'_> {
        let bytes = pairs.iter().map(|(name, value)| name.len() + value.len()).sum();
        let _first = self.line.lock().await;
        let fits = |now: &Bytes| now.in_flight == 0 || now.in_flight + bytes <= now.allowed;
        self.bytes.subscribe().wait_for(fits).await.expect("the window has the sender");
        self.bytes.send_modify(|now| now.in_flight += bytes);
        Room { window: self, bytes, began: Instant::now() }
    }
}

impl Drop for Room<'_> {
    fn drop(&mut self) {
        let was_quick = self.began.elapsed() <= self.window.quick;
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
    use tokio::time::sleep;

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

    #[tokio::test(start_paused = true)]
    async fn a_fast_link_is_soon_filled() {
        let (_, all) = load(Duration::ZERO, Duration::from_secs(1)).await;
        assert!(all < Duration::from_secs(20), "{all:?}, where a full window takes 10 s");
    }
}
