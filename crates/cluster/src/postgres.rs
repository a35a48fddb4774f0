//! Store nodes that are PostgreSQL servers: for each shard, a primary and two standbys.
//!
//! A node's process is the server's first, which holds the node's lock. Servers
//! listen only on loopback, and trust whoever connects there. PostgreSQL's programs refuse to run
//! as root, so for root they run as `nobody`.

use std::env;
use std::fs::{self, File, Permissions};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use leaseflow_postgres::{Config, Durability, Error, PostgresStore};
use rustix::process::geteuid;
use tokio::process::Command;
use tokio::time::sleep;
use tokio_postgres::{NoTls, SimpleQueryMessage};

use crate::Node;
use crate::node::POLL_INTERVAL;
use crate::server_process::{NOBODY, leave_root};

pub(crate) const SERVERS_PER_SHARD: usize = 3;
/// A server starts as a standby while its folder has this file. Promotion removes it.
pub const STANDBY_MARK: &str = "standby.signal";
const USER: &str = "postgres";
/// Debian and Ubuntu keep each version in a folder of its own here, off the path.
const VERSIONS_DIR: &str = "/usr/lib/postgresql";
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
pub fn url(servers: impl IntoIterator<Item = SocketAddr>) -> String {
    let servers: Vec<_> = servers.into_iter().map(|server| server.to_string()).collect();
    format!("postgres://{USER}@{}/postgres", servers.join(","))
}

impl Node {
    /// Runs SQL on a PostgreSQL node, and gives the first value that it returns, if any.
    pub async fn sql(&self, script: &str) -> Result<Option<String>> {
        let query = async {
            let (client, connection) = tokio_postgres::connect(&self.url, NoTls).await?;
            tokio::spawn(connection);
            // A standby refuses every query if the default is serializable.
            client.batch_execute("set default_transaction_isolation = 'read committed'").await?;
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

/// Makes the folders of one shard's servers, which have never run. The first is the primary.
pub(crate) async fn create(servers: &[Node]) -> Result<()> {
    let (primary, standbys) = servers.split_first().context("a shard has no servers")?;
    let flags = ["--no-sync", "--auth=trust", "--encoding=UTF8", "--locale=C", "-U", USER];
    fill(&primary.dir, find_program("initdb")?, &flags).await?;
    let names: Vec<_> = servers.iter().map(|node| format!("\"{}\"", node.name)).collect();
    let quorum = format!("synchronous_standby_names = 'ANY 1 ({})'", names.join(", "));
    append(&primary.dir.join("postgresql.conf"), &format!("{SETTINGS}{quorum}"))?;
    for standby in standbys {
        let contents = primary.dir.join(".").display().to_string();
        fill(&standby.dir, "cp".into(), &["-Rp", &contents]).await?;
        make_standby(standby, primary).await?;
    }
    Ok(())
}

/// Makes a new cluster of `shards`, whose servers are running, as `leaseflow worker --create` does.
pub(crate) async fn create_tables(
    shards: impl Iterator<Item = &[Node]>,
    patience: Duration,
) -> Result<()> {
    let urls = shards.map(|servers| url(servers.iter().map(|server| server.peer_address)));
    // Whether the servers' settings will do is for the workers to judge, by their own flags.
    let config = Config { durability: Durability::AsConfigured, ..Config::new(urls.collect()) };
    let deadline = Instant::now() + patience;
    loop {
        match PostgresStore::create(&config).await {
            Err(Error::Unavailable(_)) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
            created => return created.map(drop).context("cannot create the tables"),
        }
    }
}

/// Has a server that is not running follow `primary` when it starts.
pub async fn make_standby(standby: &Node, primary: &Node) -> Result<()> {
    append(&standby.dir.join("postgresql.auto.conf"), &source_setting(primary))?;
    run("touch".into(), &[], &standby.dir.join(STANDBY_MARK)).await
}

/// What tells a standby to follow `primary`.
pub fn source_setting(primary: &Node) -> String {
    format!("primary_conninfo = '{}'", primary.url)
}

fn append(path: &Path, lines: &str) -> Result<()> {
    let written =
        File::options().append(true).open(path).and_then(|mut to| writeln!(to, "{lines}"));
    written.with_context(|| format!("cannot write {}", path.display()))
}

/// Finds the program beside the first server on the path, or else the newest one.
pub fn find_program(name: &str) -> Result<PathBuf> {
    let mut versions: Vec<_> = fs::read_dir(VERSIONS_DIR).into_iter().flatten().flatten().collect();
    versions
        .sort_by_key(|entry| entry.file_name().to_str().and_then(|name| name.parse::<u32>().ok()));
    let path = env::var_os("PATH").unwrap_or_default();
    let newest_first = versions.iter().rev().map(|version| version.path().join("bin"));
    let mut folders = env::split_paths(&path).chain(newest_first);
    // What is on the path may be a link to the folder that has the rest.
    let server = folders.find_map(|folder| folder.join("postgres").canonicalize().ok());
    let server = server.context("PostgreSQL is not installed; install the `postgresql` package")?;
    Ok(server.with_file_name(name))
}

/// Makes a folder that only the programs' user can enter, as a server demands, for `program` to fill.
pub async fn fill(dir: &Path, program: PathBuf, flags: &[&str]) -> Result<()> {
    let owner = geteuid().is_root().then_some(NOBODY);
    let made = fs::create_dir_all(dir).and_then(|()| chown(dir, owner, owner));
    let made = made.and_then(|()| fs::set_permissions(dir, Permissions::from_mode(0o700)));
    made.with_context(|| format!("cannot create {}", dir.display()))?;
    run(program, flags, dir).await
}

/// Runs `program` to its end, with `path` as its last argument.
async fn run(program: PathBuf, flags: &[&str], path: &Path) -> Result<()> {
    let mut process = Command::new(&program);
    leave_root(process.args(flags).arg(path).kill_on_drop(true));
    let output = process.output().await;
    let output = output.with_context(|| format!("cannot run {}", program.display()))?;
    ensure!(
        output.status.success(),
        "{} failed: {}\nUnder root it runs as `nobody`, so pass a --dir that anyone can reach.",
        program.display(),
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
