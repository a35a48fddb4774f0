//! Scripts in which a parent or its child goes back to before their handover was complete.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use futures::future::join_all;
use leaseflow_contract::insist;
use leaseflow_contract::records::{put, scan_all};
use leaseflow_protocol::store::{JournalRequest, RecordRequest, Reply, Request, Sequence, Shard};
use leaseflow_protocol::{AfterImage, FencingToken, Key, Record, Space, Tenure};

use super::disk::Durable;
use super::lost_maps::settled_without_healing;
use super::markers::{forget, has_stopped};
use super::scripts::{SHAPE, append};
use super::spreading::{await_handovers, is_amid_a_handover};
use super::world::World;
use crate::command::SplitStep;
use crate::control::desired::DesiredPlacement;
use crate::control::placement::Founding;
use crate::membership::Nodes;
use crate::shape::{Group, NodeIndex, Shape};
use crate::status::Phase;
use crate::storage::Disk;
use crate::{Client, GroupCounts, Progress};

pub(super) const PARENT: Group = Group::Records(Shard(0));
pub(super) const CHILD: Group = Group::Records(Shard(1));
const UNREPLICATED: Shape = Shape { nodes: 2, replicas: 1, ..SHAPE };
pub(super) const KEYS: usize = 100;
/// Ample for a parent to drop its copies, if it may.
const DROP_MS: u64 = 3000;
const FIRST_PAGES_MS: u64 = 30;

pub(super) fn keys() -> impl Iterator<Item = Key> {
    (0..KEYS).map(|number| Key::user(&number.to_string()))
}

pub(super) fn play(world: &mut World, script: impl AsyncFnOnce(Client) + 'static) {
    let player = world.add_client(async move |client| script(client).await);
    await_handovers(world, player);
}

fn with_keys(shape: Shape, joiners: NodeIndex) -> World {
    let world = World::with_joiners(0, shape, 1 << 10, joiners);
    // Balancing would move another group's only replica to the disk that is put back.
    put_keys(if shape.replicas == 1 { world.without_healing() } else { world })
}

fn put_keys(mut world: World) -> World {
    play(&mut world, async |client| {
        join_all(keys().map(async |key| put(&client, &key, "old".into()).await)).await;
    });
    world
}

fn begin_handover(world: &mut World, nodes: Nodes) {
    world.add_client(async |client| {
        client.take(PARENT, SplitStep::CreateChild(CHILD, nodes)).await.unwrap();
    });
    world.run_until("began a handover", is_amid_a_handover);
}

/// Returns once `parent` has handed `child` all that is its due.
pub(super) fn hand_over(world: &mut World, parent: Group, child: Group, nodes: Nodes) {
    play(world, async move |client| {
        loop {
            client.status().await;
            let shown =
                client.show_after(parent, SplitStep::CreateChild(child, nodes.clone())).await;
            let children = shown.map(|key_range| key_range.children).unwrap_or_default();
            if children.iter().any(|had| had.group == child && had.is_settled()) {
                return;
            }
        }
    });
    world.run_for(DROP_MS);
}

fn disk(world: &World, node: usize) -> Durable {
    world.nodes[node].disk.state().durable.clone()
}

fn put_back(world: &mut World, node: usize, copy: Durable) {
    world.kill(&[node]);
    let mut disk = world.nodes[node].disk.state();
    (disk.durable, disk.marks) = (copy, Default::default());
    drop(disk);
    world.start(node);
}

fn go_on_without(world: &mut World, node: NodeIndex) {
    give_up_on(world, node);
    world.run_until("became ready", World::is_ready);
}

pub(super) fn give_up_on(world: &mut World, node: NodeIndex) {
    world.run_for(3000);
    play(world, async move |client| {
        client.status().await;
        client.go_on_without(node).await;
    });
}

fn accept_lost_keys(world: &mut World, group: Group) {
    play(world, async move |client| client.accept_lost_keys(&[group.to_string()]).await.unwrap());
}

fn assert_refuses(world: &mut World, accepted: &[Group], why: &'static str) {
    let accepted = Vec::from_iter(accepted.iter().map(Group::to_string));
    play(world, async move |client| {
        let refusal = client.accept_lost_keys(&accepted).await.unwrap_err().0;
        assert!(refusal.contains(why), "{refusal}");
    });
}

/// The child's replica at `node` must still be waiting, and say why.
fn assert_warns_of_lost_keys(world: &mut World, node: usize) {
    world.run_for(5000);
    let groups = world.status(node).unwrap().groups;
    let child = groups.into_iter().find(|group| group.name == CHILD.to_string()).unwrap();
    assert_eq!((child.phase, child.would_lose_one_key_in), (Phase::Waiting, Some(2)));
    assert!(child.advice.unwrap().contains("1/2 of all keys"));
}

/// Gives how many keys a succession left with their values. After it every key must take writes,
/// and keep them through a spread.
fn succeed(world: &mut World, records: u16) -> usize {
    let kept = Rc::new(Cell::new(0));
    let counted = kept.clone();
    play(world, async move |unbound| {
        let client = unbound.successor().await.unwrap();
        insist(&client, Request::Records(Shard(0), RecordRequest::RetireThrough(Tenure(9)))).await;
        let values = scan_all(&client, Space::User).await;
        counted.set(values.values().filter(|value| **value == "old".into()).count());
        let record =
            Record { value: Some("new".into()), token: FencingToken(99), ..Record::default() };
        let images = keys().map(|key| AfterImage { key, record: record.clone() }).collect();
        insist(&client, Request::Records(Shard(0), RecordRequest::WriteBack(images))).await;
        client.spread(GroupCounts { journals: 1, records }, drop).await.unwrap();
        let values = scan_all(&client, Space::User).await;
        assert_eq!(values, keys().map(|key| (key, "new".into())).collect());
    });
    kept.get()
}

/// Fills a child on node 1 from its parent on node 0, and then puts one of their disks back as it
/// was early on.
fn go_back_across_a_handover(node: usize) -> World {
    let mut world = with_keys(UNREPLICATED, 0);
    let parent = disk(&world, 0);
    begin_handover(&mut world, [1].into());
    let copy = if node == 0 { parent } else { disk(&world, 1) };
    hand_over(&mut world, PARENT, CHILD, [1].into());
    put_back(&mut world, node, copy);
    world
}

#[test]
fn a_parent_that_has_forgotten_a_handover_leaves_those_keys_to_its_child() {
    let mut world = go_back_across_a_handover(0);
    world.run_until("became ready", World::is_ready);
    assert_eq!(succeed(&mut world, 2), KEYS);
}

/// Its node has not yet gossiped that it released any.
#[test]
fn so_does_a_parent_that_goes_back_just_after_its_child_has_the_first_pages() {
    let mut world = with_keys(UNREPLICATED, 0);
    let copy = disk(&world, 0);
    begin_handover(&mut world, [1].into());
    world.run_for(FIRST_PAGES_MS);
    put_back(&mut world, 0, copy);
    world.run_until("became ready", World::is_ready);
    assert_eq!(succeed(&mut world, 2), KEYS);
}

/// Placed afresh, it would have two sets of first nodes, and the one that won might be empty.
#[test]
fn a_child_that_started_after_its_parent_forgot_it_is_filled_where_it_is() {
    let mut world = World::new(0, Shape { nodes: 3, ..UNREPLICATED }, 1 << 10);
    world.run_until("became ready", World::is_ready);
    world.kill(&[0, 1, 2]);
    let founding =
        Founding { attempt: 0, is_over: false, filled_by: None, initial_nodes: [1].into() };
    for node in 0..3 {
        let mut disk = world.nodes[node].disk.state();
        disk.durable.placement.added.insert(CHILD, founding.clone());
        disk.durable.placement.desired = DesiredPlacement { revision: 1, nodes: [0, 1, 2].into() };
    }
    (0..3).for_each(|node| world.start(node));
    world.run_until("became ready", World::is_ready);
    play(&mut world, async |client| {
        join_all(keys().map(async |key| put(&client, &key, "old".into()).await)).await;
        client.spread(GroupCounts { journals: 1, records: 2 }, drop).await.unwrap();
        assert_eq!(scan_all(&client, Space::User).await.len(), KEYS);
    });
    world.run_for(DROP_MS);
    assert!(world.is_ready() && world.status(2).unwrap().groups.is_empty());
}

#[test]
fn a_parent_remembers_a_child_whose_first_nodes_have_since_been_removed() {
    let mut world = go_back_across_a_handover(0);
    world.run_until("became ready", World::is_ready);
    play(&mut world, async |client| {
        let desired =
            SplitStep::DesiredPlacement(DesiredPlacement { revision: 1, nodes: [0].into() });
        while client.take(PARENT, desired.clone()).await.is_err() {}
    });
    assert_eq!(succeed(&mut world, 2), KEYS);
}

#[test]
fn a_parent_that_has_forgotten_a_handover_leaves_those_journals_to_its_child() {
    let mut world = with_keys(UNREPLICATED, 0);
    let home = usize::from(UNREPLICATED.replicas_of(Group::Journals(0))[0]);
    let copy = disk(&world, home);
    hand_over(&mut world, Group::Journals(0), Group::Journals(1), [1 - home as NodeIndex].into());
    play(&mut world, async |client| drop(insist(&client, append(1)).await));
    put_back(&mut world, home, copy);
    world.run_until("became ready", World::is_ready);
    play(&mut world, async |unbound| {
        let client = unbound.successor().await.unwrap();
        insist(&client, Request::Journal(Tenure(9), JournalRequest::SealThrough)).await;
        let read = Request::Journal(Tenure(1), JournalRequest::Read { after: Sequence(0) });
        let Reply::Entries { end, .. } = insist(&client, read).await else { panic!() };
        assert_eq!(end, Sequence(1));
    });
}

/// The child is on nodes 3 to 5, and node 5 is cut off from the other two early in its handover.
fn fill_a_child_but_for_one_replica() -> World {
    let mut world = with_keys(SHAPE, 3);
    world.run_until("became ready", World::is_ready);
    begin_handover(&mut world, [3, 4, 5].into());
    for node in [3, 4] {
        world.cut(node, 5);
        world.cut(5, node);
    }
    hand_over(&mut world, PARENT, CHILD, [3, 4, 5].into());
    world
}

fn go_on_from_that_replica(world: &mut World) {
    world.kill(&[3, 4]);
    world.heal();
    [3, 4].into_iter().for_each(|node| put_back(world, node, Durable::default()));
    go_on_without(world, 3);
}

#[test]
fn a_child_that_goes_on_from_a_replica_that_was_only_behind_is_filled_again() {
    let mut world = fill_a_child_but_for_one_replica();
    go_on_from_that_replica(&mut world);
    assert_eq!(succeed(&mut world, 2), KEYS);
}

#[test]
fn a_child_is_filled_again_though_it_has_a_sibling_and_a_child_of_its_own() {
    let mut world = fill_a_child_but_for_one_replica();
    hand_over(&mut world, PARENT, Group::Records(Shard(2)), [0, 1, 2].into());
    // The last release did not wait for the replica that is cut off, so its data may be like this.
    let grandchild = Group::Records(Shard(3));
    play(&mut world, async move |client| {
        client.status().await;
        client
            .show_after(CHILD, SplitStep::CreateChild(grandchild, [0, 1, 2].into()))
            .await
            .unwrap();
        while client.hand_down(CHILD, grandchild, std::future::ready).await.is_err() {}
    });
    hand_over(&mut world, CHILD, grandchild, [0, 1, 2].into());
    go_on_from_that_replica(&mut world);
    assert_eq!(succeed(&mut world, 4), KEYS);
}

#[test]
fn a_parent_drops_its_copies_once_the_replica_that_lacks_them_is_replaced() {
    let mut world = fill_a_child_but_for_one_replica();
    let assert_kept_from = |world: &mut World, slot| {
        play(world, async move |client| {
            let key_range = client.show_after(PARENT, SplitStep::Show).await.unwrap();
            assert_eq!(key_range.first_slot_kept(SHAPE), slot);
        });
    };
    world.kill(&[5]);
    assert_kept_from(&mut world, 0);
    super::moves::rearrange(&mut world, &[], &[5]);
    world.run_for(DROP_MS);
    assert_kept_from(&mut world, SHAPE.slots_of(CHILD).end);
}

#[test]
fn keys_that_no_disk_has_are_served_as_absent_only_on_an_operators_word() {
    let mut world = go_back_across_a_handover(1);
    world.run_for(5000);
    assert_eq!(world.status(1).unwrap().awaiting(), [1].into());
    accept_lost_keys(&mut world, CHILD);
    go_on_without(&mut world, 1);
    succeed(&mut world, 2);
}

/// Or a parent that crashed just then would leave its child free to start from an old disk.
#[test]
fn a_parent_saves_how_far_its_child_must_be_before_it_drops_its_copies() {
    let mut world = with_keys(UNREPLICATED, 0);
    begin_handover(&mut world, [1].into());
    let disk = world.nodes[0].disk.clone();
    play(&mut world, async move |client| {
        while client.show_after(PARENT, SplitStep::Show).await.unwrap().children[0].has_copies() {}
        assert!(disk.state().durable.placement.added[&CHILD].filled_by.is_some());
    });
}

/// Every replica had them, so the parent could not tell that it should keep its copies.
#[test]
fn a_child_that_goes_on_from_an_old_copy_of_a_disk_loses_no_key_from_before_it() {
    let mut world = with_keys(UNREPLICATED, 0);
    begin_handover(&mut world, [1].into());
    let copy = disk(&world, 1);
    hand_over(&mut world, PARENT, CHILD, [1].into());
    let newest = disk(&world, 1);
    put_back(&mut world, 1, copy);
    assert_warns_of_lost_keys(&mut world, 1);
    assert_refuses(&mut world, &[], "records-1 (up to 1/2 of all keys)");
    assert_refuses(&mut world, &[PARENT], "add --accept-lost-keys records-1");
    assert_refuses(&mut world, &[PARENT, CHILD], "no replica of records-0");
    // As an earlier release's command would, which knows of no such refusal.
    give_up_on(&mut world, 1);
    assert_warns_of_lost_keys(&mut world, 1);

    put_back(&mut world, 1, newest);
    world.run_until("became ready", World::is_ready);
    assert_eq!(succeed(&mut world, 2), KEYS);
}

/// The other two replicas are dead, or have come back empty.
#[test]
fn an_operator_is_warned_of_lost_keys_before_giving_up_on_any_node() {
    for are_emptied in [false, true] {
        // Balancing would move the journals to those nodes too, and no disk would have them.
        let mut world = put_keys(World::with_joiners(0, SHAPE, 1 << 10, 3).without_healing());
        world.run_until("became ready", World::is_ready);
        begin_handover(&mut world, [3, 4, 5].into());
        let copy = disk(&world, 5);
        hand_over(&mut world, PARENT, CHILD, [3, 4, 5].into());
        world.kill(&[3, 4]);
        put_back(&mut world, 5, copy);
        if are_emptied {
            [3, 4].into_iter().for_each(|node| put_back(&mut world, node, Durable::default()));
        }
        assert_warns_of_lost_keys(&mut world, 5);
        [3, 4].into_iter().for_each(|node| give_up_on(&mut world, node));
        assert_warns_of_lost_keys(&mut world, 5);

        if !are_emptied {
            [3, 4].into_iter().for_each(|node| put_back(&mut world, node, Durable::default()));
            world.run_for(3000);
        }
        accept_lost_keys(&mut world, CHILD);
        go_on_without(&mut world, 3);
        assert!(succeed(&mut world, 2) < KEYS);
    }
}

/// With no claim, so that no new leader awaits a tenure.
fn write_keys() -> Request {
    let record = Record { value: Some("old".into()), token: FencingToken(9), ..Record::default() };
    let images = keys().map(|key| AfterImage { key, record: record.clone() }).collect();
    Request::Records(Shard(0), RecordRequest::WriteBack(images))
}

/// Node 0 is down with the only copy of every key, and the others have begun a split, as they would
/// if a spread had called the roll just before. The split has had ample time to end.
fn fork_amid_a_split(joiners: NodeIndex, child_nodes: [NodeIndex; 3]) -> World {
    let mut world = forget(settled_without_healing(1 << 20, joiners), [write_keys()], 300);
    world.nodes[0].may_stop_a_replica.set(true);
    [1, 2].into_iter().for_each(|node| world.start(node));
    world.run_for(5000);
    play(&mut world, async move |client| {
        let step = SplitStep::CreateChild(CHILD, child_nodes.into());
        while client.take(PARENT, step.clone()).await.is_err() {}
    });
    world.run_for(20_000);
    world
}

fn bring_back_node_0(world: &mut World) {
    world.start(0);
    world.run_until("stopped a replica", |world| has_stopped(world, 0));
    world.run_for(5000);
}

/// As the runbook has it.
fn keep_node_0(world: &mut World, emptied: &[usize]) {
    let all = Vec::from_iter(0..world.nodes.len());
    world.kill(&all);
    for node in emptied {
        let mut disk = world.nodes[*node].disk.state();
        (disk.durable, disk.marks) = Default::default();
    }
    all.into_iter().for_each(|node| world.start(node));
    go_on_without(world, 1);
}

#[test]
fn a_history_that_forked_amid_a_split_can_be_kept_whole() {
    let mut world = fork_amid_a_split(1, [0, 1, 2]);
    bring_back_node_0(&mut world);
    keep_node_0(&mut world, &[1, 2, 3]);
    assert_eq!(succeed(&mut world, 2), KEYS);
}

#[test]
fn a_history_that_forked_amid_a_split_can_be_kept_though_the_child_is_on_other_nodes() {
    let mut world = fork_amid_a_split(3, [3, 4, 5]);
    bring_back_node_0(&mut world);
    keep_node_0(&mut world, &[1, 2]);
    assert_eq!(succeed(&mut world, 2), KEYS);
}

/// A node with a stopped replica erases nothing, so it would keep what it had copied of the child.
#[test]
fn a_split_waits_for_a_stopped_node_that_has_left_the_parent_but_not_the_child() {
    let mut world = fork_amid_a_split(1, [0, 1, 2]);
    bring_back_node_0(&mut world);
    super::operators::play(&mut world, async |client| {
        let (desired, _) = client.set_desired(&[3], &[0], &mut drop).await.unwrap();
        client.with_membership(&desired, PARENT, &[1, 2, 3].into(), &mut drop).await.unwrap();
    });
    world.run_for(20_000);
    let has_node_0 =
        |group| world.nodes[1].disk.placement().membership(SHAPE, group).gives_a_vote(0);
    assert_eq!([PARENT, CHILD].map(has_node_0), [false, true]);
    play(&mut world, async |client| {
        let key_range = client.show_after(PARENT, SplitStep::Show).await.unwrap();
        assert_eq!(key_range.released(SHAPE).count(), 0);
    });
    super::moves::rearrange(&mut world, &[3], &[0]);
    hand_over(&mut world, PARENT, CHILD, [0, 1, 2].into());
    super::operators::play(&mut world, async |client| {
        let refusal = client.rearrange(&[0], &[], |_| panic!("it began")).await.unwrap_err();
        assert!(refusal.0.contains("choose a history first"), "{refusal}");
    });
}

#[test]
fn a_split_that_waits_for_a_node_serves_every_key_and_ends_once_it_is_back_or_replaced() {
    for (lost, is_replaced) in [(0, false), (0, true), (2, false), (2, true)] {
        let mut world = settled_without_healing(1 << 10, 1);
        play(&mut world, async |client| drop(insist(&client, write_keys()).await));
        let said = Rc::new(RefCell::new(String::new()));
        let saying = said.clone();
        world.add_informed_client(async move |client| {
            let report = |progress: Progress| *saying.borrow_mut() = progress.to_string();
            client.spread(GroupCounts { journals: 1, records: 2 }, report).await.unwrap();
        });
        world.run_until("began a handover", is_amid_a_handover);
        world.cut_power(&[lost]);
        let advice = format!("{PARENT}: no report from store node {lost}; start it");
        world.run_until("named the node", |_| said.borrow().contains(&advice));
        let assert_whole = async |client: Client| {
            assert_eq!(scan_all(&client, Space::User).await.len(), KEYS);
        };
        play(&mut world, assert_whole);
        assert!(is_amid_a_handover(&world));

        match is_replaced {
            true => super::moves::rearrange(&mut world, &[3], &[lost as NodeIndex]),
            false => world.start(lost),
        }
        hand_over(&mut world, PARENT, CHILD, [0, 1, 2].into());
        play(&mut world, assert_whole);
    }
}
