//! A failure detector for nodes that are up, but slow or out of reach for those who need them.
//!
//! Raft notices only a leader that its followers cannot hear. So every process, client or node,
//! probes each store node ten times a second. It suspects the [`outliers`], which take far longer than
//! the median node. That compares nodes with their peers, so a process that is itself slow or cut
//! off suspects nobody, and nor does an overload of the whole store.
//!
//! Some probes, and their answers, are padded to fill a packet, since a path may lose only those.
//!
//! A client's probes also name the nodes that it suspects. A node takes another for *impaired*
//! if it suspects that one itself, or if most of the clients that reach it do. What follows from
//! that is in `health::failover`, and affects nothing that is correct.
//!
//! Probes also let a node count its clients. The larger the [`crowd`], the longer the
//! *call interval* that it asks of them, so that its calls a second stay bounded, as in RTCP.
//! And their answers carry the [`clocks`] from which the store takes its time.

mod clocks;
mod crossings;
pub(crate) mod crowd;
mod outliers;
mod probes;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use leaseflow_protocol::Value;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use self::clocks::Clocks;
pub(crate) use self::crossings::Crossings;
use self::outliers::{Lag, WIDE_MARGIN, WINDOW};
use super::reach::Reach;
use crate::membership::Nodes;
use crate::net::timeouts::TRANSFER_SILENCE_MAX;
use crate::net::{Connection, within};
use crate::shape::NodeIndex;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Then it is dialled again, since TCP backs off for far longer than most faults last.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a client counts after its last probe.
const OPINION_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct Probe {
    /// Whom the sender suspects, if it is a client.
    pub suspects: Option<Nodes>,
    /// The nodes that have answered none of its probes for longer than congestion explains.
    pub silent: Nodes,
    /// The nodes that a client has long messages [`Crossings`] to or from.
    pub crossing: Nodes,
    pub padding: Value,
}

/// The node's call interval, its wall clock, and the probe's padding after its machine's id. An earlier
/// release sends only the padding, which is zeros, and ignores all of that.
pub(crate) type Echo = (u64, u64, Value);

/// What one process knows of the links to the store's nodes.
#[derive(Default)]
pub struct Detector {
    pub crossings: Crossings,
    state: Mutex<State>,
    connections: AtomicU64,
    call_interval_ms: AtomicU64,
    first_pause: OnceLock<Instant>,
}

#[derive(Default)]
struct State {
    links: BTreeMap<NodeIndex, Link>,
    /// At a node: each client's last probe, by the number of its connection.
    opinions: BTreeMap<u64, Opinion>,
    /// At a node: the connections on which clients probe it. A crowd is no smaller for being late.
    clients: BTreeSet<u64>,
    clocks: Clocks,
    fixed_call_interval_ms: Option<u64>,
    /// At a client: when it was last seen to run, and from when it may dial.
    running: Option<(Instant, Instant)>,
}

struct Opinion {
    heard_at: Instant,
    suspects: Nodes,
    silent: Nodes,
}

#[derive(Default)]
struct Link {
    /// The latest first.
    round_trips: [Duration; WINDOW],
    least_round_trip: Option<Duration>,
    unanswered_since: Option<Instant>,
    lag: Lag,
    /// Whether the last dial was refused, as by a machine whose node is not running.
    is_down: bool,
    call_interval_ms: u64,
}

/// One store node's evidence against another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Suspicion {
    /// The node that is slow or out of reach.
    pub node: NodeIndex,
    /// Whether it is so for the node that says this.
    pub is_first_hand: bool,
    /// For how many clients it is so.
    pub clients_affected: usize,
    /// How many reach the node that says this.
    pub clients: usize,
}

impl Suspicion {
    pub(crate) fn affects_most_clients(&self) -> bool {
        2 * self.clients_affected > self.clients
    }
}

impl Link {
    fn delay(&self) -> Duration {
        self.round_trips[0]
            .max(self.unanswered_since.map_or(Duration::ZERO, |since| since.elapsed()))
    }

    fn record_answer(&mut self, round_trip: Duration) {
        self.round_trips.rotate_right(1);
        (self.round_trips[0], self.unanswered_since) = (round_trip, None);
        self.least_round_trip = Some(round_trip.min(self.least_round_trip.unwrap_or(round_trip)));
    }

    /// The least of its last round trips, so that a stall does not pass for distance. `None` if it
    /// has fallen silent.
    fn distance(&self) -> Option<Duration> {
        let is_heard = !self.is_down && self.delay() <= 2 * self.round_trips[0] + PROBE_INTERVAL;
        self.round_trips.into_iter().take(3).min().filter(|_| is_heard)
    }

    fn is_answering(&self) -> bool {
        !self.is_down && self.delay() < PROBE_TIMEOUT
    }
}

impl State {
    fn suspects(&self) -> Nodes {
        self.links.iter().filter(|(_, link)| link.lag.is_suspect).map(|(node, _)| *node).collect()
    }

    fn silent(&self) -> Nodes {
        let silent = self.links.iter().filter(|(_, link)| link.delay() > TRANSFER_SILENCE_MAX);
        silent.map(|(node, _)| *node).collect()
    }

    fn answering_or_all(&self) -> impl Iterator<Item = &Link> {
        let is_any_answering = self.links.values().any(Link::is_answering);
        self.links.values().filter(move |link| link.is_answering() || !is_any_answering)
    }

    /// What a node asks of its clients.
    fn own_call_interval_ms(&self) -> u64 {
        let usual_ms = crowd::call_interval_ms(self.clients.len(), self.links.len() + 1);
        self.fixed_call_interval_ms.unwrap_or(usual_ms)
    }

    /// The longest that any node asks for. A process that hears none goes by what they last said.
    fn call_interval_ms(&self) -> u64 {
        let asked = self.answering_or_all().map(|link| link.call_interval_ms);
        asked.fold(self.own_call_interval_ms(), u64::max).min(crowd::CALL_INTERVAL_MS_MAX)
    }
}

impl Detector {
    /// The longest that any node asks for. Zero unless the store is crowded.
    pub(crate) fn call_interval_ms(&self) -> u64 {
        self.call_interval_ms.load(Ordering::Relaxed)
    }

    fn end_round(&self, is_node: bool) {
        let mut state = self.lock();
        state.opinions.retain(|_, opinion| opinion.heard_at.elapsed() < OPINION_LIFETIME);
        let nodes = state.links.len() + usize::from(is_node);
        state.judge(nodes);
        if !is_node {
            state.running.get_or_insert((Instant::now(), Instant::now()));
            state.turn_to_dial(self.call_interval_ms());
        }
        state.clocks.step(Instant::now());
        self.call_interval_ms.store(state.call_interval_ms(), Ordering::Relaxed);
    }

    /// The store's time, at one of `nodes` nodes whose own clock reads `own_ms`.
    pub(crate) fn time_ms(&self, own_ms: u64, nodes: usize) -> u64 {
        self.lock().clocks.time_ms(own_ms, nodes, Instant::now())
    }

    /// Whether it has ever heard another node's clock.
    pub(crate) fn has_heard_a_clock(&self) -> bool {
        self.lock().clocks.has_any()
    }

    /// Bounds on the clock of the median node, if this process hears several.
    pub(crate) fn median_clock_ms(&self) -> Option<[u64; 2]> {
        self.lock().clocks.median_ms(Instant::now())
    }

    /// Whether no one machine has most of the nodes that this process hears.
    pub(crate) fn are_clocks_apart(&self) -> bool {
        self.lock().clocks.are_apart()
    }

    /// The round trip to each node that answers, nearest first.
    pub(crate) fn distances(&self) -> BTreeSet<(Duration, NodeIndex)> {
        self.lock().links.iter().filter_map(|(node, it)| Some((it.distance()?, *node))).collect()
    }

    /// The lesser of the last two round trips to `node`, so that one pause does not count.
    pub(crate) fn steady_round_trip(&self, node: NodeIndex) -> Duration {
        let lesser = |Link { round_trips: [last, before, ..], .. }: &Link| *last.min(before);
        self.lock().links.get(&node).map(lesser).unwrap_or_default()
    }

    pub(crate) fn is_answering(&self, node: NodeIndex) -> bool {
        self.lock().links.get(&node).is_some_and(Link::is_answering)
    }

    /// Whether this process's own probes of `node` are often late.
    pub(crate) fn suspects(&self, node: NodeIndex) -> bool {
        self.lock().links.get(&node).is_some_and(|link| link.lag.is_suspect)
    }

    /// Whether it is fit to be a gateway, or to be called by one. Any node will do for that, so one
    /// stall in the last few seconds is reason enough to pass it over.
    pub(crate) fn is_calm(&self, node: NodeIndex) -> bool {
        let is_calm = |Link { lag, .. }: &Link| !lag.is_suspect && lag.stalled_rounds == 0;
        self.lock().links.get(&node).is_none_or(is_calm)
    }

    pub(crate) fn is_impaired(&self, node: NodeIndex) -> bool {
        let suspicion = self.suspicion(node);
        suspicion.is_first_hand || suspicion.affects_most_clients()
    }

    /// Whether most clients suspect `node`, though it answers this one at once.
    pub(crate) fn is_impaired_only_for_clients(&self, node: NodeIndex) -> bool {
        let is_prompt = self.lock().links.get(&node).is_some_and(|it| it.delay() < WIDE_MARGIN);
        is_prompt && self.suspicion(node).affects_most_clients()
    }

    pub(crate) fn is_silent_for_most_clients(&self, node: NodeIndex) -> bool {
        let opinions = &self.lock().opinions;
        2 * opinions.values().filter(|opinion| opinion.silent.contains(&node)).count()
            > opinions.len()
    }

    /// How many clients reach this node, which is `me`, and do not suspect it.
    pub(crate) fn clients_served(&self, me: NodeIndex) -> usize {
        let Suspicion { clients, clients_affected, .. } = self.suspicion(me);
        clients - clients_affected
    }

    /// Of this node, which is `me`.
    pub(crate) fn reach(&self, me: NodeIndex) -> Reach {
        let nodes_missed = self.lock().nodes_missed();
        Reach { nodes_missed, clients: self.clients_served(me) }
    }

    /// Leaves out the nodes that are plainly down.
    pub(crate) fn suspicions(&self) -> Vec<Suspicion> {
        let is_up = |(node, link): (&NodeIndex, &Link)| (!link.is_down).then_some(*node);
        let nodes: Vec<_> = self.lock().links.iter().filter_map(is_up).collect();
        let suspicions = nodes.into_iter().map(|node| self.suspicion(node));
        suspicions.filter(|it| it.is_first_hand || it.clients_affected > 0).collect()
    }

    fn suspicion(&self, node: NodeIndex) -> Suspicion {
        let (is_first_hand, state) = (self.suspects(node), self.lock());
        let affected = state.opinions.values().filter(|opinion| opinion.suspects.contains(&node));
        let (clients_affected, clients) = (affected.count(), state.opinions.len());
        Suspicion { node, is_first_hand, clients_affected, clients }
    }

    /// A node's end of one process's probes.
    pub(crate) async fn serve(
        &self,
        mut prober: Connection,
        wall_ms: fn() -> u64,
    ) -> io::Result<()> {
        let number = self.connections.fetch_add(1, Ordering::Relaxed);
        let _leave = scopeguard::guard((), |()| _ = self.lock().clients.remove(&number));
        loop {
            let Probe { suspects, silent, crossing, padding } =
                within(2 * PROBE_TIMEOUT, prober.receive()).await?;
            if let Some(suspects) = suspects {
                prober.admit_client()?;
                let opinion = Opinion { heard_at: Instant::now(), suspects, silent };
                self.lock().opinions.insert(number, opinion);
                self.lock().clients.insert(number);
                self.crossings.record_news(crossing);
            }
            let interval_ms = self.lock().own_call_interval_ms();
            let padding = [&leaseflow_net::machine_id().0.to_le_bytes()[..], &padding].concat();
            prober.send::<Echo>(&(interval_ms, wall_ms(), padding.into())).await?;
        }
    }

    fn change(&self, node: NodeIndex, change: impl FnOnce(&mut Link)) {
        change(self.lock().links.entry(node).or_default());
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the detector")
    }
}
