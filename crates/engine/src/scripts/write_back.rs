//! What reaches the journal and the records, how often, and what is left there.

use leaseflow_protocol::Key;
use leaseflow_protocol::limits::VALUE_BYTES_MAX;

use super::packet::Kind;
use super::world::World;
use super::{A, B, FAILOVER_MS};
use crate::Counter;

#[test]
fn a_large_value_is_journaled_once_in_an_entry_however_often_it_is_written() {
    let mut world = World::new();
    world.hold(A, Kind::AppendReply);
    (0..100).for_each(|_| _ = world.start(A, "bloat", &["large"]));
    world.release(A, Kind::AppendReply);
    assert_eq!(world.count(Counter::Finished), 100);
    assert!(world.largest_entry_bytes < 2 * VALUE_BYTES_MAX, "{}", world.largest_entry_bytes);
}

#[test]
fn a_key_that_is_often_written_is_written_back_once_in_an_interval() {
    let mut world = World::with(|config| config.call_keys_max = 1);
    for _ in 0..50 {
        (0..10).for_each(|_| drop(world.run(A, "add", &["hot"])));
        world.wait(10);
    }
    world.wait(50);
    assert_eq!(world.stored("hot"), 500);
    assert!(
        world.count(Counter::RecordsWrittenBack) <= 22,
        "{}",
        world.count(Counter::RecordsWrittenBack)
    );
}

#[test]
fn a_write_back_that_overtakes_an_older_one_lets_nothing_be_trimmed() {
    let mut world = World::with(|config| config.call_keys_max = 1);
    world.hold(A, Kind::WriteBack);
    world.run(A, "add", &["older"]);
    let _lost = world.intercept(A, Kind::WriteBack);
    world.release(A, Kind::WriteBack);
    (0..10).for_each(|number| drop(world.run(A, "add", &[&number.to_string()])));
    world.wait(1500);
    world.pause(A);
    world.wait(FAILOVER_MS);
    assert_eq!(world.run(B, "read", &["older"]), [1]);
}

#[test]
fn a_key_that_was_only_read_or_never_used_leaves_no_record() {
    let mut world = World::new();
    world.place(B, "stuck");
    world.pause(B);
    world.run(A, "read", &["absent"]);
    let stuck = world.submit(A, "add", &["stuck", "unused"], Some("id"));
    world.settle();
    world.abandon(A, stuck);
    world.wait(100);
    for key in [Key::user("absent"), Key::user("unused"), Key::id("id")] {
        assert!(world.record(key).is_vacant());
    }
}

#[test]
fn nor_does_one_that_was_deleted() {
    let mut world = World::new();
    world.place(A, "queue/0");
    assert_eq!(world.run(A, "pop", &["queue"]), [1]);
    world.wait(100);
    assert!(world.record(Key::user("queue/0")).is_vacant());
}

#[test]
fn a_key_that_waits_for_its_interval_is_not_trimmed_meanwhile() {
    let mut world =
        World::with(|config| (config.call_keys_max, config.write_back_delay_ms_max) = (1, 10_000));
    (0..20).for_each(|_| drop(world.run(A, "add", &["hot"])));
    world.run(A, "add", &["cold"]);
    world.wait(1500);
    assert!(world.stored("hot") < 20);
    world.pause(A);
    world.wait(FAILOVER_MS);
    assert_eq!(world.run(B, "read", &["hot"]), [20]);
}

#[test]
fn a_trickle_is_written_back_in_few_calls_and_a_stream_without_delay() {
    let mut world = World::with(|config| config.write_back_delay_ms_max = 500);
    world.hold(A, Kind::WriteBack);
    for number in 0..100 {
        world.run(A, "add", &[&format!("trickle/{number}")]);
        world.wait(10);
    }
    assert!(world.intercept_all(A, Kind::WriteBack).len() <= 4, "two for each shard");
    (0..1000).for_each(|number| drop(world.run(B, "add", &[&format!("stream/{number}")])));
    assert_eq!(world.stored("stream/500"), 1);
}
