//! When a new record leader begins to report the tenures that it awaits.
//!
//! The membership service expires a reported tenure that has missed two renewals. If that service has
//! lost its leader too, every tenure has, and a crowd takes a while to find the two new ones. So a crowd
//! is reported only once its resends have stopped coming.

/// A crowd is given one calm round for so many tenures.
const TENURES_PER_CALM_ROUND: usize = 32;
const CALM_ROUNDS_MAX: usize = 3;
/// By then a lease has run out anyway.
const ROUNDS_MAX: usize = 20;

#[derive(Default)]
pub(super) struct ResendWave {
    rounds: usize,
    calm_rounds: usize,
}

impl ResendWave {
    /// Call it once a round, with the number of `tenures` that are awaited or have resent.
    pub(super) fn has_passed(&mut self, tenures: usize, is_coming: bool) -> bool {
        self.rounds += 1;
        self.calm_rounds = if is_coming { 0 } else { self.calm_rounds + 1 };
        self.calm_rounds >= CALM_ROUNDS_MAX.min(tenures / TENURES_PER_CALM_ROUND)
            || self.rounds > ROUNDS_MAX
    }
}

#[test]
fn a_crowd_is_reported_once_its_resends_stop_coming_and_a_few_tenures_at_once() {
    let first_report = |tenures, coming_rounds| {
        let mut wave = ResendWave::default();
        (1..100).find(|round| wave.has_passed(tenures, *round <= coming_rounds))
    };
    assert_eq!(first_report(6, 5), Some(1));
    assert_eq!(first_report(300, 5), Some(8));
    assert_eq!(first_report(300, 100), Some(21));
}
