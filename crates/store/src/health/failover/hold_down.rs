//! Not replacing one impaired leader after another, when it is long messages that impair them.
//!
//! A long message fills the queue of its link, so the leader's probes are late. Its successor is
//! sent that message from the start, and would go the same way for ever. The first leader is replaced
//! at once, since its own link may be at fault. If the next goes the same way, it is the load. So that
//! one is left alone for a while, which doubles each time that it is used up: a *hold-down timer*.
//!
//! No leader is held unless long messages are crossing to it or from it, or are just about to.
//! Nor is the preferred leader. It is handed the group whenever it seems sound, as one with a narrow
//! link does until it leads. So it would keep a series going for ever, and be held each time.
//!
//! Load makes a leader late, but seldom silent. So one that most clients cannot reach at all is held only
//! if the one before it went the same way.

use std::time::Duration;

use tokio::time::Instant;

use crate::consensus::Leadership;
use crate::health::detector::Detector;

const HOLD_MIN: Duration = Duration::from_secs(20);
const HOLD_MAX: Duration = Duration::from_secs(640);
/// For a new leader to be sent the long messages, and for its followers to hear of that.
const NEWS_DELAY: Duration = Duration::from_secs(1);
/// A leader that is sound for this long ends the series.
const MEMORY: Duration = Duration::from_secs(60);

/// One replica's view of its group's latest impaired leader.
#[derive(Default)]
pub(super) struct HoldDown(Option<Impairment>);

struct Impairment {
    leadership: Leadership,
    began: Instant,
    last_seen: Instant,
    hold: Duration,
    /// Whether the last before it that could be held fell silent.
    follows_silence: bool,
    /// The same, for its successor.
    leaves_silence: bool,
}

impl HoldDown {
    /// Notes that `leadership` is impaired now, and says whether it may be replaced yet.
    pub(super) fn has_run_out(
        &mut self,
        leadership: Leadership,
        is_preferred: bool,
        detector: &Detector,
    ) -> bool {
        let (now, leader, crossings) = (Instant::now(), leadership.node_id, &detector.crossings);
        let first = |hold, follows_silence| Impairment {
            leadership,
            began: now,
            last_seen: now,
            hold,
            follows_silence,
            leaves_silence: is_preferred && follows_silence,
        };
        let impairment = match self.0.take().filter(|last| now < last.last_seen + MEMORY) {
            Some(last) if last.leadership == leadership => Impairment { last_seen: now, ..last },
            Some(last) if crossings.has_had_any(last.leadership.node_id, last.last_seen) => {
                let is_same_node = last.leadership.node_id == leader;
                let hold = match (is_preferred, is_same_node) {
                    // Another has borne the load in between.
                    (true, true) => Duration::ZERO,
                    (false, true) => last.hold,
                    // A longer hold is no use unless the last needed most of its own.
                    _ if last.last_seen < last.began + last.hold / 2 => last.hold,
                    _ => (2 * last.hold).clamp(HOLD_MIN, HOLD_MAX),
                };
                first(hold, last.leaves_silence)
            }
            _ => first(Duration::ZERO, false),
        };
        let Impairment { began, hold, follows_silence, .. } = impairment;
        let is_silent = !is_preferred && detector.is_silent_for_most_clients(leader);
        let leaves_silence = impairment.leaves_silence || is_silent;
        self.0 = Some(Impairment { leaves_silence, ..impairment });
        let hold = if crossings.has_had_any(leader, now) { hold } else { hold.min(NEWS_DELAY) };
        is_preferred || is_silent && !follows_silence || now >= began + hold
    }
}
