//! A trial's code commits only if it is live and has not failed, and never holds a request up.

use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::request::Answer;
use leaseflow_protocol::store::{MetaRequest, Reply, Request};
use leaseflow_protocol::trial::{Trial, TrialRequest};

use super::world::World;
use super::{A, B};

/// Every run is in its share. Its code runs `instead`, whichever workflow is called.
fn on_trial(instead: &'static str, compare: bool) -> World {
    let mut world = World::new();
    world.deploy(None);
    let trial = Trial { deployment: DeploymentId(2), percent: 100, compare, stop_after: 10 };
    let (code, note) = ("new".into(), Default::default());
    let begin = TrialRequest::Begin { code, nonce: 0, note, trial, by: None };
    let reply = world.ask(Request::Meta(MetaRequest::Trial(Box::new(begin))));
    assert_eq!(reply, Reply::Deployed(DeploymentId(2)));
    world.trial_code = Some(instead);
    world.wait(1000);
    world
}

#[test]
fn a_trial_that_fails_uses_up_no_id_and_fails_once_though_the_current_code_misses() {
    for instead in ["sprawl", "picky"] {
        let mut world = on_trial(instead, false);
        let ticket = world.submit(A, "count_undeclared", &["cold"], Some("id"));
        world.wait(100);
        assert_eq!(world.result(ticket), [10_000]);
        assert_eq!(world.findings.failures(), 1);
    }
}

#[test]
fn compared_code_commits_nothing_even_to_keys_that_only_it_touches() {
    let mut world = on_trial("add_joined", true);
    assert_eq!(world.run(A, "add", &["a", "b"]), [1, 1]);
    let items = &world.findings.latest_differences[0].items;
    let named = Vec::from_iter(items.iter().map(|item| &*item.what));
    assert_eq!(named, ["key a", "key a/b", "key b", "result"]);
    assert_eq!(world.findings.differences(), 1);
    world.trial_code = None;
    assert_eq!(world.run(B, "read", &["a", "a/b"]), [1, 0]);
}

#[test]
fn a_live_trial_commits_once_and_its_outcome_outlasts_it() {
    let mut world = on_trial("count", false);
    let first = world.submit(A, "add", &["a"], Some("id"));
    world.settle();
    // Its workers still have the code, as they do until they have loaded the next.
    world.deploy(None);
    let again = world.submit(B, "add", &["a"], Some("id"));
    world.settle();
    assert_eq!([world.result(first), world.result(again)], [[10_000]; 2]);
    assert_eq!(world.run(A, "add", &["a"]), [10_001]);
    assert_eq!(world.ask(Request::Meta(MetaRequest::Code(DeploymentId(2)))), Reply::Code(None));
}

#[test]
fn a_trial_that_keeps_finding_keys_is_skipped() {
    for compare in [false, true] {
        let mut world = on_trial("wander", compare);
        assert_eq!(world.run(A, "add", &["a"]), [1]);
        assert_eq!((world.findings.workflows["add"].skipped, world.findings.failures()), (1, 0));
    }
}

#[test]
fn arguments_are_not_refused_while_a_trials_code_may_take_another_copy() {
    let mut world = on_trial("picky", false);
    let is_refused = |world: &mut World| {
        let ticket = world.submit(A, "picky", &[], Some("id"));
        world.settle();
        matches!(world.answer(ticket).unwrap(), Answer::Refused(_))
    };
    assert!(is_refused(&mut world));
    assert_eq!(world.findings.failures(), 0, "the current code refuses them too");
    world.trial_code = None;
    assert!(!is_refused(&mut world));
}
