//! Scripts in which the store goes back beneath a worker, which must never be served again.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_contract::insist;
use leaseflow_protocol::store::{
    Incarnation, JournalRequest, MetaRequest, RecordRequest, Request, Sequence, Shard, Store,
};
use leaseflow_protocol::{Key, Tenure};
use tokio::time::sleep;

use super::bad_links::{self, Harm};
use super::disk::Durable;
use super::scripts::SHAPE;
use super::seeds;
use super::spreading::await_handovers;
use super::world::{World, incompressible};
use crate::consensus::LogId;
use crate::control::placement::PlacementMap;
use crate::membership::{FIRST_LOG_ID, Membership};
use crate::shape::Group;
use crate::status::{NodeStatus, Phase};
use crate::storage::Disk;

const NODES: [usize; 3] = [0, 1, 2];
const GROUPS: [Group; 3] = [Group::Meta, Group::Journals(0), Group::Records(Shard(0))];

/// What has become of a client that is bound to its incarnation, and calls every kind of group.
#[derive(Default)]
struct Worker {
    replies: Cell<u64>,
    /// The same, for each of [`GROUPS`].
    replies_of: [Cell<u64>; 3],
    is_superseded: Cell<bool>,
}

/// Also gives its machine.
fn add_worker(world: &mut World) -> (Rc<Worker>, usize) {
    let worker = Rc::<Worker>::default();
    let seen = worker.clone();
    let machine = world.add_client(async move |unbound| {
        let (client, key) = (unbound.successor().await.unwrap(), Key::user("key"));
        let shard = client.layout().shard_of(&key);
        let calls = [
            Request::Meta(MetaRequest::View),
            Request::Journal(Tenure(1), JournalRequest::Read { after: Sequence(0) }),
            Request::Records(shard, RecordRequest::claim(Tenure(1), vec![key], Vec::new())),
        ];
        let calling = calls.iter().zip(&seen.replies_of).map(async |(call, own)| {
            loop {
                let is_served = client.call(call.clone()).await.is_ok();
                seen.replies.update(|replies| replies + u64::from(is_served));
                own.update(|replies| replies + u64::from(is_served));
                sleep(Duration::from_millis(20)).await;
            }
        });
        futures::join!(join_all(calling), async {
            client.superseded().await;
            seen.is_superseded.set(true);
        });
    });
    world.run_until("served the worker", |_| worker.replies.get() > 30);
    (worker, machine)
}

fn started(seed: u64) -> World {
    let mut world = World::new(seed, SHAPE, 1 << 20);
    world.run_until("became ready", World::is_ready);
    world
}

/// Stops every node, and gives some of them other disks, with no markers.
fn replace_disks(world: &mut World, disks: impl IntoIterator<Item = (usize, Durable)>) {
    world.kill(&NODES);
    for (node, durable) in disks {
        let mut disk = world.nodes[node].disk.state();
        disk.durable = durable;
        disk.marks.clear();
    }
    world.run_for(100);
}

fn disks(world: &World) -> Vec<(usize, Durable)> {
    world.nodes.iter().map(|node| node.disk.state().durable.clone()).enumerate().collect()
}

fn start_all(world: &mut World) {
    NODES.into_iter().for_each(|node| world.start(node));
}

fn assert_superseded(world: &mut World, worker: &Worker, replies: u64) {
    world.run_until("became ready", World::is_ready);
    world.heal();
    world.run_until("told the worker", |_| worker.is_superseded.get());
    add_worker(world);
    world.run_for(2000);
    assert_eq!(worker.replies.get(), replies, "the worker was served by another history");
}

/// The order reaches some nodes, which may then crash, and is given again.
#[test]
fn going_on_without_a_node_is_a_new_incarnation_however_it_is_interrupted() {
    for seed in seeds(0..8) {
        let mut world = started(seed);
        let (worker, machine) = add_worker(&mut world);
        if seed % 2 == 0 {
            NODES.into_iter().for_each(|node| world.cut(machine, node));
        }
        world.kill(&[0]);
        world.run_for(1000);
        replace_disks(&mut world, [1, 2].map(|node| (node, Durable::default())));
        let replies = worker.replies.get();
        start_all(&mut world);
        world.run_for(2000);

        let operator = world.add_client(async |client| drop(client.go_on_without(1).await));
        world.cut(operator, seed as usize % 3);
        world.run_for(seed * 53);
        world.kill(&NODES);
        start_all(&mut world);
        world.run_for(2000);
        world.add_client(async |client| drop(client.go_on_without(1).await));
        assert_superseded(&mut world, &worker, replies);
    }
}

#[test]
fn a_store_that_is_created_again_is_a_new_incarnation() {
    let mut world = World::new(0, SHAPE, 1 << 20);
    let created = disks(&world);
    world.run_until("became ready", World::is_ready);
    let (worker, _) = add_worker(&mut world);
    replace_disks(&mut world, created);
    let replies = worker.replies.get();
    start_all(&mut world);
    assert_superseded(&mut world, &worker, replies);
}

#[test]
fn a_store_whose_disks_are_all_old_is_a_new_incarnation() {
    let mut world = started(1);
    let copies = disks(&world);
    let (worker, _) = add_worker(&mut world);
    replace_disks(&mut world, copies);
    let replies = worker.replies.get();
    start_all(&mut world);
    assert_superseded(&mut world, &worker, replies);
}

/// The first has asked its peers by then, but has not yet fetched what only the second had.
/// That is node 0, which is left stopped. Also gives what it had committed in each group.
fn put_two_back(seed: u64) -> (World, Rc<Worker>, [Option<LogId>; 3]) {
    println!("seed {seed}");
    bad_links::enable(seed);
    let mut world = started(seed);
    let (worker, _) = add_worker(&mut world);
    world.kill(&[2]);
    let mut copies = disks(&world);
    let writer = world.add_client(async |client| {
        for sequence in (1..=10).map(Sequence) {
            let append = JournalRequest::Append { sequence, entry: incompressible(64 << 10) };
            insist(&client, Request::Journal(Tenure(1), append)).await;
        }
    });
    await_handovers(&mut world, writer);
    let mut put_back = |world: &mut World, node: usize| {
        world.kill(&[node]);
        let mut disk = world.nodes[node].disk.state();
        (disk.durable, disk.marks) = (std::mem::take(&mut copies[node].1), Default::default());
    };

    put_back(&mut world, 1);
    ["store-1", "store-2"]
        .into_iter()
        .for_each(|node| bad_links::harm("store-0", node, Harm::Narrows));
    start_all(&mut world);
    world.run_until("began to catch up", |world| {
        let has_targets =
            |node: NodeStatus| node.groups.iter().all(|it| it.phase != Phase::Waiting);
        world.status(1).is_some_and(has_targets)
    });
    let committed = GROUPS.map(|group| world.nodes[0].disk.header(group).unwrap().committed);
    put_back(&mut world, 0);
    bad_links::heal();
    (world, worker, committed)
}

pub(super) fn go_back_one_after_the_other(seed: u64) -> World {
    let (mut world, worker, _) = put_two_back(seed);
    let replies = worker.replies.get();
    start_all(&mut world);
    assert_superseded(&mut world, &worker, replies);
    world
}

/// In some seeds the next leader has heard of a commit that no log has any more.
#[test]
fn a_store_whose_disks_go_back_one_after_the_other_is_a_new_incarnation() {
    seeds(0..48).for_each(|seed| drop(go_back_one_after_the_other(seed)));
}

/// While node 0 is down, nobody can know that it has gone back. A group that needs nothing of it goes on.
#[test]
fn no_group_that_has_lost_a_write_answers_while_the_second_old_disk_is_away() {
    for seed in seeds(0..12) {
        let (mut world, worker, committed) = put_two_back(seed);
        let before = worker.replies_of.each_ref().map(Cell::get);
        world.run_for(500 * (1 + seed % 3));
        // Only now, since node 0's last entries may still have been on their way to a disk.
        let is_kept = |group: usize| {
            world.nodes[1..].iter().any(|node| {
                let durable = &node.disk.state().durable;
                let ids = durable.entries_of(GROUPS[group]).map(|entry| Some(entry.log_id));
                Vec::from_iter(ids).contains(&committed[group])
            })
        };
        let shortened = Vec::from_iter((0..GROUPS.len()).filter(|group| !is_kept(*group)));
        assert!(!shortened.is_empty());
        start_all(&mut world);
        world.run_until("told the worker", |_| worker.is_superseded.get());
        // For replies that were on their way.
        world.run_for(50);
        assert_superseded(&mut world, &worker, worker.replies.get());
        for group in shortened {
            assert_eq!(worker.replies_of[group].get(), before[group], "{}", GROUPS[group]);
        }
    }
}

#[test]
fn a_store_that_has_lost_only_a_minority_of_its_disks_keeps_its_workers() {
    for seed in seeds(0..8) {
        let mut world = started(seed);
        let (worker, _) = add_worker(&mut world);
        replace_disks(&mut world, [(0, Durable::default())]);
        let replies = worker.replies.get();
        start_all(&mut world);
        world.run_until("served it again", |world| {
            world.is_ready() && worker.replies.get() > replies
        });
        assert!(!worker.is_superseded.get());
    }
}

/// Or every worker would join the one node, and be served by no group.
#[test]
fn a_worker_spreads_an_incarnation_that_the_nodes_cannot_tell_each_other_of() {
    let mut world = started(4);
    world.kill(&[2]);
    world.nodes[2].disk.state().durable.placement.incarnation.0 += 1;
    for node in [0, 1] {
        world.cut(node, 2);
        world.cut(2, node);
    }
    world.start(2);
    world.run_for(100);
    add_worker(&mut world);
}

#[test]
fn an_incarnation_that_was_drawn_in_ignorance_of_a_move_does_not_outlast_the_news() {
    let since = Some(LogId { index: 9, ..FIRST_LOG_ID });
    let moved = PlacementMap::of_group(Group::Meta, Membership { since, ..Membership::default() });
    let knowing = PlacementMap { incarnation: Incarnation(10), ..moved };
    let removed = PlacementMap { incarnation: Incarnation(20), ..PlacementMap::default() };
    let (mut one, mut other) = (knowing.clone(), removed.clone());
    one.merge(removed.clone());
    other.merge(knowing.clone());
    assert!(one == other && one.incarnation > removed.incarnation);
    assert!(!one.merge(removed) && !one.merge(knowing));
}
