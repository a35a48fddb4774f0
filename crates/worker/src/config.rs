//! What an operator decides about one worker.

use std::net::SocketAddr;

use leaseflow_net::access::Hosts;
use leaseflow_net::tls::Transport;
use leaseflow_protocol::membership::Profile;

/// How to start a [`Worker`](crate::Worker).
#[derive(Clone, Debug)]
pub struct Config {
    /// For people, such as `worker-0`.
    pub name: String,
    /// Workers turn away peers that give another.
    pub cluster_id: String,
    /// Where to serve HTTP. Port 0 takes any free port.
    pub listen: SocketAddr,
    /// Where to listen for other workers. Port 0 takes any free port.
    pub peer_listen: SocketAddr,
    /// How it connects. With TLS, every client also needs a token.
    pub transport: Transport,
    /// The names by which clients may call it.
    pub hosts: Hosts,
    /// Where clients reach this worker, if not at `listen`.
    pub advertised_url: Option<String>,
    /// Where other workers reach this one, if not at `peer_listen`.
    pub advertised_peer_address: Option<String>,
    /// Threads that serve clients' connections, and call workflows' `keys`.
    pub intake_threads: usize,
    /// Threads that run workflows.
    pub executors: usize,
    /// How long the worker may go without renewing before it loses its keys.
    pub lease_timeout_ms: u32,
    /// The most that cached keys may take up.
    pub cache_bytes: usize,
    /// Whether workflows' `console.log` goes to the log, under the target `workflow`.
    pub log_console: bool,
    /// Where the store is. Only reported in the status, for tools to follow.
    pub store_addresses: Vec<String>,
}

impl Config {
    /// The defaults, which are small because many workers may share a machine.
    pub fn new(name: &str, cluster_id: &str, listen: SocketAddr, peer_listen: SocketAddr) -> Self {
        Self {
            name: name.to_owned(),
            cluster_id: cluster_id.to_owned(),
            listen,
            peer_listen,
            transport: Transport::default(),
            hosts: Hosts::Local,
            advertised_url: None,
            advertised_peer_address: None,
            intake_threads: 1,
            executors: 2,
            lease_timeout_ms: 2000,
            cache_bytes: 1 << 30,
            log_console: false,
            store_addresses: Vec::new(),
        }
    }

    pub(crate) fn check(&self) -> Result<(), &'static str> {
        if self.intake_threads == 0 || self.executors == 0 {
            return Err("a worker needs at least one intake thread and one executor");
        }
        // Workers that gave one address would replace each other's tenures for ever.
        if self.peer_listen.ip().is_unspecified() && self.advertised_peer_address.is_none() {
            return Err(
                "other workers cannot dial a wildcard address; advertise one that they can",
            );
        }
        Ok(())
    }

    /// How the worker introduces itself, given the addresses that it has bound.
    pub(crate) fn profile(&self, http: SocketAddr, peer: SocketAddr) -> Profile {
        let scheme = self.transport.scheme();
        Profile {
            name: self.name.clone(),
            url: self.advertised_url.clone().unwrap_or_else(|| format!("{scheme}://{http}")),
            peer_address: self.advertised_peer_address.clone().unwrap_or_else(|| peer.to_string()),
            lease_timeout_ms: self.lease_timeout_ms,
        }
    }
}
