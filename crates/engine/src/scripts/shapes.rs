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
