//! `leaseflow deploy`, `deployments` and `rollback`: changing the code that a cluster serves.
//! A module is compiled here, so a worker never reads a source file.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use leaseflow_client::{DeployOptions, Deployed};
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::trial::{STOP_AFTER_DEFAULT, Trial, TrialOptions};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_runtime::compile;

use super::trial;
use crate::output;
use crate::remote::Remote;
use crate::terminal::{printable, time};

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// A TypeScript or JavaScript module that exports workflows.
    file: PathBuf,
    /// Give it only this share of the runs, beside the current code. Where it fails, that runs instead.
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(..=100))]
    trial: Option<u8>,
    /// In a trial, only compare it with the current code, and commit nothing that it does.
    #[arg(long, requires = "trial")]
    compare: bool,
    /// Stop the trial after this many failures. [default: 10]
    #[arg(long, value_name = "COUNT", requires = "trial")]
    stop_after: Option<u64>,
    #[command(flatten)]
    guards: Guards,
    #[command(flatten)]
    note: Note,
    #[command(flatten)]
    remote: Remote,
}

/// What a deploy or a rollback may undo.
#[derive(Debug, clap::Args)]
struct Guards {
    /// Go ahead even if it lacks workflows that are served now.
    #[arg(long)]
    allow_removing: bool,
    /// Go ahead only if this deployment is the current one, or with 0, if there is none.
    #[arg(long, value_name = "NUMBER")]
    replaces: Option<u64>,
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
        let message = self.message.unwrap_or_default();
        DeployOptions { allow_removing, was_accepted: false, author, message }
    }
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let bundle = compile(&args.file)?;
    let client = args.remote.connect().await?;
    // As the worker will store it, so that a deploy which is in doubt can know its own by the digest.
    let bundle = match client.view().await?.version >= ClusterVersion::MODULE_STATE {
        true => bundle.marked_as_new(),
        false => bundle.marked_for_version_26(),
    };
    let (code, options) = (bundle.encode().to_vec(), args.note.options(args.guards.allow_removing));
    let replaces = args.guards.replaces.map(DeploymentId);
    if let Some(percent) = args.trial {
        let DeployOptions { allow_removing, author, message, .. } = options;
        let (compare, stop_after) = (args.compare, args.stop_after);
        let options =
            TrialOptions { percent, compare, stop_after, allow_removing, author, message };
        let deployment = client.begin_trial(replaces, code, &options).await?.deployment;
        let stop_after = stop_after.unwrap_or(STOP_AFTER_DEFAULT);
        let trial = Trial { deployment, percent, compare, stop_after };
        return Ok(writeln!(io::stdout(), "{}", trial::summary(&trial))?);
    }
    announce(&match replaces {
        Some(current) => client.deploy_over(current, code, &options).await?,
        None => client.deploy(code, &options).await?,
    })
}

pub(crate) fn announce(deployed: &Deployed) -> Result<()> {
    let (number, workflows) = (deployed.deployment.0, deployed.workflows.join(", "));
    Ok(writeln!(io::stdout(), "deployment {number} serves {workflows}")?)
}

#[derive(Debug, clap::Args)]
pub(crate) struct RollbackArgs {
    /// The deployment to go back to, as `leaseflow deployments` lists it.
    number: u64,
    #[command(flatten)]
    guards: Guards,
    #[command(flatten)]
    note: Note,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn list(remote: Remote) -> Result<()> {
    let listed = remote.connect().await?.deployments().await?;
    let mut out = output::stdout()?;
    writeln!(out, "NUMBER  DEPLOYED              DIGEST            CODE     BY AND WHY")?;
    for (index, deployment) in listed.deployments.iter().enumerate() {
        let deployed = time(deployment.deployed_unix_ms);
        let code = match (index, deployment.has_code) {
            (0, _) => "current",
            (_, true) => "kept",
            (_, false) => "gone",
        };
        let (number, digest, note) = (deployment.id.0, &deployment.digest, &deployment.note);
        let author = if note.author.is_empty() { "somebody" } else { &note.author };
        let token =
            note.token.as_ref().map_or(String::new(), |name| format!(", with token {name}"));
        let colon = if note.message.is_empty() { "" } else { ": " };
        let note = printable(&format!("{author}{token}{colon}{}", note.message));
        writeln!(out, "{number:<6}  {deployed}  {digest}  {code:<7}  {note}")?;
    }
    Ok(())
}

pub(crate) async fn roll_back(args: RollbackArgs) -> Result<()> {
    let options = args.note.options(args.guards.allow_removing);
    let client = args.remote.connect().await?;
    announce(&match args.guards.replaces.map(DeploymentId) {
        Some(current) => client.roll_back_over(current, args.number, &options).await?,
        None => client.roll_back(args.number, &options).await?,
    })
}
