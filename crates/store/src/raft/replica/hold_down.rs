//! Not replacing one impaired leader after another, when it is leading that impairs them.
//!
//! A long message fills the queue of its link, so the leader's probes are late. Its successor is
//! sent that message from the start, and would go the same way for ever. So a leader that turns
//! impaired just after another did is left alone for a while, which doubles each time: a *hold-down
//! timer*. The first is replaced at once, and so is one node that fails again and again.

use std::time::Duration;

use tokio::time::Instant;

use crate::consensus::Leadership;

const HOLD_MIN: Duration = Duration::from_secs(1);
const HOLD_MAX: Duration = Duration::from_secs(256);
/// A leader that is sound for this long ends the series.
const MEMORY: Duration = Duration::from_secs(10);

/// One replica's view of its group's latest impaired leader.
#[derive(Default)]
pub(super) struct HoldDown(Option<Impairment>);

struct Impairment {
    leadership: Leadership,
    began: Instant,
    last_seen: Instant,
    hold: Duration,
}

impl HoldDown {
    /// Notes that `leadership` is impaired now, and says whether it may be replaced yet.
    pub(super) fn has_run_out(&mut self, leadership: Leadership) -> bool {
        let now = Instant::now();
        let (began, hold) = match self.0.take().filter(|last| now < last.last_seen + MEMORY) {
            None => (now, Duration::ZERO),
            Some(last) if last.leadership == leadership => (last.began, last.hold),
            Some(last) if last.leadership.node_id == leadership.node_id => (now, last.hold),
            Some(last) => (now, (2 * last.hold).clamp(HOLD_MIN, HOLD_MAX)),
        };
        self.0 = Some(Impairment { leadership, began, last_seen: now, hold });
        now >= began + hold
    }
}
