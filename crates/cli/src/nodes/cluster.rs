//! `leaseflow cluster`: a whole cluster on this machine, one process for each node.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use leaseflow_cluster::{Cluster, Role, Spec, StoreKind};

use crate::admin::stores::{self, Access};
use crate::process::stop_requested;

const WORKERS_DEFAULT: usize = 4;
const STORES_DEFAULT: usize = 3;
const BASE_PORT_DEFAULT: u16 = 7400;
const DIR_DEFAULT: &str = ".leaseflow/cluster";

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Start whichever nodes are not running, and wait until all are ready.
    Up(UpArgs),
    /// Stop every node. Their data stays.
    Down {
        /// The cluster's folder.
        #[arg(long, default_value = DIR_DEFAULT)]
        dir: PathBuf,
    },
}

#[derive(Debug, clap::Args)]
pub(crate) struct UpArgs {
    /// The cluster's folder. If it has a cluster already, that can only grow.
    #[arg(long, default_value = DIR_DEFAULT)]
    dir: PathBuf,
    /// How many workers. [default: 4]
    #[arg(long, value_name = "N")]
    workers: Option<usize>,
    /// How many store nodes. [default: 3]
    #[arg(long, value_name = "N")]
    stores: Option<usize>,
    /// Use PostgreSQL as the store: this many shards, each a primary and two standbys.
    #[arg(long, value_name = "SHARDS", conflicts_with = "stores")]
    postgres: Option<u8>,
    /// The first of two ports for each node, and that of worker-0's URL. [default: 7400]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// Use TLS and tokens, and keep the certificates and a first token in the folder.
    #[arg(long)]
    tls: bool,
    /// A flag for every worker, such as --worker-flag=--cache-mib=64.
    #[arg(long = "worker-flag", value_name = "FLAG", allow_hyphen_values = true)]
    worker_flags: Vec<String>,
    /// A flag for every store node.
    #[arg(long = "store-flag", value_name = "FLAG", allow_hyphen_values = true)]
    store_flags: Vec<String>,
}

pub(crate) async fn run(command: Command) -> Result<()> {
    match command {
        Command::Up(args) => up(args).await,
        Command::Down { dir } => {
            Cluster::open(&dir)?.down()?;
            eprintln!("stopped the cluster in {}", dir.display());
            Ok(())
        }
    }
}

async fn up(args: UpArgs) -> Result<()> {
    if Cluster::exists(&args.dir) {
        grow(&args).await?;
    }
    let spec = Spec {
        worker_flags: args.worker_flags,
        store_flags: args.store_flags,
        secured: args.tls,
        detached: true,
        ..Spec::new(
            std::env::current_exe()?,
            &args.dir,
            args.workers.unwrap_or(WORKERS_DEFAULT),
            args.stores.unwrap_or(STORES_DEFAULT),
            args.base_port.unwrap_or(BASE_PORT_DEFAULT),
        )
        .on_postgres(args.postgres)
    };
    let stop = stop_requested()?;
    let mut cluster = tokio::select! {
        cluster = Cluster::up(&spec) => cluster?,
        () = stop => bail!("interrupted; the nodes that this command started are stopped"),
    };
    let stores = cluster.with_role(Role::Store).map(|node| node.peer_address.to_string());
    let tls_dir = cluster.spec.secured.then(|| cluster.operator_dir());
    let access = Access { stores: stores.collect(), tls_dir };
    let joined = (0..).zip(cluster.with_role(Role::Store)).filter(|(_, node)| node.awaits_replicas);
    let joined = Vec::from_iter(joined.map(|(index, _)| index));
    if args.stores.is_some() && !joined.is_empty() {
        stores::rearrange(&access, &joined, &[]).await?;
        cluster.note_rearranged()?;
    }
    for node in cluster.nodes() {
        writeln!(io::stdout(), "{:<12} {}", node.name, node.url)?;
    }
    let dir = args.dir.display();
    eprintln!("The cluster is ready. Its logs are in {dir}/logs.");
    // With more than one, a client carries on when a worker is down.
    let urls = cluster.worker_urls();
    let url = urls[..urls.len().min(3)].join(",");
    if let Some(ca) = cluster.credentials().ca {
        eprintln!("Use it with: export LEASEFLOW_URL={url} LEASEFLOW_CA={} \\", ca.display());
        eprintln!("    LEASEFLOW_TOKEN=$(cat {})", cluster.token_file().display());
    } else if !urls.is_empty() && cluster.spec.base_port != BASE_PORT_DEFAULT {
        eprintln!("Use it with: export LEASEFLOW_URL={url}");
    }
    eprintln!("Stop it with: leaseflow cluster down --dir {dir}");
    Ok(())
}

/// Does to a cluster that exists as much as can be done of what the flags ask.
async fn grow(args: &UpArgs) -> Result<()> {
    let (mut cluster, dir) = (Cluster::open(&args.dir)?, args.dir.display());
    if args.tls && !cluster.spec.secured {
        bail!("the cluster in {dir} was made without --tls; pass a new --dir");
    }
    check_replicas(&cluster, args)?;
    if !cluster.change_program(&std::env::current_exe()?)? {
        let running = cluster.spec.binary.display();
        eprintln!(
            "warning: the cluster in {dir} goes on with {running}; for this program, stop it first"
        );
    }
    cluster.grow(Role::Worker, args.workers.unwrap_or(0)).await?;
    cluster.grow(Role::Store, args.stores.unwrap_or(0)).await?;
    let (spec, shards) = (&cluster.spec, cluster.postgres_shards().count());
    let fits = args.workers.is_none_or(|count| count == cluster.with_role(Role::Worker).count())
        && args.stores.is_none_or(|count| count == cluster.with_role(Role::Store).count())
        && args.postgres.is_none_or(|count| shards == usize::from(count))
        && args.base_port.is_none_or(|port| port == spec.base_port)
        && spec.worker_flags.ends_with(&args.worker_flags)
        && spec.store_flags.ends_with(&args.store_flags);
    if !fits {
        eprintln!(
            "warning: the cluster in {dir} keeps its nodes, ports and flags; for others, pass a new --dir"
        );
    }
    Ok(())
}

/// A store keeps the number of replicas that it was created with, whatever nodes are added.
fn check_replicas(cluster: &Cluster, args: &UpArgs) -> Result<()> {
    let (spec, dir) = (&cluster.spec, args.dir.display());
    let is_chosen = spec.store_flags.iter().any(|flag| flag.starts_with("--replicas"));
    let has = cluster.with_role(Role::Store).count();
    let Some(wanted) = args.stores.filter(|wanted| *wanted > has) else { return Ok(()) };
    if is_chosen || spec.store_kind != StoreKind::BuiltIn {
        return Ok(());
    }
    let founders = spec.stores - spec.spare_stores;
    ensure!(
        founders >= STORES_DEFAULT || wanted < STORES_DEFAULT,
        "the cluster in {dir} was made with one replica, and with more store nodes it could still \
         lose none of them; back it up, and restore that into a new --dir"
    );
    if wanted == 5 {
        eprintln!("The store keeps its three replicas, so it can lose one node at a time.");
    }
    Ok(())
}
