//! However long a node can answer nothing, it keeps nothing for callers who have gone.

use std::cell::Cell;
use std::rc::Rc;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Request, Sequence, Store};

use super::scripts::{SHAPE, append, call, leads_all, settled};
use super::world::{World, incompressible};

const CLIENTS: usize = 4;
/// Connections come and go, so a count is this far from steady.
const CONNECTIONS_SLACK: usize = 2 * CLIENTS + 8;

/// Node 0 leads every group. Also gives how many calls have been answered.
fn under_load(entry_bytes: usize) -> (World, Rc<Cell<u64>>) {
    let (mut world, answered) = (World::new(0, SHAPE, 64 << 20), Rc::new(Cell::new(0)));
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    let append =
        JournalRequest::Append { sequence: Sequence(2), entry: incompressible(entry_bytes) };
    for _ in 0..CLIENTS {
        let (append, answered) = (append.clone(), answered.clone());
        world.add_client(async move |client| {
            loop {
                let reply = client.call(Request::Journal(Tenure(1), append.clone())).await;
                answered.set(answered.get() + u64::from(reply.is_ok()));
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            }
        });
    }
    world.run_until("served", |_| answered.get() > 2 * CLIENTS as u64);
    (world, answered)
}

#[track_caller]
fn gathers_no_connections(world: &mut World, node: usize) {
    world.run_for(5000);
    let early = world.nodes[node].connections();
    world.run_for(40_000);
    let late = world.nodes[node].connections();
    assert!(late <= early + CONNECTIONS_SLACK, "from {early} connections to {late}");
}

#[test]
fn a_leader_with_no_quorum_lets_go_of_clients_that_have_hung_up() {
    let (mut world, answered) = under_load(1 << 20);
    world.kill(&[1, 2]);
    gathers_no_connections(&mut world, 0);
    let before = answered.get();
    world.start(1);
    world.run_until("served again", |_| answered.get() > before);
}

#[test]
fn nor_does_a_node_whose_disk_hangs_keep_its_callers() {
    for node in [0, 1] {
        let (mut world, _) = under_load(1 << 10);
        world.nodes[node].disk.state().entry_ms = 1_000_000;
        world.run_for(1000);
        // One that starts asks the others for their reports, and soon for their votes.
        world.kill(&[2]);
        world.nodes[2].disk.state().marks.clear();
        world.start(2);
        gathers_no_connections(&mut world, node);
    }
}

#[test]
fn nor_does_it_take_entries_that_could_only_queue_for_raft() {
    let (mut world, answered) = under_load(256 << 10);
    world.nodes[1].disk.state().entry_ms = 1_000_000;
    world.run_for(1000);
    // Its Raft then waits to save a vote.
    world.kill(&[0]);
    world.start(0);
    let before = answered.get();
    world.run_until("served again", |_| answered.get() > before + 20);
    world.run_for(3000);
    let early = world.nodes[1].bytes_read();
    world.run_for(10_000);
    let kib = (world.nodes[1].bytes_read() - early) >> 10;
    assert!(kib < 1024, "it took {kib} KiB, which probes and heartbeats do not explain");
}

/// It still sends heartbeats, so nobody replaces it.
#[test]
fn a_leader_whose_disk_hangs_answers_what_its_followers_have() {
    let mut world = settled();
    world.nodes[0].disk.state().entry_ms = 1_000_000;
    let began = world.sim.elapsed();
    (1..=10).for_each(|sequence| drop(call(&mut world, &[0], append(sequence)).unwrap()));
    assert!((world.sim.elapsed() - began).as_millis() < 2000);
}
