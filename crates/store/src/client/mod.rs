//! A worker's or an operator's way into the store.
//!
//! Each group has a [`lane`] of its own, so trouble in one delays no other.

mod lane;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use leaseflow_protocol::store::{Layout, PendingHealth, PendingReply, Request, Store, Unavailable};
use leaseflow_tls::Transport;

use self::lane::Lane;
use crate::net::{Connection, Directory, Introduction, Network, Purpose, within};
use crate::shape::{ClusterId, Group, NodeIndex, Shape};
use crate::status::{NodeStatus, health};

const INTRODUCTION_TIMEOUT: Duration = Duration::from_secs(1);

/// A connection to a store. Clones share it, and it closes with the last of them.
#[derive(Clone)]
pub struct Client {
    directory: Directory,
    layout: Arc<Layout>,
    lanes: Arc<BTreeMap<Group, Lane>>,
}

impl Client {
    /// Learns about a store from whichever of `addresses` answers first. Fails within
    /// about a second if none does. Its tasks run on the caller's runtime.
    ///
    /// Given the peer address of every node, in order, it uses only those. Given
    /// fewer, it uses the addresses that the nodes have for each other.
    pub async fn connect(addresses: &[String]) -> Result<Self, Unavailable> {
        Self::connect_over(&Transport::default(), addresses).await
    }

    /// Like [`Client::connect`], for a store that may be secured.
    pub async fn connect_over(
        transport: &Transport,
        addresses: &[String],
    ) -> Result<Self, Unavailable> {
        let network = Arc::new(transport.clone());
        let mut attempts: FuturesUnordered<_> = (0..)
            .zip(addresses)
            .map(|(place, address)| {
                introduce(transport, address).map(move |met| (place, address, met))
            })
            .collect();
        let mut failures = Vec::new();
        while let Some((place, address, met)) = attempts.next().await {
            let Introduction { identity, peers } = match met {
                Ok(introduction) => introduction,
                Err(error) => {
                    failures.push(format!("{address}: {error}"));
                    continue;
                }
            };
            let complete = addresses.len() == peers.len();
            if complete && identity.index != place {
                let index = identity.index;
                let advice = "list the store's nodes in the order of their indexes";
                return Err(Unavailable(format!("{address} is store node {index}; {advice}")));
            }
            let addresses = if complete { addresses.into() } else { peers.into() };
            let (cluster, shape) = (identity.cluster, identity.shape);
            return Ok(Self::over(Directory { network, cluster, shape, addresses }));
        }
        Err(Unavailable(format!("no store node answered ({})", failures.join("; "))))
    }

    pub(crate) fn over(directory: Directory) -> Self {
        let lanes = directory.shape.groups().map(|group| (group, Lane::new(&directory, group)));
        let lanes = Arc::new(lanes.collect());
        Self { layout: Arc::new(directory.shape.layout()), lanes, directory }
    }

    /// The cluster that it is connected to. It never talks to another.
    pub fn cluster(&self) -> ClusterId {
        self.directory.cluster
    }

    /// How the store is divided.
    pub fn shape(&self) -> Shape {
        self.directory.shape
    }

    /// Where it reaches each node, in the order of their indexes.
    pub fn addresses(&self) -> &[String] {
        &self.directory.addresses
    }

    /// What each node says of itself, in the order of their indexes.
    pub async fn status(&self) -> Vec<Result<NodeStatus, Unavailable>> {
        self.ask_all(Purpose::Status).await
    }

    /// Tells every replica that is now waiting for `node` to give up on its data, and
    /// returns how each node took that. Writes that only `node` had are **lost**. If
    /// it returns once the store serves again, its data is set aside.
    pub async fn go_on_without(&self, node: NodeIndex) -> Vec<Result<(), Unavailable>> {
        self.ask_all(Purpose::GoOnWithout(node)).await
    }

    async fn ask_all<T: serde::de::DeserializeOwned>(
        &self,
        purpose: Purpose,
    ) -> Vec<Result<T, Unavailable>> {
        let asking = (0..self.directory.shape.nodes).map(|node| async move {
            self.directory.ask(node, purpose).await.map_err(|error| Unavailable(error.to_string()))
        });
        join_all(asking).await
    }
}

impl Store for Client {
    fn layout(&self) -> &Layout {
        &self.layout
    }

    fn call(&self, request: Request) -> PendingReply {
        let group = self.directory.shape.group_of(&request);
        let sent = match self.lanes.get(&group) {
            Some(lane) => lane.call(&request),
            None => Err(Unavailable(format!("this store has no group {group}"))),
        };
        sent.unwrap_or_else(|refusal| future::err(refusal).boxed())
    }

    fn health(&self) -> PendingHealth<'_> {
        Box::pin(async {
            let statuses: Vec<_> = self.status().await.into_iter().map(Result::ok).collect();
            health(self.addresses(), &statuses)
        })
    }
}

async fn introduce(network: &dyn Network, address: &str) -> io::Result<Introduction> {
    let introduction: Introduction = within(INTRODUCTION_TIMEOUT, async {
        Connection::dial(network, address, None, Purpose::Introduction).await?.receive().await
    })
    .await?;
    introduction.identity.shape.check().map_err(io::Error::other)?;
    Ok(introduction)
}
