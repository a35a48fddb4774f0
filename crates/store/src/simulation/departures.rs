//! Scripts in which a node's replicas are moved away while it is down, and it then comes back.

use openraft::EntryPayload;

use super::disk::SimulatedDisk;
use super::markers::{
    JOURNALS, forget, fork_node_1, has_stopped, has_the_write, incarnation, with_a_bystander,
};
use super::moves::rearrange;
use super::operators::play;
use super::scripts::{append, call};
use super::world::World;
use crate::consensus::LogId;
use crate::control::placement::PlacementMap;
use crate::storage::{Disk, Stop};

/// Well over what a replica is kept for once it is known to be spare.
pub(super) const ERASURE_MS: u64 = 12_000;

pub(super) fn log_ends(world: &World, node: usize) -> Vec<Option<LogId>> {
    world.shape.groups().map(|group| world.nodes[node].disk.header(group).unwrap().last).collect()
}

pub(super) fn assert_fork_is_found_and_kept(world: &mut World, node: usize) {
    let (before, ends) = (incarnation(world), log_ends(world, node));
    world.nodes[node].may_stop_a_replica.set(true);
    for _ in 0..2 {
        world.kill(&[node]);
        world.start(node);
        world.run_for(ERASURE_MS);
        assert_eq!(log_ends(world, node), ends, "some of its history was erased");
        assert!(has_stopped(world, node));
    }
    assert_ne!(incarnation(world), before);
}

/// Only node 0 has a write, since node 1 was put back. It is replaced while it is down.
pub(super) fn replaced_with_the_only_copy() -> World {
    let mut world = forget(with_a_bystander(1 << 10), [append(1)], 300);
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(5000);
    assert_eq!(has_the_write(&mut world), Some(false));
    rearrange(&mut world, &[3], &[0]);
    world
}

#[test]
fn a_replaced_node_with_the_only_copy_of_a_write_keeps_all_its_data_and_says_so() {
    assert_fork_is_found_and_kept(&mut replaced_with_the_only_copy(), 0);
}

#[test]
fn a_replaced_node_is_compared_though_both_histories_have_the_same_ids() {
    for writes in [0, 100] {
        let mut world = fork_node_1(with_a_bystander(1 << 10), |entries| {
            entries.truncate(1);
            entries[0].payload = EntryPayload::Blank;
        });
        rearrange(&mut world, &[3], &[1]);
        (2..writes).for_each(|sequence| drop(call(&mut world, &[0, 2], append(sequence)).unwrap()));
        let header = |node: usize| world.nodes[node].disk.header(JOURNALS).unwrap();
        assert!(writes == 0 || header(0).purged > header(1).last);
        assert_fork_is_found_and_kept(&mut world, 1);
    }
}

#[test]
fn a_replaced_node_erases_nothing_until_a_member_has_answered() {
    let mut world = with_a_bystander(1 << 20);
    call(&mut world, &[0], append(1)).unwrap();
    world.kill(&[1]);
    rearrange(&mut world, &[3], &[1]);
    let (before, ends) = (incarnation(&world), log_ends(&world, 1));
    world.start(1);
    world.run_until("heard", |world| world.status(1).is_some_and(|it| it.groups.is_empty()));
    world.kill(&[0, 1, 2, 3]);
    world.start(1);
    world.run_for(ERASURE_MS);
    assert_eq!(log_ends(&world, 1), ends);
    assert_eq!(world.status(1).unwrap().uncompared.len(), 3);
    [0, 2, 3].into_iter().for_each(|node| world.start(node));
    world.run_until("erased it", |world| !world.nodes[1].disk.state().durable.has_a_log());
    assert_eq!(incarnation(&world), before);
}

/// Its log shows its move, and the group has all of that log. So only the stop keeps it.
#[test]
fn a_replica_that_stops_once_it_has_been_compared_is_not_erased() {
    let mut world = with_a_bystander(1 << 20);
    call(&mut world, &[0], append(1)).unwrap();
    rearrange(&mut world, &[3], &[0]);
    world.run_until("was compared", |world| {
        world.status(0).is_some_and(|it| it.groups.is_empty() && it.uncompared.is_empty())
    });
    world.kill(&[0]);
    let ends = log_ends(&world, 0);
    assert!(ends.iter().any(Option::is_some));
    let stop = Stop { reason: "a fork was found".into(), is_told: true };
    for (group, _) in world.shape.groups().zip(&ends).filter(|(_, end)| end.is_some()) {
        world.nodes[0].disk.save_stop(group, Some(&stop)).unwrap();
    }
    world.nodes[0].may_stop_a_replica.set(true);
    world.start(0);
    world.run_for(ERASURE_MS);
    assert_eq!(log_ends(&world, 0), ends, "some of its history was erased");
    assert!(has_stopped(&world, 0));
}

/// As the runbook has it: its placement map is deleted, and every other node is emptied.
fn keep_the_history_of_node_0(world: &mut World) {
    world.kill(&[0, 1, 2, 3]);
    // A real folder has that in its identity file too.
    let raised_floor = world.nodes[0].disk.placement().version_floor();
    world.nodes[0].disk.state().durable.placement =
        PlacementMap { raised_floor, ..Default::default() };
    for node in &world.nodes[1..] {
        let mut disk = node.disk.state();
        (disk.durable, disk.marks) = Default::default();
    }
    (0..4).for_each(|node| world.start(node));
    world.run_for(5000);
    world.add_client(async |client| drop(client.go_on_without(1).await));
}

#[test]
fn an_operator_can_keep_the_history_of_a_node_that_was_replaced() {
    let mut world = replaced_with_the_only_copy();
    assert_fork_is_found_and_kept(&mut world, 0);
    let raised_floor = world.nodes[0].disk.placement().version_floor();
    keep_the_history_of_node_0(&mut world);
    world.run_until("became ready", World::is_ready);
    assert_eq!(has_the_write(&mut world), Some(true));
    let version = |world: &World| world.nodes[1].disk.placement().version();
    world.run_until("recalled its version", |world| version(world) == raised_floor);
}

/// Only the journals fork, but no other disk will have the node's other groups.
#[test]
fn an_operator_can_keep_the_history_of_a_stopped_replica_that_was_moved_away() {
    let mut world = forget(with_a_bystander(1 << 10), [append(1)], 300);
    world.nodes[0].may_stop_a_replica.set(true);
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(5000);
    world.start(0);
    world.run_until("stopped a replica", |world| has_stopped(world, 0));
    rearrange(&mut world, &[3], &[0]);
    world.run_for(ERASURE_MS);

    keep_the_history_of_node_0(&mut world);
    world.run_for(10_000);
    assert_eq!(has_the_write(&mut world), Some(true));
    assert!(world.is_ready(), "no disk has the groups that did not fork");
}

/// The operator can reach it, but the other nodes cannot.
#[test]
fn a_node_that_has_not_been_compared_is_neither_let_go_nor_added_again() {
    let mut world = replaced_with_the_only_copy();
    for other in 1..4 {
        world.cut(0, other);
        world.cut(other, 0);
    }
    let ends = log_ends(&world, 0);
    world.start(0);
    world.run_for(1000);
    rearrange(&mut world, &[3], &[0]);
    play(&mut world, async |client| {
        assert!(!client.status_after_removal(0).await.unwrap().keeps_nothing());
    });
    play(&mut world, async |client| {
        let refusal = client.rearrange(&[0], &[], |_| panic!("it began")).await.unwrap_err();
        assert!(refusal.0.contains("have not been compared"), "{refusal}");
    });
    assert_eq!(log_ends(&world, 0), ends);
}

#[test]
fn a_node_that_has_been_compared_is_let_go() {
    let mut world = with_a_bystander(1 << 20);
    rearrange(&mut world, &[3], &[0]);
    play(&mut world, async |client| {
        assert!(client.status_after_removal(0).await.unwrap().keeps_nothing());
    });
}

/// Node 0 has had more elections than the other two, so its log wins, and theirs stop.
#[test]
fn a_replacement_is_refused_once_a_returning_history_has_stopped_a_majority() {
    let mut world = with_a_bystander(1 << 20);
    world.kill(&[2]);
    let copy = |disk: &SimulatedDisk| {
        let disk = disk.state();
        (disk.durable.clone(), disk.marks.clone())
    };
    let image = copy(&world.nodes[1].disk);
    for _ in 0..8 {
        world.kill(&[0]);
        world.run_for(1500);
        world.start(0);
        world.run_for(2500);
    }
    call(&mut world, &[0, 1], append(1)).unwrap();
    world.run_for(300);
    world.kill(&[0, 1]);
    let mut disk = world.nodes[1].disk.state();
    (disk.durable, disk.marks) = image;
    drop(disk);
    world.nodes.iter().for_each(|node| node.may_stop_a_replica.set(true));
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(5000);
    assert_eq!(has_the_write(&mut world), Some(false));
    world.kill(&[1, 2]);
    (0..3).for_each(|node| world.start(node));
    world.run_until("stopped a majority", |world| has_stopped(world, 1) && has_stopped(world, 2));
    play(&mut world, async |client| {
        let refusal = client.rearrange(&[3], &[0], drop).await.unwrap_err();
        assert!(refusal.0.contains("choose a history first"), "{refusal}");
    });
}
