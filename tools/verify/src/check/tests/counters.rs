//! What a counter may and may not be seen to hold.

use super::*;

impl Script {
    fn count(self, number: Number, span: Range<u64>, change: i64, found: Option<i64>) -> Self {
        self.bank(number, span, "counts", json!({ "c": { "change": change, "found": found } }))
    }

    fn counted_at_last(self, found: i64) -> Self {
        self.count(99, 1000..1001, 0, Some(found))
    }
}

fn with_ten() -> Script {
    script().count(1, 0..1, 10, None)
}

#[test]
fn a_budget_is_never_overdrawn() {
    let first = || with_ten().count(2, 2..5, -6, None);
    first().count(3, 3..6, -4, Some(4)).counted_at_last(0).shows(&[]);
    let overdrawn = first().count(3, 6..7, -6, None).count(4, 8..9, 5, None);
    overdrawn.counted_at_last(3).shows(&[Anomaly::Miscount]);
    first().count(3, 3..6, -6, None).counted_at_last(-2).shows(&[Anomaly::WrongBooks]);
}

#[test]
fn nothing_is_left_only_once_the_last_take_was_sent() {
    let history = |last_take| with_ten().count(2, 2..4, 0, Some(0)).count(3, last_take, -10, None);
    history(3..9).counted_at_last(0).shows(&[]);
    history(5..9).counted_at_last(0).shows(&[Anomaly::Miscount]);
}

#[test]
fn every_portion_is_there_in_the_end() {
    let history = || with_ten().count(2, 2..3, 5, None);
    history().counted_at_last(15).shows(&[]);
    history().counted_at_last(10).shows(&[Anomaly::WrongBooks]);
    history().counted_at_last(20).shows(&[Anomaly::WrongBooks]);
    history().shows(&[Anomaly::NoFinalAnswer]);
}
