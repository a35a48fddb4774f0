//! A worker that was fenced serves again once it has shown that it is in touch.

use leaseflow_protocol::request::Answer;
use leaseflow_protocol::{Key, Stamp};

use super::packet::Kind;
use super::world::World;
use super::{A, FAILOVER_MS};
use crate::message::Message;

#[test]
fn any_response_ends_probation_even_if_every_pong_is_lost() {
    let mut world = World::new();
    world.pause(A);
    world.wait(FAILOVER_MS);
    world.hold(A, Kind::Pong);
    world.resume(A);
    world.wait(300);
    let early = world.start(A, "add", &["x"]);
    assert!(matches!(world.answer(early), Some(Answer::Refused(_))));

    let pong = world.intercept(A, Kind::Pong);
    world.inject(pong.carrying(Message::Released(Key::user("y"), Stamp::default())));
    assert_eq!(world.run(A, "add", &["x"]), [1]);
}
