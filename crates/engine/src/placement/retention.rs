//! Which cold keys are worth keeping.
//!
//! A kept key saves a claim if it is next used here, and costs a handoff if it is next
//! used elsewhere. A key that is handed to nobody costs a claim either way. That claim
//! goes beside the workflow's others, but a handoff comes after them, and so sets the
//! slowest waits. So a key is kept only if keys in its [`Role`] are seldom lost.

use leaseflow_protocol::Key;

use super::heat::Heat;
use crate::config::Config;

/// To find out what becomes of kept keys, one in this many is kept regardless,
const SAMPLED_ONE_IN: u64 = 64;
/// or fewer in a busy role. Each may cost a handoff, and more would teach nothing.
const SAMPLES_PER_SECOND_MAX: f32 = 32.0;
/// Keys are let go if more than this share of those kept are next used elsewhere.
const LOST_SHARE_MAX: f32 = 1.0 / 16.0;
/// And those that were kept already are let go too, if it rises past this.
const SWEPT_SHARE_MIN: f32 = 2.0 * LOST_SHARE_MAX;
/// That share is an average over about this many keys.
const FATES_AVERAGED: f32 = 128.0;
/// Roles beyond this many share their statistics.
const ROLES_MAX: usize = 4096;

/// The part that a key last played, such as "the second of the five keys of `settle`".
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Role(u16);

impl Role {
    /// One for each of a request's keys, in order.
    pub(crate) fn all(shape: u16, key_count: usize) -> impl Iterator<Item = Self> {
        let first = usize::from(shape) + key_count * (key_count + 1) / 2;
        (first..).map(|place| Self((place % ROLES_MAX) as u16))
    }
}

/// What is known of the keys in one role.
#[derive(Clone, Copy, Default)]
struct Experience {
    /// The share of those kept that were next used elsewhere.
    lost_share: f32,
    unwanted: Heat,
}

impl Experience {
    fn keeps(&mut self, key: &Key, now_ms: u64) -> bool {
        if self.lost_share <= LOST_SHARE_MAX {
            return true;
        }
        self.unwanted.add(1.0, now_ms);
        self.samples(key, now_ms)
    }

    fn samples(&self, key: &Key, now_ms: u64) -> bool {
        let one_in = (self.unwanted.uses_per_second(now_ms) / leaseflow_protocol::lab!("SAMPLES").map_or(SAMPLES_PER_SECOND_MAX, |it| it as f32)) as u64;
        // A power of two, so that a smaller sample is a part of a larger one.
        (key.stable_hash() >> 24).is_multiple_of(one_in.max(SAMPLED_ONE_IN).next_power_of_two())
    }
}

#[derive(Default)]
pub(crate) struct Retention {
    births: Heat,
    births_per_second_max: f32,
    roles: Vec<Experience>,
    /// How far the clock hand must go to have seen every key since a sweep began.
    sweep_steps: usize,
}

impl Retention {
    pub(super) fn new(config: &Config) -> Self {
        Self {
            births_per_second_max: config.births_per_second_max as f32,
            roles: vec![Experience::default(); ROLES_MAX],
            ..Self::default()
        }
    }

    pub(crate) fn record_reuse(&mut self, role: Role) {
        self.record_fate(role, 0.0);
    }

    /// Starts a sweep if the role has just shown itself, since each key kept so far may cost a handoff.
    pub(crate) fn record_loss(&mut self, role: Role, circumference: usize) {
        let was_swept = self.is_swept(role);
        self.record_fate(role, 1.0);
        if self.is_swept(role) && !was_swept {
            self.sweep_steps = circumference;
        }
    }

    fn is_swept(&self, Role(role): Role) -> bool {
        self.roles[usize::from(role)].lost_share > SWEPT_SHARE_MIN
    }

    fn record_fate(&mut self, Role(role): Role, lost: f32) {
        let share = &mut self.roles[usize::from(role)].lost_share;
        // Capped, so that a storm is soon forgotten, though only the sample can show that it is over.
        *share = (*share + (lost - *share) / FATES_AVERAGED).min(3.0 * LOST_SHARE_MAX);
    }

    /// Whether to keep a key that has just been used, for the first time since it came.
    pub(crate) fn keeps(&mut self, key: &Key, role: Role, is_newborn: bool, now_ms: u64) -> bool {
        if is_newborn {
            // Keys that are made in bulk, like receipts, are seldom touched again.
            self.births.add(1.0, now_ms);
            return self.births.uses_per_second(now_ms) < self.births_per_second_max;
        }
        if leaseflow_protocol::lab!("NOKEEP").is_some() {
            return false;
        }
        self.roles[usize::from(role.0)].keeps(key, now_ms)
    }

    /// Says whether the sweep has another step to take.
    pub(crate) fn step(&mut self) -> bool {
        let Some(steps) = self.sweep_steps.checked_sub(1) else { return false };
        self.sweep_steps = steps;
        true
    }

    /// Whether a cold key that the sweep has come to will probably be used elsewhere next.
    pub(crate) fn sweeps(&self, key: &Key, role: Role, now_ms: u64) -> bool {
        self.is_swept(role) && !self.roles[usize::from(role.0)].samples(key, now_ms)
    }
}
