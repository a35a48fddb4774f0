//! `leaseflow worker`: one worker, in the foreground. It keeps nothing on disk.

mod store;
mod waiting;

use std::pin::pin;

use anyhow::{Result, bail};
use leaseflow_worker::{Config, Worker};

use crate::process::stop_requested;

#[derive(Debug, clap::Args)]
#[command(args_override_self = true)]
pub(crate) struct Args {
    #[command(flatten)]
    config: Config,
    #[command(flatten)]
    store: store::Args,
    #[command(flatten)]
    pub(crate) node: crate::node::Args,
}

pub(crate) async fn run(Args { mut config, store, node }: Args) -> Result<()> {
    let mut stop = pin!(stop_requested()?);
    node.lock()?;
    config.transport = node.transport(&[config.listen, config.peer_listen])?;
    if store.create {
        let cluster = tokio::select! {
            created = waiting::keep_trying(|| store.create(&config.transport)) => created?,
            () = &mut stop => bail!("stopped before the cluster was created; run this again"),
        };
        eprintln!(
            "created cluster {cluster}; start workers without --create, and with --cluster-id {cluster}"
        );
        return Ok(());
    }
    let mut opened = tokio::select! {
        opened = waiting::connect(&store, &config) => opened?,
        () = &mut stop => return Ok(()),
    };
    let (name, zone) = (config.name.clone(), config.zone.clone());
    let config =
        Config { cluster_id: opened.cluster().to_string(), is_drill: store.drill, ..config };
    let mut worker = Worker::start(config, opened.store(&zone)).await?;
    tracing::info!("{name} is listening at {}", worker.url());
    loop {
        opened = tokio::select! {
            successor = waiting::reconnect(&opened, &worker) => successor,
            reason = opened.halted() => return Err(reason.into()),
            () = &mut stop => break,
        };
        worker.start_afresh(opened.store(&zone))?;
    }
    tracing::info!("stopping");
    worker.shutdown().await;
    Ok(())
}
