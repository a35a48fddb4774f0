//! The only source of chance in a simulation.

use std::ops::RangeInclusive;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

pub(crate) struct Dice(SmallRng);

impl Dice {
    pub(crate) fn new(seed: u64) -> Self {
        Self(SmallRng::seed_from_u64(seed))
    }

    pub(crate) fn seed(&mut self) -> u64 {
        self.0.random()
    }

    pub(crate) fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.0.random_bool(probability)
    }

    pub(crate) fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub(crate) fn below(&mut self, count: usize) -> usize {
        self.0.random_range(0..count)
    }

    pub(crate) fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// A number of which every order of magnitude is equally likely.
    pub(crate) fn magnitude(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (least, most) = range.into_inner();
        let floor = 1 << self.0.random_range(least.ilog2()..=most.ilog2());
        self.within(least.max(floor)..=most.min(2 * floor - 1))
    }

    /// Some of the choices, perhaps repeated so as to weigh more, and at least one.
    ///
    /// Leaving things out matters: with everything on at once, one fault or
    /// workload keeps the system from the states in which another finds bugs.
    pub(crate) fn swarm<T: Clone>(&mut self, choices: &[T]) -> Vec<T> {
        (0..self.magnitude(1..=choices.len() as u64)).map(|_| self.pick(choices)).collect()
    }
}
