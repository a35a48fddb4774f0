//! A large result that waits outside a full journal is seen by nobody, and commits whole or not at all.

use leaseflow_protocol::request::Answer;

use super::packet::Kind;
use super::world::World;
use super::{A, B, FAILOVER_MS};
use crate::config::TICK_MS;
use crate::{Counter, Ticket};

const KEYS: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];
/// By then a request has too little of its time left.
const TOO_LATE_MS: u64 = 8000;

/// Each key holds 2. A job has set them to 1, and its result will come back to a full journal.
fn with_a_large_part_out(mut world: World, id: Option<&str>) -> (World, Ticket) {
    (0..2).for_each(|_| drop(world.run(A, "add", &KEYS)));
    world.hold(A, Kind::Results);
    let others: Vec<_> = (0..32).map(|index| index.to_string()).collect();
    world.start(A, "bloat", &Vec::from_iter(others.iter().map(String::as_str)));
    world.wait(TICK_MS);
    let large = world.submit(A, "bloat", &KEYS, id);
    world.wait(TICK_MS);
    (world, large)
}

fn patient_world() -> World {
    World::with(|config| config.profile.lease_timeout_ms = 60_000)
}

fn fill_the_journal(world: &mut World) {
    world.hold(A, Kind::Append);
    world.release(A, Kind::Results);
}

#[test]
fn one_that_is_thrown_away_leaves_its_keys_and_its_id_as_they_were() {
    let (mut world, large) = with_a_large_part_out(patient_world(), Some("id"));
    fill_the_journal(&mut world);
    world.wait(TOO_LATE_MS / 4);
    let reads = [A, B].map(|worker| world.start(worker, "read", &KEYS));
    world.wait(TOO_LATE_MS / 4);
    assert!(world.answer(large).is_some_and(Answer::is_overloaded));
    world.release(A, Kind::Append);
    assert_eq!(reads.map(|read| world.result(read)), [[2; 8]; 2]);
    let retry = world.submit(B, "bloat", &KEYS, Some("id"));
    world.settle();
    assert!(matches!(world.answer(retry), Some(Answer::Decided { replayed: false, .. })));
}

#[test]
fn one_whose_writes_a_later_part_has_taken_is_not_thrown_away() {
    let (mut world, large) = with_a_large_part_out(patient_world(), None);
    let adds: Vec<_> = (0..8).map(|_| world.start(A, "add", &["a"])).collect();
    assert_eq!(world.count(Counter::PartsPipelined), 1);
    fill_the_journal(&mut world);
    world.wait(TOO_LATE_MS);
    world.release(A, Kind::Append);
    assert_eq!((world.result(large), world.result(adds[7])), (vec![1; 8], vec![9]));
}

#[test]
fn a_deploy_waits_for_one_and_goes_on_whichever_way_it_ends() {
    for (wait_ms, count) in [(0, 1), (TOO_LATE_MS, 2)] {
        let mut world = patient_world();
        world.deploy(None);
        let (mut world, _) = with_a_large_part_out(world, None);
        fill_the_journal(&mut world);
        world.deploy(None);
        world.wait(wait_ms);
        if wait_ms == 0 {
            // All that was ahead of it becomes durable.
            world.let_through(A, Kind::Append);
            world.wait(1000);
        }
        assert!(world.is_deploying(), "the old code's write may still commit");
        world.release(A, Kind::Append);
        world.wait(1000);
        assert!(!world.is_deploying());
        assert_eq!(world.run(B, "read", &KEYS), [count; 8]);
    }
}

#[test]
fn one_whose_tenure_is_fenced_is_refused_and_has_no_effects() {
    let (mut world, large) = with_a_large_part_out(World::new(), None);
    fill_the_journal(&mut world);
    world.wait(2 * FAILOVER_MS);
    assert!(matches!(world.answer(large), Some(Answer::Refused(_))));
    world.release(A, Kind::Append);
    world.wait(FAILOVER_MS);
    assert_eq!(world.run(B, "read", &KEYS), [2; 8]);
}
