//! Queries, which lose their ids where they enter.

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
