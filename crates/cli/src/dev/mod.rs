//! `leaseflow dev`: a worker and a durable store in one process, following a module's edits.
//!
//! A save that does not compile or load is reported, and the last good one stays.

mod watch;

use std::future::pending;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use leaseflow_client::Client;
use leaseflow_store_node::Embedded;
use leaseflow_worker::{Config, Worker};

use self::watch::Watch;
use crate::admin::deploy::{Note, announce};
use crate::process::{bound_stopping, stop_requested};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// A module to deploy now, and again whenever it or one of its imports is saved.
    file: Option<PathBuf>,
    /// Where keys are kept between runs. Delete it to start afresh.
    #[arg(long, default_value = ".leaseflow/dev")]
    dir: PathBuf,
    /// Where to serve clients.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    listen: SocketAddr,
    /// Listen beyond loopback. Whoever can reach it can then do anything.
    #[arg(long)]
    insecure: bool,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let stop = stop_requested()?;
    bound_stopping()?;
    let transport = crate::node::in_the_clear(&[args.listen], args.insecure)?;
    let store = Embedded::open(&args.dir).await?;
    let cluster = store.client().cluster().to_string();
    let mut config = Config::new("dev", &cluster, args.listen, (Ipv4Addr::LOCALHOST, 0).into());
    // It has no peers. Giving one address in every run retires the last run's tenure at once.
    config.peer_advertise = Some("dev".to_owned());
    config.transport = transport;
    config.log_console = true;
    let worker = Worker::start(config, Arc::new(store.client().clone())).await?;
    let ended = tokio::select! {
        failed = serve(&worker, args) => failed,
        () = stop => Ok(()),
    };
    worker.shutdown().await;
    ended
}

/// Returns only if it fails.
async fn serve(worker: &Worker, args: Args) -> Result<()> {
    worker.ready().await;
    println!("Leaseflow is at {}, with its data in {}", worker.url(), args.dir.display());
    let Some(file) = args.file else { return pending().await };
    let client = Client::connect([worker.url()]).await?;
    // Workflows come and go as the file is edited.
    let options = Note::default().options(true);
    let mut watch = Watch::new(file);
    loop {
        let deployed = match watch.next().await {
            Ok(bundle) => {
                client.deploy(bundle.encode().to_vec(), &options).await.map_err(Into::into)
            }
            Err(error) => Err(anyhow::Error::from(error.clone())),
        };
        if let Err(error) = deployed.and_then(|deployed| announce(&deployed)) {
            eprintln!("error: {error:#}");
        }
    }
}
