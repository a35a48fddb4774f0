//! A real store node: a data folder, two ports, and threads of its own.
//!
//! There is one way to stop, which is to crash. When the disk fills or turns out
//! to be damaged, the node drops everything that it has in memory, says why in
//! its status, and starts again from the disk as often as it takes.

pub(crate) mod embedded;
mod http;
mod log_threads;
mod room;
#[cfg(test)]
mod tests;

use std::io;
use std::net::TcpListener;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use leaseflow_net::scheduling::be_prompt;
use leaseflow_net::tls::{Port, Transport};
use leaseflow_protocol::version::Versions;
use leaseflow_store::parts::{
    CLAIM_READERS_MAX, CacheBudget, Connection, Context, DIAL_TIMEOUT, GROUP_HELPERS_MAX,
    HealingState, Host, Metrics, Opened, OwnBoot, Purpose, Tier, blocking, runtime_of_one_thread,
    spawn, tuned,
};
use leaseflow_store::{Error, NodeConfig, NodeStatus};
use parking_lot::Mutex;
use tokio::runtime::{self, Runtime};
use tokio::sync::watch;

use self::log_threads::LogThreads;
use crate::folder::Folder;

const REOPEN_PAUSE: Duration = Duration::from_secs(1);
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(6);
const DEPOSIT_TIMEOUT: Duration = Duration::from_secs(3);
const RECLAIM_INTERVAL: Duration = Duration::from_secs(1);

/// Gives each boot of a node its callers. Called within that boot's runtime.
pub(crate) type Listen = Box<dyn Fn() -> io::Result<BoxStream<'static, Connection>> + Send>;

/// A running store node. Dropping it stops it, and waits until its folder is free.
pub struct Node {
    watch: Arc<Watch>,
    stop: watch::Sender<bool>,
    threads: Vec<JoinHandle<()>>,
}

/// What can be seen of a node from outside its runtime.
pub(crate) struct Watch {
    /// The host while it runs, and the status to show while it does not.
    current: Mutex<(Weak<Host>, NodeStatus)>,
    pub metrics: Metrics,
}

impl Watch {
    pub(crate) fn status(&self) -> NodeStatus {
        let (host, stopped) = &*self.current.lock();
        host.upgrade().map_or_else(|| stopped.clone(), |host| host.status())
    }

    fn show(&self, host: Weak<Host>, fault: Option<String>) {
        let mut current = self.current.lock();
        (current.0, current.1.fault) = (host, fault);
    }
}

impl Node {
    /// Makes an empty data folder into a node of a new cluster. Do this once for
    /// each node. The cluster first serves once all of its nodes have started.
    pub fn create(config: &NodeConfig) -> Result<(), Error> {
        config.check()?;
        Folder::lock(config)?.create()
    }

    /// Starts a node, and returns without waiting for it to be ready. On an empty
    /// folder it joins as an empty replica, and copies its data from its peers.
    pub async fn start(config: NodeConfig) -> Result<Self, Error> {
        config.check()?;
        let folder = Folder::lock(&config)?;
        let bind = |address| leaseflow_net::bind(address).map_err(Error::Listen);
        let (peer_listener, http_listener) = (bind(config.peer_listen)?, bind(config.http_listen)?);
        let transport = config.transport.clone();
        let listen = Box::new(move || accept(&peer_listener, transport.clone()));
        let mut node = Self::run(config.clone(), folder, listen)?;
        node.serve_http(http_listener, config)
            .map_err(|error| Error::Io("the HTTP port".into(), error))?;
        Ok(node)
    }

    /// Hands every group that it leads to another node, so that nobody waits for an
    /// election, and then stops. Takes a few seconds at most.
    pub async fn shutdown(self) {
        let Some(host) = self.watch.current.lock().0.upgrade() else { return };
        let (began, round_trip) = (tokio::time::Instant::now(), host.round_trip());
        let whole = HAND_OVER_TIMEOUT + DEPOSIT_TIMEOUT;
        // A handover only saves an election, so it gives way to a far node's dial and deposit.
        let reserved = DEPOSIT_TIMEOUT.max(DIAL_TIMEOUT + 4 * round_trip);
        if tokio::time::timeout(whole.saturating_sub(reserved), host.hand_over()).await.is_err() {
            tracing::warn!("stopping while still a leader; the others will elect a new one");
        }
        let left = whole.saturating_sub(began.elapsed()).max(DEPOSIT_TIMEOUT);
        // It may have to dial for reports too.
        let patience = left.min(DEPOSIT_TIMEOUT + 7 * round_trip);
        if tokio::time::timeout(patience, host.leave_deposits()).await.is_err() {
            tracing::warn!("out of time to stop, so no peer may vouch for this disk");
        }
    }

    /// How the node stands now.
    pub fn status(&self) -> NodeStatus {
        self.watch.status()
    }

    pub(crate) fn run(config: NodeConfig, folder: Folder, listen: Listen) -> Result<Self, Error> {
        folder.check_identity()?;
        let stopped = NodeStatus::new(&config.name, config.zone.clone(), config.identity());
        let current = Mutex::new((Weak::new(), stopped));
        let watch = Arc::new(Watch { current, metrics: Metrics::new() });
        let (stop, stopping) = watch::channel(false);
        let supervisor = Supervisor { config, folder, listen, watch: watch.clone(), stopping };
        let thread = spawn("store", move || supervisor.run());
        let thread = thread.map_err(|error| Error::Io("a thread".into(), error))?;
        Ok(Self { watch, stop, threads: vec![thread] })
    }

    /// On a thread of its own, so that it answers while the rest is stopped or busy.
    fn serve_http(&mut self, listener: TcpListener, config: NodeConfig) -> io::Result<()> {
        let (watch, mut stopping) = (self.watch.clone(), self.stop.subscribe());
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        self.threads.push(spawn("store-http", move || {
            let served = runtime.block_on(async {
                let listener = tokio::net::TcpListener::from_std(listener)?;
                tokio::select! {
                    () = http::serve(listener, &config, watch) => {}
                    _ = stopping.wait_for(|stop| *stop) => {}
                }
                io::Result::Ok(())
            });
            served.unwrap_or_else(|error| tracing::error!(%error, "the HTTP port has stopped"));
        })?);
        Ok(())
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stop.send_replace(true);
        for thread in self.threads.drain(..) {
            thread.join().ok();
        }
    }
}

struct Supervisor {
    config: NodeConfig,
    folder: Folder,
    listen: Listen,
    watch: Arc<Watch>,
    stopping: watch::Receiver<bool>,
}

impl Supervisor {
    fn run(mut self) {
        let mut boot = OwnBoot::default();
        while !*self.stopping.borrow() {
            let Err(fault) = self.run_once(boot) else { return };
            boot = OwnBoot::after(&fault);
            tracing::error!(%fault, "the store node has stopped, and will start again");
            self.watch.metrics.faults.inc();
            self.watch.show(Weak::new(), Some(fault.to_string()));
            if self.explain_for(REOPEN_PAUSE).is_err() {
                thread::sleep(REOPEN_PAUSE);
            }
        }
    }

    /// Tells whoever asks why the node has stopped, and hangs up on every other caller.
    fn explain_for(&self, pause: Duration) -> io::Result<()> {
        let explain = async |mut caller: Connection| {
            if let Ok((Purpose::Status, _)) =
                caller.accept(self.config.identity(), Versions::own(), || None, |_| true).await
            {
                caller.send(&self.watch.status()).await.ok();
            }
        };
        runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let explaining = (self.listen)()?.for_each_concurrent(None, explain);
            tokio::time::timeout(pause, explaining).await.ok();
            Ok(())
        })
    }

    /// Those of the groups, by tier, those for claims, and that for probes.
    fn start_runtimes(&self) -> io::Result<([Vec<Runtime>; 2], Vec<Runtime>, Runtime)> {
        let start = |count, name, helpers_max| -> io::Result<Vec<_>> {
            (0..count).map(|_| runtime_of_one_thread(name, helpers_max)).collect()
        };
        let runtimes = [
            start(1, "journals-raft", GROUP_HELPERS_MAX)?,
            start(self.config.threads, "records-raft", GROUP_HELPERS_MAX)?,
        ];
        let claim_runtimes =
            start(self.config.threads.div_ceil(3), "store-claims", CLAIM_READERS_MAX)?;
        let probe_runtime = runtime_of_one_thread("store-probes", 1)?;
        let prompt = runtimes[Tier::Journals as usize].iter().chain(&claim_runtimes);
        for runtime in prompt.chain([&probe_runtime]) {
            runtime.spawn(async { be_prompt() });
        }
        Ok((runtimes, claim_runtimes, probe_runtime))
    }

    /// Leaves no thread or open file behind.
    fn run_once(&mut self, boot: OwnBoot) -> io::Result<()> {
        let disk = self.folder.open_asking(|folder| is_spare(&self.config, folder))?;
        let (runtimes, claim_runtimes, probe_runtime) = self.start_runtimes()?;
        let handles = |all: &Vec<Runtime>| all.iter().map(|one| one.handle().clone()).collect();
        let context = Context {
            name: self.config.name.clone(),
            zone: self.config.zone.clone(),
            identity: self.config.identity(),
            boot_id: rand::random(),
            directory: self.config.peer_directory(),
            disk: disk.clone(),
            log_retained_bytes: self.config.log_retained_bytes,
            buffer_bytes_max: self.config.buffer_bytes_max(),
            checkpoint_turn: tokio::sync::Semaphore::new(1),
            snapshot_turn: Default::default(),
            hand_backs: Default::default(),
            preferred_leaders: Default::default(),
            cache_budget: CacheBudget::new(self.config.row_cache_bytes(), self.config.shape),
            runtimes: runtimes.each_ref().map(handles),
            claim_runtimes: handles(&claim_runtimes),
            probe_runtime: Some(probe_runtime.handle().clone()),
            epochs: Default::default(),
            started: tokio::time::Instant::now(),
            wall_ms: leaseflow_net::unix_ms,
            metrics: self.watch.metrics.clone(),
            saving_placement: Arc::default(),
            boot,
            has_gossiped: false.into(),
            refusals: Default::default(),
            is_stopping: false.into(),
            healing: HealingState::new(self.config.healing),
        };
        let Opened { host, mut committers } = Host::open(context, self.folder.marker())?;
        committers.iter_mut().for_each(|it| it.sync_stretch.clone_from(&self.config.sync_stretch));
        let (mut logs, mut log_ended) = LogThreads::new();
        self.watch.show(Arc::downgrade(&host), None);

        let (folder, watch) = (&self.folder, &self.watch);
        let mut has_caught_up = false;
        let mut note_progress = || {
            if !has_caught_up && watch.status().is_ready() {
                has_caught_up = true;
                folder.mark_caught_up();
            }
        };
        let outcome = runtimes[Tier::Records as usize][0].block_on(async {
            logs.start(committers)?;
            let reclaiming = pin!(async {
                loop {
                    tokio::time::sleep(RECLAIM_INTERVAL).await;
                    note_progress();
                    host.note_filters(&self.config);
                    let disk = disk.clone();
                    blocking(move || disk.reclaim()).await?;
                }
            });
            tokio::select! {
                fault = host.clone().run((self.listen)()?) => Err(fault),
                fault = reclaiming => fault,
                never = room::watch(disk.volume(), host.context()) => match never {},
                _ = log_ended.recv() => Err(io::Error::other("the log has stopped")),
                _ = self.stopping.wait_for(|stop| *stop) => Ok(()),
            }
        });
        note_progress();
        self.watch.show(Weak::new(), None);
        drop((host, runtimes, claim_runtimes, probe_runtime));
        // If the log failed, that is the cause of whatever else did.
        logs.join().and(outcome)
    }
}

/// Whether no acknowledged write would be lost with this node's damaged data.
fn is_spare(config: &NodeConfig, folder: &Folder) -> io::Result<bool> {
    let (directory, me) = (config.peer_directory(), config.index);
    let asking = async {
        if directory.serves_without(me).await {
            return true;
        }
        // After a reboot they are waiting for this node, and so cannot serve.
        folder.readable.iter().for_each(|(placement, _)| directory.learn(placement.clone()));
        let ends = match (folder.is_unreadable(), &folder.readable) {
            (true, None) => return false,
            (true, Some((_, ends))) => ends.clone(),
            // This will not pass, so entries that were never committed are not worth a wait.
            (false, _) => {
                let marks = folder.marker().map(|marker| marker.read()).unwrap_or_default();
                marks.iter().filter_map(|(group, mark)| Some((*group, mark.committed?))).collect()
            }
        };
        directory.has_all_of(me, &ends).await
    };
    Ok(runtime::Builder::new_current_thread().enable_all().build()?.block_on(asking))
}

fn accept(
    listener: &TcpListener,
    transport: Transport,
) -> io::Result<BoxStream<'static, Connection>> {
    let listener = tokio::net::TcpListener::from_std(listener.try_clone()?)?;
    Ok(transport.listen(Port::Peer, listener, tuned).map(Connection::over_tcp).boxed())
}
