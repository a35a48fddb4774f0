//! One node of a local cluster: starting, signalling and asking after it.
//!
//! A signal goes only to the process that holds the node's lock at that moment,
//! whoever started it.

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::process::{PidfdFlags, Signal, kill_process, pidfd_open};
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};

use crate::{child, lock, server_process};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A killed process may first have to finish a write to a busy disk.
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_TAIL_BYTES: u64 = 2000;

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum Role {
    /// Holds leases and runs workflows.
    Worker,
    /// Keeps journals and records on its disk.
    Store,
}

/// What a cluster's store nodes are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreKind {
    /// `leaseflow store`.
    #[default]
    BuiltIn,
    /// PostgreSQL servers, three to a shard.
    Postgres,
}

/// A node's entry in `cluster.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// Such as `worker-0` or `store-2`.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// What its cluster's store nodes are.
    #[serde(default)]
    pub store_kind: StoreKind,
    /// The number of its zone, if the cluster has zones.
    #[serde(default)]
    pub zone: Option<usize>,
    /// Whether it is a store node that was added to its cluster, and has yet to be given its share.
    #[serde(default)]
    pub awaits_replicas: bool,
    /// As of the last `up`. [`Node::pid`] finds the present one.
    pub(crate) pid: u32,
    /// Serves `/healthz`, `/readyz` and `/metrics`, and on a worker the whole API.
    /// For a PostgreSQL server, it is the URL to connect to.
    pub url: String,
    /// Its data. A worker has none.
    pub dir: PathBuf,
    /// Runs it in the foreground.
    pub command: Vec<String>,
    /// Where it listens for HTTP.
    pub http_address: SocketAddr,
    /// Where it listens for other nodes.
    pub peer_address: SocketAddr,
    /// What it has printed.
    pub log: PathBuf,
    pub(crate) lock: PathBuf,
    pub(crate) marker_dir: Option<PathBuf>,
}

impl Node {
    /// Its process, running or paused, if it has one.
    pub fn pid(&self) -> Option<u32> {
        let pid = lock::holder(&self.lock).ok()??;
        Some(pid.as_raw_pid().unsigned_abs())
    }

    /// Whether it is known to have no process. Failing to look does not count.
    pub fn has_ended(&self) -> bool {
        matches!(lock::holder(&self.lock), Ok(None))
    }

    /// Whether it is a PostgreSQL server.
    pub fn is_postgres(&self) -> bool {
        self.role == Role::Store && self.store_kind == StoreKind::Postgres
    }

    /// Starts it unless it has a process. It may not be ready yet when this returns.
    pub async fn start(&self) -> Result<()> {
        if self.pid().is_none() {
            self.wait_until_found(&mut self.spawn(false)?).await?;
        }
        Ok(())
    }

    /// Ends its process as a crash would, and blocks until that is gone.
    pub fn kill(&self) -> Result<()> {
        self.end(self.crash_signal())
    }

    /// Sends the signal of [`Node::kill`], and does not wait.
    pub fn begin_to_kill(&self) -> Result<()> {
        self.signal(self.crash_signal()).map(drop)
    }

    fn end(&self, signal: Signal) -> Result<()> {
        let holder = lock::holder(&self.lock).ok().flatten();
        let process = holder.and_then(|pid| pidfd_open(pid, PidfdFlags::empty()).ok());
        self.signal(signal)?;
        ensure!(self.wait_until_gone(Instant::now() + KILL_TIMEOUT), "{} will not die", self.name);
        // A dying process gives up its lock before its ports and its folder, which a restart needs.
        if let Some(process) = process {
            let timeout = Timespec::try_from(KILL_TIMEOUT)?;
            retry_on_intr(|| poll(&mut [PollFd::new(&process, PollFlags::IN)], Some(&timeout)))?;
        }
        Ok(())
    }

    /// Asks its process to stop, as a service manager would, and blocks until it has.
    pub fn stop(&self) -> Result<()> {
        self.end(self.stop_signal())
    }

    /// Freezes its process.
    pub fn pause(&self) -> Result<()> {
        ensure!(self.signal(Signal::STOP)?, "cannot pause {}: it is not running", self.name);
        Ok(())
    }

    /// Wakes its process, if it has one.
    pub fn resume(&self) -> Result<()> {
        self.signal(Signal::CONT).map(drop)
    }

    /// Forgets the proof that its disk is current, as a reboot would. Always safe.
    pub fn forget_marker(&self) -> Result<()> {
        match self.marker_dir.as_ref().map(fs::remove_dir_all) {
            Some(Err(error)) if error.kind() != ErrorKind::NotFound => {
                Err(error).with_context(|| format!("cannot remove {}'s marker", self.name))
            }
            _ => Ok(()),
        }
    }

    /// The last lines that it printed.
    pub fn log_tail(&self) -> String {
        let mut bytes = Vec::new();
        let read = File::open(&self.log).and_then(|mut file| {
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            file.read_to_end(&mut bytes)
        });
        match read {
            Ok(_) => format!("{} ends:\n{}", self.log.display(), String::from_utf8_lossy(&bytes)),
            Err(error) => format!("cannot read {}: {error}", self.log.display()),
        }
    }

    pub(crate) fn ports(&self) -> [u16; 2] {
        [self.http_address.port(), self.peer_address.port()]
    }

    /// PostgreSQL has many processes. At `QUIT` they all end at once, and save nothing.
    /// `KILL` would leave its shared memory behind.
    pub(crate) fn crash_signal(&self) -> Signal {
        if self.is_postgres() { Signal::QUIT } else { Signal::KILL }
    }

    /// At `TERM`, PostgreSQL would wait for its clients to leave.
    pub(crate) fn stop_signal(&self) -> Signal {
        if self.is_postgres() { Signal::INT } else { Signal::TERM }
    }

    /// Returns whether there was a process to signal.
    pub(crate) fn signal(&self, signal: Signal) -> Result<bool> {
        let context = || format!("cannot signal {}", self.name);
        let Some(pid) = lock::holder(&self.lock).with_context(context)? else { return Ok(false) };
        match kill_process(pid, signal) {
            Err(Errno::SRCH) => Ok(false),
            sent => sent.map(|()| true).with_context(context),
        }
    }

    pub(crate) fn wait_until_gone(&self, deadline: Instant) -> bool {
        while self.pid().is_some() {
            if Instant::now() > deadline {
                return false;
            }
            thread::sleep(POLL_INTERVAL);
        }
        true
    }

    /// Makes the data folder of a node that has never run.
    pub(crate) async fn create(&self) -> Result<()> {
        fs::create_dir_all(&self.dir)
            .with_context(|| format!("cannot create {}", self.dir.display()))?;
        if self.role == Role::Store {
            let status = self.process()?.arg("--create").status().await;
            let status = status.with_context(|| format!("cannot run {}", self.command[0]))?;
            ensure!(status.success(), "cannot create {}. {}", self.name, self.log_tail());
        }
        Ok(())
    }

    pub(crate) fn spawn(&self, detached: bool) -> Result<Child> {
        let mut process = self.process()?;
        if self.is_postgres() {
            server_process::prepare_server(&self.lock, &self.dir, &mut process)?;
        }
        let spawned = if detached {
            child::detached(process)
        } else {
            child::dependent(process, self.crash_signal())
        };
        spawned.with_context(|| format!("cannot run {}", self.command[0]))
    }

    /// Until the child has taken the lock, nobody else could find it to stop it.
    pub(crate) async fn wait_until_found(&self, child: &mut Child) -> Result<u32> {
        loop {
            let exit = child.try_wait()?;
            match (self.pid(), exit) {
                (Some(pid), _) => return Ok(pid),
                (None, Some(exit)) => bail!("{} ended ({exit}). {}", self.name, self.log_tail()),
                (None, None) => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    fn process(&self) -> Result<Command> {
        let (program, arguments) =
            self.command.split_first().with_context(|| format!("{} has no command", self.name))?;
        let log = lock::open_to_append(&self.log)?;
        let mut process = Command::new(program);
        // These are the caller's, as a client of some cluster.
        process.env_remove("LEASEFLOW_TLS_DIR").env_remove("LEASEFLOW_TOKEN");
        process.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(process)
    }
}
