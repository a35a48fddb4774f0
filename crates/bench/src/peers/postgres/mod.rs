//! PostgreSQL: a primary and two standbys, with a commit waiting for either standby.

mod books;
mod sessions;

use std::env;
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use leaseflow_cluster::{Cluster, Guard, Node, Ports, Spec, find_postgres_program};
use tempfile::TempDir;
use tokio_postgres::{Client, Config, NoTls};

use self::sessions::Sessions;
use super::REPLICAS;
use crate::args::{ClusterArgs, LoadArgs};
use crate::check::Audit;
use crate::job::{Names, Population};
use crate::report::Setting;
use crate::system::{Subject, System};
use crate::testbed::{Floors, Meter};

const SENDER_PER_SECOND: f64 = 10_000.0;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(600);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Checkpoints are rare, log files are reused rather than made anew, vacuum keeps up
/// with hot rows, and the errors that a retry expects are not logged.
const SERVER_SETTINGS: [&str; 7] = [
    "--checkpoint_timeout=15min",
    "--max_wal_size=8GB",
    "--min_wal_size=8GB",
    "--wal_buffers=64MB",
    "--maintenance_work_mem=1GB",
    "--autovacuum_vacuum_cost_limit=2000",
    "--log_min_messages=log",
];
/// Under `serializable`, one scan of a small table would conflict with every write to it.
const SESSION_SETTINGS: &str =
    "-c plan_cache_mode=force_generic_plan -c enable_seqscan=off -c jit=off";

#[derive(Clone, Copy)]
pub(crate) enum Isolation {
    Serializable,
    ReadCommitted,
}

/// Dropping it stops the servers, and removes their folder.
pub(crate) struct Postgres {
    isolation: Isolation,
    entries: usize,
    connections: usize,
    primary: Config,
    admin: Client,
    /// Before `folder`, so that the servers are gone before their files are.
    cluster: Guard,
    _ports: Ports,
    folder: TempDir,
}

pub(super) fn check_installed() -> Result<()> {
    find_postgres_program("initdb").map(drop)
}

impl Postgres {
    pub(crate) async fn start(args: &ClusterArgs, isolation: Isolation) -> Result<Self> {
        let (folder, ports) = (args.new_folder()?, Ports::reserve(Spec::port_count(0, REPLICAS))?);
        eprintln!("starting {REPLICAS} PostgreSQL servers in {}", folder.path().display());
        let spec = Spec::new(env::current_exe()?, folder.path(), 0, REPLICAS, ports.base());
        let store_flags = SERVER_SETTINGS.map(String::from).into();
        let cluster = Cluster::up(&Spec { store_flags, ..spec.on_postgres(Some(1)) }).await?;
        let cluster = cluster.down_on_drop();
        let primary: Config = cluster.nodes()[0].url.parse()?;
        let (admin, connection) = primary.connect(NoTls).await?;
        tokio::spawn(connection);
        let (entries, connections) = (args.worker_count(), args.postgres_connections());
        Ok(Self { isolation, entries, connections, primary, admin, cluster, _ports: ports, folder })
    }

    /// Otherwise the first rides would share the machine with replaying the load.
    async fn wait_for_standbys(&self) -> Result<()> {
        let behind =
            "select from pg_stat_replication where replay_lsn < pg_current_wal_flush_lsn()";
        let waiting = async {
            while !self.admin.query(behind, &[]).await?.is_empty() {
                tokio::time::sleep(CATCH_UP_POLL_INTERVAL).await;
            }
            let following = self.admin.query("select from pg_stat_replication", &[]).await?.len();
            anyhow::ensure!(following == REPLICAS - 1, "a standby has stopped; check the disk");
            Ok(())
        };
        tokio::time::timeout(CATCH_UP_TIMEOUT, waiting).await.context("a standby stays behind")?
    }
}

impl Subject for Postgres {
    type Gateway = Sessions;

    fn entries(&self) -> usize {
        self.entries
    }

    fn setting(&self, _: &LoadArgs, accounts: u64) -> Setting {
        let system = match self.isolation {
            Isolation::Serializable => System::PostgresSerializable,
            Isolation::ReadCommitted => System::PostgresReadCommitted,
        };
        super::setting(system, accounts)
    }

    async fn floors(&self) -> Result<Floors> {
        Floors::measure(self.folder.path(), async || Ok(self.admin.simple_query("").await?)).await
    }

    fn meter(&self) -> Result<Meter> {
        Meter::of_servers(self.cluster.nodes().iter().filter_map(Node::pid))
    }

    async fn set_up(
        &self,
        names: Names,
        population: &Population,
        _: &LoadArgs,
        progress: &ProgressBar,
    ) -> Result<()> {
        self.admin.batch_execute(include_str!("tables.sql")).await?;
        self.admin.batch_execute(include_str!("settle.sql")).await?;
        books::open_accounts(&self.admin, names, population, progress).await?;
        self.admin.batch_execute("vacuum (freeze, analyze)").await?;
        self.admin.batch_execute("checkpoint").await?;
        self.wait_for_standbys().await
    }

    fn sender_per_second(&self, _: &LoadArgs) -> f64 {
        SENDER_PER_SECOND
    }

    fn connector(
        &self,
        names: Names,
        _: &LoadArgs,
        senders: usize,
    ) -> impl Fn() -> Result<Sessions> + Clone + Send + 'static {
        let level = match self.isolation {
            Isolation::Serializable => "serializable",
            Isolation::ReadCommitted => r"read\ committed",
        };
        let mut config = self.primary.clone();
        config.options(format!("{SESSION_SETTINGS} -c default_transaction_isolation={level}"));
        let count = self.connections.div_ceil(senders);
        move || Sessions::open(config.clone(), count, names)
    }

    async fn read_books(
        &self,
        names: Names,
        audit: &mut Audit<'_>,
        progress: &ProgressBar,
    ) -> Result<()> {
        books::read(&self.admin, names, audit, progress).await
    }
}
