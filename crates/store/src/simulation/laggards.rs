//! A replica that cannot keep up must not fill its leader's disk, and one that can must get to.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{JournalRequest, Request, Sequence, Store};
use openraft::LogIdOptionExt;
use tokio::time::sleep;

use super::bad_links::{self, Harm, NARROW_BYTES_PER_SECOND};
use super::scripts::{SHAPE, call, leads_all};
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

/// The laggard has just started, and its snapshot will take ten seconds. The load lasts until
/// what this returns is cleared.
fn during_a_slow_snapshot() -> (World, Rc<Cell<bool>>) {
    let append = |sequence, bytes| {
        let (sequence, entry) = (Sequence(sequence), incompressible(bytes));
        Request::Journal(Tenure(1), JournalRequest::Append { sequence, entry })
    };
    bad_links::enable(0);
    let mut world = World::new(0, SHAPE, RETAINED_ENTRIES << 10);
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    world.kill(&[LAGGARD]);
    call(&mut world, &[0, 1], append(1, 10 * NARROW_BYTES_PER_SECOND)).unwrap();
    let is_loaded = Rc::new(Cell::new(true));
    let goes_on = is_loaded.clone();
    world.add_client(async move |client| {
        while goes_on.get() {
            client.call(append(3, 1 << 10)).await.ok();
        }
    });
    world.run_for(3000);
    assert!(is_left_behind(&world));
    bad_links::harm(&world.names[0], &world.names[LAGGARD], Harm::Narrows);
    world.start(LAGGARD);
    (world, is_loaded)
}

fn leaders_entries(world: &World) -> u64 {
    let Header { purged, last, .. } = header(world, 0);
    last.next_index() - purged.next_index()
}

#[test]
fn the_log_that_was_kept_for_a_snapshot_goes_though_no_more_is_written() {
    for does_receiver_die in [false, true] {
        let (mut world, is_loaded) = during_a_slow_snapshot();
        world.run_until("kept its log", |world| leaders_entries(world) > 5 * RETAINED_ENTRIES);
        is_loaded.set(false);
        bad_links::heal();
        if does_receiver_die {
            world.kill(&[LAGGARD]);
        }
        world.run_until("dropped it", |world| leaders_entries(world) < 3 * RETAINED_ENTRIES);
    }
}

#[test]
fn a_log_that_ran_far_ahead_of_its_table_goes_though_no_more_is_written() {
    let mut world = World::new(0, SHAPE, RETAINED_ENTRIES << 10);
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    // The leader's log takes each entry long before it is committed.
    world.nodes[1..].iter().for_each(|node| node.disk.state().entry_ms = 100);
    let entry = incompressible(40 << 10);
    let append = JournalRequest::Append { sequence: Sequence(2), entry };
    world.add_client(async move |client| {
        let calls = (0..20).map(async |turn| {
            sleep(Duration::from_millis(50 * turn)).await;
            client.call(Request::Journal(Tenure(1), append.clone())).await.ok();
        });
        join_all(calls).await;
    });
    let bytes =
        |world: &World| world.nodes[0].disk.log_index(Group::Journals(0)).unwrap().span_bytes();
    world.run_until("ran ahead", |world| bytes(world) > (3 * RETAINED_ENTRIES) << 10);
    world.run_for(10_000);
    assert!(bytes(&world) < (2 * RETAINED_ENTRIES) << 10, "it keeps {} bytes", bytes(&world));
}

#[test]
#[should_panic(expected = "known issue")]
fn a_leader_keeps_its_log_short_while_a_snapshot_is_on_its_way() {
    let (mut world, _) = during_a_slow_snapshot();
    world.run_for(8000);
    let entries = leaders_entries(&world);
    assert!(entries < 4 * RETAINED_ENTRIES, "known issue: the leader has {entries} entries");
}

#[test]
fn a_snapshot_that_is_slower_than_the_log_grows_is_given_up_before_it_fills_the_disk() {
    let (mut world, _) = during_a_slow_snapshot();
    let append = JournalRequest::Append { sequence: Sequence(3), entry: incompressible(32 << 10) };
    world.add_client(async move |client| {
        loop {
            client.call(Request::Journal(Tenure(1), append.clone())).await.ok();
        }
    });
    let (table_bytes, before) = (10 * NARROW_BYTES_PER_SECOND as u64, header(&world, 0));
    for _ in 0..16 {
        world.run_for(500);
        let bytes = world.nodes[0].disk.log_index(Group::Journals(0)).unwrap().span_bytes();
        assert!(bytes < 4 * table_bytes, "the leader keeps {bytes} bytes");
    }
    assert!(header(&world, 0).end_offset - before.end_offset > 8 * table_bytes);
}
