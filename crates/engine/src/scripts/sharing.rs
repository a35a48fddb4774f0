//! Read leases never let a committed workflow see an old value.

use leaseflow_protocol::Key;
use leaseflow_protocol::request::Answer;

use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::peers::Message;
use crate::placement::{Notice, Weight};
use crate::{Counter, Ticket};

/// A holds the tariff, and has read it often enough to share it with whoever asks.
fn with_a_read_mostly_key() -> World {
    let mut world = World::new();
    world.place(A, "tariff");
    for _ in 0..200 {
        world.run(A, "read", &["tariff"]);
    }
    world
}

#[test]
fn a_sharer_reads_without_the_holder_until_a_write_revocations_it() {
    let mut world = with_a_read_mostly_key();
    assert_eq!(world.run(B, "read", &["tariff"]), [1]);
    world.pause(A);
    assert_eq!(world.run(B, "read", &["tariff"]), [1]);
    world.resume(A);
    assert_eq!(world.run(A, "add", &["tariff"]), [2]);
    assert_eq!(world.run(B, "read", &["tariff"]), [2]);
    assert_eq!(world.count(Counter::Handoffs), 0);
}

#[test]
fn a_key_is_shared_again_after_a_write_though_its_holder_never_reads_it() {
    let mut world = with_a_read_mostly_key();
    assert_eq!([B, C].map(|worker| world.run(worker, "read", &["tariff"])), [[1], [1]]);
    world.wait(30_000);
    world.run(B, "add", &["tariff"]);
    let handoffs = world.count(Counter::Handoffs);
    for worker in [C, B, C, B] {
        assert_eq!(world.run(worker, "read", &["tariff"]), [2]);
    }
    assert_eq!(world.count(Counter::Handoffs), handoffs);
}

#[test]
fn asking_again_for_a_read_lease_adds_nothing_to_a_journal_that_is_behind() {
    let mut world = with_a_read_mostly_key();
    world.wait(1000);
    world.hold(A, Kind::Append);
    let read = world.start(B, "read", &["tariff"]);
    let journal_bytes = world.gauges(A).journal_bytes;
    world.wait(1000);
    assert!(world.count(Counter::ReadLeases) > 1 && world.answer(read).is_none());
    assert_eq!(world.gauges(A).journal_bytes, journal_bytes);
    world.release(A, Kind::Append);
    assert_eq!(world.result(read), [1]);
}

/// B has asked for a read lease several times, and A's journal has yet to take the first.
fn with_a_repeated_request() -> (World, Ticket) {
    let mut world = with_a_read_mostly_key();
    world.hold(A, Kind::Append);
    let read = world.start(B, "read", &["tariff"]);
    world.wait(1000);
    assert!(world.count(Counter::ReadLeases) > 1 && world.answer(read).is_none());
    (world, read)
}

#[test]
fn a_repeated_read_lease_that_comes_after_its_revocation_is_not_used() {
    let (mut world, read) = with_a_repeated_request();
    world.hold(B, Kind::ReadLease);
    world.release(A, Kind::Append);
    assert_eq!(world.run(A, "add", &["tariff"]), [2]);
    world.release(B, Kind::ReadLease);
    assert_eq!([world.result(read), world.run(B, "read", &["tariff"])], [[2], [2]]);
}

#[test]
fn a_repeated_read_lease_dies_with_a_holder_that_never_journaled_it() {
    let (mut world, read) = with_a_repeated_request();
    world.pause(A);
    world.wait(FAILOVER_MS);
    assert_eq!(world.result(read), [1]);
    assert_eq!(world.run(C, "add", &["tariff"]), [2]);
    world.resume(A);
    world.release(A, Kind::Append);
    assert_eq!(world.run(B, "read", &["tariff"]), [2]);
}

#[test]
fn a_read_lease_is_given_again_if_every_repeat_of_it_is_lost() {
    let (mut world, read) = with_a_repeated_request();
    world.hold(B, Kind::ReadLease);
    world.release(A, Kind::Append);
    assert!(world.intercept_all(B, Kind::ReadLease).len() > 1);
    world.release(B, Kind::ReadLease);
    world.wait(1000);
    assert_eq!(world.result(read), [1]);
}

#[test]
fn a_write_waits_until_a_silent_sharer_is_retired() {
    let mut world = with_a_read_mostly_key();
    world.run(B, "read", &["tariff"]);
    world.pause(B);
    let write = world.start(A, "add", &["tariff"]);
    world.wait(1000);
    assert_eq!(world.answer(write), None);
    world.wait(FAILOVER_MS);
    assert_eq!(world.result(write), [2]);
    let stale = world.submit(B, "read", &["tariff"], None);
    world.resume(B);
    world.settle();
    assert!(matches!(world.answer(stale), Some(Answer::Unknown(_))));
}

#[test]
fn an_expiry_on_a_sharer_is_not_enough_until_its_journal_is_sealed() {
    let mut world = with_a_read_mostly_key();
    world.run(B, "read", &["tariff"]);
    world.pause(B);
    [A, C].into_iter().for_each(|worker| world.hold(worker, Kind::Seal));
    let write = world.start(A, "add", &["tariff"]);
    world.wait(FAILOVER_MS);
    assert_eq!(world.answer(write), None);
    world.release(A, Kind::Seal);
    world.wait(500);
    assert_eq!(world.result(write), [2]);
}

#[test]
fn a_dead_sharer_does_not_make_a_write_wait_for_another_shard() {
    let mut world = with_a_read_mostly_key();
    world.run(B, "read", &["tariff"]);
    let own = world.layout().shard_of(&Key::user("tariff"));
    let other = world.layout().shards().find(|shard| *shard != own);
    world.lost_shard = other;
    world.pause(B);
    world.wait(FAILOVER_MS);
    let write = world.start(A, "add", &["tariff"]);
    world.wait(2000);
    assert_eq!(world.result(write), [2]);
    let stale = world.submit(B, "read", &["tariff"], None);
    world.resume(B);
    world.settle();
    assert!(matches!(world.answer(stale), Some(Answer::Unknown(_))));
}

#[test]
fn a_late_answer_to_one_revocation_does_not_end_the_next() {
    let mut world = with_a_read_mostly_key();
    world.run(B, "read", &["tariff"]);
    world.hold(A, Kind::Released);
    world.start(A, "add", &["tariff"]);
    let released = world.intercept(A, Kind::Released);
    world.inject(released.clone());
    world.release(A, Kind::Released);

    assert_eq!(world.run(B, "read", &["tariff"]), [2]);
    world.hold(B, Kind::Revoke);
    let write = world.start(A, "add", &["tariff"]);
    world.inject(released);
    assert_eq!(world.answer(write), None);
    world.release(B, Kind::Revoke);
    assert_eq!(world.result(write), [3]);
}

#[test]
fn a_read_lease_that_its_revocation_overtook_is_not_used() {
    let mut world = with_a_read_mostly_key();
    world.hold(B, Kind::ReadLease);
    world.start(B, "read", &["tariff"]);
    assert_eq!(world.run(A, "add", &["tariff"]), [2]);
    world.release(B, Kind::ReadLease);
    assert_eq!(world.run(B, "read", &["tariff"]), [2]);
}

#[test]
fn a_revocation_waits_behind_the_read_lease_so_that_the_reader_has_its_turn() {
    let mut world = with_a_read_mostly_key();
    world.hold(A, Kind::Append);
    let read = world.start(B, "read", &["tariff"]);
    let write = world.start(A, "add", &["tariff"]);
    world.release(A, Kind::Append);
    assert_eq!([read, write].map(|ticket| world.result(ticket)), [[1], [2]]);
}

#[test]
fn whoever_succeeds_a_dead_holder_revocations_its_sharers() {
    let mut world = with_a_read_mostly_key();
    world.run(B, "read", &["tariff"]);
    world.pause(A);
    world.wait(FAILOVER_MS);
    assert_eq!(world.run(C, "add", &["tariff"]), [2]);
    assert_eq!(world.run(B, "read", &["tariff"]), [2]);
}

#[test]
fn a_sharer_of_a_hot_key_goes_on_working_when_its_home_dies() {
    let mut world = with_a_read_mostly_key();
    world.hold(B, Kind::ReadLease);
    world.start(B, "read", &["tariff"]);
    let read_lease = world.intercept(B, Kind::ReadLease);
    world.inject(read_lease.clone());
    // From before the key was read-mostly, when work was sent to it.
    world.inject(read_lease.carrying(Message::Placement(Notice::Routes(vec![(
        Key::user("tariff"),
        Weight::of(100),
    )]))));
    world.pause(A);
    world.wait(FAILOVER_MS);
    let reruns = world.count(Counter::Reruns);
    world.hold(B, Kind::Results);
    let read = world.start(B, "read", &["tariff", "ride"]);
    let results = world.intercept(B, Kind::Results);
    world.inject(results);
    assert_eq!(world.count(Counter::Reruns), reruns, "it would go on missing for ever");
    assert_eq!(world.result(read), [1, 0]);
}

#[test]
fn a_writer_keeps_the_key_from_younger_ones_however_long_its_revocation_takes() {
    let mut world = with_a_read_mostly_key();
    world.run(B, "read", &["tariff"]);
    world.run(C, "read", &["tariff"]);
    world.pause(C);
    world.hold(B, Kind::Grant);
    let older = world.submit(A, "add", &["tariff"], None);
    world.start(B, "add", &["tariff"]);
    world.wait(200);
    world.resume(C);
    world.settle();
    assert_eq!(world.result(older), [2]);
}
