//! When the claims that a group could not answer are tried again.
//!
//! During a grace period every client has many such claims. If each had a timer, they would bring a new
//! leader some twenty times its usual keys, on the threads that also carry the resends and recoveries
//! that it is waiting for. So they wait for news of their own group. In case none comes, they take turns:
//! one is tried after each pause, and once that is answered all the others follow.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tokio::sync::futures::Notified;
use tokio::sync::{Mutex, Notify};

use crate::health::detector::Detector;

const PAUSE_MIN: Duration = Duration::from_millis(1);
/// The pause doubles up to this. A crowd's grows faster and further.
const PAUSE_MAX: Duration = Duration::from_millis(16);
const CROWDED_PAUSE_MAX: Duration = Duration::from_millis(250);

/// One client's, for one group.
#[derive(Default)]
pub(super) struct Retries {
    news: Notify,
    /// Held for the length of a pause.
    turn: Mutex<()>,
    /// Since the last news.
    pauses: AtomicU32,
}

impl Retries {
    /// The group has a new leader, may have ended its grace period, or has answered a retry.
    pub(super) fn handle_news(&self) {
        self.pauses.store(0, Ordering::Relaxed);
        self.news.notify_waiters();
    }

    /// Ends at the first news from now on.
    pub(super) fn news(&self) -> Notified<'_> {
        self.news.notified()
    }

    pub(super) async fn await_turn(&self, detector: &Detector) {
        let _turn = self.turn.lock().await;
        let crowding = detector.call_interval_ms() as u32;
        let growth = (2 + crowding).saturating_pow(self.pauses.fetch_add(1, Ordering::Relaxed));
        let pause_max = CROWDED_PAUSE_MAX.min(PAUSE_MAX * (1 + crowding).pow(2));
        detector.pause(pause_max.min(PAUSE_MIN * growth)).await;
    }
}
