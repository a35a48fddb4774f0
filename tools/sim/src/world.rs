//! The whole simulated cluster, and the loop that moves it through time.

use std::mem;

use leaseflow_machines::MemoryStore;
use leaseflow_protocol::store::{Layout, Reply, Request, Shard, Unavailable};
use leaseflow_protocol::{Key, Record};
use tracing::debug;

use crate::Tally;
use crate::agenda::{Agenda, MS};
use crate::backups::Backup;
use crate::clients::Clients;
use crate::dice::Dice;
use crate::faults::Faults;
use crate::group::{Entry, Group, UPKEEP_INTERVAL_US};
use crate::history::History;
use crate::ledger::Ledger;
use crate::network::{Network, Node};
use crate::queues::SharedLog;
use crate::splits::Splits;
use crate::store_client::{Order, Response};
use crate::violation::{Checked, require};
use crate::worker::{Input, Worker};

/// The wall clock when a simulation starts.
pub(crate) const EPOCH_UNIX_MS: u64 = 1_800_000_000_000;
/// Far more than any healthy simulation needs, so a livelock fails rather than hangs.
const EVENTS_MAX: u64 = 5_000_000;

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
}

/// Who waits for a reply, and under which number.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    pub(crate) worker: usize,
    number: u64,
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
    store_timeout_us: u64,
    store_calls: u64,
    events: u64,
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

    pub(crate) fn run_for(&mut self, duration_us: u64) -> Checked {
        let limit_us = self.now_us() + duration_us;
        while let Some(event) = self.agenda.next_until(limit_us) {
            self.events += 1;
            require!(self.events < EVENTS_MAX, Progress, "the cluster never calms down");
            match event {
                Event::NewRequest => self.new_request(),
                Event::Send(request) => self.send_request(request),
                Event::Input(worker, input) => self.receive(worker, input),
                Event::Poll(worker) => self.poll(worker)?,
                Event::Start(worker) => self.start(worker),
                Event::Store(_, order) if self.splits.drops(&order, self.now_us()) => {}
                Event::Store(caller, order) => self.serve(caller, order)?,
                Event::Commit(shard) => self.commit(shard)?,
                Event::Propose(shard, entry) if self.group(shard).leader.is_some() => {
                    self.propose(shard, *entry);
                }
                Event::Tend(shard) => self.tend(shard)?,
                Event::Failover(shard) if self.faults.are_on => {
                    let until_us = self.now_us() + self.dice.magnitude(1..=1000 * MS);
                    self.depose(shard, until_us)?;
                }
                Event::Propose(..) | Event::Failover(_) => {}
                Event::Elected(shard) => self.elect(shard),
                Event::Fault(victim) => self.strike(victim)?,
                Event::Strand { giver, claimer, shard, until_us } => {
                    self.strand(giver, claimer, shard, until_us);
                }
                Event::Backup(backup) => self.back_up(backup)?,
            }
        }
        Ok(())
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

    /// Makes the calls of a worker's client. Each ends with its first reply or its timeout, though
    /// the request may still arrive after that.
    pub(crate) fn call_store(&mut self, worker: usize) -> Checked {
        let client = self.workers[worker].store_client();
        self.tally.add("replies_of_earlier_epochs", mem::take(&mut client.replies_ignored));
        for grant in client.accepted.drain(..) {
            self.ledger.observe_acceptance(grant, &mut self.tally)?;
        }
        for (purpose, mut order, pause_us) in mem::take(&mut client.outgoing) {
            self.store_calls += 1;
            let caller = Caller { worker, number: self.store_calls };
            self.workers[worker].store_client().awaited.insert(caller.number, purpose);
            let delay_us = pause_us + self.faults.meddle(&mut self.dice, &mut order);
            let mut timeout_us = self.dice.magnitude(MS..=self.store_timeout_us);
            for arrival_us in self.arrivals_us(Node::Worker(worker), order.receiver()) {
                self.agenda.at(arrival_us + delay_us, Event::Store(caller, order.clone()));
                timeout_us = self.store_timeout_us;
            }
            let failure = Input::Store(caller.number, Err(Unavailable(String::new())));
            self.agenda.after(pause_us + timeout_us, Event::Input(worker, failure));
        }
        Ok(())
    }

    /// The true time, which few clocks here show.
    pub(crate) fn unix_ms(&self) -> u64 {
        EPOCH_UNIX_MS + self.now_us() / MS
    }

    /// Has the store carry out a request now, while the ledger watches.
    pub(crate) fn apply(&mut self, request: Request) -> Checked<Reply> {
        if let Request::Records(shard, _) = request {
            let entry = Entry { order: Some(Order::Serve(request)), ..Entry::default() };
            return self.apply_entry(shard, &entry);
        }
        let wall_ms = self.unix_ms().saturating_add_signed(self.store_clock_error_ms);
        let reply =
            self.store.apply(request.clone(), wall_ms).expect("only a record shard can fail");
        debug!("{} store serves {request:?} -> {reply:?}", self.now_us());
        self.ledger.observe(&request, &reply, &self.workers, &mut self.tally)?;
        Ok(reply)
    }

    fn serve(&mut self, caller: Caller, order: Order) -> Checked {
        debug!("{} store takes the call of {caller:?}", self.now_us());
        self.consider_ambush(caller.worker, &order);
        let receiver = order.receiver();
        match order {
            Order::Claim(shard, claim) => self.serve_claim(caller, shard, &claim)?,
            Order::Serve(Request::Records(shard, _)) | Order::Replay(shard, _) => {
                self.serve_by_log(caller, shard, order)?;
            }
            Order::Serve(request) => {
                let mut reply = self.apply(request)?;
                // No journal here is long enough to fill a page, but any page may be short.
                if let Reply::Entries { entries, .. } = &mut reply {
                    entries.truncate(self.dice.magnitude(1..=32) as usize);
                }
                self.respond(receiver, caller, Ok(Response::Logged(reply)));
            }
        }
        Ok(())
    }

    pub(crate) fn respond(&mut self, from: Node, to: Caller, with: Result<Response, Unavailable>) {
        if let Some(arrival_us) = self.arrivals_us(from, Node::Worker(to.worker)).min() {
            self.agenda.at(arrival_us, Event::Input(to.worker, Input::Store(to.number, with)));
        }
    }

    /// The record of `key` just as its leader stores it.
    pub(crate) fn record(&self, key: &Key) -> Option<&Record> {
        self.groups[usize::from(self.store.layout().shard_of(key).0)].tables[0].get(key)
    }
}
