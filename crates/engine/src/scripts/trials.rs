//! A trial's code commits only if it is live and has not failed, and never holds a request up.

use leaseflow_protocol::failure::Fault;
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
    for instead in ["sprawl", "picky", "wary", "throw"] {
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
fn a_trials_own_abort_stands_though_it_has_the_code_of_a_failure() {
    let mut world = on_trial("decline", false);
    let ticket = world.submit(A, "add", &["a"], Some("id"));
    world.wait(1000);
    let declined = Fault::Limit.outcome("over the cap".into());
    assert_eq!(
        world.answer(ticket).unwrap().clone(),
        Answer::Decided { outcome: declined, replayed: false }
    );
    assert_eq!((world.stored("a"), world.findings.failures()), (0, 0));
}

#[test]
fn a_trial_that_finds_one_more_key_at_each_try_is_compared() {
    let mut world = on_trial("wander", true);
    assert_eq!(world.run(A, "add", &["a"]), [1]);
    assert_eq!((world.findings.skipped(), world.findings.differences()), (0, 1));
}

#[test]
fn a_comparison_counts_each_id_once_and_as_the_current_code_decided_it() {
    let counts_of = |instead, workflow| {
        let mut world = on_trial(instead, true);
        (0..3).for_each(|_| _ = world.submit(A, workflow, &["a"], Some("id")));
        world.wait(1000);
        world.findings.workflows[workflow].clone()
    };
    let copied = counts_of("read_undeclared", "emit_undeclared");
    assert_eq!([copied.old.committed, copied.new.committed, copied.differences], [1; 3]);
    assert_eq!(counts_of("sprawl", "add").old.committed, 1);
    let thrown = counts_of("throw", "throw");
    assert_eq!(
        [thrown.old.aborted["exception"], thrown.new.aborted["exception"], thrown.failures],
        [1, 1, 0]
    );
}

#[test]
fn a_trial_whose_keys_keep_changing_is_skipped() {
    for compare in [false, true] {
        let mut world = on_trial("flit", compare);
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

#[test]
fn a_trials_abort_of_arguments_stands_if_the_current_code_refuses_them_too() {
    let mut world = on_trial("wary", false);
    let ticket = world.submit(A, "picky", &[], Some("id"));
    world.settle();
    let outcome = Fault::Arguments.outcome("no".into());
    assert_eq!(world.answer(ticket).unwrap().clone(), Answer::Decided { outcome, replayed: false });
    assert_eq!(world.findings.failures(), 0);
}
