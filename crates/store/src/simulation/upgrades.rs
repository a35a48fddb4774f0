//! Upgrades from the previous release: mixed programs, undoing, and finalizing under faults.
//!
//! A node of the previous release stops at anything of the newest version, which fails the run.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::{Heartbeat, Profile, Renewal};
use leaseflow_protocol::store::{MetaRequest, Reply, Request, Store};
use leaseflow_protocol::version::{ClusterVersion, Program, Versions};
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use super::disk::Durable;
use super::faults::{FAULTS, Run, Story};
use super::garbage::prompt_answer;
use super::world::{CLUSTER, World, directory};
use crate::client::Client;
use crate::codec::{decode, encode};
use crate::command::{Answer, Command};
use crate::consensus::{Entry, LogId, Proposal, Types, Vote};
use crate::control::placement::PlacementMap;
use crate::fingerprint::Fingerprint;
use crate::net::{Call, Priority, Purpose, Service};
use crate::shape::{Group, Identity, Shape, Tier};
use crate::storage::Disk;

const OLD: ClusterVersion = ClusterVersion::BASE;
const NEW: ClusterVersion = ClusterVersion::NEWEST;

struct Upgrade {
    run: Run,
    random: SmallRng,
    /// The nodes that have ever saved the new floor.
    locked: BTreeSet<usize>,
    reached: BTreeSet<&'static str>,
}

pub(super) fn run(seed: u64) -> Story {
    let mut random = SmallRng::seed_from_u64(!seed);
    let replicas = if random.random_ratio(1, 3) { 5 } else { 3 };
    let run = Run::prepared(seed, SmallRng::seed_from_u64(seed), replicas, 0, found_with_old);
    let mut upgrade = Upgrade { run, random, locked: BTreeSet::new(), reached: BTreeSet::new() };
    upgrade.run.world.add_client(keep_renewing);

    for _ in 0..FAULTS / 2 {
        upgrade.take_a_step(0.6);
    }
    assert_eq!(upgrade.locked, [].into(), "it can no longer be undone");
    // An operator checks first, but the last node may be put back just then.
    let is_finalized = keep_finalizing(&mut upgrade.run.world, seed);
    for _ in 0..FAULTS {
        upgrade.take_a_step(0.9);
        if !is_finalized.get() && !upgrade.locked.is_empty() {
            upgrade.reached.insert("finalizing was cut short");
        }
    }
    let all = Vec::from_iter(0..upgrade.run.world.nodes.len());
    all.iter().for_each(|node| swap(&mut upgrade.run.world, *node, NEW));
    upgrade.run.mend(&all);
    upgrade.run.world.run_until("finalized", |_| is_finalized.get());
    upgrade.run.heal_all(seed);
    upgrade.run.world.run_until("logged a heartbeat", has_logged_a_heartbeat);
    Story { reached: upgrade.reached, ..upgrade.run.into_story() }
}

impl Upgrade {
    fn take_a_step(&mut self, new_share: f64) {
        let node = self.random.random_range(0..self.run.world.nodes.len());
        // The previous release refuses a folder with the new floor.
        let was_new = self.run.world.nodes[node].newest.get() == NEW;
        if was_new {
            self.run.world.kill(&[node]);
        }
        if self.random.random_bool(new_share) || floor_of(&self.run.world, node) == NEW {
            swap(&mut self.run.world, node, NEW);
        } else {
            self.reached.extend(was_new.then_some("a node was put back"));
            swap(&mut self.run.world, node, OLD);
        }
        self.check();
        self.run.inject();
        self.check();
        self.run.pass_time();
        self.check();
    }

    fn check(&mut self) {
        let world = &self.run.world;
        for (index, node) in world.nodes.iter().enumerate() {
            let (floor, stored) =
                (floor_of(world, index), node.disk.state().durable.latest_version());
            assert!(
                stored <= floor,
                "the previous release would open node {index}, and misread it"
            );
            if floor == NEW {
                self.locked.insert(index);
            } else if self.locked.contains(&index) {
                self.reached.insert("a disk went back to before the upgrade");
            }
        }
        if world.nodes.iter().any(|node| node.disk.state().durable.latest_version() == NEW) {
            self.reached.insert("the new version was used under faults");
        }
    }
}

fn found_with_old(world: &World) {
    for node in &world.nodes {
        node.newest.set(OLD);
        node.disk.state().durable.placement.founded_at = Some(OLD);
    }
}

fn floor_of(world: &World, node: usize) -> ClusterVersion {
    world.nodes[node].disk.placement().version_floor()
}

fn swap(world: &mut World, node: usize, newest: ClusterVersion) {
    if world.nodes[node].newest.replace(newest) != newest {
        world.kill(&[node]);
    }
    world.start(node);
}

/// Many of its attempts are given up midway, as by a worker that dies.
fn keep_finalizing(world: &mut World, seed: u64) -> Rc<Cell<bool>> {
    let (is_done, mut random) = (Rc::new(Cell::new(false)), SmallRng::seed_from_u64(seed));
    let flag = is_done.clone();
    world.add_client(async move |client| {
        while !flag.get() {
            let patience = Duration::from_millis(1 << random.random_range(2..12));
            flag.set(timeout(patience, client.raise_version(NEW)).await == Ok(Ok(())));
            sleep(Duration::from_millis(random.random_range(0..200))).await;
        }
    });
    is_done
}

fn renewal(tenure: Tenure) -> Renewal {
    let (revision, serving, snapshot, silent, gone, stall) = Default::default();
    Renewal { tenure, revision, serving, snapshot, silent, gone, stall }
}

/// As a worker of the new release. Whichever program leads must understand it.
async fn keep_renewing(client: Client) {
    let mut known = ClusterVersion::default();
    loop {
        match client.call(Request::Meta(MetaRequest::Renew(renewal(Tenure(1))))).await {
            Ok(Reply::Changes(changes)) => {
                assert!(changes.view.version >= known, "the version went back");
                known = changes.view.version;
            }
            Ok(reply) => assert_eq!(reply, Reply::Done),
            Err(error) => assert!(!error.0.contains("not a request"), "{error}"),
        }
        client.status().await;
        sleep(Duration::from_millis(50)).await;
    }
}

fn has_logged_a_heartbeat(world: &World) -> bool {
    let is_heartbeat = |command: &[u8]| {
        matches!(decode(command), Ok(Command::Serve(Request::Meta(MetaRequest::Heartbeat(_)))))
    };
    world.nodes[0].disk.state().durable.entries_of(Group::Meta).any(|entry| {
        let EntryPayload::Normal(packed) = entry.payload.clone() else { return false };
        packed.unpack().unwrap().commands.iter().any(|command| is_heartbeat(command))
    })
}

/// A store of the previous release, whose node 0 has been upgraded.
fn mixed() -> World {
    let mut world = World::new(0, Shape::for_nodes(3), 1 << 20);
    found_with_old(&world);
    world.run_until("started", World::is_ready);
    swap(&mut world, 0, NEW);
    world.run_until("took the new program", World::is_ready);
    world
}

fn run_client(world: &mut World, work: impl AsyncFnOnce(Client) + 'static) {
    let is_done = Rc::new(Cell::new(false));
    let flag = is_done.clone();
    world.add_client(async move |client| {
        work(client).await;
        flag.set(true);
    });
    world.run_until("ended", |_| is_done.get());
}

fn heartbeat() -> Command {
    let heartbeat = Heartbeat::of(&renewal(Tenure(1))).unwrap();
    Command::Serve(Request::Meta(MetaRequest::Heartbeat(heartbeat)))
}

#[test]
fn a_new_store_has_the_newest_version_that_all_its_founders_speak() {
    for (last_founder, expected) in [(NEW, NEW), (OLD, OLD)] {
        let mut world = World::new(0, Shape::for_nodes(3), 1 << 20);
        world.nodes[2].newest.set(last_founder);
        world.nodes[2].disk.state().durable.placement.founded_at = Some(last_founder);
        world.run_until("started", World::is_ready);
        run_client(&mut world, async move |client| {
            let view = client.call(Request::Meta(MetaRequest::View)).await;
            assert!(matches!(view, Ok(Reply::View(view)) if view.version == expected));
        });
    }
}

#[test]
fn a_founder_that_is_created_again_by_the_new_release_does_not_finalize_the_upgrade() {
    let mut world = mixed();
    world.kill(&[0]);
    let identity = Identity { cluster: CLUSTER, shape: world.shape, index: 0 };
    world.nodes[0].disk.state().durable = Durable::created(identity, 99);
    world.nodes[0].may_restart.set(true);
    world.start(0);
    world.run_until("took it back", World::is_ready);
    assert_eq!([0, 1, 2].map(|node| floor_of(&world, node)), [OLD; 3]);
}

#[test]
fn nothing_new_is_logged_until_every_node_has_shut_the_previous_release_out() {
    let mut world = mixed();
    swap(&mut world, 1, NEW);
    world.run_until("took the new program", World::is_ready);
    run_client(&mut world, async |client| {
        assert!(client.raise_version(NEW).await.is_err());
        while client.call(Request::Meta(MetaRequest::Clock)).await.is_err() {}
    });
    world.run_for(2000);
    assert!(world.nodes.iter().all(|node| node.disk.state().durable.latest_version() == OLD));
}

#[test]
fn a_leader_of_the_new_release_does_not_log_a_command_that_its_followers_lack() {
    let mut world = mixed();
    world.run_until("led", |world| world.status(0).unwrap().groups[0].leader == Some(0));
    run_client(&mut world, async |_| {
        let purpose = Purpose::Replica(Group::Meta, Service::Requests(None));
        let mut leader = directory(Shape::for_nodes(3)).dial(0, purpose).await.unwrap();
        leader.receive::<()>().await.unwrap();
        let command = encode(&heartbeat()).into();
        leader.send(&Call { priority: Priority::Usual, command }).await.unwrap();
        let answer = prompt_answer(&mut leader).await;
        assert!(decode::<Answer>(&answer).unwrap().is_err());
    });
    world.run_for(500);
    assert!(world.is_ready() && !has_logged_a_heartbeat(&world));
}

#[test]
fn no_peer_can_have_a_node_store_a_later_version_than_its_floor() {
    let mut world = mixed();
    let last = [0, 1].map(|node| world.nodes[node].disk.header(Group::Meta).unwrap().last);
    run_client(&mut world, async move |_| {
        let (directory, vote) = (directory(Shape::for_nodes(3)), Vote::new_committed(1000, 2));
        for (node, prev_log_id) in (0..).zip(last) {
            let news = PlacementMap { raised_version: ClusterVersion(99), ..Default::default() };
            assert_eq!(directory.swap_placements(node, &news).await.unwrap().version(), OLD);

            let log_id = LogId::new(vote.leader_id, prev_log_id.unwrap().index + 1);
            let payload = EntryPayload::Normal(Proposal::default().pack(Tier::Journals, NEW));
            let (entries, leader_commit) = (vec![Entry { log_id, payload }], Some(log_id));
            let append =
                AppendEntriesRequest::<Types> { vote, prev_log_id, entries, leader_commit };
            let purpose = Purpose::Replica(Group::Meta, Service::Append);
            let mut follower = directory.dial(node, purpose).await.unwrap();
            follower.receive::<Vec<Fingerprint>>().await.unwrap();
            follower.send(&append).await.unwrap();
            assert!(follower.receive::<()>().await.is_err(), "it was given an answer");
        }
    });
    assert!(world.nodes.iter().all(|node| node.disk.state().durable.latest_version() <= OLD));
}

#[test]
fn once_it_is_finalized_the_previous_release_is_turned_away_and_told_what_to_do() {
    let mut world = mixed();
    [1, 2].into_iter().for_each(|node| swap(&mut world, node, NEW));
    world.run_until("took the new program", World::is_ready);
    run_client(&mut world, async |client| {
        let (mut old, versions) =
            (directory(Shape::for_nodes(3)), Versions { oldest: OLD, newest: OLD });
        old.versions = versions;
        old.dial(0, Purpose::Status).await.unwrap();
        client.raise_version(NEW).await.unwrap();
        let refusal = old.dial(0, Purpose::Status).await.err().unwrap().to_string();
        assert!(refusal.contains("run a later release as this process"), "{refusal}");

        // As over a connection from before.
        let ((name, url, peer_address), program) =
            (Default::default(), Program::speaking(versions));
        let profile =
            Profile { name, url, peer_address, lease_timeout_ms: 2000, program, zone: None };
        let begun = client.call(Request::Meta(MetaRequest::Begin { profile, nonce: 1 })).await;
        assert!(matches!(begun, Ok(Reply::Refused(_))), "{begun:?}");

        old.versions = Versions { oldest: ClusterVersion(98), newest: ClusterVersion(99) };
        let refusal = old.dial(0, Purpose::Status).await.err().unwrap().to_string();
        assert!(refusal.contains("run a later release as store node 0"), "{refusal}");
    });
}
