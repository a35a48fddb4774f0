//! A store to test, and a load that can be checked afterwards.

use std::collections::BTreeMap;
use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use futures::future::join_all;
use leaseflow_contract::{insist, journals, records};
use leaseflow_protocol::store::{JournalRequest, Reply, Request, Sequence, Unavailable};
use leaseflow_protocol::{Key, Space, Tenure, Value};
use leaseflow_store::{Client, ClusterId, GroupStatus, NodeConfig, NodeStatus};
use leaseflow_store_node::Node;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

/// Far longer than anything should take, even on a busy machine.
pub(crate) const PATIENCE: Duration = Duration::from_secs(90);
const JOURNALS: u32 = 3;

pub(crate) struct Cluster {
    pub configs: Vec<NodeConfig>,
    nodes: Vec<Option<Node>>,
    pub scratch: TempDir,
    _markers: TempDir,
}

impl Cluster {
    /// Neither created nor started.
    pub(crate) fn plan(count: u16, adjust: impl Fn(&mut NodeConfig)) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init().ok();
        let (scratch, cluster) = (tempfile::tempdir().unwrap(), ClusterId::random());
        let markers = tempfile::tempdir_in("/dev/shm").unwrap();
        let listens: Vec<_> = (0..count).map(|_| free_address()).collect();
        let peers: Vec<_> = listens.iter().map(SocketAddr::to_string).collect();
        let configure = |(index, listen)| {
            let directory = scratch.path().join(format!("store-{index}"));
            let mut config =
                NodeConfig::new(cluster, index, directory, peers.clone(), listen, free_address());
            (config.shape.journal_groups, config.shape.record_groups) = (2, 2);
            config.marker_directory = Some(markers.path().into());
            adjust(&mut config);
            config
        };
        let configs = (0..count).zip(listens).map(configure).collect();
        Self { configs, nodes: (0..count).map(|_| None).collect(), scratch, _markers: markers }
    }

    pub(crate) async fn up(count: u16, adjust: impl Fn(&mut NodeConfig)) -> Self {
        let mut cluster = Self::plan(count, adjust);
        cluster.configs.iter().for_each(|config| Node::create(config).unwrap());
        cluster.start(0..count.into()).await;
        cluster.ready().await;
        cluster
    }

    pub(crate) async fn start(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.nodes[index] = Some(Node::start(self.configs[index].clone()).await.unwrap());
        }
    }

    pub(crate) fn stop(&mut self, indexes: impl IntoIterator<Item = usize>) {
        indexes.into_iter().for_each(|index| self.nodes[index] = None);
    }

    pub(crate) fn directory(&self, index: usize) -> &Path {
        &self.configs[index].directory
    }

    pub(crate) fn wipe(&self, index: usize) {
        fs::remove_dir_all(self.directory(index)).unwrap();
    }

    /// As a restart of the whole machine would.
    pub(crate) fn lose_marker(&self, index: usize) {
        fs::remove_file(self.configs[index].marker_path().unwrap()).unwrap();
    }

    /// Restarts three nodes, two of them with nothing. They must wait for an operator's word.
    pub(crate) async fn go_on_from_the_disk_of(&mut self, survivor: usize) {
        let others = [(survivor + 1) % 3, (survivor + 2) % 3];
        self.stop(0..3);
        for node in others {
            self.wipe(node);
            self.lose_marker(node);
        }
        self.start(0..3).await;
        let is_lost = |group: &GroupStatus| {
            group.advice.as_ref().is_some_and(|advice| advice.contains("no disk has"))
        };
        let waits =
            |status: NodeStatus| status.knows_its_groups && status.groups.iter().all(is_lost);
        self.until(|| others.iter().all(|node| waits(self.status(*node)))).await;
        self.client().await.go_on_without(others[0] as u16).await;
    }

    pub(crate) fn status(&self, index: usize) -> NodeStatus {
        self.nodes[index].as_ref().expect("the node is running").status()
    }

    /// Waits until every node that is running is ready.
    pub(crate) async fn ready(&self) {
        self.until(|| self.nodes.iter().flatten().all(|node| node.status().is_ready())).await;
    }

    pub(crate) async fn until(&self, holds: impl Fn() -> bool) {
        let waiting = async {
            while !holds() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        if tokio::time::timeout(PATIENCE, waiting).await.is_err() {
            let statuses: Vec<_> = self.nodes.iter().flatten().map(Node::status).collect();
            panic!("gave up waiting: {statuses:#?}");
        }
    }

    pub(crate) async fn client(&self) -> Client {
        once_answered(|| Client::connect(&self.configs[0].peers)).await.unwrap()
    }

    pub(crate) async fn get(&self, index: usize, path: &str) -> (u16, String) {
        let url = format!("http://{}{path}", self.configs[index].http_listen);
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let response = client.get(url).send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    }
}

/// One try at connecting waits a second, and a node answers none until it has opened its disk.
pub(crate) async fn once_answered<F: Future<Output = Result<Client, Unavailable>>>(
    connect: impl Fn() -> F,
) -> Result<Client, Unavailable> {
    let began = Instant::now();
    loop {
        match connect().await {
            Err(Unavailable(why))
                if why.contains("no store node answered") && began.elapsed() < PATIENCE =>
            {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            answered => return answered,
        }
    }
}

/// Below the ephemeral ports, so that it stays free while its node is down, and on
/// a loopback address of this process's own where the system has more than one.
fn free_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(10_000);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let ip = if cfg!(target_os = "linux") { [127, high + 1, middle, low] } else { [127, 0, 0, 1] };
    loop {
        let address = SocketAddr::from((ip, NEXT_PORT.fetch_add(1, Ordering::Relaxed)));
        if TcpListener::bind(address).is_ok() {
            return address;
        }
    }
}

fn value(round: u64) -> Value {
    format!("{round:04}").repeat(1000).into()
}

/// Incompressible, so that it takes its whole length in the log.
fn entry(round: u64) -> Value {
    let mut random = SmallRng::seed_from_u64(round);
    Vec::from_iter((0..4000).map(|_| random.random::<u8>())).into()
}

fn key(round: u64) -> Key {
    Key::user(&round.to_string())
}

/// Each round appends to every journal and writes one record.
pub(crate) async fn write(client: &Client, rounds: Range<u64>) {
    for round in rounds {
        let sequence = Sequence(round + 1);
        let appends = (1..=JOURNALS).map(|tenure| {
            let append = JournalRequest::Append { sequence, entry: entry(round) };
            insist(client, Request::Journal(Tenure(tenure), append))
        });
        for reply in join_all(appends).await {
            assert_eq!(reply, Reply::Journal { end: sequence, sealed: false });
        }
        records::put(client, &key(round), value(round)).await;
    }
}

/// Checks that the store holds exactly the first `rounds` that were written.
pub(crate) async fn assert_holds(client: &Client, rounds: u64) {
    let entries: Vec<_> = (0..rounds).map(|round| (Sequence(round + 1), entry(round))).collect();
    for tenure in 1..=JOURNALS {
        let found = journals::read_all(client, Tenure(tenure)).await;
        assert!(found == entries, "a journal has {} entries, not {rounds}", found.len());
    }
    let values: BTreeMap<_, _> = (0..rounds).map(|round| (key(round), value(round))).collect();
    let found = records::scan_all(client, Space::User).await;
    assert!(found == values, "there are {} records, not {rounds}", found.len());
}

/// Files come and go meanwhile.
pub(crate) fn sorted_run_bytes(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| sorted_run_bytes(&entry.path())).sum(),
        Err(_) if path.extension().is_some_and(|ending| ending == "sst") => {
            fs::metadata(path).map_or(0, |file| file.len())
        }
        Err(_) => 0,
    }
}
