//! Starting a Redis primary and its replicas on loopback, and stopping them.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use leaseflow_harness::Ports;
use redis::io::tcp::TcpSettings;
use redis::{Client, IntoConnectionInfo};

use super::connect;
use crate::peers::REPLICAS;

const PROGRAM: &str = "redis-server";
/// `SET NX GET` is new in it.
const VERSION_MIN: u32 = 7;
const LOG: &str = "redis.log";
const START_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Every write is synced before it is answered. Nothing forks during a run, as if
/// the log were rewritten at night, and a replica is never dropped for being slow.
const SETTINGS: &str = r#"
bind 127.0.0.1
appendonly yes
appendfsync always
save ""
auto-aof-rewrite-percentage 0
repl-diskless-sync-delay 0
client-output-buffer-limit replica 0 0 0
"#;

/// Dropping it kills them.
pub(super) struct Servers {
    /// The primary is first.
    processes: Vec<(Child, PathBuf)>,
    pub(super) primary: Client,
    _ports: Ports,
}

pub(in crate::peers) fn check_installed() -> Result<()> {
    let output = Command::new(PROGRAM).arg("--version").output().ok();
    let output = output.context("Redis is not installed; install the `redis-server` package")?;
    let text = String::from_utf8_lossy(&output.stdout);
    let version = text.split_once("v=").and_then(|(_, rest)| rest.split('.').next()?.parse().ok());
    ensure!(version >= Some(VERSION_MIN), "Redis is too old; install {VERSION_MIN} or newer");
    Ok(())
}

impl Servers {
    /// Returns once every replica has had a write.
    pub(super) async fn start(folder: &Path) -> Result<Self> {
        let ports = Ports::reserve(REPLICAS)?;
        let first = ports.base();
        let address = ("127.0.0.1", first).into_connection_info()?;
        let primary =
            Client::open(address.set_tcp_settings(TcpSettings::default().set_nodelay(true)))?;
        let mut servers = Self { processes: Vec::new(), primary, _ports: ports };
        for port in (first..).take(REPLICAS) {
            let dir = folder.join(format!("redis-{port}"));
            let source =
                if port == first { String::new() } else { format!("replicaof 127.0.0.1 {first}") };
            fs::create_dir(&dir)?;
            fs::write(
                dir.join("redis.conf"),
                format!("{SETTINGS}logfile {LOG}\nport {port}\n{source}\n"),
            )?;
            let mut command = Command::new(PROGRAM);
            let process =
                command.arg("./redis.conf").current_dir(&dir).stdout(Stdio::null()).spawn();
            servers
                .processes
                .push((process.with_context(|| format!("cannot run {PROGRAM}"))?, dir));
        }
        let started = Instant::now();
        while let Err(error) = servers.wait_for_replicas(Duration::from_secs(1)).await {
            for (process, dir) in &mut servers.processes {
                let log = || fs::read_to_string(dir.join(LOG)).unwrap_or_default();
                ensure!(
                    process.try_wait()?.is_none(),
                    "{PROGRAM} stopped. Its log says:\n{}",
                    log()
                );
            }
            ensure!(started.elapsed() < START_TIMEOUT, "Redis did not start: {error:#}");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(servers)
    }

    /// Until they have all that the primary has now.
    pub(super) async fn wait_for_replicas(&self, patience: Duration) -> Result<()> {
        // `WAIT` covers only its own connection's writes. This one is replicated, and
        // leaves no key.
        let mut pipeline = redis::pipe();
        pipeline.set("mark", 0).ignore().del("mark").ignore();
        pipeline.cmd("WAIT").arg(REPLICAS - 1).arg(patience.as_millis() as u64);
        let (count,): (usize,) = pipeline.query_async(&mut connect(&self.primary).await?).await?;
        ensure!(count == REPLICAS - 1, "only {count} of its replicas have caught up");
        Ok(())
    }

    pub(super) fn pids(&self) -> impl Iterator<Item = u32> {
        self.processes.iter().map(|(process, _)| process.id())
    }
}

impl Drop for Servers {
    fn drop(&mut self) {
        for (process, _) in &mut self.processes {
            // Either fails only if the process is gone already.
            drop(process.kill().and_then(|()| process.wait()));
        }
    }
}
