//! All the replicas of one node, for one run between opening its disk and failing.
//!
//! A host owns no thread, socket or file. `node` gives it real ones, and the
//! simulation gives it false ones.
//!
//! Any node may come to have any group. A replica is opened once the chart gives
//! the node a seat, or a peer asks after it. One that has moved away idles, as a
//! Raft node that nobody counts, and is erased at the next start.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, RwLock, RwLockReadGuard};
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, Stream, StreamExt};
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::chart::Chart;
use crate::consensus::blocking;
use crate::directory::Directory;
use crate::disk::{Disk, Header, Marker, Marks};
use crate::epochs::Epochs;
use crate::log::Log;
use crate::log::commit::{Committer, Queue};
use crate::machine::CacheBudget;
use crate::metrics::Metrics;
use crate::net::{Connection, Introduction, Purpose, Service};
use crate::replica::Replica;
use crate::shape::{Group, Identity, Tier};
use crate::status::NodeStatus;

const CONNECTIONS_MAX: usize = 32 << 10;
const SEAT_CHECK_INTERVAL: Duration = Duration::from_millis(40);

/// What a node's replicas share.
pub(crate) struct Context {
    pub name: String,
    pub zone: Option<String>,
    pub identity: Identity,
    pub directory: Directory,
    pub disk: Arc<dyn Disk>,
    pub log_retained_bytes: u64,
    /// For the changes that each record group has not yet frozen, if there are as many as at first.
    pub buffer_bytes_max: usize,
    pub cache_budget: Arc<CacheBudget>,
    /// By tier, and dealt out to its groups. All that a group does stays on one.
    pub runtimes: [Vec<Handle>; 2],
    /// Dealt out to the connections for claims, which so never wait for an entry to be applied.
    pub claim_runtimes: Vec<Handle>,
    pub epochs: Epochs,
    pub started: Instant,
    pub wall_ms: fn() -> u64,
    pub metrics: Metrics,
    pub saving_chart: Arc<Mutex<()>>,
    pub has_gossiped: AtomicBool,
    pub is_stopping: AtomicBool,
}

impl Context {
    /// By a clock that never goes back.
    pub(crate) fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    /// For a replica that is opened now. It is less once the node has more record groups.
    pub(crate) fn buffer_share_bytes(&self) -> usize {
        let groups = self.directory.groups().into_iter();
        let records = groups.filter(|group| matches!(group, Group::Records(_)));
        let at_first = self.identity.shape.groups_per_node(Tier::Records);
        let now = records.filter(|group| self.has_seat_in(*group)).count();
        self.buffer_bytes_max * at_first / now.max(at_first)
    }

    fn has_seat_in(&self, group: Group) -> bool {
        self.directory.seating(group).nodes().contains(&self.identity.index)
    }

    fn is_to_lead(&self, group: Group) -> bool {
        let Identity { shape, index, .. } = self.identity;
        self.directory.chart().preferred_leader(shape, group) == Some(index)
    }
}

pub(crate) struct Host {
    context: Arc<Context>,
    /// By tier.
    queues: Vec<Queue>,
    /// What the marker said at the start.
    marks: Marks,
    /// One for each group in the chart.
    berths: RwLock<BTreeMap<Group, Arc<Berth>>>,
    claim_connections: AtomicUsize,
}

/// Room for one group's replica.
struct Berth {
    group: Group,
    replica: OnceLock<Arc<Replica>>,
    is_asked_after: AtomicBool,
    runtime: Handle,
}

/// A host that has read its disk, and has not started.
pub(crate) struct Opened {
    pub host: Arc<Host>,
    /// By tier. They must be run beside the host.
    pub committers: Vec<Committer>,
}

impl Host {
    pub(crate) fn open(context: Context, marker: Option<Arc<dyn Marker>>) -> io::Result<Opened> {
        let context = Arc::new(context);
        let Context { identity, directory, disk, metrics, .. } = context.as_ref();
        let marks = marker.as_ref().map(|marker| marker.read()).unwrap_or_default();
        let marking = marker.map(|marker| Arc::new((marker, marks.clone()).into()));
        let committer = |tier| Committer::new(disk.clone(), tier, marking.clone(), metrics);
        let (committers, queues) = Tier::ALL.into_iter().map(committer).unzip();
        directory.learn(disk.chart());
        for (group, seating) in &directory.chart().moved {
            let has_left = !seating.nodes().contains(&identity.index);
            if has_left && disk.header(*group)? != Header::default() {
                tracing::info!(%group, "erasing a replica that has moved to another node");
                // Its mark stays, to expose a copy of this disk from before the move.
                disk.erase(*group)?;
            }
        }
        let host =
            Self { context, queues, marks, berths: RwLock::default(), claim_connections: 0.into() };
        let berths = host.add_berths();
        let mut seated = berths.iter().filter(|berth| host.context.has_seat_in(berth.group));
        seated.try_for_each(|berth| host.open_replica(berth).map(drop))?;
        Ok(Opened { host: Arc::new(host), committers })
    }

    /// Makes room for the groups that are new to the chart, and returns those berths.
    fn add_berths(&self) -> Vec<Arc<Berth>> {
        let mut berths = self.berths.write().expect("nothing panics while it holds the berths");
        let mut groups = self.context.directory.groups();
        groups.retain(|group| !berths.contains_key(group));
        // A leader does most of a group's work, so those that it is to lead are dealt out first.
        // In their own order they would be every third, and could all fall to one thread.
        groups.sort_by_cached_key(|group| {
            (!self.context.is_to_lead(*group), !self.context.has_seat_in(*group))
        });
        let added = groups.into_iter().map(|group| {
            let runtimes = &self.context.runtimes[group.tier() as usize];
            let earlier = berths.keys().filter(|other| other.tier() == group.tier()).count();
            let runtime = runtimes[earlier % runtimes.len()].clone();
            let (replica, is_asked_after) = Default::default();
            let berth = Arc::new(Berth { group, replica, is_asked_after, runtime });
            berths.insert(group, berth.clone());
            berth
        });
        added.collect()
    }

    fn berths(&self) -> RwLockReadGuard<'_, BTreeMap<Group, Arc<Berth>>> {
        self.berths.read().expect("nothing panics while it holds the berths")
    }

    fn open_replica(&self, berth: &Berth) -> io::Result<Arc<Replica>> {
        let (group, mark) = (berth.group, self.marks.get(&berth.group).copied());
        let queue = self.queues[group.tier() as usize].clone();
        let log = Log::open(group, self.context.disk.clone(), queue)?;
        let replica = Arc::new(Replica::open(self.context.clone(), group, log, mark)?);
        Ok(berth.replica.get_or_init(|| replica).clone())
    }

    async fn run_replica(self: Arc<Self>, berth: Arc<Berth>) -> io::Result<Infallible> {
        if let Some(replica) = berth.replica.get() {
            return replica.run().await;
        }
        while !self.context.has_seat_in(berth.group)
            && !berth.is_asked_after.load(Ordering::Relaxed)
        {
            sleep(SEAT_CHECK_INTERVAL).await;
        }
        blocking(move || self.open_replica(&berth)).await?.run().await
    }

    pub(crate) fn context(&self) -> &Context {
        &self.context
    }

    pub(crate) fn replica(&self, group: Group) -> Option<Arc<Replica>> {
        self.berths().get(&group)?.replica.get().cloned()
    }

    fn replicas(&self) -> Vec<Arc<Replica>> {
        self.berths().values().filter_map(|berth| berth.replica.get().cloned()).collect()
    }

    /// Hands every group that it leads to another node, and takes on no more.
    pub(crate) async fn hand_over(&self) {
        self.context.is_stopping.store(true, Ordering::Relaxed);
        join_all(self.replicas().iter().map(|replica| replica.hand_over())).await;
    }

    /// Serves `callers` until any replica fails. Raft's own tasks end only with the runtime.
    pub(crate) async fn run(
        self: Arc<Self>,
        mut callers: impl Stream<Item = Connection> + Unpin,
    ) -> io::Error {
        let (mut replicas, mut connections) = (JoinSet::new(), JoinSet::new());
        let mut unrun: Vec<_> = self.berths().values().cloned().collect();
        let mut checks = interval(SEAT_CHECK_INTERVAL);
        let context = self.context.clone();
        replicas.spawn(async move { context.gossip().await });
        let Context { directory, identity, .. } = self.context.as_ref();
        replicas.spawn(directory.clone().probe_nodes(Some(identity.index)).map(Ok));
        loop {
            for berth in unrun.drain(..) {
                replicas.spawn_on(self.clone().run_replica(berth.clone()), &berth.runtime);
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
                _ = checks.tick() => unrun = self.add_berths(),
                Some(caller) = callers.next(), if connections.len() < CONNECTIONS_MAX => {
                    connections.spawn(self.clone().serve(caller));
                }
            }
        }
    }

    pub(crate) fn status(&self) -> NodeStatus {
        let Context { name, zone, identity, .. } = self.context.as_ref();
        let is_in_touch = self.context.is_in_touch();
        let seats = self
            .context
            .directory
            .groups()
            .into_iter()
            .filter(|group| self.context.has_seat_in(*group));
        let replicas: Vec<_> = seats.map(|group| self.replica(group)).collect();
        NodeStatus {
            knows_its_groups: is_in_touch && replicas.iter().all(Option::is_some),
            groups: replicas.into_iter().flatten().map(|replica| replica.status()).collect(),
            suspicions: self.context.directory.detector.suspicions(),
            ..NodeStatus::new(name, zone.clone(), *identity)
        }
    }

    async fn serve(self: Arc<Self>, mut caller: Connection) -> io::Result<()> {
        let identity = self.context.identity;
        match caller.accept(identity).await? {
            Purpose::Introduction => {
                let directory = &self.context.directory;
                let (peers, chart) = (directory.given.to_vec(), Chart::clone(&directory.chart()));
                caller.send(&Introduction { identity, peers, chart }).await
            }
            Purpose::Chart => self.context.serve_chart(caller).await,
            Purpose::Probes => self.context.directory.detector.serve(caller).await,
            Purpose::Status => caller.send(&self.status()).await,
            Purpose::GoOnWithout(node) => {
                self.replicas().iter().for_each(|replica| replica.go_on_without(node));
                caller.send(&()).await
            }
            Purpose::Claims => {
                let (number, runtimes) = (
                    self.claim_connections.fetch_add(1, Ordering::Relaxed),
                    &self.context.claim_runtimes,
                );
                let (runtime, host) = (&runtimes[number % runtimes.len()], self.clone());
                let serving =
                    async move { crate::claims::serve(&host, caller.moved_here()?).await };
                AbortOnDropHandle::new(runtime.spawn(serving)).await?
            }
            Purpose::Replica(group, service) => {
                let missing = || io::Error::other(format!("this node has no replica of {group}"));
                let berth = self.berths().get(&group).cloned().ok_or_else(missing)?;
                // A peer may know of a seat that no chart shows yet, and need this report to start.
                berth
                    .is_asked_after
                    .fetch_or(matches!(service, Service::Report), Ordering::Relaxed);
                let (replica, runtime) =
                    (berth.replica.get().ok_or_else(missing)?.clone(), &berth.runtime);
                let serving = async move { replica.serve(caller.moved_here()?, service).await };
                AbortOnDropHandle::new(runtime.spawn(serving)).await?
            }
        }
    }
}
