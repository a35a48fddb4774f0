//! What a node needs to be told, and why it may refuse to start.

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use leaseflow_net::tls::Transport;
use leaseflow_protocol::version::{ClusterVersion, Versions};

use crate::control::healing::state::HealingConfig;
use crate::net::directory::Directory;
use crate::shape::{ClusterId, Identity, NodeIndex, Shape, Tier};
use crate::storage::Census;

const SHARED_MEMORY: &str = "/dev/shm";
/// What a busy node takes besides its records: the ends of its logs, compactions' buffers, threads'
/// heaps, and what was freed a moment ago.
const OVERHEAD_MIB: usize = 256;
/// With fewer bits of filter for each key, many new keys cost reads of the generations' files.
pub(crate) const FILTER_BITS_MIN: usize = 9;
/// Filters grow by whole bits for each cell, and so do not use all their room.
const ADVISED_FILTER_BITS: usize = 12;
const BUFFER_BYTES_MIN: usize = 1 << 20;
const BUFFER_BYTES_MAX: usize = 128 << 20;

/// How to run one store node.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// For people, such as `store-0`.
    pub name: String,
    /// What it may fail together with. A group's replicas are moved to different zones.
    pub zone: Option<String>,
    /// Its data folder.
    pub directory: PathBuf,
    /// The cluster that it belongs to.
    pub cluster: ClusterId,
    /// How the store is divided.
    pub shape: Shape,
    /// Its own place in `peers`.
    pub index: NodeIndex,
    /// Peer addresses as this node should dial them: the initial nodes', its own, and all
    /// between. Other nodes dial its own, unless they were given another.
    pub peers: Vec<String>,
    /// Where it listens for other store nodes and for workers.
    pub peer_listen: SocketAddr,
    /// Where it serves `/healthz`, `/readyz`, `/metrics` and `/v1/status`.
    pub http_listen: SocketAddr,
    /// How it connects. With TLS, its metrics and its status also need a token.
    pub transport: Transport,
    /// Threads for the record groups. Journals, the logs and the tables have their own.
    pub threads: usize,
    /// Memory for the node. Of what is left for records, up to half gathers changes to them, and
    /// the rest caches them.
    pub cache_mib: usize,
    /// In place of the one that suits the number of clients. A longer one saves packets and CPU where
    /// the network is the limit, and adds half as much again to waits. See `journal/store-tail.md`.
    pub call_interval_ms: Option<u64>,
    /// How much of its log each group keeps. A replica that has missed more is
    /// sent a whole snapshot.
    pub log_retained_bytes: u64,
    /// With less than this free on its disk, it has writes refused. By default it is 1 GiB, or a
    /// quarter of a small disk, and more if its largest merge needs that.
    pub reserve_mib: Option<u64>,
    /// Where to keep the marker that proves the disk current after a restart. It
    /// must be memory-backed, so that it is never restored along with an old disk.
    /// With no marker, a starting node waits to hear from its peers.
    pub marker_directory: Option<PathBuf>,
    /// When the store changes itself.
    pub healing: HealingConfig,
    /// Each sync of its logs takes at least a time drawn from this. It only slows a node, and is for
    /// measuring as if on a slower disk: see `journal/zones.md`.
    pub sync_stretch: Option<RangeInclusive<Duration>>,
}

impl NodeConfig {
    /// Node `index` of `peers`, with the usual shape and sizes.
    pub fn new(
        cluster: ClusterId,
        index: NodeIndex,
        directory: PathBuf,
        peers: Vec<String>,
        peer_listen: SocketAddr,
        http_listen: SocketAddr,
    ) -> Self {
        Self {
            name: format!("store-{index}"),
            zone: None,
            directory,
            cluster,
            shape: Shape::for_nodes(u16::try_from(peers.len()).unwrap_or(u16::MAX)),
            index,
            peers,
            peer_listen,
            http_listen,
            transport: Transport::default(),
            sync_stretch: None,
            call_interval_ms: None,
            threads: 2,
            healing: HealingConfig::default(),
            cache_mib: 512,
            log_retained_bytes: 64 << 20,
            reserve_mib: None,
            marker_directory: is_in_memory(SHARED_MEMORY.as_ref())
                .unwrap_or(false)
                .then(|| SHARED_MEMORY.into()),
        }
    }

    /// Sets `cache_mib`, and keeps enough log that it is a full buffer that ends a checkpoint's
    /// share of it. The larger each sorted run is, the less often its rows are compacted.
    pub fn set_cache_mib(&mut self, cache_mib: usize) {
        self.cache_mib = cache_mib;
        self.log_retained_bytes = self.log_retained_bytes.max(2 * self.buffer_bytes_max() as u64);
    }

    /// The node's marker. Remove it when the cluster is deleted for good.
    pub fn marker_path(&self) -> Option<PathBuf> {
        let name = format!("leaseflow-{}-{}", self.cluster, self.index);
        Some(self.marker_directory.as_ref()?.join(name))
    }

    /// For the tables' blocks, filters and indexes.
    pub fn block_cache_bytes(&self) -> usize {
        self.bytes_for_reading() / 3
    }

    /// For the leaders' rows and filters.
    pub fn row_cache_bytes(&self) -> usize {
        self.bytes_for_reading() - self.block_cache_bytes()
    }

    /// The most of those two that the generations' filters and indexes may take.
    pub fn generations_bytes_max(&self) -> usize {
        self.bytes_for_reading() / 4 * 3
    }

    /// A `cache_mib` with room for these generations, if this one has too little.
    pub(crate) fn cache_mib_needed(&self, generations: Census) -> Option<usize> {
        let Census { keys, filter_bytes, index_bytes } = generations;
        let needed_bytes = keys * ADVISED_FILTER_BITS / 8 + index_bytes;
        let has_room = |&cache_mib: &usize| {
            Self { cache_mib, ..self.clone() }.generations_bytes_max() >= needed_bytes
        };
        let mut larger = (self.cache_mib / 64 + 1..).map(|steps| 64 * steps);
        (8 * filter_bytes < FILTER_BITS_MIN * keys).then(|| larger.find(has_room))?
    }

    /// A sixth is left for what the allocator adds to them.
    fn records_bytes(&self) -> usize {
        ((self.cache_mib - OVERHEAD_MIB.min(self.cache_mib / 2)) << 20) / 6 * 5
    }

    fn bytes_for_reading(&self) -> usize {
        let (all, groups) = (self.records_bytes(), self.shape.groups_per_node(Tier::Records));
        all - (all / 2).min(2 * self.buffer_bytes_max() * groups)
    }

    /// A group may have twice this: fresh and frozen.
    pub fn buffer_bytes_max(&self) -> usize {
        let share_bytes =
            self.records_bytes() / 2 / self.shape.groups_per_node(Tier::Records).max(1) / 2;
        share_bytes.clamp(BUFFER_BYTES_MIN, BUFFER_BYTES_MAX)
    }

    /// The way to the other nodes.
    pub fn peer_directory(&self) -> Directory {
        let network = Arc::new(self.transport.clone());
        let directory =
            Directory::new(network, self.cluster, self.shape, self.peers.clone().into());
        directory.detector.fix_call_interval(self.call_interval_ms);
        directory
    }

    pub fn identity(&self) -> Identity {
        Identity { cluster: self.cluster, shape: self.shape, index: self.index }
    }

    pub fn check(&self) -> Result<(), Error> {
        self.shape.check().map_err(Error::Config)?;
        let nodes = self.shape.nodes;
        if self.peers.len() < usize::from(nodes) {
            Err(Error::Config(format!("give the addresses of all {nodes} store nodes, in order")))
        } else if usize::from(self.index) >= self.peers.len() {
            Err(Error::Config(format!("a node's index must be below {}", self.peers.len())))
        } else if self.threads == 0 {
            Err(Error::Config("a store node needs at least one thread".into()))
        } else {
            Ok(())
        }
    }
}

/// Why a store node cannot be created or started.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The settings make no sense.
    #[error("{0}")]
    Config(String),
    /// One of its ports cannot be had.
    #[error(transparent)]
    Listen(io::Error),
    /// The data folder or the marker is held by another process.
    #[error("{} is locked by a store node that is running; stop that one first", .0.display())]
    Locked(PathBuf),
    /// A marker on a disk could be restored along with old data, and pass it for current.
    #[error(
        "{} is not in memory, so a reboot would not clear it; give --marker-dir a folder on \
         tmpfs, such as one in /dev/shm or /run",
        .0.display()
    )]
    MarkerOnDisk(PathBuf),
    /// Creating a node would overwrite one.
    #[error("{} already holds a store node; start it, or choose another folder", .0.display())]
    AlreadyCreated(PathBuf),
    /// The data folder was made for another node, cluster or shape.
    #[error(
        "{} belongs to {found}, but this is {expected}; check the folder and the flags",
        directory.display()
    )]
    Foreign {
        /// The data folder.
        directory: PathBuf,
        /// Whose it is.
        found: String,
        /// Who tried to use it.
        expected: String,
    },
    /// The data folder was written by a release that this one cannot follow.
    #[error("{path} is in format {1}, and {advice}", path = .0.display(), advice = advice_for_format(*.1))]
    Format(PathBuf, u32),
    /// The operating system refused something.
    #[error("cannot use {0}: {1}")]
    Io(String, io::Error),
    /// A store with one replica cannot serve, and has no peer to mend it.
    #[error("{0}")]
    Stuck(String),
}

fn advice_for_format(format: u32) -> String {
    let (first, newest) = (ClusterVersion::UNVERSIONED, Versions::own().newest);
    if format > newest.0 {
        format!(
            "this program reads none after {newest}; run the version that made it, or a later one"
        )
    } else {
        format!(
            "this program reads none before {first}; run the version that made it, take a backup, \
             and restore that into a new cluster"
        )
    }
}

impl Error {
    pub fn at(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Io(path.display().to_string(), error)
    }
}

/// `TMPFS_MAGIC` and `RAMFS_MAGIC`, from statfs(2).
const MEMORY_FILE_SYSTEMS: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// Whether a restart of the machine empties `directory`.
pub fn is_in_memory(directory: &Path) -> io::Result<bool> {
    Ok(MEMORY_FILE_SYSTEMS.contains(&(rustix::fs::statfs(directory)?.f_type as u32)))
}

#[test]
fn under_nine_bits_a_key_the_status_names_a_cache_that_has_room_for_the_filters() {
    let (anywhere, keys) = (SocketAddr::from(([127, 0, 0, 1], 0)), 80_000_000);
    let peers = vec![String::new(); 3];
    let mut config = NodeConfig::new(ClusterId(1), 0, PathBuf::new(), peers, anywhere, anywhere);
    let census =
        |bits: usize| Census { keys, filter_bytes: keys / 8 * bits, index_bytes: keys / 5 };
    assert_eq!([Census::default(), census(9)].map(|it| config.cache_mib_needed(it)), [None; 2]);
    let cache_mib_needed = config.cache_mib_needed(census(8));
    config.set_cache_mib(cache_mib_needed.unwrap());
    let bits = 8 * (config.generations_bytes_max() - keys / 5) / keys;
    assert!((12..14).contains(&bits), "{bits}");

    let identity = Identity { cluster: config.cluster, shape: config.shape, index: 0 };
    let status = crate::NodeStatus::new("store-0", None, identity);
    let statuses = [(0, Ok(crate::NodeStatus { cache_mib_needed, ..status }))].into();
    let advice = crate::health(&statuses, |_| None).remove(0).advice.concat();
    assert!(advice.contains(&format!("a cache-mib of {} or more", config.cache_mib)), "{advice}");
}
