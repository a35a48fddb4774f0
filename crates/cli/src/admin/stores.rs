//! `leaseflow stores` and `go-on-without`: changing the store's nodes and groups, while it serves.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use leaseflow_net::tls::Transport;
use leaseflow_store::{Client, GroupCounts, NodeIndex, Progress, Shape};

use crate::process::stop_requested;

const INTERRUPTED: &str = "interrupted; the store is safe, and the same command will finish this";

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
        removal: Removal,
    },
    /// Add one node and remove another, which may be dead.
    Replace {
        /// The index of the node to remove.
        old: NodeIndex,
        /// The index of the node to add.
        new: NodeIndex,
        #[command(flatten)]
        removal: Removal,
    },
    /// Spread the replicas evenly and across zones, and tidy up any move that was cut short.
    Balance(Access),
    /// Add groups, and spread the slots and new journals over them. Doubling keeps them even.
    Spread {
        /// How many there are to be. Without either flag, one for every three nodes in use.
        #[arg(long, value_name = "COUNT")]
        journal_groups: Option<u16>,
        /// How many there are to be. Without either flag, two for each node in use.
        #[arg(long, value_name = "COUNT")]
        record_groups: Option<u16>,
        #[command(flatten)]
        access: Access,
    },
    /// Hold healing off, for maintenance: the store moves and splits nothing by itself.
    Pause {
        /// For how long, such as 1h. [default: until `stores resume`]
        #[arg(long = "for", value_name = "TIME", value_parser = humantime::parse_duration)]
        length: Option<Duration>,
        #[command(flatten)]
        access: Access,
    },
    /// End a pause.
    Resume(Access),
}

/// How an operator reaches the store itself, with no worker between.
#[derive(Debug, clap::Args)]
pub(crate) struct Access {
    /// The store nodes' peer addresses, separated by commas, in any order. One is enough.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    pub stores: Vec<String>,
    /// For a secured store, a node's folder from `leaseflow certs`. No token will do.
    #[arg(long, value_name = "DIR", env = "LEASEFLOW_TLS_DIR")]
    pub tls_dir: Option<PathBuf>,
}

impl Access {
    pub(crate) async fn connect(&self) -> Result<Client> {
        let transport = self.tls_dir.as_deref().map(Transport::secured).transpose()?;
        Ok(Client::connect_as_operator(&transport.unwrap_or_default(), &self.stores).await?)
    }
}

#[derive(Debug, clap::Args)]
pub(crate) struct Removal {
    #[command(flatten)]
    access: Access,
    /// Go on even if the loss of one zone would then stop the store.
    #[arg(long)]
    accept_zone_majority: bool,
}

impl Removal {
    async fn run(&self, added: &[NodeIndex], removed: &[NodeIndex]) -> Result<()> {
        if !self.accept_zone_majority
            && let Some(zone) =
                self.access.connect().await?.zone_gaining_a_majority(added, removed).await?
        {
            bail!(
                "zone {zone:?} would have a majority of some groups, so its loss would stop the \
                 store; nothing was changed. Use a node in another zone, or --accept-zone-majority"
            );
        }
        rearrange(&self.access, added, removed).await
    }
}

pub(crate) async fn run(command: Command) -> Result<()> {
    match command {
        Command::Add { nodes, access } => rearrange(&access, &nodes, &[]).await,
        Command::Remove { nodes, removal } => removal.run(&[], &nodes).await,
        Command::Replace { old, new, removal } => {
            ensure!(old != new, "to replace only its disk, start the node on an empty folder");
            removal.run(&[new], &[old]).await
        }
        Command::Balance(access) => rearrange(&access, &[], &[]).await,
        Command::Pause { length, access } => {
            access.connect().await?.pause_healing(length.unwrap_or(Duration::MAX)).await?;
            match length.map(humantime::format_duration) {
                Some(length) => eprintln!("Healing is paused for {length}."),
                None => eprintln!("Healing is paused until `leaseflow stores resume`."),
            }
            Ok(())
        }
        Command::Resume(access) => {
            access.connect().await?.pause_healing(Duration::ZERO).await?;
            eprintln!("Healing is not paused.");
            Ok(())
        }
        Command::Spread { journal_groups, record_groups, access } => {
            spread(&access, journal_groups, record_groups).await
        }
    }
}

async fn spread(access: &Access, journals: Option<u16>, records: Option<u16>) -> Result<()> {
    let (stop, store) = (stop_requested()?, access.connect().await?);
    let nodes_in_use = store.status().await.into_keys().filter(|node| store.is_in_use(*node));
    let (usual, now) = (Shape::for_nodes(nodes_in_use.count() as u16), store.group_counts());
    let wanted = match (journals, records) {
        (None, None) => GroupCounts {
            journals: now.journals.max(usual.journal_groups),
            records: now.records.max(usual.record_groups),
        },
        _ => GroupCounts {
            journals: journals.unwrap_or(now.journals),
            records: records.unwrap_or(now.records),
        },
    };
    tokio::select! {
        spread = store.spread(wanted, print) => spread?,
        () = stop => bail!(INTERRUPTED),
    }
    let GroupCounts { journals, records } = wanted;
    eprintln!("The store has {journals} journal groups and {records} record groups.");
    Ok(())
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
        () = stop => bail!(INTERRUPTED),
    }
    eprintln!("Every replica is in its place.");
    let statuses = join_all(removed.iter().map(|node| store.status_after_removal(*node))).await;
    for (node, status) in removed.iter().zip(statuses) {
        match status {
            Some(status) if status.has_stopped_replicas() => eprintln!(
                "Store node {node} is out of use, but may hold the only copy of some writes. Keep \
                 its folder, and see `leaseflow status`."
            ),
            Some(status) if status.keeps_nothing() => {
                eprintln!("Store node {node} has none, and can be stopped.");
            }
            Some(status) if status.fault.is_none() => eprintln!(
                "Store node {node} is out of use, but its folder has not been compared with the \
                 others, and may hold the only copy of some writes. Keep that folder. Mend the \
                 node's links to the other store nodes, and see `leaseflow status`."
            ),
            _ => eprintln!(
                "Store node {node} is out of use. It is down, so its folder has not been compared \
                 with the others, and may hold the only copy of some writes. Keep that folder. To \
                 have it compared, start the node once more, and see `leaseflow status`. But if \
                 disks have been restored since it last ran, do not start it on that folder: it \
                 could undo the restore."
            ),
        }
    }
    Ok(())
}

fn print(progress: Progress) {
    eprintln!("{progress}");
}

#[derive(Debug, clap::Args)]
pub(crate) struct GoOnArgs {
    /// The index of the store node that `status` says is awaited, or has a stopped replica.
    index: NodeIndex,
    #[command(flatten)]
    access: Access,
    /// Confirm that acknowledged writes which only that node has will be lost.
    #[arg(long, required = true)]
    accept_data_loss: bool,
    /// Go on even though this group would lose keys of any age, which then read as absent.
    /// The refusal names such groups.
    #[arg(long, value_name = "GROUP", value_delimiter = ',')]
    accept_lost_keys: Vec<String>,
}

pub(crate) async fn go_on_without(args: GoOnArgs) -> Result<()> {
    let GoOnArgs { index, access, accept_lost_keys, .. } = args;
    let store = access.connect().await?;
    let is_awaited = |status: leaseflow_store::NodeStatus| {
        status.awaiting().contains(&index) || status.index == index && status.has_stopped_replicas()
    };
    ensure!(
        store.status().await.into_values().flatten().any(is_awaited),
        "no replica is waiting for store node {index}, so nothing was changed"
    );
    store.accept_lost_keys(&accept_lost_keys).await?;
    for (told, reply) in store.go_on_without(index).await {
        if let Err(error) = reply
            && told != index
            && store.is_in_use(told)
        {
            eprintln!("warning: store node {told} was not told: {error}");
        }
    }
    eprintln!(
        "Going on without store node {index}. Before it starts again, move its folder aside, and keep \
         that.\nIf writes were lost, a revoked token may be good again. Once the store serves, run \
         `leaseflow tokens list`, and revoke any that should not be there."
    );
    Ok(())
}
