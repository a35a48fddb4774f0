//! Scripts in which the store goes on from old disks, and somebody still knows of the history that it lost.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use leaseflow_contract::insist;
use leaseflow_contract::records::scan_all;
use leaseflow_protocol::store::{RecordRequest, Request, Shard, Store};
use leaseflow_protocol::{AfterImage, FencingToken, Key, Record, Space, Tenure};
use tokio::time::sleep;

use super::departures::{ERASURE_MS, assert_fork_is_found_and_kept, replaced_with_the_only_copy};
use super::disk::Durable;
use super::forgotten_handovers::{CHILD, KEYS, PARENT, give_up_on, hand_over, keys, play};
use super::lost_maps::settled_without_healing;
use super::markers::{has_stopped, incarnation};
use super::moves::rearrange;
use super::scripts::SHAPE;
use super::world::World;
use crate::command::SplitStep;
use crate::membership::Nodes;
use crate::shape::NodeIndex;
use crate::storage::Disk;

const FOUNDERS: Range<usize> = 0..3;

/// Gives every key `value`, after a succession. A later value must have a higher `token`.
fn write(world: &mut World, value: &'static str, token: u64) {
    play(world, async move |client| {
        client.status().await;
        insist(&client, Request::Records(Shard(0), RecordRequest::RetireThrough(Tenure(9)))).await;
        let (value, token) = (Some(value.into()), FencingToken(token));
        let record = Record { value, token, ..Record::default() };
        let images = keys().map(|key| AfterImage { key, record: record.clone() }).collect();
        insist(&client, Request::Records(Shard(0), RecordRequest::WriteBack(images))).await;
    });
}

/// After a succession, which is when a parent would cede its keys.
fn assert_reads(world: &mut World, value: &'static str) {
    play(world, async move |client| {
        client.status().await;
        insist(&client, Request::Records(Shard(0), RecordRequest::RetireThrough(Tenure(9)))).await;
        let values = scan_all(&client, Space::User).await;
        assert_eq!(values.values().filter(|it| **it == value.into()).count(), KEYS);
    });
}

/// Every key is "imaged" in the founders' disks that it gives.
fn with_images(joiners: NodeIndex) -> (World, Vec<Durable>) {
    let mut world = settled_without_healing(1 << 20, joiners);
    write(&mut world, "imaged", 1);
    world.run_for(2000);
    let images = world.nodes[FOUNDERS].iter().map(|it| it.disk.state().durable.clone()).collect();
    (world, images)
}

/// For a node that is down.
fn put_back(world: &World, node: usize, image: Durable) {
    let mut disk = world.nodes[node].disk.state();
    (disk.durable, disk.marks) = (image, Default::default());
}

/// Stops every node, and starts only the founders.
fn restore(world: &mut World, images: &[Durable]) {
    world.kill(&Vec::from_iter(0..world.nodes.len()));
    for node in FOUNDERS {
        put_back(world, node, images[node].clone());
        world.start(node);
    }
}

fn await_ready(world: &mut World, nodes: impl Iterator<Item = usize> + Clone) {
    world.run_until("became ready", |world| {
        nodes.clone().all(|node| world.status(node).is_some_and(|it| it.is_ready()))
    });
}

/// Nodes 3 and 4 take the places of 1 and 2, and have a child.
fn move_and_split(world: &mut World) {
    rearrange(world, &[3, 4], &[1, 2]);
    hand_over(world, PARENT, CHILD, [0, 3, 4].into());
    write(world, "given up", 9);
    world.run_for(2000);
}

fn assert_is_as_founded(world: &World, nodes: Range<usize>) {
    for node in nodes {
        let map = world.nodes[node].disk.placement();
        assert!(map.added.is_empty() && !map.is_unwanted(1), "{map:?}");
        assert!(SHAPE.groups().all(|it| map.membership(SHAPE, it).nodes() == [0, 1, 2].into()));
    }
}

/// Nodes 3 and 4 start twice, and change nothing.
fn assert_they_have_no_say(world: &mut World) {
    await_ready(world, FOUNDERS);
    write(world, "restored", 2);
    for _ in 0..2 {
        [3, 4].into_iter().for_each(|node| world.nodes[node].may_stop_a_replica.set(true));
        [3, 4].into_iter().for_each(|node| world.start(node));
        world.run_for(ERASURE_MS);
        assert_is_as_founded(world, 0..5);
        assert_reads(world, "restored");
        for node in [3, 4] {
            let mut groups = world.status(node).unwrap().groups.into_iter();
            assert!(has_stopped(world, node) && groups.any(|it| it.name == CHILD.to_string()));
        }
        world.kill(&[3, 4]);
    }
}

#[test]
fn nodes_that_were_removed_from_a_restored_store_keep_their_data_and_undo_nothing() {
    for has_rebooted in [false, true] {
        let (mut world, images) = with_images(2);
        move_and_split(&mut world);
        restore(&mut world, &images);
        world.nodes[3..].iter().for_each(|it| it.disk.state().marks.retain(|_, _| !has_rebooted));
        world.run_for(3000);
        rearrange(&mut world, &[], &[3, 4]);
        assert_they_have_no_say(&mut world);
    }
}

/// In the second round their history has skipped more terms than the restored one does.
#[test]
fn nodes_that_a_restored_store_went_on_without_undo_nothing() {
    for skips in [0, 3] {
        let (mut world, images) = with_images(2);
        for _ in 0..skips {
            world.kill(&[0, 1, 2]);
            FOUNDERS.for_each(|node| world.nodes[node].disk.state().marks.clear());
            [0, 1].into_iter().for_each(|node| world.start(node));
            give_up_on(&mut world, 2);
            await_ready(&mut world, 0..2);
            world.start(2);
            await_ready(&mut world, FOUNDERS);
        }
        move_and_split(&mut world);
        restore(&mut world, &images);
        [3, 4].into_iter().for_each(|node| give_up_on(&mut world, node));
        assert_they_have_no_say(&mut world);
    }
}

/// Node 2 is a member in both histories, and its parent has settled the child.
#[test]
fn a_member_that_was_given_up_on_brings_back_no_child() {
    let (mut world, images) = with_images(0);
    hand_over(&mut world, PARENT, CHILD, [0, 1, 2].into());
    write(&mut world, "given up", 9);
    world.kill(&[0, 1, 2]);
    for (node, image) in images.into_iter().enumerate().take(2) {
        put_back(&world, node, image);
        world.start(node);
    }
    give_up_on(&mut world, 2);
    await_ready(&mut world, 0..2);
    write(&mut world, "restored", 2);
    world.nodes[2].has_forked.set(true);
    world.start(2);
    world.run_for(ERASURE_MS);
    assert_is_as_founded(&world, FOUNDERS);
    assert_reads(&mut world, "restored");
}

#[test]
fn a_running_worker_tells_restored_disks_of_no_group_that_they_never_had() {
    let (mut world, images) = with_images(0);
    hand_over(&mut world, PARENT, CHILD, [0, 1, 2].into());
    let is_served = Rc::new(Cell::new(false));
    let served = is_served.clone();
    world.add_client(async move |unbound| {
        let client = unbound.successor().await.unwrap();
        loop {
            let read = Request::Records(Shard(0), RecordRequest::Read(vec![Key::user("0")]));
            served.set(client.call(read).await.is_ok());
            sleep(Duration::from_millis(20)).await;
        }
    });
    world.run_until("served the worker", |_| is_served.get());
    world.kill(&[0, 1, 2]);
    for node in FOUNDERS {
        put_back(&world, node, images[node].clone());
        world.start(node);
        world.run_for(4000);
    }
    assert_is_as_founded(&world, FOUNDERS);
    assert_reads(&mut world, "imaged");
}

fn voters_by_the_map(world: &World) -> Vec<Nodes> {
    let map = world.nodes[0].disk.placement();
    SHAPE.groups().map(|group| map.membership(SHAPE, group).voters).collect()
}

#[test]
fn a_group_that_goes_on_from_before_a_move_has_all_its_replicas() {
    let (mut world, images) = with_images(1);
    rearrange(&mut world, &[3], &[2]);
    world.run_for(ERASURE_MS);
    world.kill(&[0, 1, 3]);
    for (node, image) in [(0, images[0].clone()), (1, images[1].clone()), (3, Durable::default())] {
        put_back(&world, node, image);
        world.start(node);
    }
    give_up_on(&mut world, 3);
    world.run_until("mended the map", |world| {
        voters_by_the_map(world).iter().all(|voters| *voters == [0, 1, 2].into())
    });
    world.run_until("filled node 2", |world| {
        world.is_ready() && world.status(2).is_some_and(|it| it.groups.len() == 3)
    });
    world.kill(&[1]);
    assert_reads(&mut world, "imaged");
}

#[test]
fn going_on_without_one_node_gives_up_no_other_nodes_only_copy() {
    let mut world = replaced_with_the_only_copy();
    world.kill(&[1, 2, 3]);
    for node in [1, 2] {
        world.nodes[node].disk.state().marks.clear();
        world.start(node);
    }
    give_up_on(&mut world, 3);
    await_ready(&mut world, 1..3);
    put_back(&world, 3, Durable::default());
    world.start(3);
    await_ready(&mut world, 1..4);
    assert_fork_is_found_and_kept(&mut world, 0);
}

#[test]
fn a_group_goes_on_from_before_a_move_of_most_of_its_replicas() {
    let (mut world, images) = with_images(2);
    rearrange(&mut world, &[3, 4], &[1, 2]);
    world.run_for(ERASURE_MS);
    world.kill(&[0, 3, 4]);
    for (node, image) in [(0, images[0].clone()), (3, <_>::default()), (4, <_>::default())] {
        put_back(&world, node, image);
        world.start(node);
    }
    go_on_as_advised(&mut world);
    assert_reads(&mut world, "imaged");
}

/// Gives up on whichever node is awaited, for as long as one is.
fn go_on_as_advised(world: &mut World) {
    for _ in 0..5 {
        world.run_for(3000);
        let awaited = world.statuses().flat_map(|status| status.awaiting()).max();
        awaited.into_iter().for_each(|node| give_up_on(world, node));
    }
    world.run_until("became ready", World::is_ready);
}

/// Node 3 has no replicas, and is not put back.
#[test]
fn a_child_that_only_a_map_remembers_is_founded_again_on_an_operators_word() {
    for has_moved in [false, true] {
        let (mut world, images) = with_images(1);
        hand_over(&mut world, PARENT, CHILD, [0, 1, if has_moved { 3 } else { 2 }].into());
        rearrange(&mut world, &[], &[3]);
        write(&mut world, "given up", 9);
        world.run_for(ERASURE_MS);
        restore(&mut world, &images);
        world.start(3);
        world.run_for(10_000);
        assert_eq!(world.status(0).unwrap().awaiting(), [0, 1, 2].into());
        go_on_as_advised(&mut world);
        assert_reads(&mut world, "imaged");
        write(&mut world, "restored", 2);
        hand_over(&mut world, PARENT, CHILD, [0, 1, 2].into());
        assert_reads(&mut world, "restored");
    }
}

#[test]
fn a_child_whose_parent_has_dropped_its_keys_is_never_founded_again() {
    let (mut world, _) = with_images(3);
    hand_over(&mut world, PARENT, CHILD, [3, 4, 5].into());
    world.kill(&[3, 4, 5]);
    for node in 3..6 {
        put_back(&world, node, Durable::default());
        world.start(node);
    }
    give_up_on(&mut world, 3);
    world.run_for(10_000);
    assert_eq!(world.status(3).unwrap().awaiting(), [3, 4, 5].into());
}

/// The parent's nodes go back with their markers, to before the split or to just after it began.
#[test]
fn a_parent_that_resumes_from_before_a_handover_begins_one_incarnation() {
    for (has_begun, is_child_whole) in [(false, true), (true, true), (true, false)] {
        let (mut world, _) = with_images(3);
        if has_begun {
            world.kill(&[3, 4, 5]);
            play(&mut world, async |client| {
                let step = SplitStep::CreateChild(CHILD, [3, 4, 5].into());
                while client.take(PARENT, step.clone()).await.is_err() {}
            });
            world.run_for(1000);
        }
        let copy = |node: usize| {
            let disk = world.nodes[node].disk.state();
            (disk.durable.clone(), disk.marks.clone())
        };
        let images = Vec::from_iter(FOUNDERS.map(copy));
        (3..6).for_each(|node| world.start(node));
        hand_over(&mut world, PARENT, CHILD, [3, 4, 5].into());
        world.kill(&[0, 1, 2, 3, 4, 5]);
        for (node, image) in FOUNDERS.zip(images) {
            let mut disk = world.nodes[node].disk.state();
            (disk.durable, disk.marks) = image;
        }
        // As if some replica of the child had been behind, so that the parent had kept its copies.
        for node in world.nodes[3..].iter().filter(|_| !is_child_whole) {
            node.disk.state().durable.placement.added.get_mut(&CHILD).unwrap().filled_by = None;
        }
        let before = incarnation(&world);
        (0..6).for_each(|node| world.start(node));
        world.run_until("began an incarnation", |world| incarnation(world) != before);
        world.run_for(3000);
        let drawn = incarnation(&world);
        write(&mut world, "restored", 2);
        world.run_for(3000);
        assert_reads(&mut world, "restored");
        assert_eq!(incarnation(&world), drawn);
    }
}
