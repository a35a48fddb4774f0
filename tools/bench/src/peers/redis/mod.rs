//! Redis: a primary and two replicas, each syncing its log, with `WAIT` for either replica.
//!
//! That is as safe as Redis can be made, and it is weaker than the others: a
//! failover may choose the replica that lacks a ride which was acknowledged.

mod pipelines;
mod record;
mod servers;

use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use redis::aio::MultiplexedConnection;
use redis::{AsyncConnectionConfig, Client, RedisResult, Script};
use tempfile::TempDir;

use self::pipelines::Pipelines;
use self::servers::Servers;
pub(super) use self::servers::check_installed;
use super::REPLICAS;
use crate::args::{ClusterArgs, LoadArgs};
use crate::check::Audit;
use crate::choices::System;
use crate::floors::Floors;
use crate::job::{Names, Population};
use crate::meter::Meter;
use crate::system::Setting;
use crate::system::Subject;

const SCRIPT: &str = include_str!("settle.lua");
const SENDER_PER_SECOND: f64 = 12_000.0;
const BATCH_KEYS_MAX: usize = 10_000;
/// Only a server that hangs takes this long.
const PATIENCE: Duration = Duration::from_secs(120);

/// Dropping it stops the servers, and removes their folder.
pub(crate) struct Redis {
    admin: MultiplexedConnection,
    /// Before `folder`, so that the servers are gone before their files are.
    servers: Servers,
    folder: TempDir,
}

impl Redis {
    pub(crate) async fn start(args: &ClusterArgs) -> Result<Self> {
        let folder = args.new_folder()?;
        eprintln!("starting {REPLICAS} Redis servers in {}", folder.path().display());
        let servers = Servers::start(folder.path()).await?;
        let admin = connect(&servers.primary).await?;
        Ok(Self { admin, servers, folder })
    }

    async fn ask<T: redis::FromRedisValue>(&self, command: &redis::Cmd) -> Result<T> {
        Ok(command.query_async(&mut self.admin.clone()).await?)
    }
}

async fn connect(server: &Client) -> RedisResult<MultiplexedConnection> {
    let config = AsyncConnectionConfig::new();
    let config = config.set_connection_timeout(Some(PATIENCE)).set_response_timeout(Some(PATIENCE));
    server.get_multiplexed_async_connection_with_config(&config).await
}

impl Subject for Redis {
    type Gateway = Pipelines;

    fn entries(&self) -> usize {
        super::entry_count()
    }

    fn setting(&self, _: &LoadArgs, accounts: u64) -> Setting {
        super::setting(System::Redis, accounts)
    }

    async fn floors(&self) -> Result<Floors> {
        Floors::measure(self.folder.path(), async || self.ask::<()>(&redis::cmd("PING")).await)
            .await
    }

    fn meter(&self) -> Result<Meter> {
        Meter::of_servers(self.servers.pids())
    }

    async fn set_up(
        &self,
        names: Names,
        population: &Population,
        _: &LoadArgs,
        progress: &ProgressBar,
    ) -> Result<()> {
        self.ask::<()>(redis::cmd("SCRIPT").arg("LOAD").arg(SCRIPT)).await?;
        let pair = |account| (names.key(account), population.opening_cents(account));
        let mut batches = stream::iter(population.accounts().map(pair)).chunks(BATCH_KEYS_MAX);
        while let Some(batch) = batches.next().await {
            self.ask::<()>(redis::cmd("MSET").arg(&batch)).await?;
            progress.inc(batch.len() as u64);
        }
        self.servers.wait_for_replicas(PATIENCE).await
    }

    fn sender_per_second(&self, _: &LoadArgs, _: f64) -> f64 {
        SENDER_PER_SECOND
    }

    fn connector(
        &self,
        names: Names,
        _: &LoadArgs,
        _senders: usize,
    ) -> impl Fn() -> Result<Pipelines> + Clone + Send + 'static {
        let primary = self.servers.primary.clone();
        move || Ok(Pipelines::open(&primary, Script::new(SCRIPT).get_hash().into(), names))
    }

    /// A scan repeats keys only if their table shrinks, which this one never does.
    async fn read_books(
        &self,
        names: Names,
        audit: &mut Audit<'_>,
        progress: &ProgressBar,
    ) -> Result<()> {
        let mut cursor = 0_u64;
        loop {
            let keys: Vec<String>;
            (cursor, keys) =
                self.ask(redis::cmd("SCAN").arg(cursor).arg("COUNT").arg(BATCH_KEYS_MAX)).await?;
            if !keys.is_empty() {
                let values: Vec<String> = self.ask(redis::cmd("MGET").arg(&keys)).await?;
                for (key, value) in keys.iter().zip(&values) {
                    if enter(key, value, names, audit).is_none() {
                        audit.object(format!("no ride could have left {key} as {value:?}"));
                    }
                }
                progress.inc(keys.len() as u64);
            }
            if cursor == 0 {
                return Ok(());
            }
        }
    }
}

fn enter(key: &str, value: &str, names: Names, audit: &mut Audit<'_>) -> Option<()> {
    if let Some(account) = names.account(key) {
        audit.balance(account, value.parse().ok()?);
    } else if let (_, Some(receipt)) = record::parse(value, names)? {
        audit.receipt(names.ticket(record::id_of(key)?)?, &receipt);
    }
    Some(())
}
