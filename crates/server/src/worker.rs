//! Starting a worker, and stopping it.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use leaseflow_protocol::roster::Profile;
use leaseflow_protocol::store::{MetaRequest, Request, Store};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use crate::admission::Admission;
use crate::driver::{Driver, Input};
use crate::metrics::Metrics;
use crate::queue::Queue;
use crate::sandboxes::Slot;
use crate::shell::Shell;
use crate::tasks::{Tasks, spawn_thread};
use crate::{Config, deployments, http, intake, peers};

const BACKLOG_CONNECTIONS_MAX: u32 = 4096;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
const RESIGN_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a worker did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// Something else listens there.
    #[error("port {} is in use on {}; choose another, or stop what is using it", .address.port(), .address.ip())]
    PortInUse {
        /// Where the worker was told to listen.
        address: SocketAddr,
    },
    /// The system refused the address for another reason.
    #[error("cannot listen on {address}: {cause}; check that the address is this machine's")]
    Listen {
        /// Where the worker was told to listen.
        address: SocketAddr,
        /// What the system said.
        cause: io::Error,
    },
    /// The configuration cannot work.
    #[error("{0}")]
    Config(&'static str),
    /// The system refused a thread.
    #[error("cannot start a thread: {0}; raise the limit, or configure fewer")]
    Thread(io::Error),
}

/// A running worker. Dropping it stops it as abruptly as a crash would.
pub struct Worker {
    shell: Arc<Shell>,
    profile: Profile,
    threads: Vec<JoinHandle<()>>,
}

impl Worker {
    /// Listens, and returns. The worker joins the cluster in the background,
    /// and answers `/healthz` and `/v1/status` even while the store is down.
    pub async fn start(config: Config, store: Arc<dyn Store>) -> Result<Self, StartError> {
        config.check().map_err(StartError::Config)?;
        let (http_listener, http_address) = listen(config.listen)?;
        let (peer_listener, peer_address) = listen(config.peer_listen)?;
        let profile = config.profile(http_address, peer_address);
        let (inputs, inbox) = mpsc::unbounded_channel();
        let shell = Arc::new(Shell {
            config,
            store,
            tasks: Tasks::default(),
            admission: Admission::new(),
            turns: http::Turns::new(),
            metrics: Metrics::new(),
            standing: watch::Sender::default(),
            deployment: watch::Sender::default(),
            intake: Queue::new(),
            parts: Queue::new(),
            inputs,
        });
        let mut worker = Self { shell: shell.clone(), profile, threads: Vec::new() };

        let mut slots = worker.spawn_pool("intake", shell.config.intake_threads, intake::run)?;
        slots.extend(worker.spawn_pool("executor", shell.config.executors, execute)?);
        let (driver, runtime) =
            (Driver::new(shell.clone(), worker.profile.clone()), Handle::current());
        worker.spawn("driver", move || runtime.block_on(driver.run(inbox)))?;

        shell.tasks.spawn(deployments::follow(shell.clone(), slots.into()));
        shell.tasks.spawn(peers::serve(shell.clone(), peer_listener));
        shell.tasks.spawn(http::serve(shell.clone(), http_listener));
        Ok(worker)
    }

    /// Where clients reach it.
    pub fn url(&self) -> &str {
        &self.profile.url
    }

    /// Waits until it has a tenure and serves the current deployment.
    pub async fn ready(&self) {
        drop(self.shell.standing.subscribe().wait_for(|standing| standing.ready).await);
    }

    /// Finishes the requests that it has, and resigns, so that its keys are free
    /// without waiting for its lease to run out. Takes a few seconds at most.
    pub async fn shutdown(mut self) {
        let shell = self.shell.clone();
        if timeout(DRAIN_TIMEOUT, shell.admission.drain()).await.is_err() {
            tracing::warn!("stopping with requests unanswered; their clients will retry");
        }
        // An engine that outlived its tenure would begin another.
        self.stop_threads();
        let tenure = shell.standing.borrow().tenure;
        if let Some(tenure) = tenure {
            let resigning = shell.ask_store(Request::Meta(MetaRequest::Resign(tenure)));
            if timeout(RESIGN_TIMEOUT, resigning).await.is_err() {
                tracing::warn!("cannot reach the store to resign, so {tenure} is left to expire");
            }
        }
        shell.tasks.stop();
        shell.tasks.stopped().await;
    }

    fn spawn(
        &mut self,
        name: &str,
        body: impl FnOnce() + Send + 'static,
    ) -> Result<(), StartError> {
        self.threads.push(spawn_thread(name, body).map_err(StartError::Thread)?);
        Ok(())
    }

    fn spawn_pool(
        &mut self,
        name: &str,
        count: usize,
        body: fn(&Shell, Slot),
    ) -> Result<Vec<Slot>, StartError> {
        let slots: Vec<Slot> = (0..count).map(|_| Slot::default()).collect();
        for slot in slots.iter().cloned() {
            let shell = self.shell.clone();
            self.spawn(name, move || body(&shell, slot))?;
        }
        Ok(slots)
    }

    /// Blocks for as long as the user code that is running takes to finish.
    fn stop_threads(&mut self) {
        self.shell.tell_engine(Input::Stop);
        self.shell.intake.close();
        self.shell.parts.close();
        for thread in self.threads.drain(..) {
            thread.join().expect("a thread that panics stops the process");
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.shell.tasks.stop();
        self.stop_threads();
    }
}

fn execute(shell: &Shell, slot: Slot) {
    let mut parts = Vec::new();
    while shell.parts.take(1, &mut parts) {
        for part in parts.drain(..) {
            let executed = part.execute(&mut *slot.lock());
            shell.tell_engine(Input::Executed(executed));
        }
    }
}

/// Also gives the address that was bound, which differs if the port was 0.
fn listen(address: SocketAddr) -> Result<(TcpListener, SocketAddr), StartError> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let bound = socket.local_addr()?;
        Ok((socket.listen(BACKLOG_CONNECTIONS_MAX)?, bound))
    };
    bind().map_err(|cause: io::Error| match cause.kind() {
        io::ErrorKind::AddrInUse => StartError::PortInUse { address },
        _ => StartError::Listen { address, cause },
    })
}
