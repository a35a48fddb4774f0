//! The whole simulated cluster, and the loop that moves it through time.

use leaseflow_engine::Call;
use leaseflow_machines::MemoryStore;
use leaseflow_protocol::store::{Layout, Reply, Request, Unavailable};
use tracing::debug;

use crate::Tally;
use crate::agenda::{Agenda, MS};
use crate::backups::Backup;
use crate::clients::Clients;
use crate::dice::Dice;
use crate::faults::Faults;
use crate::history::History;
use crate::ledger::Ledger;
use crate::network::{Network, Node};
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
    Store {
        worker: usize,
        number: u64,
        request: Request,
    },
    /// One of the seed's faults strikes this worker, or any.
    Fault(Option<usize>),
    /// A backup takes its next step.
    Backup(Box<Backup>),
}

pub(crate) struct World {
    pub(crate) dice: Dice,
    pub(crate) agenda: Agenda<Event>,
    pub(crate) network: Network,
    pub(crate) workers: Vec<Worker>,
    pub(crate) store: MemoryStore,
    pub(crate) store_clock_error_ms: i64,
    pub(crate) ledger: Ledger,
    pub(crate) clients: Clients,
    pub(crate) faults: Faults,
    pub(crate) history: History,
    pub(crate) tally: Tally,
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
        let mut world = Self {
            agenda,
            network: Network::draw(&mut dice),
            workers,
            store: MemoryStore::new(Layout::even(dice.within(1..=3) as u16)),
            store_clock_error_ms: 0,
            ledger: Ledger::default(),
            clients: Clients::draw(&mut dice),
            faults: Faults::draw(&mut dice),
            history: History::default(),
            tally: Tally::default(),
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
    /// The races of read leases need many recalls, close together.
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
                Event::Store { worker, number, request } => self.serve(worker, number, request)?,
                Event::Fault(victim) => self.strike(victim),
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

    /// A call ends with its first reply or its timeout. The request may still arrive after that.
    pub(crate) fn call_store(&mut self, worker: usize, call: Call, mut request: Request) {
        self.store_calls += 1;
        let number = self.store_calls;
        self.workers[worker].await_store(number, call);
        let delay_us = self.faults.meddle(&mut self.dice, &mut request);
        let mut timeout_us = self.dice.magnitude(MS..=self.store_timeout_us);
        for arrival_us in self.arrivals_us(Node::Worker(worker), Node::serving(&request)) {
            let request = request.clone();
            self.agenda.at(arrival_us + delay_us, Event::Store { worker, number, request });
            timeout_us = self.store_timeout_us;
        }
        let failure = Input::Store(number, Err(Unavailable(String::new())));
        self.agenda.after(timeout_us, Event::Input(worker, failure));
    }

    /// The true time, which few clocks here show.
    pub(crate) fn unix_ms(&self) -> u64 {
        EPOCH_UNIX_MS + self.now_us() / MS
    }

    /// Has the store carry out a request now, while the ledger watches.
    pub(crate) fn apply(&mut self, request: Request) -> Checked<Reply> {
        let wall_ms = self.unix_ms().saturating_add_signed(self.store_clock_error_ms);
        let reply =
            self.store.apply(request.clone(), wall_ms).expect("keys go to their own shards");
        debug!("{} store serves {request:?} -> {reply:?}", self.now_us());
        self.ledger.observe(&request, &reply, &self.workers, &mut self.tally)?;
        Ok(reply)
    }

    fn serve(&mut self, worker: usize, number: u64, request: Request) -> Checked {
        debug!("{} store takes call {number} of worker {worker}", self.now_us());
        let mut reply = self.apply(request.clone())?;
        // No journal here is long enough to fill a page, but any page may be short.
        if let Reply::Entries { entries, .. } = &mut reply {
            entries.truncate(self.dice.magnitude(1..=32) as usize);
        }
        self.consider_ambush(worker, &request);
        if let Some(arrival_us) =
            self.arrivals_us(Node::serving(&request), Node::Worker(worker)).min()
        {
            self.agenda.at(arrival_us, Event::Input(worker, Input::Store(number, Ok(reply))));
        }
        Ok(())
    }
}
