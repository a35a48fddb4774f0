//! A counter that is split behaves as one number.

use leaseflow_protocol::Key;
use leaseflow_protocol::request::Answer;

use super::imports::PAST_TIMEOUT_MS;
use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::{Counter, Split};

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
fn a_batch_that_goes_on_to_gather_escrows_must_be_confirmed_again() {
    let mut world = with_three_million();
    let home = world.holder("budget").unwrap();
    let nonce = world.hold_import(home, "budget");
    world.hold(home, Kind::Results);
    let confirmation = world.confirm(home, nonce);
    // The import is killed, and then this is acknowledged from an escrow.
    world.run((home + 1) % 3, "count", &["budget"]);
    world.release(home, Kind::Results);
    assert!(matches!(world.answer(confirmation), Some(Answer::Held(again)) if *again != nonce));
    // A copy of the first confirmation does not do for the second.
    world.confirm(home, nonce);
    world.wait(PAST_TIMEOUT_MS);
    assert_eq!(world.run(home, "read", &["budget"]), [3_010_000]);
}

#[test]
fn a_counter_stays_at_home_while_it_is_split_and_serves_those_with_no_escrow() {
    let mut world = World::new();
    for _ in 0..100 {
        [A, B].into_iter().for_each(|worker| drop(world.run(worker, "count", &["budget"])));
        world.wait(10);
    }
    assert_eq!((world.count(Counter::Splits), world.count(Counter::Escrows)), (1, 1));
    let (home, token) = (world.holder("budget"), world.record(Key::user("budget")).token);
    let forwards = world.count(Counter::Forwards);
    for _ in 0..100 {
        world.run(C, "count", &["budget"]);
        world.wait(10);
    }
    assert_eq!(world.count(Counter::Escrows), 2);
    assert!((1..50).contains(&(world.count(Counter::Forwards) - forwards)));
    assert_eq!((world.holder("budget"), world.record(Key::user("budget")).token), (home, token));
    assert_eq!(world.run(C, "read", &["budget"]), [3_000_000]);
}

#[test]
fn clients_are_sent_to_a_hot_keys_home_unless_it_is_a_counter() {
    for (workflow, is_advised) in [("add", true), ("count", false)] {
        let mut world = World::new();
        for round in 0..300 {
            // The third worker's uses are too few for an escrow, so it always forwards them.
            let workers = [A, B, C].into_iter().take(if round % 30 == 29 { 3 } else { 2 });
            workers.for_each(|worker| drop(world.run(worker, workflow, &["budget"])));
            world.wait(10);
        }
        assert!(world.count(Counter::Forwards) >= 10);
        assert_eq!(world.advice_count > 0, is_advised);
    }
}

#[test]
fn a_counter_that_is_often_read_is_not_split_again() {
    let mut world = with_three_million();
    for round in 1..=1000 {
        add_everywhere(&mut world);
        assert_eq!(world.run(B, "read", &["budget"]), [3_000_000 + 30_000 * round]);
        world.wait(10);
    }
    assert_eq!(world.count(Counter::Splits), 1);
}

#[test]
fn a_dead_workers_escrow_is_not_lost() {
    for (dead, reader) in [(A, B), (B, C), (C, A)] {
        let mut world = with_three_million();
        let escrows = (world.count(Counter::Escrows), world.count(Counter::Merges));
        assert_eq!(escrows, (2, 0), "one worker has the pool, and each of the others an escrow");
        let is_home = world.holder("budget") == Some(dead);
        world.pause(dead);
        // A request that is forwarded to a worker that then dies needs an id to be run again.
        let named = is_home.then(|| world.submit(reader, "read", &["budget"], Some("id")));
        let plain = world.start(reader, "read", &["budget"]);
        world.wait(FAILOVER_MS);
        assert_eq!(world.result(named.unwrap_or(plain)), [3_000_000]);
        assert_eq!(matches!(world.answer(plain), Some(Answer::Unknown(_))), is_home);
        assert_eq!(world.run(reader, "read", &["budget"]), [3_000_000]);
    }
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

#[test]
fn the_escrows_of_workers_that_have_gone_are_folded_back() {
    let mut world = World::new();
    for generation in 0..8 {
        world.replace(C, &format!("pod-{generation}"));
        for _ in 0..100 {
            [A, A, B, C].into_iter().for_each(|it| drop(world.run(it, "count", &["budget"])));
            world.wait(10);
        }
    }
    assert!(world.count(Counter::Escrows) > 8 && world.count(Counter::Merges) == 0);
    let split = Split::of_counter(&world.record(Key::user("budget")).value.unwrap()).unwrap();
    assert!(split.owners.len() <= 3, "{split:?}");
    assert_eq!(world.run(A, "read", &["budget"]), [32_000_000]);
}

#[test]
fn a_read_of_many_counters_finds_all_their_escrows_together() {
    let names: Vec<String> = (0..20).map(|number| format!("fees:{number}")).collect();
    let (names, mut world) = (Vec::from_iter(names.iter().map(String::as_str)), World::new());
    for _ in 0..100 {
        [A, B, C].into_iter().for_each(|worker| drop(world.run(worker, "count", &names)));
        world.wait(10);
    }
    let reruns = world.count(Counter::Reruns);
    assert_eq!(world.run(A, "read", &names), [3_000_000; 20]);
    assert_eq!(world.count(Counter::Merges), 20);
    assert_eq!(world.count(Counter::Reruns) - reruns, 2);
}

#[test]
fn a_split_counter_is_reported_as_hot_wherever_it_is_counted() {
    let mut world = with_three_million();
    let home = world.holder("budget").unwrap();
    let others = [(home + 1) % 3, (home + 2) % 3];
    for _ in 0..100 {
        others.into_iter().for_each(|worker| drop(world.run(worker, "count", &["budget"])));
        world.wait(10);
    }
    for worker in others {
        assert_eq!(world.hot_keys_reported_by(worker, 5), [Key::user("budget")]);
    }
}
