//! PostgreSQL: a primary and two standbys, with a commit waiting for either standby.

mod books;
mod order;
mod sessions;

use std::env;

use anyhow::Result;
use indicatif::ProgressBar;
use leaseflow_cluster::postgres::find_program;
use leaseflow_cluster::{Cluster, Guard, Node, Spec};
use leaseflow_harness::Ports;
use tempfile::TempDir;
use tokio_postgres::{Client, Config, NoTls};

use self::sessions::Sessions;
use super::REPLICAS;
use crate::args::{ClusterArgs, LoadArgs};
use crate::check::Audit;
use crate::choices::System;
use crate::floors::Floors;
use crate::job::{Names, Population};
use crate::meter::Meter;
use crate::postgres_tuning;
use crate::system::Setting;
use crate::system::Subject;

const SENDER_PER_SECOND: f64 = 8_000.0;

/// Under `serializable`, one scan of a small table would conflict with every write to it.
const SESSION_SETTINGS: &str =
    "-c plan_cache_mode=force_generic_plan -c enable_seqscan=off -c jit=off";

/// Dropping it stops the servers, and removes their folder.
pub(crate) struct Postgres {
    system: System,
    connections: usize,
    primary: Config,
    admin: Client,
    /// Before `folder`, so that the servers are gone before their files are.
    cluster: Guard,
    _ports: Ports,
    folder: TempDir,
}

pub(super) fn check_installed() -> Result<()> {
    find_program("initdb").map(drop)
}

impl Postgres {
    pub(crate) async fn start(args: &ClusterArgs, system: System) -> Result<Self> {
        let (folder, ports) = (args.new_folder()?, Ports::reserve(Spec::port_count(0, REPLICAS))?);
        eprintln!("starting {REPLICAS} PostgreSQL servers in {}", folder.path().display());
        let spec = Spec::new(env::current_exe()?, folder.path(), 0, REPLICAS, ports.base());
        let store_flags = postgres_tuning::server_flags(1, &args.store_flags);
        let cluster = Cluster::up(&Spec { store_flags, ..spec.on_postgres(Some(1)) }).await?;
        let cluster = cluster.down_on_drop();
        let primary: Config = cluster.nodes()[0].url.parse()?;
        let (admin, connection) = primary.connect(NoTls).await?;
        tokio::spawn(connection);
        let connections = args.postgres_connections(system);
        Ok(Self { system, connections, primary, admin, cluster, _ports: ports, folder })
    }
}

impl Subject for Postgres {
    type Gateway = Sessions;

    fn entries(&self) -> usize {
        super::entry_count()
    }

    fn setting(&self, _: &LoadArgs, accounts: u64) -> Setting {
        super::setting(self.system, accounts)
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
        args: &LoadArgs,
        progress: &ProgressBar,
    ) -> Result<()> {
        postgres_tuning::make_spare_log_files(&self.cluster, args).await?;
        self.admin.batch_execute(include_str!("tables.sql")).await?;
        self.admin.batch_execute(include_str!("settle.sql")).await?;
        books::open_accounts(&self.admin, names, population, progress).await?;
        self.admin.batch_execute("vacuum (freeze, analyze)").await?;
        postgres_tuning::come_to_rest(&self.cluster).await
    }

    fn sender_per_second(&self, _: &LoadArgs, _: f64) -> f64 {
        SENDER_PER_SECOND
    }

    fn connector(
        &self,
        names: Names,
        _: &LoadArgs,
        senders: usize,
    ) -> impl Fn() -> Result<Sessions> + Clone + Send + 'static {
        let level = match self.system {
            System::PostgresSerializable => "serializable",
            _ => r"read\ committed",
        };
        let mut config = self.primary.clone();
        config.options(format!("{SESSION_SETTINGS} -c default_transaction_isolation={level}"));
        let count = self.connections.div_ceil(senders);
        let open = match self.system {
            System::PostgresPipelined => Sessions::pipelined,
            _ => Sessions::pooled,
        };
        move || open(config.clone(), count, names)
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
