//! How long to wait for a node, going by how long it now takes to answer a dial, or to break a silence.
//!
//! With fixed timeouts, a node that is short of CPU has every handshake cut off and begun
//! again, and finishes none. So patience grows, but only for a node that is seen to be slow.
//! One that is silent earns none, or all who wait for it would wait longer for nothing.
//!
//! It also grows while a long message is crossing, since to hang up then wastes all that has come.
//!
//! A client whose patience has run out fails its calls, and dials again. But it keeps the silent
//! connection until the new one has answered. A node or a path that is only late answers on the old one
//! first, and so is spared a handshake and all that it was asked once more.

use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::net::{PATIENCE_MAX, within};

/// How many dials' time a wait is given, or probes' round trips.
pub(super) const SLACK: u32 = 4;
/// How long a silence that ended is held against the next.
const SILENCE_MEMORY: Duration = Duration::from_secs(3);
/// On a congested link TCP falls silent for a while: this outlasts four losses in a row.
pub(crate) const TRANSFER_SILENCE_MAX: Duration = Duration::from_secs(4);
const TRANSFER_DOUBLINGS_MAX: u32 = 4;

/// Of one node, as one process sees it.
#[derive(Default)]
pub(crate) struct Pace {
    last_dial: Mutex<Duration>,
    /// The longest that has ended lately, and when it did.
    silence: Mutex<Option<(Duration, Instant)>>,
    scouting: Arc<tokio::sync::Mutex<()>>,
}

impl Pace {
    pub(crate) fn patience(&self, usual: Duration) -> Duration {
        let shown = (*self.last_dial.lock() * SLACK).max(2 * self.recent_silence());
        shown.min(PATIENCE_MAX).max(usual)
    }

    /// Notes that the node spoke after all, when it was thought lost.
    pub(crate) fn record_silence(&self, length: Duration) {
        if length > self.recent_silence() {
            *self.silence.lock() = Some((length, Instant::now()));
        }
    }

    fn recent_silence(&self) -> Duration {
        let recent = self.silence.lock().filter(|(_, ended)| ended.elapsed() < SILENCE_MEMORY);
        recent.map_or(Duration::ZERO, |(length, _)| length)
    }

    /// Makes a dial, and notes how long it took if it succeeds.
    pub(crate) async fn time<T>(&self, dial: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let began = Instant::now();
        let dialed = dial.await?;
        *self.last_dial.lock() = began.elapsed();
        Ok(dialed)
    }

    /// Finds out, in the background, whether a node that missed a timeout is slow or silent.
    pub(crate) fn scout<T, F>(self: Arc<Self>, dial: impl Fn() -> F + Send + 'static)
    where
        F: Future<Output = io::Result<T>> + Send,
    {
        let Ok(alone) = self.scouting.clone().try_lock_owned() else { return };
        tokio::spawn(async move {
            let _alone = alone;
            // The first is not timed, since it may only have waited out a pause or a cut.
            let is_heard = within(PATIENCE_MAX, dial()).await.is_ok();
            if !is_heard || self.time(within(PATIENCE_MAX, dial())).await.is_err() {
                *self.last_dial.lock() = Duration::ZERO;
            }
        });
    }
}

/// Whether a long message is crossing, on one connection after another to the same end.
///
/// This delays no failover, which never waits for a connection to be given up.
#[derive(Clone, Copy, Default)]
pub(crate) struct Transfer {
    is_under_way: bool,
    /// How many were cut off since one got through.
    doublings: u32,
}

impl Transfer {
    /// How long a silence to bear.
    pub(crate) fn patience(self, usual: Duration) -> Duration {
        let earned = TRANSFER_SILENCE_MAX * (1 << self.doublings);
        if self.is_under_way { usual.max(earned) } else { usual }
    }

    pub(crate) fn record_progress(&mut self) {
        self.is_under_way = true;
    }

    pub(crate) fn record_answer(&mut self) {
        if mem::take(&mut self.is_under_way) {
            self.doublings = 0;
        }
    }

    /// Call it whenever a connection has ended.
    pub(crate) fn record_hang_up(&mut self) {
        if mem::take(&mut self.is_under_way) {
            self.doublings = TRANSFER_DOUBLINGS_MAX.min(self.doublings + 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, sleep_until};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn a_slow_node_earns_patience_and_a_paused_or_silent_one_does_not() {
        let pace = Arc::new(Pace::default());
        let scouted = async |wakes_after: Duration, takes: Duration| {
            let wakes_at = Instant::now() + wakes_after;
            pace.clone().scout(move || async move {
                sleep_until(wakes_at).await;
                sleep(takes).await;
                Ok(())
            });
            sleep(3 * PATIENCE_MAX).await;
            pace.patience(SECOND)
        };
        assert_eq!(scouted(5 * SECOND, Duration::ZERO).await, SECOND);
        assert_eq!(scouted(Duration::ZERO, 2 * SECOND).await, 8 * SECOND);
        assert_eq!(scouted(2 * PATIENCE_MAX, Duration::ZERO).await, SECOND);
    }

    #[test]
    fn patience_doubles_for_each_transfer_that_is_cut_off_and_for_nothing_else() {
        let mut transfer = Transfer::default();
        for seconds in [4, 8, 16] {
            transfer.record_hang_up();
            transfer.record_hang_up();
            transfer.record_answer();
            assert_eq!(transfer.patience(SECOND), SECOND);
            transfer.record_progress();
            assert_eq!(transfer.patience(SECOND), seconds * SECOND);
        }
        transfer.record_answer();
        transfer.record_progress();
        assert_eq!(transfer.patience(SECOND), TRANSFER_SILENCE_MAX);
    }

    #[tokio::test(start_paused = true)]
    async fn a_silence_that_ended_earns_patience_for_a_while() {
        let pace = Pace::default();
        pace.record_silence(SECOND);
        pace.record_silence(SECOND / 2);
        assert_eq!(pace.patience(SECOND), 2 * SECOND);
        sleep(SILENCE_MEMORY).await;
        assert_eq!(pace.patience(SECOND), SECOND);
    }
}
