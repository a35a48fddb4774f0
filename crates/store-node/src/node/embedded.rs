//! A whole store inside the calling process: one node, one replica, no ports.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use leaseflow_protocol::store::Store;
use leaseflow_protocol::version::Versions;
use leaseflow_store::parts::{Connection, Directory, Network};
use leaseflow_store::{Client, ClusterId, Error, NodeConfig};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use crate::folder;
use crate::folder::Folder;
use crate::node::Node;

const PIPE_BYTES: usize = 1 << 20;
const BACKLOG_MAX: usize = 64;
const READY_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A durable store for development. Dropping it frees its folder.
pub struct Embedded {
    client: Client,
    _node: Node,
}

impl Embedded {
    /// Opens the store in `directory`, or creates one there, and waits until it serves.
    pub async fn open(directory: &Path) -> Result<Self, Error> {
        let cluster = folder::cluster_of(directory).unwrap_or_else(ClusterId::random);
        let (peers, unused) = (vec!["this process".into()], SocketAddr::from(([0; 4], 0)));
        let mut config = NodeConfig::new(cluster, 0, directory.into(), peers, unused, unused);
        // With no peers to repair from, an old copy of the folder is all that there is.
        config.marker_directory = None;
        let folder = Folder::lock(&config)?;
        match folder.create() {
            // One that does not say whose it is has been damaged, and running it says so.
            Ok(()) | Err(Error::AlreadyCreated(_)) => {}
            Err(error) => return Err(error),
        }

        let (callers, backlog) = mpsc::channel(BACKLOG_MAX);
        let peers = config.peers.clone().into();
        let directory = Directory::new(Arc::new(Pipes(callers)), cluster, config.shape, peers);
        let backlog = Arc::new(Mutex::new(backlog));
        let listen = move || {
            let backlog = backlog.clone();
            Ok(stream::poll_fn(move |context| backlog.lock().poll_recv(context)).boxed())
        };
        let node = Node::run(config, folder, Box::new(listen))?;
        await_ready(&node).await?;
        let client = Client::over(directory);
        // It has no other node to wait for.
        let raised = client.raise_version(Versions::own().newest).await;
        raised.map_err(|error| Error::Stuck(error.to_string()))?;
        Ok(Self { client, _node: node })
    }

    /// The way to call it, for as long as this is not dropped.
    pub fn client(&self) -> &Client {
        &self.client
    }
}

async fn await_ready(node: &Node) -> Result<(), Error> {
    loop {
        let status = node.status();
        if status.is_ready() {
            return Ok(());
        }
        let advice = status.groups.into_iter().find_map(|group| group.advice);
        if let Some(reason) = status.fault.or(advice) {
            return Err(Error::Stuck(reason));
        }
        tokio::time::sleep(READY_POLL_INTERVAL).await;
    }
}

struct Pipes(mpsc::Sender<Connection>);

impl Network for Pipes {
    fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Connection>> {
        async {
            let (near, far) = tokio::io::duplex(PIPE_BYTES);
            let sent = self.0.send(Connection::over(far)).await;
            sent.map(|()| Connection::over(near)).map_err(|_| io::ErrorKind::BrokenPipe.into())
        }
        .boxed()
    }
}
