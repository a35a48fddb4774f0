//! The faults of a store that is PostgreSQL, in which the nemesis is also the failover tool.
//!
//! Each strikes one shard, whose other servers are all running at the time.

use std::time::Duration;

use anyhow::{Context, Result};
use leaseflow_cluster::Node;
use leaseflow_harness::Shard;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use super::{CALM, Damage, Nemesis};

const CANCEL_WAITS: &str =
    "select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep'";
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const START_TIMEOUT: Duration = Duration::from_secs(100);

impl<'a> Nemesis<'a> {
    pub(super) async fn kill_standby(&mut self) -> Result<Damage<'a>> {
        let standby =
            self.any_shard()?.standbys().choose(&mut self.random).context("no standby")?;
        self.testbed.kill(&[standby]).await?;
        Ok(Damage::to(vec![standby], format!("kill the standby {}", standby.name)))
    }

    pub(super) async fn restart_primary(&mut self) -> Result<Damage<'a>> {
        let primary = self.any_shard()?.primary()?;
        self.testbed.kill(&[primary]).await?;
        self.testbed.revive(&[primary]).await?;
        Ok(Damage::to(vec![primary], format!("restart the primary {}", primary.name)))
    }

    /// One standby misses some commits first, so that it matters which is promoted.
    pub(super) async fn promote_standby(&mut self) -> Result<Damage<'a>> {
        let shard = self.any_shard()?;
        let primary = shard.primary()?;
        let laggard = shard.standbys().choose(&mut self.random).context("no standby")?;
        self.testbed.kill(&[laggard]).await?;
        self.await_service().await?;
        self.testbed.kill(&[primary]).await?;
        self.testbed.revive(&[laggard]).await?;
        let deadline = Instant::now() + START_TIMEOUT;
        while laggard.sql("select").await.is_err() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
        let story = format!("let {} lag, kill the primary {}", laggard.name, primary.name);
        replace(shard, primary, &story).await
    }

    /// The primary lives on, and shows commits that the promotion then discards.
    pub(super) async fn depose_primary(&mut self) -> Result<Damage<'a>> {
        let shard = self.any_shard()?;
        let primary = shard.primary()?;
        shard.detach_standbys().await?;
        let until = Instant::now() + CALM;
        while Instant::now() < until {
            primary.sql(CANCEL_WAITS).await?;
            sleep(POLL_INTERVAL).await;
        }
        let story = format!("cut the primary {} from its standbys, cancel its waits", primary.name);
        replace(shard, primary, &story).await
    }

    fn any_shard(&mut self) -> Result<Shard<'a>> {
        let shards = Shard::all(&self.testbed.cluster);
        shards.choose(&mut self.random).context("this fault needs --postgres")
    }
}

async fn replace<'a>(shard: Shard<'a>, primary: &'a Node, story: &str) -> Result<Damage<'a>> {
    let heir = shard.fail_over().await?;
    let damage = Damage::to(vec![primary], format!("{story}, promote {}", heir.name));
    Ok(Damage { failover: Some((primary, heir)), ..damage })
}
