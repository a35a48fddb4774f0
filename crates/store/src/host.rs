//! All the replicas of one node, for one run between opening its disk and failing.
//!
//! A host owns no thread, socket or file. `node` gives it real ones, and the
//! simulation gives it false ones.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::{Stream, StreamExt};
use tokio::task::JoinSet;

use crate::disk::{Disk, Marker};
use crate::log::Log;
use crate::log::commit::Committer;
use crate::machine::Machine;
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
    pub wall_ms: fn() -> u64,
    pub metrics: Metrics,
}

pub(crate) struct Host {
    context: Arc<Context>,
    replicas: BTreeMap<Group, Arc<Replica>>,
}

/// A host that has read its disk, and has not started.
pub(crate) struct Opened {
    pub host: Arc<Host>,
    /// Must be run beside the host.
    pub committer: Committer,
    /// One for each replica, in order.
    pub machines: Vec<Machine>,
}

impl Host {
    pub(crate) fn open(context: Context, marker: Option<Arc<dyn Marker>>) -> io::Result<Opened> {
        let context = Arc::new(context);
        let Context { identity, disk, metrics, .. } = context.as_ref();
        let (committer, queue) = Committer::new(disk.clone(), marker, metrics.clone());
        let (mut replicas, mut machines) = (BTreeMap::new(), Vec::new());
        for group in identity.shape.groups_on(identity.index) {
            let log = Log::open(group, disk.clone(), queue.clone())?;
            let mark = committer.marks().get(&group).copied();
            let (replica, machine) = Replica::open(context.clone(), group, log, mark)?;
            replicas.insert(group, Arc::new(replica));
            machines.push(machine);
        }
        Ok(Opened { host: Arc::new(Self { context, replicas }), committer, machines })
    }

    /// Serves `callers` until any replica fails. Raft's own tasks end only with the runtime.
    pub(crate) async fn run(
        self: Arc<Self>,
        machines: Vec<Machine>,
        mut callers: impl Stream<Item = Connection> + Unpin,
    ) -> io::Error {
        let (mut replicas, mut connections) = (JoinSet::new(), JoinSet::new());
        for (replica, machine) in self.replicas.values().cloned().zip(machines) {
            replicas.spawn(async move { replica.run(machine).await });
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
        let groups = self.replicas.values().map(|replica| replica.status()).collect();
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
                self.replicas.values().for_each(|replica| replica.go_on_without(node));
                caller.send(&()).await
            }
            Purpose::Replica(group, service) => match self.replicas.get(&group) {
                Some(replica) => replica.serve(caller, service).await,
                None => Err(io::Error::other(format!("this node has no replica of {group}"))),
            },
        }
    }
}
