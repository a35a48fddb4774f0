//! Jobs that fetch or answer much take bounded memory, and leave room for others.

use leaseflow_protocol::limits::VALUE_BYTES_MAX;
use leaseflow_protocol::request::{Answer, Operation};
use leaseflow_protocol::store::Shard;

use super::lost_shard::names_in;
use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};

#[test]
fn a_burst_of_wide_reads_fetches_a_few_at_a_time() {
    for workflow in ["read_query", "read_undeclared"] {
        let mut world = World::with(|config| config.fetched_bytes_max = 1 << 20);
        let names = Vec::from_iter((0..1600).map(|number| format!("map:{number}")));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        names.chunks(16).for_each(|keys| drop(world.run(B, "bloat", keys)));
        world.replace(B, "fresh");
        world.wait(FAILOVER_MS);
        world.hold(A, Kind::Results);
        let reads = Vec::from_iter(names.chunks(16).map(|it| world.submit(A, workflow, it, None)));
        let payment = world.start(A, "add", &["wallet"]);
        while world.is_in_flight(A, Kind::Results) {
            let done = reads.iter().filter(|read| world.answer(**read).is_some()).count();
            let fetched = world.gauges(A).cached_bytes / (20 * VALUE_BYTES_MAX);
            assert!(fetched <= done + 20, "{workflow}: {fetched} have their values, {done} ran");
            assert!(done < 50 || world.answer(payment).is_some());
            world.let_through(A, Kind::Results);
        }
        assert!(reads.into_iter().all(|read| world.result(read) == [1; 16]));
    }
}

#[test]
fn large_answers_do_not_pile_up_behind_a_journal_that_has_stalled() {
    let mut world = World::with(|config| config.cluster_jobs_min = 1 << 14);
    world.run(A, "bloat", &["map"]);
    world.run(A, "read", &["map"]);
    world.hold(A, Kind::Append);
    let get = || Operation::Get { key: "map".into() };
    let reads = Vec::from_iter((0..3000).map(|_| world.submit_operation(A, get())));
    world.wait(50);
    let ran = world.count(crate::Counter::Finished) as usize;
    assert!(ran * VALUE_BYTES_MAX < 140 << 20, "{ran} answers wait");
    world.release(A, Kind::Append);
    world.wait(50);
    assert!(reads.into_iter().all(|it| matches!(world.answer(it), Some(Answer::Found(Some(_))))));
}

/// B holds 40 large values in each shard. A has fetched one like them, so it knows their size.
fn with_large_values(cache_bytes_max: usize) -> (World, [Vec<String>; 2]) {
    let mut world = World::with(|config| {
        (config.fetched_bytes_max, config.cache_bytes_max) = (1 << 20, cache_bytes_max)
    });
    let names = [0, 1].map(|shard| Vec::from_iter(names_in(Shard(shard)).take(40)));
    names.iter().flatten().for_each(|key| drop(world.run(B, "bloat", &[key])));
    world.run(C, "bloat", &["sample"]);
    world.replace(C, "other");
    world.wait(FAILOVER_MS);
    world.run(A, "read_query", &["sample"]);
    (world, names)
}

#[test]
fn jobs_that_wait_for_a_lost_group_are_bounded_and_hold_up_no_others_of_their_flow() {
    let (mut world, [lost, sound]) = with_large_values(1);
    world.replace(B, "fresh");
    world.wait(FAILOVER_MS);
    world.lost_shard = Some(Shard(0));
    let start = |it: usize| world.start(A, "read_query", &[&lost[it], &sound[it]]);
    let reads = Vec::from_iter((0..38).map(start));
    world.wait(3000);
    assert_eq!(world.run(A, "read_query", &[&sound[38]]), [1]);
    let kept = world.gauges(A).cached_bytes / (VALUE_BYTES_MAX * 5 / 4);
    assert!((24..=32).contains(&kept), "{kept} keep their values");
    world.lost_shard = None;
    world.wait(1000);
    assert!(reads.into_iter().all(|read| world.result(read) == [1, 1]));
}

#[test]
fn jobs_that_wait_for_a_paused_worker_hold_up_no_others_of_their_flow() {
    let (mut world, [held, _]) = with_large_values(1 << 30);
    world.pause(B);
    let reads = Vec::from_iter(held[..12].iter().map(|it| world.start(A, "read_query", &[it])));
    assert_ne!(world.count(crate::Counter::Queued), 0);
    world.wait(700);
    assert_eq!(world.run(A, "read_query", &["free"]), [0]);
    assert!(reads.into_iter().all(|read| world.answer(read).is_none()));
}

#[test]
fn nor_do_those_that_wait_for_a_group_that_is_not_yet_known_to_be_lost() {
    let (mut world, [lost, _]) = with_large_values(1 << 30);
    world.replace(B, "fresh");
    world.wait(FAILOVER_MS);
    world.run(A, "read_query", &[&lost[39]]);
    world.lost_shard = Some(Shard(0));
    for key in &lost[..12] {
        world.start(A, "read_query", &[key]);
    }
    let cached = world.start(A, "read_query", &[&lost[39]]);
    world.wait(700);
    assert_eq!(world.result(cached), [1]);
}
