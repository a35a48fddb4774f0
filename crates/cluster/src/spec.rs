//! From a wish for a cluster to the command line of each node.
//!
//! Nodes are numbered workers first. With `n` nodes, node `i` serves HTTP on
//! `base_port + i` and hears from its peers on `base_port + n + i`. A command
//! has only absolute paths, and never asks for a new store to be created.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};

use crate::{Machine, Node, Role};

/// No cluster uses more ports than this.
const PORTS_MAX: usize = 2000;
const SHARED_MEMORY: &str = "/dev/shm";

/// A path over which one node connects to another.
#[derive(Clone, Copy, Debug)]
pub struct Link<'a> {
    /// Who connects. `None` is any other worker: a worker advertises one address to them all.
    pub from: Option<&'a str>,
    /// Who listens.
    pub to: &'a str,
    /// Where it really listens.
    pub address: SocketAddr,
}

/// Gives the address to dial for a link, such as that of a proxy in front of it.
pub type Router = Arc<dyn Fn(Link<'_>) -> SocketAddr + Send + Sync>;

/// The cluster to start. Where `dir` already has one, only `detached` counts.
#[derive(Clone)]
pub struct Spec {
    /// The `leaseflow` program.
    pub binary: PathBuf,
    /// The cluster's folder.
    pub dir: PathBuf,
    /// How many workers.
    pub workers: usize,
    /// How many store nodes.
    pub stores: usize,
    /// The first of [`Spec::port_count`] ports.
    pub base_port: u16,
    /// Added to each worker's command. They override the flags chosen here.
    pub worker_flags: Vec<String>,
    /// Added to each store node's command. They override the flags chosen here.
    pub store_flags: Vec<String>,
    /// Asked once for each link, before any node starts.
    pub router: Router,
    /// Whether nodes outlive the caller's terminal, and ignore its Ctrl-C.
    pub detached: bool,
}

/// What all of a cluster's commands have in common.
struct Site {
    binary: PathBuf,
    root: PathBuf,
    machine: Machine,
    cluster_id: String,
}

impl Spec {
    /// A cluster with direct links and no extra flags, in the caller's process group.
    pub fn new(
        binary: impl Into<PathBuf>,
        dir: impl Into<PathBuf>,
        workers: usize,
        stores: usize,
        base_port: u16,
    ) -> Self {
        Self {
            binary: binary.into(),
            dir: dir.into(),
            workers,
            stores,
            base_port,
            worker_flags: Vec::new(),
            store_flags: Vec::new(),
            router: Arc::new(|link| link.address),
            detached: false,
        }
    }

    /// How many ports a cluster of this size listens on.
    pub fn port_count(workers: usize, stores: usize) -> usize {
        workers.saturating_add(stores).saturating_mul(2)
    }

    /// Every node, none of them started.
    pub(crate) fn plan(&self) -> Result<Vec<Node>> {
        let port_count = Self::port_count(self.workers, self.stores);
        ensure!(self.workers > 0 && self.stores > 0, "a cluster needs a worker and a store node");
        ensure!(port_count <= PORTS_MAX, "one machine takes at most {} nodes", PORTS_MAX / 2);
        ensure!(
            self.base_port > 0 && usize::from(self.base_port) + port_count <= 1 << 16,
            "{port_count} ports do not fit from port {}; pass another --base-port",
            self.base_port
        );
        let site = Site {
            binary: path::absolute(&self.binary)?,
            root: path::absolute(&self.dir)?,
            machine: Machine::detect(),
            cluster_id: format!("{:016x}", rand::random::<u64>()),
        };
        let workers = (0..self.workers).map(|index| (Role::Worker, index));
        let stores = (0..self.stores).map(|index| (Role::Store, index));
        let plan_node = |(role, index)| self.plan_node(role, index, &site);
        Ok(workers.chain(stores).map(plan_node).collect())
    }

    fn plan_node(&self, role: Role, index: usize, site: &Site) -> Node {
        let Site { binary, root, machine, cluster_id } = site;
        let name = format!("{role}-{index}");
        let dir = root.join(&name);
        let lock = root.join("locks").join(format!("{name}.lock"));
        let marker_dir = (role == Role::Store && Path::new(SHARED_MEMORY).is_dir())
            .then(|| Path::new(SHARED_MEMORY).join(format!("leaseflow-{cluster_id}-{name}")));
        let (http, peer) = self.addresses(role, index);
        let (share, extra_flags) = match role {
            Role::Worker => (machine.worker_share(self.workers), &self.worker_flags),
            Role::Store => (machine.store_share(self.stores), &self.store_flags),
        };

        let mut command = vec![binary.display().to_string(), role.to_string()];
        let mut flag = |name: &str, value: &dyn ToString| {
            command.extend([name.to_owned(), value.to_string()]);
        };
        flag("--name", &name);
        flag("--cluster-id", cluster_id);
        flag("--listen", &http);
        flag("--peer-listen", &peer);
        flag("--stores", &self.store_addresses(&name));
        match role {
            Role::Worker => {
                let link = Link { from: None, to: &name, address: peer };
                flag("--peer-advertise", &(self.router)(link));
            }
            Role::Store => {
                flag("--index", &index);
                flag("--dir", &dir.display());
                // Whoever asks for five nodes expects to be able to lose two.
                if self.stores == 5 {
                    flag("--replicas", &5);
                }
                if let Some(marker_dir) = &marker_dir {
                    flag("--marker-dir", &marker_dir.display());
                }
            }
        }
        flag("--threads", &share.threads);
        flag("--cache-mib", &share.cache_mib);
        flag("--lock-file", &lock.display());
        command.extend_from_slice(extra_flags);

        let log = root.join("logs").join(format!("{name}.log"));
        let url = format!("http://{http}");
        Node {
            name,
            role,
            pid: 0,
            url,
            dir,
            command,
            http_address: http,
            peer_address: peer,
            log,
            lock,
            marker_dir,
        }
    }

    /// Where a node listens for HTTP, and for its peers.
    fn addresses(&self, role: Role, index: usize) -> (SocketAddr, SocketAddr) {
        let number = if role == Role::Worker { index } else { self.workers + index };
        let address = |offset: usize| (Ipv4Addr::LOCALHOST, self.base_port + offset as u16).into();
        (address(number), address(self.workers + self.stores + number))
    }

    /// The store nodes as the node `from` dials them.
    fn store_addresses(&self, from: &str) -> String {
        let dial = |index| {
            let to = format!("{}-{index}", Role::Store);
            let (_, address) = self.addresses(Role::Store, index);
            let link = Link { from: Some(from), to: &to, address };
            if from == to { address } else { (self.router)(link) }.to_string()
        };
        (0..self.stores).map(dial).collect::<Vec<_>>().join(",")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn three_hundred_workers_get_distinct_ports_within_the_range() {
        let nodes = Spec::new("leaseflow", "data", 300, 5, 7400).plan().unwrap();
        let ports: HashSet<u16> = nodes.iter().flat_map(Node::ports).collect();
        assert_eq!(ports.len(), Spec::port_count(300, 5));
        assert!(ports.iter().all(|port| (7400..9400).contains(port)));
        assert_eq!(nodes[0].url, "http://127.0.0.1:7400");
    }

    #[test]
    fn a_cluster_that_does_not_fit_is_refused() {
        assert!(Spec::new("leaseflow", "data", 1000, 3, 7400).plan().is_err());
        assert!(Spec::new("leaseflow", "data", 4, 3, 65_530).plan().is_err());
        assert!(Spec::new("leaseflow", "data", 0, 3, 7400).plan().is_err());
    }
}
