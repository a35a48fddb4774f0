//! `leaseflow deploy`: compiles a module here, and has the cluster switch to it.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use leaseflow_client::{Client, DeployOptions, Deployed};
use leaseflow_runtime::{Bundle, compile};

use crate::remote::Remote;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// A TypeScript or JavaScript module that exports workflows.
    file: PathBuf,
    /// Go ahead even if it lacks workflows that are served now.
    #[arg(long)]
    allow_removing: bool,
    #[command(flatten)]
    note: Note,
    #[command(flatten)]
    remote: Remote,
}

/// What `leaseflow deployments` will say of it.
#[derive(Debug, Default, clap::Args)]
pub(crate) struct Note {
    /// Why.
    #[arg(long, short)]
    pub(crate) message: Option<String>,
    /// Who is deploying. [default: $USER]
    #[arg(long, value_name = "NAME", env = "LEASEFLOW_AUTHOR")]
    pub(crate) author: Option<String>,
}

impl Note {
    pub(crate) fn options(self, allow_removing: bool) -> DeployOptions {
        let author = self.author.or_else(|| std::env::var("USER").ok()).unwrap_or_default();
        DeployOptions { allow_removing, author, message: self.message.unwrap_or_default() }
    }
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let bundle = compile(&args.file)?;
    deploy(&args.remote.connect().await?, &bundle, &args.note.options(args.allow_removing)).await
}

/// Deploys `bundle`, and says what is served now.
pub(crate) async fn deploy(
    client: &Client,
    bundle: &Bundle,
    options: &DeployOptions,
) -> Result<()> {
    announce(&client.deploy_with(bundle.encode().to_vec(), options).await?)
}

pub(crate) fn announce(deployed: &Deployed) -> Result<()> {
    let (number, workflows) = (deployed.deployment.0, deployed.workflows.join(", "));
    Ok(writeln!(io::stdout(), "deployment {number} serves {workflows}")?)
}
