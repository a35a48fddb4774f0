//! Scripts in which founders are created again under their old cluster id.

use super::bad_links::{self, Harm};
use super::disk::Durable;
use super::markers::{JOURNALS, has_the_write};
use super::moves::rearrange;
use super::scripts::{SHAPE, append, call, isolate};
use super::seeds;
use super::world::{CLUSTER, World};
use crate::shape::{Identity, Shape};
use crate::status::NodeStatus;

const FOUNDERS: [usize; 3] = [0, 1, 2];

/// Node 3 has taken the place of node 2.
fn moved_store() -> World {
    let mut world = World::with_joiners(0, SHAPE, 1 << 20, 1);
    world.run_until("became ready", World::is_ready);
    rearrange(&mut world, &[3], &[2]);
    world
}

fn create_again(world: &mut World, nodes: &[usize], nonce: u64) {
    create_without_starting(world, nodes, nonce);
    nodes.iter().for_each(|node| world.start(*node));
}

fn create_without_starting(world: &mut World, nodes: &[usize], nonce: u64) {
    world.kill(nodes);
    for &node in nodes {
        let identity = Identity { cluster: CLUSTER, shape: world.shape, index: node as u16 };
        let mut disk = world.nodes[node].disk.state();
        disk.durable = Durable::created(identity, nonce << node);
        disk.marks.clear();
    }
    world.run_for(100);
}

fn founders_serve(world: &World) -> bool {
    let has_all = |node: NodeStatus| node.is_ready() && node.groups.len() == SHAPE.groups().count();
    FOUNDERS.into_iter().all(|node| world.status(node).is_some_and(has_all))
}

fn assert_keeps_serving(world: &mut World) {
    world.run_for(5000);
    assert!(founders_serve(world), "{:#?}", Vec::from_iter(world.statuses()));
}

#[test]
fn a_node_that_is_left_from_an_earlier_store_does_the_new_one_no_harm() {
    let mut world = moved_store();
    world.kill(&[3]);
    create_again(&mut world, &FOUNDERS, 100);
    world.run_until("made a new store", founders_serve);
    world.start(3);
    assert_keeps_serving(&mut world);
}

#[test]
fn nor_does_one_that_runs_while_the_new_store_is_created() {
    let mut world = moved_store();
    create_again(&mut world, &FOUNDERS, 100);
    assert_keeps_serving(&mut world);
}

#[test]
fn an_empty_disk_joins_the_founders_though_the_earlier_store_is_heard_first() {
    // It may have that node's address too.
    for addresses_given in [3, 4] {
        bad_links::enable(0);
        let mut world = moved_store();
        world.kill(&[3]);
        create_again(&mut world, &FOUNDERS, 100);
        world.run_until("made a new store", founders_serve);
        world.kill(&[0]);
        world.nodes[0].disk.state().durable = Durable::default();
        world.nodes[0].addresses_given.set(addresses_given);
        for founder in [1, 2] {
            bad_links::harm(&world.names[founder], &world.names[0], Harm::Takes(100));
        }
        world.start(0);
        world.start(3);
        world.run_for(1000);
        bad_links::heal();
        world.run_until("took it back", founders_serve);
    }
}

#[test]
fn a_founder_that_alone_is_created_again_rejoins_the_others() {
    let mut world = moved_store();
    create_again(&mut world, &[0], 100);
    world.run_until("became ready", World::is_ready);
    let creation = |node: usize| world.nodes[node].disk.state().durable.placement.creation.id();
    assert!(creation(0).is_some() && creation(0) == creation(3));
}

#[test]
fn a_founder_may_be_created_again_before_the_last_has_started() {
    let mut world = World::new(0, SHAPE, 1 << 20);
    world.kill(&[2]);
    world.run_for(1000);
    create_again(&mut world, &[0], 100);
    world.run_for(1000);
    world.start(2);
    world.run_until("became ready", World::is_ready);
}

#[test]
fn a_founder_may_be_created_again_while_the_founders_run_two_at_a_time() {
    let mut world = World::new(0, SHAPE, 1 << 20);
    world.kill(&[0]);
    world.run_for(3000);
    world.kill(&[2]);
    world.start(0);
    world.run_for(3000);
    // Node 1 has settled on node 0's first nonce, and node 2 will on its second.
    world.kill(&[1]);
    create_again(&mut world, &[0], 100);
    world.start(2);
    world.run_for(3000);
    world.start(1);
    world.run_for(20_000);
    let creation = |node: usize| world.nodes[node].disk.state().durable.placement.creation.id();
    let creations = FOUNDERS.map(creation);
    assert!(creations.iter().all(Option::is_some));
    assert!(founders_serve(&world), "they have settled on {creations:?}");
}

/// Node 0 has settled but not voted, and then hears only a founder of another store.
#[test]
fn a_founder_gives_way_to_no_store_that_shares_no_founder_with_its_own() {
    let mut world = World::new(0, SHAPE, 1 << 20);
    create_again(&mut world, &FOUNDERS, 1000);
    world.run_until("became ready", World::is_ready);
    world.kill(&FOUNDERS);
    let earlier = world.nodes[2].disk.state().durable.clone();
    create_again(&mut world, &[0], 100);
    for node in [1, 2] {
        create_again(&mut world, &[node], 100);
        world.run_for(3000);
        world.kill(&[node]);
    }
    let creation = |world: &World| world.nodes[0].disk.state().durable.placement.creation.id();
    let own = creation(&world).unwrap();
    world.nodes[2].disk.state().durable = earlier;
    world.start(2);
    world.run_for(5000);
    assert_eq!(creation(&world), Some(own));
}

/// Only nodes 0 and 1 have a write, and all are stopped.
fn with_node_2_behind(seed: u64) -> World {
    let mut world = World::new(seed, SHAPE, 1 << 20);
    world.run_until("became ready", World::is_ready);
    world.kill(&[2]);
    world.run_for(2000);
    call(&mut world, &[0, 1], append(1)).unwrap();
    world.kill(&[0, 1]);
    world
}

fn reboot(world: &mut World, nodes: &[usize]) {
    world.kill(nodes);
    for &node in nodes {
        world.nodes[node].disk.state().marks.clear();
        world.start(node);
    }
}

fn assert_only_an_operator_gives_up_the_write(world: &mut World, without: &[u16]) {
    world.run_for(3000);
    assert_eq!(has_the_write(world), None);
    for &node in without {
        assert!(world.statuses().any(|status| status.awaiting().contains(&node)));
        world.add_client(async move |client| drop(client.go_on_without(node).await));
    }
    world.run_until("became ready", World::is_ready);
    assert_eq!(has_the_write(world), Some(false));
}

/// The third is up, cut off or down as they start. In the later seeds all reboot midway.
#[test]
fn a_majority_that_is_created_again_waits_for_an_operator() {
    for seed in seeds(0..9) {
        println!("seed {seed}");
        let mut world = with_node_2_behind(seed);
        if seed % 3 == 1 {
            isolate(&mut world, 2);
        }
        if seed % 3 != 2 {
            world.start(2);
        }
        create_again(&mut world, &[0, 1], 100);
        world.run_for(seed % 3 * 1000);
        world.heal();
        world.start(2);
        if seed >= 3 {
            world.run_for(4 << (seed % 10));
            reboot(&mut world, &FOUNDERS);
        }
        assert_only_an_operator_gives_up_the_write(&mut world, &[0]);
    }
}

#[test]
fn a_founder_that_is_created_again_makes_a_majority_with_an_empty_disk() {
    let mut world = with_node_2_behind(0);
    world.start(2);
    create_again(&mut world, &[0], 100);
    world.run_for(3000);
    world.nodes[1].disk.state().durable = Durable::default();
    reboot(&mut world, &FOUNDERS);
    assert_only_an_operator_gives_up_the_write(&mut world, &[0]);
}

#[test]
fn a_group_whose_replicas_are_all_created_again_waits_though_no_log_shows_a_write() {
    let mut world = World::new(0, Shape { nodes: 5, ..SHAPE }, 1 << 20);
    world.run_until("became ready", World::is_ready);
    call(&mut world, &FOUNDERS, append(1)).unwrap();
    let replicas = world.shape.replicas_of(JOURNALS);
    create_again(&mut world, &Vec::from_iter(replicas.iter().copied().map(usize::from)), 100);
    assert_only_an_operator_gives_up_the_write(&mut world, &replicas);
}

#[test]
fn one_founder_that_is_created_again_loses_no_write_and_needs_no_operator() {
    let mut world = with_node_2_behind(0);
    world.start(2);
    create_again(&mut world, &[0], 100);
    assert_eq!(has_the_write(&mut world), None);
    // Each has caught up before the next.
    for node in [1, 2] {
        reboot(&mut world, &FOUNDERS);
        world.run_until("became ready", World::is_ready);
        create_again(&mut world, &[node], 100);
    }
    reboot(&mut world, &FOUNDERS);
    world.run_until("became ready", World::is_ready);
    assert_eq!(has_the_write(&mut world), Some(true));
}

/// The third has settled on their first nonces, so it cannot tell that they never served.
#[test]
fn a_first_creation_that_was_botched_is_mended_by_creating_every_founder_again() {
    for seed in seeds(0..12) {
        println!("seed {seed}");
        let mut world = World::new(seed, SHAPE, 1 << 20);
        let [one, other] = [seed, seed + 1].map(|node| node as usize % 3);
        world.cut(one, other);
        world.cut(other, one);
        world.run_for(5000);
        create_without_starting(&mut world, &[one, other], 100);
        world.heal();
        world.start(one);
        world.run_for(seed / 3 % 4 * 700);
        world.start(other);
        world.run_for(3000);
        assert_eq!(has_the_write(&mut world), None);
        create_again(&mut world, &FOUNDERS, 1000);
        world.run_until("became ready", World::is_ready);
    }
}

/// To node 2, all is just as in the script above.
#[test]
fn a_majority_that_is_created_again_waits_though_the_rest_never_saw_an_election() {
    let mut world = with_node_2_behind(0);
    let placement = world.nodes[2].disk.state().durable.placement.clone();
    create_without_starting(&mut world, &FOUNDERS, 100);
    world.nodes[2].disk.state().durable.placement = placement;
    FOUNDERS.into_iter().for_each(|node| world.start(node));
    assert_only_an_operator_gives_up_the_write(&mut world, &[0]);
}
