//! Where work runs when its values are large, or when it has several hot keys.

use super::packet::Kind;
use super::world::World;
use super::{A, B, C};
use crate::Counter;

#[test]
fn work_goes_to_a_large_value_which_is_not_journaled_again() {
    let mut world = World::new();
    world.place(A, "x");
    world.run(A, "bloat", &["x"]);
    let bytes = world.count(Counter::AppendBytes);
    for worker in [B, C, A, C] {
        world.wait(15_000);
        assert_eq!(world.run(worker, "read", &["x"]), [1]);
    }
    assert!(world.count(Counter::AppendBytes) - bytes < 1000);
}

#[test]
fn a_large_value_is_kept_though_others_in_its_role_wander() {
    let mut world = World::new();
    for worker in [A, B, A, B] {
        (0..100).for_each(|number| drop(world.run(worker, "add", &[&number.to_string()])));
        (0..100).for_each(|number| drop(world.run(worker, "read", &[&number.to_string()])));
        world.wait(100);
    }
    world.run(C, "bloat", &["x"]);
    world.pause(C);
    world.wait(super::FAILOVER_MS);
    world.run(A, "read", &["x"]);
    world.wait(1000);
    assert_eq!(world.holder("x"), Some(A));
}

/// A's executors are slow, and the others have nothing to do.
fn sheds_of(pair: impl Fn(usize) -> [usize; 2]) -> u64 {
    let mut world = World::new();
    for round in 0..250 {
        world.hold(A, Kind::Results);
        for number in 8 * round..8 * round + 8 {
            let [one, other] = pair(number).map(|key| key.to_string());
            world.start(A, "add", &[&one, &other]);
        }
        world.wait(20);
        world.release(A, Kind::Results);
    }
    world.count(Counter::Sheds)
}

#[test]
fn a_busy_worker_sheds_keys_that_go_together_but_none_that_all_the_rest_need() {
    assert!(sheds_of(|number| [number % 4, 4 + number % 12]) > 0);
    assert_eq!(sheds_of(|number| [number % 4, 4 + number % 13]), 0);
}

#[test]
fn a_job_that_has_gathered_many_keys_borrows_a_lukewarm_one_and_a_small_job_goes_to_it() {
    for (key_count, forwards) in [(64, 0), (4, 1)] {
        let mut world = World::new();
        (0..20).for_each(|_| drop(world.run(A, "add", &["0"])));
        let names: Vec<_> = (0..key_count).map(|number| number.to_string()).collect();
        let keys: Vec<_> = names.iter().map(String::as_str).collect();
        assert_eq!(world.run(B, "read", &keys)[0], 20);
        assert_eq!(world.count(Counter::Forwards), forwards);
    }
}

#[test]
fn jobs_that_always_find_a_hot_key_elsewhere_go_there_before_they_run_until_its_home_dies() {
    let mut world = World::with_hot_keys_staying();
    (0..200).for_each(|_| drop(world.run(A, "add", &["hot"])));
    let mut is_run_at_its_entry = || {
        world.hold(B, Kind::Results);
        let ticket = world.start(B, "add_existing_undeclared", &["hot"]);
        let is_held_up = world.answer(ticket).is_none();
        world.release(B, Kind::Results);
        is_held_up
    };
    let runs = [(); 20].map(|()| is_run_at_its_entry());
    assert_eq!((runs[2], runs[19]), (true, false));
    world.pause(A);
    world.wait(super::FAILOVER_MS);
    assert_eq!(world.run(B, "add_existing_undeclared", &["hot"]), [221]);
}

#[test]
fn a_workflow_whose_jobs_all_find_a_hot_key_is_not_limited_once_a_flood_is_over() {
    let mut world = World::with(|config| (config.batch_jobs_max, config.flow_jobs_min) = (4, 4));
    world.hold(A, Kind::Results);
    for tick in 0..100 {
        for number in 0..32 {
            world.submit(A, "add_existing_undeclared", &[&format!("{tick}/{number}")], None);
        }
        world.wait(10);
        world.let_through(A, Kind::Results);
    }
    assert!(world.count(Counter::Overloaded) > 0);
    world.release(A, Kind::Results);
    (0..20).for_each(|_| drop(world.run(A, "add", &["hot"])));
    for _ in 0..300 {
        world.run(A, "add_existing_undeclared", &["hot"]);
        world.wait(10);
    }
    let refused = world.count(Counter::Overloaded);
    (0..256).for_each(|_| _ = world.submit(A, "add_existing_undeclared", &["hot"], None));
    world.settle();
    assert_eq!(world.count(Counter::Overloaded), refused);
}
