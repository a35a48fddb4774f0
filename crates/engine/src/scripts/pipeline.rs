//! A hot key's next part is at its executor before the last comes back.

use super::packet::Kind;
use super::world::World;
use super::{A, B};
use crate::{Counter, Ticket};

/// One job on x is at an executor, and eight more are in a second part behind it.
fn with_two_parts_out() -> (World, Vec<Ticket>) {
    let mut world = World::new();
    ["x", "y"].into_iter().for_each(|key| world.place(A, key));
    world.hold(A, Kind::Results);
    let adds = (0..9).map(|_| world.start(A, "add", &["x"])).collect();
    assert_eq!(world.count(Counter::PartsPipelined), 1);
    (world, adds)
}

fn counts(world: &World, adds: &[Ticket]) -> Vec<u64> {
    adds.iter().map(|add| world.result(*add)[0]).collect()
}

#[test]
fn the_second_part_sees_the_writes_of_the_first() {
    let (mut world, adds) = with_two_parts_out();
    world.release(A, Kind::Results);
    assert_eq!(counts(&world, &adds), Vec::from_iter(2..=10));
}

#[test]
fn results_that_overtake_those_before_them_wait() {
    let (mut world, adds) = with_two_parts_out();
    let [first, second] = [(); 2].map(|()| world.intercept(A, Kind::Results));
    world.inject(second);
    assert_eq!(world.answer(adds[8]), None);
    world.inject(first);
    world.release(A, Kind::Results);
    assert_eq!(world.run(B, "read", &["x"]), [10]);
}

#[test]
fn other_work_does_not_queue_in_front_of_the_chain_or_behind_it() {
    let (mut world, _) = with_two_parts_out();
    let chain = world.intercept_all(A, Kind::Results);
    let other = world.start(A, "add", &["y"]);
    world.wait(10);
    world.release(A, Kind::Results);
    assert_eq!((chain.len(), world.result(other)), (2, vec![2]));
}

#[test]
fn a_chain_with_no_end_lets_its_key_go_to_an_older_workflow() {
    let mut world = World::with(|config| config.hot_keys_max = 0);
    world.place(A, "x");
    world.hold(A, Kind::Results);
    (0..9).for_each(|_| _ = world.start(A, "add", &["x"]));
    let elsewhere = world.start(B, "add", &["x"]);
    for _ in 0..2 {
        (0..9).for_each(|_| _ = world.start(A, "add", &["x"]));
        let oldest = world.intercept(A, Kind::Results);
        world.inject(oldest);
    }
    assert_eq!(world.result(elsewhere), [11]);
}

#[test]
fn two_chains_on_one_executor_part_ways_when_another_is_idle() {
    let mut world = World::with(|config| config.batch_jobs_max = 16);
    ["x", "y"].into_iter().for_each(|key| world.place(A, key));
    world.hold(A, Kind::Results);
    world.start(A, "add", &["x", "y"]);
    (0..100).for_each(|number| _ = world.submit(A, "add", &[["x", "y"][number % 2]], None));
    world.settle();
    world.let_through(A, Kind::Results);
    assert!(world.intercept_all(A, Kind::Results).len() > 2, "one executor has two parts at most");
}

#[test]
fn long_backlogs_behind_two_keys_run_in_order_and_once_each() {
    // An executor that is idle has the whole backlog looked at.
    let mut world = World::with(|config| {
        (config.executors, config.batch_jobs_max, config.hot_keys_max) = (3, 16, 0)
    });
    ["x", "y"].into_iter().for_each(|key| world.place(A, key));
    world.hold(A, Kind::Results);
    let mut adds = [Vec::new(), Vec::new()];
    for number in 0..600 {
        adds[number % 2].push(world.start(A, "add", &[["x", "y"][number % 2]]));
        if number % 100 == 99 {
            world.let_through(A, Kind::Results);
        }
    }
    // No time passes, so no tick can find a job that was forgotten.
    world.release(A, Kind::Results);
    adds.iter().for_each(|adds| assert_eq!(counts(&world, adds), Vec::from_iter(2..=301)));
}
