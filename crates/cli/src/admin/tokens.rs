//! `leaseflow tokens`: who may do what on a secured cluster.

use std::io::Write;

use anyhow::Result;
use leaseflow_client::{Scope, TokenSpec};

use crate::output;
use crate::remote::Remote;

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Make a token, and print it this once. For the first, pass a node's --tls-dir.
    Create {
        /// For people, and to revoke it by.
        name: String,
        /// What it allows, separated by commas: monitor, read, run:WORKFLOW, run, consume:TOPIC,
        /// consume, deploy, backup, admin.
        #[arg(long, value_delimiter = ',', required = true)]
        scopes: Vec<Scope>,
        #[command(flatten)]
        remote: Remote,
    },
    /// List the names and scopes of the tokens that are good.
    List(Remote),
    /// End a token, on connections that are open too. Returns once no worker can act on it.
    Revoke {
        /// The name that it was made with.
        name: String,
        #[command(flatten)]
        remote: Remote,
    },
}

pub(crate) async fn run(command: Command) -> Result<()> {
    match command {
        Command::Create { name, scopes, remote } => {
            let mut out = output::stdout()?;
            let token = remote.connect().await?.create_token(&TokenSpec { name, scopes }).await?;
            writeln!(out, "{token}")?;
        }
        Command::List(remote) => {
            for TokenSpec { name, scopes } in remote.connect().await?.tokens().await? {
                let scopes: Vec<String> = scopes.into_iter().map(String::from).collect();
                writeln!(output::stdout()?, "{name:<24} {}", scopes.join(","))?;
            }
        }
        Command::Revoke { name, remote } => {
            remote.connect().await?.revoke_token(&name).await?;
            eprintln!("revoked {name}; it can do nothing more");
        }
    }
    Ok(())
}
