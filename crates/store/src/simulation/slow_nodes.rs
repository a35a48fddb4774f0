//! A node that is only a little slow gives up its roles, but one that is far or busy like the rest does not.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use leaseflow_protocol::store::{PendingReply, RecordRequest, Request, Shard, Store};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{Key, Tenure};
use tokio::time::{Instant, sleep};

use super::bad_links::{self, Harm};
use super::gray_failures::{CLIENTS, REACTION_MS, harm_links, under_load};
use super::operators::play;
use super::scripts::{SHAPE, leads_all};
use super::soft_claims::add_crowd;
use super::world::World;
use super::zones::{in_zones, worker_in};
use crate::Client;
use crate::shape::{NodeIndex, Shape};

const LARGE: Shape = Shape { nodes: 12, replicas: 3, journal_groups: 1, record_groups: 12 };
const NODES: Range<usize> = 0..12;

/// Each node leads a group. The links of the `far` nodes to the rest have always taken 20 ms each way.
fn large_store(far: Range<usize>) -> World {
    bad_links::enable(0);
    let mut world = World::new(0, LARGE, 1 << 20);
    for node in far.clone() {
        harm_links(&world, node, NODES.filter(|other| !far.contains(other)), Harm::Takes(20));
    }
    world.run_until("settled", |world| world.is_ready() && leaders(world).len() == NODES.len());
    world.run_for(3000);
    world
}

fn leaders(world: &World) -> BTreeSet<NodeIndex> {
    let leads = |node: &NodeIndex| {
        let status = world.status(usize::from(*node));
        status.is_some_and(|it| it.groups.iter().any(|group| group.leader == Some(*node)))
    };
    (0..world.shape.nodes).filter(leads).collect()
}

fn terms(world: &World) -> Vec<u64> {
    world.statuses().flat_map(|status| status.groups).map(|group| group.term).collect()
}

fn claim(client: &Client, shard: Shard, number: u64) -> PendingReply {
    let mut keys = (0..).map(|attempt| Key::user(&format!("{number}-{attempt}")));
    let key = keys.find(|key| client.layout().shard_of(key) == shard).unwrap();
    client.call(Request::Records(shard, RecordRequest::claim(Tenure(3), vec![key], Vec::new())))
}

#[test]
fn a_large_stores_node_that_is_30_ms_late_leads_nothing_until_it_is_mended() {
    let mut world = large_store(0..0);
    harm_links(&world, 5, NODES, Harm::Takes(15));
    world.run_for(2000);
    assert_eq!(leaders(&world), (0..12).filter(|node| *node != 5).collect());
    let before = terms(&world);
    world.run_for(5000);
    assert_eq!(terms(&world), before);
    bad_links::heal();
    world.run_until("led again", |world| leaders(world).contains(&5));
}

#[test]
fn a_large_store_does_not_replace_one_busy_leader_after_another() {
    let mut world = large_store(0..0);
    harm_links(&world, 5, NODES, Harm::Takes(15));
    world.run_until("gave way", |world| !leaders(world).contains(&5));
    world.run_for(500);
    bad_links::heal();
    harm_links(&world, 2, NODES, Harm::Takes(15));
    harm_links(&world, 9, NODES, Harm::Takes(40));
    world.run_for(6000);
    assert!(leaders(&world).is_superset(&[2, 9].into()), "{:?}", leaders(&world));
}

#[test]
fn no_leader_is_replaced_while_every_machine_is_starved() {
    let mut world = large_store(0..0);
    let before = terms(&world);
    NODES.for_each(|node| harm_links(&world, node, NODES, Harm::Jitters));
    world.run_for(10_000);
    assert_eq!(terms(&world), before);
    // Chance makes a few of the 132 links lag, but it takes two followers to replace a leader.
    let suspects = world.statuses().flat_map(|status| status.suspicions).map(|it| it.node);
    assert!(suspects.collect_vec().iter().all_unique());
}

#[test]
fn the_nodes_of_a_far_zone_are_not_slow() {
    let world = large_store(8..12);
    assert_eq!(leaders(&world).len(), NODES.len());
    assert!(world.statuses().all(|status| status.suspicions.is_empty()));
}

#[test]
fn a_crowds_leader_that_is_200_ms_late_or_loses_packets_gives_way() {
    for harm in [Harm::Takes(100), Harm::LosesAQuarter] {
        let (mut world, _) = under_load(0);
        add_crowd(&mut world, 2);
        world.run_for(2000);
        harm_links(&world, 0, 0..CLIENTS.end, harm);
        world.run_for(REACTION_MS);
        let groups = world.status(1).unwrap().groups;
        assert!(groups.iter().all(|group| group.leader > Some(0)), "{harm:?}: {groups:#?}");
    }
}

/// Node 0 leads, so only a client in its zone has no claim forwarded.
#[test]
fn a_workers_gateway_is_in_its_own_zone_unless_that_node_is_slow() {
    for (zone, is_slow, is_forwarded) in
        [("a", false, false), ("b", false, true), ("a", true, true)]
    {
        bad_links::enable(0);
        let mut world = in_zones(SHAPE, ClusterVersion::NEWEST);
        world.run_until("settled", |world| leads_all(world, 0));
        add_crowd(&mut world, 2);
        let worker = world.add_client(async move |client| {
            let worker = worker_in(zone, &client);
            for number in 0.. {
                claim(&worker, Shard(0), number).await.ok();
            }
        });
        world.run_for(2000);
        if is_slow {
            harm_links(&world, 0, worker..worker + 1, Harm::Takes(100));
        }
        world.run_for(1500);
        let before = world.metrics.claims_forwarded.get();
        world.run_for(500);
        assert_eq!(world.metrics.claims_forwarded.get() > before, is_forwarded, "in zone {zone}");
    }
}

#[test]
fn a_gateway_does_not_hold_a_batchs_replies_for_one_slow_leader() {
    bad_links::enable(0);
    let mut world = in_zones(Shape { record_groups: 2, ..SHAPE }, ClusterVersion::NEWEST);
    world.run_until("settled", |world| leaders(world) == [0, 1].into());
    add_crowd(&mut world, 1);
    harm_links(&world, 1, 0..1, Harm::Takes(10));
    let waited = Rc::new(Cell::new(Duration::ZERO));
    let total = waited.clone();
    play(&mut world, async move |client| {
        let worker = worker_in("a", &client);
        sleep(Duration::from_secs(2)).await;
        for number in 0..40 {
            let began = Instant::now();
            let [near, far] = [0, 1].map(|shard| claim(&worker, Shard(shard), number));
            near.await.unwrap();
            // The first few open links.
            total.set(total.get() + began.elapsed() * u32::from(number >= 20));
            far.await.unwrap();
        }
    });
    assert!(world.metrics.claims_forwarded.get() >= 20);
    assert!(waited.get() / 20 < Duration::from_millis(7), "{:?}", waited.get() / 20);
}

#[test]
fn a_crowd_calls_less_often_while_all_its_links_are_congested() {
    bad_links::enable(0);
    let mut world = World::new(0, SHAPE, 1 << 20);
    world.run_until("settled", |world| world.is_ready() && leads_all(world, 0));
    add_crowd(&mut world, 1);
    let interval_ms = Rc::new(Cell::new(0));
    let seen = interval_ms.clone();
    world.add_client(async move |client| {
        for number in 0.. {
            claim(&client, Shard(0), number).await.unwrap();
            seen.set(client.call_interval_ms());
        }
    });
    world.run_for(2000);
    let (calm_ms, before, everyone) = (interval_ms.get(), terms(&world), 0..world.names.len());
    assert!((1..8).contains(&calm_ms), "{calm_ms}");
    (0..3).for_each(|node| harm_links(&world, node, everyone.clone(), Harm::Takes(10)));
    world.run_until("paced its claims", |_| interval_ms.get() == 8);
    world.run_for(2000);
    bad_links::heal();
    world.run_until("quickened again", |_| interval_ms.get() <= calm_ms);
    assert_eq!(terms(&world), before);
}
