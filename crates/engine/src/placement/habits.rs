//! Where a workflow's jobs end up, when their hot keys are found only by running.
//!
//! Such a job gathers keys where it enters, finds its hot key, and is forwarded. All that it had gathered
//! must then be handed off after it. So once a workflow's jobs all go one way, the next go there at once.

use leaseflow_protocol::Tenure;

use crate::ids::Map;

const STREAK_MIN: u8 = 8;
/// After this long, a job must show the way again.
const LIFETIME_MS: u64 = 2000;

/// By workflow. Only one that has run is here, so a deployment bounds them.
#[derive(Default)]
pub(crate) struct Habits(Map<u64, Habit>);

struct Habit {
    home: Tenure,
    streak: u8,
    shown_ms: u64,
}

impl Habits {
    /// A job that entered here has run, and found that it belongs at `home`.
    pub(crate) fn record_move(&mut self, workflow: u64, home: Tenure, now_ms: u64) {
        let last = self.0.get(&workflow).filter(|habit| habit.home == home);
        let streak = last.map_or(1, |habit| habit.streak.saturating_add(1));
        self.0.insert(workflow, Habit { home, streak, shown_ms: now_ms });
    }

    /// A job has finished here.
    #[inline]
    pub(crate) fn record_stay(&mut self, workflow: u64) {
        if !self.0.is_empty() {
            self.0.remove(&workflow);
        }
    }

    #[inline]
    pub(crate) fn home_of(&self, workflow: u64, now_ms: u64) -> Option<Tenure> {
        let habit = self.0.get(&workflow)?;
        (habit.streak >= STREAK_MIN && now_ms < habit.shown_ms + LIFETIME_MS).then_some(habit.home)
    }
}
