//! What a store asks of hundreds of clients, so that its packets do not grow as clients times nodes.
//!
//! On each beat, every client sends one packet of claims to its gateway, and every gateway one or
//! two to each leader. If all of 30 nodes were gateways, the second kind would be 900, and nearly
//! every key would have a packet to itself again. So in a large store only some nodes are.

use std::mem;
use std::time::Duration;

use futures::future::OptionFuture;
use itertools::Itertools;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Detector, PROBE_TIMEOUT, State};
use crate::leadership::nonce;
use crate::shape::NodeIndex;

/// So many clients for each gateway add a millisecond to the call interval. A gateway then gets at
/// most 8,000 batches of claims a second.
pub(crate) const CLIENTS_PER_INTERVAL_MS: usize = 8;
pub(super) const CALL_INTERVAL_MS_MAX: u64 = 8;
/// Unless the store has fewer nodes.
const GATEWAYS_MIN: usize = 12;
/// One thread can pass on the claims that so many nodes answer.
const NODES_PER_GATEWAY_MAX: usize = 3;

fn gateway_count(nodes: usize) -> usize {
    nodes.min(GATEWAYS_MIN.max(nodes.div_ceil(NODES_PER_GATEWAY_MAX)))
}

pub(super) fn call_interval_ms(clients: usize, nodes: usize) -> u64 {
    (clients / (CLIENTS_PER_INTERVAL_MS * gateway_count(nodes))) as u64
}

/// One of the first few nodes that are fit and near, so that clients agree on those with no word
/// between them. One that disagrees only costs packets. With none near, any that is fit will do.
/// A journal's leader sends about as many packets as a gateway does, so those nodes come last.
pub(crate) fn gateway_for<N: Copy + Ord>(
    tenure: u32,
    fit: &[N],
    is_near: impl Fn(&N) -> bool,
    leads_journals: impl Fn(&N) -> bool,
) -> Option<N> {
    let near = Vec::from_iter(fit.iter().copied().filter(is_near));
    let choice = if near.is_empty() { fit } else { &near };
    let count = (gateway_count(fit.len()) * choice.len()).div_ceil(fit.len().max(1));
    // A zone's tenures have only some residues, so they are dealt out by Fibonacci hashing.
    let place = (u64::from(tenure.wrapping_mul(0x9e37_79b9)) * count as u64) >> 32;
    choice.iter().copied().sorted_by_key(leads_journals).take(count).sorted().nth(place as usize)
}

impl State {
    /// Nodes hang up on a client that has been paused for long, and its neighbours were probably
    /// paused with it. So it returns at random, within a second for each millisecond of the interval.
    pub(super) fn turn_to_dial(&mut self, call_interval_ms: u64) -> Option<Instant> {
        let ((seen_at, turn), now) = (self.running.as_mut()?, Instant::now());
        if now >= mem::replace(seen_at, now) + 2 * PROBE_TIMEOUT && call_interval_ms > 0 {
            *turn = now + Duration::from_millis(nonce() % (1000 * call_interval_ms));
        }
        Some(*turn).filter(|turn| *turn > now)
    }
}

impl Detector {
    /// Waits only in a crowd's client that has just woken from a long pause.
    pub(crate) async fn await_turn_to_dial(&self) {
        let turn = self.lock().turn_to_dial(self.call_interval_ms());
        OptionFuture::from(turn.map(sleep_until)).await;
    }

    /// Has this node ask for an operator's interval, however many clients it has.
    pub(crate) fn fix_call_interval(&self, interval_ms: Option<u64>) {
        self.lock().fixed_call_interval_ms = interval_ms;
    }

    /// Whether only probes should dial `node`: it refused the last, and a crowd's dials would add up.
    pub(crate) fn is_left_to_probes(&self, node: NodeIndex) -> bool {
        self.call_interval_ms() > 0 && self.lock().links.get(&node).is_some_and(|it| it.is_down)
    }

    /// Sleeps for about `period`. In a crowd, the checks of all of a process's links share a wake-up.
    pub(crate) async fn pause(&self, period: Duration) {
        if self.call_interval_ms() == 0 {
            return sleep(period).await;
        }
        let origin = *self.first_pause.get_or_init(Instant::now);
        let periods = (origin.elapsed() + period).div_duration_f64(period).round();
        sleep_until(origin + period.mul_f64(periods)).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;
    use crate::control::placement::PlacementMap;
    use crate::shape::Shape;

    #[test]
    fn a_large_store_has_few_gateways_with_even_shares_though_it_loses_a_zone() {
        for (zones, interval_ms) in [(3, 3), (2, 2)] {
            let fit = Vec::from_iter((0..30).filter(|node| node % 3 < zones));
            let tenures = (1..=300).filter(|tenure| tenure % 10 % 3 < zones);
            assert_eq!(call_interval_ms(tenures.clone().count(), 30), interval_ms);
            let shares =
                tenures.map(|tenure| gateway_for(tenure, &fit, |_| false, |_| false)).counts();
            let (least, most) = shares.values().minmax().into_option().unwrap();
            assert!(shares.len() == GATEWAYS_MIN && 3 * least >= 2 * most, "{shares:?}");
        }
        assert_eq!(gateway_for::<u16>(7, &[], |_| true, |_| false), None);
    }

    #[test]
    fn each_zones_clients_share_its_own_gateways_evenly() {
        let fit = Vec::from_iter(0..30);
        for zone in 0..3 {
            let tenures = (1..=300).filter(|tenure| tenure % 12 / 4 == zone);
            let shares = tenures
                .map(|it| gateway_for(it, &fit, |node| node / 10 == zone, |_| false))
                .counts();
            let (least, most) = shares.values().minmax().into_option().unwrap();
            assert!(shares.len() == GATEWAYS_MIN / 3 && 3 * least >= 2 * most, "{shares:?}");
            assert!(shares.keys().all(|node| node.unwrap() / 10 == zone), "{shares:?}");
        }
    }

    #[test]
    fn a_journals_leader_is_a_gateway_only_if_too_few_other_nodes_are_fit() {
        for (nodes, shared) in [(30, 0), (15, 2), (3, 1)] {
            let leaders = PlacementMap::default().journal_leaders(Shape::for_nodes(nodes));
            let fit = Vec::from_iter(0..nodes);
            let gateway = |tenure| gateway_for(tenure, &fit, |_| true, |it| leaders.contains(it));
            let gateways = Vec::from_iter((1..=300).filter_map(gateway).unique());
            assert_eq!(gateways.len(), gateway_count(fit.len()));
            assert_eq!(gateways.iter().filter(|it| leaders.contains(it)).count(), shared);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_crowds_clients_return_one_by_one_and_only_from_a_long_pause() {
        let waits_ms = async |interval_ms, is_node, paused_ms| {
            let waits = join_all((0..100).map(async |_| {
                let detector = Detector::default();
                detector.fix_call_interval(Some(interval_ms));
                detector.end_round(is_node);
                sleep(Duration::from_millis(paused_ms)).await;
                let woke = Instant::now();
                detector.await_turn_to_dial().await;
                woke.elapsed().as_millis()
            }));
            waits.await.into_iter().minmax().into_option().unwrap()
        };
        let (least, most) = waits_ms(3, false, 4000).await;
        assert!(least < 1000 && (2000..=3000).contains(&most), "{least} to {most}");
        for (interval_ms, is_node, paused_ms) in
            [(0, false, 4000), (3, true, 4000), (3, false, 3900)]
        {
            assert_eq!(waits_ms(interval_ms, is_node, paused_ms).await, (0, 0));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowds_pauses_end_together() {
        let (detector, period) = (Detector::default(), Duration::from_millis(100));
        detector.fix_call_interval(Some(1));
        detector.end_round(true);
        let ends = join_all((0..100).map(async |ms| {
            sleep(Duration::from_millis(ms)).await;
            let began = Instant::now();
            detector.pause(period).await;
            assert!((period / 2..=period * 3 / 2).contains(&began.elapsed()));
            Instant::now()
        }));
        assert_eq!(ends.await.into_iter().unique().count(), 2);
    }
}
