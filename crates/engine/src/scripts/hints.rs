//! A claim's hint names a grant that may yet be lost. It only says whom to ask.

use leaseflow_protocol::FencingToken;
use leaseflow_protocol::store::{Claimed, RecordRequest, Reply, Request};

use super::packet::{Body, Kind};
use super::world::World;
use super::{A, B, C};
use crate::{Counter, Ticket};

/// B wants x, and the store hints that `holder` has it.
fn hint(world: &mut World, holder: usize, token: u64) -> Ticket {
    world.hold(B, Kind::Claim);
    let add = world.start(B, "add", &["x"]);
    let claim = world.intercept(B, Kind::Claim);
    let hint = Claimed::Hint { holder: world.tenure(holder), token: FencingToken(token) };
    world.reply(claim, Reply::Claimed(vec![hint]));
    add
}

#[test]
fn the_holder_that_a_hint_names_is_asked() {
    let mut world = World::new();
    world.place(A, "x");
    let add = hint(&mut world, A, 1);
    assert_eq!(world.count(Counter::EarlyReleases), 1);
    world.release(B, Kind::Claim);
    assert_eq!(world.result(add), [2]);
}

#[test]
fn a_hint_is_not_passed_on_and_does_not_hide_a_lead_with_a_lower_token() {
    let mut world = World::new();
    world.place(A, "x");
    world.pause(C);
    let add = hint(&mut world, C, 7);
    world.wait(300);
    let claim = world.intercept(B, Kind::Claim);
    assert!(matches!(
        &claim.body,
        Body::Call(_, Request::Records(_, RecordRequest::Claim { known, .. })) if known.is_empty()
    ));
    world.inject(claim);
    assert_eq!(world.count(Counter::EarlyReleases), 1);
    world.release(B, Kind::Claim);
    assert_eq!(world.result(add), [2]);
}
