//! Scripts in which a node is put back with its marker, and only a running worker knows better.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use leaseflow_contract::insist;
use leaseflow_protocol::store::{
    JournalRequest, MetaRequest, RecordRequest, Request, Sequence, Shard, Store,
};
use leaseflow_protocol::{Key, Tenure};
use openraft::EntryPayload;
use tokio::time::sleep;

use super::disk::Durable;
use super::markers::{JOURNALS, has_stopped, has_the_write, incarnation, with_a_bystander};
use super::scripts::{append, call, isolate, settled};
use super::world::World;
use crate::consensus::{Entry, Leadership, LogId};
use crate::fingerprint::Fingerprint;
use crate::storage::{Disk, Header, Marks};

/// A worker that reads from every kind of group, and changes nothing.
pub(super) fn add_reader(world: &mut World, pause_ms: u64) {
    let reads = [
        Request::Meta(MetaRequest::View),
        Request::Journal(Tenure(7), JournalRequest::Read { after: Sequence(0) }),
        Request::Records(Shard(0), RecordRequest::Read(Vec::<Key>::new())),
    ];
    world.add_informed_client(async move |client| {
        client.status().await;
        let worker = client.bound_to_incarnation();
        for read in reads.iter().cycle() {
            worker.call(read.clone()).await.ok();
            sleep(Duration::from_millis(pause_ms)).await;
        }
    });
}

/// Adds a worker that makes one write, and then stays idle. Gives its machine.
fn write_as_a_worker(world: &mut World, out_of_reach: &[usize]) -> usize {
    call_as_a_worker(world, out_of_reach, vec![append(1)])
}

fn call_as_a_worker(world: &mut World, out_of_reach: &[usize], requests: Vec<Request>) -> usize {
    let is_written = Rc::new(Cell::new(false));
    let written = is_written.clone();
    let machine = world.add_client(async move |client| {
        let worker = client.successor().await.unwrap();
        for request in requests {
            insist(&worker, request).await;
        }
        written.set(true);
        std::future::pending().await
    });
    out_of_reach.iter().for_each(|node| world.cut(machine, *node));
    world.run_until("wrote", |_| is_written.get());
    machine
}

/// Adds a worker that has seen `entry`, by its own account, and keeps calling. Gives its count of answers.
fn add_witness_of(world: &mut World, entry: &Entry) -> Rc<Cell<u64>> {
    let (answers, entry) = (Rc::new(Cell::new(0)), Fingerprint::of(entry));
    let count = answers.clone();
    world.add_client(async move |client| {
        let worker = client.successor().await.unwrap();
        worker.router().directory.record_commit(JOURNALS, entry);
        loop {
            let is_answered = worker.call(append(1)).await.is_ok();
            count.update(|count| count + u64::from(is_answered));
            sleep(Duration::from_millis(20)).await;
        }
    });
    answers
}

fn image_of(world: &World, node: usize) -> (Durable, Marks) {
    let disk = world.nodes[node].disk.state();
    (disk.durable.clone(), disk.marks.clone())
}

fn put_back(world: &World, node: usize, image: (Durable, Marks)) {
    let mut disk = world.nodes[node].disk.state();
    (disk.durable, disk.marks) = image;
}

/// Only nodes 0 and 1 take a worker's write. Then all stop, and node 1 is put back as it was before that.
fn forget_a_witnessed_write() -> (World, usize) {
    let mut world = settled();
    world.run_for(1000);
    let image = image_of(&world, 1);
    world.kill(&[2]);
    let worker = write_as_a_worker(&mut world, &[]);
    world.kill(&[0, 1]);
    put_back(&world, 1, image);
    world.run_for(3000);
    (world, worker)
}

fn start(world: &mut World, nodes: &[usize]) {
    nodes.iter().for_each(|node| world.start(*node));
}

#[test]
fn nobody_is_elected_without_an_entry_that_a_worker_has_witnessed() {
    let (mut world, _) = forget_a_witnessed_write();
    let before = incarnation(&world);
    start(&mut world, &[1, 2]);
    world.run_for(20_000);
    assert_eq!(has_the_write(&mut world), None);
    assert!((1..3).any(|node| world.status(node).unwrap().awaiting() == [0].into()));
    world.start(0);
    world.run_until("became ready", World::is_ready);
    assert_eq!(has_the_write(&mut world), Some(true));
    assert_eq!(incarnation(&world), before);
}

/// Node 0 is cut off, and goes on leading. Nodes 1 and 2 elect another, and take a worker's write.
/// Then both stop, and node 1 is put back as it was before the election. Gives the worker's machine.
fn put_back_to_before_an_election() -> (World, usize) {
    // Every group holds that election, and any that no worker had seen would truly fork.
    let read = Request::Records(Shard(0), RecordRequest::Read(vec![Key::user("key")]));
    put_back_after(vec![Request::Meta(MetaRequest::View), read, append(1)], 0)
}

/// The same, with what the worker asks for, and how long the nodes then run on.
fn put_back_after(requests: Vec<Request>, idle_ms: u64) -> (World, usize) {
    let mut world = settled();
    world.run_for(1000);
    let image = image_of(&world, 1);
    isolate(&mut world, 0);
    let worker = call_as_a_worker(&mut world, &[0], requests);
    world.run_for(idle_ms);
    world.kill(&[1, 2]);
    put_back(&world, 1, image);
    world.heal();
    (world, worker)
}

/// Node 0 is still cut off, and only `told` hears the worker.
fn forget_an_election(told: usize) -> World {
    let (mut world, worker) = put_back_to_before_an_election();
    isolate(&mut world, 0);
    world.cut(worker, 1 - told);
    world.start(1);
    world.run_for(5000);
    world
}

#[test]
fn a_deposed_leader_commits_nothing_over_an_entry_that_a_worker_has_witnessed() {
    for told in [0, 1] {
        let mut world = forget_an_election(told);
        let before = incarnation(&world);
        world.heal();
        world.run_for(10_000);
        assert_eq!(has_the_write(&mut world), None);
        world.start(2);
        world.run_until("became ready", World::is_ready);
        assert_eq!((has_the_write(&mut world), incarnation(&world)), (Some(true), before));
    }
}

#[test]
fn a_witnessed_write_is_kept_though_groups_that_no_worker_saw_forget_their_elections() {
    for told in [0, 1] {
        let (mut world, worker) = put_back_after(vec![append(1)], 3000);
        isolate(&mut world, 0);
        world.cut(worker, 1 - told);
        world.start(1);
        world.run_for(5000);
        let before = incarnation(&world);
        world.heal();
        world.run_for(10_000);
        assert_eq!(has_the_write(&mut world), None);
        world.nodes[2].may_stop_a_replica.set(true);
        world.start(2);
        world.run_for(10_000);
        assert_eq!(has_the_write(&mut world), Some(true));
        assert_eq!(has_stopped(&world, 2), incarnation(&world) != before);
    }
}

/// No worker ever reaches that leader. Node 1 may be cut off from everybody at first.
#[test]
fn a_node_that_has_just_been_put_back_hears_workers_before_it_follows_a_deposed_leader() {
    for (alone_ms, worker_late_ms) in [(0, 0), (0, 300), (3000, 300)] {
        let (mut world, worker) = put_back_to_before_an_election();
        let last = header_of(&world, 1).last;
        world.cut(worker, 0);
        world.end_process(2);
        let name = world.names[worker].clone();
        world.sim.hold("store-1", "store-0");
        world.sim.hold("store-1", name.as_str());
        world.start(1);
        world.run_for(alone_ms);
        world.sim.release("store-1", "store-0");
        let other = Request::Journal(Tenure(7), JournalRequest::Read { after: Sequence(0) });
        world.add_client(async move |client| while client.call(other.clone()).await.is_err() {});
        world.run_for(worker_late_ms);
        world.sim.release("store-1", name.as_str());
        world.run_for(5000);
        assert_eq!(header_of(&world, 1).last, last, "it followed the deposed leader");
        assert_eq!(has_the_write(&mut world), None);
    }
}

fn header_of(world: &World, node: usize) -> Header {
    world.nodes[node].disk.header(JOURNALS).unwrap()
}

#[test]
fn an_operator_can_end_the_wait_for_an_entry_that_a_worker_has_witnessed() {
    let (mut world, _) = forget_a_witnessed_write();
    let before = incarnation(&world);
    start(&mut world, &[1, 2]);
    world.run_for(5000);
    world.add_client(async |client| drop(client.go_on_without(0).await));
    world.run_for(5000);
    assert_eq!(has_the_write(&mut world), Some(false));
    assert_ne!(incarnation(&world), before);

    // The worker runs on, and holds up no later election.
    world.kill(&[1, 2]);
    start(&mut world, &[1, 2]);
    world.run_for(5000);
    assert_eq!(has_the_write(&mut world), Some(false));
}

#[test]
fn a_witness_that_is_heard_too_late_makes_workers_start_afresh() {
    let (mut world, worker) = forget_a_witnessed_write();
    let before = incarnation(&world);
    (0..3).for_each(|node| world.cut(worker, node));
    start(&mut world, &[1, 2]);
    world.run_for(5000);
    assert_eq!((has_the_write(&mut world), incarnation(&world)), (Some(false), before));
    world.heal();
    world.run_until("drew an incarnation", |world| incarnation(world) != before);
}

/// No node has the write, so there is nobody to wait for.
#[test]
fn a_store_that_is_put_back_with_all_its_markers_serves_as_a_new_incarnation() {
    let mut world = settled();
    world.run_for(1000);
    let (images, before) = ([0, 1, 2].map(|node| image_of(&world, node)), incarnation(&world));
    write_as_a_worker(&mut world, &[]);
    world.kill(&[0, 1, 2]);
    (0..).zip(images).for_each(|(node, image)| put_back(&world, node, image));
    start(&mut world, &[0, 1, 2]);
    world.run_until("drew an incarnation", |world| incarnation(world) != before);
    assert_eq!(has_the_write(&mut world), Some(false));
}

pub(super) fn last_entry(world: &World) -> Entry {
    let disk = &world.nodes[0].disk;
    let index = disk.header(JOURNALS).unwrap().last.unwrap().index;
    disk.entries(JOURNALS, index..index + 1, usize::MAX).unwrap().remove(0)
}

/// A simulation cannot put a process back. So the worker is given what its leader would have shown it.
#[test]
fn a_resumed_leader_that_has_forgotten_what_a_worker_saw_stops() {
    let mut world = settled();
    world.kill(&[1]);
    world.run_for(1000);
    let (mut forgotten, last) = (last_entry(&world), last_entry(&world).log_id);
    forgotten.log_id.index += 5;
    world.nodes[0].may_stop_a_replica.set(true);
    let answers = add_witness_of(&mut world, &forgotten);
    world.run_for(5000);
    assert!(has_stopped(&world, 0));
    assert_eq!((answers.get(), last_entry(&world).log_id), (0, last));
}

#[test]
fn a_resumed_leader_that_has_logged_another_entry_in_that_place_makes_workers_start_afresh() {
    let mut world = with_a_bystander(1 << 20);
    call(&mut world, &[0], append(1)).unwrap();
    world.run_for(1000);
    let (other, before) =
        (Entry { payload: EntryPayload::Blank, ..last_entry(&world) }, incarnation(&world));
    let answers = add_witness_of(&mut world, &other);
    world.run_until("drew an incarnation", |world| incarnation(world) != before);
    assert_eq!(answers.get(), 0);
}

#[test]
fn a_witness_of_an_entry_that_never_was_holds_up_no_election() {
    for (term, index) in [(1, 1 << 40), (9, 1), (u64::MAX, u64::MAX)] {
        let mut world = settled();
        world.run_for(1000);
        let log_id = LogId::new(Leadership::unelected(term, 1), index);
        let bogus = Entry { log_id, ..last_entry(&world) };
        add_witness_of(&mut world, &bogus);
        world.run_for(3000);
        world.kill(&[0]);
        assert_eq!(has_the_write(&mut world), Some(false));
    }
}
