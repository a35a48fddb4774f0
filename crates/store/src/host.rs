//! All the replicas of one node, for one run between opening its disk and failing.
//!
//! A host owns no thread, socket or file. `node` gives it real ones, and the
//! simulation gives it false ones.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::{Stream, StreamExt};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

use crate::disk::{Disk, Marker};
use crate::log::Log;
use crate::log::commit::Committer;
use crate::metrics::Metrics;
use crate::net::{Connection, Directory, Introduction, Purpose};
use crate::replica::Replica;
use crate::shape::{Group, Identity};
use crate::status::NodeStatus;

const CONNECTIONS_MAX: usize = 32 << 10;

/// What a node's replicas share.
pub(crate) struct Context {
    pub name: String,
    pub identity: Identity,
    pub directory: Directory,
    pub disk: Arc<dyn Disk>,
    pub log_retained_bytes: u64,
    /// For the changes that each record group has not yet frozen.
    pub buffer_bytes_max: usize,
    /// Dealt out to the groups. All that a group does stays on one, so it wakes no other.
    pub runtimes: Vec<Handle>,
    pub wall_ms: fn() -> u64,
    pub metrics: Metrics,
}

pub(crate) struct Host {
    context: Arc<Context>,
    replicas: BTreeMap<Group, (Arc<Replica>, Handle)>,
}

/// A host that has read its disk, and has not started.
pub(crate) struct Opened {
    pub host: Arc<Host>,
    /// Must be run beside the host.
    pub committer: Committer,
}

impl Host {
    pub(crate) fn open(context: Context, marker: Option<Arc<dyn Marker>>) -> io::Result<Opened> {
        let context = Arc::new(context);
        let Context { identity, disk, metrics, .. } = context.as_ref();
        let (committer, queue) = Committer::new(disk.clone(), marker, metrics.clone());
        let mut replicas = BTreeMap::new();
        let runtimes = context.runtimes.iter().cycle();
        for (group, runtime) in identity.shape.groups_on(identity.index).zip(runtimes) {
            let log = Log::open(group, disk.clone(), queue.clone())?;
            let mark = committer.marks().get(&group).copied();
            let replica = Replica::open(context.clone(), group, log, mark)?;
            replicas.insert(group, (Arc::new(replica), runtime.clone()));
        }
        Ok(Opened { host: Arc::new(Self { context, replicas }), committer })
    }

    /// Serves `callers` until any replica fails. Raft's own tasks end only with the runtime.
    pub(crate) async fn run(
        self: Arc<Self>,
        mut callers: impl Stream<Item = Connection> + Unpin,
    ) -> io::Error {
        let (mut replicas, mut connections) = (JoinSet::new(), JoinSet::new());
        for (replica, runtime) in self.replicas.values() {
            let replica = replica.clone();
            replicas.spawn_on(async move { replica.run().await }, runtime);
        }
        loop {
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
                Some(caller) = callers.next(), if connections.len() < CONNECTIONS_MAX => {
                    connections.spawn(self.clone().serve(caller));
                }
            }
        }
    }

    pub(crate) fn status(&self) -> NodeStatus {
        let groups = self.replicas.values().map(|(replica, _)| replica.status()).collect();
        NodeStatus { groups, ..NodeStatus::new(&self.context.name, self.context.identity) }
    }

    async fn serve(self: Arc<Self>, mut caller: Connection) -> io::Result<()> {
        let identity = self.context.identity;
        match caller.accept(identity).await? {
            Purpose::Introduction => {
                let peers = self.context.directory.addresses.to_vec();
                caller.send(&Introduction { identity, peers }).await
            }
            Purpose::Status => caller.send(&self.status()).await,
            Purpose::GoOnWithout(node) => {
                self.replicas.values().for_each(|(replica, _)| replica.go_on_without(node));
                caller.send(&()).await
            }
            Purpose::Replica(group, service) => {
                let missing = || io::Error::other(format!("this node has no replica of {group}"));
                let (replica, runtime) = self.replicas.get(&group).ok_or_else(missing)?.clone();
                let serving = async move { replica.serve(caller.moved_here()?, service).await };
                AbortOnDropHandle::new(runtime.spawn(serving)).await?
            }
        }
    }
}
