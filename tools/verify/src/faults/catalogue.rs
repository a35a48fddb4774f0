//! Every kind of fault, and which code brings it about.
//!
//! Healing is the same for all, and is the testbed's job.

use anyhow::Result;
use leaseflow_cluster::{Role, StoreKind};

use super::network::Degradation;
use super::{Damage, Nemesis};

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
    /// Cut the link between a holder and one other worker
    BrokenLink,
    /// Cut a leader off from the other store nodes only
    StoreFromStores,
    /// Cut a leader off from the workers only
    StoreFromWorkers,
    /// Lose a quarter of the packets to and from a leader
    LossyStoreLeader,
    /// Delay the packets to and from a leader by 50 to 100 ms
    SlowStoreLeader,
    /// Cut a holder and a leader off from the rest, but not from each other
    SplitCluster,
    /// Kill a leader of records and a holder together
    KillLeaderAndWorker,
    /// Freeze a leader of records and a holder together
    PauseLeaderAndWorker,
    /// Cut a leader of records off from all but one holder, which can still commit
    DeposeLeaderBesideWorker,
    /// Freeze a leader of records and a holder, and kill the next leader while it awaits that holder
    FailOverTwice,
    /// Freeze two store nodes for 330 ms, three times
    StallTwoStores,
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
    /// Freeze a holder, cut the store's power, and go on without a node that does not come back
    GoOnWithout,
    /// Stop and start every node in turn, as for an upgrade
    RollingRestart,
    /// Start on the previous release, and swap programs amid the other faults. Midway, upgrade every
    /// node, undo that, finalize through crashes, and see that the previous release is refused
    Upgrade,
    /// Grow the store onto all its spares but one, add groups, kill a leader, and replace it with that one
    ReshapeStore,
    /// Kill store nodes while one is being replaced, and then finish replacing it
    CrashInMove,
    /// Kill store nodes and a holder while slots move to new groups, and then finish moving them
    CrashInSpread,
    /// Kill a leader for good, wait for the store to heal, and reboot the rest. With this, the store
    /// takes a node for dead after 3 s in every other fault too
    LoseStoreNode,
    /// Kill a leader, and then stop another store node cleanly and reboot it
    RebootBesideDead,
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
        self.removes_nodes() || self == Self::LoseStoreNode
    }

    pub(super) fn removes_nodes(self) -> bool {
        matches!(self, Self::ReshapeStore | Self::CrashInMove)
    }

    /// Whether it can happen to a cluster with this kind of store.
    pub(crate) fn suits(self, store: StoreKind) -> bool {
        use Fault::*;
        match self {
            KillWorker | PauseWorker | IsolateWorker | DeafWorker | MuteWorker => true,
            WorkerFromStore | WorkerFromWorkers | BrokenLink => true,
            RestartAll | CrashInRestart | Upgrade => true,
            KillStandby | RestartPrimary | PromoteStandby | DeposePrimary => {
                store == StoreKind::Postgres
            }
            _ => store == StoreKind::BuiltIn,
        }
    }
}

impl<'a> Nemesis<'a> {
    pub(super) async fn inject(&mut self, fault: Fault) -> Result<Damage<'a>> {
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
            Fault::BrokenLink => self.cut_one_link().await,
            Fault::StoreFromStores => self.cut_off(&[Store], &[Store]).await,
            Fault::StoreFromWorkers => self.cut_off(&[Store], &[Worker]).await,
            Fault::LossyStoreLeader => self.degrade(Store, Degradation::Lossy).await,
            Fault::SlowStoreLeader => self.degrade(Store, Degradation::Slow).await,
            Fault::SplitCluster => self.cut_off(&[Worker, Store], &[Worker, Store]).await,
            Fault::KillLeaderAndWorker => self.kill_leader_and_worker().await,
            Fault::PauseLeaderAndWorker => self.pause_leader_and_worker().await,
            Fault::DeposeLeaderBesideWorker => self.depose_leader_beside_worker().await,
            Fault::FailOverTwice => self.fail_over_twice().await,
            Fault::StallTwoStores => self.stall_two_stores().await,
            Fault::RestartAll => self.kill_all().await,
            Fault::CrashInRecovery => self.crash_in_recovery().await,
            Fault::CrashInRestart => self.crash_in_restart().await,
            Fault::DeployInFault => self.deploy_in_fault().await,
            Fault::EmptyDisk | Fault::OldDisk | Fault::CorruptDisk => self.damage_disk(fault).await,
            Fault::FullDisk => self.fill_disk().await,
            Fault::StaleBesideEmpty => self.stale_beside(Fault::EmptyDisk).await,
            Fault::StaleBesideOld => self.stale_beside(Fault::OldDisk).await,
            Fault::GoOnWithout => self.go_on_without().await,
            Fault::RollingRestart => self.rolling_restart().await,
            Fault::Upgrade => self.upgrade().await,
            Fault::ReshapeStore => self.reshape_store().await,
            Fault::CrashInMove => self.crash_in_move().await,
            Fault::CrashInSpread => self.crash_in_spread().await,
            Fault::LoseStoreNode => self.lose_store_node().await,
            Fault::RebootBesideDead => self.reboot_beside_dead().await,
            Fault::KillStandby => self.kill_standby().await,
            Fault::RestartPrimary => self.restart_primary().await,
            Fault::PromoteStandby => self.promote_standby().await,
            Fault::DeposePrimary => self.depose_primary().await,
        }
    }
}
