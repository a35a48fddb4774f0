//! A replica that cannot keep up must not fill its leader's disk, and one that can must get to.

use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Request, Sequence, Store};
use openraft::LogIdOptionExt;

use super::scripts::{SHAPE, leads_all};
use super::world::{World, incompressible};
use crate::shape::Group;
use crate::storage::{Disk, Header};

const RETAINED_ENTRIES: u64 = 64;
const LAGGARD: usize = 2;
/// One for each speed of network.
const SEEDS: [u64; 3] = [0, 1, 2];

/// Node 0 leads, and is sent 70 to 130 appends a second, by the seed. All are out of turn.
fn under_load(seed: u64, entry_bytes: usize) -> World {
    let mut world = World::new(seed, SHAPE, RETAINED_ENTRIES * entry_bytes as u64);
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    let append =
        JournalRequest::Append { sequence: Sequence(2), entry: incompressible(entry_bytes) };
    world.add_client(async move |client| {
        loop {
            client.call(Request::Journal(Tenure(1), append.clone())).await.ok();
        }
    });
    world
}

fn header(world: &World, node: usize) -> Header {
    world.nodes[node].disk.header(Group::Journals(0)).unwrap()
}

fn is_left_behind(world: &World) -> bool {
    header(world, 0).purged > header(world, LAGGARD).last
}

#[track_caller]
fn keeps_its_log_short(world: &mut World, seconds: u64) {
    for _ in 0..seconds {
        world.run_for(1000);
        let Header { purged, last, .. } = header(world, 0);
        let length = last.next_index() - purged.next_index();
        assert!(length < 8 * RETAINED_ENTRIES, "the leader has {length} entries");
    }
}

#[test]
fn a_leader_does_not_keep_its_log_for_a_replica_that_can_never_take_a_snapshot() {
    for seed in SEEDS {
        let mut world = under_load(seed, 4 << 10);
        world.kill(&[LAGGARD]);
        world.run_until("left it behind", is_left_behind);
        world.nodes[LAGGARD].disk.state().has_no_room_for_snapshots = true;
        world.start(LAGGARD);
        keeps_its_log_short(&mut world, 60);
        world.nodes[LAGGARD].disk.state().has_no_room_for_snapshots = false;
        world.run_until("caught up", |world| !is_left_behind(world));
    }
}

#[test]
fn nor_for_one_that_answers_in_time_but_keeps_losing_ground() {
    for seed in SEEDS {
        let mut world = under_load(seed, 256 << 10);
        world.nodes[LAGGARD].disk.state().entry_ms = 40;
        keeps_its_log_short(&mut world, 20);
        world.nodes[LAGGARD].disk.state().entry_ms = 0;
        world.run_until("caught up", |world| {
            header(world, LAGGARD).last.next_index() + 4 > header(world, 0).last.next_index()
        });
    }
}
