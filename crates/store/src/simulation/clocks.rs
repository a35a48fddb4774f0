//! One node's wrong clock moves neither the store's time nor the id window.

use leaseflow_protocol::IdWindow;
use leaseflow_protocol::store::{MetaRequest, Reply, Request};

use super::scripts::{call, settled};
use super::world::{LEADS_MS, World};

const HOUR_MS: u64 = 3_600_000;

/// Asserts that the store's time is `lead_ms` ahead of the true one, give or take its own delays.
#[track_caller]
fn assert_lead(world: &mut World, lead_ms: u64) {
    let reply = call(world, &[0, 1, 2], Request::Meta(MetaRequest::Clock));
    let Ok(Reply::Clock { unix_ms, .. }) = reply else { panic!("{reply:?}") };
    let expected_ms = world.sim.elapsed().as_millis() as u64 + lead_ms;
    assert!((expected_ms - 200..=expected_ms).contains(&unix_ms), "{unix_ms} at {expected_ms}");
}

#[test]
fn one_nodes_clock_does_not_move_the_stores_time_though_it_leads_or_another_is_down() {
    for (wrong, down) in [(0, 1), (1, 0), (1, 2), (2, 0)] {
        let mut world = settled();
        world.run_for(500);
        LEADS_MS.set([0, 1, 2].map(|node| if node == wrong { HOUR_MS } else { 0 }));
        assert_lead(&mut world, 0);
        world.kill(&[down]);
        world.run_for(5000);
        assert_lead(&mut world, 0);
        world.kill(&[wrong]);
        world.start(wrong);
        world.run_for(5000);
        assert_lead(&mut world, 0);
    }
}

#[test]
fn the_stores_time_follows_a_majority_that_its_leader_is_not_in() {
    let mut world = settled();
    LEADS_MS.set([0, HOUR_MS, HOUR_MS]);
    world.run_for(500);
    assert_lead(&mut world, HOUR_MS);
}

#[test]
fn one_nodes_clock_takes_nothing_off_the_id_window() {
    const LENGTH_MS: u64 = 2000;
    let mut world = settled();
    world.run_for(LENGTH_MS);
    let window = IdWindow { length_ms: Some(LENGTH_MS), horizon_ms: 0 };
    let mut ask = |request| {
        world.run_for(200);
        let reply = call(&mut world, &[0, 1, 2], Request::Meta(request)).unwrap();
        (reply, world.sim.elapsed().as_millis() as u64)
    };
    ask(MetaRequest::SetIdWindow { window, revision: 0, by: None });
    LEADS_MS.set([HOUR_MS, 0, 0]);
    (0..100).for_each(|_| drop(ask(MetaRequest::Clock)));
    let (Reply::View(view), now_ms) = ask(MetaRequest::View) else { panic!("it gave no view") };
    let left_ms = now_ms - view.id_window.horizon_ms;
    assert!((LENGTH_MS..2 * LENGTH_MS).contains(&left_ms), "{left_ms}");
}
