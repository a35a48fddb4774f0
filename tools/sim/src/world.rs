//! The whole simulated cluster, and all that can happen to it.

use leaseflow_engine::Upload;
use leaseflow_machines::MemoryStore;
use leaseflow_protocol::store::{Layout, Shard};
use leaseflow_protocol::{Key, Record};

use crate::agenda::{Agenda, MS};
use crate::archive::Archive;
use crate::backups::Backup;
use crate::clients::Clients;
use crate::dice::Dice;
use crate::faults::Faults;
use crate::group::{Entry, Group, UPKEEP_INTERVAL_US};
use crate::history::History;
use crate::ledger::Ledger;
use crate::network::{Network, Node};
use crate::queues::log::SharedLog;
use crate::splits::Splits;
use crate::store_client::{Caller, Order};
use crate::tally::Tally;
use crate::worker::{Input, Worker};

/// The wall clock when a simulation starts.
pub(crate) const EPOCH_UNIX_MS: u64 = 1_800_000_000_000;

pub(crate) enum Event {
    /// A client makes up a request, and sends it.
    NewRequest,
    /// A client sends a copy of this request.
    Send(usize),
    /// Something reaches a worker, whether or not that is running.
    Input(usize, Input),
    /// A worker looks at what has reached it.
    Poll(usize),
    Start(usize),
    /// A request reaches its shard.
    Store(Caller, Order),
    /// A record group applies the entries that are due.
    Commit(Shard),
    /// An entry that a former leader prepared reaches the log after all.
    Propose(Shard, Box<Entry>),
    Tend(Shard),
    Failover(Shard),
    Elected(Shard),
    /// One of the seed's faults strikes this worker, or any.
    Fault(Option<usize>),
    /// A worker that has just claimed a key dies, and the one that freed it cannot write it back.
    Strand {
        giver: usize,
        claimer: usize,
        shard: Shard,
        until_us: u64,
    },
    /// A backup takes its next step.
    Backup(Box<Backup>),
    Kill(usize),
    /// A segment reaches the archive.
    Upload(Box<Upload>),
    WriteCuts,
    /// The expiry horizon moves.
    Reclaim,
}

pub(crate) struct World {
    pub(crate) dice: Dice,
    pub(crate) agenda: Agenda<Event>,
    pub(crate) network: Network,
    pub(crate) workers: Vec<Worker>,
    /// Only its meta and journal shards are used.
    pub(crate) store: MemoryStore,
    pub(crate) groups: Vec<Group>,
    pub(crate) splits: Splits,
    pub(crate) store_clock_error_ms: i64,
    pub(crate) ledger: Ledger,
    pub(crate) clients: Clients,
    pub(crate) faults: Faults,
    pub(crate) history: History,
    pub(crate) tally: Tally,
    /// There is one once workflows emit and schedule.
    pub(crate) queue_log: Option<SharedLog>,
    pub(crate) archive: Option<Archive>,
    pub(crate) watches_queries: bool,
    pub(crate) store_timeout_us: u64,
    pub(crate) store_calls: u64,
    pub(crate) events: u64,
}

impl World {
    pub(crate) fn new(seed: u64) -> Self {
        let mut dice = Dice::new(seed);
        let mut agenda = Agenda::new();
        let workers = Worker::draw_all(&mut dice);
        (0..workers.len()).for_each(|worker| agenda.after(0, Event::Start(worker)));
        let layout = Layout::even(dice.within(1..=3) as u16);
        for shard in layout.shards() {
            agenda.after(0, Event::Elected(shard));
            agenda.after(dice.within(1..=UPKEEP_INTERVAL_US), Event::Tend(shard));
        }
        let mut world = Self {
            agenda,
            network: Network::draw(&mut dice),
            workers,
            groups: layout.shards().map(|_| Group::draw(&mut dice)).collect(),
            splits: Splits::draw(seed, &layout),
            ledger: Ledger::new(layout.clone()),
            store: MemoryStore::new(layout),
            store_clock_error_ms: 0,
            clients: Clients::draw(&mut dice),
            faults: Faults::draw(&mut dice),
            history: History::default(),
            tally: Tally::default(),
            queue_log: None,
            archive: None,
            watches_queries: false,
            store_timeout_us: dice.magnitude(100 * MS..=2000 * MS),
            store_calls: 0,
            events: 0,
            dice,
        };
        if world.dice.chance(0.2) {
            world.share_eagerly();
        }
        world
    }

    pub(crate) fn with_shelves(mut self) -> Self {
        self.clients.workload.dwell_on_shelves();
        self
    }

    /// Most requests then add to plain values, which are split as soon as they are hot.
    pub(crate) fn with_credits(mut self) -> Self {
        self.clients.workload.dwell_on_credits(&mut self.dice);
        self.workers.iter_mut().for_each(|it| it.config.split_runs_per_second_min = Some(0));
        self
    }

    /// With the usual threshold, a key is seldom shared again once it has been written.
    /// The races of read leases need many revocations, close together.
    fn share_eagerly(&mut self) {
        for worker in &mut self.workers {
            worker.config.uses_per_write_min = self.dice.pick(&[0, 0, 2]);
        }
        if self.dice.chance(0.6) {
            self.clients.workload.dwell_on_tariffs();
        }
    }

    pub(crate) fn now_us(&self) -> u64 {
        self.agenda.now_us()
    }

    /// When a message sent now arrives: never, once or twice.
    pub(crate) fn arrivals_us(
        &mut self,
        from: Node,
        to: Node,
    ) -> impl Iterator<Item = u64> + use<> {
        let now_us = self.now_us();
        self.network.arrivals_us(&mut self.dice, now_us, (from, to)).into_iter().flatten()
    }

    /// The true time, which few clocks here show.
    pub(crate) fn unix_ms(&self) -> u64 {
        EPOCH_UNIX_MS + self.now_us() / MS
    }

    /// The record of `key` just as its leader stores it.
    pub(crate) fn record(&self, key: &Key) -> Option<&Record> {
        self.groups[usize::from(self.store.layout().shard_of(key).0)].tables[0].get(key)
    }
}
