//! Servers that last as long as a test, and the requests that most tests make.

use std::sync::LazyLock;
use std::thread::available_parallelism;
use std::time::Duration;

use leaseflow_cluster::{Cluster, Guard, Node, Spec};
use leaseflow_contract::insist;
use leaseflow_harness::{Ports, Shard};
use leaseflow_postgres::{Config, Durability, Error, PostgresStore};
use leaseflow_protocol::store::{
    self, Claimed, JournalRequest, RecordRequest, Reply, Request, Sequence,
};
use leaseflow_protocol::{Key, Record, Tenure};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};
use tokio_postgres::{Client, NoTls};

pub(crate) const WAITING: &str = "from pg_stat_activity where wait_event = 'SyncRep'";
pub(crate) const PATIENCE: Duration = Duration::from_secs(120);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);

static TURNS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(available_parallelism().map_or(1, usize::from).div_ceil(4)));

pub(crate) struct Servers {
    pub cluster: Guard,
    _rest: (TempDir, Ports, SemaphorePermit<'static>),
}

impl Servers {
    pub(crate) async fn start() -> Self {
        Self::for_shards(1).await
    }

    pub(crate) async fn for_shards(count: u8) -> Self {
        let turn = TURNS.acquire().await.unwrap();
        let (dir, ports) =
            (TempDir::new().unwrap(), Ports::reserve(6 * usize::from(count)).unwrap());
        let mut spec = Spec::new("unused", dir.path(), 0, 0, ports.base()).on_postgres(Some(count));
        spec.store_flags = vec!["--shared_buffers=32MB".to_owned()];
        let cluster = Cluster::up(&spec).await.unwrap().down_on_drop();
        Self { cluster, _rest: (dir, ports, turn) }
    }

    pub(crate) fn shard(&self) -> Shard<'_> {
        Shard::all(&self.cluster).next().unwrap()
    }

    pub(crate) fn primary(&self) -> &Node {
        self.shard().primary().unwrap()
    }

    pub(crate) fn config(&self) -> Config {
        Config::new(vec![self.shard().url()])
    }

    pub(crate) async fn open(&self) -> PostgresStore {
        open(&self.config()).await.unwrap()
    }

    /// A store whose connections are open, so that what is tested is a call and not a login.
    pub(crate) async fn connected(&self, request: &Request) -> PostgresStore {
        self.connected_for(Durability::Majority, request).await
    }

    pub(crate) async fn connected_for(
        &self,
        durability: Durability,
        request: &Request,
    ) -> PostgresStore {
        let store = open(&Config { durability, ..self.config() }).await.unwrap();
        // Pools have up to four connections, which take turns.
        for _ in 0..4 {
            insist(&store, request.clone()).await;
        }
        store
    }

    /// A session of its own, in which `script` has begun a transaction.
    pub(crate) async fn in_transaction(&self, script: &str) -> Client {
        let (client, connection) =
            tokio_postgres::connect(&self.primary().url, NoTls).await.unwrap();
        tokio::spawn(connection);
        client.batch_execute(&format!("begin; {script}")).await.unwrap();
        client
    }

    /// Makes a database, and gives its URL.
    pub(crate) async fn database(&self, name: &str) -> String {
        self.primary().sql(&format!("create database {name}")).await.unwrap();
        format!("{}/{name}", self.shard().url().rsplit_once('/').unwrap().0)
    }

    /// Returns once new sessions have the setting.
    pub(crate) async fn set(&self, name: &str, value: &str) {
        set_at(self.primary(), name, value).await;
    }
}

/// Returns once new sessions of `server` have the setting.
pub(crate) async fn set_at(server: &Node, name: &str, value: &str) {
    server.sql(&format!("alter system set {name} = '{value}'")).await.unwrap();
    server.sql("select pg_reload_conf()").await.unwrap();
    until(server, &format!("select 1 where current_setting('{name}') = '{value}'")).await;
}

/// For URLs that need not name their standbys.
pub(crate) fn trusting_names(urls: Vec<String>) -> Config {
    Config { trusts_standby_names: true, ..Config::new(urls) }
}

/// Like [`connect`], after [`create`] if the databases have no tables.
pub(crate) async fn open(config: &Config) -> Result<PostgresStore, String> {
    match connect(config).await {
        Err(reason) if reason.contains("--create") => create(config).await?,
        connected => return connected,
    };
    connect(config).await
}

/// Tries as `worker --create` would, and gives the reason if it is refused.
pub(crate) async fn create(config: &Config) -> Result<u64, String> {
    until_answered(|| PostgresStore::create(config)).await
}

/// Tries as a worker would, and gives the reason if it is refused.
pub(crate) async fn connect(config: &Config) -> Result<PostgresStore, String> {
    until_answered(|| PostgresStore::connect(config)).await
}

async fn until_answered<T, Attempt: Future<Output = Result<T, Error>>>(
    attempt: impl Fn() -> Attempt,
) -> Result<T, String> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Ok(value) => return Ok(value),
            Err(Error::Refused(reason)) => return Err(reason),
            Err(Error::Unavailable(reason)) => assert!(Instant::now() < deadline, "{reason}"),
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub(crate) async fn open_two_shards() -> (PostgresStore, Servers) {
    let servers = Servers::start().await;
    let urls = vec![servers.shard().url(), servers.database("second").await];
    (open(&Config::new(urls)).await.unwrap(), servers)
}

/// Repeats `query` until it returns a value.
pub(crate) async fn until(server: &Node, query: &str) {
    let deadline = Instant::now() + PATIENCE;
    while server.sql(query).await.unwrap().is_none() {
        assert!(Instant::now() < deadline, "nothing came of: {query}");
        sleep(POLL_INTERVAL).await;
    }
}

pub(crate) fn keys(count: usize) -> Vec<Key> {
    (0..count).map(|number| Key::user(&number.to_string())).collect()
}

pub(crate) fn in_reply(reply: Reply) -> Vec<Record> {
    let record = |told| match told {
        Claimed::Record(record) => record,
        hint => panic!("every claim here is durable, but one gave {hint:?}"),
    };
    match reply {
        Reply::Records(records) => records,
        Reply::Claimed(told) => told.into_iter().map(record).collect(),
        other => panic!("{other:?}"),
    }
}

pub(crate) fn append(sequence: u64) -> Request {
    let (sequence, entry) = (Sequence(sequence), "entry".into());
    Request::Journal(Tenure(1), JournalRequest::Append { sequence, entry })
}

pub(crate) fn claim(tenure: u32, keys: &[Key]) -> Request {
    records(RecordRequest::claim(Tenure(tenure), keys.into(), Vec::new()))
}

pub(crate) fn records(request: RecordRequest) -> Request {
    Request::Records(store::Shard(0), request)
}
