//! What a failover tool does, step by step, so that faults can come between the steps.
//!
//! A commit is on one standby at least, and nobody knows which. So both are cut off
//! from the old primary first, which also keeps that from confirming anything more,
//! and only then are their logs compared.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use leaseflow_cluster::postgres::{self, STANDBY_MARK, make_standby, source_setting};
use leaseflow_cluster::{Cluster, Node};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const STEP_TIMEOUT: Duration = Duration::from_secs(60);

/// True once a standby receives nothing, and has replayed all that it has.
const IS_DETACHED: &str = "select 1 from pg_stat_activity \
    where backend_type = 'startup' and wait_event = 'RecoveryRetrieveRetryInterval' \
    and current_setting('primary_conninfo') = '' and not exists (select from pg_stat_wal_receiver)";

/// The PostgreSQL servers of one shard.
#[derive(Clone, Copy, Debug)]
pub struct Shard<'a> {
    servers: &'a [Node],
}

impl<'a> Shard<'a> {
    /// Every shard of `cluster`, if its store is PostgreSQL.
    pub fn all(cluster: &'a Cluster) -> impl Iterator<Item = Self> {
        cluster.postgres_shards().map(|servers| Self { servers })
    }

    /// Names every server, so it reaches whichever is the primary.
    pub fn url(&self) -> String {
        postgres::url(self.servers.iter().map(|server| server.peer_address))
    }

    /// The primary, running or not. Fails while a deposed one has not been rebuilt.
    pub fn primary(&self) -> Result<&'a Node> {
        let mut primaries = self.servers.iter().filter(|server| !is_standby(server));
        primaries.next().filter(|_| primaries.next().is_none()).context("no single primary")
    }

    /// The standbys, running or not.
    pub fn standbys(&self) -> impl Iterator<Item = &'a Node> + use<'a> {
        self.servers.iter().filter(|server| is_standby(server))
    }

    /// Returns once no standby follows the primary, which can then confirm no commit.
    pub async fn detach_standbys(&self) -> Result<()> {
        for standby in self.standbys() {
            set(standby, "primary_conninfo = ''").await?;
        }
        for standby in self.standbys() {
            let deadline = Instant::now() + STEP_TIMEOUT;
            while standby.sql(IS_DETACHED).await?.is_none() {
                ensure!(Instant::now() < deadline, "{} still follows its primary", standby.name);
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Promotes the most advanced standby, makes the other follow it, and returns it.
    pub async fn fail_over(&self) -> Result<&'a Node> {
        self.detach_standbys().await?;
        let mut positions = Vec::new();
        for standby in self.standbys() {
            let position = standby.sql("select pg_last_wal_replay_lsn() - '0/0'").await?;
            positions.push((position.unwrap_or_default().parse::<u64>()?, standby));
        }
        let best = positions.into_iter().max_by_key(|(position, _)| *position);
        let (_, primary) = best.context("there is no standby to promote")?;
        let promoted = primary.sql("select 1 where pg_promote()").await?;
        ensure!(promoted.is_some(), "{} was not promoted. {}", primary.name, primary.log_tail());
        for standby in self.standbys() {
            set(standby, &source_setting(primary)).await?;
        }
        Ok(primary)
    }

    /// Kills a deposed primary, whose log has diverged, and leaves it a new standby of `primary`.
    pub async fn rebuild(deposed: &Node, primary: &Node) -> Result<()> {
        deposed.kill()?;
        let dir = &deposed.dir;
        std::fs::remove_dir_all(dir).with_context(|| format!("cannot remove {}", dir.display()))?;
        let flags = ["--no-sync", "--checkpoint=fast", "--dbname", &primary.url, "--pgdata"];
        postgres::fill(dir, postgres::find_program("pg_basebackup")?, &flags).await?;
        make_standby(deposed, primary).await
    }
}

fn is_standby(server: &Node) -> bool {
    server.dir.join(STANDBY_MARK).exists()
}

async fn set(server: &Node, setting: &str) -> Result<()> {
    server.sql(&format!("alter system set {setting}")).await?;
    server.sql("select pg_reload_conf()").await.map(drop)
}
