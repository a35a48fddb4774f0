//! Which store a worker uses: Leaseflow's own, or PostgreSQL.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use leaseflow_net::tls::Transport;
use leaseflow_postgres::{Durability, Error, PostgresStore, Rosters, defaults_from_environment};
use leaseflow_protocol::store::{Store, Unavailable};
use leaseflow_store::{Client, ClusterId};

/// One incarnation of a store, which has answered.
pub(super) enum Opened {
    BuiltIn(Client),
    Postgres(Arc<PostgresStore>, leaseflow_postgres::Config),
}

impl Opened {
    pub(super) fn store(&self, zone: &Option<String>) -> Arc<dyn Store> {
        match self {
            Self::BuiltIn(client) => Arc::new(client.clone().in_zone(zone.clone())),
            Self::Postgres(store, _) => store.clone(),
        }
    }

    pub(super) fn cluster(&self) -> ClusterId {
        match self {
            Self::BuiltIn(client) => client.cluster(),
            Self::Postgres(store, _) => ClusterId(store.cluster_id()),
        }
    }

    /// Ends if this program cannot go on with the store.
    pub(super) async fn halted(&self) -> Error {
        match self {
            Self::BuiltIn(_) => std::future::pending().await,
            Self::Postgres(store, _) => store.halted().await,
        }
    }

    /// The same cluster's store, as it is now. Tries once.
    pub(super) async fn successor(&self) -> Result<Self, Unavailable> {
        match self {
            Self::BuiltIn(client) => client.successor().await.map(Self::BuiltIn),
            Self::Postgres(store, config) => {
                // Or it would follow its URLs to a cluster that was created in this one's place.
                let cluster_id = Some(store.cluster_id());
                let predecessor = store.incarnation();
                let config =
                    leaseflow_postgres::Config { cluster_id, predecessor, ..config.clone() };
                let connected = PostgresStore::connect(&config).await;
                let store = connected.map_err(|error| Unavailable(error.to_string()))?;
                Ok(Self::Postgres(store.into(), config))
            }
        }
    }
}

#[derive(Debug, clap::Args)]
#[group(skip)]
pub(super) struct Args {
    /// The store nodes' peer addresses, separated by commas, in the order of their indexes.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required_unless_present = "urls")]
    stores: Vec<String>,
    /// Use PostgreSQL instead: postgres://user@host,host,host/database. Give it once
    /// for each shard, always in the same order. It takes libpq's parameters. PGPASSWORD
    /// gives a password, and PGSSLROOTCERT the authorities to trust.
    #[arg(long = "store", value_name = "URL", conflicts_with = "stores")]
    urls: Vec<String>,
    /// Make the tables of a new cluster in PostgreSQL, and exit. Do this once, with every
    /// shard's URL.
    #[arg(long, conflicts_with_all = ["stores", "drill"])]
    pub(super) create: bool,
    /// Use a PostgreSQL that lacks fsync or synchronous standbys. Its crash or
    /// failover may then lose acknowledged commits, and break every other promise.
    #[arg(long, conflicts_with = "stores")]
    accept_weaker_durability: bool,
    /// Count a PostgreSQL standby that its URL does not name, unchecked. A failover may then
    /// lose commits if a copy follows under that standby's name, or if it has fsync off.
    #[arg(long, conflicts_with = "stores")]
    trust_standby_names: bool,
    /// One of the names in synchronous_standby_names is the primary's own, though it is not
    /// its cluster_name. Needed only if a URL does not name all of its shard's servers.
    #[arg(long, conflicts_with = "stores")]
    primary_is_listed: bool,
    /// Use only PostgreSQL databases that are marked as copies for a drill, which other
    /// workers refuse.
    #[arg(long, conflicts_with = "stores")]
    pub(super) drill: bool,
    /// Go on with a PostgreSQL shard that was restored to other servers, and with the
    /// others as they are. The code is in the refusal, and works once.
    #[arg(long, value_name = "CODE", conflicts_with = "stores")]
    confirm_shards: Option<String>,
    /// Refuse to join any other cluster.
    #[arg(long, value_name = "HEX")]
    cluster_id: Option<ClusterId>,
    /// Kept from one try to the next.
    #[arg(skip)]
    rosters: Rosters,
}

impl Args {
    /// Tries once. Only the inner error may pass by itself.
    pub(super) async fn open(&self, transport: &Transport) -> Result<Result<Opened, Unavailable>> {
        if self.urls.is_empty() {
            self.open_built_in(transport).await
        } else {
            self.open_postgres(transport).await
        }
    }

    /// Tries once to make a new cluster in PostgreSQL. Only the inner error may pass by itself.
    pub(super) async fn create(
        &self,
        transport: &Transport,
    ) -> Result<Result<ClusterId, Unavailable>> {
        let created = PostgresStore::create(&self.postgres_config(transport)?).await;
        fail_if_refused(created.map(ClusterId))
    }

    /// What a worker that cannot reach the store tells its clients.
    pub(super) fn awaited(&self) -> String {
        if self.urls.is_empty() {
            format!("waiting for a store node at {}; start one", self.stores.join(" or "))
        } else {
            "waiting for PostgreSQL; the worker's log says why".to_owned()
        }
    }

    async fn open_built_in(&self, transport: &Transport) -> Result<Result<Opened, Unavailable>> {
        let store = match Client::connect_to(transport, &self.stores, self.cluster_id).await {
            Ok(store) => store,
            Err(unavailable) => return Ok(Err(unavailable)),
        };
        let cluster = store.cluster();
        ensure!(
            self.cluster_id.is_none_or(|expected| expected == cluster),
            "that store belongs to another cluster, {cluster}; check --stores and --cluster-id"
        );
        Ok(Ok(Opened::BuiltIn(store.bound_to_incarnation())))
    }

    fn postgres_config(&self, transport: &Transport) -> Result<leaseflow_postgres::Config> {
        let mut config = leaseflow_postgres::Config::new(self.urls.clone());
        config.defaults = defaults_from_environment()?;
        config.is_secured = transport.is_secured();
        config.is_primary_listed = self.primary_is_listed;
        config.trusts_standby_names = self.trust_standby_names;
        config.rosters = self.rosters.clone();
        config.is_drill = self.drill;
        config.cluster_id = self.cluster_id.map(|cluster| cluster.0);
        config.confirmation.clone_from(&self.confirm_shards);
        config.is_bound_to_incarnation = true;
        if self.accept_weaker_durability {
            config.durability = Durability::AsConfigured;
        }
        Ok(config)
    }

    async fn open_postgres(&self, transport: &Transport) -> Result<Result<Opened, Unavailable>> {
        let config = self.postgres_config(transport)?;
        fail_if_refused(PostgresStore::connect(&config).await.map(|store| {
            tracing::info!("PostgreSQL has cluster {}", ClusterId(store.cluster_id()));
            Opened::Postgres(store.into(), config)
        }))
    }
}

fn fail_if_refused<T>(outcome: Result<T, Error>) -> Result<Result<T, Unavailable>> {
    match outcome {
        Ok(value) => Ok(Ok(value)),
        Err(Error::Unavailable(reason)) => Ok(Err(Unavailable(reason))),
        Err(Error::Refused(reason)) => bail!(reason),
    }
}
