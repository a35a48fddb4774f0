//! Sending fewer packets while they queue, in a [crowd](super::crowd).
//!
//! What a packet costs differs severalfold between networks, so no one call interval suits them all.
//! Each process therefore doubles its own while its probes queue for longer than a beat, and halves it
//! again once they queue for far less. A request waits for one beat and about five round trips, so a
//! longer beat then adds little, and its fewer packets shorten the round trips.
//!
//! - Distance is not congestion: only the time above a link's least round trip counts.
//! - Intervals only double, so that a long beat falls on every second one of the next shorter.
//! - This paces calls. Every timeout goes by the interval that the nodes ask for.

use std::time::Duration;

use itertools::Itertools;

use super::crowd::CALL_INTERVAL_MS_MAX;
use super::{Link, State};

/// Each round of probes counts for one part in so many, so the measure is of about the last second.
const ROUNDS: u32 = 8;
/// So that a stall is soon forgotten.
const QUEUEING_MAX: Duration = Duration::from_millis(2 * CALL_INTERVAL_MS_MAX);

#[derive(Default)]
pub(super) struct Congestion {
    queueing: Duration,
    doublings: u32,
}

impl Link {
    fn queueing(&self) -> Option<Duration> {
        let least = self.least_round_trip.filter(|_| self.is_answering())?;
        Some(self.round_trips[0] - least)
    }
}

impl State {
    /// Ends a round of probes, and gives the interval to keep to, where the nodes have `asked_ms`.
    pub(super) fn pace(&mut self, asked_ms: u64) -> u64 {
        // A request waits for the slowest of a few nodes, which is about the upper quartile.
        let mut sorted = self.links.values().filter_map(Link::queueing).sorted();
        let latest = sorted.nth(sorted.len().saturating_sub(1) * 3 / 4).unwrap_or_default();
        let Congestion { queueing, doublings } = &mut self.congestion;
        *queueing = (*queueing * (ROUNDS - 1) + latest.min(QUEUEING_MAX)) / ROUNDS;
        let interval = Duration::from_millis(asked_ms << *doublings);
        if *queueing > 2 * interval {
            *doublings += 1;
        } else if *queueing < interval * 3 / 4 {
            // No lower, since a worker's wait for its next turn adds up to half an interval.
            *doublings = doublings.saturating_sub(1);
        }
        let room = CALL_INTERVAL_MS_MAX.checked_div(asked_ms).and_then(u64::checked_ilog2);
        *doublings = room.unwrap_or(0).min(*doublings);
        asked_ms << *doublings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The intervals of four seconds, with no repeats, of a worker whose turns follow its interval.
    fn intervals_ms(state: &mut State, asked_ms: u64, link_ms: impl Fn(u16) -> u64) -> Vec<u64> {
        let mut end_round = |_| {
            let turn = Duration::from_millis(asked_ms << state.congestion.doublings) / 2;
            for node in 0..30 {
                let link = state.links.entry(node).or_default();
                link.record_answer(Duration::from_millis(link_ms(node)) + turn);
            }
            state.pace(asked_ms)
        };
        (0..40).map(&mut end_round).dedup().collect()
    }

    fn near() -> State {
        let mut state = State::default();
        intervals_ms(&mut state, 0, |_| 1);
        state
    }

    #[test]
    fn the_interval_doubles_while_packets_queue_and_comes_back_after() {
        let state = &mut near();
        assert_eq!(intervals_ms(state, 3, |_| 4), [3]);
        assert_eq!(intervals_ms(state, 3, |_| 8), [3, 6]);
        assert_eq!(intervals_ms(state, 3, |_| 4), [6], "its own success does not undo it");
        assert_eq!(intervals_ms(state, 3, |_| 1), [6, 3]);
        assert_eq!(intervals_ms(state, 1, |_| 500), [2, 4, 8]);
        assert_eq!(intervals_ms(state, 1, |_| 1), [8, 4, 2, 1]);
    }

    #[test]
    fn distance_a_few_slow_nodes_and_a_store_with_no_crowd_change_nothing() {
        assert_eq!(intervals_ms(&mut State::default(), 3, |_| 50), [3]);
        assert_eq!(intervals_ms(&mut near(), 3, |node| if node < 7 { 500 } else { 1 }), [3]);
        assert_eq!(intervals_ms(&mut near(), 0, |_| 500), [0]);
    }
}
