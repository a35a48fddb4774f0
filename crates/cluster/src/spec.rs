//! From a wish for a cluster to the command line of each node.
//!
//! Nodes are numbered workers first. With `n` nodes, node `i` serves HTTP on
//! `base_port + i` and hears from its peers on `base_port + n + i`. One that is added later takes
//! the next two ports. A command has only absolute paths, and never asks for a new store to be created.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{Cores, Machine, Node, Role, StoreKind, postgres};

/// No cluster uses more ports than this.
const PORTS_MAX: usize = 2000;
const CACHE_MIB_MIN: usize = 16;
const SHARED_MEMORY: &str = "/dev/shm";

/// A path over which one node connects to another.
#[derive(Clone, Copy, Debug)]
pub struct Link<'a> {
    /// Who connects. `None` is any other worker: a worker advertises one address to them all.
    pub from: Option<&'a str>,
    /// Who listens.
    pub to: &'a str,
    /// The zone of whoever connects, if that is known to have one.
    pub from_zone: Option<usize>,
    /// That of whoever listens.
    pub to_zone: Option<usize>,
    /// Where it really listens.
    pub address: SocketAddr,
}

/// Gives the address to dial for a link, such as that of a proxy in front of it.
pub type Router = Arc<dyn Fn(Link<'_>) -> SocketAddr + Send + Sync>;

/// The cluster to start. Where `dir` already has one, only `detached` counts.
#[derive(Clone, Serialize, Deserialize)]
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
    /// How many zones the nodes of each role are dealt among. With 0 they are in none.
    #[serde(default)]
    pub zones: usize,
    /// The first of [`Spec::port_count`] ports.
    pub base_port: u16,
    /// Added to each worker's command. They override the flags chosen here.
    pub worker_flags: Vec<String>,
    /// Added to each store node's command. They override the flags chosen here.
    pub store_flags: Vec<String>,
    /// Whether nodes use TLS, and clients need tokens. PostgreSQL stays in the clear.
    pub secured: bool,
    /// Asked once for each link, before any node starts.
    #[serde(skip, default = "direct")]
    pub router: Router,
    /// Whether nodes outlive the caller. If not, they are killed when it ends.
    pub detached: bool,
    /// The id of a store whose folders are in `dir` already, if one is not to be created.
    pub existing_store: Option<String>,
    /// Tells it from any other cluster, even one whose store has the same id.
    pub nonce: String,
}

fn direct() -> Router {
    Arc::new(|link| link.address)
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
            zones: 0,
            base_port,
            worker_flags: Vec::new(),
            store_flags: Vec::new(),
            secured: false,
            router: direct(),
            detached: false,
            existing_store: None,
            nonce: format!("{:016x}", rand::random::<u64>()),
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
            StoreKind::BuiltIn if worker < Some(self.workers) => {
                Cores::choose(worker, self.workers, self.base_port.into())
            }
            _ => Cores::default(),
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
        let count = self.workers + self.stores;
        let port = |number: usize| self.base_port + number as u16;
        let stores: Vec<u16> = (self.workers..count).map(|number| port(count + number)).collect();
        let plan_node = |number: usize| {
            let ports = [port(number), port(count + number)];
            match number.checked_sub(self.workers) {
                None => self.plan_node(Role::Worker, number, ports, &stores),
                Some(index) => self.plan_node(Role::Store, index, ports, &stores),
            }
        };
        (0..count).map(plan_node).collect()
    }

    /// `ports` are for HTTP and for peers. `stores` has each store node's port for peers.
    pub(crate) fn plan_node(
        &self,
        role: Role,
        index: usize,
        ports: [u16; 2],
        stores: &[u16],
    ) -> Result<Node> {
        let (name, [http_address, peer_address]) = (format!("{role}-{index}"), ports.map(loopback));
        let scheme = if self.secured { "https" } else { "http" };
        let mut node = Node {
            role,
            store_kind: self.store_kind,
            zone: self.zone_of(index),
            awaits_replicas: false,
            pid: 0,
            url: format!("{scheme}://{http_address}"),
            dir: self.dir.join(&name),
            command: Vec::new(),
            http_address,
            peer_address,
            log: self.dir.join("logs").join(format!("{name}.log")),
            lock: self.dir.join("locks").join(format!("{name}.lock")),
            marker_dir: None,
            name,
        };
        if node.is_postgres() {
            node.url = postgres::url([peer_address]);
            node.command = self.postgres_command(&node)?;
        } else {
            let marker_dir = format!("leaseflow-{}-{}", self.nonce, node.name);
            node.marker_dir = (role == Role::Store && Path::new(SHARED_MEMORY).is_dir())
                .then(|| Path::new(SHARED_MEMORY).join(marker_dir));
            node.command = self.leaseflow_command(&node, index, stores);
        }
        let extra_flags = if role == Role::Worker { &self.worker_flags } else { &self.store_flags };
        node.command.extend_from_slice(extra_flags);
        Ok(node)
    }

    fn leaseflow_command(&self, node: &Node, index: usize, stores: &[u16]) -> Vec<String> {
        let Node { name, role, peer_address, .. } = node;
        let mut command = vec![self.binary.display().to_string(), role.to_string()];
        let mut flag = |name: &str, value: &dyn ToString| {
            command.extend([name.to_owned(), value.to_string()]);
        };
        flag("--name", name);
        flag("--listen", &node.http_address);
        flag("--peer-listen", peer_address);
        if self.secured {
            flag("--tls-dir", &crate::secrets::authority(&self.dir).node_dir(name).display());
        }
        if let Some(zone) = node.zone {
            flag("--zone", &format!("zone-{zone}"));
        }
        let stores = self.store_addresses(node, stores);
        match self.store_kind {
            StoreKind::BuiltIn => {
                let stores: Vec<_> = stores.iter().map(SocketAddr::to_string).collect();
                flag("--cluster-id", self.existing_store.as_ref().unwrap_or(&self.nonce));
                flag("--stores", &stores.join(","));
            }
            StoreKind::Postgres => {
                for servers in stores.chunks(postgres::SERVERS_PER_SHARD) {
                    flag("--store", &postgres::url(servers.iter().copied()));
                }
            }
        }
        match role {
            Role::Worker => {
                let (address, to_zone) = (*peer_address, node.zone);
                let link = Link { from: None, to: name, from_zone: None, to_zone, address };
                flag("--peer-advertise", &(self.router)(link));
            }
            Role::Store => {
                let founders = self.stores - self.spare_stores;
                flag("--founders", &founders);
                flag("--index", &index);
                flag("--dir", &node.dir.display());
                if self.zones > founders.div_ceil(3) {
                    flag("--journal-groups", &self.zones.min(founders));
                }
                // Whoever asks for five nodes expects to be able to lose two.
                if founders == 5 {
                    flag("--replicas", &5);
                }
                if let Some(marker_dir) = &node.marker_dir {
                    flag("--marker-dir", &marker_dir.display());
                }
            }
        }
        let (threads, cache_mib) = self.share(*role);
        flag("--threads", &threads);
        flag("--cache-mib", &cache_mib);
        let cores = self.cores((*role == Role::Worker).then_some(index));
        if cores != Cores::default() {
            flag("--cores", &cores);
        }
        flag("--lock-file", &node.lock.display());
        command
    }

    fn postgres_command(&self, node: &Node) -> Result<Vec<String>> {
        Ok(vec![
            postgres::find_program("postgres")?.display().to_string(),
            format!("-D{}", node.dir.display()),
            format!("--port={}", node.peer_address.port()),
            format!("--cluster_name={}", node.name),
            format!("--shared_buffers={}MB", self.share(Role::Store).1),
            // After a crash it would sync each of its files in turn: a minute, on a busy disk.
            "--recovery_init_sync_method=syncfs".to_owned(),
        ])
    }

    /// One node's threads, and the MiB for its cache, out of what this process's container allows.
    /// Caches together take less than half of memory. The rest is for the page cache, the nodes'
    /// other needs, and whatever puts load on the cluster.
    fn share(&self, role: Role) -> (usize, usize) {
        let machine = Machine::here();
        let (nodes, mib) = match role {
            Role::Worker => (self.workers, machine.memory_mib() / 4),
            Role::Store => (self.stores, machine.memory_mib() / 8),
        };
        (machine.threads_for_each(nodes), (mib / nodes).max(CACHE_MIB_MIN))
    }

    fn zone_of(&self, index: usize) -> Option<usize> {
        index.checked_rem(self.zones)
    }

    /// The store nodes as the node `from` dials them.
    fn store_addresses(&self, from: &Node, ports: &[u16]) -> Vec<SocketAddr> {
        let dial = |(index, port): (usize, &u16)| {
            let (to, address) = (format!("{}-{index}", Role::Store), loopback(*port));
            let (from_zone, to_zone) = (from.zone, self.zone_of(index));
            let link = Link { from: Some(&from.name), to: &to, from_zone, to_zone, address };
            if from.name == to { address } else { (self.router)(link) }
        };
        ports.iter().enumerate().map(dial).collect()
    }
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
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
