//! All the replicas of one node, for one boot between opening its disk and failing.
//!
//! A host owns no thread, socket or file. `node` gives it real ones, and the
//! simulation gives it false ones.
//!
//! Any node may come to have any group. A replica is opened once the placement map makes
//! the node a member, a peer asks after it, or the disk has its vote. One that has moved away
//! serves nobody, and is soon [erased](departures), unless it has stopped: that one waits for an operator.

mod claims;
mod departures;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, RwLock, RwLockReadGuard};
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use futures::{FutureExt, Stream, StreamExt, stream};
use itertools::Itertools;
use leaseflow_protocol::version::Program;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{self, Sender};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::client::Router;
use crate::config::NodeConfig;
use crate::control::healing::controller::control;
use crate::control::placement::PlacementMap;
use crate::net::{Connection, Introduction, Purpose, Service, Testimony, standing};
use crate::raft::context::Context;
use crate::raft::leader_in_touch;
use crate::raft::log::Log;
use crate::raft::log::commit::{Committer, Marking, Queue, Syncing};
use crate::raft::replica::Replica;
use crate::rollback::boots::BootCheck;
use crate::rollback::forks::quarantine::discard_settled_forks;
use crate::shape::{Group, Tier};
use crate::status::NodeStatus;
use crate::storage::{Header, Marker, Marks};
use crate::threads::blocking;

const CONNECTIONS_MAX: usize = 32 << 10;
/// The rest are kept for peers.
const CLIENT_CONNECTIONS_MAX: usize = 28 << 10;
const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_millis(40);
/// A sync that has taken this long is hung, and not slow.
const HUNG_AFTER: Duration = Duration::from_secs(30);
const LEADER_SILENCE_MAX: Duration = Duration::from_secs(2);

pub struct Host {
    context: Arc<Context>,
    /// By tier.
    queues: Vec<Queue>,
    syncs: Vec<Syncing>,
    /// What the marker said at the start.
    marks: Marks,
    marking: Option<Marking>,
    /// One for each group in the placement map.
    slots: RwLock<BTreeMap<Group, Arc<ReplicaSlot>>>,
    claim_connections: AtomicUsize,
    /// Its links to the other leaders, once a client has used it as a gateway.
    gateway: OnceLock<Arc<Router>>,
}

/// Room for one group's replica.
struct ReplicaSlot {
    group: Group,
    replica: parking_lot::RwLock<Option<Arc<Replica>>>,
    is_asked_after: AtomicBool,
    /// Whether the replica has moved away, and the group is known to have all that it has.
    is_superseded: AtomicBool,
    runtime: Handle,
}

impl ReplicaSlot {
    fn replica(&self) -> Option<Arc<Replica>> {
        self.replica.read().clone()
    }
}

/// A host that has read its disk, and has not started.
pub struct Opened {
    pub host: Arc<Host>,
    /// By tier. They must be run beside the host.
    pub committers: Vec<Committer>,
}

impl Host {
    pub fn open(context: Context, marker: Option<Arc<dyn Marker>>) -> io::Result<Opened> {
        let context = Arc::new(context);
        let Context { directory, disk, metrics, .. } = context.as_ref();
        let marks = marker.as_ref().map(|marker| marker.read()).unwrap_or_default();
        let marking = marker.clone().map(|marker| Arc::new((marker, marks.clone()).into()));
        let committer = |tier| Committer::new(disk.clone(), tier, marking.clone(), metrics);
        let (committers, queues): (Vec<_>, _) = Tier::ALL.into_iter().map(committer).unzip();
        let syncs = committers.iter().map(|it| it.syncing.clone()).collect();
        directory.learn(disk.placement());
        marker.map(|marker| context.inherit_notes(marker)).transpose()?;
        let disowned = context.recall_groups()?;
        context.boot.departed_before.get_or_init(|| context.departed());
        context.draw_first_incarnation()?;
        for group in directory.groups().into_iter().filter(|group| context.has_moved_away(*group)) {
            // It was being erased, or never took part.
            let header = disk.header(group)?;
            if header.vote.is_none() && header != Header::default() {
                disk.erase(group)?;
            }
        }
        let (slots, claim_connections, gateway) = Default::default();
        let host =
            Self { context, queues, syncs, marks, marking, slots, claim_connections, gateway };
        for slot in host.add_slots(disowned) {
            if host.is_wanted(&slot, host.has_voted(slot.group)?) {
                host.open_replica(&slot)?;
            }
        }
        Ok(Opened { host: Arc::new(host), committers })
    }

    pub fn note_filters(&self, config: &NodeConfig) {
        self.context.metrics.note_filters(&self.context.cache_budget, config);
    }

    /// Makes room for the groups that are new to the placement map, and for the `disowned`, which it
    /// lacks. Returns those slots.
    fn add_slots(&self, disowned: Vec<Group>) -> Vec<Arc<ReplicaSlot>> {
        let mut slots = self.slots.write().expect("nothing panics while it holds the slots");
        let mut groups = self.context.directory.groups();
        groups.extend(disowned);
        groups.retain(|group| !slots.contains_key(group));
        // A leader does most of a group's work, so those that it is to lead are dealt out first.
        // In their own order they would be every third, and could all fall to one thread.
        groups.sort_by_cached_key(|group| {
            (!self.context.is_to_lead(*group), !self.context.is_member_of(*group))
        });
        let added = groups.into_iter().map(|group| {
            let runtimes = &self.context.runtimes[group.tier() as usize];
            let earlier = slots.keys().filter(|other| other.tier() == group.tier()).count();
            let runtime = runtimes[earlier % runtimes.len()].clone();
            let (replica, is_asked_after, is_superseded) = Default::default();
            let slot =
                Arc::new(ReplicaSlot { group, replica, is_asked_after, is_superseded, runtime });
            slots.insert(group, slot.clone());
            slot
        });
        added.collect()
    }

    fn slots(&self) -> RwLockReadGuard<'_, BTreeMap<Group, Arc<ReplicaSlot>>> {
        self.slots.read().expect("nothing panics while it holds the slots")
    }

    fn open_replica(&self, slot: &ReplicaSlot) -> io::Result<Arc<Replica>> {
        let group = slot.group;
        let latest = self.marking.as_ref().and_then(|it| it.lock().1.get(&group).copied());
        let mark = latest.or_else(|| self.marks.get(&group).copied());
        let queue = self.queues[group.tier() as usize].clone();
        let log = Log::open(group, self.context.disk.clone(), queue, self.marking.clone())?;
        let replica = Arc::new(Replica::open(self.context.clone(), group, log, mark)?);
        Ok(slot.replica.write().insert(replica).clone())
    }

    fn has_voted(&self, group: Group) -> io::Result<bool> {
        Ok(self.context.disk.header(group)?.vote.is_some())
    }

    /// One that has voted may have the only record of a move, if the placement map was lost.
    fn is_wanted(&self, slot: &ReplicaSlot, has_voted: bool) -> bool {
        has_voted
            || self.context.is_member_of(slot.group)
            || slot.is_asked_after.load(Ordering::Relaxed)
    }

    async fn run_replica(self: Arc<Self>, slot: Arc<ReplicaSlot>) -> io::Result<Infallible> {
        loop {
            let replica = match slot.replica() {
                Some(replica) => replica,
                None => self.clone().open_when_wanted(slot.clone()).await?,
            };
            tokio::select! {
                biased;
                failure = replica.run() => return failure,
                spare = self.until_spare(&slot, &replica) => spare?,
            }
            self.discard(&slot, replica).await?;
        }
    }

    async fn open_when_wanted(self: Arc<Self>, slot: Arc<ReplicaSlot>) -> io::Result<Arc<Replica>> {
        let has_voted = self.has_voted(slot.group)?;
        while !self.is_wanted(&slot, has_voted) {
            sleep(MEMBERSHIP_CHECK_INTERVAL).await;
        }
        blocking(move || self.open_replica(&slot)).await
    }

    pub fn context(&self) -> &Context {
        &self.context
    }

    pub(crate) fn replica(&self, group: Group) -> Option<Arc<Replica>> {
        self.slots().get(&group)?.replica()
    }

    fn replicas(&self) -> Vec<Arc<Replica>> {
        self.slots().values().filter_map(|slot| slot.replica()).collect()
    }

    fn leads_meta(&self) -> bool {
        let leader = || leader_in_touch(self.replica(Group::Meta)?.raft.get()?, LEADER_SILENCE_MAX);
        leader() == Some(self.context.identity.index)
    }

    /// Hands every group that it leads to another node, and takes on no more.
    pub async fn hand_over(&self) {
        self.context.is_stopping.store(true, Ordering::Relaxed);
        let turns = Default::default();
        join_all(self.replicas().iter().map(|replica| replica.hand_over(&turns))).await;
    }

    /// To the furthest of its replicas' quorums.
    pub fn round_trip(&self) -> Duration {
        self.replicas().iter().map(|it| it.stretch.round_trip()).max().unwrap_or_default()
    }

    /// The last thing that a node does before it exits.
    pub async fn leave_deposits(&self) {
        let leaving = self.replicas().into_iter().map(|replica| async move {
            if let Err(error) = replica.leave_deposit().await {
                tracing::warn!(group = %replica.group, %error, "no peer may vouch for this disk");
            }
        });
        join_all(leaving).await;
    }

    /// Serves `callers` until any replica fails. Raft's own tasks end only with the runtime.
    pub async fn run(
        self: Arc<Self>,
        callers: impl Stream<Item = Connection> + Unpin,
    ) -> io::Error {
        if let Err(duplicate) = self.context.check_former_address().await {
            return duplicate;
        }
        let (mut replicas, mut connections) = (JoinSet::new(), JoinSet::new());
        let (streams, mut opened) = mpsc::channel(CONNECTIONS_MAX);
        let mut callers = stream::select(callers, stream::poll_fn(|cx| opened.poll_recv(cx)));
        let mut unrun: Vec<_> = self.slots().values().cloned().collect();
        let mut checks = interval(MEMBERSHIP_CHECK_INTERVAL);
        let context = self.context.clone();
        replicas.spawn(async move { context.gossip().await });
        let context = self.context.clone();
        replicas.spawn(async move { context.watch_own_address().await });
        let (context, marks, marking) =
            (self.context.clone(), self.marks.clone(), self.marking.clone());
        replicas.spawn(BootCheck { context, marks, marking }.begin_boot());
        let host = self.clone();
        replicas
            .spawn(async move { discard_settled_forks(&host.context, || host.replicas()).await });
        let host = self.clone();
        replicas.spawn(async move { control(&host.context, || host.leads_meta()).await });
        let Context { directory, identity, .. } = self.context.as_ref();
        replicas.spawn(directory.clone().probe_nodes(Some(identity.index)).map(Ok));
        loop {
            for slot in unrun.drain(..) {
                replicas.spawn_on(self.clone().run_replica(slot.clone()), &slot.runtime);
            }
            tokio::select! {
                biased;
                Some(ended) = replicas.join_next() => {
                    let Err(failure) = ended.map_err(io::Error::from).flatten();
                    return failure;
                }
                Some(ended) = connections.join_next() => {
                    if let Ok(Err(error)) = ended {
                        tracing::debug!(%error, "a connection ended");
                    }
                }
                _ = checks.tick() => unrun = self.add_slots(Vec::new()),
                Some(mut caller) = callers.next(), if connections.len() < CONNECTIONS_MAX => {
                    caller.is_in_reserve = connections.len() >= CLIENT_CONNECTIONS_MAX;
                    connections.spawn(self.clone().serve(caller, streams.clone()));
                }
            }
        }
    }

    pub fn status(&self) -> NodeStatus {
        let Context { name, zone, identity, .. } = self.context.as_ref();
        let is_in_touch = self.context.is_in_touch();
        let has_stopped =
            |group| self.replica(group).is_some_and(|replica| replica.fork().reason().is_some());
        let mut groups = self.context.directory.groups();
        let disowned = self.slots().keys().filter(|it| !groups.contains(it)).copied().collect_vec();
        groups.extend(disowned);
        groups.retain(|group| self.context.is_member_of(*group) || has_stopped(*group));
        let replicas: Vec<_> = groups.into_iter().map(|group| self.replica(group)).collect();
        let longest_sync =
            self.syncs.iter().filter_map(|it| it.lock().map(|at| at.elapsed())).max();
        NodeStatus {
            hung_ms: longest_sync.filter(|it| *it >= HUNG_AFTER).map(|it| it.as_millis() as u64),
            program: Program::speaking(self.context.directory.versions),
            knows_its_groups: is_in_touch && replicas.iter().all(Option::is_some),
            groups: replicas.into_iter().flatten().map(|replica| replica.status()).collect(),
            uncompared: self.uncompared(),
            silences: self.context.healing.silences(),
            is_commanded: self.context.healing.is_commanded(),
            healing: self.context.healing.report.lock().clone(),
            suspicions: self.context.directory.detector.suspicions(),
            room: *self.context.metrics.room.lock(),
            cache_mib_needed: *self.context.metrics.cache_mib_needed.lock(),
            ..NodeStatus::new(name, zone.clone(), *identity)
        }
    }

    async fn serve(
        self: Arc<Self>,
        mut caller: Connection,
        streams: Sender<Connection>,
    ) -> io::Result<()> {
        let directory = &self.context.directory;
        let is_current = |named| named == directory.placement().incarnation;
        let creation = || directory.placement().creation.id();
        let (purpose, named) =
            caller.accept(self.context.identity, directory.spoken(), creation, is_current).await?;
        let superseded = OptionFuture::from(named.map(|named| directory.outlive(named)));
        tokio::select! {
            biased;
            Some(()) = superseded => Err(io::Error::other("the store is a new incarnation")),
            served = self.clone().serve_for(purpose, caller, streams) => served,
        }
    }

    fn next_claim_runtime(&self) -> &Handle {
        let runtimes = &self.context.claim_runtimes;
        &runtimes[self.claim_connections.fetch_add(1, Ordering::Relaxed) % runtimes.len()]
    }

    async fn serve_for(
        self: Arc<Self>,
        purpose: Purpose,
        mut caller: Connection,
        streams: Sender<Connection>,
    ) -> io::Result<()> {
        let identity = self.context.identity;
        match purpose {
            Purpose::Introduction => {
                let directory = &self.context.directory;
                let (peers, placement) =
                    (directory.given.to_vec(), PlacementMap::clone(&directory.placement()));
                caller.send(&Introduction { identity, peers, placement }).await
            }
            Purpose::PlacementMap => self.context.serve_placement(caller).await,
            Purpose::Probes => {
                let runtime = self.context.probe_runtime.clone().unwrap_or_else(Handle::current);
                let (detector, wall_ms) =
                    (self.context.directory.detector.clone(), self.context.wall_ms);
                let serving = async move { detector.serve(caller.moved_here()?, wall_ms).await };
                AbortOnDropHandle::new(runtime.spawn(serving)).await?
            }
            Purpose::Pause => self.context.serve_pause(caller).await,
            Purpose::BootId => caller.send(&self.context.boot_id).await,
            Purpose::Status => caller.send(&self.status()).await,
            Purpose::GoOnWithout(node) => {
                self.context.boot.given_up.lock().insert(node);
                self.replicas().iter().for_each(|replica| replica.go_on_without(node));
                caller.send(&()).await
            }
            Purpose::AcceptLostKeys(group) => {
                self.replica(group).inspect(|replica| replica.accept_lost_keys());
                caller.send(&()).await
            }
            Purpose::Testimony => {
                for (group, entry) in caller.receive::<Testimony>().await? {
                    self.replica(group).inspect(|replica| replica.hear_witness(entry));
                }
                caller.send(&()).await
            }
            Purpose::Claims => {
                let (runtime, host) = (self.next_claim_runtime(), self.clone());
                let serving = async move { claims::serve(&host, caller.moved_here()?).await };
                AbortOnDropHandle::new(runtime.spawn(serving)).await?
            }
            Purpose::Streams => {
                let serving = async move { standing::serve(caller.moved_here()?, streams).await };
                AbortOnDropHandle::new(self.next_claim_runtime().spawn(serving)).await?
            }
            Purpose::Replica(group, service) => {
                let missing = || io::Error::other(format!("this node has no replica of {group}"));
                let slot = self.slots().get(&group).cloned().ok_or_else(missing)?;
                // A peer may know of a move that no placement map shows yet, and need this
                // report to start.
                slot.is_asked_after.fetch_or(matches!(service, Service::Report), Ordering::Relaxed);
                let (replica, runtime) = (slot.replica().ok_or_else(missing)?, &slot.runtime);
                let serving = async move { replica.serve(caller.moved_here()?, service).await };
                AbortOnDropHandle::new(runtime.spawn(serving)).await?
            }
        }
    }
}
