//! In a crowded store only claims wait for the beat.

use super::A;
use super::world::World;
use crate::Counter;

/// The longest beat, and a tick.
const BEAT_MS: u64 = 20;

#[test]
fn claims_wait_for_the_beat_and_appends_do_not() {
    let mut world = World::new();
    world.engine(A).set_call_interval(8);
    assert_eq!(world.run(A, "add", &["x"]), [1]);
    let claims = world.count(Counter::Claims);
    let add = world.start(A, "add", &["y"]);
    assert!(world.answer(add).is_none() && world.count(Counter::Claims) == claims);
    world.wait(BEAT_MS);
    assert_eq!(world.result(add), [1]);
}
