//! A node that was slow takes its groups back one at a time, and ever less often.

use super::bad_links::{self, Harm};
use super::gray_failures::{CLIENTS, harm_links, under_load};
use super::scripts::leads_all;
use super::world::World;

const STEP_MS: u64 = 50;

fn groups_led(world: &World) -> usize {
    let groups = world.status(0).into_iter().flat_map(|status| status.groups);
    groups.filter(|group| group.leader == Some(0)).count()
}

fn ms_until(world: &mut World, holds: impl Fn(&World) -> bool) -> u64 {
    let mut steps = (0..60_000).step_by(STEP_MS as usize);
    let step = |_: &u64| {
        let has_held = holds(world);
        world.run_for(if has_held { 0 } else { STEP_MS });
        has_held
    };
    steps.find(step).expect("it never came about")
}

#[test]
fn a_node_that_is_slow_whenever_it_leads_is_tried_with_one_group_and_ever_less_often() {
    let (mut world, _) = under_load(0);
    let waits_ms = [(); 4].map(|()| {
        harm_links(&world, 0, CLIENTS, Harm::Delays);
        world.run_until("gave way", |world| groups_led(world) == 0);
        bad_links::heal();
        let wait_ms = ms_until(&mut world, |world| groups_led(world) > 0);
        world.run_for(300);
        assert_eq!(groups_led(&world), 1);
        wait_ms
    });
    assert!(waits_ms.is_sorted() && waits_ms[3] > 4 * waits_ms[0], "{waits_ms:?}");
    world.run_until("led again", |world| leads_all(world, 0));
}
