//! A node that was slow or away comes back by degrees: one snapshot at a time, and then one group at a time.

use itertools::Itertools;
use leaseflow_protocol::store::{RecordRequest, Request, Shard, Store};
use leaseflow_protocol::{AfterImage, FencingToken, Key, Record};

use super::bad_links::{self, Harm, NARROW_BYTES_PER_SECOND};
use super::gray_failures::{CLIENTS, harm_links, under_load};
use super::narrow_links::insist;
use super::operators::play;
use super::scripts::{SHAPE, leads_all};
use super::world::{World, incompressible};
use crate::shape::{Group, Shape};
use crate::status::Room;
use crate::storage::Disk;

const STEP_MS: u64 = 50;
const RECORD_GROUPS: u16 = 3;
/// What one group's snapshot takes on a narrow link.
const SNAPSHOT_MS: u64 = 4000;

fn groups_led(world: &World) -> usize {
    let groups = world.status(0).into_iter().flat_map(|status| status.groups);
    groups.filter(|group| group.leader == Some(0)).count()
}

fn ms_until(world: &mut World, holds: impl Fn(&World) -> bool) -> u64 {
    let mut steps = (0..60_000).step_by(STEP_MS as usize);
    let step = |_: &u64| {
        let has_held = holds(world);
        world.run_for(if has_held { 0 } else { STEP_MS });
        has_held
    };
    steps.find(step).expect("it never came about")
}

#[test]
fn a_node_that_is_slow_whenever_it_leads_is_tried_with_one_group_and_ever_less_often() {
    let (mut world, _) = under_load(0);
    let waits_ms = [(); 4].map(|()| {
        harm_links(&world, 0, CLIENTS, Harm::Delays);
        world.run_until("gave way", |world| groups_led(world) == 0);
        bad_links::heal();
        let wait_ms = ms_until(&mut world, |world| groups_led(world) > 0);
        world.run_for(300);
        assert_eq!(groups_led(&world), 1);
        wait_ms
    });
    assert!(waits_ms.is_sorted() && waits_ms[3] > 4 * waits_ms[0], "{waits_ms:?}");
    world.run_until("led again", |world| leads_all(world, 0));
}

/// Node 0 has just started, on narrow links, and needs a snapshot of each record group.
fn after_a_long_absence() -> World {
    bad_links::enable(0);
    let mut world = World::new(0, Shape { record_groups: RECORD_GROUPS, ..SHAPE }, 64 << 10);
    world.run_until("started", World::is_ready);
    world.kill(&[0]);
    play(&mut world, async |client| {
        let keys = (0..1000).map(|number| Key::user(&number.to_string()));
        let by_shard = keys.into_group_map_by(|key| client.layout().shard_of(key));
        for (shard, keys) in by_shard.into_iter().sorted() {
            for key in keys.into_iter().take(SNAPSHOT_MS as usize / 100) {
                let value = Some(incompressible(NARROW_BYTES_PER_SECOND / 10));
                let record = Record { token: FencingToken(1), value, ..Record::default() };
                let write = RecordRequest::WriteBack(vec![AfterImage { key, record }].into());
                insist(&client, Request::Records(shard, write)).await;
            }
        }
    });
    let header = |world: &World, node: usize, shard| {
        world.nodes[node].disk.header(Group::Records(Shard(shard))).unwrap()
    };
    world.run_until("left it behind", |world| {
        itertools::iproduct!(1..3, 0..RECORD_GROUPS)
            .all(|(node, shard)| header(world, node, shard).purged > header(world, 0, shard).last)
    });
    (1..3).for_each(|node| bad_links::harm(&world.names[node], "store-0", Harm::Narrows));
    world.start(0);
    world
}

fn installed(world: &World) -> u64 {
    world.metrics.snapshots_installed.get()
}

#[test]
fn a_node_that_was_long_away_takes_its_snapshots_in_turn_and_leads_only_once_it_has_them_all() {
    let mut world = after_a_long_absence();
    for count in 1..=RECORD_GROUPS.into() {
        let took_ms = ms_until(&mut world, |world| installed(world) >= count);
        assert!((SNAPSHOT_MS / 2..2 * SNAPSHOT_MS).contains(&took_ms), "{count}: {took_ms} ms");
        assert_eq!(groups_led(&world), 0);
    }
    bad_links::heal();
    world.run_until("led again", |world| groups_led(world) == 3);
}

#[test]
fn a_snapshot_is_given_up_before_it_fills_its_receivers_disk_and_taken_once_there_is_room() {
    let mut world = after_a_long_absence();
    world.run_for(SNAPSHOT_MS / 2);
    let (size_bytes, free_bytes, reserve_bytes) = (24 << 30, 100 << 20, 1 << 30);
    let room = Room { size_bytes, free_bytes, reserve_bytes, is_short: true, full_in_s: None };
    *world.metrics.room.lock() = Some(room);
    world.run_for(2 * SNAPSHOT_MS);
    assert_eq!(installed(&world), 0);
    *world.metrics.room.lock() = Some(Room { free_bytes: reserve_bytes, ..room });
    bad_links::heal();
    world.run_until("caught up", World::is_ready);
}
