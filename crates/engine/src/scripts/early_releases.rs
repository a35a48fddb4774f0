//! An idle key moves without waiting for its holder's journal, whatever becomes of that (rule 23).

use leaseflow_protocol::Key;

use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::Counter;

/// A has kept x = 1 for a while, and nothing more that it appends gets through.
fn with_an_idle_key() -> World {
    let mut world = World::new();
    world.place(A, "x");
    world.wait(100);
    world.hold(A, Kind::Append);
    world
}

#[test]
fn an_idle_key_moves_with_no_commit_by_its_holder_and_stays_moved_if_that_dies() {
    let mut world = with_an_idle_key();
    world.hold(B, Kind::WriteBack);
    assert_eq!(world.run(B, "add", &["x"]), [2]);
    world.pause(A);
    world.wait(FAILOVER_MS);
    assert_eq!(world.run(C, "add", &["x"]), [3]);
}

#[test]
fn a_key_that_was_released_early_can_come_back() {
    let mut world = with_an_idle_key();
    assert_eq!(world.run(B, "add", &["x"]), [2]);
    let add = world.start(A, "add", &["x"]);
    world.release(A, Kind::Append);
    assert_eq!(world.result(add), [3]);
}

#[test]
fn rule_23_an_early_release_has_a_durable_value() {
    let mut world = with_an_idle_key();
    world.start(A, "add", &["x"]);
    world.wait(100);
    let read = world.start(B, "read", &["x"]);
    world.pause(A);
    world.wait(FAILOVER_MS);
    assert_eq!(world.result(read), [1], "A's write was never durable");
}

#[test]
fn rule_23_an_early_release_that_was_lost_does_not_free_the_next_holders_key() {
    let mut world = with_an_idle_key();
    world.hold(B, Kind::Grant);
    let late = world.start(B, "add", &["x"]);
    let release = world.intercept(B, Kind::Grant);
    world.pause(A);
    world.hold(B, Kind::Claim);
    world.inject(release);
    world.wait(FAILOVER_MS);
    assert_eq!(world.run(C, "read", &["x"]), [1]);
    let held = world.record(Key::user("x"));
    world.pause(C);
    world.release(B, Kind::Claim);
    assert_eq!(world.record(Key::user("x")), held);
    world.resume(C);
    world.release(B, Kind::Grant);
    world.wait(500);
    assert_eq!((world.result(late), world.run(C, "add", &["x"])), (vec![2], vec![3]));
}

/// Its token may be only a soft grant's, and be given again.
#[test]
fn rule_23_a_key_that_was_claimed_and_only_read_is_not_released_early() {
    let mut world = with_an_idle_key();
    assert_eq!(world.run(B, "read", &["x"]), [1]);
    world.wait(100);
    assert_eq!(world.run(C, "add", &["x"]), [2]);
    assert_eq!((world.count(Counter::Handoffs), world.count(Counter::EarlyReleases)), (2, 1));
}

#[test]
fn a_store_that_ignores_a_release_is_not_asked_again_without_a_pause() {
    let mut world = with_an_idle_key();
    world.drops_leads = true;
    let before = world.count(Counter::Claims);
    let add = world.start(B, "add", &["x"]);
    world.wait(200);
    let claims = world.count(Counter::Claims) - before;
    assert!(claims <= 25 && world.answer(add).is_none(), "it made {claims} claims");
    world.drops_leads = false;
    world.wait(100);
    assert_eq!(world.result(add), [2]);
}
