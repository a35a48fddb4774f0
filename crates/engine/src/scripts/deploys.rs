//! A request that is refused for its workflow or its arguments never commits, whatever is deployed next.

use leaseflow_protocol::request::Answer;

use super::packet::Kind;
use super::world::World;
use super::{A, B};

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
