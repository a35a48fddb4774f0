//! Running on forecasts. To hold a claim up is to lose the leader that forecast it.

use leaseflow_protocol::request::Answer;
use leaseflow_protocol::{Key, Tenure};

use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::{Counter, Settlement, Ticket};

/// A holds y = 1, and has appended an entry that adds to both y and x. Its claim of x is held up.
fn with_an_entry_in_doubt() -> (World, Ticket) {
    let mut world = World::new();
    world.gives_forecasts = true;
    world.place(A, "y");
    world.hold(A, Kind::Claim);
    let add = world.start(A, "add", &["x", "y"]);
    (world, add)
}

fn tenure_of_a(world: &mut World) -> Tenure {
    world.record(Key::user("y")).holder.unwrap()
}

#[test]
fn a_new_key_is_claimed_and_committed_side_by_side() {
    let (mut world, add) = with_an_entry_in_doubt();
    world.hold(A, Kind::Append);
    world.release(A, Kind::Claim);
    assert_eq!(world.result(add), [1, 2], "no append is needed after the claim");
}

#[test]
fn a_holder_is_asked_before_the_claim_that_found_it_is_durable() {
    let mut world = World::new();
    world.gives_forecasts = true;
    world.place(A, "x");
    world.hold(B, Kind::Claim);
    assert_eq!(world.run(B, "add", &["x"]), [2]);
}

#[test]
fn a_claim_that_fails_after_its_forecast_is_made_again() {
    let (mut world, add) = with_an_entry_in_doubt();
    let claim = world.intercept(A, Kind::Claim);
    world.fail(claim);
    world.release(A, Kind::Claim);
    world.wait(100);
    assert_eq!((world.result(add), world.count(Counter::TenuresEnded)), (vec![1, 2], 0));
}

#[test]
fn rule_15_nothing_leaves_until_its_premises_are_confirmed() {
    let (mut world, add) = with_an_entry_in_doubt();
    let (own_read, their_read) = (world.start(A, "read", &["y"]), world.start(B, "read", &["y"]));
    world.wait(200);
    assert_eq!([add, own_read, their_read].map(|ticket| world.answer(ticket)), [None; 3]);
    assert_eq!(world.stored("y"), 1);
}

#[test]
fn rule_15_a_wrong_forecast_ends_the_tenure() {
    let (mut world, add) = with_an_entry_in_doubt();
    assert_eq!(world.run(B, "add", &["x"]), [1]);
    world.release(A, Kind::Claim);
    assert!(matches!(world.answer(add), Some(Answer::Unknown(_))));
    world.wait(500);
    assert_eq!(world.run(C, "read", &["x", "y"]), [1, 1]);
}

#[test]
fn rule_15_a_key_that_was_used_and_freed_meanwhile_does_not_confirm() {
    let mut world = World::with(|config| config.idle_timeout_ms = 50);
    world.gives_forecasts = true;
    world.hold(A, Kind::Claim);
    let add = world.start(A, "add", &["x"]);
    assert_eq!(world.run(B, "add", &["x"]), [1]);
    world.wait(300);
    assert_eq!(world.holder("x"), None);
    world.release(A, Kind::Claim);
    assert!(matches!(world.answer(add), Some(Answer::Unknown(_))));
    world.wait(500);
    assert_eq!(world.run(C, "read", &["x"]), [1]);
}

#[test]
fn rule_15_a_claim_does_not_vouch_for_one_that_is_still_out() {
    let (mut world, _) = with_an_entry_in_doubt();
    let _lost = world.intercept(A, Kind::Claim);
    world.release(A, Kind::Claim);
    world.start(A, "read", &["a", "b", "c", "d", "e", "f"]);
    world.pause(A);
    world.wait(FAILOVER_MS);
    assert_eq!(world.run(B, "read", &["x", "y"]), [0, 1]);
}

#[test]
fn rule_16_recovery_keeps_an_entry_whose_premises_were_met() {
    let (mut world, _) = with_an_entry_in_doubt();
    let claim = world.intercept(A, Kind::Claim);
    world.pause(A);
    world.inject(claim);
    world.wait(FAILOVER_MS);
    assert_eq!(world.run(B, "read", &["x", "y"]), [1, 2]);
}

#[test]
fn rule_16_recovery_drops_every_entry_from_the_first_unmet_premise() {
    let (mut world, _) = with_an_entry_in_doubt();
    world.start(A, "add", &["y"]);
    world.pause(A);
    world.wait(FAILOVER_MS);
    assert_eq!(world.run(B, "read", &["x", "y"]), [0, 1]);
}

#[test]
fn rule_16_a_claim_that_comes_after_the_audit_confirms_nothing() {
    let (mut world, add) = with_an_entry_in_doubt();
    world.hold(A, Kind::Roster);
    [B, C].into_iter().for_each(|worker| world.hold(worker, Kind::Retire));
    world.wait(FAILOVER_MS);
    world.release(A, Kind::Claim);
    assert!(matches!(world.answer(add), Some(Answer::Unknown(_))));
}

#[test]
fn rule_16_a_slow_recoverer_finds_what_the_first_one_did() {
    let (mut world, _) = with_an_entry_in_doubt();
    let mut slow = Settlement::recovery(tenure_of_a(&mut world), world.layout());
    world.pause(A);
    // It seals and reads, and then sleeps through a whole recovery.
    world.advance(&mut slow, 2);
    world.wait(FAILOVER_MS);
    world.advance(&mut slow, usize::MAX);
    assert_eq!(world.run(B, "read", &["x", "y"]), [0, 1]);
}

#[test]
fn a_backup_writes_back_no_entry_that_is_in_doubt_and_disturbs_none() {
    let (mut world, add) = with_an_entry_in_doubt();
    let mut backup = Settlement::new(tenure_of_a(&mut world), world.layout());
    world.advance(&mut backup, usize::MAX);
    assert_eq!(world.stored("y"), 1);
    world.release(A, Kind::Claim);
    assert_eq!(world.result(add), [1, 2]);
}

#[test]
fn a_claim_that_is_made_again_after_a_backup_wrote_its_key_back_loses_nothing() {
    let mut world = World::new();
    world.gives_forecasts = true;
    world.place(A, "y");
    world.hold(A, Kind::Claim);
    let add = world.submit(A, "add", &["x", "y"], Some("id"));
    world.settle();
    // Each is applied, but the leader is lost with the reply.
    world.hold(A, Kind::ClaimReply);
    let claims = world.intercept_all(A, Kind::Claim);
    claims.iter().for_each(|claim| world.inject(claim.clone()));
    world.intercept_all(A, Kind::ClaimReply);
    let mut backup = Settlement::new(tenure_of_a(&mut world), world.layout());
    world.advance(&mut backup, usize::MAX);
    assert_eq!((world.stored("y"), world.answer(add)), (2, None));

    claims.into_iter().for_each(|claim| world.inject(claim));
    [Kind::Claim, Kind::ClaimReply].into_iter().for_each(|kind| world.release(A, kind));
    let retry = world.submit(B, "add", &["x", "y"], Some("id"));
    world.wait(FAILOVER_MS);
    assert_eq!(world.result(retry), [1, 2]);
    assert_eq!(world.run(C, "read", &["x", "y"]), [1, 2]);
}
