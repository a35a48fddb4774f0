//! The flags that workers and store nodes share.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, bail};
use leaseflow_cluster::{Cores, lock_until_exit};
use leaseflow_net::tls::Transport;
use leaseflow_protocol::version::{ClusterVersion, Versions};

#[derive(Debug, clap::Args)]
#[group(skip)]
pub(crate) struct Args {
    /// A TOML file of flags, such as `cache-mib = 512`. Variables and flags override it.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// This node's folder from `leaseflow certs`. Every connection then uses TLS, and
    /// every client needs a token.
    #[arg(long, value_name = "DIR")]
    tls_dir: Option<PathBuf>,
    /// Listen beyond loopback without --tls-dir. Whoever can reach it can then do anything.
    #[arg(long)]
    insecure: bool,
    /// Run only on these cores, such as 0,1,2. Three that it has to itself suit a busy worker.
    #[arg(long, value_name = "LIST", default_value = "", hide_default_value = true)]
    pub(crate) cores: Cores,
    /// A file to hold locked while running, by which this process can be found.
    #[arg(long, hide = true, value_name = "FILE")]
    lock_file: Option<PathBuf>,
    /// What to log, such as `debug` or `info,leaseflow_store=debug`.
    #[arg(long, value_name = "FILTER", value_parser = log_filter)]
    pub(crate) log: Option<String>,
    /// How to write each line of the log.
    #[arg(long, value_name = "FORMAT", default_value = "text", ignore_case = true)]
    pub(crate) log_format: LogFormat,
    /// Behave as the release whose newest cluster version was this. For testing upgrades.
    #[arg(long, hide = true, value_name = "N", value_parser = spoken_version)]
    pub(crate) newest_version: Option<ClusterVersion>,
}

fn spoken_version(text: &str) -> Result<ClusterVersion, String> {
    let version = text.parse().ok().map(ClusterVersion);
    let version = version.filter(|version| Versions::BUILT.contains(*version));
    version.ok_or_else(|| format!("this program has {}", Versions::BUILT))
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum LogFormat {
    /// For people.
    Text,
    /// One object a line, with `timestamp`, `level`, `target` and `message`.
    Json,
}

fn log_filter(text: &str) -> Result<String> {
    tracing_subscriber::EnvFilter::try_new(text)?;
    Ok(text.to_owned())
}

impl Args {
    pub(crate) fn lock(&self) -> Result<()> {
        self.lock_file.as_deref().map_or(Ok(()), lock_until_exit)
    }

    /// How a node that listens at `addresses` is to connect.
    pub(crate) fn transport(&self, addresses: &[SocketAddr]) -> Result<Transport> {
        match &self.tls_dir {
            Some(dir) => Ok(Transport::secured(dir)?),
            None => in_the_clear(addresses, self.insecure),
        }
    }
}

/// Fails if strangers could reach a node with no TLS, unless the operator means them to.
pub(crate) fn in_the_clear(addresses: &[SocketAddr], insecure: bool) -> Result<Transport> {
    if insecure {
        tracing::warn!("with --insecure, whoever can reach this node can read and change anything");
        return Ok(Transport::insecure());
    }
    match addresses.iter().find(|address| !address.ip().to_canonical().is_loopback()) {
        None => Ok(Transport::default()),
        Some(address) => bail!(
            "other machines could reach {address} with no TLS and no token; give a worker or \
             store node --tls-dir (see `leaseflow certs --help`), or accept that with --insecure"
        ),
    }
}
