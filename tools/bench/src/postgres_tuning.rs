//! How PostgreSQL's servers are run, whether they do the job or are Leaseflow's store.
//!
//! Both get the same, so that a comparison is of what runs on them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use leaseflow_cluster::{Cluster, Node};
use leaseflow_net::fan_out::all_or_first_error;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::args::{LoadArgs, core_count};

const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(600);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Of one copy of the log, over all shards.
const LOG_MIB_PER_CORE: u64 = 256;
const LOG_MIB_MAX: u64 = 8192;
const LOG_BYTES_PER_RIDE: u64 = 4096;
const LOG_FILE_MIB: u64 = 16;
/// A server that has just started is still some way before this one.
const FIRST_UNUSED_LOG_FILE: u64 = 4;

/// Commits share syncs, checkpoints are rare and their page images small, a new log file
/// does not stall commits while it is filled, vacuum keeps up with hot rows, and the errors
/// that a retry expects are not logged.
const SERVER_FLAGS: [&str; 9] = [
    "--commit_delay=200",
    "--wal_compression=lz4",
    "--checkpoint_timeout=15min",
    "--wal_init_zero=off",
    "--wal_keep_size=128MB",
    "--wal_buffers=64MB",
    "--maintenance_work_mem=1GB",
    "--autovacuum_vacuum_cost_limit=2000",
    "--log_min_messages=log",
];

pub(crate) fn server_flags(shards: usize, overrides: &[String]) -> Vec<String> {
    let sizes = ["min", "max"].map(|end| format!("--{end}_wal_size={}MB", log_mib(shards)));
    SERVER_FLAGS.map(String::from).into_iter().chain(sizes).chain(overrides.to_vec()).collect()
}

fn log_mib(shards: usize) -> u64 {
    (LOG_MIB_PER_CORE * core_count() as u64).min(LOG_MIB_MAX) / shards.max(1) as u64
}

/// Gives new servers the spare log files that they would have after an hour's work, as far
/// as this run could use them. Writing over a file takes a cheaper sync than extending one.
pub(crate) async fn make_spare_log_files(cluster: &Cluster, args: &LoadArgs) -> Result<()> {
    let seconds = args.seconds.map(|seconds| u64::from(seconds + args.warm_up));
    let rides = args.rate.zip(seconds).map(|(rate, seconds)| u64::from(rate) * seconds);
    let needed_mib = rides.map_or(u64::MAX, |rides| (rides * LOG_BYTES_PER_RIDE) >> 20);
    let count = needed_mib.min(log_mib(cluster.postgres_shards().count())) / LOG_FILE_MIB;
    let make = async |server: &Node| {
        let folder = server.dir.join("pg_wal");
        let made = spawn_blocking(move || make_log_files(&folder, count)).await?;
        made.with_context(|| format!("cannot write {}'s log files; check the disk", server.name))
    };
    all_or_first_error(servers(cluster).map(make)).await.map(drop)
}

fn make_log_files(folder: &Path, count: u64) -> io::Result<()> {
    let (owner, draft, zeros) = (fs::metadata(folder)?, folder.join("spare"), vec![0; 1 << 18]);
    for number in (FIRST_UNUSED_LOG_FILE..).take(count as usize) {
        let mut file = File::create(&draft)?;
        fchown(&file, Some(owner.uid()), Some(owner.gid()))?;
        (0..LOG_FILE_MIB << 2).try_for_each(|_| file.write_all(&zeros))?;
        file.sync_all()?;
        // The timeline, and the number in two parts. A link cannot replace a file in use.
        let name = format!("{:08X}{:08X}{:08X}", 1, number >> 8, number & 0xff);
        fs::hard_link(&draft, folder.join(name))?;
        fs::remove_file(&draft)?;
    }
    Ok(())
}

fn servers(cluster: &Cluster) -> impl Iterator<Item = &Node> {
    cluster.nodes().iter().filter(|node| node.is_postgres())
}

/// Otherwise the first rides would share the machine with replaying and saving the accounts.
pub(crate) async fn come_to_rest(cluster: &Cluster) -> Result<()> {
    // A standby can only save up to a checkpoint that it has replayed.
    for _ in 0..2 {
        all_or_first_error(servers(cluster).map(|server| server.sql("checkpoint"))).await?;
        let waiting = all_or_first_error(servers(cluster).map(wait_for_standbys));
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
