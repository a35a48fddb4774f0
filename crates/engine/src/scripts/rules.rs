//! The safety rules. Rule 11 is the store's own, and is tested there.

use leaseflow_protocol::request::Answer;

use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};

/// A still has x = 1 in its cache, and has not heard that B has taken over and made it 2.
fn with_a_stale_holder() -> World {
    let mut world = World::new();
    world.place(A, "x");
    world.hold(A, Kind::Membership);
    // The check of its link is lost too, or that would tell it.
    world.hold(A, Kind::Append);
    world.wait(FAILOVER_MS);
    world.intercept_all(A, Kind::Append);
    world.release(A, Kind::Append);
    assert_eq!(world.run(B, "add", &["x"]), [2]);
    world
}

#[test]
fn rule_01_a_sealed_journal_takes_no_append() {
    let mut world = with_a_stale_holder();
    let stale = world.start(A, "add", &["x"]);
    assert!(matches!(world.answer(stale), Some(Answer::Unknown(_))));
    assert_eq!(world.run(B, "read", &["x"]), [2]);
}

#[test]
fn rule_02_a_cached_read_waits_for_an_append() {
    let mut world = with_a_stale_holder();
    let stale = world.start(A, "read", &["x"]);
    assert!(matches!(world.answer(stale), Some(Answer::Unknown(_))));
}

#[test]
fn rule_02_a_replay_from_cache_waits_for_the_outcome_to_be_durable() {
    let mut world = World::new();
    world.hold(A, Kind::Append);
    let copies = [(); 2].map(|()| world.submit(A, "add", &["x"], Some("id")));
    world.settle();
    assert_eq!(copies.map(|copy| world.answer(copy)), [None, None]);
    world.release(A, Kind::Append);
    assert_eq!(copies.map(|copy| world.result(copy)), [[1], [1]]);
}

#[test]
fn rule_03_a_grant_leaves_only_once_its_handoff_is_durable() {
    let mut world = World::new();
    world.place(A, "x");
    world.hold(A, Kind::Append);
    world.start(A, "add", &["x"]);
    let read = world.start(B, "read", &["x"]);
    world.pause(A);
    world.wait(FAILOVER_MS);
    assert_eq!(world.result(read), [1], "A's write was never durable");
}

#[test]
fn rule_04_a_claim_waits_until_the_holder_is_retired() {
    let mut world = World::new();
    world.place(A, "x");
    [A, B, C].into_iter().for_each(|worker| world.hold(worker, Kind::WriteBack));
    assert_eq!(world.run(A, "add", &["x"]), [2]);
    world.pause(A);
    world.wait(FAILOVER_MS);
    let add = world.start(B, "add", &["x"]);
    assert_eq!(world.answer(add), None, "the 2 is only in A's sealed journal");
    world.release(C, Kind::WriteBack);
    world.wait(500);
    assert_eq!(world.result(add), [3]);
}

#[test]
fn rule_05_a_write_back_carries_only_durable_images() {
    let mut world = World::new();
    world.place(A, "x");
    world.hold(A, Kind::Append);
    world.start(A, "add", &["x"]);
    world.wait(200);
    assert_eq!(world.stored("x"), 1);
}

#[test]
fn rule_05_a_write_back_applies_only_over_an_older_stamp() {
    for mut world in World::both_ways() {
        world.place(A, "x");
        world.hold(A, Kind::WriteBack);
        assert_eq!(world.run(B, "add", &["x"]), [2]);
        world.wait(200);
        world.release(A, Kind::WriteBack);
        assert_eq!(world.stored("x"), 2);
    }
}

#[test]
fn rule_06_a_grant_counts_only_for_the_attempt_in_progress() {
    for mut world in World::both_ways() {
        world.place(A, "x");
        world.hold(B, Kind::Grant);
        world.start(B, "add", &["x"]);
        let grant = world.intercept(B, Kind::Grant);
        world.inject(grant.clone());
        assert_eq!(world.run(C, "add", &["x"]), [3]);
        world.wait(200);

        let add = world.start(B, "add", &["x"]);
        world.inject(grant);
        world.release(B, Kind::Grant);
        assert_eq!(world.result(add), [4]);
    }
}

/// A has handed x to B, which made it 2. The record still names A, with a count of 1.
fn with_a_handoff_not_written_back() -> World {
    // After an early release, B's claim would bring the record up to date.
    let mut world = World::with(|config| config.releases_early = false);
    world.place(A, "x");
    [A, B].into_iter().for_each(|worker| world.hold(worker, Kind::WriteBack));
    assert_eq!(world.run(B, "add", &["x"]), [2]);
    world.wait(200);
    world
}

#[test]
fn rule_07_a_token_that_was_handed_away_is_not_adopted() {
    let mut world = with_a_handoff_not_written_back();
    world.drops_leads = true;
    world.pause(B);
    let add = world.start(A, "add", &["x"]);
    world.wait(500);
    world.resume(B);
    world.release(A, Kind::WriteBack);
    world.wait(500);
    assert_eq!(world.result(add), [3]);
}

#[test]
fn rule_08_a_key_is_forgotten_only_when_written_back() {
    let mut world = with_a_handoff_not_written_back();
    assert_eq!(world.run(A, "add", &["x"]), [3]);
}

#[test]
fn rule_09_a_key_is_not_forgotten_while_it_is_being_acquired() {
    let mut world = with_a_handoff_not_written_back();
    world.drops_leads = true;
    world.pause(B);
    world.hold(A, Kind::ClaimReply);
    let add = world.start(A, "add", &["x"]);
    world.wait(500);
    world.release(A, Kind::WriteBack);
    world.wait(200);
    world.release(A, Kind::ClaimReply);
    world.resume(B);
    world.wait(500);
    assert_eq!(world.result(add), [3]);
}

#[test]
fn rule_10_the_store_applies_only_the_next_append_and_acknowledges_a_repeat() {
    let mut world = World::new();
    world.place(A, "x");
    world.hold(A, Kind::Append);
    let adds = [(); 2].map(|()| world.start(A, "add", &["x"]));
    let [first, second] = [(); 2].map(|()| world.intercept(A, Kind::Append));
    world.inject(second);
    assert_eq!(adds.map(|add| world.answer(add)), [None, None]);

    world.hold(A, Kind::AppendReply);
    world.inject(first.clone());
    world.intercept(A, Kind::AppendReply);
    world.release(A, Kind::AppendReply);
    world.inject(first);
    assert_eq!((world.result(adds[0]), world.answer(adds[1])), (vec![2], None));
}

#[test]
fn rule_10_a_workflow_never_spans_two_appends() {
    let mut world = World::with(|config| config.entry_bytes_max = 1);
    ["x", "y"].into_iter().for_each(|key| world.place(A, key));
    world.hold(A, Kind::Append);
    world.start(A, "add", &["x", "y"]);
    let first = world.intercept(A, Kind::Append);
    world.pause(A);
    world.inject(first);
    world.wait(FAILOVER_MS);
    assert_eq!(world.run(B, "read", &["x", "y"]), [2, 2]);
}

#[test]
fn rule_12_a_new_tenure_starts_with_no_cache() {
    let mut world = with_a_stale_holder();
    world.release(A, Kind::Membership);
    world.wait(500);
    assert_eq!(world.run(A, "add", &["x"]), [3]);
}

#[test]
fn rule_12_what_was_in_flight_under_the_old_tenure_is_unknown() {
    let mut world = World::new();
    world.place(A, "x");
    world.hold(A, Kind::AppendReply);
    let add = world.start(A, "add", &["x"]);
    world.wait(2 * FAILOVER_MS);
    assert!(matches!(world.answer(add), Some(Answer::Unknown(_))));
    assert_eq!(world.run(B, "read", &["x"]), [2], "it did commit");
}

#[test]
fn a_lost_grant_is_harmless() {
    for mut world in World::both_ways() {
        world.place(A, "x");
        world.hold(A, Kind::WriteBack);
        world.hold(B, Kind::Grant);
        let add = world.start(B, "add", &["x"]);
        world.wait(600);
        assert_eq!(world.result(add), [2]);
    }
}
