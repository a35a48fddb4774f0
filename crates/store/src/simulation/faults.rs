//! One seeded run: random faults, then a majority healed, then everything healed.
//!
//! Any number of nodes may be down or cut off. Only a minority may have lost
//! their disks without having caught up since: beyond that, data really is gone.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::disk::Durable;
use super::workload::{Knowledge, Workload};
use super::world::World;
use crate::control::placement::PlacementMap;
use crate::shape::{NodeIndex, Shape};
use crate::status::{NodeStatus, Phase};

pub(super) const FAULTS: usize = 16;

/// What a run went through. Equal seeds must give equal ones.
#[derive(Debug, PartialEq)]
pub(super) struct Story {
    pub knowledge: Knowledge,
    /// The rare things that happened.
    pub reached: BTreeSet<&'static str>,
}

pub(super) struct Run {
    pub world: World,
    random: SmallRng,
    pub knowledge: Rc<RefCell<Knowledge>>,
    backups: Vec<Durable>,
    /// Nodes that lost their disk, and have not been seen voting since.
    amnesiac: BTreeSet<usize>,
    /// All that any node has ever published.
    placement: PlacementMap,
    pub reached: BTreeSet<&'static str>,
}

pub(super) fn run(seed: u64) -> Story {
    let mut run = Run::start(seed, 0);
    for _ in 0..FAULTS {
        run.inject();
        run.pass_time();
    }
    run.heal_a_majority();
    run.heal_all(seed);
    run.into_story()
}

impl Run {
    pub(super) fn start(seed: u64, joiners: NodeIndex) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let replicas = if random.random_ratio(1, 3) { 5 } else { 3 };
        Self::with_replicas(seed, random, replicas, joiners)
    }

    pub(super) fn with_replicas(
        seed: u64,
        random: SmallRng,
        replicas: u16,
        joiners: NodeIndex,
    ) -> Self {
        Self::prepared(seed, random, replicas, joiners, |_| {})
    }

    /// `prepare` is called before any node has started.
    pub(super) fn prepared(
        seed: u64,
        mut random: SmallRng,
        replicas: u16,
        joiners: NodeIndex,
        prepare: impl FnOnce(&World),
    ) -> Self {
        let shape = Shape { nodes: replicas, replicas, journal_groups: 1, record_groups: 2 };
        let mut world = World::with_joiners(seed, shape, 1 << random.random_range(10..20), joiners);
        prepare(&world);
        let knowledge = Rc::new(RefCell::new(Knowledge::default()));
        for _ in 0..2 {
            let (knowledge, seed) = (knowledge.clone(), random.random());
            world.add_client(move |client| Workload::new(client, knowledge, seed).run());
        }
        let backups = world.nodes.iter().map(|node| node.disk.state().durable.clone()).collect();
        let (amnesiac, placement, reached) = Default::default();
        let mut run = Run { world, random, knowledge, backups, amnesiac, placement, reached };
        run.world.run_until("started", World::is_ready);
        run
    }

    pub(super) fn into_story(self) -> Story {
        Story { knowledge: self.knowledge.take(), reached: self.reached }
    }

    pub(super) fn inject(&mut self) {
        let mut nodes = self.shuffled_nodes();
        let (all, node) = (nodes.clone(), nodes[0]);
        nodes.truncate(self.random.random_range(1..=all.len()));
        let choice = self.random.random_range(0..16);
        tracing::info!(choice, ?nodes, "injecting a fault");
        match choice {
            0 => self.stop(&[node]),
            1..=3 => self.restart(&nodes),
            4 => self.restart(&all),
            5 | 6 => self.strand_writes(&all),
            7 => self.partition(true),
            8 => self.partition(false),
            9 => self.delay(node),
            10 => self.world.nodes[node].disk.state().full = true,
            11 => self.world.nodes[node].disk.state().sync_ms_max = self.random.random_range(1..40),
            12 => self.backups[node] = self.world.nodes[node].disk.state().durable.clone(),
            _ => self.mend(&all),
        }
    }

    pub(super) fn pass_time(&mut self) {
        let ms_max = if self.random.random() { 100 } else { 1500 };
        for _ in 0..=self.random.random_range(0..ms_max) / 20 {
            self.world.run_for(20);
            for node in &self.world.nodes {
                self.placement.merge(node.disk.state().durable.placement.clone());
            }
            for status in self.world.statuses() {
                if status.groups.iter().any(|group| !group.leaving.is_empty()) {
                    self.reached.insert("old and new voters decided together");
                }
                if is_voting(&status) && self.has_all_its_groups(&status) {
                    self.amnesiac.remove(&status.index.into());
                }
                if status.groups.iter().any(|group| group.phase == Phase::CatchingUp) {
                    self.reached.insert("a replica caught up");
                }
            }
        }
    }

    /// A node that has lost its disk has also lost its placement map.
    fn has_all_its_groups(&self, status: &NodeStatus) -> bool {
        let shape = self.world.shape;
        let mut groups = self.placement.groups(shape);
        groups.all(|group| {
            !self.placement.membership(shape, group).nodes().contains(&status.index)
                || status.groups.iter().any(|had| had.name == group.to_string())
        })
    }

    fn shuffled_nodes(&mut self) -> Vec<usize> {
        let mut nodes: Vec<_> = (0..self.world.nodes.len()).collect();
        nodes.shuffle(&mut self.random);
        nodes
    }

    fn stop(&mut self, nodes: &[usize]) {
        if self.random.random() {
            self.world.kill(nodes)
        } else {
            self.world.cut_power(nodes)
        }
        for &node in nodes {
            if self.random.random_ratio(1, 3) {
                self.world.nodes[node].disk.state().marks.clear();
            }
        }
    }

    fn restart(&mut self, nodes: &[usize]) {
        self.stop(nodes);
        if self.random.random() {
            self.lose_disk(nodes[0]);
        }
        nodes.iter().for_each(|node| self.world.start(*node));
    }

    fn lose_disk(&mut self, node: usize) {
        if self.amnesiac.len() + 1 < self.world.shape.majority() || self.amnesiac.contains(&node) {
            self.amnesiac.insert(node);
            let (what, durable) = match self.random.random() {
                true => ("a disk came back old", self.backups[node].clone()),
                false => ("a disk came back empty", Durable::default()),
            };
            self.reached.insert(what);
            self.world.nodes[node].disk.state().durable = durable;
            self.world.nodes[node].may_restart.set(true);
        }
    }

    /// A bare majority takes writes. Then one of it forgets them, and joins the rest.
    fn strand_writes(&mut self, all: &[usize]) {
        self.mend(all);
        self.pass_time();
        let (majority, rest) = all.split_at(self.world.shape.majority());
        let cut_off = self.random.random();
        if cut_off {
            self.separate(majority, rest, true);
        } else {
            self.stop(rest);
        }
        self.world.run_for(1200);
        self.stop(majority);
        self.lose_disk(majority[0]);
        self.world.heal();
        rest.iter().chain(&majority[..1]).for_each(|node| self.world.start(*node));
        self.world.run_for(1200);
    }

    /// Splits nodes and clients alike, so that a deposed leader keeps some clients.
    fn partition(&mut self, both_ways: bool) {
        let (near, far): (Vec<_>, Vec<_>) =
            (0..self.world.names.len()).partition(|_| self.random.random());
        self.separate(&near, &far, both_ways);
    }

    fn separate(&mut self, near: &[usize], far: &[usize], both_ways: bool) {
        for (from, to) in itertools::iproduct!(near, far) {
            self.world.cut(*from, *to);
            if both_ways {
                self.world.cut(*to, *from);
            }
        }
    }

    /// Holds a node's messages, and then delivers them all, as a pause would.
    fn delay(&mut self, node: usize) {
        self.world.heal();
        let mut others = self.world.names.clone();
        let name = others.remove(node);
        others.iter().for_each(|other| self.world.sim.hold(name.as_str(), other.as_str()));
        self.pass_time();
        others.iter().for_each(|other| self.world.sim.release(name.as_str(), other.as_str()));
    }

    pub(super) fn mend(&mut self, nodes: &[usize]) {
        self.world.heal();
        for &node in nodes {
            if std::mem::take(&mut self.world.nodes[node].disk.state().full) {
                self.reached.insert("a disk filled");
                self.world.cut_power(&[node]);
            }
            self.world.start(node);
        }
    }

    /// Each group must serve again, or else say that it waits for a node that is down.
    fn heal_a_majority(&mut self) {
        let all = self.shuffled_nodes();
        let (majority, rest) = all.split_at(self.world.shape.majority());
        self.world.kill(rest);
        self.mend(majority);
        self.world.run_for(100);
        let (knowledge, before) = (&self.knowledge, self.knowledge.borrow().replies.clone());
        let waits = |world: &World, place: usize| {
            world.statuses().any(|status| {
                let awaiting = &status.groups[place].awaiting;
                !awaiting.is_empty() && awaiting.iter().all(|node| rest.contains(&(*node).into()))
            })
        };
        self.world.run_until("served or named a node", |world| {
            let serves = |group| knowledge.borrow().replies.get(&group) > before.get(&group);
            // Claims go to one record group at a time, so one that waits holds up the other.
            let records_wait = waits(world, 2) || waits(world, 3);
            let mut groups = world.shape.groups().enumerate();
            groups.all(|(place, group)| {
                serves(group) || waits(world, place) || (place >= 2 && records_wait)
            })
        });
        let all_vote = self.world.statuses().all(|status| is_voting(&status));
        self.reached.insert(if all_vote { "a majority served" } else { "a majority waited" });
    }

    pub(super) fn heal_all(&mut self, seed: u64) {
        let all = self.shuffled_nodes();
        self.mend(&all);
        self.world.run_until("became ready", World::is_ready);
        self.audit(seed);
    }

    pub(super) fn audit(&mut self, seed: u64) {
        let (knowledge, audited) = (self.knowledge.clone(), Rc::new(Cell::new(false)));
        let done = audited.clone();
        self.world.add_informed_client(async move |client| {
            Workload::new(client, knowledge, !seed).audit().await;
            done.set(true);
        });
        self.world.run_until("passed the audit", |_| audited.get());
        if self.world.metrics.snapshots_installed.get() > 0 {
            self.reached.insert("a snapshot was installed");
        }
    }
}

fn is_voting(status: &NodeStatus) -> bool {
    status.groups.iter().all(|group| group.phase == Phase::Voting)
}
