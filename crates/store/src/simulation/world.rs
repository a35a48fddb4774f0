//! Real hosts and clients on turmoil's network and clock, and ways to hurt them.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use leaseflow_protocol::Value;
use leaseflow_protocol::version::ClusterVersion;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio_util::io::InspectReader;
use turmoil::Sim;
use turmoil::net::TcpListener;

use super::bad_links::{self, PORT};
use super::disk::{Durable, SimulatedDisk};
use super::runtime::{NEXT_NONCE_SEED, NEXT_SEED};
use crate::client::Client;
use crate::control::healing::state::{HealingConfig, HealingState};
use crate::host::{Host, Opened};
use crate::metrics::Metrics;
use crate::net::directory::Directory;
use crate::net::{Connection, Network};
use crate::raft::context::{Context, OwnBoot};
use crate::raft::log::commit::Committer;
use crate::shape::{ClusterId, Identity, NodeIndex, Shape};
use crate::state_machine::CacheBudget;
use crate::status::NodeStatus;
use leaseflow_net::fan_out::all_or_first_error;

pub(super) const CLUSTER: ClusterId = ClusterId(1);

pub(super) struct World {
    pub sim: Sim<'static>,
    pub shape: Shape,
    pub nodes: Vec<Rc<SimulatedNode>>,
    pub metrics: Metrics,
    /// Every machine, the nodes first.
    pub names: Vec<String>,
    /// Who cannot be heard by whom.
    cuts: Vec<(usize, usize)>,
}

pub(super) struct SimulatedNode {
    pub disk: SimulatedDisk,
    /// Taken on the node itself, since only there does tokio tell the simulated time.
    status: RefCell<Option<NodeStatus>>,
    /// A disk that hangs holds this.
    pub saving_placement: RefCell<Arc<tokio::sync::Mutex<()>>>,
    killed: Notify,
    /// Whether its machine runs on without it.
    pub has_exited: Cell<bool>,
    /// Whether it is meant to find, once, that it took part with an old disk, and so to restart.
    pub may_restart: Cell<bool>,
    /// Whether it has stopped in order to start again.
    is_restarting: Cell<bool>,
    /// What its process keeps meanwhile.
    next_boot: Cell<OwnBoot>,
    /// Has it hand its groups over, and keep running.
    pub stopping: Notify,
    /// Has it do all that it does at SIGTERM, and exit.
    pub parting: Notify,
    /// How many nodes' addresses it is given at its next start.
    pub addresses_given: Cell<NodeIndex>,
    /// What it is given at its next start.
    pub zone: Cell<Option<&'static str>>,
    /// The same.
    pub healing: Cell<HealingConfig>,
    /// The newest cluster version of the program that it runs from its next start.
    pub newest: Cell<ClusterVersion>,
    /// Whether it is meant to set its data aside, which the simulation does not carry out.
    pub has_forked: Cell<bool>,
    /// Whether it is meant to stop a replica, and to keep its data.
    pub may_stop_a_replica: Cell<bool>,
    /// Each connection that it has accepted holds a clone.
    bytes_read: Arc<AtomicUsize>,
}

thread_local! {
    /// Added to every dial, as by a handshake on a machine that is short of CPU.
    pub(super) static HANDSHAKE: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// The addresses that clients have dialled.
    pub(super) static CLIENT_DIALS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
    pub(super) static CLIENT_DIALS_HANG: Cell<bool> = const { Cell::new(false) };
}

/// As the machine with this name has it.
struct Turmoil(String);

impl Network for Turmoil {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Connection>> {
        Box::pin(async move {
            if self.0.starts_with("client") {
                CLIENT_DIALS.with_borrow_mut(|dials| dials.push(address.into()));
                if CLIENT_DIALS_HANG.get() {
                    return std::future::pending().await;
                }
            }
            if !HANDSHAKE.get().is_zero() {
                tokio::time::sleep(HANDSHAKE.get()).await;
            }
            bad_links::connect(&self.0, address).await
        })
    }
}

pub(super) fn directory(shape: Shape) -> Directory {
    directory_of("", shape.nodes, shape)
}

/// Has the addresses of only so many nodes.
fn directory_of(machine: &str, count: NodeIndex, shape: Shape) -> Directory {
    let addresses = (0..count).map(|index| format!("store-{index}")).collect();
    Directory::new(Arc::new(Turmoil(machine.into())), CLUSTER, shape, addresses)
}

impl World {
    /// A cluster that has been created, and is starting.
    pub(super) fn new(seed: u64, shape: Shape, log_retained_bytes: u64) -> Self {
        Self::with_joiners(seed, shape, log_retained_bytes, 0)
    }

    /// With more nodes, which start empty and have no replicas.
    pub(super) fn with_joiners(
        seed: u64,
        shape: Shape,
        log_retained_bytes: u64,
        joiners: NodeIndex,
    ) -> Self {
        NEXT_SEED.set(seed << 32);
        NEXT_NONCE_SEED.set(Some(seed << 32));
        HANDSHAKE.take();
        CLIENT_DIALS.take();
        CLIENT_DIALS_HANG.take();
        LEADS_MS.take();
        let sim = turmoil::Builder::new()
            .rng_seed(seed)
            .simulation_duration(Duration::MAX)
            .min_message_latency(Duration::ZERO)
            .max_message_latency(Duration::from_millis(2 + seed % 3 * 6))
            .ephemeral_ports(PORT + 1..=u16::MAX - 1)
            .tcp_capacity(1 << 12)
            .build();
        let names = directory_of("", shape.nodes + joiners, shape).given.to_vec();
        let (nodes, metrics, cuts) = (Vec::new(), Metrics::new(), Vec::new());
        let mut world = Self { sim, shape, nodes, metrics, names, cuts };
        for index in 0..shape.nodes + joiners {
            world.add_node(index, seed, log_retained_bytes);
        }
        world
    }

    fn add_node(&mut self, index: NodeIndex, seed: u64, log_retained_bytes: u64) {
        let identity = Identity { cluster: CLUSTER, shape: self.shape, index };
        let disk = SimulatedDisk::new(seed << 8 | u64::from(index));
        disk.state().durable = Durable::created(identity, index.into());
        let node = Rc::new(SimulatedNode {
            disk,
            status: RefCell::default(),
            saving_placement: RefCell::default(),
            killed: Notify::new(),
            has_exited: Cell::new(false),
            may_restart: Cell::new(false),
            is_restarting: Cell::new(false),
            next_boot: Cell::default(),
            stopping: Notify::new(),
            parting: Notify::new(),
            addresses_given: self.shape.nodes.max(index + 1).into(),
            zone: Cell::default(),
            healing: Cell::default(),
            newest: ClusterVersion::NEWEST.into(),
            has_forked: Cell::new(false),
            may_stop_a_replica: Cell::new(false),
            bytes_read: Arc::default(),
        });
        self.nodes.push(node.clone());
        let (name, metrics) = (self.names[usize::from(index)].clone(), self.metrics.clone());
        self.sim.host(name.clone(), move || {
            let context = Context {
                name: name.clone(),
                zone: None,
                boot_id: 0,
                identity,
                directory: directory_of(&name, node.addresses_given.get(), identity.shape),
                disk: Arc::new(node.disk.clone()),
                log_retained_bytes,
                buffer_bytes_max: log_retained_bytes as usize / 2,
                checkpoint_turn: tokio::sync::Semaphore::new(1),
                snapshot_turn: Default::default(),
                hand_backs: Default::default(),
                preferred_leaders: Default::default(),
                cache_budget: CacheBudget::new(16 << 10, identity.shape),
                runtimes: Default::default(),
                claim_runtimes: Vec::new(),
                probe_runtime: None,
                epochs: Default::default(),
                started: tokio::time::Instant::now(),
                wall_ms: wall_clock_of(index),
                metrics: metrics.clone(),
                saving_placement: Arc::default(),
                boot: node.next_boot.take(),
                has_gossiped: false.into(),
                refusals: Default::default(),
                is_stopping: false.into(),
                healing: HealingState::default(),
            };
            let node = node.clone();
            async move {
                let stopped = if node.has_exited.get() { Ok(()) } else { node.run(context).await };
                node.status.take();
                let is_found_stale =
                    stopped.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::Interrupted);
                node.is_restarting.set(is_found_stale && node.may_restart.take());
                if let (Err(fault), true) = (&stopped, node.is_restarting.get()) {
                    node.next_boot.set(OwnBoot::after(fault));
                }
                // A full disk is the only other good reason to fail.
                if !node.is_restarting.get() && !node.disk.state().full {
                    stopped?;
                }
                std::future::pending().await
            }
        });
    }

    /// Turns healing off, as `--replace-after never` does. It must come before the nodes start.
    pub(super) fn without_healing(self) -> Self {
        let off = HealingConfig { replace_after: None, ..Default::default() };
        self.nodes.iter().for_each(|node| node.healing.set(off));
        self
    }

    /// Adds a machine that runs `work`, and returns its place in `names`.
    pub(super) fn add_client<F>(&mut self, work: impl FnOnce(Client) -> F + 'static) -> usize
    where
        F: Future<Output = ()> + 'static,
    {
        self.add_client_with(self.shape.nodes, work)
    }

    /// One that is given the address of every node.
    pub(super) fn add_informed_client<F>(&mut self, work: impl FnOnce(Client) -> F + 'static)
    where
        F: Future<Output = ()> + 'static,
    {
        self.add_client_with(self.nodes.len() as NodeIndex, work);
    }

    fn add_client_with<F>(
        &mut self,
        addresses_given: NodeIndex,
        work: impl FnOnce(Client) -> F + 'static,
    ) -> usize
    where
        F: Future<Output = ()> + 'static,
    {
        let place = self.names.len();
        self.names.push(format!("client-{place}"));
        let directory = directory_of(&self.names[place], addresses_given, self.shape);
        self.sim.client(self.names[place].as_str(), async move {
            work(Client::over(directory).probing()).await;
            Ok(())
        });
        place
    }

    pub(super) fn run_for(&mut self, ms: u64) {
        for _ in 0..ms {
            self.sim.step().unwrap();
            while let Some(node) = self.nodes.iter().position(|node| node.is_restarting.take()) {
                self.cut_power(&[node]);
                self.start(node);
            }
        }
    }

    /// Fails if that takes more than 20 simulated seconds.
    pub(super) fn run_until(&mut self, what: &str, holds: impl Fn(&Self) -> bool) {
        for _ in 0..2000 {
            if holds(self) {
                return;
            }
            self.run_for(10);
        }
        panic!("never {what}: {:#?}", self.statuses().collect::<Vec<_>>());
    }

    pub(super) fn status(&self, node: usize) -> Option<NodeStatus> {
        self.nodes[node].status.borrow().clone()
    }

    /// Of the nodes that are up.
    pub(super) fn statuses(&self) -> impl Iterator<Item = NodeStatus> {
        (0..self.nodes.len()).filter_map(|node| self.status(node))
    }

    pub(super) fn is_ready(&self) -> bool {
        self.statuses().filter(NodeStatus::is_ready).count() == self.nodes.len()
    }

    /// Stops nodes at the same instant, and closes the connections that they had accepted.
    pub(super) fn kill(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|node| self.nodes[*node].killed.notify_waiters());
        self.run_for(1);
        self.cut_power(nodes);
    }

    pub(super) fn stop_cleanly(&mut self, node: usize) {
        self.nodes[node].parting.notify_waiters();
        self.run_until("stopped", |world| world.status(node).is_none());
        self.cut_power(&[node]);
    }

    /// Stops a node for good, and leaves its machine to close and refuse its connections.
    pub(super) fn end_process(&mut self, node: usize) {
        self.nodes[node].has_exited.set(true);
        self.sim.bounce(self.names[node].as_str());
    }

    /// Stops nodes without a word to anyone.
    pub(super) fn cut_power(&mut self, nodes: &[usize]) {
        for &node in nodes {
            // Tokio drops tasks in no fixed order, so their last words must not be heard.
            let others = || (0..self.names.len()).filter(|other| *other != node);
            let links: Vec<_> = others().map(|other| (node, other)).collect();
            let open: Vec<_> = links.into_iter().filter(|link| !self.cuts.contains(link)).collect();
            open.iter().for_each(|link| self.set_link(*link, false));
            self.sim.crash(self.names[node].as_str());
            open.iter().for_each(|link| self.set_link(*link, true));
            self.nodes[node].status.take();
        }
    }

    /// Starts a node, unless it is running.
    pub(super) fn start(&mut self, node: usize) {
        if !self.sim.is_host_running(self.names[node].as_str()) {
            self.sim.bounce(self.names[node].as_str());
        }
    }

    /// Drops all that `from` sends to `to`.
    pub(super) fn cut(&mut self, from: usize, to: usize) {
        self.cuts.push((from, to));
        self.set_link((from, to), false);
    }

    pub(super) fn heal(&mut self) {
        std::mem::take(&mut self.cuts).into_iter().for_each(|link| self.set_link(link, true));
    }

    fn set_link(&self, (from, to): (usize, usize), up: bool) {
        let (from, to) = (self.names[from].as_str(), self.names[to].as_str());
        if up { self.sim.repair_oneway(from, to) } else { self.sim.partition_oneway(from, to) }
    }
}

impl SimulatedNode {
    /// How many of those that it accepted are open.
    pub(super) fn connections(&self) -> usize {
        Arc::strong_count(&self.bytes_read) - 1
    }

    /// From those connections, and all before them.
    pub(super) fn bytes_read(&self) -> usize {
        self.bytes_read.load(Ordering::Relaxed)
    }

    async fn run(&self, mut context: Context) -> io::Result<()> {
        context.directory.versions.newest = self.newest.get();
        context.healing.config = self.healing.get();
        context.zone = self.zone.get().map(Into::into);
        // A real folder is refused by its identity file.
        if self.disk.state().durable.placement.version_floor() > self.newest.get() {
            return Ok(());
        }
        let listener = TcpListener::bind(("0.0.0.0", PORT)).await?;
        let callers = stream::unfold(listener, |listener| async {
            let (socket, read) = (listener.accept().await.ok()?.0, self.bytes_read.clone());
            let count = move |bytes: &[u8]| _ = read.fetch_add(bytes.len(), Ordering::Relaxed);
            Some((Connection::over(InspectReader::new(socket, count)), listener))
        });
        let marker = Arc::new(self.disk.clone());
        let here = || vec![Handle::current()];
        let (runtimes, claim_runtimes) = ([here(), here()], here());
        let started = tokio::time::Instant::now();
        let context = Context { runtimes, claim_runtimes, started, ..context };
        self.saving_placement.replace(context.saving_placement.clone());
        let Opened { host, committers } = Host::open(context, Some(marker))?;
        let reporting = async {
            loop {
                let status = host.status();
                if !self.has_forked.get() {
                    let is_right = self.may_stop_a_replica.get() || !status.has_stopped_replicas();
                    assert!(is_right, "this log was never forked: {status:?}");
                    assert_eq!(self.disk.state().condemned, None, "this disk was never damaged");
                }
                self.status.replace(Some(status));
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        let stopping = async {
            self.stopping.notified().await;
            host.hand_over().await;
            std::future::pending().await
        };
        let parting = async {
            self.parting.notified().await;
            host.hand_over().await;
            host.leave_deposits().await;
        };
        tokio::select! {
            biased;
            () = self.killed.notified() => Ok(()),
            () = parting => Ok(()),
            fault = all_or_first_error(committers.into_iter().map(Committer::run)) => fault.map(drop),
            fault = host.clone().run(callers.boxed_local()) => Err(fault),
            never = reporting => never,
            never = stopping => never,
        }
    }
}

/// A journal entry that takes its whole length in the log.
pub(super) fn incompressible(bytes: usize) -> Value {
    let mut random = SmallRng::seed_from_u64(0);
    Vec::from_iter((0..bytes).map(|_| random.random::<u8>())).into()
}

thread_local! {
    /// How far ahead each of the first three nodes' wall clocks is.
    pub(super) static LEADS_MS: Cell<[u64; 3]> = const { Cell::new([0; 3]) };
}

fn wall_clock_of(node: NodeIndex) -> fn() -> u64 {
    fn read<const NODE: usize>() -> u64 {
        turmoil::elapsed().as_millis() as u64 + LEADS_MS.get().get(NODE).unwrap_or(&0)
    }
    [read::<0>, read::<1>, read::<2>, read::<3>][usize::from(node).min(3)]
}
