//! What reaches the journal and the records, how often, and what is left there.

use std::collections::VecDeque;

use leaseflow_protocol::Key;
use leaseflow_protocol::limits::VALUE_BYTES_MAX;
use leaseflow_protocol::request::{Answer, Code};
use leaseflow_protocol::store::Shard;

use super::lost_shard::names_in;
use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::{Counter, Ticket};

#[test]
fn a_large_value_is_journaled_once_in_an_entry_however_often_it_is_written() {
    let mut world = World::new();
    world.hold(A, Kind::AppendReply);
    (0..100).for_each(|_| _ = world.start(A, "bloat", &["large"]));
    world.release(A, Kind::AppendReply);
    assert_eq!(world.count(Counter::Finished), 100);
    assert!(world.largest_entry_bytes < 2 * VALUE_BYTES_MAX, "{}", world.largest_entry_bytes);
}

const JOURNAL_BYTES_MAX: usize = 4 << 20;

/// Starts 100 writes of 1 MiB at A before any has run, while no write-back gets through.
fn burst_of_large_writes() -> (World, [Ticket; 100]) {
    let mut world = World::with(|config| config.journal_bytes_max = JOURNAL_BYTES_MAX);
    world.hold(A, Kind::WriteBack);
    let burst = std::array::from_fn(|key| world.submit(A, "flood", &[&key.to_string()], None));
    (world, burst)
}

#[test]
fn a_burst_of_large_writes_waits_for_the_write_back_and_then_commits() {
    let (mut world, burst) = burst_of_large_writes();
    for _ in 0..40 {
        world.wait(100);
        let bytes = world.gauges(A).journal_bytes;
        assert!(bytes < 5 * JOURNAL_BYTES_MAX, "{bytes}");
        world.let_through(A, Kind::WriteBack);
    }
    assert!(burst.iter().all(|write| world.result(*write) == [1]));
}

#[test]
fn a_burst_of_large_writes_is_turned_away_once_its_groups_are_stuck() {
    let (mut world, burst) = burst_of_large_writes();
    world.wait(6000);
    let bytes = world.gauges(A).journal_bytes;
    assert!(bytes < 10 * JOURNAL_BYTES_MAX, "{bytes}");
    world.release(A, Kind::WriteBack);
    world.wait(500);
    for (key, write) in burst.into_iter().enumerate() {
        let is_refused = matches!(
            world.answer(write),
            Some(Answer::Refused(why)) if why.code == Code::Unavailable
        );
        assert!(is_refused || world.result(write) == [1]);
        assert_eq!(world.stored(&key.to_string()), u64::from(!is_refused));
    }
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
    trickle_and_stream(4000, |_| {});
    // A shorter stream fills only smaller calls.
    trickle_and_stream(1000, |config| config.call_keys_max = 128);
}

fn trickle_and_stream(streamed: usize, adjust: fn(&mut crate::Config)) {
    let mut world = World::with(|config| {
        config.write_back_delay_ms_max = 500;
        adjust(config);
    });
    world.hold(A, Kind::WriteBack);
    for number in 0..100 {
        world.run(A, "add", &[&format!("trickle/{number}")]);
        world.wait(10);
    }
    assert!(world.intercept_all(A, Kind::WriteBack).len() <= 4, "two for each shard");
    (0..streamed).for_each(|number| drop(world.run(B, "add", &[&format!("stream/{number}")])));
    assert_eq!(world.stored(&format!("stream/{}", streamed / 2)), 1);
}

/// The store takes four calls a second, in the order that they came, and is offered five times that.
#[test]
fn an_overload_leaves_the_records_only_a_few_seconds_behind_and_keeps_them_busy() {
    let (mut world, mut queue, mut idle_turns) = (World::new(), VecDeque::new(), 0);
    world.hold(A, Kind::WriteBack);
    let mut take_turn = |world: &mut World| {
        world.wait(250);
        queue.extend(world.intercept_all(A, Kind::WriteBack));
        queue.pop_front().map(|call| world.inject(call)).is_some()
    };
    for turn in 0..24 {
        for number in 0..(5 << 20) / VALUE_BYTES_MAX {
            let ticket = world.start(A, "bloat", &[&format!("{turn}/{number}")]);
            if world.answer(ticket).is_none() {
                world.abandon(A, ticket);
            }
        }
        idle_turns += usize::from(!take_turn(&mut world));
    }
    let turns_left = (0..).take_while(|_| take_turn(&mut world)).count();
    assert!(turns_left <= 16 && idle_turns == 0, "{turns_left} left, and {idle_turns} idle");
}

#[test]
fn a_group_that_is_behind_with_its_write_backs_holds_up_only_the_jobs_that_would_add_to_them() {
    let mut world = World::new();
    let (mut slow, mut sound) = (names_in(Shard(0)), names_in(Shard(1)));
    let (hot, cold) = (slow.next().unwrap(), slow.next().unwrap());
    (0..40).for_each(|_| drop(world.run(A, "add", &[&hot])));
    world.place(A, &cold);
    (world.lost_shard, world.lost_shard_grants) = (Some(Shard(0)), true);
    let mut writes = Vec::from_iter(slow.take(100).map(|key| world.start(A, "bloat", &[&key])));
    world.wait(1000);
    assert!(world.gauges(A).journal_bytes < 4 << 20, "{}", world.gauges(A).journal_bytes);
    writes.push(world.start(A, "bloat", &[&cold]));
    assert_eq!(world.answer(writes[100]), None);
    assert_eq!(world.run(A, "add", &[&sound.next().unwrap(), &hot]), [1, 41]);
    world.lost_shard = None;
    world.wait(200);
    writes.into_iter().for_each(|write| assert_eq!(world.result(write), [1]));
}

#[test]
fn a_recovery_has_several_write_backs_on_their_way_to_each_group() {
    let mut world = World::new();
    [A, B, C].into_iter().for_each(|worker| world.hold(worker, Kind::WriteBack));
    let keys = Vec::from_iter((0..6000).map(|number| number.to_string()));
    for some in keys.chunks(50) {
        world.run(A, "add", &Vec::from_iter(some.iter().map(String::as_str)));
    }
    world.pause(A);
    world.wait(FAILOVER_MS);
    let calls = [B, C].map(|worker| world.intercept_all(worker, Kind::WriteBack));
    let calls = calls.into_iter().max_by_key(Vec::len).unwrap();
    assert_eq!(calls.len(), 6);
    calls.into_iter().rev().for_each(|call| world.inject(call));
    world.wait(500);
    assert_eq!(world.run(B, "read", &["0", "5999"]), [1, 1]);
}
