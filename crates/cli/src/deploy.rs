//! `leaseflow deploy`: compiles a module here, and has the cluster switch to it.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use leaseflow_client::{Client, Deployed};
use leaseflow_runtime::{Bundle, compile};

use crate::remote::Remote;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// A TypeScript or JavaScript module that exports workflows.
    file: PathBuf,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let bundle = compile(&args.file)?;
    deploy(&args.remote.connect().await?, &bundle).await
}

/// Deploys `bundle`, and says what is served now.
pub(crate) async fn deploy(client: &Client, bundle: &Bundle) -> Result<()> {
    announce(&client.deploy(bundle.encode().to_vec()).await?)
}

pub(crate) fn announce(deployed: &Deployed) -> Result<()> {
    let (number, workflows) = (deployed.deployment.0, deployed.workflows.join(", "));
    Ok(writeln!(io::stdout(), "deployment {number} serves {workflows}")?)
}
