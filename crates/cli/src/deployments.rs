//! `leaseflow deployments` and `leaseflow rollback`: what has been served, and going back to it.

use std::io::{self, Write};

use anyhow::Result;

use crate::deploy::announce;
use crate::remote::Remote;
use crate::terminal::time;

#[derive(Debug, clap::Args)]
pub(crate) struct RollbackArgs {
    /// The deployment to go back to, as `leaseflow deployments` lists it.
    number: u64,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn list(remote: Remote) -> Result<()> {
    let listed = remote.connect().await?.deployments().await?;
    let mut out = io::stdout();
    writeln!(out, "NUMBER  DEPLOYED              DIGEST            CODE")?;
    for (index, deployment) in listed.deployments.iter().enumerate() {
        let deployed = time(deployment.deployed_unix_ms);
        let code = match (index, deployment.has_code) {
            (0, _) => "current",
            (_, true) => "kept",
            (_, false) => "gone",
        };
        writeln!(out, "{:<6}  {deployed}  {}  {code}", deployment.id.0, deployment.digest)?;
    }
    Ok(())
}

pub(crate) async fn roll_back(args: RollbackArgs) -> Result<()> {
    announce(&args.remote.connect().await?.roll_back(args.number).await?)
}
