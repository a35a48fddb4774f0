//! `leaseflow issuers`: whose JWTs can be exchanged for tokens, and for which scopes.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Result, ensure};
use leaseflow_client::Scope;
use leaseflow_protocol::sign_on::Issuer;

use super::tokens::spelled;
use crate::output;
use crate::remote::Remote;
use crate::terminal::printable;

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Give these scopes to each JWT of an issuer that has this audience and these claims.
    Add {
        /// Its tokens are called NAME/SUBJECT.
        name: String,
        /// The issuer's URL, exactly as its JWTs have it in `iss`.
        #[arg(long, value_name = "URL")]
        issuer: String,
        /// What a JWT must have in `aud`. For `login`, it is the id of a public client there.
        #[arg(long)]
        audience: String,
        /// A claim that must be this text, or a list which has it. Repeat it to ask for several.
        #[arg(long = "claim", value_name = "NAME=VALUE", required = true, value_parser = parse_claim)]
        claims: Vec<(String, String)>,
        /// What it grants, as for `tokens create`.
        #[arg(long, value_delimiter = ',', required = true)]
        scopes: Vec<Scope>,
        /// Put each read and run of its tokens in the audit log.
        #[arg(long)]
        audit_reads: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// List the issuers.
    List(Remote),
    /// Remove an issuer, and revoke its tokens. Returns once no worker can act on them.
    Remove {
        /// The name that it was added with.
        name: String,
        #[command(flatten)]
        remote: Remote,
    },
}

fn parse_claim(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) =
        text.split_once('=').ok_or("a claim is NAME=VALUE, such as groups=support")?;
    Ok((name.to_owned(), value.to_owned()))
}

pub(crate) async fn run(command: Command) -> Result<()> {
    match command {
        Command::Add { name, issuer: url, audience, claims, scopes, audit_reads, remote } => {
            let (count, claims) = (claims.len(), BTreeMap::from_iter(claims));
            ensure!(
                claims.len() == count,
                "name each claim once; for either of two values, add two issuers"
            );
            let issuer = Issuer { name, url, audience, claims, scopes, audit_reads };
            remote.connect().await?.add_issuer(&issuer).await?;
            eprintln!("added {}", issuer.name);
        }
        Command::List(remote) => {
            for issuer in remote.connect().await?.issuers().await? {
                let Issuer { name, url, audience, claims, scopes, audit_reads } = issuer;
                let claims = Vec::from_iter(claims.iter().map(|(name, it)| format!("{name}={it}")));
                let (claims, scopes) = (claims.join(" "), spelled(&scopes, audit_reads));
                let line = format!("{name:<16} {url}  aud={audience} {claims}  {scopes}");
                writeln!(output::stdout()?, "{}", printable(&line))?;
            }
        }
        Command::Remove { name, remote } => {
            remote.connect().await?.remove_issuer(&name).await?;
            eprintln!("removed {name}; its tokens can do nothing more");
        }
    }
    Ok(())
}
