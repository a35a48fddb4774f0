//! `leaseflow go-on-without`: an operator's word that a store node's data is gone for good.

use anyhow::{Result, ensure};
use leaseflow_store::NodeIndex;

use crate::stores::Access;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The index of the store node that `status` says is awaited.
    index: NodeIndex,
    #[command(flatten)]
    access: Access,
    /// Confirm that acknowledged writes which only that node has will be lost.
    #[arg(long, required = true)]
    accept_data_loss: bool,
}

pub(crate) async fn run(Args { index, access, .. }: Args) -> Result<()> {
    let store = access.connect().await?;
    let is_awaited = |status: leaseflow_store::NodeStatus| status.awaiting().contains(&index);
    ensure!(
        store.status().await.into_values().flatten().any(is_awaited),
        "no replica is waiting for store node {index}, so nothing was changed"
    );
    for (told, reply) in store.go_on_without(index).await {
        if let Err(error) = reply
            && told != index
            && store.is_in_use(told)
        {
            eprintln!("warning: store node {told} was not told: {error}");
        }
    }
    eprintln!("going on without store node {index}; empty its folder before it starts again");
    Ok(())
}
