//! Moving the *horizon*, the old end of the window in which clients' ids are remembered.
//!
//! It trails the lower bound on the time, but never runs much faster than the membership service's logical one.
//! So a wall clock that leaps ahead, and is put right, costs only a little of the window. Ids are
//! forgotten up to a horizon only once every member has heard of it, and so refuses the requests
//! that they belonged to (rule 14).

use leaseflow_protocol::IdWindow;
use serde::{Deserialize, Serialize};

/// Each step is a new view for every worker, so there are few.
const STEPS_PER_WINDOW: u64 = 32;
const STEP_MS_MIN: u64 = 250;
/// A horizon that has fallen behind, as in an outage, gains one part in this many.
const CATCH_UP_DIVISOR: u64 = 8;
/// Each time, the store goes over all of its ids.
const FORGETTINGS_PER_WINDOW: u64 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Horizon {
    pub(crate) window: IdWindow,
    pub(crate) forget_before_ms: u64,
    /// The first revision of the view with the operator's latest setting.
    set_in: u64,
    /// The first with this horizon.
    moved_in: u64,
    /// By the membership service's clock.
    moved_ms: u64,
    /// The same by the wall clock.
    moved_wall_ms: u64,
}

impl Horizon {
    /// Takes a setting from somebody who had `seen` a view, unless they missed a later one.
    pub(crate) fn set(
        &mut self,
        window: IdWindow,
        seen: u64,
        (wall_ms, clock_ms): (u64, u64),
        revision: &mut u64,
    ) {
        if seen >= self.set_in {
            *revision += 1;
            let horizon_ms = window.horizon_ms.max(self.window.horizon_ms);
            self.window = IdWindow { horizon_ms, ..window };
            (self.set_in, self.moved_in, self.moved_ms) = (*revision, *revision, clock_ms);
            self.moved_wall_ms = wall_ms;
        }
    }

    /// About the time now. The horizon bounds a wall clock that has leapt ahead. But it stands
    /// still while an enlarged window fills, and is then much less than a window ago.
    pub(crate) fn id_date_ms(&self) -> u64 {
        let IdWindow { length_ms, horizon_ms } = self.window;
        horizon_ms.saturating_add(length_ms.unwrap_or(0)).min(self.moved_wall_ms)
    }

    pub(crate) fn is_due(&self, clock_ms: u64) -> bool {
        let step_ms = |length_ms: u64| STEP_MS_MIN.max(length_ms / STEPS_PER_WINDOW);
        self.window.length_ms.is_some_and(|it| clock_ms - self.moved_ms >= step_ms(it))
    }

    /// Takes a step behind `passed_ms`, if one is due and every member `has_seen` the revision with
    /// the last.
    pub(crate) fn advance(
        &mut self,
        (wall_ms, clock_ms): (u64, u64),
        passed_ms: u64,
        has_seen: impl FnOnce(u64) -> bool,
        is_snapshot_open: bool,
        revision: &mut u64,
    ) {
        let IdWindow { length_ms: Some(length_ms), horizon_ms } = self.window else { return };
        let elapsed_ms = clock_ms - self.moved_ms;
        if !self.is_due(clock_ms) || !has_seen(self.moved_in) {
            return;
        }
        // A backup that had a timer and lacked its outcome would run it again.
        if horizon_ms - self.forget_before_ms >= length_ms / FORGETTINGS_PER_WINDOW
            && !is_snapshot_open
        {
            self.forget_before_ms = horizon_ms;
        }
        let reach_ms = horizon_ms.saturating_add(elapsed_ms + elapsed_ms / CATCH_UP_DIVISOR);
        self.window.horizon_ms = passed_ms.saturating_sub(length_ms).clamp(horizon_ms, reach_ms);
        assert!(self.forget_before_ms <= horizon_ms, "rule 14: ids outlast an unheard horizon");
        *revision += 1;
        (self.moved_in, self.moved_ms, self.moved_wall_ms) = (*revision, clock_ms, wall_ms);
    }
}
