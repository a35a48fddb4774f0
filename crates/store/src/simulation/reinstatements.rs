//! Scripts in which an operator puts the history of a stopped replica back in service.

use std::time::Duration;

use leaseflow_protocol::store::{MetaRequest, Request};

use super::departures::ERASURE_MS;
use super::markers::{JOURNALS, forget, has_stopped, has_the_write, incarnation, with_a_bystander};
use super::moves::rearrange;
use super::scripts::{append, call};
use super::world::World;
use crate::control::healing::state::HealingConfig;
use crate::shape::{Group, NodeIndex};
use crate::storage::Disk;

/// Only node 0 has a write, and that replica has stopped.
fn stopped() -> World {
    let mut world = forget(with_a_bystander(1 << 10), [append(1)], 300);
    world.nodes.iter().for_each(|node| node.may_stop_a_replica.set(true));
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(5000);
    world.start(0);
    world.run_until("stopped a replica", |world| has_stopped(world, 0));
    world.run_for(1000);
    assert_eq!(has_the_write(&mut world), Some(false));
    world
}

/// Node 0 has been removed since, and has erased its other replicas.
fn stopped_and_removed() -> World {
    let mut world = stopped();
    rearrange(&mut world, &[3], &[0]);
    world.run_for(ERASURE_MS);
    assert_eq!(world.nodes[0].disk.header(Group::Meta).unwrap().last, None);
    world
}

fn go_on_from(world: &mut World, node: NodeIndex) {
    world.add_informed_client(async move |client| drop(client.go_on_from(node).await));
}

fn assert_goes_on_from(world: &mut World, node: NodeIndex, has_it: bool) {
    let before = incarnation(world);
    go_on_from(world, node);
    world.run_for(ERASURE_MS);
    assert_eq!(has_the_write(world), Some(has_it));
    assert_ne!(incarnation(world), before);
    call(world, &[0, 1, 2], Request::Meta(MetaRequest::View)).unwrap();
}

/// One node at a time, as the runbook has it.
fn give_up_the_other_history(world: &mut World) {
    for node in 1..4 {
        assert!(has_stopped(world, node));
        world.nodes[node].has_forked.set(true);
        let index = node as NodeIndex;
        world.add_informed_client(async move |client| drop(client.go_on_without(index).await));
        world.run_until("condemned it", |world| world.nodes[node].disk.state().condemned.is_some());
        world.kill(&[node]);
        world.nodes[node].disk.state().durable = Default::default();
        world.start(node);
        world.run_until("came back", |world| world.status(node).is_some_and(|it| it.is_ready()));
    }
}

fn assert_outlives_node_0(world: &mut World) {
    world.run_until("had three replicas", |world| {
        let membership = world.nodes[1].disk.placement().membership(world.shape, JOURNALS);
        membership.voters.len() == 3 && membership.outgoing.is_empty() && world.is_ready()
    });
    world.kill(&[0]);
    assert_eq!(has_the_write(world), Some(true));
}

#[test]
fn an_operator_can_keep_the_history_of_a_stopped_replica_that_was_moved_away() {
    let mut world = stopped_and_removed();
    assert_goes_on_from(&mut world, 0, true);
    give_up_the_other_history(&mut world);
    rearrange(&mut world, &[], &[]);
    assert_outlives_node_0(&mut world);
}

#[test]
fn healing_gives_a_group_that_has_gone_on_from_one_replica_its_others() {
    let mut world = stopped_and_removed();
    assert_goes_on_from(&mut world, 0, true);
    let config =
        HealingConfig { replace_after: Some(Duration::from_secs(3)), ..Default::default() };
    world.nodes.iter().for_each(|node| node.healing.set(config));
    give_up_the_other_history(&mut world);
    assert_outlives_node_0(&mut world);
}

#[test]
fn the_history_that_was_not_chosen_is_kept_and_can_be_chosen_in_turn() {
    for mut world in [stopped, stopped_and_removed].map(|world| world()) {
        assert_goes_on_from(&mut world, 0, true);
        assert_goes_on_from(&mut world, 2, false);
        assert_goes_on_from(&mut world, 0, true);
    }
}

#[test]
fn going_on_from_a_node_with_no_stopped_replica_changes_nothing() {
    let mut world = stopped();
    let before = incarnation(&world);
    go_on_from(&mut world, 1);
    world.run_for(5000);
    assert_eq!((has_the_write(&mut world), incarnation(&world)), (Some(false), before));
}

#[test]
fn going_on_from_a_replica_can_be_cut_short_at_any_point_and_said_again() {
    for wait_ms in (0..10).map(|step| step * 6) {
        let mut world = stopped_and_removed();
        let (before, header) = (incarnation(&world), world.nodes[0].disk.header(JOURNALS).unwrap());
        world.nodes[0].disk.state().sync_ms_max = 20;
        go_on_from(&mut world, 0);
        assert!((0..5000).any(|_| {
            world.run_for(1);
            world.nodes[0].disk.header(JOURNALS).unwrap() != header
        }));
        world.run_for(wait_ms);
        world.cut_power(&[0]);
        world.nodes[0].disk.state().marks.clear();
        world.start(0);
        world.run_for(2000);
        go_on_from(&mut world, 0);
        world.run_for(5000);
        assert_eq!(has_the_write(&mut world), Some(true));
        assert_ne!(incarnation(&world), before);
    }
}
