//! `leaseflow tokens`: who may do what on a secured cluster.

use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use leaseflow_client::{Scope, TokenSpec, unix_ms};

use crate::output;
use crate::remote::Remote;
use crate::terminal::{printable, time};

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Make a token, and print it this once. For the first, pass a node's --tls-dir.
    Create {
        /// For people, and to revoke it by.
        name: String,
        /// What it allows, separated by commas: monitor, read, read:PREFIX, run:WORKFLOW, run,
        /// consume:TOPIC, consume, deploy, backup, admin.
        #[arg(long, value_delimiter = ',', required = true)]
        scopes: Vec<Scope>,
        /// End it after this long, such as 8h [default: never]
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        expires: Option<Duration>,
        /// Put each of its reads and runs in the audit log.
        #[arg(long)]
        audit_reads: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// List the tokens that are good, each with its end, its maker and its scopes.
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
        Command::Create { name, scopes, expires, audit_reads, remote } => {
            let mut out = output::stdout()?;
            let client = remote.connect().await?;
            let life_ms = expires.map(|it| it.as_millis().try_into().unwrap_or(u64::MAX));
            let expires_unix_ms = life_ms.map(|life_ms| unix_ms().saturating_add(life_ms));
            let spec = TokenSpec { expires_unix_ms, audit_reads, ..TokenSpec::new(name, scopes) };
            let token = client.create_token(&spec).await?;
            writeln!(out, "{token}")?;
        }
        Command::List(remote) => {
            for token in remote.connect().await?.tokens().await? {
                let TokenSpec { name, scopes, expires_unix_ms, maker, audit_reads, .. } = token;
                let end = expires_unix_ms.map_or("never".to_owned(), |it| time(it).to_string());
                let (maker, scopes) =
                    (maker.as_deref().unwrap_or("-"), spelled(&scopes, audit_reads));
                let line = format!("{name:<24} ends {end:<20}  by {maker:<16} {scopes}");
                writeln!(output::stdout()?, "{}", printable(&line))?;
            }
        }
        Command::Revoke { name, remote } => {
            remote.connect().await?.revoke_token(&name).await?;
            eprintln!("revoked {name}; it can do nothing more");
        }
    }
    Ok(())
}

pub(super) fn spelled(scopes: &[Scope], audit_reads: bool) -> String {
    let scopes = Vec::from_iter(scopes.iter().map(Scope::to_string)).join(",");
    if audit_reads { format!("{scopes} (reads are audited)") } else { scopes }
}
