//! The clock of events' leases stands still in an outage, and does not go back with the store.

use leaseflow_machines::Meta;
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

#[test]
fn the_lease_clock_makes_up_the_time_that_a_restored_meta_shard_has_lost() {
    let mut meta = Meta::default();
    succeed(&mut meta, 1, START_MS);
    let mut restored = meta.clone();
    let lost_ms = run_a_minute(&mut meta, START_MS);
    lease_clock_ms(&mut restored, START_MS + MINUTE_MS);
    succeed(&mut restored, 2, START_MS + MINUTE_MS);
    assert_eq!(lease_clock_ms(&mut restored, START_MS + MINUTE_MS), lost_ms);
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
