//! Store nodes that are PostgreSQL servers: for each shard, a primary and two standbys.
//!
//! A node's process is the server's first, which holds the node's lock. Servers
//! listen only on loopback, and trust whoever connects there.

mod failover;

use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio_postgres::{NoTls, SimpleQueryMessage};

use crate::Node;
use crate::postgres_programs::{self as programs, find_program};

pub(crate) const SERVERS_PER_SHARD: usize = 3;
/// A server starts as a standby while its folder has this file. Promotion removes it.
const STANDBY_MARK: &str = "standby.signal";
const USER: &str = "postgres";
const QUERY_TIMEOUT: Duration = Duration::from_secs(60);

/// Standbys retry quickly, and find the log that they missed. Only the main block of
/// shared memory is outside the folder, so a killed server leaves little behind.
const SETTINGS: &str = "
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
dynamic_shared_memory_type = mmap
max_connections = 400
max_wal_size = 4GB
wal_keep_size = 1GB
wal_retrieve_retry_interval = 100ms
autovacuum_naptime = 10s
";

/// A URL for the database that is on whichever of `servers` is the primary.
pub(crate) fn url(servers: impl IntoIterator<Item = SocketAddr>) -> String {
    let servers: Vec<_> = servers.into_iter().map(|server| server.to_string()).collect();
    format!("postgres://{USER}@{}/postgres", servers.join(","))
}

impl Node {
    /// Runs SQL on a PostgreSQL node, and gives the first value that it returns, if any.
    pub async fn sql(&self, script: &str) -> Result<Option<String>> {
        let query = async {
            let (client, connection) = tokio_postgres::connect(&self.url, NoTls).await?;
            tokio::spawn(connection);
            anyhow::Ok(client.simple_query(script).await?)
        };
        let messages = tokio::time::timeout(QUERY_TIMEOUT, query).await.map_err(Into::into);
        let messages = messages.flatten().with_context(|| format!("{}: {script}", self.name))?;
        Ok(messages.iter().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.try_get(0).ok()?.map(String::from),
            _ => None,
        }))
    }
}

/// A primary is ready once it takes connections, and a standby once it follows one.
pub(crate) async fn probe(server: &Node) -> Result<()> {
    let ready = "select 1 where not pg_is_in_recovery() \
                 or exists (select from pg_stat_wal_receiver where status = 'streaming')";
    ensure!(server.sql(ready).await?.is_some(), "it does not follow a primary");
    Ok(())
}

/// The PostgreSQL servers of one shard.
#[derive(Clone, Copy, Debug)]
pub struct Shard<'a> {
    pub(crate) servers: &'a [Node],
}

impl Shard<'_> {
    /// Makes the folders of servers that have never run. The first is the primary.
    pub(crate) async fn create(&self) -> Result<()> {
        let (primary, standbys) = self.servers.split_first().context("a shard has no servers")?;
        programs::make_folder(&primary.dir)?;
        let flags = ["--no-sync", "--auth=trust", "--encoding=UTF8", "--locale=C", "-U", USER];
        programs::run(find_program("initdb")?, &flags, &primary.dir).await?;
        let names: Vec<_> = self.servers.iter().map(|node| format!("\"{}\"", node.name)).collect();
        let quorum = format!("synchronous_standby_names = 'ANY 1 ({})'", names.join(", "));
        append(&primary.dir.join("postgresql.conf"), &format!("{SETTINGS}{quorum}"))?;
        for standby in standbys {
            programs::make_folder(&standby.dir)?;
            let contents = primary.dir.join(".").display().to_string();
            programs::run("cp".into(), &["-Rp", &contents], &standby.dir).await?;
            make_standby(standby, primary).await?;
        }
        Ok(())
    }
}

/// For a server that is not running.
async fn make_standby(standby: &Node, primary: &Node) -> Result<()> {
    append(&standby.dir.join("postgresql.auto.conf"), &source_setting(primary))?;
    programs::run("touch".into(), &[], &standby.dir.join(STANDBY_MARK)).await
}

fn source_setting(primary: &Node) -> String {
    format!("primary_conninfo = '{}'", primary.url)
}

fn append(path: &Path, lines: &str) -> Result<()> {
    let written =
        File::options().append(true).open(path).and_then(|mut to| writeln!(to, "{lines}"));
    written.with_context(|| format!("cannot write {}", path.display()))
}

fn remove_folder(dir: &Path) -> Result<()> {
    fs::remove_dir_all(dir).with_context(|| format!("cannot remove {}", dir.display()))
}
