//! How PostgreSQL's servers are run, whether they do the job or are Leaseflow's store.
//!
//! Both get the same, so that a comparison is of what runs on them.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use leaseflow_cluster::{Cluster, Node};
use tokio::time::{sleep, timeout};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(600);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Checkpoints are rare, log files are reused rather than made anew, vacuum keeps up
/// with hot rows, and the errors that a retry expects are not logged.
const SERVER_FLAGS: [&str; 7] = [
    "--checkpoint_timeout=15min",
    "--max_wal_size=8GB",
    "--min_wal_size=8GB",
    "--wal_buffers=64MB",
    "--maintenance_work_mem=1GB",
    "--autovacuum_vacuum_cost_limit=2000",
    "--log_min_messages=log",
];

pub(crate) fn server_flags(overrides: &[String]) -> Vec<String> {
    SERVER_FLAGS.into_iter().map(String::from).chain(overrides.iter().cloned()).collect()
}

/// Otherwise the first rides would share the machine with replaying and saving the accounts.
pub(crate) async fn come_to_rest(cluster: &Cluster) -> Result<()> {
    let servers = || cluster.nodes().iter().filter(|node| node.is_postgres());
    // A standby can only save up to a checkpoint that it has replayed.
    for _ in 0..2 {
        try_join_all(servers().map(|server| server.sql("checkpoint"))).await?;
        let waiting = try_join_all(servers().map(wait_for_standbys));
        timeout(CATCH_UP_TIMEOUT, waiting).await.context("a standby stays behind")??;
    }
    Ok(())
}

async fn wait_for_standbys(server: &Node) -> Result<()> {
    let end = "select pg_current_wal_flush_lsn() where not pg_is_in_recovery()";
    let Some(end) = server.sql(end).await? else { return Ok(()) };
    let arrived = format!(
        "select count(*) from pg_stat_replication where replay_lsn >= '{end}' having count(*) = 2"
    );
    while server.sql(&arrived).await?.is_none() {
        sleep(CATCH_UP_POLL_INTERVAL).await;
    }
    Ok(())
}
