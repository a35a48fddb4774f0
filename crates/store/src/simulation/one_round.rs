//! What the disks must have at each answer, and how soon it comes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use leaseflow_protocol::store::Store;
use openraft::{EntryPayload, StoredMembership};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use super::faults::Story;
use super::markers::JOURNALS;
use super::moves::keep_moving;
use super::scripts::{SHAPE, append, leads_all, settled};
use super::world::World;
use crate::consensus::LogId;
use crate::membership::{Membership, Nodes};
use crate::shape::{NodeIndex, Shape};

/// Appends one entry at a time, each once the flag is lowered, and raises it at each answer.
fn add_writer(world: &mut World) -> Rc<Cell<bool>> {
    let is_answered = Rc::new(Cell::new(false));
    let flag = is_answered.clone();
    world.add_informed_client(async move |client| {
        for sequence in 1.. {
            while client.call(append(sequence)).await.is_err() {}
            flag.set(true);
            while flag.get() {
                sleep(Duration::from_millis(1)).await;
            }
        }
    });
    is_answered
}

/// Each entry that a client sent after `start`, on any disk, with the membership that it follows.
fn entries_after(world: &World, start: Option<LogId>) -> Vec<(LogId, Membership)> {
    let mut found = Vec::new();
    for node in &world.nodes {
        let (disk, mut membership) = (node.disk.state(), Membership::default());
        for entry in disk.durable.log(JOURNALS).1 {
            match &entry.payload {
                EntryPayload::Membership(next) => {
                    let stored = StoredMembership::new(Some(entry.log_id), next.clone());
                    membership = Membership::of(&stored);
                }
                EntryPayload::Normal(_) if Some(entry.log_id) > start => {
                    found.push((entry.log_id, membership.clone()));
                }
                _ => {}
            }
        }
    }
    found
}

/// Why `entry` may be answered, if it may.
fn ground(world: &World, entry: LogId, membership: &Membership) -> Option<&'static str> {
    let (mut holders, mut savers) = (Nodes::new(), Nodes::new());
    for (index, node) in world.nodes.iter().enumerate() {
        let disk = node.disk.state();
        let (header, mut entries) = disk.durable.log(JOURNALS);
        if entries.rfind(|it| it.log_id == entry).is_some() {
            holders.insert(index as NodeIndex);
            savers.extend((header.committed >= Some(entry)).then_some(index as NodeIndex));
        }
    }
    // The second round asks the latest voters, who may be others by now.
    if savers.len() > usize::from(world.shape.replicas / 2) {
        Some("a second round")
    } else if !(&membership.voters | &membership.outgoing).is_subset(&holders) {
        None
    } else if membership.outgoing.is_empty() {
        Some("one round")
    } else {
        Some("one round in a joint configuration")
    }
}

/// Replicas keep moving, on disks that are often far slower than the network.
pub(super) fn run(seed: u64) -> Story {
    let random = &mut SmallRng::seed_from_u64(seed);
    let replicas = if seed % 4 == 3 { 5 } else { 3 };
    let shape = Shape { nodes: replicas, replicas, ..SHAPE };
    let mut world = World::with_joiners(3 * seed, shape, 1 << 26, 2);
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    keep_moving(&mut world, seed);
    let (is_answered, mut last, mut reached) = (add_writer(&mut world), None, BTreeSet::new());
    for _ in 0..10_000 {
        if random.random_ratio(1, 100) {
            let node = world.nodes.choose(random).unwrap();
            node.disk.state().sync_ms_max = *[1, 1, 1, 1, 10, 60].choose(random).unwrap();
        }
        world.run_for(1);
        if is_answered.take() {
            // A call that was sent again has several entries.
            let entries = entries_after(&world, last);
            let mut grounds = entries.iter().filter_map(|(id, voters)| ground(&world, *id, voters));
            reached.insert(grounds.next().expect("it was answered too soon"));
            last = entries.iter().map(|(id, _)| *id).max();
        }
    }
    Story { knowledge: Default::default(), reached }
}

/// How many times a message crosses between store nodes before the answer.
fn crossings(down: &[usize]) -> u64 {
    const CROSSING_MS: u64 = 20;
    const APPENDS: u64 = 20;
    let mut world = settled();
    world.sim.set_max_message_latency(Duration::ZERO);
    for (node, follower) in [(0, "store-1"), (1, "store-0"), (2, "store-0")] {
        world.nodes[node].disk.state().sync_ms_max = 1;
        let name = world.names[node].clone();
        world.sim.set_link_latency(name, follower, Duration::from_millis(CROSSING_MS));
    }
    world.kill(down);
    let (is_answered, mut ms) = (add_writer(&mut world), 0);
    for count in 0..=APPENDS {
        while !is_answered.take() {
            world.run_for(1);
            // The first has to connect.
            ms += u64::from(count > 0);
        }
    }
    ms / APPENDS / CROSSING_MS
}

#[test]
fn an_answer_takes_one_round_trip_even_with_a_node_down() {
    assert_eq!([crossings(&[]), crossings(&[2])], [2, 2]);
}
