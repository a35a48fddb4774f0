//! The way into the store. What an operator does with it is in [`control`](crate::control).
//!
//! Each group has a [`session`] of its own, so trouble in one delays no other. Only
//! claims go by links, one to each node. The [`router`] knows which group has what.

mod compression;
mod incarnation;
pub(crate) mod introduction;
pub(crate) mod router;
mod search;
mod session;
mod zone;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};

use futures::FutureExt;
use futures::future::{self, BoxFuture, join_all};
use itertools::Itertools;
use leaseflow_net::tls::Transport;
use leaseflow_protocol::Value;
use leaseflow_protocol::store::{
    Groups, Incarnation, JournalRequest, Layout, MetaRequest, PendingHealth, PendingRaise,
    PendingReply, RecordRequest, Reply, Request, Shard, Store, Unavailable,
};
use leaseflow_protocol::version::ClusterVersion;
use tokio_util::task::AbortOnDropHandle;

use self::introduction::introduce;
pub(crate) use self::router::Router;
use crate::control::splits::key_range::KeyPlace;
use crate::net::directory::Directory;
use crate::net::{Introduction, Purpose};
use crate::shape::{ClusterId, Group, NodeIndex, Shape};
use crate::status::{NodeStatus, health};

/// A connection to a store. Clones share it, and it closes with the last of them.
#[derive(Clone)]
pub struct Client {
    pub(crate) directory: Directory,
    layout: Arc<Layout>,
    /// As they were last worked out.
    groups: Arc<Mutex<Option<Groups>>>,
    pub(crate) router: Arc<Router>,
    zone: Option<Arc<zone::Zone>>,
    _probes: Option<Arc<AbortOnDropHandle<Infallible>>>,
}

impl Client {
    /// Learns about a store from the nodes at `addresses`. Fails within about a second
    /// if none answers. Its tasks run on the caller's runtime.
    ///
    /// Given the peer addresses of the first nodes in order, the initial nodes at least, it
    /// uses those. For the rest, it uses the addresses that the nodes have for each other.
    pub async fn connect(addresses: &[String]) -> Result<Self, Unavailable> {
        Self::connect_over(&Transport::default(), addresses).await
    }

    /// Like [`Client::connect`], for a store that may be secured.
    pub async fn connect_over(
        transport: &Transport,
        addresses: &[String],
    ) -> Result<Self, Unavailable> {
        Self::connect_to(transport, addresses, None).await
    }

    /// Like [`Client::connect_over`], but passes over the nodes of any cluster but `expected`. It
    /// gives another cluster only if that has every address, so that waiting would be of no use.
    pub async fn connect_to(
        transport: &Transport,
        addresses: &[String],
        expected: Option<ClusterId>,
    ) -> Result<Self, Unavailable> {
        let (place, Introduction { identity, peers, placement }) =
            introduction::meet(transport, addresses, expected).await?;
        let is_in_order = identity.index == place;
        if addresses.len() == peers.len() && !is_in_order {
            let (address, index) = (&addresses[usize::from(place)], identity.index);
            let advice = "list the store's nodes in the order of their indexes";
            return Err(Unavailable(format!("{address} is store node {index}; {advice}")));
        }
        let (cluster, shape) = (identity.cluster, identity.shape);
        let is_complete = is_in_order
            && addresses.len() >= usize::from(shape.nodes)
            && !is_any_misplaced(addresses, &peers);
        let given = if is_complete { addresses.into() } else { peers.into() };
        let directory = Directory::new(Arc::new(transport.clone()), cluster, shape, given);
        directory.learn(placement);
        Ok(Self::over(directory).probing())
    }

    pub fn over(directory: Directory) -> Self {
        let router = Arc::new(Router::new(directory.clone()));
        let (layout, groups) = (Arc::new(directory.shape.layout()), Arc::default());
        Self { layout, groups, router, directory, zone: None, _probes: None }
    }

    /// Gives this client a say in which nodes lead.
    pub(crate) fn probing(self) -> Self {
        let probes = tokio::spawn(self.directory.clone().probe_nodes(None));
        Self { _probes: Some(Arc::new(AbortOnDropHandle::new(probes))), ..self }
    }

    #[cfg(test)]
    pub(crate) fn router(&self) -> &Router {
        &self.router
    }

    /// The cluster that it is connected to. It never talks to another.
    pub fn cluster(&self) -> ClusterId {
        self.directory.cluster
    }

    /// How the store was first divided.
    pub fn shape(&self) -> Shape {
        self.directory.shape
    }

    /// Where it reaches a node.
    pub fn address(&self, node: NodeIndex) -> Option<String> {
        self.directory.address(node)
    }

    /// Whether a node has any replica, as far as this client has heard.
    pub fn is_in_use(&self, node: NodeIndex) -> bool {
        self.directory.is_in_use(node)
    }

    /// What each node says of itself. One that is silent and has no replicas is left out.
    pub async fn status(&self) -> BTreeMap<NodeIndex, Result<NodeStatus, Unavailable>> {
        let (mut statuses, ()) =
            future::join(self.ask_all(Purpose::Status), self.directory.survey()).await;
        statuses.retain(|node, status| status.is_ok() || self.is_in_use(*node));
        statuses
    }

    /// Tells every replica that is now waiting for `node` to give up on its data, and
    /// returns how each node took that. Writes that only `node` had are **lost**. If
    /// it returns once the store serves again, its data is quarantined.
    pub async fn go_on_without(
        &self,
        node: NodeIndex,
    ) -> BTreeMap<NodeIndex, Result<(), Unavailable>> {
        self.ask_all(Purpose::GoOnWithout(node)).await
    }

    /// Call it before [`Client::go_on_without`], which starts no other group that
    /// [would lose keys of any age](crate::GroupStatus::would_lose_one_key_in). Those keys then read
    /// as absent. It fails, and tells no node, unless `accepted` names all such groups and no others.
    pub async fn accept_lost_keys(&self, accepted: &[String]) -> Result<(), Unavailable> {
        self.directory.survey().await;
        let (mut shares, mut replicas) = (BTreeMap::new(), Vec::new());
        let groups = self.directory.groups();
        for status in self.status().await.into_values().flatten() {
            for replica in status.groups {
                let Some(share) = replica.would_lose_one_key_in else { continue };
                let group = groups.iter().find(|group| group.to_string() == replica.name);
                replicas.extend(group.map(|group| (status.index, *group)));
                shares.insert(replica.name, share);
            }
        }
        if !shares.keys().all(|name| accepted.contains(name)) {
            let losses =
                shares.iter().map(|(name, it)| format!("{name} (up to 1/{it} of all keys)"));
            return Err(Unavailable(format!(
                "this may lose keys of any age, and not only the last writes, so nothing was \
                 changed. The disks that have answered are from before a split filled {}. Start a \
                 node with a newer disk, or restore a backup. To have those keys read as absent \
                 instead, add --accept-lost-keys {}",
                losses.format(" and "),
                shares.keys().format(",")
            )));
        }
        if let Some(name) = accepted.iter().find(|name| !shares.contains_key(*name)) {
            return Err(Unavailable(format!(
                "no replica of {name} says that it would lose keys, so nothing was changed; leave \
                 it out of --accept-lost-keys"
            )));
        }
        for (node, group) in replicas {
            let told = self.directory.ask::<()>(node, Purpose::AcceptLostKeys(group));
            told.await.map_err(|error| Unavailable(format!("{error}; run this again")))?;
        }
        Ok(())
    }

    async fn ask_all<T: serde::de::DeserializeOwned>(
        &self,
        purpose: Purpose,
    ) -> BTreeMap<NodeIndex, Result<T, Unavailable>> {
        let asking = self.directory.nodes().into_iter().map(|node| async move {
            let answer = self.directory.ask(node, purpose).await;
            (node, answer.map_err(|error| Unavailable(error.to_string())))
        });
        join_all(asking).await.into_iter().collect()
    }
}

impl Store for Client {
    fn layout(&self) -> &Layout {
        &self.layout
    }

    fn groups(&self) -> Option<Groups> {
        let placement = self.directory.placement();
        let (Group::Records(Shard(last)), _) = placement.added.last_key_value()? else {
            return None;
        };
        let mut known = self.groups.lock().expect("nothing panics while it is held");
        known.take_if(|groups| groups.all().len() <= usize::from(*last));
        let owner = |slot| self.directory.shape.heir_of_slot(slot as u16, last.saturating_add(1));
        Some(known.get_or_insert_with(|| Groups::new(&self.layout, owner)).clone())
    }

    fn call_interval_ms(&self) -> u64 {
        self.directory.detector.call_interval_ms()
    }

    fn progress(&self) -> u64 {
        self.journal_progress() + self.router.other_progress.load(Ordering::Relaxed)
    }

    fn journal_progress(&self) -> u64 {
        self.router.journal_progress.load(Ordering::Relaxed)
    }

    fn slot_of_cursor(&self, cursor: &Value) -> Option<usize> {
        KeyPlace::of_cursor(Some(cursor)).map(|place| place.slot.into())
    }

    fn cursor_of_slot(&self, slot: usize) -> Option<Value> {
        KeyPlace::of_slot(slot as u16).to_cursor()
    }

    fn call(&self, request: Request) -> PendingReply {
        if let Request::Records(_, RecordRequest::RetireThrough(_))
        | Request::Journal(_, JournalRequest::SealThrough) = request
        {
            let client = self.clone();
            return Box::pin(async move {
                client.repair_handovers(&request).await?;
                client.router.send(request, 0).await
            });
        }
        let request = match (request, &self.zone) {
            (Request::Meta(MetaRequest::Begin { profile, nonce }), Some(zone)) => {
                return zone.clone().begin(self.clone(), profile, nonce).boxed();
            }
            (
                request @ Request::Meta(
                    MetaRequest::Clocks(_) | MetaRequest::Testify(..) | MetaRequest::TestifyOn(..),
                ),
                _,
            ) => {
                let detector = self.directory.detector.clone();
                let with_nodes = move |mut reply| {
                    if let Ok(Reply::Clocks(clocks)) = &mut reply {
                        clocks.nodes_ms = detector.median_clock_ms();
                        clocks.are_nodes_apart = detector.are_clocks_apart();
                    }
                    reply
                };
                return self.router.send(request, 0).map(with_nodes).boxed();
            }
            (Request::Meta(request), _) => {
                Request::Meta(request.shortened(self.directory.placement().version()))
            }
            (request, _) => request,
        };
        compression::call(request, |request| self.router.send(request, 0))
    }

    fn incarnation(&self) -> Option<Incarnation> {
        self.directory.bound_to
    }

    fn superseded(&self) -> BoxFuture<'_, ()> {
        self.until_superseded().boxed()
    }

    fn raise_version(&self, version: ClusterVersion) -> PendingRaise<'_> {
        self.raise_to(version).boxed()
    }

    fn health(&self) -> PendingHealth<'_> {
        Box::pin(async { health(&self.status().await, |node| self.address(node)) })
    }
}

/// As in a list of the nodes that are left after a removal.
fn is_any_misplaced(addresses: &[String], peers: &[String]) -> bool {
    let mut places = addresses.iter().enumerate();
    places.any(|(place, address)| peers.get(place) != Some(address) && peers.contains(address))
}
