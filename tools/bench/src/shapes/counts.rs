//! Judging answers by what is known of each key's count of writes.

use std::collections::HashSet;

use super::shape::{Request, Shape};
use crate::check::Violations;

pub(super) struct Counts {
    shape: Shape,
    keys: Vec<Count>,
    /// Each key and count that a write has said it made.
    made: HashSet<(u32, u32)>,
    pub(super) violations: Violations,
}

#[derive(Clone, Copy, Default)]
struct Count {
    /// The highest in any answer so far.
    seen: u32,
    sent: u32,
    committed: u32,
}

impl Counts {
    pub(super) fn new(shape: Shape) -> Self {
        let keys = vec![Count::default(); shape.key_count() as usize];
        Self { shape, keys, made: HashSet::new(), violations: Violations::default() }
    }

    /// Gives the least that each count in its answer may be.
    pub(super) fn record_sent(&mut self, request: &Request) -> Vec<u32> {
        let floor = |key: &u32| {
            let count = &mut self.keys[*key as usize];
            count.sent += u32::from(request.is_write);
            count.seen.max(count.committed) + u32::from(request.is_write)
        };
        request.reached.iter().map(floor).collect()
    }

    pub(super) fn record_answer(&mut self, request: &Request, floors: &[u32], result: &[u8]) {
        let counts: Vec<u32> = serde_json::from_slice(result).unwrap_or_default();
        let mut is_right =
            counts.len() == floors.len() && (request.is_write || self.shape.is_whole(&counts));
        for ((&key, &floor), &answered) in request.reached.iter().zip(floors).zip(&counts) {
            let count = &mut self.keys[key as usize];
            is_right &= (floor..=count.sent).contains(&answered);
            is_right &= !request.is_write || self.made.insert((key, answered));
            count.seen = count.seen.max(answered);
            count.committed += u32::from(request.is_write);
        }
        if !is_right {
            self.violations
                .add(format!("{request:?} gave {counts:?}, where {floors:?} is the least"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stale_read_a_lost_or_repeated_write_and_half_a_write_are_all_wrong() {
        let request = |is_write| Request { is_write, named: vec![0, 1], reached: vec![0, 1] };
        let wrong_answers = |second_write: &str, read: &str| {
            let mut counts = Counts::new(Shape::WideReads);
            let floors = [(); 3].map(|()| counts.record_sent(&request(true)));
            counts.record_answer(&request(true), &floors[0], b"[1,1]");
            counts.record_answer(&request(true), &floors[1], second_write.as_bytes());
            let floors = counts.record_sent(&request(false));
            counts.record_answer(&request(false), &floors, read.as_bytes());
            counts.violations.count
        };
        assert_eq!(["[2,2]", "[3,3]"].map(|read| wrong_answers("[2,2]", read)), [0; 2]);
        assert_eq!(
            ["[1,1]", "[4,4]", "[2,3]", "null"].map(|read| wrong_answers("[2,2]", read)),
            [1; 4]
        );
        assert_eq!(wrong_answers("[1,1]", "[2,2]"), 1);
    }
}
