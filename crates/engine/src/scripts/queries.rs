//! Queries, which look their ids up and store none.

use leaseflow_protocol::Key;
use leaseflow_protocol::request::{Answer, Code, Outcome};

use super::world::World;
use super::{A, B};

#[test]
fn a_query_cannot_write_and_stores_no_id() {
    let mut world = World::new();
    world.place(A, "x");
    let [write, read] =
        ["add_query", "read_query"].map(|it| world.submit(B, it, &["x"], Some("id")));
    world.wait(1000);
    let Some(Answer::Decided { outcome: Outcome::Aborted { code, .. }, .. }) = world.answer(write)
    else {
        panic!("it wrote");
    };
    assert_eq!((code.as_str(), world.result(read)), ("exception", vec![1]));
    assert_eq!((world.stored("x"), world.record(Key::id("id")).value), (1, None));
}

#[test]
fn a_query_that_has_become_a_workflow_does_not_run() {
    let mut world = World::new();
    world.lacks_code = true;
    let [with_id, without] = [Some("id"), None].map(|id| world.submit(A, "add_query", &["x"], id));
    world.settle();
    assert!(
        matches!(world.answer(with_id), Some(Answer::Unknown(it)) if it.code == Code::Unavailable)
    );
    assert!(
        matches!(world.answer(without), Some(Answer::Refused(it)) if it.code == Code::Unavailable)
    );
    assert_eq!(world.stored("x"), 0);
}

#[test]
fn a_retry_gets_its_first_outcome_though_its_workflow_has_become_a_query() {
    let mut world = World::new();
    world.has_queries = false;
    let first = world.submit(A, "add_query", &["x"], Some("paid"));
    world.wait(1000);
    world.has_queries = true;
    let retry = world.submit(B, "add_query", &["x"], Some("paid"));
    let other = world.submit(B, "read_query", &["y"], Some("paid"));
    world.wait(1000);
    assert_eq!([first, retry, other].map(|it| world.result(it)), [[1], [1], [0]]);
}

#[test]
fn a_workflow_that_has_become_a_query_on_its_way_stores_no_id() {
    let mut world = World::new();
    world.has_queries = false;
    let ticket = world.submit(A, "read_query", &["x"], Some("id"));
    world.has_queries = true;
    world.wait(1000);
    assert_eq!((world.result(ticket), world.record(Key::id("id")).value), (vec![0], None));
}

#[test]
fn a_query_does_not_answer_for_an_id_that_older_code_may_yet_decide() {
    let mut world = World::new();
    let is_answered = |world: &mut World, id| {
        let ticket = world.submit(A, "read_query", &["x"], id);
        world.settle();
        matches!(world.answer(ticket).unwrap(), Answer::Decided { .. })
    };
    world.deploy(None);
    world.deploy(Some(B));
    assert!(!is_answered(&mut world, Some("id")) && is_answered(&mut world, None));
    world.deploy(None);
    assert!(is_answered(&mut world, Some("id")));
}
