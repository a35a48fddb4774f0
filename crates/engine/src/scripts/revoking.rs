//! A request that has not begun is given up once its credential is revoked, wherever it is waiting.

use leaseflow_protocol::access::{Bearer, GoodTokens};
use leaseflow_protocol::request::{Answer, Code, Operation};

use super::packet::Kind;
use super::world::World;
use super::{A, B, FAILOVER_MS};
use crate::{Counter, Ticket};

const BEARER: Bearer = Bearer { hash: [1; 32], revision: 5 };

fn list(revision: u64, has_it: bool) -> Option<GoodTokens> {
    Some(GoodTokens { revision, hashes: has_it.then_some(BEARER.hash).into_iter().collect() })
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
    world.tell_tokens(A, list(5, true));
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

/// Its executor may be waiting for a new copy of the tokens.
#[test]
fn a_call_whose_executor_is_kept_waiting_is_answered_in_its_time() {
    let mut world = World::new();
    world.place(A, "a");
    world.tell_tokens(A, list(5, true));
    world.hold(A, Kind::Results);
    world.bearer = Some(BEARER);
    let arguments = br#"["a"]"#.to_vec().into();
    let run = Operation::Run { workflow: "add".into(), arguments, id: None };
    let ticket = world.submit_at(A, run, world.now_ms, 100);
    world.wait(50);
    assert_eq!(world.answer(ticket), None);
    world.wait(100);
    let is_unknown = |world: &World| matches!(world.answer(ticket), Some(Answer::Unknown(it)) if it.code == Code::Timeout);
    assert!(is_unknown(&world), "{:?}", world.answer(ticket));
    world.release(A, Kind::Results);
    assert_eq!(world.run(A, "read", &["a"]), [2]);
    assert!(is_unknown(&world), "it was answered twice");
}

/// As when its worker was paused while the executor waited.
#[test]
fn an_executor_whose_copy_is_out_of_date_runs_nothing_for_a_token() {
    let mut world = World::new();
    world.place(A, "a");
    world.tell_tokens(A, list(5, true));
    (world.executors_lack_tokens, world.bearer) = (true, Some(BEARER));
    let ticket = world.start(A, "add", &["a"]);
    let answer = world.answer(ticket);
    assert!(
        matches!(answer, Some(Answer::Refused(it)) if it.code == Code::Unavailable),
        "{answer:?}"
    );
    for bearer in [None, Some(Bearer::of_certificate([2; 32]))] {
        world.bearer = bearer;
        assert_eq!(world.run(A, "read", &["a"]), [1]);
    }
}
