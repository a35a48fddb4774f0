//! `leaseflow login`: a person signs in at an issuer, by the device flow, and gets a token.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use leaseflow_client::{Client, Code, Error};
use leaseflow_protocol::sign_on::{Exchanged, Polled, Prompt};
use tempfile::NamedTempFile;
use tokio::time::sleep;

use crate::output;
use crate::remote::Remote;
use crate::terminal::{printable, time};

#[derive(Debug, clap::Args)]
#[command(after_help = "It prints the token. With --token-file, it writes it there instead.")]
pub(crate) struct Args {
    /// The issuer's name [default: the first that lets people sign in]
    issuer: Option<String>,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(Args { issuer, remote }: Args) -> Result<()> {
    let client = Client::for_signing_in(&remote.urls, &remote.credentials)?;
    let client = client.with_timeout(remote.timeout());
    let Prompt { attempt, url, user_code, mut interval_ms } = client.sign_in(issuer).await?;
    eprintln!("open {} and confirm the code {}", printable(&url), printable(&user_code));
    // The issuer ends an attempt that has lasted too long.
    let Exchanged { token, name, expires_unix_ms } = loop {
        sleep(Duration::from_millis(interval_ms)).await;
        match client.poll_sign_in(&attempt).await {
            Ok(Polled { signed_in: Some(exchanged), .. }) => break exchanged,
            Ok(Polled { slow_down_ms, .. }) => interval_ms += slow_down_ms,
            Err(Error::Refused(problem)) if problem.code == Code::Overloaded => {}
            Err(error) => return Err(error.into()),
        }
    };
    match &remote.credentials.token_file {
        Some(file) => save(file.path(), &token)
            .with_context(|| format!("cannot write {}", file.path().display()))?,
        None => writeln!(output::stdout()?, "{token}")?,
    }
    eprintln!("signed in as {}, until {}", printable(&name), time(expires_unix_ms));
    Ok(())
}

/// Only its owner can read the file, and no reader finds it half written.
fn save(path: &Path, token: &str) -> Result<()> {
    let path = std::path::absolute(path)?;
    let mut file = NamedTempFile::new_in(path.parent().context("it is no file")?)?;
    writeln!(file, "{token}")?;
    file.persist(path)?;
    Ok(())
}
