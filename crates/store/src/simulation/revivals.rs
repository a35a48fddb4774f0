//! Scripts in which the nodes that a group has left look like the whole of it.
//!
//! Node 2 misses a move, and then nodes 0 and 1 forget it, while every node that
//! knows of it is down. Between them they are the whole of the first membership.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use leaseflow_protocol::store::{
    JournalRequest, MetaRequest, RecordRequest, Request, Sequence, Store,
};
use leaseflow_protocol::{Key, Tenure};
use tokio::time::sleep;

use super::disk::Durable;
use super::faults::Run;
use super::moves::{JOINERS, THREE_REPLICAS, rearrange};
use super::scripts::{SHAPE, append, call};
use super::world::World;
use crate::shape::{ClusterId, Group, Identity};
use crate::status::{NodeStatus, Phase};
use crate::storage::{Disk, LogWrite};

/// Returns the initial nodes' disks as they were before the move. Node 2 is left with no placement
/// map.
fn leave_the_founders() -> (Run, Vec<Durable>) {
    let mut run = Run::start(THREE_REPLICAS, JOINERS);
    run.world.run_for(500);
    let disks = run.world.nodes.iter().map(|node| node.disk.state().durable.clone());
    let disks: Vec<_> = disks.take(3).collect();
    run.world.kill(&[2]);
    rearrange(&mut run.world, &[3, 4, 5], &[0, 1, 2]);
    run.world.run_for(1000);
    // So that they erase their replicas.
    run.world.kill(&[0, 1]);
    (0..2).for_each(|node| run.world.start(node));
    run.world.run_for(500);
    run.world.kill(&[0, 1, 3, 4, 5]);
    run.world.nodes[2].disk.state().durable.placement = Default::default();
    // With that it has forgotten its own runs, as an old disk has.
    run.world.nodes[2].may_restart.set(true);
    // These clients know of the move, and would tell.
    for (client, founder) in itertools::iproduct!(6..run.world.names.len(), 0..3) {
        run.world.cut(client, founder);
    }
    (run, disks)
}

/// Gives nodes 0 and 1 these disks, as they were before they had heard of another node.
fn restore(world: &World, disks: &[Durable], has_rebooted: bool) {
    for (node, durable) in world.nodes.iter().zip(disks).take(2) {
        let mut disk = node.disk.state();
        disk.durable = durable.clone();
        disk.durable.placement = Default::default();
        disk.marks.retain(|_, _| !has_rebooted);
        node.may_restart.set(!has_rebooted);
    }
}

fn assert_waiting(world: &mut World, duration_ms: u64) {
    for _ in 0..duration_ms / 10 {
        world.run_for(10);
        let mut groups = (0..2).flat_map(|node| world.status(node)).flat_map(|node| node.groups);
        assert!(groups.all(|group| group.phase == Phase::Waiting));
    }
}

fn assert_no_revival(mut run: Run) {
    (0..3).for_each(|node| run.world.start(node));
    assert_waiting(&mut run.world, 5000);
    run.mend(&[3, 4, 5]);
    run.audit(0);
}

#[test]
fn empty_disks_revive_no_group() {
    let (run, _) = leave_the_founders();
    restore(&run.world, &[Durable::default(), Durable::default()], true);
    assert_no_revival(run);
}

#[test]
fn old_disks_revive_no_group_while_their_markers_last() {
    let (run, disks) = leave_the_founders();
    restore(&run.world, &disks, false);
    assert_no_revival(run);
}

#[test]
fn old_disks_revive_no_group_if_they_are_given_a_newcomers_address() {
    let (run, disks) = leave_the_founders();
    restore(&run.world, &disks, true);
    run.world.nodes[..2].iter().for_each(|node| node.addresses_given.set(4));
    assert_no_revival(run);
}

#[test]
fn old_disks_revive_no_group_while_a_newcomer_that_only_a_founder_knows_of_is_slow() {
    let (run, disks) = leave_the_founders();
    restore(&run.world, &disks, true);
    assert_waiting_for_a_slow_newcomer(run, &disks[2]);
}

/// Disks as they were created begin no incarnation, which would have them consult everyone anyway.
#[test]
fn unused_disks_revive_no_group_while_a_newcomer_that_only_a_founder_knows_of_is_slow() {
    let (run, disks) = leave_the_founders();
    let unused = [0, 1].map(|index| {
        let identity = Identity { cluster: ClusterId(1), shape: run.world.shape, index };
        let mut disk = Durable::default();
        disk.apply(&LogWrite::founding(identity));
        disk
    });
    restore(&run.world, &unused, true);
    assert_waiting_for_a_slow_newcomer(run, &disks[2]);
}

/// Only node 2 knows of the newcomers, by the placement map of its `old` disk.
fn assert_waiting_for_a_slow_newcomer(mut run: Run, old: &Durable) {
    run.world.nodes[2].disk.state().durable.placement = old.placement.clone();
    [3, 0, 1, 2].into_iter().for_each(|node| run.world.start(node));
    let initial_nodes = ["store-0", "store-1", "store-2"];
    initial_nodes.into_iter().for_each(|founder| run.world.sim.hold("store-3", founder));
    assert_waiting(&mut run.world, 500);
    initial_nodes.into_iter().for_each(|founder| run.world.sim.release("store-3", founder));
    assert_waiting(&mut run.world, 2500);
    run.mend(&[4, 5]);
    run.audit(0);
}

#[test]
fn a_reboot_waits_for_a_node_with_no_replicas_until_that_is_removed() {
    let mut run = Run::start(THREE_REPLICAS, 1);
    run.world.kill(&[0, 1, 2, 3]);
    for node in 0..3 {
        run.world.nodes[node].disk.state().marks.clear();
        run.world.start(node);
    }
    run.world.run_until("named the node", |world| {
        world.statuses().filter(|status| status.awaiting() == [3].into()).count() == 3
    });
    let is_removed = Rc::new(Cell::new(false));
    let removed = is_removed.clone();
    run.world.add_client(async move |client| {
        removed.set(client.rearrange(&[], &[3], drop).await.is_ok());
    });
    run.world.run_until("removed it", |_| is_removed.get());
    run.audit(0);
}

/// Boots the initial nodes from before the move, with a client of their own. Gives a count of the
/// replies that it gets.
fn boot_from_old_images() -> (Run, Rc<Cell<u64>>) {
    let (mut run, disks) = leave_the_founders();
    restore(&run.world, &disks, true);
    (0..3).for_each(|node| run.world.start(node));
    let replies = Rc::new(Cell::new(0));
    let count = replies.clone();
    let client = run.world.add_client(async move |client| {
        for number in 1.. {
            let (tenure, key) = (Tenure(99), Key::user(&format!("old/{number}")));
            let append = JournalRequest::Append { sequence: Sequence(1), entry: "entry".into() };
            let shard = client.layout().shard_of(&key);
            let calls = [
                Request::Meta(MetaRequest::View),
                Request::Journal(tenure, append),
                Request::Records(shard, RecordRequest::claim(tenure, vec![key], Vec::new())),
            ];
            for call in calls.map(|request| client.call(request)) {
                count.set(count.get() + u64::from(call.await.is_ok()));
            }
            sleep(Duration::from_millis(10)).await;
        }
    });
    (3..6).for_each(|newcomer| run.world.cut(client, newcomer));
    run.world.run_for(3000);
    (run, replies)
}

#[test]
fn nodes_that_went_on_by_themselves_serve_nothing_once_they_hear_of_the_move() {
    let (mut run, replies) = boot_from_old_images();
    // Only they have what they acknowledged.
    run.world.nodes[..3].iter().for_each(|node| node.may_stop_a_replica.set(true));
    (3..6).for_each(|node| run.world.start(node));
    run.world.run_until("heard of the move", |world| {
        let has_left =
            |node: NodeStatus| node.groups.iter().all(|it| !it.replicas.contains(&node.index));
        (0..3).all(|node| world.status(node).is_some_and(has_left))
    });
    run.world.run_for(200);
    let before = replies.get();
    run.world.run_for(3000);
    assert_eq!(replies.get(), before, "the removed nodes are still a store");
}

#[test]
fn nodes_that_went_on_by_themselves_with_their_markers_make_workers_start_afresh() {
    let (mut run, disks) = leave_the_founders();
    let world = &mut run.world;
    restore(world, &disks, true);
    for (group, node) in itertools::iproduct!(world.shape.groups(), &world.nodes[..2]) {
        let mark = node.disk.header(group).unwrap().hard_state();
        node.disk.state().marks.insert(group, mark);
        // The newcomers know of its later boots.
        node.may_restart.set(true);
    }
    let incarnation = |world: &World| world.nodes[3].disk.state().durable.placement.incarnation;
    let before = incarnation(world);
    (0..3).for_each(|node| world.start(node));
    world.run_for(3000);
    // They have committed entries that the newcomers lack, and may find that before all have restarted.
    world.nodes[..3].iter().for_each(|node| node.may_stop_a_replica.set(true));
    (3..6).for_each(|node| world.start(node));
    world.run_until("drew an incarnation", |world| incarnation(world) != before);
    world.run_until("restarted", |world| world.nodes.iter().all(|it| !it.may_restart.get()));
}

#[test]
fn a_member_that_went_on_with_removed_nodes_stops_that_replica() {
    go_on_with_removed_nodes(false);
}

#[test]
fn a_member_that_went_on_with_removed_nodes_and_their_markers_stops_that_replica() {
    go_on_with_removed_nodes(true);
}

/// The real store boots from the same disks first, and so elects the same leaders in the same terms.
fn go_on_with_removed_nodes(has_markers: bool) {
    const FOUNDERS: [usize; 3] = [0, 1, 2];
    for (seed, real_writes) in [(0, 2), (1, 30), (2, 30), (3, 30)] {
        let mut world = World::with_joiners(seed, SHAPE, 1 << 20, 2);
        world.kill(&[3, 4]);
        world.run_for(2000);
        world.kill(&FOUNDERS);
        let images = FOUNDERS.map(|node| world.nodes[node].disk.state().durable.clone());
        let mut marks = FOUNDERS.map(|node| world.nodes[node].disk.state().marks.clone());
        marks.iter_mut().for_each(|marks| marks.retain(|_, _| has_markers));
        let boot = |world: &mut World, writes| {
            for node in FOUNDERS {
                world.nodes[node].disk.state().durable = images[node].clone();
                world.nodes[node].disk.state().marks = marks[node].clone();
                world.start(node);
            }
            for sequence in 1..=writes {
                while call(world, &FOUNDERS, append(sequence)).is_err() {}
            }
        };
        boot(&mut world, real_writes);
        [3, 4].into_iter().for_each(|node| world.start(node));
        world.run_for(2000);
        rearrange(&mut world, &[3, 4], &[0, 1]);
        world.kill(&[0, 1, 2, 3, 4]);

        world.nodes[..3].iter().for_each(|node| node.may_stop_a_replica.set(true));
        boot(&mut world, 10);
        // So that only the logs can show it, and not the runs that would belie those markers.
        for node in world.nodes[3..].iter().filter(|_| has_markers) {
            node.disk.state().durable.placement.boots.clear();
        }
        [3, 4].into_iter().for_each(|node| world.start(node));
        let reason = format!("{} went on without writes applied here", Group::Journals(0));
        world.run_until("stopped its replica", |world| {
            let mut groups = world.status(2).into_iter().flat_map(|status| status.groups);
            groups.any(|it| it.phase == Phase::Stopped && it.advice.unwrap().starts_with(&reason))
        });
    }
}

/// They cannot be told from a store that never grew, and has rebooted.
#[test]
#[should_panic(expected = "known issue")]
fn old_disks_revive_no_group_while_cut_off_from_all_who_know_of_the_move() {
    let (_, replies) = boot_from_old_images();
    assert_eq!(replies.get(), 0, "known issue: the removed nodes are a second store");
}
