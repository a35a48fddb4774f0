//! `leaseflow get`: one strictly serializable read.

use std::io::{self, Write};

use anyhow::{Context, Result};

use crate::remote::Remote;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The key's name.
    key: String,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let value = args.remote.connect().await?.get(&args.key).await?;
    let value = value.with_context(|| format!("the key {:?} has no value", args.key))?;
    Ok(writeln!(io::stdout(), "{}", String::from_utf8_lossy(&value))?)
}
