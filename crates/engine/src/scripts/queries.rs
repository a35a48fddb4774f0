//! Queries, which lose their ids where they enter, unless their names were once workflows'.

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
    let ticket = world.submit(A, "add_query", &["x"], Some("id"));
    world.settle();
    assert!(
        matches!(world.answer(ticket), Some(Answer::Refused(it)) if it.code == Code::Unavailable)
    );
}

#[test]
fn a_query_that_was_a_workflow_stores_no_id_and_ignores_that_of_another_request() {
    let mut world = World::new();
    world.submit(A, "add", &["x"], Some("used"));
    world.wait(1000);
    let reads = ["used", "new"].map(|id| world.submit(B, "converted_query", &["x"], Some(id)));
    world.wait(1000);
    assert_eq!(reads.map(|read| world.result(read)), [[1], [1]]);
    assert_eq!(world.record(Key::id("new")).value, None);
}

#[test]
fn a_query_does_not_answer_for_an_id_that_older_code_may_yet_decide() {
    let mut world = World::new();
    let is_answered = |world: &mut World, id| {
        let ticket = world.submit(A, "converted_query", &["x"], id);
        world.settle();
        matches!(world.answer(ticket).unwrap(), Answer::Decided { .. })
    };
    world.deploy(None);
    world.deploy(Some(B));
    assert!(!is_answered(&mut world, Some("id")) && is_answered(&mut world, None));
    world.deploy(None);
    assert!(is_answered(&mut world, Some("id")));
}
