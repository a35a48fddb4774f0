//! Scripts of a standby and its copy.

use leaseflow_promotion::{Seat, Seating};

#[test]
fn a_copy_that_has_seen_the_standby_live_does_not_take_its_seat_in_a_pause() {
    let (original, mut copy) = (Seat::new(1), Seat::new(2));
    let mut look =
        |second: u64| copy.observe(1000 * second, Some(original.entry(second.min(1)).as_bytes()));
    assert_eq!(look(0), Seating::Unsettled);
    assert!((1..60).all(|second| look(second) == Seating::Taken));
}

#[test]
fn a_successor_takes_a_silent_seat_but_does_not_count_a_pause_of_its_own() {
    let (left, mut successor) = (Seat::new(1).entry(0), Seat::new(2));
    let mut look = |second: u64| successor.observe(1000 * second, Some(left.as_bytes()));
    assert!([0, 100, 101, 102, 103, 104].into_iter().all(|it| look(it) == Seating::Unsettled));
    assert_eq!(look(105), Seating::Ours);
}
