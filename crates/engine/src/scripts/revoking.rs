//! A request that has not begun is given up once its credential is revoked, wherever it is waiting.
//! And once every tenure has enforced a revocation or is sealed, the token does nothing (rule 17).

use leaseflow_protocol::access::{Bearer, GoodTokens, TokenList};
use leaseflow_protocol::request::{Answer, Code, Operation};
use leaseflow_protocol::store::{MetaRequest, Reply, Request};

use super::imports::import_of;
use super::packet::Kind;
use super::world::World;
use super::{A, B, C, FAILOVER_MS};
use crate::{Counter, Ticket};

const BEARER: Bearer = Bearer { hash: [1; 32], revision: 5 };

fn list(revision: u64, has_it: bool) -> Option<GoodTokens> {
    Some(GoodTokens {
        revision,
        hashes: has_it.then_some(BEARER.hash).into_iter().collect(),
        ended: [].into(),
    })
}

fn forwarded(held: Kind) -> (World, Ticket) {
    forwarded_for(BEARER, held)
}

/// B has let a request in and forwarded it to A, the home of "hot". It also needs "new".
fn forwarded_for(bearer: Bearer, held: Kind) -> (World, Ticket) {
    let mut world = World::new();
    for _ in 0..200 {
        for worker in [A, A, A, B] {
            world.run(worker, "add", &["hot"]);
        }
        world.wait(10);
    }
    let forwards = world.count(Counter::Forwards);
    world.tell_tokens(A, list(4, false));
    world.tell_tokens(B, list(5, true));
    world.hold(A, held);
    world.bearer = Some(bearer);
    let ticket = world.start(B, "add", &["hot", "new"]);
    world.bearer = None;
    assert_eq!((world.count(Counter::Forwards), world.answer(ticket)), (forwards + 1, None));
    (world, ticket)
}

#[test]
fn a_forwarded_request_does_not_begin_with_a_token_that_is_or_may_be_revoked() {
    for held in [Kind::Forward, Kind::Claim] {
        for (tokens, code) in [(list(6, false), Code::Unauthenticated), (None, Code::Unavailable)] {
            let (mut world, ticket) = forwarded(held);
            world.tell_tokens(A, tokens);
            world.wait(50);
            world.release(A, held);
            let answer = world.answer(ticket);
            assert!(matches!(answer, Some(Answer::Refused(it)) if it.code == code), "{answer:?}");
            assert_eq!(world.run(A, "read", &["new"]), [0]);
        }
    }
}

#[test]
fn nor_does_it_if_the_worker_that_let_it_in_has_died() {
    let (mut world, _) = forwarded(Kind::Claim);
    world.pause(B);
    world.tell_tokens(A, list(6, false));
    world.wait(FAILOVER_MS);
    world.release(A, Kind::Claim);
    assert_eq!(world.run(A, "read", &["new"]), [0]);
}

#[test]
fn a_token_is_not_taken_for_revoked_because_it_is_new_or_another_was() {
    for tokens in [list(4, false), list(6, true)] {
        let (mut world, ticket) = forwarded(Kind::Claim);
        world.tell_tokens(A, tokens);
        world.wait(50);
        world.release(A, Kind::Claim);
        assert_eq!(world.result(ticket)[1], 1);
    }
}

#[test]
fn a_forwarded_request_begins_unless_its_own_certificate_is_revoked() {
    for held in [Kind::Forward, Kind::Claim] {
        for (revoked, runs) in [([1; 32], 0), ([2; 32], 1)] {
            let (mut world, _) = forwarded_for(Bearer::of_certificate([1; 32]), held);
            world.tell_revoked_key(A, revoked);
            world.wait(50);
            world.release(A, held);
            assert_eq!(world.run(A, "read", &["new"]), [runs]);
        }
    }
}

#[test]
fn a_request_that_has_run_is_not_said_to_be_refused() {
    for held in [Kind::Results, Kind::Append] {
        let (mut world, ticket) = forwarded(held);
        world.tell_tokens(A, list(6, false));
        world.wait(50);
        world.release(A, held);
        assert_eq!(world.result(ticket)[1], 1);
    }
}

fn change_tokens(world: &mut World) {
    let Reply::View(view) = world.ask(Request::Meta(MetaRequest::View)) else { unreachable!() };
    let list = TokenList::new(view.tokens_revision, Vec::new());
    world.ask(Request::Meta(MetaRequest::ReplaceTokens(list)));
}

/// The store and every worker have list 5, requests come with its token, and A holds "a".
fn secured(lease_timeout_ms: u32) -> World {
    let mut world = World::with(|config| config.profile.lease_timeout_ms = lease_timeout_ms);
    (0..5).for_each(|_| change_tokens(&mut world));
    [A, B, C].into_iter().for_each(|worker| world.tell_tokens(worker, list(5, true)));
    world.wait(1000);
    world.bearer = Some(BEARER);
    world.place(A, "a");
    world
}

/// Takes the token off the list, which only these workers fetch. Gives a test of whether the
/// revocation may return.
fn revoke(world: &mut World, fetchers: &[usize]) -> impl Fn(&mut World) -> bool + use<> {
    change_tokens(world);
    fetchers.iter().for_each(|worker| world.tell_tokens(*worker, list(6, false)));
    let Reply::View(view) = world.ask(Request::Meta(MetaRequest::View)) else { unreachable!() };
    move |world| {
        world.wait(1000);
        world.ask(Request::Meta(MetaRequest::Heard(view.revision))) == Reply::Behind(Vec::new())
    }
}

fn count_of(world: &mut World, key: &str) -> u64 {
    world.bearer = None;
    world.run(B, "read", &[key])[0]
}

#[test]
fn rule_17_a_revocation_waits_until_all_that_ran_for_the_token_is_durable() {
    for late in [Kind::Results, Kind::Append] {
        let mut world = secured(60_000);
        world.hold(A, late);
        let last = world.start(A, "add", &["a"]);
        let is_complete = revoke(&mut world, &[A, B, C]);
        assert!(!is_complete(&mut world), "the token's write may still commit");
        world.release(A, late);
        assert_eq!(world.result(last), [2]);
        assert!(is_complete(&mut world));
    }
}

#[test]
fn rule_17_even_if_its_client_has_been_told_that_the_time_ran_out() {
    let mut world = secured(60_000);
    world.hold(A, Kind::Append);
    let arguments = br#"["a"]"#.to_vec().into();
    let run = Operation::Run { workflow: "add".into(), arguments, id: None };
    let last = world.submit_at(A, run, world.now_ms, 100);
    world.settle();
    world.wait(200);
    assert!(matches!(world.answer(last), Some(Answer::Unknown(_))));
    let is_complete = revoke(&mut world, &[A, B, C]);
    assert!(!is_complete(&mut world), "the token's write may still commit");
    world.release(A, Kind::Append);
    assert!(is_complete(&mut world));
    assert_eq!(count_of(&mut world, "a"), 2);
}

#[test]
fn rule_17_a_revocation_waits_for_a_worker_that_has_the_view_but_not_the_list() {
    let mut world = secured(2000);
    let is_complete = revoke(&mut world, &[B, C]);
    assert!(!is_complete(&mut world));
    assert_eq!(world.run(A, "add", &["a"]), [2], "it goes by its old list meanwhile");
    world.tell_tokens(A, list(6, false));
    assert!(is_complete(&mut world));
}

#[test]
fn rule_17_a_new_tenure_goes_by_no_list_from_before_it_began() {
    let mut world = secured(2000);
    world.pause(A);
    let is_complete = revoke(&mut world, &[B, C]);
    world.wait(FAILOVER_MS);
    assert!(is_complete(&mut world));
    world.resume(A);
    world.wait(1000);
    world.tell_tokens(A, list(5, true));
    let ticket = world.start(A, "add", &["a"]);
    let answer = world.answer(ticket);
    assert!(
        matches!(answer, Some(Answer::Refused(it)) if it.message.contains("token")),
        "{answer:?}"
    );
    assert_eq!(count_of(&mut world, "a"), 1);
}

/// To its own clock, its list is as fresh as it was.
#[test]
fn a_suspended_worker_neither_reads_nor_writes_for_a_token_that_was_revoked_meanwhile() {
    for workflow in ["read", "add"] {
        let mut world = secured(2000);
        world.pause(A);
        let is_complete = revoke(&mut world, &[B, C]);
        assert!(!is_complete(&mut world), "it could still commit");
        world.wait(FAILOVER_MS);
        assert!(is_complete(&mut world));
        world.hold(A, Kind::Membership);
        let ticket = world.submit(A, workflow, &["a"], None);
        world.resume(A);
        world.wait(100);
        assert!(matches!(world.answer(ticket), Some(Answer::Unknown(_))));
        assert_eq!(count_of(&mut world, "a"), 1);
    }
}

/// So a revocation can be seen through while part of the store is down.
#[test]
fn a_revocation_waits_for_no_call_that_has_yet_to_run_nor_for_anothers() {
    let mut world = secured(60_000);
    world.hold(A, Kind::Claim);
    world.hold(A, Kind::Append);
    let waiting = world.start(A, "add", &["new"]);
    world.bearer = None;
    world.start(A, "add", &["a"]);
    assert!(revoke(&mut world, &[A, B, C])(&mut world));
    assert!(matches!(world.answer(waiting), Some(Answer::Refused(_))));
    world.release(A, Kind::Claim);
    world.release(A, Kind::Append);
    assert_eq!(count_of(&mut world, "new"), 0);
}

#[test]
fn a_batch_that_is_never_confirmed_holds_no_revocation_up() {
    let mut world = secured(2000);
    let nonce = world.hold_batch(A, import_of("a"), u32::MAX);
    assert!(revoke(&mut world, &[A, B, C])(&mut world));
    world.bearer = None;
    world.confirm(A, nonce);
    assert_eq!(count_of(&mut world, "a"), 1);
}

/// An open worker has none, and nor has one whose list is out of date.
#[test]
fn a_worker_with_no_list_holds_no_revocation_up_and_takes_no_older_one_afterwards() {
    let mut world = secured(2000);
    world.tell_tokens(A, None);
    assert!(revoke(&mut world, &[B, C])(&mut world));
    world.tell_tokens(A, list(5, true));
    let ticket = world.start(A, "add", &["a"]);
    assert!(matches!(world.answer(ticket), Some(Answer::Refused(_))));
}
