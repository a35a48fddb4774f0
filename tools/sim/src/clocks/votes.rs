//! One machine has one vote on the time, and only while it is heard.

use std::ops::RangeInclusive;

use leaseflow_protocol::IdWindow;
use leaseflow_protocol::store::MetaRequest;

use super::machine::{Worker, boot};
use super::tests::{HOUR_MS, lopsided, with_three_workers};
use super::{CALM_MS, Cluster};
use crate::violation::Checked;

impl Cluster {
    fn stop(&mut self, index: usize) {
        self.machines[index].paused_until_ms = u64::MAX;
        let store_ms = self.node_clocks_ms().expect("the store is running")[0];
        self.meta.apply(MetaRequest::Resign(self.workers[index].tenure), store_ms);
    }

    /// The first two workers stand for pods of one machine, which has the store, and boots.
    fn boot_pods(&mut self, error_ms: i64) {
        let machine = boot();
        for pod in 0..2 {
            self.workers[pod] = Worker::at(&format!("pod-{pod}:1"), machine);
            self.machines[pod].wall_error_ms = error_ms;
            self.machines[pod].paused_until_ms = self.true_ms + 5000;
        }
    }

    fn freeze_the_store(&mut self, pause_ms: u64) {
        self.machines[0].paused_until_ms = self.true_ms + pause_ms;
        self.machines[0].is_frozen = true;
    }
}

#[test]
fn the_addresses_of_one_machine_neither_pass_for_two_clocks_nor_outvote_another() -> Checked {
    for seed in 0..8 {
        let mut cluster = with_three_workers(seed, 0)?;
        cluster.boot_pods(0);
        cluster.run_for(CALM_MS)?;
        cluster.boot_pods(if seed < 4 { HOUR_MS } else { -HOUR_MS });
        cluster.machines[2].paused_until_ms = cluster.true_ms + 2 * CALM_MS;
        cluster.run_for(CALM_MS)?;
        // The first two are the addresses that it had before the pods.
        assert_eq!(cluster.meta.view().awaited_clocks.unwrap().0, ["0", "1", "2"]);
        cluster.run_for(2 * CALM_MS)?;
    }
    Ok(())
}

#[test]
fn a_reboot_does_not_make_two_machines_of_one() -> Checked {
    let mut cluster = with_three_workers(0, 0)?;
    cluster.boot_pods(0);
    cluster.run_for(CALM_MS)?;
    cluster.stop(2);
    cluster.run_for(11 * 60_000)?;
    for _ in 0..3 {
        cluster.boot_pods(0);
        cluster.run_for(CALM_MS)?;
        cluster.check_certainty(0)?;
    }
    Ok(())
}

#[test]
fn a_wrong_machine_is_not_believed_once_a_second_has_come_and_gone() -> Checked {
    for seed in 0..8 {
        let mut cluster = lopsided(seed)?;
        cluster.restart_alone(5000);
        cluster.machines[0].wall_error_ms = if seed < 4 { HOUR_MS } else { -HOUR_MS };
        cluster.run_for(20_000)?;
        cluster.workers[1] = Worker::new(1);
        cluster.machines[1].paused_until_ms = 0;
        cluster.run_for(4000)?;
        match seed / 2 % 2 {
            0 => cluster.stop(1),
            _ => cluster.machines[1].paused_until_ms = u64::MAX,
        }
        cluster.run_for(2 * CALM_MS)?;
    }
    Ok(())
}

#[test]
fn a_store_that_stood_still_on_one_machine_outvotes_no_worker_even_once_that_has_left() -> Checked {
    for seed in 0..8 {
        let mut cluster = lopsided(seed)?;
        cluster.freeze_the_store(20_000);
        cluster.run_for(20_000 + CALM_MS)?;
        cluster.stop(1);
        cluster.run_for(2 * CALM_MS)?;
    }
    Ok(())
}

fn leap(seed: u64, leaps_ms: RangeInclusive<u64>) -> Checked {
    let mut cluster = Cluster::new(seed);
    let victim = cluster.dice.below(cluster.workers.len());
    let leap_ms = cluster.dice.magnitude(leaps_ms);
    if cluster.machines.len() > 1 {
        cluster.run_for(5000 + 70 * seed)?;
        cluster.machines[victim].leapt_ms = leap_ms;
        cluster.machines[victim].wall_error_ms = leap_ms as i64;
        cluster.run_for(2 * CALM_MS)?;
    }
    Ok(())
}

#[test]
fn a_leap_of_both_of_a_machines_clocks_carries_no_reading_past_the_time() -> Checked {
    (0..60).try_for_each(|seed| leap(seed, 400..=9000).and_then(|()| leap(seed, 300..=350)))
}

/// The logical clock takes a leap this short for time that has passed.
#[test]
#[should_panic(expected = "known issue")]
fn nor_does_a_leap_of_a_fifth_of_a_second() {
    (0..60).try_for_each(|seed| leap(seed, 150..=250)).expect("known issue");
}

#[test]
fn no_id_is_forgotten_early_by_the_clock_of_the_stores_machine() -> Checked {
    const LENGTH_MS: u64 = 10_000;
    for is_alone in [false, true] {
        let mut cluster = lopsided(0)?;
        let window =
            IdWindow { length_ms: Some(LENGTH_MS), horizon_ms: cluster.true_ms - LENGTH_MS };
        let set = MetaRequest::SetIdWindow { window, revision: u64::MAX, by: None };
        cluster.meta.apply(set, cluster.true_ms);
        if is_alone {
            cluster.restart_alone(1000);
        }
        cluster.machines[0].wall_error_ms = HOUR_MS;
        cluster.run_for(2 * CALM_MS)?;
        let horizon_ms = cluster.meta.view().id_window.horizon_ms;
        assert!(horizon_ms <= cluster.true_ms + super::ERROR_MS_MAX + 250 - LENGTH_MS);
        assert!(is_alone || horizon_ms > window.horizon_ms + CALM_MS);
    }
    Ok(())
}
