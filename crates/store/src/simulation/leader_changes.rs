//! What a change of leader, or a restart, costs those who are using the group.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use itertools::Itertools;
use leaseflow_protocol::store::{
    Claimed, JournalRequest, RecordRequest, Reply, Request, Sequence, Shard, Store,
};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{Key, Tenure};
use tokio::time::sleep;

use super::bad_links::{self, Harm};
use super::runtime::BLOCKING_MS_MAX;
use super::scripts::{SHAPE, append, call, leads_all, settled};
use super::world::{CLIENT_DIALS, CLIENT_DIALS_HANG, HANDSHAKE, World, incompressible};
use super::zones::in_zones;
use crate::client::Client;
use crate::net::{Purpose, Service};
use crate::rollback::startup::Report;
use crate::shape::{Group, Shape};

pub(super) fn claim(number: u64) -> Request {
    let keys = vec![Key::user(&number.to_string())];
    Request::Records(Shard(0), RecordRequest::claim(Tenure(1), keys, Vec::new()))
}

/// Counts the calls that have had their effect. Returns once it is well under way.
fn keep_calling(world: &mut World, request: fn(u64) -> Request) -> Rc<Cell<u64>> {
    let done = Rc::new(Cell::new(0));
    let count = done.clone();
    world.add_client(async move |client| call_for_ever(&client, request, &count).await);
    world.run_until("began", |_| done.get() > 100);
    done
}

pub(super) async fn call_for_ever(client: &Client, request: fn(u64) -> Request, count: &Cell<u64>) {
    loop {
        let is_done = match client.call(request(count.get() + 1)).await {
            Ok(Reply::Claimed(all)) => {
                matches!(&all[..], [Claimed::Record(it)] if it.holder.is_some())
            }
            reply => reply.is_ok(),
        };
        count.set(count.get() + u64::from(is_done));
        sleep(Duration::from_millis(1)).await;
    }
}

pub(super) fn await_more(world: &mut World, done: &Cell<u64>) {
    let before = done.get();
    world.run_until("went on", |_| done.get() > before + 10);
}

#[test]
fn a_successor_grants_keys_to_a_client_that_has_yet_to_dial_it() {
    let mut world = settled();
    let granted = keep_calling(&mut world, claim);
    CLIENT_DIALS_HANG.set(true);
    world.stop_cleanly(0);
    await_more(&mut world, &granted);
}

#[test]
fn a_client_dials_each_replica_once_however_long_the_successors_election_takes() {
    let mut world = settled();
    let appended = keep_calling(&mut world, append);
    world.nodes.iter().for_each(|node| node.disk.state().sync_ms_max = 60);
    CLIENT_DIALS.take();
    world.nodes[0].stopping.notify_one();
    world.run_until("handed over", |world| world.status(0).unwrap().groups[1].leader > Some(0));
    await_more(&mut world, &appended);
    // And once for its placement map.
    let dials = CLIENT_DIALS.take().into_iter().counts();
    assert!(dials.values().all(|count| *count <= 2), "{dials:?}");
}

#[test]
fn after_a_record_leaders_death_a_client_dials_only_the_winner() {
    let mut world = settled();
    let granted = keep_calling(&mut world, claim);
    CLIENT_DIALS.take();
    world.end_process(0);
    await_more(&mut world, &granted);
    let loser = 3 - world.status(1).unwrap().groups[2].leader.unwrap();
    assert!(!CLIENT_DIALS.take().contains(&format!("store-{loser}")));
}

#[test]
fn a_vote_needs_no_dial_of_its_own_once_no_voter_can_be_of_version_25() {
    let [old_ms, new_ms] = [ClusterVersion(25), ClusterVersion::NEWEST].map(|version| {
        let mut world = in_zones(SHAPE, version);
        world.run_until("settled", |world| leads_all(world, 0));
        HANDSHAKE.set(Duration::from_millis(80));
        world.end_process(0);
        let began = world.sim.elapsed();
        world.run_until("elected", |world| {
            world.statuses().filter(|it| it.index > 0).any(|it| it.groups[1].leader > Some(0))
        });
        (world.sim.elapsed() - began).as_millis()
    });
    assert!(new_ms + 50 <= old_ms, "{new_ms} ms against {old_ms}");
}

/// With an even number of nodes, a node's two record groups are an even number apart.
#[test]
fn the_record_groups_of_a_node_that_dies_go_to_different_followers() {
    let mut world = World::new(0, Shape::for_nodes(6), 1 << 20);
    let leaders = |world: &World| {
        let groups = world.status(2).into_iter().flat_map(|status| status.groups);
        let own = groups.filter(|it| ["records-1", "records-7"].contains(&&*it.name));
        Vec::from_iter(own.filter_map(|group| group.leader).sorted())
    };
    world.run_until("settled", |world| world.is_ready() && leaders(world) == [1, 1]);
    world.run_for(500);
    world.end_process(1);
    world.run_for(1000);
    assert_eq!(leaders(&world), [2, 3]);
}

#[test]
fn a_logged_claim_of_a_cached_key_waits_for_no_disk() {
    let mut world = settled();
    let answered = keep_calling(&mut world, |_| claim(0));
    let before = answered.get();
    BLOCKING_MS_MAX.set(1 << 30);
    world.run_until("answered many more", |_| answered.get() > before + 100);
}

#[test]
fn a_node_that_stops_shares_its_groups_among_heirs_that_are_warm() {
    let (mut world, was_warm) = (settled(), Rc::new([const { Cell::new(false) }; 3]));
    for node in [1, 2] {
        let was_warm = was_warm.clone();
        world.add_client(async move |client| {
            let purpose = Purpose::Replica(Group::Records(Shard(0)), Service::Report);
            while let Ok(Report { warm, leading: None, .. }) =
                client.directory.ask(node, purpose).await
            {
                was_warm[usize::from(node)].set(warm);
            }
        });
    }
    keep_calling(&mut world, claim);
    world.stop_cleanly(0);
    world.run_for(100);
    let groups = world.status(1).unwrap().groups;
    assert!(!groups.iter().map(|group| group.leader).all_equal(), "{groups:?}");
    assert!(was_warm[usize::from(groups[2].leader.unwrap())].get());
}

#[test]
fn a_node_that_starts_on_its_marker_is_ready_only_once_it_has_what_it_missed() {
    bad_links::enable(0);
    let mut world = settled();
    world.stop_cleanly(2);
    for sequence in (1..=8).map(Sequence) {
        let append = JournalRequest::Append { sequence, entry: incompressible(64 << 10) };
        call(&mut world, &[0], Request::Journal(Tenure(1), append)).unwrap();
    }
    let applied = |world: &World, node| world.status(node).unwrap().groups[1].applied_index;
    let missed = applied(&world, 0);
    bad_links::harm("store-0", "store-2", Harm::Narrows);
    world.start(2);
    world.run_until("became ready", World::is_ready);
    assert!(applied(&world, 2) >= missed);
}
