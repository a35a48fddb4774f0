//! A counter that is split behaves as one number.

use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::Counter;

fn add_everywhere(world: &mut World) {
    for worker in [A, B, C] {
        world.run(worker, "count", &["budget"]);
    }
}

/// Every worker has added 10,000 a hundred times, which has split the counter.
fn with_three_million() -> World {
    let mut world = World::new();
    for _ in 0..100 {
        add_everywhere(&mut world);
        world.wait(10);
    }
    world
}

#[test]
fn a_worker_adds_to_a_hot_counter_without_anyone_else() {
    let mut world = with_three_million();
    let messages = world.count(Counter::PeerMessages) + world.count(Counter::Reruns);
    add_everywhere(&mut world);
    assert_eq!(world.count(Counter::PeerMessages) + world.count(Counter::Reruns), messages);
    assert_eq!(world.run(B, "read", &["budget"]), [3_030_000]);
}

#[test]
fn that_holds_when_the_counter_is_not_declared() {
    let mut world = with_three_million();
    let messages = world.count(Counter::PeerMessages);
    for worker in [A, B, C] {
        world.run(worker, "count_undeclared", &["budget"]);
    }
    assert_eq!(world.count(Counter::PeerMessages), messages);
    assert_eq!(world.run(B, "read", &["budget"]), [3_030_000]);
}

#[test]
fn a_dead_workers_portion_is_not_lost() {
    let mut world = with_three_million();
    world.pause(C);
    let read = world.start(A, "read", &["budget"]);
    world.wait(FAILOVER_MS);
    assert_eq!(world.result(read), [3_000_000]);
}

#[test]
fn a_budget_is_spent_exactly_and_mostly_where_the_work_is() {
    let mut world = with_three_million();
    assert_eq!(world.run(A, "add", &["budget"]), [3_000_001]);
    let mut taken = Vec::new();
    for round in 0..10_010 {
        taken.extend([A, B, C].map(|worker| world.run(worker, "take", &["budget"])[0]));
        world.wait(if round % 10 == 0 { 10 } else { 0 });
    }
    assert!(taken[..30_000].iter().all(|taken| *taken == 100));
    assert_eq!(taken[30_000..30_003], [1, 0, 0]);
    assert!(world.count(Counter::Forwards) < 3000);
}
