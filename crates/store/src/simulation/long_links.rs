//! Store nodes that are all far from each other, so that none is slower than the rest.

use std::cell::Cell;
use std::rc::Rc;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Request, Sequence, Store};

use super::bad_links::{self, Harm};
use super::deposits::reboot;
use super::gray_failures::harm_links;
use super::moves::rearrange;
use super::operators::ends_within;
use super::scripts::SHAPE;
use super::world::World;
use crate::Client;
use crate::rollback::startup::ABANDONMENT_TERMS;

fn set_links(world: &World, harm: Harm) {
    let nodes = 0..world.nodes.len();
    nodes.clone().for_each(|node| harm_links(world, node, nodes.clone(), harm));
}

/// With one node to spare.
fn far_apart(round_trip_ms: u64) -> World {
    bad_links::enable(0);
    let mut world = World::with_joiners(0, SHAPE, 1 << 20, 1);
    set_links(&world, Harm::Takes(round_trip_ms / 2));
    world.run_until("became ready", World::is_ready);
    world
}

fn commits(world: &mut World) -> bool {
    let has_committed = Rc::new(Cell::new(false));
    let slot = has_committed.clone();
    world.add_client(async move |client| {
        let append = JournalRequest::Append { sequence: Sequence(1), entry: "entry".into() };
        while client.call(Request::Journal(Tenure(1), append.clone())).await.is_err() {}
        slot.set(true);
    });
    world.run_for(20_000);
    has_committed.get()
}

#[test]
fn status_says_so_while_a_leader_is_too_far_to_commit() {
    bad_links::enable(0);
    // A follower counts as ready for a second after each message. Healing shifts when those come.
    let mut world = World::with_joiners(0, SHAPE, 1 << 20, 1).without_healing();
    set_links(&world, Harm::Takes(0));
    world.run_until("became ready", World::is_ready);
    // No probe is waited for so long.
    set_links(&world, Harm::Takes(1400));
    assert!(!commits(&mut world));
    assert!((0..3).all(|node| !world.status(node).unwrap().is_ready()));
    bad_links::heal();
    assert!(commits(&mut world));
    assert!(world.is_ready());
}

#[test]
fn that_leader_is_not_ready_at_any_moment() {
    let mut world = far_apart(0);
    set_links(&world, Harm::Takes(1400));
    assert!(!commits(&mut world));
    for _ in 0..100 {
        assert!(!world.status(0).unwrap().is_ready());
        world.run_for(100);
    }
    bad_links::heal();
    assert!(commits(&mut world));
}

#[test]
fn at_no_distance_is_a_store_ready_that_cannot_commit() {
    for round_trip_ms in [1400, 1800, 2000] {
        let mut world = far_apart(0);
        set_links(&world, Harm::Takes(round_trip_ms / 2));
        assert!(commits(&mut world) || !world.is_ready(), "at {round_trip_ms} ms");
    }
}

#[test]
fn nodes_that_are_150_ms_apart_elect_commit_and_move() {
    let mut world = far_apart(150);
    assert!(commits(&mut world));
    world.kill(&[0]);
    assert!(commits(&mut world));
    rearrange(&mut world, &[3], &[0]);
    assert!(commits(&mut world));
}

#[test]
fn a_leader_that_is_150_ms_away_forgets_whom_an_operator_gave_up_on() {
    let mut world = far_apart(150);
    assert!(commits(&mut world));
    let leader = world.status(0).unwrap().groups[1].leader.unwrap();
    let (given_up, third) = ((leader + 1) % 3, (leader + 2) % 3);
    world.add_client(async move |client| drop(client.go_on_without(given_up).await));
    world.run_for(5000);

    // That node is back in use, and commits what the leader lacks.
    let [leader, given_up, third] = [leader, given_up, third].map(usize::from);
    for other in [given_up, third] {
        world.cut(leader, other);
        world.cut(other, leader);
    }
    world.run_for(10_000);
    world.kill(&[given_up, third]);
    world.heal();
    world.start(given_up);
    assert!(commits(&mut world));
    assert!(world.status(leader).unwrap().groups[1].term < ABANDONMENT_TERMS);
}

#[test]
fn nodes_that_are_300_ms_apart_commit() {
    assert!(commits(&mut far_apart(300)), "a leader's lease is over before it hears");
}

#[test]
fn nodes_that_are_further_apart_elect_commit_and_move_too() {
    for round_trip_ms in [220, 600] {
        let mut world = far_apart(round_trip_ms);
        world.kill(&[0]);
        assert!(commits(&mut world));
        let replace = async |client: Client| client.rearrange(&[3], &[0], drop).await;
        assert!(ends_within(&mut world, 200, replace));
        assert!(commits(&mut world));
    }
}

#[test]
fn timeouts_grow_with_the_distance_and_shrink_again() {
    let mut world = far_apart(0);
    set_links(&world, Harm::Takes(600));
    assert!(commits(&mut world));
    bad_links::heal();
    world.run_for(15_000);
    let leader = |world: &World, node: usize| world.status(node).unwrap().groups[1].leader;
    let first = leader(&world, 0).unwrap();
    world.cut_power(&[first.into()]);
    world.run_for(2000);
    assert!(leader(&world, usize::from(first + 1) % 3).is_some_and(|next| next != first));
}

#[test]
fn a_far_node_can_be_rebooted_beside_a_dead_one() {
    for round_trip_ms in [600, 1200] {
        let mut world = far_apart(0);
        set_links(&world, Harm::Takes(round_trip_ms / 2));
        world.cut_power(&[2]);
        world.run_for(30_000);
        assert!(commits(&mut world));
        world.stop_cleanly(1);
        bad_links::heal();
        reboot(&mut world, 1);
        assert!(commits(&mut world), "it left no deposit at {round_trip_ms} ms");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_far_node_hands_its_groups_over_in_the_time_that_it_has() {
    let mut world = far_apart(0);
    set_links(&world, Harm::Takes(300));
    assert!(commits(&mut world));
    let leader = world.status(0).unwrap().groups[1].leader.unwrap();
    world.nodes[usize::from(leader)].stopping.notify_waiters();
    world.run_for(5500);
    let groups = world.statuses().flat_map(|status| status.groups);
    let leaders = Vec::from_iter(groups.map(|group| group.leader));
    assert!(leaders.iter().all(|it| it.is_some_and(|it| it != leader)), "known issue: {leaders:?}");
}
