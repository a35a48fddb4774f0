//! Scripts in which every placement map is lost, and only one disk has the log of an added group.

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Reply, Request, Sequence};

use super::forgotten_handovers::{give_up_on, hand_over};
use super::markers::JOURNALS;
use super::moves::rearrange;
use super::scripts::{SHAPE, call, leads_all};
use super::world::{World, incompressible};
use crate::command::SplitStep;
use crate::control::placement::PlacementMap;
use crate::shape::{Group, NodeIndex};
use crate::status::Phase;
use crate::storage::{Disk, Stop};

const CHILD: Group = Group::Journals(1);
const TENURE: Tenure = Tenure(1001);
/// With the first, a table has the group's members and the log's first entry is gone.
const RETAINED_BYTES: [u64; 2] = [1 << 10, 1 << 20];

pub(super) fn settled_without_healing(log_retained_bytes: u64, joiners: NodeIndex) -> World {
    let mut world = World::with_joiners(1, SHAPE, log_retained_bytes, joiners).without_healing();
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    world
}

fn with_a_write_in_a_child(log_retained_bytes: u64, nodes: [NodeIndex; 3]) -> World {
    let mut world = settled_without_healing(log_retained_bytes, 1);
    hand_over(&mut world, JOURNALS, CHILD, nodes.into());
    let append = JournalRequest::Append { sequence: Sequence(1), entry: incompressible(4000) };
    call(&mut world, &[0, 1, 2], Request::Journal(TENURE, append)).unwrap();
    world.run_for(3000);
    world
}

fn assert_has_the_write(world: &mut World) {
    let read = Request::Journal(TENURE, JournalRequest::Read { after: Sequence(0) });
    let reply = (0..3).find_map(|_| call(world, &[0, 1, 2], read.clone()).ok());
    assert!(
        matches!(&reply, Some(Reply::Entries { entries, .. }) if entries.len() == 1),
        "{reply:?}"
    );
}

fn lose_map(world: &World, node: usize) {
    // A real folder has that in its identity file too.
    let raised_floor = world.nodes[node].disk.placement().version_floor();
    world.nodes[node].disk.state().durable.placement =
        PlacementMap { raised_floor, ..Default::default() };
}

/// Stops every node. The rest are emptied and rebooted.
fn keep_only(world: &mut World, kept: usize) {
    world.kill(&[0, 1, 2, 3]);
    lose_map(world, kept);
    for node in (0..4).filter(|node| *node != kept) {
        let mut disk = world.nodes[node].disk.state();
        (disk.durable, disk.marks) = Default::default();
    }
}

/// Takes `kept` away as soon as nodes 1 and 2 have heard of the child, and then brings it back.
fn assert_child_waits_for(world: &mut World, kept: usize) {
    let has_heard =
        |world: &World, node: usize| world.nodes[node].disk.placement().added.contains_key(&CHILD);
    while !(has_heard(world, 1) && has_heard(world, 2)) {
        assert!(world.sim.elapsed().as_secs() < 60, "nobody heard of the child");
        world.run_for(1);
    }
    world.cut_power(&[kept]);
    world.run_for(10_000);
    for node in [1, 2] {
        let groups = world.status(node).unwrap().groups;
        let child = groups.iter().find(|group| group.name == CHILD.to_string()).unwrap();
        assert_eq!(child.phase, Phase::Waiting, "the child started empty");
        assert!(child.awaiting.contains(&(kept as NodeIndex)));
    }
    world.start(kept);
}

#[test]
fn a_child_never_starts_empty_while_a_disk_with_no_map_has_its_log() {
    for bytes in RETAINED_BYTES {
        let mut world = with_a_write_in_a_child(bytes, [0, 1, 2]);
        keep_only(&mut world, 0);
        (0..4).for_each(|node| world.start(node));
        world.run_for(5000);
        world.add_client(async |client| drop(client.go_on_without(1).await));
        assert_child_waits_for(&mut world, 0);
        give_up_on(&mut world, 1);
        world.run_until("became ready", World::is_ready);
        assert_has_the_write(&mut world);
    }
}

#[test]
fn the_history_of_a_stopped_child_can_be_kept_with_no_map_and_no_markers() {
    for bytes in RETAINED_BYTES {
        let mut world = with_a_write_in_a_child(bytes, [0, 1, 2]);
        keep_only(&mut world, 0);
        let stop = Stop { reason: "a fork was found".into(), is_told: true };
        world.nodes[0].disk.save_stop(CHILD, Some(&stop)).unwrap();
        world.nodes[0].may_stop_a_replica.set(true);
        (0..4).for_each(|node| world.start(node));
        give_up_on(&mut world, 1);
        world.run_until("became ready", World::is_ready);
        assert_has_the_write(&mut world);
    }
}

/// The founders hear from every node that they know of, and none has the child.
#[test]
fn a_child_never_starts_empty_while_a_node_that_was_forgotten_has_its_log() {
    let mut world = with_a_write_in_a_child(1 << 20, [1, 2, 3]);
    keep_only(&mut world, 3);
    (0..3).for_each(|node| world.start(node));
    world.run_for(5000);
    world.start(3);
    assert_child_waits_for(&mut world, 3);
}

#[test]
fn a_disk_with_no_map_has_the_groups_that_were_moved_to_it() {
    for bytes in RETAINED_BYTES {
        let mut world = with_a_write_in_a_child(bytes, [0, 1, 2]);
        rearrange(&mut world, &[3], &[0]);
        world.run_for(3000);
        keep_only(&mut world, 3);
        (0..4).for_each(|node| world.start(node));
        give_up_on(&mut world, 1);
        world.run_until("became ready", World::is_ready);
        assert_has_the_write(&mut world);
    }
}

/// The child's own nodes are down, so only its parent can speak of it.
#[test]
fn a_parent_that_replays_a_split_does_not_call_its_child_new() {
    let mut world = settled_without_healing(1 << 20, 3);
    world.kill(&[3, 4, 5]);
    world.add_client(async |client| {
        client.take(JOURNALS, SplitStep::CreateChild(CHILD, [3, 4, 5].into())).await.unwrap();
    });
    world.run_for(3000);
    world.kill(&[2]);
    (3..6).for_each(|node| world.start(node));
    give_up_on(&mut world, 2);
    hand_over(&mut world, JOURNALS, CHILD, [3, 4, 5].into());
    world.kill(&[0, 1, 3, 4, 5]);
    (0..3).for_each(|node| lose_map(&world, node));
    (0..3).for_each(|node| world.start(node));
    let map_of = |world: &World, node: usize| world.nodes[node].disk.placement();
    for _ in 0..8000 {
        world.run_for(1);
        assert!((0..3).all(|node| map_of(&world, node).founding_of(CHILD).is_none()));
    }
    assert!((0..3).all(|node| map_of(&world, node).added[&CHILD].is_over));
}
