//! Restarts. What one costs must not grow with a node's history.

use std::cell::Cell;
use std::rc::Rc;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Request, Sequence, Store};
use openraft::LogIdOptionExt;

use super::disk::Durable;
use super::scripts::SHAPE;
use super::seeds;
use super::world::{World, incompressible};
use crate::shape::Group;
use crate::storage::{Disk, Header};

const NODES: [usize; 3] = [0, 1, 2];

fn header(world: &World, node: usize) -> Header {
    world.nodes[node].disk.header(Group::Journals(0)).unwrap()
}

/// Returns how many times the logs were read.
fn restart_all(world: &mut World) -> u64 {
    world.kill(&NODES);
    world.nodes.iter().for_each(|node| node.disk.state().log_reads = 0);
    NODES.into_iter().for_each(|node| world.start(node));
    world.run_until("became ready", World::is_ready);
    // For the checkpoint that is owed.
    world.run_for(2500);
    world.nodes.iter().map(|node| node.disk.state().log_reads).sum()
}

#[test]
fn a_start_reads_no_more_of_its_log_after_many_elections() {
    let mut world = World::new(0, SHAPE, 1 << 20);
    world.run_until("became ready", World::is_ready);
    let first = restart_all(&mut world);
    for _ in 0..50 {
        let leader = world.status(0).unwrap().groups[1].leader.unwrap().into();
        world.kill(&[leader]);
        world.start(leader);
        world.run_until("became ready", World::is_ready);
    }
    restart_all(&mut world);
    let last = restart_all(&mut world);
    let Header { purged, last: end, .. } = header(&world, 0);
    assert!(purged.is_none() && end.next_index() > 50, "the log was meant to have every leader");
    assert!(last <= 2 * first, "{last} reads, and {first} at first");
}

#[test]
fn a_node_that_restarts_often_still_shortens_its_log() {
    const RETAINED_ENTRIES: u64 = 512;
    let mut world = World::new(2, SHAPE, RETAINED_ENTRIES << 10);
    let append = JournalRequest::Append { sequence: Sequence(2), entry: incompressible(1 << 10) };
    world.add_client(async move |client| {
        loop {
            client.call(Request::Journal(Tenure(1), append.clone())).await.ok();
        }
    });
    while header(&world, 2).last.next_index() < 6 * RETAINED_ENTRIES {
        world.run_for(3000);
        world.kill(&[2]);
        world.start(2);
        let Header { purged, last, .. } = header(&world, 2);
        let length = last.next_index() - purged.next_index();
        assert!(length < 3 * RETAINED_ENTRIES, "it has {length} entries");
    }
}

/// The survivor is elected by the first to hear, and is then shown the other's later term.
#[test]
fn a_store_goes_on_from_one_disk_though_its_nodes_hear_the_order_far_apart() {
    for seed in seeds(0..12) {
        let mut world = World::new(seed, SHAPE, 1 << 20);
        world.run_until("became ready", World::is_ready);
        world.kill(&NODES);
        for node in &world.nodes[1..] {
            let mut disk = node.disk.state();
            (disk.durable, disk.sync_ms_max) = (Durable::default(), 1 << (seed % 4 + 4));
            disk.marks.clear();
        }
        NODES.into_iter().for_each(|node| world.start(node));
        world.run_for(3000);
        let is_served = Rc::new(Cell::new(false));
        for hearer in [1, 2] {
            let served = is_served.clone();
            let operator = world.add_client(async move |client| {
                client.go_on_without(1).await;
                let read = JournalRequest::Read { after: Sequence(0) };
                while client.call(Request::Journal(Tenure(1), read.clone())).await.is_err() {}
                served.set(true);
            });
            world.cut(operator, 3 - hearer);
            world.run_for(seed * 37 % 500);
        }
        world.run_for(2000);
        world.run_until("served", |world| is_served.get() && world.is_ready());
    }
}
