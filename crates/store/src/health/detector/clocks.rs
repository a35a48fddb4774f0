//! The store's time: the latest that a majority of its nodes' wall clocks have reached.
//!
//! Timers and the id window go by it, so no one clock may put it ahead, even that of the meta
//! group's leader. Each answer to a probe brings a reading of that node's clock.
//!
//! - What a peer's clock is taken to read is no more than it does, as in Cristian's algorithm.
//! - With less than a majority heard, the time is the earliest of those that are.
//! - It does not jitter with the network, since the logical clock gains every step forward.
//!
//! So it is only a lower bound, and falls behind in a pause. Each client finds an upper bound for
//! itself, from its own probes.

use std::collections::BTreeMap;
use std::time::Duration;

use leaseflow_protocol::store::MachineId;
use tokio::time::Instant;

use crate::shape::NodeIndex;

/// Little more than a round of probes. A monotonic clock that leaps gains no more than this.
const STEP_MAX: Duration = Duration::from_millis(125);
/// A reading counts until another node's is this much newer. Its clock may have been put right.
const READING_LIFETIME: Duration = Duration::from_secs(2);

/// The other nodes' clocks. They are counted on by a monotonic one that moves in short steps.
#[derive(Default)]
pub(super) struct Clocks {
    steady: Duration,
    stepped_at: Option<Instant>,
    readings: BTreeMap<NodeIndex, Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    since_epoch: Duration,
    /// When, by the steady clock.
    steady: Duration,
    /// What the node last said, when it was asked, and when its answer came.
    answer: (u64, Instant, Instant),
    machine: MachineId,
}

impl Reading {
    fn at(self, steady: Duration) -> Duration {
        self.since_epoch + (steady - self.steady)
    }
}

impl Clocks {
    /// Call it in every round.
    pub(super) fn step(&mut self, now: Instant) {
        self.steady +=
            self.stepped_at.replace(now).map_or(Duration::ZERO, |at| STEP_MAX.min(now - at));
    }

    /// `node`'s clock read `unix_ms` at some moment between `sent` and `now`.
    pub(super) fn record(&mut self, node: NodeIndex, unix_ms: u64, sent: Instant, now: Instant) {
        self.step(now);
        let least = Duration::from_millis(unix_ms);
        let most = least + (now - sent) + Duration::from_millis(1);
        // A slow answer does not spoil a better reading that agrees with it.
        let known = self.readings.get(&node).map(|reading| reading.at(self.steady));
        let since_epoch = known.filter(|known| (least..=most).contains(known)).unwrap_or(least);
        let answer = (unix_ms, sent, now);
        let machine = self.readings.get(&node).map(|it| it.machine).unwrap_or_default();
        self.readings.insert(node, Reading { since_epoch, steady: self.steady, answer, machine });
    }

    /// Notes which machine `node` is on, from the padding of its last answer.
    pub(super) fn place(&mut self, node: NodeIndex, padding: &[u8]) {
        if let Some(reading) = self.readings.get_mut(&node) {
            reading.machine =
                MachineId(padding.first_chunk().map_or(0, |it| u64::from_le_bytes(*it)));
        }
    }

    /// Whether no one machine has most of the nodes that are heard, and so decides their time.
    pub(super) fn are_apart(&self) -> bool {
        let heard = self.recent().count();
        let others = |one: &Reading| {
            self.recent().filter(|it| it.machine.is_apart_from(one.machine)).count()
        };
        heard > 1 && self.recent().all(|it| 2 * others(it) >= heard)
    }

    pub(super) fn has_any(&self) -> bool {
        !self.readings.is_empty()
    }

    fn recent(&self) -> impl Iterator<Item = &Reading> {
        let latest = self.readings.values().map(|it| it.steady).max().unwrap_or_default();
        self.readings.values().filter(move |it| latest - it.steady < READING_LIFETIME)
    }

    /// The least and the most that the upper median of the nodes' clocks shows, if several are heard.
    pub(super) fn median_ms(&self, now: Instant) -> Option<[u64; 2]> {
        let bounds = |&Reading { answer: (unix_ms, sent, came), .. }: &Reading| {
            let counted_from = |then: Instant| unix_ms + (now - then).as_millis() as u64;
            (counted_from(came), counted_from(sent))
        };
        let (least, most): (Vec<_>, Vec<_>) = self.recent().map(bounds).unzip();
        let middle = least.len() / 2;
        (middle > 0).then(|| [least, most].map(|mut all| *all.select_nth_unstable(middle).1))
    }

    /// For one of `nodes` nodes, whose own clock reads `own_ms`. Until it has heard another, the time
    /// passes as usual but is in 1970, by which nothing is due.
    pub(super) fn time_ms(&mut self, own_ms: u64, nodes: usize, now: Instant) -> u64 {
        if nodes <= 1 {
            return own_ms;
        }
        self.step(now);
        if self.readings.is_empty() {
            return self.steady.as_millis() as u64;
        }
        let mut times_ms: Vec<_> =
            self.recent().map(|it| it.at(self.steady).as_millis() as u64).chain([own_ms]).collect();
        times_ms.sort_unstable();
        times_ms[times_ms.len().saturating_sub(nodes / 2 + 1)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RIGHT_MS: u64 = 1 << 40;
    const AHEAD_MS: u64 = 1 << 41;

    fn time_ms(own_ms: u64, heard_ms: &[u64], nodes: usize) -> u64 {
        let (mut clocks, now) = (Clocks::default(), Instant::now());
        (1..).zip(heard_ms).for_each(|(node, unix_ms)| clocks.record(node, *unix_ms, now, now));
        clocks.time_ms(own_ms, nodes, now)
    }

    #[test]
    fn no_minority_of_clocks_puts_the_time_ahead_whoever_is_heard() {
        assert_eq!(time_ms(AHEAD_MS, &[RIGHT_MS, RIGHT_MS], 3), RIGHT_MS);
        assert_eq!(time_ms(AHEAD_MS, &[RIGHT_MS], 3), RIGHT_MS);
        assert_eq!(time_ms(AHEAD_MS, &[], 3), 0);
        assert_eq!(time_ms(RIGHT_MS, &[AHEAD_MS], 2), RIGHT_MS);
        assert_eq!(time_ms(AHEAD_MS, &[AHEAD_MS, RIGHT_MS], 5), RIGHT_MS);
        assert_eq!(time_ms(5, &[RIGHT_MS, RIGHT_MS], 3), RIGHT_MS);
        assert_eq!(time_ms(AHEAD_MS, &[], 1), AHEAD_MS);
    }

    #[test]
    fn nodes_are_apart_unless_one_machine_may_have_most_of_those_that_are_heard() {
        let are_apart = |machines: &[u64]| {
            let (mut clocks, now) = (Clocks::default(), Instant::now());
            for (node, machine) in (0..).zip(machines) {
                clocks.record(node, RIGHT_MS, now, now);
                clocks.place(node, &machine.to_le_bytes());
            }
            clocks.are_apart()
        };
        let apart: [&[u64]; 3] = [&[1, 2], &[1, 2, 3], &[1, 1, 2, 2, 3]];
        let together: [&[u64]; 5] = [&[1], &[1, 1, 1], &[1, 1, 2], &[1, 0, 2], &[0, 0, 0]];
        assert_eq!((apart.map(are_apart), together.map(are_apart)), ([true; 3], [false; 5]));
    }

    #[test]
    fn nor_does_a_leap_of_both_of_a_machines_clocks() {
        let (mut clocks, now) = (Clocks::default(), Instant::now());
        clocks.record(1, RIGHT_MS, now, now);
        let later = now + Duration::from_secs(3600);
        assert!(clocks.time_ms(AHEAD_MS, 3, later) < RIGHT_MS + 200);
    }

    #[test]
    fn neither_a_slow_clock_nor_a_pause_lowers_a_clients_upper_bound() {
        let (mut clocks, sent) = (Clocks::default(), Instant::now());
        let woken = sent + Duration::from_secs(5);
        clocks.record(0, 5, sent, woken);
        assert_eq!(clocks.median_ms(woken), None);
        clocks.record(1, RIGHT_MS, sent, woken);
        assert_eq!(clocks.median_ms(woken), Some([RIGHT_MS, RIGHT_MS + 5000]));
        clocks.record(2, AHEAD_MS, sent, woken);
        assert_eq!(clocks.median_ms(woken), Some([RIGHT_MS, RIGHT_MS + 5000]));
    }

    #[test]
    fn slow_answers_do_not_set_the_time_back_and_a_silent_node_stops_counting() {
        let (mut clocks, start) = (Clocks::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        clocks.record(1, RIGHT_MS, start, start);
        clocks.record(2, AHEAD_MS, start, start);
        for ms in (100..=3000).step_by(100) {
            clocks.record(1, RIGHT_MS + ms - 80, at(ms - 90), at(ms));
        }
        assert_eq!(clocks.time_ms(AHEAD_MS, 3, at(3000)), RIGHT_MS + 3000);
    }
}
