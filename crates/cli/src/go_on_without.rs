//! `leaseflow go-on-without`: an operator's word that a store node's data is gone for good.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use leaseflow_store::{Client, NodeIndex};
use leaseflow_tls::Transport;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The index of the store node that `status` says is awaited.
    index: NodeIndex,
    /// The store nodes' peer addresses, separated by commas. One is enough.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    stores: Vec<String>,
    /// Confirm that acknowledged writes which only that node has will be lost.
    #[arg(long, required = true)]
    accept_data_loss: bool,
    /// For a secured store, a node's folder from `leaseflow certs`. No token will do.
    #[arg(long, value_name = "DIR", env = "LEASEFLOW_TLS_DIR")]
    tls_dir: Option<PathBuf>,
}

pub(crate) async fn run(Args { index, stores, tls_dir, .. }: Args) -> Result<()> {
    let transport = tls_dir.as_deref().map(Transport::secured).transpose()?.unwrap_or_default();
    let store = Client::connect_over(&transport, &stores).await?;
    let is_awaited = |status: leaseflow_store::NodeStatus| status.awaiting().contains(&index);
    ensure!(
        store.status().await.into_iter().flatten().any(is_awaited),
        "no replica is waiting for store node {index}, so nothing was changed"
    );
    for (told, reply) in (0..).zip(store.go_on_without(index).await) {
        if let Err(error) = reply
            && told != index
        {
            eprintln!("warning: store node {told} was not told: {error}");
        }
    }
    eprintln!("going on without store node {index}; empty its folder before it starts again");
    Ok(())
}
