//! `leaseflow store`: one store node, in the foreground.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use leaseflow_cluster::{Machine, SyncStretch};
use leaseflow_store::{ClusterId, NodeConfig, NodeIndex, Shape};
use leaseflow_store_node::Node;

use crate::process::{bound_stopping, stop_requested};

#[derive(Debug, clap::Args)]
#[command(args_override_self = true)]
pub(crate) struct Args {
    /// Up to 16 hexadecimal digits, chosen at random once, and the same on every node.
    #[arg(long, value_name = "HEX")]
    cluster_id: ClusterId,
    /// The store nodes' peer addresses, separated by commas, in the order of their indexes.
    /// Those that joined after this one may be left out.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    stores: Vec<String>,
    /// This node's place in --stores, from 0.
    #[arg(long, value_name = "N")]
    index: NodeIndex,
    /// Its data folder. On an empty one, the node copies its data from its peers.
    #[arg(long)]
    dir: PathBuf,
    /// How many nodes the store was created on. Needed once --stores has more than those.
    #[arg(long, value_name = "N")]
    founders: Option<u16>,
    /// What it may fail together with, such as a rack. See `leaseflow stores balance`.
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// Make the folder part of a new cluster, and exit. Do this once for each founder.
    #[arg(long)]
    create: bool,
    /// For people. [default: store-INDEX]
    #[arg(long)]
    name: Option<String>,
    /// Where to serve health, status and metrics.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7500")]
    listen: SocketAddr,
    /// Where to listen for workers and other store nodes.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7501")]
    peer_listen: SocketAddr,
    /// Copies of everything: 1, 3 or 5. [default: 3, or 1 with fewer nodes]
    #[arg(long, value_name = "N")]
    replicas: Option<u16>,
    /// Raft groups for journals. [default: one for every three founders, and then for each zone]
    #[arg(long, value_name = "N")]
    journal_groups: Option<u16>,
    /// Raft groups for records. [default: two for each founder]
    #[arg(long, value_name = "N")]
    record_groups: Option<u16>,
    /// Threads for the record groups. [default: two for every three cores, from 2 to 16]
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
    /// Memory for the node, most of which caches records and gathers changes to them. [default: two fifths of what its machine or container has, and 512 at least]
    #[arg(long, value_name = "MIB")]
    cache_mib: Option<usize>,
    /// Disk to keep free. Writes are refused once a group has no majority with this much. [default: 1024, or what the largest merge needs]
    #[arg(long, value_name = "MIB")]
    reserve_mib: Option<u64>,
    /// Have workers send claims only once in twice this time, which saves CPU and lengthens waits.
    /// The longest that any node asks for counts. [default: by the number of workers]
    #[arg(long, hide = true, value_name = "MS", value_parser = clap::value_parser!(u64).range(0..=8))]
    call_interval_ms: Option<u64>,
    /// A memory-backed folder, for proof that the disk is current. [default: /dev/shm]
    #[arg(long, value_name = "DIR")]
    marker_dir: Option<PathBuf>,
    /// Make each sync of the logs take at least a time in this range. For `leaseflow bench`.
    #[arg(long, hide = true, value_name = "MS-MS")]
    sync_ms: Option<SyncStretch>,
    /// How long a node is silent before its replicas are made again on others. With `never`, the
    /// store moves and splits nothing by itself. Give every node the same.
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = parse_delay)]
    replace_after: Delay,
    /// The size of table at which record groups are split. [default: 16384]
    #[arg(long, hide = true, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..))]
    split_above_mib: Option<u32>,
    #[command(flatten)]
    pub(crate) node: crate::node::Args,
}

/// `None` is for ever. It has a name so that clap does not take the flag for an optional one.
type Delay = Option<Duration>;

fn parse_delay(text: &str) -> Result<Delay> {
    if text == "never" {
        return Ok(None);
    }
    let delay = humantime::parse_duration(text).ok().filter(|delay| delay.as_secs() >= 1);
    delay.map(Some).context("give a second or more, such as 90s or 5m, or `never`")
}

impl Args {
    fn into_config(self) -> NodeConfig {
        let Self { cluster_id, index, dir, stores, peer_listen, listen, .. } = self;
        let mut config = NodeConfig::new(cluster_id, index, dir, stores, peer_listen, listen);
        config.zone = self.zone;
        config.call_interval_ms = self.call_interval_ms;
        config.sync_stretch = self.sync_ms.map(SyncStretch::range);
        config.shape = self.founders.map_or(config.shape, Shape::for_nodes);
        let shape = &mut config.shape;
        shape.replicas = self.replicas.unwrap_or(shape.replicas);
        shape.journal_groups = self.journal_groups.unwrap_or(shape.journal_groups);
        shape.record_groups = self.record_groups.unwrap_or(shape.record_groups);
        config.name = self.name.unwrap_or(config.name);
        let machine = Machine::here();
        config.threads = self.threads.unwrap_or(machine.store_threads());
        config.set_cache_mib(self.cache_mib.unwrap_or(machine.store_cache_mib()));
        config.reserve_mib = self.reserve_mib;
        config.marker_directory = self.marker_dir.or(config.marker_directory);
        config.healing.adds_journal_groups = self.journal_groups.is_none();
        config.healing.replace_after = self.replace_after;
        if let Some(mib) = self.split_above_mib {
            config.healing.split_above_bytes = u64::from(mib) << 20;
        }
        config
    }
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let stop = stop_requested()?;
    bound_stopping()?;
    args.node.lock()?;
    let create = args.create;
    let transport = args.node.transport(&[args.listen, args.peer_listen])?;
    let config = NodeConfig { transport, ..args.into_config() };
    if let Some(folder) = &config.marker_directory {
        fs::create_dir_all(folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
    }
    if create {
        Node::create(&config)?;
        eprintln!("created {}; start it by the same command without --create", config.name);
        return Ok(());
    }
    let node = Node::start(config.clone()).await?;
    tracing::info!(
        "running with --threads {} and --cache-mib {}",
        config.threads,
        config.cache_mib
    );
    tracing::info!(
        "{} is listening at {}://{}",
        config.name,
        config.transport.scheme(),
        config.http_listen
    );
    stop.await;
    tracing::info!("stopping");
    node.shutdown().await;
    Ok(())
}
