//! `leaseflow export`: every user key, as lines that `import` reads.

use anyhow::{Context, Result};
use futures::TryStreamExt;
use tokio::io::{AsyncWriteExt, stdout};

use crate::remote::Remote;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    const INCOMPLETE: &str = "the export is incomplete";
    let mut chunks = args.remote.connect().await?.export().await?;
    let mut output = stdout();
    while let Some(chunk) = chunks.try_next().await? {
        output.write_all(&chunk).await.context(INCOMPLETE)?;
    }
    output.flush().await.context(INCOMPLETE)
}
