//! The clock of events' leases stands still in an outage, and does not go back with the store.

use leaseflow_machines::Meta;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{Incarnation, MetaRequest, Reply, Traces};

const START_MS: u64 = 1 << 40;
const MINUTE_MS: u64 = 60_000;

fn lease_clock_ms(meta: &mut Meta, wall_ms: u64) -> u64 {
    let Reply::Clocks(clocks) = meta.apply(MetaRequest::Clocks(None), wall_ms) else { panic!() };
    clocks.uptime_ms
}

fn succeed(meta: &mut Meta, number: u128, wall_ms: u64) {
    let (incarnation, traces) = (Incarnation(number), Traces::default());
    meta.apply(MetaRequest::BeginSuccession { incarnation, traces }, wall_ms);
}

/// Gives the lease clock at the end.
fn run_a_minute(meta: &mut Meta, from_ms: u64) -> u64 {
    (from_ms..=from_ms + MINUTE_MS).step_by(200).fold(0, |_, wall_ms| lease_clock_ms(meta, wall_ms))
}

/// How far behind the lease clock is, in a meta shard that has lost a minute and is then told this.
fn behind_ms(last_tenure: Option<Tenure>, has_a_worker_lasted: bool) -> u64 {
    let mut meta = Meta::default();
    succeed(&mut meta, 1, START_MS);
    let mut restored = meta.clone();
    let (lost_ms, wall_ms) = (run_a_minute(&mut meta, START_MS), START_MS + MINUTE_MS);
    lease_clock_ms(&mut restored, wall_ms);
    let (incarnation, traces) = (Incarnation(2), Traces { last_tenure, ..Traces::default() });
    restored.apply(MetaRequest::BeginSuccession { incarnation, traces }, wall_ms);
    let given = has_a_worker_lasted.then_some((Tenure(1), wall_ms, lost_ms));
    restored.apply(MetaRequest::Clocks(given), wall_ms);
    lost_ms.abs_diff(lease_clock_ms(&mut restored, wall_ms))
}

#[test]
fn the_lease_clock_makes_up_the_time_that_a_restored_meta_shard_has_lost() {
    assert_eq!(behind_ms(None, true), 0);
    assert_eq!(behind_ms(Some(Tenure(1)), false), 0);
}

#[test]
#[should_panic(expected = "known issue")]
fn it_does_so_when_no_worker_and_no_tenure_tells_of_that_time() {
    assert_eq!(behind_ms(None, false), 0, "known issue");
}

#[test]
fn an_outage_that_ends_in_a_new_incarnation_runs_no_lease_down() {
    let mut meta = Meta::default();
    succeed(&mut meta, 1, START_MS);
    let (before_ms, wall_ms) = (run_a_minute(&mut meta, START_MS), START_MS + 2 * MINUTE_MS);
    lease_clock_ms(&mut meta, wall_ms);
    succeed(&mut meta, 2, wall_ms);
    assert!(lease_clock_ms(&mut meta, wall_ms) <= before_ms + 250);
}

#[test]
fn but_not_that_of_an_earlier_outage() {
    let mut meta = Meta::default();
    succeed(&mut meta, 1, START_MS);
    let before_ms = run_a_minute(&mut meta, START_MS + 9 * MINUTE_MS);
    succeed(&mut meta, 2, START_MS + 10 * MINUTE_MS);
    assert_eq!(lease_clock_ms(&mut meta, START_MS + 10 * MINUTE_MS), before_ms);
    assert!(before_ms < 2 * MINUTE_MS);
}
