//! `leaseflow export`: every user key, or those with a prefix, as lines that `import` reads.

use anyhow::{Context, Result};
use futures::TryStreamExt;
use tokio::io::{AsyncWriteExt, stdout};

use crate::remote::Remote;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Only the keys that begin with this. It takes as long as an export of them all.
    #[arg(long)]
    prefix: Option<String>,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    const INCOMPLETE: &str = "the export is incomplete";
    let prefix = args.prefix.unwrap_or_default();
    let mut chunks = args.remote.connect().await?.export_prefix(&prefix).await?;
    let mut output = stdout();
    while let Some(chunk) = chunks.try_next().await? {
        output.write_all(&chunk).await.context(INCOMPLETE)?;
    }
    output.flush().await.context(INCOMPLETE)
}
