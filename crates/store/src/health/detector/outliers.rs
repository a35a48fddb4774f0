//! Which nodes a process suspects, going by its own probes.
//!
//! A probe is *late* at three times the median round trip, and 8 ms more. A node *lags* once a
//! quarter of its probes are late. Two things are not lateness: a node's distance, and the jitter
//! that the median node has too, as on machines that are all short of CPU.
//!
//! Replacing a leader makes its successor the busiest node, which would lag in turn. So there are
//! *places* for only a tenth of the nodes to be suspected, the slowest, and a place changes hands
//! seldom. A node that keeps stalling for half a second, or is silent, needs no place.
//!
//! A store of under ten nodes has none to spare, so it bears more. Unless it is crowded it changes
//! leaders cheaply, and needs no places. `journal/slow-nodes.md` has the reasons.

use std::cmp::Reverse;
use std::time::Duration;

use itertools::Itertools;

use super::{Link, PROBE_INTERVAL, State};

const LATE_MEDIANS: u32 = 3;
const LATE_MARGIN: Duration = Duration::from_millis(8);
/// A small store's margin over twice the median. It also bounds the distance of a node that is alone.
pub(super) const WIDE_MARGIN: Duration = Duration::from_millis(40);
/// Under load the busiest machine's queue is many times the median's, so that margin grows to this.
const WIDE_MARGIN_MEDIANS: u32 = 20;
const STALL_MARGIN: Duration = Duration::from_millis(500);
const NODES_PER_PLACE: usize = 10;
/// For each millisecond of the call interval, since a larger crowd takes longer to get over a change.
const PLACE_HOLD: Duration = Duration::from_secs(10);
/// A node lags once it has been late in so many of the last 20 rounds.
const LATE_ROUNDS_MIN: u32 = 5;
pub(super) const WINDOW: usize = 20;
/// It does until it has been in time for this many in a row. That is short, since it cannot
/// stand in for another meanwhile. It must stay clear for longer before it is given groups back.
const CLEARING_ROUNDS: u32 = 10;
/// A lossy link has quiet spells. So for this many rounds after a node is cleared, one late round
/// makes it lag again, and it then takes this many to clear. This is flap damping.
const PROBATION_ROUNDS: u32 = 30;

/// How one node has fared in the last rounds.
#[derive(Default)]
pub(super) struct Lag {
    /// One bit for each round, the latest lowest.
    late_rounds: u32,
    pub stalled_rounds: u32,
    is_lagging: bool,
    /// How many rounds of it are left. They do not pass while the node lags.
    probation_rounds: u32,
    /// While it lags, once it has stalled often enough.
    needs_no_place: bool,
    /// If it has a place, for how much longer it keeps that, even if it is cleared.
    place_hold: Option<Duration>,
    pub is_suspect: bool,
}

impl Lag {
    pub(super) fn late_in_last(&self, rounds: u32) -> u32 {
        (self.late_rounds & ((1 << rounds) - 1)).count_ones()
    }

    fn end_round(&mut self, is_late: bool) {
        self.late_rounds = self.late_rounds << 1 | u32::from(is_late);
        let is_on_probation = self.probation_rounds > 0;
        if self.is_lagging {
            let rounds = if is_on_probation { PROBATION_ROUNDS } else { CLEARING_ROUNDS };
            if self.late_in_last(rounds) == 0 {
                (self.is_lagging, self.probation_rounds) = (false, PROBATION_ROUNDS);
            }
        } else if is_late
            && (is_on_probation || self.late_in_last(WINDOW as u32) >= LATE_ROUNDS_MIN)
        {
            self.is_lagging = true;
        } else {
            self.probation_rounds = self.probation_rounds.saturating_sub(1);
        }
    }
}

impl Link {
    /// `None` if it wants no place. An incumbent counts double, so that equals do not take turns.
    fn claim_to_place(&self) -> Option<(bool, Duration)> {
        let Lag { is_lagging, needs_no_place, place_hold, .. } = self.lag;
        let is_held = place_hold > Some(Duration::ZERO);
        let slowness = self.round_trips.iter().sum::<Duration>();
        (!needs_no_place && (is_lagging || is_held))
            .then(|| (is_held, slowness * (1 + u32::from(place_hold.is_some()))))
    }
}

impl State {
    /// How many nodes it cannot reach. One that is only slow does not count, since processes differ
    /// on those from moment to moment, and leaders would follow.
    pub(super) fn nodes_missed(&self) -> usize {
        let is_silent = |link: &Link| link.lag.is_lagging && link.delay() > STALL_MARGIN;
        self.links.values().filter(|link| link.lag.needs_no_place || is_silent(link)).count()
    }

    /// Ends a round of probes, in a store of so many `nodes`.
    pub(super) fn judge(&mut self, nodes: usize) {
        let Some(median) = self.median(Link::delay) else { return };
        let worst = self.median(|link| link.round_trips.into_iter().max().unwrap_or_default());
        // By chance alone, one probe in 20 is slower than the worst of the last 20.
        let jitter = worst.map(|it| 2 * it);
        let interval_ms = self.call_interval_ms() as u32;
        let (is_small, stall) = (nodes < NODES_PER_PLACE, 2 * median + STALL_MARGIN);
        let wide = stall.min(2 * median + WIDE_MARGIN.max(WIDE_MARGIN_MEDIANS * median));
        let has_places = !is_small || interval_ms > 0;
        // A node that has always been far is only that, if another is as far.
        let distances = self.links.values().filter_map(|link| link.least_round_trip);
        let distance_max = distances.k_largest(2).nth(1).unwrap_or_default().max(WIDE_MARGIN);
        let floor = jitter.max(is_small.then_some(wide)).unwrap_or_default();
        for link in self.links.values_mut() {
            let distance = link.least_round_trip.unwrap_or_default().min(distance_max);
            let usual = floor.max(distance + LATE_MEDIANS * median + LATE_MARGIN);
            let (delay, lag) = (link.delay(), &mut link.lag);
            lag.end_round(delay > if has_places { usual.min(stall) } else { wide });
            lag.stalled_rounds = lag.stalled_rounds << 1 | u32::from(delay > stall);
            // One stall may be a crowd's backlog.
            let stalls_min = if interval_ms > 0 { LATE_ROUNDS_MIN } else { 1 };
            let has_stalled = lag.stalled_rounds.count_ones() >= stalls_min;
            lag.needs_no_place =
                lag.is_lagging && (lag.needs_no_place || has_stalled || !has_places);
        }
        self.deal_places((nodes / NODES_PER_PLACE).max(1), PLACE_HOLD * interval_ms.max(1));
    }

    fn deal_places(&mut self, places: usize, hold: Duration) {
        let links = self.links.iter_mut().map(|(node, link)| (link.claim_to_place(), node, link));
        for (rank, (claim, node, link)) in links.sorted_by_key(|it| Reverse(it.0)).enumerate() {
            let lag = &mut link.lag;
            let left = lag.place_hold.map_or(hold, |left| left.saturating_sub(PROBE_INTERVAL));
            lag.place_hold = (claim.is_some() && rank < places).then_some(left);
            let is_suspect = lag.needs_no_place || lag.is_lagging && lag.place_hold.is_some();
            match (std::mem::replace(&mut lag.is_suspect, is_suspect), is_suspect) {
                (false, true) => tracing::warn!(
                    "store node {node} answers late or not at all, unlike the other nodes"
                ),
                (true, false) if !lag.is_lagging => {
                    tracing::info!("store node {node} answers in time again")
                }
                _ => {}
            }
        }
    }

    fn median(&self, measure: impl Fn(&Link) -> Duration) -> Option<Duration> {
        // With one node of three dead, the median would otherwise be the slower of the other two.
        let mut sorted = self.answering_or_all().map(measure).sorted();
        sorted.nth(sorted.len().saturating_sub(1) / 2)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::shape::NodeIndex;

    struct Prober(State, NodeIndex);

    impl Prober {
        /// It has found all of `nodes` nodes near, at first.
        fn new(nodes: NodeIndex, call_interval_ms: u64) -> Self {
            let mut prober = Self::unused(nodes, call_interval_ms);
            prober.after(1, |_| 0);
            prober
        }

        fn unused(nodes: NodeIndex, call_interval_ms: u64) -> Self {
            Self(
                State { fixed_call_interval_ms: Some(call_interval_ms), ..State::default() },
                nodes,
            )
        }

        /// Whom it suspects after so many seconds of these round trips.
        fn after(&mut self, seconds: u32, mut ms: impl FnMut(NodeIndex) -> u64) -> Vec<NodeIndex> {
            for _ in 0..10 * seconds {
                for node in 0..self.1 {
                    let link = self.0.links.entry(node).or_default();
                    link.record_answer(Duration::from_millis(ms(node)));
                }
                self.0.judge(self.1.into());
            }
            self.0.suspects().into_iter().collect()
        }
    }

    fn of(round_trips_ms: &[u64]) -> impl Fn(NodeIndex) -> u64 {
        |node| round_trips_ms.get(usize::from(node)).copied().unwrap_or(1)
    }

    #[test]
    fn a_node_that_is_late_again_just_after_it_was_cleared_is_suspected_at_once_and_for_longer() {
        let mut lag = Lag::default();
        let mut after = |rounds: u32, is_late| {
            (0..rounds).for_each(|_| lag.end_round(is_late));
            lag.is_lagging
        };
        assert!(after(WINDOW as u32, true) && !after(WINDOW as u32, false));
        assert!(after(1, true) && after(CLEARING_ROUNDS, false));
        assert!(!after(100, false) && !after(1, true));
    }

    #[test]
    fn the_busiest_of_busy_nodes_is_not_suspected_but_a_slow_one_is() {
        let suspects = |ms: [u64; 3]| Prober::new(3, 0).after(2, of(&ms));
        assert!(suspects([10, 15, 200]).is_empty() && suspects([1, 1, 30]).is_empty());
        assert_eq!(suspects([1, 1, 50]), [2]);
        assert_eq!(suspects([100, 100, 800]), [2]);
    }

    #[test]
    fn a_crowds_node_that_is_30_ms_late_is_suspected() {
        assert_eq!(Prober::new(12, 3).after(2, of(&[30])), [0]);
    }

    #[test]
    fn a_node_that_is_only_slow_is_not_out_of_reach() {
        let mut prober = Prober::new(30, 3);
        assert_eq!(prober.after(2, of(&[100, 300, 900])), [0, 1, 2]);
        assert_eq!(prober.0.nodes_missed(), 1);
    }

    #[test]
    fn only_the_slowest_tenth_are_suspected_beside_any_that_have_stalled() {
        assert!(Prober::new(12, 0).after(2, of(&[11])).is_empty());
        assert_eq!(Prober::new(12, 0).after(2, of(&[12, 300, 40])), [1]);
        assert_eq!(Prober::new(30, 0).after(2, of(&[12, 300, 40, 20])), [1, 2, 3]);
        assert_eq!(Prober::new(12, 0).after(2, of(&[12, 600, 600, 600, 20])), [1, 2, 3, 4]);
    }

    #[test]
    fn a_crowds_busy_successor_is_not_suspected_at_once_but_a_very_slow_one_is() {
        for nodes in [3, 12] {
            let mut prober = Prober::new(nodes, 2);
            assert_eq!(prober.after(2, of(&[100])), [0]);
            assert!(prober.after(15, of(&[1, 300])).is_empty());
            assert_eq!(prober.after(5, of(&[1, 300])), [1]);
            assert_eq!(prober.after(1, of(&[1, 1, 600])), [2]);
        }
    }

    #[test]
    fn one_stall_in_a_crowd_does_not_do_without_a_place() {
        let mut prober = Prober::new(12, 1);
        assert_eq!(prober.after(2, of(&[100, 50])), [0]);
        let mut stalls = [600, 600].into_iter();
        let stalling =
            |node| if node == 1 { stalls.next().unwrap_or(50) } else { of(&[100])(node) };
        assert_eq!(prober.after(1, stalling), [0]);
    }

    #[test]
    fn a_place_goes_only_to_a_node_that_is_much_slower() {
        let mut prober = Prober::new(12, 0);
        assert_eq!(prober.after(2, of(&[30, 20])), [0]);
        assert_eq!(prober.after(20, of(&[20, 30])), [0]);
        assert_eq!(prober.after(2, of(&[20, 100])), [1]);
    }

    #[test]
    fn nodes_that_have_always_been_far_are_not_slow_unless_one_is_far_beyond_all() {
        let suspects = |ms: &[u64]| Prober::unused(12, 0).after(3, of(ms));
        assert!(suspects(&[80, 80, 80, 80]).is_empty() && suspects(&[30]).is_empty());
        assert_eq!(suspects(&[80, 80, 200, 80]), [2]);
    }

    #[test]
    fn jitter_that_all_nodes_have_is_no_lateness() {
        let (mut prober, mut random) = (Prober::new(12, 0), SmallRng::seed_from_u64(0));
        let mut starved =
            |_| if random.random_ratio(1, 5) { random.random_range(0..60) } else { 1 };
        assert!((0..30).all(|_| prober.after(1, &mut starved).is_empty()));
        assert_eq!(prober.after(2, |node| if node == 7 { 100 } else { starved(node) }), [7]);
    }
}
