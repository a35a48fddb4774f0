//! `leaseflow worker`: one worker, in the foreground. It keeps nothing on disk.

mod store;
mod waiting;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::Result;
use leaseflow_cluster::ProcessLock;
use leaseflow_store::ClusterId;
use leaseflow_worker::{Config, Worker};

use crate::process::stop_requested;

#[derive(Debug, clap::Args)]
#[command(args_override_self = true)]
pub(crate) struct Args {
    /// For people, such as worker-0.
    #[arg(long)]
    name: String,
    #[command(flatten)]
    store: store::Args,
    /// Where to serve clients.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    listen: SocketAddr,
    /// Where clients reach it, if not at --listen.
    #[arg(long, value_name = "URL")]
    advertise: Option<String>,
    /// Where to listen for other workers.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7401")]
    peer_listen: SocketAddr,
    /// Where other workers reach it, if not at --peer-listen.
    #[arg(long, value_name = "HOST:PORT")]
    peer_advertise: Option<String>,
    /// Threads that run workflows.
    #[arg(long, value_name = "N", default_value = "2")]
    threads: NonZeroUsize,
    /// Threads that serve clients' connections. [default: half of --threads]
    #[arg(long, value_name = "N")]
    intake_threads: Option<NonZeroUsize>,
    /// Memory for caching keys.
    #[arg(long, value_name = "MIB", default_value_t = 1024)]
    cache_mib: usize,
    /// How long it may go unheard before its keys are taken from it.
    #[arg(long, value_name = "MS", default_value_t = 2000, value_parser = clap::value_parser!(u32).range(100..))]
    lease_timeout_ms: u32,
    /// Write what workflows pass to console.log in the log.
    #[arg(long)]
    log_console: bool,
    /// A file to hold locked while running, by which this process can be found.
    #[arg(long, value_name = "FILE")]
    lock_file: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) node: crate::node::Args,
}

impl Args {
    fn into_config(self, cluster: ClusterId) -> Config {
        let mut config =
            Config::new(&self.name, &cluster.to_string(), self.listen, self.peer_listen);
        config.intake_threads =
            self.intake_threads.map_or(self.threads.get().div_ceil(2), usize::from);
        config.executors = self.threads.get();
        config.advertised_url = self.advertise;
        config.advertised_peer_address = self.peer_advertise;
        config.cache_bytes = self.cache_mib.saturating_mul(1 << 20);
        config.lease_timeout_ms = self.lease_timeout_ms;
        config.log_console = self.log_console;
        config.store_addresses = self.store.stores;
        config
    }
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let mut stop = pin!(stop_requested()?);
    let _lock = args.lock_file.as_deref().map(ProcessLock::acquire).transpose()?;
    let (transport, hosts) = args.node.protection(&[args.listen, args.peer_listen])?;
    let (store, cluster) = tokio::select! {
        opened = waiting::connect(&args.store, args.listen, &transport, hosts) => opened?,
        () = &mut stop => return Ok(()),
    };
    let name = args.name.clone();
    let worker =
        Worker::start(Config { transport, hosts, ..args.into_config(cluster) }, store).await?;
    tracing::info!("{name} is listening at {}", worker.url());
    stop.await;
    tracing::info!("stopping");
    worker.shutdown().await;
    Ok(())
}
