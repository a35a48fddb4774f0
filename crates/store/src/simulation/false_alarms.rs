//! Only ordinary faults, in quick succession, and many of them just as an election is won.
//!
//! No disk goes back. So no node may stop a replica, and unless replicas move, no incarnation may begin.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use itertools::iproduct;
use leaseflow_protocol::store::Incarnation;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};

use super::faults::{Run, Story};
use super::moves::choose;
use super::witnesses::add_reader;
use super::world::World;
use crate::consensus::{Leadership, LogId};
use crate::raft::peer::validator::fit_one_log;
use crate::rollback::startup::NOBODY;
use crate::shape::Group;
use crate::storage::{Disk, Header};

const FAULTS: usize = 20;

struct Storm {
    run: Run,
    random: SmallRng,
    /// The first entry of each leader that any log was seen to end with.
    entries: BTreeMap<Group, BTreeMap<Leadership, LogId>>,
    /// All who have won an election, with the last at the end.
    winners: Vec<(Group, Leadership)>,
}

pub(super) fn run(seed: u64) -> Story {
    run_with(seed, &[])
}

/// One worker is busy. The other so seldom calls that its entries may have been dropped.
pub(super) fn run_witnessed(seed: u64) -> Story {
    run_with(seed, &[20, 3000])
}

fn run_with(seed: u64, workers_pauses_ms: &[u64]) -> Story {
    let (replicas, joiners) = [(5, 0), (3, 0), (5, 0), (3, 2), (5, 2)][seed as usize % 5];
    let mut run = Run::with_replicas(seed, SmallRng::seed_from_u64(seed), replicas, joiners);
    run.world.run_for(500);
    workers_pauses_ms.iter().for_each(|pause_ms| add_reader(&mut run.world, *pause_ms));
    let (before, is_over) = (incarnation(&run.world), Rc::new(Cell::new(joiners == 0)));
    let (count, over) = (run.world.nodes.len(), is_over.clone());
    let mut random = SmallRng::seed_from_u64(seed << 1);
    run.world.add_informed_client(async move |client| {
        while !over.get() {
            let (added, removed) = choose(count, replicas.into(), &mut random);
            timeout(Duration::from_secs(3), client.rearrange(&added, &removed, drop)).await.ok();
            sleep(Duration::from_millis(20)).await;
        }
    });
    let (random, entries, winners) = (SmallRng::seed_from_u64(!seed), BTreeMap::new(), Vec::new());
    let mut storm = Storm { run, random, entries, winners };
    for _ in 0..FAULTS {
        storm.inject();
        storm.pass_time();
    }
    is_over.set(true);
    let mut run = storm.run;
    run.world.nodes.iter().for_each(|node| node.disk.state().sync_ms_max = 1);
    run.heal_all(seed);
    // A leader that misses a move may begin one: see [`stopping`].
    assert!(joiners > 0 || incarnation(&run.world) == before, "workers were made to start afresh");
    Story { reached: BTreeSet::new(), ..run.into_story() }
}

fn incarnation(world: &World) -> Option<Incarnation> {
    world.nodes.iter().map(|node| node.disk.state().durable.placement.incarnation).max()
}

impl Storm {
    fn inject(&mut self) {
        let (world, random) = (&mut self.run.world, &mut self.random);
        let mut nodes = Vec::from_iter(0..world.nodes.len());
        nodes.shuffle(random);
        if let Some((_, winner)) = self.winners.last().filter(|_| random.random_ratio(2, 3)) {
            nodes.sort_by_key(|node| *node != usize::from(winner.node_id));
        }
        let node = nodes[0];
        match random.random_range(0..20) {
            0..=7 => {
                world.heal();
                let (near, far) = nodes.split_at(random.random_range(1..=2));
                let (is_one_way, is_partial) =
                    (random.random_ratio(1, 5), random.random_ratio(1, 5));
                for (from, to) in iproduct!(near, far) {
                    if !is_partial || random.random() {
                        world.cut(*from, *to);
                        if !is_one_way {
                            world.cut(*to, *from);
                        }
                    }
                }
            }
            8 | 9 => {
                world.heal();
                for (from, to) in iproduct!(&nodes, &nodes) {
                    if from != to && random.random_ratio(1, 4) {
                        world.cut(*from, *to);
                    }
                }
            }
            10 => {
                let crashed = &nodes[..random.random_range(1..=nodes.len())];
                world.kill(crashed);
                crashed.iter().for_each(|node| world.start(*node));
            }
            11 => {
                // With a majority of markers gone, workers do start afresh.
                let may_lose_marker = world.is_ready();
                world.cut_power(&[node]);
                if may_lose_marker {
                    world.nodes[node].disk.state().marks.clear();
                }
                world.start(node);
            }
            12 => {
                world.nodes[node].disk.state().sync_ms_max = [1, 20, 150][random.random_range(0..3)]
            }
            13 => {
                world.nodes[node].stopping.notify_one();
                self.pass_time();
                self.run.world.kill(&[node]);
                self.run.world.start(node);
            }
            14 | 15 => world.heal(),
            _ => self.depose_in_turn(nodes),
        }
    }

    /// Cuts off each winner at once, with or without a witness, until one may commit on slow disks.
    fn depose_in_turn(&mut self, nodes: Vec<usize>) {
        self.run.world.heal();
        self.run.world.nodes.iter().for_each(|node| node.disk.state().sync_ms_max = 1);
        self.run_until(800, |_| false);
        let Some(&(group, _)) = self.winners.choose(&mut self.random) else { return };
        let latest =
            |storm: &Self| storm.winners.iter().filter(|it| it.0 == group).max().unwrap().1;
        let witness = *nodes.choose(&mut self.random).unwrap();
        for turn in 0..self.random.random_range(2..=3) {
            let (deposed, is_apart) = (latest(self), turn > 0 && self.random.random_ratio(3, 4));
            let near = [deposed.node_id.into(), witness];
            let near = &near[..usize::from(self.run.world.shape.replicas / 2)];
            self.run.world.heal();
            for (one, other) in iproduct!(near, &nodes) {
                if one != other && (is_apart || !near.contains(other)) {
                    self.run.world.cut(*one, *other);
                    self.run.world.cut(*other, *one);
                }
            }
            self.run_until(2500, |storm| latest(storm) > deposed);
        }
        let winner = latest(self);
        self.run.world.nodes.iter().for_each(|node| node.disk.state().sync_ms_max = 100);
        self.run_until(1000, |storm| {
            let disk = storm.run.world.nodes[usize::from(winner.node_id)].disk.state();
            disk.marks
                .get(&group)
                .and_then(|it| it.committed)
                .is_some_and(|it| it.leader_id >= winner)
        });
        self.run.world.heal();
        self.run_until(300, |_| false);
        self.run.world.nodes.iter().for_each(|node| node.disk.state().sync_ms_max = 1);
    }

    fn pass_time(&mut self) {
        let ms = [60, 400, 1200, 1200][self.random.random_range(0..4)];
        let (ends_at_election, winners) = (self.random.random_ratio(2, 3), self.winners.len());
        let ms = self.random.random_range(ms / 2..ms);
        self.run_until(ms, |storm| ends_at_election && storm.winners.len() > winners);
    }

    fn run_until(&mut self, ms_max: u64, holds: impl Fn(&Self) -> bool) {
        for _ in 0..ms_max {
            self.run.world.run_for(1);
            self.inspect_disks();
            if holds(self) {
                break;
            }
        }
    }

    /// A false fork seldom shows, since the two must meet in time. So this looks for any that could.
    fn inspect_disks(&mut self) {
        let world = &self.run.world;
        for (group, (index, node)) in
            iproduct!(world.shape.groups().collect::<Vec<_>>(), world.nodes.iter().enumerate())
        {
            let Header { vote: Some(vote), last: Some(last), committed, .. } =
                node.disk.header(group).unwrap()
            else {
                continue;
            };
            let has_won = vote.committed && vote.leader_id.node_id != NOBODY;
            if has_won && !self.winners.contains(&(group, vote.leader_id)) {
                self.winners.push((group, vote.leader_id));
            }
            let entries = self.entries.entry(group).or_default();
            entries.entry(last.leader_id).or_insert(last);
            let Some(committed) = committed else { continue };
            for (_, entry) in entries.range(vote.leader_id.max(committed.leader_id)..) {
                assert!(
                    fit_one_log(*entry, committed),
                    "node {index} has committed {committed} of {group}, and would follow {entry}"
                );
            }
        }
    }
}
