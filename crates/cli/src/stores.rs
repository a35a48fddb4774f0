//! `leaseflow stores`: changing which nodes hold the store's replicas, while it serves.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use leaseflow_store::{Client, NodeIndex, Progress};
use leaseflow_tls::Transport;

use crate::process::stop_requested;

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Give nodes their share of the replicas. Start them first, on empty folders.
    Add {
        /// Their indexes.
        #[arg(required = true)]
        nodes: Vec<NodeIndex>,
        #[command(flatten)]
        access: Access,
    },
    /// Move every replica off nodes, which may be dead. They can then be stopped for good.
    Remove {
        /// Their indexes.
        #[arg(required = true)]
        nodes: Vec<NodeIndex>,
        #[command(flatten)]
        access: Access,
    },
    /// Add one node and remove another, which may be dead.
    Replace {
        /// The index of the node to remove.
        old: NodeIndex,
        /// The index of the node to add.
        new: NodeIndex,
        #[command(flatten)]
        access: Access,
    },
    /// Spread the replicas evenly and across zones, and tidy up any move that was cut short.
    Balance(Access),
}

/// How an operator reaches the store itself, with no worker between.
#[derive(Debug, clap::Args)]
pub(crate) struct Access {
    /// The store nodes' peer addresses, separated by commas. One is enough.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    pub stores: Vec<String>,
    /// For a secured store, a node's folder from `leaseflow certs`. No token will do.
    #[arg(long, value_name = "DIR", env = "LEASEFLOW_TLS_DIR")]
    pub tls_dir: Option<PathBuf>,
}

impl Access {
    pub(crate) async fn connect(&self) -> Result<Client> {
        let transport = self.tls_dir.as_deref().map(Transport::secured).transpose()?;
        Ok(Client::connect_over(&transport.unwrap_or_default(), &self.stores).await?)
    }
}

pub(crate) async fn run(command: Command) -> Result<()> {
    match command {
        Command::Add { nodes, access } => rearrange(&access, &nodes, &[]).await,
        Command::Remove { nodes, access } => rearrange(&access, &[], &nodes).await,
        Command::Replace { old, new, access } => {
            ensure!(old != new, "to replace only its disk, start the node on an empty folder");
            rearrange(&access, &[new], &[old]).await
        }
        Command::Balance(access) => rearrange(&access, &[], &[]).await,
    }
}

pub(crate) async fn rearrange(
    access: &Access,
    added: &[NodeIndex],
    removed: &[NodeIndex],
) -> Result<()> {
    let (stop, store) = (stop_requested()?, access.connect().await?);
    if let Some(unknown) = removed.iter().find(|node| store.address(**node).is_none()) {
        bail!("there is no store node {unknown}; `leaseflow status` lists them");
    }
    tokio::select! {
        rearranged = store.rearrange(added, removed, print) => rearranged?,
        () = stop => bail!("interrupted; the store is safe, and the same command will finish this"),
    }
    eprintln!("Every replica is in its place.");
    removed.iter().for_each(|node| eprintln!("Store node {node} has none, and can be stopped."));
    Ok(())
}

fn print(progress: Progress) {
    match progress {
        Progress::Moving { number, count, group, from, to } => {
            eprintln!("[{number}/{count}] moving {group} from node {from} to node {to}");
        }
        Progress::Waiting(reason) => eprintln!("    waiting for {reason}"),
    }
}
