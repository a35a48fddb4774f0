//! A request that is refused for its workflow or its arguments never commits, whatever is deployed next.
//! Nor does old code once a deploy is over, and a worker with no code is given no work.

use std::cell::RefCell;

use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::request::Answer;

use super::host::{finish, workers};
use super::packet::Kind;
use super::world::World;
use super::{A, B, C};
use crate::Counter;

#[test]
fn a_request_is_not_refused_while_a_forwarded_copy_of_it_may_yet_commit() {
    let mut world = World::new();
    (0..20).for_each(|_| drop(world.run(A, "add", &["hot"])));
    world.lacks_code = true;
    let only_copy = world.submit(B, "add", &["hot"], Some("once"));
    world.settle();
    assert!(matches!(world.answer(only_copy), Some(Answer::Refused(_))));

    world.hold(A, Kind::Forward);
    let repeated = world.submit(B, "add", &["hot"], Some("twice"));
    world.wait(1100);
    let first = world.intercept(A, Kind::Forward);
    world.inject(first);
    world.lacks_code = false;
    world.release(A, Kind::Forward);
    assert_eq!(world.run(A, "read", &["hot"]), [21], "the second copy ran on the new code");
    assert!(matches!(world.answer(repeated), Some(Answer::Unknown(_))));
}

#[test]
fn arguments_are_not_refused_while_older_code_may_take_another_copy() {
    let mut world = World::new();
    let is_refused = |world: &mut World, id| {
        let ticket = world.submit(A, "picky", &[], id);
        world.settle();
        matches!(world.answer(ticket).unwrap(), Answer::Refused(_))
    };
    world.deploy(None);
    world.deploy(Some(B));
    assert!(!is_refused(&mut world, Some("id")) && is_refused(&mut world, None));
    world.deploy(None);
    assert!(is_refused(&mut world, Some("id")));
}

#[test]
fn a_deploy_waits_until_all_that_ran_on_the_old_code_is_durable() {
    for late in [Kind::Results, Kind::Append] {
        let mut world = World::with(|config| config.profile.lease_timeout_ms = 60_000);
        world.deploy(None);
        world.hold(A, late);
        let old = world.start(A, "add", &["wallet"]);
        world.deploy(None);
        assert!(world.is_deploying(), "the old code's write may still commit");
        world.release(A, late);
        assert_eq!(world.result(old), [1]);
        assert!(!world.is_deploying());
    }
}

/// A has the code and two hot keys. B and C have started since the deploy, and cannot load it.
fn with_only_a_able() -> World {
    let mut world = World::new();
    world.deploy(None);
    world.replace(B, "b");
    world.replace(C, "c");
    (0..20).for_each(|_| drop(["hottest", "hot"].map(|key| world.run(A, "add", &[key]))));
    world
}

#[test]
fn no_key_is_shed_to_a_worker_with_no_code() {
    let mut world = with_only_a_able();
    for _ in 0..250 {
        world.hold(A, Kind::Results);
        for key in ["hottest", "hottest", "hottest", "hot", "hot"] {
            world.start(A, "add", &[key]);
        }
        world.wait(20);
        world.release(A, Kind::Results);
    }
    assert_eq!((world.count(Counter::Forwards), world.holder("hot")), (0, Some(A)));
}

#[test]
fn a_worker_with_no_code_turns_forwarded_work_away_and_takes_no_key() {
    let mut world = with_only_a_able();
    world.leave(A);
    let forwarded = world.start(A, "add", &["hot"]);
    assert!(matches!(world.answer(forwarded), Some(Answer::Refused(_))));
    for _ in 0..2 {
        world.wait(500);
        world.start(A, "read", &["hot"]);
    }
    assert_eq!((world.run(A, "add", &["hot"]), world.holder("hot")), (vec![21], Some(A)));
}

#[test]
fn a_worker_with_no_code_is_not_the_sweeper_though_it_is_the_oldest() {
    let mut world = with_only_a_able();
    world.replace(A, "a");
    world.engine(A).handle_deployed(DeploymentId(1));
    world.wait(1000);
    let world = RefCell::new(world);
    let workers = workers(&world);
    let is_sweeper = |index: usize| {
        let worker = &workers[index];
        worker.queues.observe(world.borrow_mut().engine(index));
        finish(worker.queues.backlog(worker)).is_some()
    };
    assert_eq!([A, B, C].map(is_sweeper), [true, false, false]);
}
