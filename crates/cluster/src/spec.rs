//! From a wish for a cluster to the command line of each node.
//!
//! Nodes are numbered workers first. With `n` nodes, node `i` serves HTTP on
//! `base_port + i` and hears from its peers on `base_port + n + i`. A command
//! has only absolute paths, and never asks for a new store to be created.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};

use crate::sizing::Machine;
use crate::{Cores, Node, Role, StoreKind, postgres};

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
    /// How many of those, the last, start with no replicas.
    pub spare_stores: usize,
    /// What they are.
    pub store_kind: StoreKind,
    /// The first of [`Spec::port_count`] ports.
    pub base_port: u16,
    /// Added to each worker's command. They override the flags chosen here.
    pub worker_flags: Vec<String>,
    /// Added to each store node's command. They override the flags chosen here.
    pub store_flags: Vec<String>,
    /// Whether nodes use TLS, and clients need tokens. PostgreSQL stays in the clear.
    pub secured: bool,
    /// Asked once for each link, before any node starts.
    pub router: Router,
    /// Whether nodes outlive the caller's terminal, and ignore its Ctrl-C.
    pub detached: bool,
    /// The data to start with, from [`Cluster::save_image`](crate::Cluster::save_image).
    pub image: Option<PathBuf>,
}

/// What all of a cluster's commands have in common.
struct Site {
    binary: PathBuf,
    root: PathBuf,
    machine: Machine,
    cluster_id: String,
    /// Its own, though clusters from one image share an id.
    nonce: String,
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
            spare_stores: 0,
            store_kind: StoreKind::BuiltIn,
            base_port,
            worker_flags: Vec::new(),
            store_flags: Vec::new(),
            secured: false,
            router: Arc::new(|link| link.address),
            detached: false,
            image: None,
        }
    }

    /// The same cluster, on so many shards of PostgreSQL if any are asked for.
    pub fn on_postgres(self, shards: Option<u8>) -> Self {
        let Some(shards) = shards else { return self };
        let stores = usize::from(shards) * postgres::SERVERS_PER_SHARD;
        Self { stores, store_kind: StoreKind::Postgres, ..self }
    }

    /// How many ports a cluster of this size listens on.
    pub fn port_count(workers: usize, stores: usize) -> usize {
        workers.saturating_add(stores).saturating_mul(2)
    }

    /// The cores for one of its workers, or with `None` for the store and for load on this machine.
    pub fn cores(&self, worker: Option<usize>) -> Cores {
        match self.store_kind {
            StoreKind::BuiltIn => Cores::choose(worker, self.workers, self.base_port.into()),
            StoreKind::Postgres => Cores::default(),
        }
    }

    /// Every node, none of them started.
    pub(crate) fn plan(&self) -> Result<Vec<Node>> {
        let port_count = Self::port_count(self.workers, self.stores);
        ensure!(self.stores > self.spare_stores, "a cluster needs a store node");
        // PostgreSQL is of use by itself, to test or to compare against.
        ensure!(
            self.workers > 0 || self.store_kind == StoreKind::Postgres,
            "a cluster needs a worker"
        );
        ensure!(port_count <= PORTS_MAX, "one machine takes at most {} nodes", PORTS_MAX / 2);
        ensure!(
            self.base_port > 0 && usize::from(self.base_port) + port_count <= 1 << 16,
            "{port_count} ports do not fit from port {}; pass another --base-port",
            self.base_port
        );
        let nonce = format!("{:016x}", rand::random::<u64>());
        let site = Site {
            binary: path::absolute(&self.binary)?,
            root: path::absolute(&self.dir)?,
            machine: Machine::detect(),
            cluster_id: self
                .image
                .as_deref()
                .map_or(Ok(nonce.clone()), crate::image::cluster_id)?,
            nonce,
        };
        let workers = (0..self.workers).map(|index| (Role::Worker, index));
        let stores = (0..self.stores).map(|index| (Role::Store, index));
        let plan_node = |(role, index)| self.plan_node(role, index, &site);
        workers.chain(stores).map(plan_node).collect()
    }

    fn plan_node(&self, role: Role, index: usize, site: &Site) -> Result<Node> {
        let name = format!("{role}-{index}");
        let (http_address, peer_address) = self.addresses(role, index);
        let scheme = if self.secured { "https" } else { "http" };
        let mut node = Node {
            role,
            store_kind: self.store_kind,
            pid: 0,
            url: format!("{scheme}://{http_address}"),
            dir: site.root.join(&name),
            command: Vec::new(),
            http_address,
            peer_address,
            log: site.root.join("logs").join(format!("{name}.log")),
            lock: site.root.join("locks").join(format!("{name}.lock")),
            marker_dir: None,
            name,
        };
        if node.is_postgres() {
            node.url = postgres::url([peer_address]);
            node.command = self.postgres_command(&node, site)?;
        } else {
            let marker_dir = format!("leaseflow-{}-{}", site.nonce, node.name);
            node.marker_dir = (role == Role::Store && Path::new(SHARED_MEMORY).is_dir())
                .then(|| Path::new(SHARED_MEMORY).join(marker_dir));
            node.command = self.leaseflow_command(&node, index, site);
        }
        let extra_flags = if role == Role::Worker { &self.worker_flags } else { &self.store_flags };
        node.command.extend_from_slice(extra_flags);
        Ok(node)
    }

    fn leaseflow_command(&self, node: &Node, index: usize, site: &Site) -> Vec<String> {
        let Node { name, role, peer_address, .. } = node;
        let mut command = vec![site.binary.display().to_string(), role.to_string()];
        let mut flag = |name: &str, value: &dyn ToString| {
            command.extend([name.to_owned(), value.to_string()]);
        };
        flag("--name", name);
        flag("--listen", &node.http_address);
        flag("--peer-listen", peer_address);
        if self.secured {
            flag("--tls-dir", &crate::secrets::authority(&site.root).node_dir(name).display());
        }
        let stores = self.store_addresses(name);
        match self.store_kind {
            StoreKind::BuiltIn => {
                let stores: Vec<_> = stores.iter().map(SocketAddr::to_string).collect();
                flag("--cluster-id", &site.cluster_id);
                flag("--stores", &stores.join(","));
            }
            StoreKind::Postgres => {
                for servers in stores.chunks(postgres::SERVERS_PER_SHARD) {
                    flag("--store", &postgres::url(servers.iter().copied()));
                }
            }
        }
        let share = match role {
            Role::Worker => {
                let link = Link { from: None, to: name, address: *peer_address };
                flag("--peer-advertise", &(self.router)(link));
                site.machine.worker_share(self.workers)
            }
            Role::Store => {
                let founders = self.stores - self.spare_stores;
                flag("--founders", &founders);
                flag("--index", &index);
                flag("--dir", &node.dir.display());
                // Whoever asks for five nodes expects to be able to lose two.
                if founders == 5 {
                    flag("--replicas", &5);
                }
                if let Some(marker_dir) = &node.marker_dir {
                    flag("--marker-dir", &marker_dir.display());
                }
                site.machine.store_share(self.stores)
            }
        };
        flag("--threads", &share.threads);
        flag("--cache-mib", &share.cache_mib);
        let cores = self.cores((*role == Role::Worker).then_some(index));
        if cores != Cores::default() {
            flag("--cores", &cores);
        }
        flag("--lock-file", &node.lock.display());
        command
    }

    fn postgres_command(&self, node: &Node, site: &Site) -> Result<Vec<String>> {
        Ok(vec![
            crate::find_postgres_program("postgres")?.display().to_string(),
            format!("-D{}", node.dir.display()),
            format!("--port={}", node.peer_address.port()),
            format!("--cluster_name={}", node.name),
            format!("--shared_buffers={}MB", site.machine.store_share(self.stores).cache_mib),
            // After a crash it would sync each of its files in turn: a minute, on a busy disk.
            "--recovery_init_sync_method=syncfs".to_owned(),
        ])
    }

    /// Where a node listens for HTTP, and for its peers.
    fn addresses(&self, role: Role, index: usize) -> (SocketAddr, SocketAddr) {
        let number = if role == Role::Worker { index } else { self.workers + index };
        let address = |offset: usize| (Ipv4Addr::LOCALHOST, self.base_port + offset as u16).into();
        (address(number), address(self.workers + self.stores + number))
    }

    /// The store nodes as the node `from` dials them.
    fn store_addresses(&self, from: &str) -> Vec<SocketAddr> {
        let dial = |index| {
            let to = format!("{}-{index}", Role::Store);
            let (_, address) = self.addresses(Role::Store, index);
            let link = Link { from: Some(from), to: &to, address };
            if from == to { address } else { (self.router)(link) }
        };
        (0..self.stores).map(dial).collect()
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
