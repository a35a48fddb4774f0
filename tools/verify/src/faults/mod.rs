//! Injects one fault after another, and heals each before the next.
//!
//! No fault asks for more than the promises allow: at most one disk is damaged
//! at a time, and every node is ready again before the next fault begins. A
//! fault that the cluster should ride out lasts until it has, so that a slow
//! machine tests a takeover just as a fast one does.

mod catalogue;
mod dialler;
mod disk;
mod disk_faults;
mod failovers;
mod healing;
mod network;
mod node_faults;
mod operations;
mod postgres;
mod standby;
mod testbed;
mod upgrades;
mod victims;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use leaseflow_cluster::{Node, Role};
use leaseflow_harness::Shard;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub use self::catalogue::Fault;
pub(crate) use self::standby::harm;
pub(crate) use self::testbed::Testbed;
use crate::deploy::Deployer;
use crate::history::{Episode, Event, Recorder};
use crate::load::Load;
use crate::{Args, Reboots};

/// Load alone, before each fault, so that leases settle and the last backlog drains.
const CALM: Duration = Duration::from_millis(1500);
/// A fault is healed after this long, even if the cluster has not ridden it out.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(30);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(100);

pub(crate) struct Nemesis<'a> {
    pub testbed: &'a Testbed,
    pub load: &'a Arc<Load>,
    pub recorder: &'a Recorder,
    pub deployer: &'a Deployer,
    pub args: &'a Args,
    pub random: StdRng,
    /// A store node whose disk may still have damage that it has not found.
    pub corrupted: Option<&'a Node>,
    /// The store nodes that have no replicas.
    pub spares: Vec<&'a Node>,
    /// How many nodes the store has groups for.
    pub spread_for: usize,
    /// Whether the cluster started on the previous release, and may still go back to it.
    pub is_upgrading: bool,
}

/// What a fault has done to the cluster.
#[derive(Default)]
struct Damage<'a> {
    description: String,
    victims: Vec<&'a Node>,
    /// Whether the other nodes cannot, or must not, carry on.
    is_outage: bool,
    /// Running nodes that must be killed before they can be healed.
    beyond_repair: Vec<&'a Node>,
    /// A PostgreSQL primary that must be rebuilt, and the one that took its place.
    failover: Option<(&'a Node, &'a Node)>,
}

impl Nemesis<'_> {
    /// Goes through the faults in shuffled rounds.
    pub(crate) async fn run(&mut self) -> Result<()> {
        let deadline = Instant::now() + self.args.duration();
        let mut faults = self.args.faults();
        let mut is_first_round = true;
        let is_each_due = self.args.seconds.is_none() || self.args.faults.is_some();
        sleep(CALM).await;
        // A fault that came before any commit would have nothing to lose.
        let has_committed = timeout(RECOVERY_TIMEOUT, self.recorder.first_commit()).await.is_ok();
        ensure!(has_committed, "no job committed in {RECOVERY_TIMEOUT:?}, with no fault");
        while !faults.is_empty() {
            faults.shuffle(&mut self.random);
            // Midway, so that some faults come before it and some after.
            if let Some(place) = faults.iter().position(|fault| *fault == Fault::Upgrade) {
                let middle = faults.len() / 2;
                faults.swap(place, middle);
            }
            for (place, &fault) in faults.iter().enumerate() {
                // With no fault at all, a pass would say nothing of the promises.
                let is_due = is_first_round && (is_each_due || place == 0);
                if !is_due && Instant::now() >= deadline {
                    if is_first_round {
                        eprintln!(
                            "the time is up, and these were not tried: {:?}",
                            &faults[place..]
                        );
                    }
                    return Ok(());
                }
                self.suffer(fault).await?;
                sleep(CALM).await;
            }
            is_first_round = false;
        }
        sleep_until(deadline).await;
        Ok(())
    }

    /// After this, whatever is read has come from a disk.
    pub(crate) async fn restart_everything(&mut self) -> Result<()> {
        self.report_crashes(&[]).await;
        self.inject(Fault::RestartAll).await?;
        self.testbed.heal().await
    }

    async fn suffer(&mut self, fault: Fault) -> Result<()> {
        self.report_crashes(&[]).await;
        let hold =
            Duration::from_secs(*self.args.hold_seconds.choose(&mut self.random).unwrap_or(&0));
        let began_us = self.recorder.now_us();
        let Damage { mut description, victims, is_outage, beyond_repair, failover } =
            self.inject(fault).await?;
        let held_until = Instant::now() + hold;
        eprintln!("{:7.1} s  {description}", began_us as f64 / 1e6);

        let all_workers = self.testbed.nodes(Role::Worker);
        let (workers, spared): (Vec<_>, Vec<_>) = (0..all_workers.len())
            .partition(|&index| victims.iter().any(|node| node.name == all_workers[index].name));
        let served_meanwhile = match spared.first() {
            Some(&worker) if !is_outage => Some(self.load.probe(worker, TAKEOVER_TIMEOUT).await),
            _ => None,
        };
        self.report_crashes(&beyond_repair).await;
        if self.is_upgrading
            && let Some(swap) = self.swap_amid(&victims).await?
        {
            eprintln!("{:7.1} s  {swap}", self.recorder.now_us() as f64 / 1e6);
            description = format!("{description}, {swap}");
        }
        sleep_until(held_until).await;

        self.report_crashes(&beyond_repair).await;
        let healed_us = self.recorder.now_us();
        let episode = Episode { description, workers, began_us, healed_us, served_meanwhile };
        self.recorder.record(Event::Fault(episode)).await;
        self.testbed.kill(&beyond_repair).await?;
        if let Some((deposed, heir)) = failover {
            self.testbed.kill(&[deposed]).await?;
            Shard::rebuild(deposed, heir).await?;
        }
        self.testbed.heal().await?;
        self.await_service().await
    }

    pub(crate) async fn report_crashes(&self, excused: &[&Node]) {
        for node in self.testbed.crashed() {
            if excused.iter().all(|other| other.name != node.name) {
                let crash = anyhow!("{} died by itself. {}", node.name, node.log_tail());
                self.recorder.note(Err(crash)).await;
                self.testbed.network.mark_dead(&node.name);
            }
        }
    }

    async fn await_service(&self) -> Result<()> {
        for (index, worker) in self.testbed.nodes(Role::Worker).iter().enumerate() {
            ensure!(
                self.load.probe(index, RECOVERY_TIMEOUT).await,
                "the hot keys took no write through {} in {RECOVERY_TIMEOUT:?}",
                worker.name
            );
        }
        Ok(())
    }

    fn should_reboot(&mut self) -> bool {
        match self.args.reboots {
            Reboots::Never => false,
            Reboots::Sometimes => self.random.random(),
            Reboots::Always => true,
        }
    }
}
