//! Choosing a tenure's number, which decides the journal shard that it commits to.
//!
//! Numbers only rise. One that is passed over is never used, and so counts as retired.

use serde::{Deserialize, Serialize};

/// A new incarnation skips far more than this for each worker, in case it has lost their numbers.
const SKIPPED_MAX: usize = 8;

/// The numbers that a worker would like for its tenure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbers {
    /// What a number is divided by.
    pub modulus: u32,
    /// The remainders that will do.
    pub residues: Vec<u32>,
}

impl Numbers {
    /// No wish.
    pub const ANY: Self = Self { modulus: 1, residues: Vec::new() };

    /// The first of them from `next` on, or `next` if none is near.
    pub fn first_from(&self, next: u32) -> u32 {
        let will_do = |number: &u32| {
            number.checked_rem(self.modulus).is_some_and(|it| self.residues.contains(&it))
        };
        (next..=u32::MAX).take(1 + SKIPPED_MAX).find(will_do).unwrap_or(next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_wish_skips_far_or_fails() {
        let first =
            |modulus, residue, next| Numbers { modulus, residues: vec![residue] }.first_from(next);
        assert_eq!(
            [first(3, 1, 4), first(3, 0, 4), first(100, 50, 4), first(0, 0, 4)],
            [4, 6, 4, 4]
        );
        assert_eq!(first(2, 0, u32::MAX), u32::MAX);
    }
}
