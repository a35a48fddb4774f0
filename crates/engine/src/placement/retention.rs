//! Which cold keys are worth keeping.
//!
//! A kept key saves a claim if it is next used here, and costs a handoff if it
//! is next used elsewhere. A key that is handed to nobody costs a claim either
//! way. So keys are let go wherever traffic shows that they will not be used here.

use leaseflow_protocol::Key;

use super::Heat;
use crate::{Config, Set};

/// One key in this many is always kept, to find out what becomes of kept keys.
const SAMPLED_ONE_IN: u64 = 16;

/// Stands for the hot key that a cold key was last used with, in four bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Escort(u32);

impl Escort {
    pub(crate) fn of(anchor: &Key) -> Self {
        Self(anchor.stable_hash() as u32 | 1)
    }
}

#[derive(Default)]
pub(crate) struct Retention {
    births: Heat,
    births_per_second_max: f32,
    /// What became of the sampled keys that were kept.
    reuses: Heat,
    losses: Heat,
    /// Hot keys that have moved away, and taken their workflows with them.
    departed: Set<Escort>,
    /// How far the clock hand must go to have seen every key since.
    sweep_steps: usize,
}

fn is_sampled(key: &Key) -> bool {
    (key.stable_hash() >> 24).is_multiple_of(SAMPLED_ONE_IN)
}

impl Retention {
    pub(super) fn new(config: &Config) -> Self {
        Self { births_per_second_max: config.births_per_second_max as f32, ..Self::default() }
    }

    pub(crate) fn record_reuse(&mut self, key: &Key, now_ms: u64) {
        if is_sampled(key) {
            self.reuses.add(1.0, now_ms);
        }
    }

    pub(crate) fn record_loss(&mut self, key: &Key, now_ms: u64) {
        if is_sampled(key) {
            self.losses.add(1.0, now_ms);
        }
    }

    /// Whether to keep a key that has just been used, for the first time since it came.
    pub(crate) fn keeps(&mut self, key: &Key, is_newborn: bool, now_ms: u64) -> bool {
        if is_newborn {
            // Keys that are made in bulk, like receipts, are seldom touched again.
            self.births.add(1.0, now_ms);
            return self.births.uses_per_second(now_ms) < self.births_per_second_max;
        }
        is_sampled(key) || self.losses.uses(now_ms) < 1.5 * self.reuses.uses(now_ms) + 8.0
    }

    /// Starts a sweep for the cold keys that were used with `anchor`.
    pub(crate) fn record_departure(&mut self, anchor: &Key, circumference: usize) {
        self.departed.insert(Escort::of(anchor));
        self.sweep_steps = circumference;
    }

    pub(super) fn record_arrival(&mut self, anchor: &Key) {
        self.departed.remove(&Escort::of(anchor));
    }

    /// Says whether the sweep has another step to take.
    pub(crate) fn step(&mut self) -> bool {
        let Some(steps) = self.sweep_steps.checked_sub(1) else {
            self.departed.clear();
            return false;
        };
        self.sweep_steps = steps;
        true
    }

    pub(crate) fn has_departed(&self, escort: Escort) -> bool {
        self.departed.contains(&escort)
    }
}
