//! Every kind of fault, and how it is brought about.
//!
//! Faults aim where they hurt: at the worker that holds a hot key, and at a
//! store node that leads. Healing is the same for all, and is the testbed's job.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use leaseflow_cluster::{Node, Role, StoreKind};
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::{CALM, Injury, Nemesis, TAKEOVER_TIMEOUT};
use crate::workload::HOT_KEYS;

/// A second crash comes within this long of the first, or of a start, to land in a recovery.
const RECOVERY_WINDOW: Duration = Duration::from_millis(800);
const HANDOFFS_DRAIN: Duration = Duration::from_millis(200);
const ROSTER_GROUP: &str = "meta";
/// A key or a group may be between holders, or between leaders, for a moment.
const AIM_ATTEMPTS_MAX: usize = 100;
const AIM_PAUSE: Duration = Duration::from_millis(100);

/// Something that goes wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// Kill a hot key's holder
    KillWorker,
    /// Kill a store node that leads
    KillStoreLeader,
    /// Freeze a hot key's holder
    PauseWorker,
    /// Freeze a holder until it loses its keys, and wake it where nobody can tell it so
    StaleHolder,
    /// Freeze a store node that leads
    PauseStoreLeader,
    /// Cut a holder off from every other node
    IsolateWorker,
    /// Cut a leader off from every other node
    IsolateStoreLeader,
    /// Let a holder speak, but not hear
    DeafWorker,
    /// Let a holder hear, but not speak
    MuteWorker,
    /// Let a leader speak, but not hear
    DeafStoreLeader,
    /// Let a leader hear, but not speak
    MuteStoreLeader,
    /// Cut a holder off from the store only
    WorkerFromStore,
    /// Cut a holder off from the other workers only
    WorkerFromWorkers,
    /// Cut a leader off from the other store nodes only
    StoreFromStores,
    /// Cut a holder and a leader off from the rest, but not from each other
    SplitCluster,
    /// Kill every node at once
    RestartAll,
    /// Kill a holder, and then another worker and a leader while it is being recovered
    CrashInRecovery,
    /// Kill every node, and again while they are starting
    CrashInRestart,
    /// Deploy while a holder is frozen and a leader is dead
    DeployInFault,
    /// Bring a leader back with an empty disk
    EmptyDisk,
    /// Bring a leader back with an old copy of its disk
    OldDisk,
    /// Bring a leader back with damaged bytes on its disk
    CorruptDisk,
    /// Fail every write to a leader's disk
    FullDisk,
    /// Start a replica that missed writes beside one whose disk is empty, and no other
    StaleBesideEmpty,
    /// Start a replica that missed writes beside one whose disk is old, and no other
    StaleBesideOld,
    /// Stop and start every node in turn, as for an upgrade
    RollingRestart,
    /// Grow the store onto all its spares but one, kill a leader, and replace it with that one
    ReshapeStore,
    /// Kill store nodes while one is being replaced, and then finish replacing it
    CrashInMove,
    /// Kill a PostgreSQL standby
    KillStandby,
    /// Kill a PostgreSQL primary, and start it again
    RestartPrimary,
    /// Kill a PostgreSQL primary, and promote the more advanced of its standbys
    PromoteStandby,
    /// Cut a PostgreSQL primary off from its standbys, cancel its waits, and promote one
    DeposePrimary,
}

impl Fault {
    pub(crate) fn needs_spares(self) -> bool {
        matches!(self, Self::ReshapeStore | Self::CrashInMove)
    }

    /// Whether it can happen to a cluster with this kind of store.
    pub(crate) fn suits(self, store: StoreKind) -> bool {
        use Fault::*;
        match self {
            KillWorker | PauseWorker | IsolateWorker | DeafWorker | MuteWorker => true,
            WorkerFromStore | WorkerFromWorkers | RestartAll | CrashInRestart => true,
            KillStandby | RestartPrimary | PromoteStandby | DeposePrimary => {
                store == StoreKind::Postgres
            }
            _ => store == StoreKind::BuiltIn,
        }
    }
}

impl<'a> Nemesis<'a> {
    pub(super) async fn inject(&mut self, fault: Fault) -> Result<Injury<'a>> {
        use Role::{Store, Worker};
        match fault {
            Fault::KillWorker => self.kill_one(Worker).await,
            Fault::KillStoreLeader => self.kill_one(Store).await,
            Fault::PauseWorker => self.pause_one(Worker).await,
            Fault::StaleHolder => self.stale_holder().await,
            Fault::PauseStoreLeader => self.pause_one(Store).await,
            Fault::IsolateWorker => self.cut_off(&[Worker], &[Worker, Store]).await,
            Fault::IsolateStoreLeader => self.cut_off(&[Store], &[Worker, Store]).await,
            Fault::DeafWorker | Fault::MuteWorker => self.cut_one_way(Worker, fault).await,
            Fault::DeafStoreLeader | Fault::MuteStoreLeader => self.cut_one_way(Store, fault).await,
            Fault::WorkerFromStore => self.cut_off(&[Worker], &[Store]).await,
            Fault::WorkerFromWorkers => self.cut_off(&[Worker], &[Worker]).await,
            Fault::StoreFromStores => self.cut_off(&[Store], &[Store]).await,
            Fault::SplitCluster => self.cut_off(&[Worker, Store], &[Worker, Store]).await,
            Fault::RestartAll => self.kill_all().await,
            Fault::CrashInRecovery => self.crash_in_recovery().await,
            Fault::CrashInRestart => self.crash_in_restart().await,
            Fault::DeployInFault => self.deploy_in_fault().await,
            Fault::EmptyDisk | Fault::OldDisk | Fault::CorruptDisk => self.damage_disk(fault).await,
            Fault::FullDisk => self.fill_disk().await,
            Fault::StaleBesideEmpty => self.stale_beside(Fault::EmptyDisk).await,
            Fault::StaleBesideOld => self.stale_beside(Fault::OldDisk).await,
            Fault::RollingRestart => self.rolling_restart().await,
            Fault::ReshapeStore => self.reshape_store().await,
            Fault::CrashInMove => self.crash_in_move().await,
            Fault::KillStandby => self.kill_standby().await,
            Fault::RestartPrimary => self.restart_primary().await,
            Fault::PromoteStandby => self.promote_standby().await,
            Fault::DeposePrimary => self.depose_primary().await,
        }
    }

    async fn kill_one(&mut self, role: Role) -> Result<Injury<'a>> {
        let victim = self.aim(role).await?;
        Ok(Injury::to(vec![victim], self.kill(&[victim]).await?))
    }

    async fn pause_one(&mut self, role: Role) -> Result<Injury<'a>> {
        let victim = self.aim(role).await?;
        victim.pause()?;
        Ok(Injury::to(vec![victim], format!("pause {}", victim.name)))
    }

    /// A holder that simply wakes hears from the roster before it can do harm, and the fence goes
    /// untested. This one wakes in silence, runs the requests that have piled up, and appends them.
    /// It then hears first from its journal, unless one node leads both that and the roster.
    async fn stale_holder(&mut self) -> Result<Injury<'a>> {
        let holder = self.aim(Role::Worker).await?;
        let (network, stores) = (&self.testbed.network, self.testbed.nodes(Role::Store));
        let workers = self.testbed.nodes(Role::Worker);
        // Otherwise it would wake to others' requests for its keys, and append only handoffs.
        workers.iter().for_each(|worker| network.cut(&worker.name, &holder.name));
        sleep(HANDOFFS_DRAIN).await;
        holder.pause()?;
        let other = workers.iter().position(|worker| worker.name != holder.name).unwrap_or(0);
        self.load.probe(other, TAKEOVER_TIMEOUT).await;

        stores.iter().for_each(|store| network.cut(&store.name, &holder.name));
        holder.resume()?;
        sleep(CALM).await;
        for store in stores {
            if self.testbed.groups_led_by(store).await?.iter().all(|group| group != ROSTER_GROUP) {
                network.mend(&store.name, &holder.name);
            }
        }
        let description = format!("pause {}, and wake it deaf to the roster", holder.name);
        Ok(Injury::to(vec![holder], description))
    }

    /// Puts one node of each of the roles `inside` apart from the rest of the roles `outside`.
    async fn cut_off(&mut self, inside: &[Role], outside: &[Role]) -> Result<Injury<'a>> {
        let mut victims = Vec::new();
        for &role in inside {
            victims.push(self.aim(role).await?);
        }
        let others = outside.iter().flat_map(|&role| self.others(role, &victims));
        for other in others {
            for victim in &victims {
                self.testbed.network.cut(&victim.name, &other.name);
                self.testbed.network.cut(&other.name, &victim.name);
            }
        }
        let others = if let [role] = outside { format!("{role}s") } else { "the rest".into() };
        let description = format!("cut {} off from {others}", names(&victims));
        Ok(Injury::to(victims, description))
    }

    async fn cut_one_way(&mut self, role: Role, fault: Fault) -> Result<Injury<'a>> {
        let victim = self.aim(role).await?;
        let is_deaf = matches!(fault, Fault::DeafWorker | Fault::DeafStoreLeader);
        for other in self.testbed.cluster.nodes() {
            let (sender, receiver) = if is_deaf { (other, victim) } else { (victim, other) };
            self.testbed.network.cut(&sender.name, &receiver.name);
        }
        let affliction = if is_deaf { "deaf" } else { "mute" };
        Ok(Injury::to(vec![victim], format!("make {} {affliction}", victim.name)))
    }

    async fn kill_all(&mut self) -> Result<Injury<'a>> {
        let everyone: Vec<_> = self.testbed.cluster.nodes().iter().collect();
        let description = self.kill(&everyone).await?.replace(&names(&everyone), "every node");
        // With no victims to leave out, the waits reported are those of every client.
        Ok(Injury { description, is_outage: true, ..Injury::default() })
    }

    async fn crash_in_recovery(&mut self) -> Result<Injury<'a>> {
        let (holder, leader) = (self.aim(Role::Worker).await?, self.aim(Role::Store).await?);
        let others = self.others(Role::Worker, &[holder]);
        let other = *others.choose(&mut self.random).context("this fault needs more --workers")?;
        let first = self.kill(&[holder]).await?;
        sleep(RECOVERY_WINDOW.mul_f64(self.random.random())).await;
        let second = self.kill(&[other, leader]).await?;
        Ok(Injury::to(vec![holder, other, leader], format!("{first}, then {second}")))
    }

    async fn crash_in_restart(&mut self) -> Result<Injury<'a>> {
        self.kill_all().await?;
        self.testbed.revive(&self.testbed.cluster.nodes().iter().collect::<Vec<_>>()).await?;
        sleep(RECOVERY_WINDOW.mul_f64(self.random.random())).await;
        let again = self.kill_all().await?;
        Ok(Injury { description: format!("{}, twice", again.description), ..again })
    }

    async fn deploy_in_fault(&mut self) -> Result<Injury<'a>> {
        let (holder, leader) = (self.aim(Role::Worker).await?, self.aim(Role::Store).await?);
        let others = self.others(Role::Worker, &[holder]);
        let entry = others.choose(&mut self.random).context("this fault needs more --workers")?;
        holder.pause()?;
        let (deployer, url, doomed) = (self.deployer, &entry.url, [leader]);
        let (deployed, killed) = tokio::join!(deployer.deploy(url), self.kill(&doomed));
        // A deploy may fail in a fault. Whichever code then runs must keep the promises.
        let deploy = if deployed.is_ok() { "deploy" } else { "fail to deploy" };
        let description = format!("pause {}, {}, {deploy}", holder.name, killed?);
        Ok(Injury::to(vec![holder, leader], description))
    }

    /// Says what it did.
    pub(super) async fn kill(&mut self, nodes: &[&Node]) -> Result<String> {
        self.testbed.kill(nodes).await?;
        let stores: Vec<_> =
            nodes.iter().filter(|node| node.role == Role::Store && !node.is_postgres()).collect();
        if stores.is_empty() || !self.should_reboot() {
            return Ok(format!("kill {}", names(nodes)));
        }
        stores.into_iter().try_for_each(|store| store.forget_marker())?;
        Ok(format!("reboot {}", names(nodes)))
    }

    /// A worker that holds a hot key, or a store node that leads.
    pub(super) async fn aim(&mut self, role: Role) -> Result<&'a Node> {
        for _ in 0..AIM_ATTEMPTS_MAX {
            let mut targets = Vec::new();
            if role == Role::Worker {
                for key in HOT_KEYS {
                    let holder = self.testbed.holder_of(&self.load.full_name(key)).await;
                    targets.extend(holder.ok().flatten());
                }
            } else {
                for store in self.testbed.nodes(Role::Store) {
                    let groups = self.testbed.groups_led_by(store).await.unwrap_or_default();
                    targets.extend(groups.iter().map(|_| store));
                }
            }
            if let Some(target) = targets.choose(&mut self.random) {
                return Ok(target);
            }
            sleep(AIM_PAUSE).await;
        }
        bail!("no {role} says that it holds a hot key, or leads a group")
    }

    pub(super) fn others(&self, role: Role, victims: &[&Node]) -> Vec<&'a Node> {
        let mut nodes = self.testbed.nodes(role);
        nodes.retain(|node| victims.iter().all(|victim| victim.name != node.name));
        nodes
    }
}

impl<'a> Injury<'a> {
    pub(super) fn to(victims: Vec<&'a Node>, description: String) -> Self {
        Self { description, victims, ..Self::default() }
    }
}

pub(super) fn names(nodes: &[&Node]) -> String {
    nodes.iter().map(|node| node.name.as_str()).collect::<Vec<_>>().join(" and ")
}
