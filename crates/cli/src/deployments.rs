//! `leaseflow deployments` and `leaseflow rollback`: what has been served, and going back to it.

use std::io::{self, Write};

use anyhow::Result;

use crate::deploy::{Note, announce};
use crate::remote::Remote;
use crate::terminal::{printable, time};

#[derive(Debug, clap::Args)]
pub(crate) struct RollbackArgs {
    /// The deployment to go back to, as `leaseflow deployments` lists it.
    number: u64,
    #[command(flatten)]
    note: Note,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn list(remote: Remote) -> Result<()> {
    let listed = remote.connect().await?.deployments().await?;
    let mut out = io::stdout();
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
    announce(&args.remote.connect().await?.roll_back(args.number, &args.note.options(true)).await?)
}
