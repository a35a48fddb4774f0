//! How one process finds and reaches each node of a store.
//!
//! An address that the process was given always wins over one that it has heard,
//! since two processes may well reach the same node in different ways.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_protocol::store::Incarnation;
use leaseflow_protocol::version::{ClusterVersion, Versions};
use openraft::async_runtime::{WatchReceiver, WatchSender};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::control::placement::PlacementMap;
use crate::fingerprint::Fingerprint;
use crate::health::detector::Detector;
use crate::membership::{Membership, Nodes};
use crate::net::standing::Standing;
use crate::net::timeouts::{Pace, SLACK};
use crate::net::{
    Callee, Connection, DIAL_TIMEOUT, Network, PATIENCE_MAX, Purpose, Service, Testimony, within,
};
use crate::rollback::creation::Creation;
use crate::rollback::startup::{self, Report, Reports};
use crate::shape::{ClusterId, Group, Identity, NodeIndex, Shape};
use crate::status::NodeStatus;
use crate::storage::LogEnds;
use crate::watch;

const REDIAL_PAUSE: Duration = Duration::from_millis(100);

/// Clones learn together.
#[derive(Clone)]
pub struct Directory {
    pub network: Arc<dyn Network>,
    pub cluster: ClusterId,
    pub shape: Shape,
    /// By index, from 0. Nodes that joined later may be missing.
    pub given: Arc<[String]>,
    /// What this process speaks.
    pub versions: Versions,
    pub detector: Arc<Detector>,
    /// A worker's names this in every greeting, whatever its placement map comes to say.
    pub bound_to: Option<Incarnation>,
    /// Told when a node turns a greeting away.
    pub refusals: Arc<Notify>,
    witnessed: Arc<Mutex<Testimony>>,
    placement: watch::Sender<Arc<PlacementMap>>,
    paces: Arc<Mutex<BTreeMap<NodeIndex, Arc<Pace>>>>,
    pub(super) standing: Arc<Mutex<BTreeMap<NodeIndex, Arc<Standing>>>>,
}

impl Directory {
    pub fn new(
        network: Arc<dyn Network>,
        cluster: ClusterId,
        shape: Shape,
        given: Arc<[String]>,
    ) -> Self {
        let (detector, bound_to, refusals, witnessed, paces) = Default::default();
        let placement = watch::sender(Arc::default());
        let versions = Versions::own();
        Self {
            network,
            cluster,
            shape,
            given,
            detector,
            bound_to,
            refusals,
            witnessed,
            versions,
            placement,
            paces,
            standing: Arc::default(),
        }
    }

    /// One that learns apart from this, as a node's own client must: its news is not saved.
    pub fn copy(&self) -> Self {
        Self { placement: watch::sender(self.placement()), ..self.clone() }
    }

    /// A worker's, for the latest incarnation that this one knows of.
    pub(crate) fn bound(&self) -> Self {
        let bound_to = Some(self.placement().incarnation);
        Self { bound_to, witnessed: Arc::default(), standing: Arc::default(), ..self.clone() }
    }

    /// One that looks for `node` at `address`, and is of no use for any other.
    pub(crate) fn with_address(&self, node: NodeIndex, address: &str) -> Self {
        Self { given: vec![address.to_owned(); usize::from(node) + 1].into(), ..self.clone() }
    }

    pub(crate) fn placement(&self) -> Arc<PlacementMap> {
        self.placement.borrow_watched().clone()
    }

    pub fn learn(&self, news: PlacementMap) {
        self.placement.send_if_modified(|placement| Arc::make_mut(placement).merge(news));
    }

    /// A founder that has been created again, while the others have not, gives way to them. It does
    /// not give way to a node that was added, which may be all that is left of an earlier store.
    /// A client does the same, with no `me`.
    pub(crate) fn adopt_creation(
        &self,
        me: Option<NodeIndex>,
        node: NodeIndex,
        theirs: &PlacementMap,
    ) -> bool {
        self.placement.send_if_modified(|own| {
            let gives_way = node < self.shape.nodes
                && own.creation.id().is_none()
                && theirs.creation.id().is_some();
            if gives_way {
                let own = Arc::make_mut(own);
                own.created_again
                    .extend(me.filter(|me| own.creation.disputes(&theirs.creation, *me)));
                (own.creation, own.founded_at) = (theirs.creation.clone(), theirs.founded_at);
            }
            gives_way
        })
    }

    /// For a founder that [gives way](crate::rollback::creation) to a rival creation.
    pub(crate) fn set_creation(&self, creation: Creation) {
        self.placement.send_if_modified(|own| {
            Arc::make_mut(own).creation = creation;
            true
        });
    }

    /// What it offers in a greeting.
    pub(crate) fn spoken(&self) -> Versions {
        self.versions.from_floor(self.placement.borrow_watched().version_floor())
    }

    /// Call it before anything that a peer has sent is stored. The folder would otherwise have what
    /// the previous release cannot read, and still let that in. The peer sends it again.
    pub(crate) fn check_storable(&self, version: ClusterVersion) -> io::Result<()> {
        if version > self.placement.borrow_watched().version_floor() {
            return Err(io::Error::other(format!(
                "this node is not yet at cluster version {version}"
            )));
        }
        Ok(())
    }

    /// Ends once the placement map names any other.
    pub(crate) async fn outlive(&self, incarnation: Incarnation) {
        self.await_placement(|placement| placement.incarnation != incarnation).await;
    }

    pub(crate) async fn await_placement(&self, holds: impl Fn(&PlacementMap) -> bool + Send) {
        self.placement.subscribe().wait_until(move |placement| holds(placement)).await.ok();
    }

    pub fn membership(&self, group: Group) -> Membership {
        self.placement().membership(self.shape, group)
    }

    pub fn groups(&self) -> Vec<Group> {
        self.placement().groups(self.shape).collect()
    }

    /// Every node that it has an address for, whether or not that has any replica.
    pub fn nodes(&self) -> Nodes {
        let given = (0..=NodeIndex::MAX).take(self.given.len());
        given.chain(self.placement().addresses.keys().copied()).collect()
    }

    /// Whether `node` has any replica.
    pub(crate) fn is_in_use(&self, node: NodeIndex) -> bool {
        self.groups().into_iter().any(|group| self.membership(group).nodes().contains(&node))
    }

    pub(crate) fn address(&self, node: NodeIndex) -> Option<String> {
        let heard = || Some(self.placement().addresses.get(&node)?.text.clone());
        self.given.get(usize::from(node)).cloned().or_else(heard)
    }

    /// How long to wait for `node`: the `usual` time, or more while it is slow.
    pub(crate) fn patience(&self, node: NodeIndex, usual: Duration) -> Duration {
        let round_trips = SLACK * self.detector.steady_round_trip(node);
        self.pace(node).patience(usual).max(round_trips.min(PATIENCE_MAX))
    }

    /// Waits for the greeting of `node`, or for its first word.
    pub(crate) async fn in_time<T>(
        &self,
        node: NodeIndex,
        owed: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        within(self.patience(node, DIAL_TIMEOUT), owed).await
    }

    /// The rival of a connection that has fallen silent. Keep that one until this ends, and drop this
    /// if it speaks first. An error means that the node is gone.
    pub(crate) async fn redial(&self, node: NodeIndex, purpose: Purpose) -> io::Result<Connection> {
        within(PATIENCE_MAX, async {
            loop {
                match self.dial(node, purpose).await {
                    Err(error) if error.kind() == io::ErrorKind::TimedOut => {
                        sleep(REDIAL_PAUSE).await
                    }
                    dialed => return dialed,
                }
            }
        })
        .await
    }

    pub(crate) fn pace(&self, node: NodeIndex) -> Arc<Pace> {
        self.paces.lock().entry(node).or_default().clone()
    }

    pub(crate) async fn dial(&self, index: NodeIndex, purpose: Purpose) -> io::Result<Connection> {
        self.dial_over(self.open_stream(index, purpose).await?, index, purpose).await
    }

    /// With no `stream`, this opens a connection.
    pub(crate) async fn dial_over(
        &self,
        stream: Option<Connection>,
        index: NodeIndex,
        purpose: Purpose,
    ) -> io::Result<Connection> {
        if matches!(purpose, Purpose::Claims | Purpose::Replica(_, Service::Requests(_)))
            && self.detector.is_left_to_probes(index)
        {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        self.detector.await_turn_to_dial().await;
        let address = self.address(index);
        let address = address.ok_or_else(|| io::Error::other(format!("no store node {index}")))?;
        let identity = Identity { cluster: self.cluster, shape: self.shape, index };
        let creation = self.placement().creation.id();
        let to = Callee { identity, incarnation: self.bound_to, creation };
        let pace = self.pace(index);
        let is_stream = stream.is_some();
        let dialing = async {
            let connection = match stream {
                Some(stream) => stream,
                None => self.network.connect(&address).await?,
            };
            connection.greet(self.spoken(), Some(to), purpose).await
        };
        let dialed = pace.time(self.in_time(index, dialing)).await;
        if dialed.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
            if is_stream {
                self.doubt_standing(index);
            } else {
                let (route, versions) = ((self.network.clone(), address.clone()), self.spoken());
                pace.scout(move || {
                    let (network, address) = route.clone();
                    async move {
                        Connection::dial(&*network, &address, versions, None, Purpose::Introduction)
                            .await
                    }
                });
            }
        }
        dialed.map_err(|error| {
            if error.kind() == io::ErrorKind::Other {
                self.refusals.notify_one();
            }
            io::Error::new(error.kind(), format!("store node {index} at {address}: {error}"))
        })
    }

    /// For the purposes that a node answers with one message.
    pub async fn ask<T: DeserializeOwned>(
        &self,
        index: NodeIndex,
        purpose: Purpose,
    ) -> io::Result<T> {
        self.ask_within(index, purpose, DIAL_TIMEOUT).await
    }

    /// The same, with the `usual` time for the answer.
    pub(crate) async fn ask_within<T: DeserializeOwned>(
        &self,
        index: NodeIndex,
        purpose: Purpose,
        usual: Duration,
    ) -> io::Result<T> {
        let mut connection = self.dial(index, purpose).await?;
        within(self.patience(index, usual), connection.receive()).await
    }

    /// For the purposes that take one message, and give one.
    pub(crate) async fn converse<T: DeserializeOwned>(
        &self,
        index: NodeIndex,
        purpose: Purpose,
        message: &impl Serialize,
    ) -> io::Result<T> {
        let mut connection = self.dial(index, purpose).await?;
        within(self.patience(index, purpose.patience()), async {
            connection.send(message).await?;
            connection.receive().await
        })
        .await
    }

    pub(crate) async fn swap_placements(
        &self,
        node: NodeIndex,
        ours: &PlacementMap,
    ) -> io::Result<PlacementMap> {
        self.converse(node, Purpose::PlacementMap, ours).await
    }

    pub(crate) fn record_commit(&self, group: Group, entry: Fingerprint) {
        self.witnessed.lock().entry(group).and_modify(|it| *it = entry.max(*it)).or_insert(entry);
    }

    /// Only a client of one incarnation is a witness. Any other may have seen what was given up.
    pub(crate) fn last_witnessed(&self, group: Group) -> Option<Fingerprint> {
        self.bound_to.and_then(|_| self.witnessed.lock().get(&group).copied())
    }

    /// For the groups that the worker has no call for just now, and so does not dial.
    pub(crate) async fn testify(&self, node: NodeIndex) -> io::Result<()> {
        let testimony = self.witnessed.lock().clone();
        if self.bound_to.is_none() || testimony.is_empty() {
            return Ok(());
        }
        self.converse(node, Purpose::Testimony, &testimony).await
    }

    /// Whether every group has a leader other than `node`, and so every acknowledged write.
    pub async fn serves_without(&self, node: NodeIndex) -> bool {
        self.survey().await;
        let others = self.nodes().into_iter().filter(|other| *other != node);
        let asking = others.map(|other| self.ask::<NodeStatus>(other, Purpose::Status));
        let statuses = join_all(asking).await;
        let replicas = statuses.iter().flatten().flat_map(|status| &status.groups);
        let led = replicas.filter(|replica| replica.leader.is_some_and(|leader| leader != node));
        let led: Vec<_> = led.map(|replica| &replica.name).collect();
        self.groups().iter().all(|group| led.contains(&&group.to_string()))
    }

    /// Whether the others have all that `node` ever acknowledged. In each of its groups a quorum
    /// must have kept their logs, and one of those must reach that group's entry in `ends`.
    pub async fn has_all_of(&self, node: NodeIndex, ends: &LogEnds) -> bool {
        // Or a node that was added would seem to be in no group.
        if self.swap_with_all().await.is_empty() {
            return false;
        }
        let checks = self.groups().into_iter().map(async |group| {
            let membership = self.membership(group);
            let mut others = membership.nodes();
            if !others.remove(&node) && !ends.contains_key(&group) {
                return true;
            }
            let purpose = Purpose::Replica(group, Service::Report);
            let ask = async |other| Some((other, self.ask::<Report>(other, purpose).await.ok()?));
            let reports = join_all(others.into_iter().map(ask)).await;
            let mut reports: Reports = reports.into_iter().flatten().collect();
            // A founder that was created again may have only this node to tell it so.
            let is_added = self.shape.parent_of(group).is_some();
            reports.retain(|_, report| is_added || !report.is_as_created());
            // Only this node may know of a move.
            reports.retain(|_, report| {
                report.hard_state.position.is_some()
                    && report.hard_state.position >= report.lost
                    && report.committed_membership.since >= membership.since
            });
            membership.is_quorum(&reports.keys().copied().collect())
                && startup::highest(&reports).position >= ends.get(&group).copied()
        });
        join_all(checks).await.into_iter().all(|has_it| has_it)
    }

    /// For a client, whose placement map is only in memory. Learns from each node as it answers.
    ///
    /// A client may remember moves and groups that no disk has any more, so it tells of none. It does
    /// tell of the other nodes, which an old disk must then hear before it goes on.
    pub(crate) async fn survey(&self) {
        self.swap_each(|known| known.hearsay().into()).await;
    }

    /// Tells each node all that it knows, which must be fresh. Gives the nodes that answered.
    pub(crate) async fn swap_with_all(&self) -> Nodes {
        self.swap_each(|known| known).await
    }

    async fn swap_each(&self, told: fn(Arc<PlacementMap>) -> Arc<PlacementMap>) -> Nodes {
        let asking = self.nodes().into_iter().map(async |node| {
            let theirs = self.swap_placements(node, &told(self.placement())).await.ok()?;
            self.adopt_creation(None, node, &theirs);
            self.learn(theirs);
            Some(node)
        });
        join_all(asking).await.into_iter().flatten().collect()
    }
}
