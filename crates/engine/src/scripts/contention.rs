//! Workflows that want the same keys cost less each, the more of them there are.

use super::packet::Kind;
use super::world::World;
use super::{A, B, C};
use crate::Counter;

#[test]
fn a_backlog_that_fights_over_many_keys_ends_up_at_one_worker() {
    let mut world = World::new();
    let keys: Vec<String> = (0..31).map(|index| format!("key/{index}")).collect();
    for (index, key) in keys.iter().enumerate() {
        world.place([A, B, C][index % 3], key);
    }
    let add = |job: usize| {
        let wanted = [1, 2, 3, 4, 5, 6].map(|step| &*keys[(job + step * (job / 31 + 1)) % 31]);
        world.submit([A, B, C][job % 3], "add", &wanted, None)
    };
    let adds: Vec<_> = (0..900).map(add).collect();
    world.wait(100);
    adds.into_iter().for_each(|add| drop(world.result(add)));
    let handoffs = world.count(Counter::Handoffs);
    assert!(handoffs <= 6 * keys.len() as u64, "the keys made {handoffs} trips");
}

#[test]
fn a_workflow_that_chooses_between_two_keys_gathers_both_and_holds_nobody_back() {
    let mut world = World::new();
    world.place(A, "switch");
    world.hold(A, Kind::ClaimReply);
    let choose = world.start(A, "choose", &["switch"]);
    for count in [2, 3] {
        assert_eq!(world.run(A, "add", &["switch"]), [count]);
        let reply = world.intercept(A, Kind::ClaimReply);
        world.inject(reply);
    }
    assert_eq!(world.result(choose), [1]);
}

#[test]
fn a_run_finds_an_undeclared_key_among_those_of_its_part() {
    let mut world = World::new();
    ["switch", "switch/1"].into_iter().for_each(|key| world.place(A, key));
    let choose = world.submit(A, "choose", &["switch"], None);
    world.start(A, "add", &["switch", "switch/1"]);
    assert_eq!((world.result(choose), world.count(Counter::Reruns)), (vec![2], 0));
}

#[test]
fn the_asks_that_ride_on_a_grant_are_answered_even_if_the_grant_is_too_late() {
    let mut world = World::new();
    world.place(A, "x");
    world.hold(A, Kind::Results);
    world.start(A, "add", &["x"]);
    world.hold(B, Kind::Grant);
    let first = world.start(B, "add", &["x"]);
    world.wait(200);
    let second = world.start(C, "add", &["x"]);
    world.release(A, Kind::Results);
    // B's ask times out, and it finds its name in the record.
    world.wait(100);
    assert_eq!(world.result(first), [3]);
    world.release(B, Kind::Grant);
    assert_eq!(world.result(second), [4]);
}

#[test]
fn a_key_that_workers_queue_for_stays_though_it_has_hardly_been_used() {
    let mut world = World::new();
    world.place(A, "x");
    world.hold(A, Kind::Results);
    let adds = [A, B, C].map(|worker| world.start(worker, "add", &["x"]));
    world.release(A, Kind::Results);
    assert_eq!(adds.map(|add| world.result(add)[0]), [2, 3, 4]);
    assert_eq!(world.count(Counter::Handoffs), 0);
}

#[test]
fn so_does_a_key_that_was_only_read_until_writers_queued_for_it() {
    let mut world = World::new();
    world.place(A, "x");
    (0..500).for_each(|_| drop(world.run(A, "read", &["x"])));
    [B, C].into_iter().for_each(|worker| drop(world.run(worker, "read", &["x"])));
    [B, C].into_iter().for_each(|worker| world.hold(worker, Kind::Revoke));
    let adds = [A, B, C].map(|worker| world.start(worker, "add", &["x"]));
    [B, C].into_iter().for_each(|worker| world.release(worker, Kind::Revoke));
    adds.into_iter().for_each(|add| drop(world.result(add)));
    assert_eq!(world.count(Counter::Handoffs), 0);
}

#[test]
fn a_request_that_just_misses_a_key_goes_with_its_grant() {
    for mut world in World::both_ways() {
        world.place(A, "x");
        world.hold(A, Kind::Append);
        let adds = [B, C].map(|worker| world.start(worker, "add", &["x"]));
        world.release(A, Kind::Append);
        assert_eq!(adds.map(|add| world.result(add)[0]), [2, 3]);
        assert_eq!(world.count(Counter::LeaseRequestsRedirected), 0);
    }
}
