//! What an operator decides about one worker. These are the flags of `leaseflow worker`.

use std::io;
use std::net::SocketAddr;
use std::num::ParseIntError;
use std::str::FromStr;

use clap::Parser;
use clap::builder::RangedU64ValueParser;
use leaseflow_net::tls::Transport;
use leaseflow_protocol::membership::Profile;

/// How to start a [`Worker`](crate::Worker). The defaults are small, since many may share a machine.
#[derive(Clone, Debug, Parser)]
pub struct Config {
    /// For people, such as worker-0.
    #[arg(long)]
    pub name: String,
    /// Where it runs, as store nodes there name it. It then commits through one of those.
    #[arg(long, value_name = "NAME")]
    pub zone: Option<String>,
    /// Where to serve clients.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7400")]
    pub listen: SocketAddr,
    /// Where clients reach it, if not at --listen.
    #[arg(long, value_name = "URL")]
    pub advertise: Option<String>,
    /// Where to listen for other workers.
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7401")]
    pub peer_listen: SocketAddr,
    /// Where other workers reach it, if not at --peer-listen.
    #[arg(long, value_name = "HOST:PORT")]
    pub peer_advertise: Option<String>,
    /// Threads that run workflows.
    #[arg(long = "threads", value_name = "N", default_value_t = 2, value_parser = threads())]
    pub executors: usize,
    /// Threads that serve clients' connections. [default: half of --threads, but 2 of 2]
    #[arg(long, hide = true, value_name = "N", value_parser = threads())]
    pub intake_threads: Option<usize>,
    /// Memory for caching keys.
    #[arg(long, value_name = "MIB", default_value_t = 1024)]
    pub cache_mib: usize,
    /// How long it may go unheard before its keys are taken from it.
    #[arg(long, value_name = "MS", default_value_t = 2000, value_parser = clap::value_parser!(u32).range(100..))]
    pub lease_timeout_ms: u32,
    /// Believe this machine's clock after a restart, though no worker on another machine is heard.
    #[arg(long)]
    pub trust_clock: bool,
    /// Write what workflows pass to console.log in the log.
    #[arg(long)]
    pub log_console: bool,
    /// Whether workflows' usual paths run as learned traces, and not in the interpreter.
    #[arg(long, value_enum, default_value_t)]
    pub traces: TraceMode,
    /// Runs a second from which a key that is only added to may be split among workers. With 0
    /// any hot one is, and with `never` none. [default: 5000, but never on PostgreSQL]
    #[arg(long, hide = true, value_name = "N")]
    pub split_rate: Option<SplitRate>,
    /// Log where the time went of requests that wait longer than this, up to ten a second.
    #[arg(long, value_name = "MS")]
    pub slow_ms: Option<u64>,
    /// Workers turn away peers that give another.
    #[arg(skip)]
    pub cluster_id: String,
    /// Whether its store is a copy for a drill, so that it must leave the archive alone.
    #[arg(skip)]
    pub is_drill: bool,
    /// What may wait to be uploaded to the archive, if not the engine's own bound. Tests lower it.
    #[arg(skip)]
    pub archive_bytes_max: Option<usize>,
    /// How it connects. With TLS, every client also needs a token.
    #[arg(skip)]
    pub transport: Transport,
}

/// What a worker does with learned traces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum TraceMode {
    /// Use them, and check one run in 1,024 against the interpreter.
    #[default]
    On,
    /// Make every run in the interpreter, and check its trace against that.
    Check,
    /// Learn none.
    Off,
}

/// The value of `--split-rate`, which is `None` for `never`.
#[derive(Clone, Copy, Debug)]
pub struct SplitRate(pub Option<u32>);

impl FromStr for SplitRate {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        (text != "never").then(|| text.parse()).transpose().map(Self)
    }
}

fn threads() -> RangedU64ValueParser<usize> {
    RangedU64ValueParser::new().range(1..)
}

impl Config {
    /// With no other flags. Port 0 takes any free port.
    pub fn new(name: &str, cluster_id: &str, listen: SocketAddr, peer_listen: SocketAddr) -> Self {
        let defaults = Self::parse_from(["worker", "--name", name]);
        Self { cluster_id: cluster_id.to_owned(), listen, peer_listen, ..defaults }
    }

    pub(crate) fn intake_threads(&self) -> usize {
        self.intake_threads.unwrap_or(self.executors.div_ceil(2).max(2).min(self.executors))
    }

    /// How the worker introduces itself, given the addresses that it has bound.
    pub(crate) fn profile(&self, http: SocketAddr, peer: SocketAddr) -> io::Result<Profile> {
        // Workers that gave one address would replace each other's tenures for ever.
        if peer.ip().is_unspecified() && self.peer_advertise.is_none() {
            let message = "other workers cannot dial a wildcard address; pass --peer-advertise";
            return Err(io::Error::other(message));
        }
        let scheme = self.transport.scheme();
        Ok(Profile {
            name: self.name.clone(),
            url: self.advertise.clone().unwrap_or_else(|| format!("{scheme}://{http}")),
            peer_address: self.peer_advertise.clone().unwrap_or_else(|| peer.to_string()),
            lease_timeout_ms: self.lease_timeout_ms,
            program: Default::default(),
            zone: self.zone.clone(),
        })
    }
}
