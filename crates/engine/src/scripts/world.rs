//! Three workers and a store, joined by a network that does as it is told.

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use leaseflow_machines::MemoryStore;
use leaseflow_protocol::access::{Bearer, GoodTokens};
use leaseflow_protocol::advice::Advice;
use leaseflow_protocol::expiry::{ClockLag, StoreTime};
use leaseflow_protocol::membership::Profile;
use leaseflow_protocol::request::{Answer, Operation, Outcome};
use leaseflow_protocol::store::{
    Groups, JournalRequest, Layout, MetaRequest, RecordGroup, RecordRequest, Reply, Request, Shard,
    Unavailable,
};
use leaseflow_protocol::trial::Findings;
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::workflow::Secret;
use leaseflow_protocol::{AfterImage, Id, Key, Record, Space, Tenure, Value};

use super::FAILOVER_MS;
use super::packet::{Body, Kind, Packet, message_kind, request_kind};
use super::workflows::Workflows;
use crate::config::TICK_MS;
use crate::{Action, Config, Counter, Engine, Gauges, Quotas, Submission, Ticket};

/// Far more than any script delivers while no time passes.
const PACKETS_AT_ONCE_MAX: usize = 1_000_000;

pub(super) struct World {
    /// Makes claims arrive without their *leads*: the `known` records, which are only a shortcut.
    pub drops_leads: bool,
    /// Gives all requests one priority, as copies of one forwarded request have.
    pub ties_priorities: bool,
    /// No workflow is deployed, though `keys` still gives its hints.
    pub lacks_code: bool,
    pub has_queries: bool,
    /// Every part's time slice is used up once it has looked at the time this often.
    pub looks_in_time: usize,
    /// The most runs that one part has made.
    pub runs_in_a_part_max: usize,
    /// Messages from the first worker of each pair to the second are lost.
    pub broken_links: Vec<(usize, usize)>,
    /// Calls to this record shard wait in the network.
    pub lost_shard: Option<Shard>,
    /// It answers claims all the same, as a leader may that has lost its followers.
    pub lost_shard_grants: bool,
    /// It comes back by itself then, for a script that is kept waiting meanwhile.
    pub lost_until_ms: u64,
    /// Claims and reads of this key wait, as if its shard had been split, and its group were out.
    pub lost_key: Option<Key>,
    /// Calls that need this group of a split shard wait.
    pub lost_group: Option<RecordGroup>,
    pub groups: Groups,
    pub store_clock_error_ms: i64,
    /// What runs are told of that clock.
    pub store_time: StoreTime,
    /// Otherwise the time is read as soon as a worker asks.
    pub holds_readings: bool,
    /// Of whichever worker takes a request.
    pub lag: ClockLag,
    /// The token that requests are sent with.
    pub bearer: Option<Bearer>,
    /// A batch that is held is confirmed at once, under the same ticket.
    pub confirms: bool,
    /// The workflow that an open trial runs in place of any other, once that is loaded.
    pub trial_code: Option<&'static str>,
    pub findings: Findings,
    store: MemoryStore,
    engines: Vec<Engine>,
    paused: Vec<usize>,
    held: Vec<(usize, Kind)>,
    packets: Vec<Packet>,
    answers: HashMap<Ticket, Answer>,
    tickets: u64,
    pub now_ms: u64,
    /// How often a client has been told of a better worker.
    pub advice_count: usize,
    pub last_advice: Option<Advice>,
    /// The size of the largest append that the store has been sent.
    pub largest_entry_bytes: usize,
}

fn new_engine(index: u64, layout: &Layout, adjust: impl Fn(&mut Config)) -> Engine {
    let (name, url, peer_address) = (index.to_string(), index.to_string(), index.to_string());
    let mut config = Config::new(Profile {
        name,
        url,
        peer_address,
        lease_timeout_ms: 2000,
        program: Default::default(),
        zone: None,
    });
    // Scripts have too few keys to fill a call.
    config.write_back_delay_ms_max = 50;
    adjust(&mut config);
    Engine::new(config, layout.clone(), index << 32)
}

impl World {
    pub(super) fn new() -> Self {
        Self::with(|_| {})
    }

    /// For a script about handoffs. Its keys are idle, so as workers are set up they are released
    /// early. Only the second world hands them off.
    pub(super) fn both_ways() -> [Self; 2] {
        [Self::new(), Self::with(|config| config.releases_early = false)]
    }

    /// For a script about work that goes to a hot key, which might otherwise come to the work.
    pub(super) fn with_hot_keys_staying() -> Self {
        Self::with(|config| config.rebalances = false)
    }

    pub(super) fn with(adjust: impl Fn(&mut Config)) -> Self {
        Self::of(Layout::even(2), adjust)
    }

    pub(super) fn of(layout: Layout, adjust: impl Fn(&mut Config)) -> Self {
        Self::on(MemoryStore::new(layout), adjust)
    }

    pub(super) fn on(store: MemoryStore, adjust: impl Fn(&mut Config)) -> Self {
        Self::starting_at(0, store, adjust)
    }

    pub(super) fn starting_at(
        now_ms: u64,
        store: MemoryStore,
        adjust: impl Fn(&mut Config),
    ) -> Self {
        let layout = store.layout().clone();
        let mut world = Self {
            drops_leads: false,
            ties_priorities: false,
            lacks_code: false,
            has_queries: true,
            looks_in_time: usize::MAX,
            runs_in_a_part_max: 0,
            broken_links: Vec::new(),
            store_clock_error_ms: 0,
            store_time: StoreTime::default(),
            holds_readings: false,
            lag: ClockLag::NONE,
            lost_shard: None,
            lost_shard_grants: false,
            lost_until_ms: u64::MAX,
            lost_key: None,
            lost_group: None,
            groups: Groups::unsplit(&layout),
            bearer: None,
            confirms: true,
            trial_code: None,
            findings: Findings::default(),
            engines: (0..3).map(|index| new_engine(index, &layout, &adjust)).collect(),
            store,
            paused: Vec::new(),
            held: Vec::new(),
            packets: Vec::new(),
            answers: HashMap::new(),
            tickets: now_ms << 32,
            now_ms,
            advice_count: 0,
            last_advice: None,
            largest_entry_bytes: 0,
        };
        world.wait(500);
        world
    }

    /// Starts more workers, until there are `workers`.
    pub(super) fn grow_to(&mut self, workers: usize) {
        self.grow_with(workers, |_| {});
    }

    pub(super) fn grow_with(&mut self, workers: usize, adjust: impl Fn(&mut Config)) {
        for index in self.engines.len()..workers {
            self.engines.push(new_engine(index as u64, self.store.layout(), &adjust));
        }
        self.wait(1000);
    }

    /// Gives each shard a second group, which takes those of its slots that `moves` picks.
    pub(super) fn split(&mut self, moves: impl Fn(usize) -> bool) {
        let (layout, shards) = (self.layout(), self.layout().shards().len());
        let owner = |slot| slot % shards + if moves(slot) { shards } else { 0 };
        self.groups = Groups::new(layout, |slot| RecordGroup(owner(slot) as u16));
        self.engines.iter_mut().for_each(|engine| engine.set_groups(self.groups.clone()));
    }

    pub(super) fn finalize(&mut self, version: ClusterVersion) {
        self.store.enter(version);
        self.wait(500);
    }

    /// Puts a record in the store, as some other release's worker would have.
    pub(super) fn write_back(&mut self, key: Key, record: Record) {
        let shard = self.layout().shard_of(&key);
        self.ask(Request::Records(
            shard,
            RecordRequest::WriteBack(vec![AfterImage { key, record }].into()),
        ));
    }

    pub(super) fn copy_of_store(&self) -> MemoryStore {
        self.store.clone()
    }

    pub(super) fn layout(&self) -> &Layout {
        self.store.layout()
    }

    /// Leaves `worker` holding `key`, with a count of 1 that is written back.
    pub(super) fn place(&mut self, worker: usize, key: &str) {
        assert_eq!(self.run(worker, "read", &[key]), [0]);
        assert_eq!(self.run(worker, "add", &[key]), [1]);
        self.wait(100);
    }

    /// Sends a request, and delivers nothing.
    pub(super) fn submit(
        &mut self,
        worker: usize,
        workflow: &str,
        keys: &[&str],
        id: Option<&str>,
    ) -> Ticket {
        self.submit_dated(worker, workflow, keys, id.map(Into::into))
    }

    pub(super) fn submit_dated(
        &mut self,
        worker: usize,
        workflow: &str,
        keys: &[&str],
        id: Option<Id>,
    ) -> Ticket {
        let arguments = serde_json::to_vec(keys).unwrap().into();
        self.submit_operation(worker, Operation::Run { workflow: workflow.into(), arguments, id })
    }

    pub(super) fn submit_operation(
        &mut self,
        worker: usize,
        operation: impl Into<crate::Command>,
    ) -> Ticket {
        self.submit_at(worker, operation, self.now_ms, 10_000)
    }

    pub(super) fn submit_at(
        &mut self,
        worker: usize,
        operation: impl Into<crate::Command>,
        unix_ms: u64,
        timeout_ms: u32,
    ) -> Ticket {
        self.tickets += 1;
        let seed = if self.ties_priorities { 0 } else { self.tickets };
        let submission = Submission::new(
            operation,
            timeout_ms,
            unix_ms,
            seed,
            Secret([self.tickets as u8; 16]),
            &mut Workflows { has_queries: self.has_queries, ..Workflows::deployed() },
        );
        let submission = submission.unwrap().on_behalf_of(self.bearer).lagging(self.lag);
        self.engines[worker].handle_request(self.now_ms, Ticket(self.tickets), submission);
        Ticket(self.tickets)
    }

    /// Sends a request, and delivers all that can be delivered.
    pub(super) fn start(&mut self, worker: usize, workflow: &str, keys: &[&str]) -> Ticket {
        let ticket = self.submit(worker, workflow, keys, None);
        self.settle();
        ticket
    }

    /// Runs a workflow that must commit with no time passing.
    #[track_caller]
    pub(super) fn run(&mut self, worker: usize, workflow: &str, keys: &[&str]) -> Vec<u64> {
        let ticket = self.start(worker, workflow, keys);
        self.result(ticket)
    }

    pub(super) fn answer(&self, ticket: Ticket) -> Option<&Answer> {
        self.answers.get(&ticket)
    }

    #[track_caller]
    pub(super) fn result(&self, ticket: Ticket) -> Vec<u64> {
        match self.answer(ticket) {
            Some(Answer::Decided { outcome: Outcome::Committed { result }, .. }) => {
                serde_json::from_slice(result).unwrap()
            }
            other => panic!("expected a commit, not {other:?}"),
        }
    }

    /// Makes a request of the store, as an operator's call would.
    pub(super) fn ask(&mut self, request: Request) -> Reply {
        let wall_ms = self.now_ms.saturating_add_signed(self.store_clock_error_ms);
        self.store.apply(request, wall_ms).unwrap()
    }

    /// The key's record, as the store gives it.
    pub(super) fn record(&mut self, key: Key) -> Record {
        let shard = self.store.layout().shard_of(&key);
        match self.ask(Request::Records(shard, RecordRequest::Read(vec![key]))) {
            Reply::Records(mut records) => records.remove(0),
            other => panic!("a read got {other:?}"),
        }
    }

    /// The queues' keys whose records have values, by name.
    pub(super) fn queue_values(&self) -> Vec<(String, Value)> {
        let records = self.store.records().filter(|(key, _)| key.space() == Space::Queue);
        records.filter_map(|(key, it)| Some((key.name().to_owned(), it.value.clone()?))).collect()
    }

    /// The count in the key's record.
    pub(super) fn stored(&self, key: &str) -> u64 {
        let value = self.store.record(&Key::user(key)).and_then(|record| record.value.as_ref());
        value.map_or(0, |value| serde_json::from_slice(value).unwrap())
    }

    /// The worker that the key's record names.
    pub(super) fn holder(&self, key: &str) -> Option<usize> {
        let holder = self.store.record(&Key::user(key))?.holder?;
        self.engines.iter().position(|engine| engine.tenure() == Some(holder))
    }

    /// A counter's sum over all workers.
    pub(super) fn count(&self, counter: Counter) -> u64 {
        self.engines.iter().map(|engine| engine.stats().get(counter)).sum()
    }

    pub(super) fn gauges(&self, worker: usize) -> Gauges {
        self.engines[worker].gauges()
    }

    pub(super) fn links_reported_by(&self, worker: usize) -> Vec<String> {
        self.engines[worker].broken_links()
    }

    pub(super) fn hot_keys_reported_by(&self, worker: usize, count_max: usize) -> Vec<Key> {
        self.engines[worker]
            .hot_keys(count_max)
            .into_iter()
            .map(|hot| Key::user(&hot.key))
            .collect()
    }

    /// What the worker's shell would be told now.
    pub(super) fn room(&mut self, worker: usize) -> Quotas {
        let mut room = Quotas::default();
        self.engines[worker].renew(&mut room);
        room
    }

    pub(super) fn abandon(&mut self, worker: usize, ticket: Ticket) {
        self.engines[worker].handle_abandoned(self.now_ms, ticket);
    }

    pub(super) fn tell_tokens(&mut self, worker: usize, tokens: Option<GoodTokens>) {
        self.engines[worker].handle_access(tokens.map(Arc::new), Arc::default());
    }

    /// Its list of tokens is out of date meanwhile.
    pub(super) fn tell_revoked_key(&mut self, worker: usize, key: [u8; 32]) {
        self.engines[worker].handle_access(None, Arc::new([key].into()));
    }

    /// Deploys, and has all but `laggard` load the code.
    pub(super) fn deploy(&mut self, laggard: Option<usize>) {
        let deploy = MetaRequest::Deploy {
            code: "code".into(),
            nonce: self.now_ms,
            note: Default::default(),
            replaces: None,
            by: None,
        };
        let Reply::Deployed(id) = self.ask(Request::Meta(deploy)) else { unreachable!() };
        let loaders = self.engines.iter_mut().enumerate().filter(|(it, _)| Some(*it) != laggard);
        loaders.for_each(|(_, engine)| engine.handle_deployed(id));
        self.wait(1000);
    }

    /// Like [`World::restart`], and waits until the one that was killed is recovered.
    pub(super) fn replace(&mut self, worker: usize, name: &str) {
        self.restart(worker, name);
        self.wait(FAILOVER_MS);
    }

    /// Kills the worker, and starts one with this name and no code in its place.
    pub(super) fn restart(&mut self, worker: usize, name: &str) {
        self.restart_with(worker, name, |_| {});
    }

    pub(super) fn restart_with(&mut self, worker: usize, name: &str, adjust: fn(&mut Config)) {
        let (name, url, peer_address) = (name.into(), String::new(), worker.to_string());
        let mut config = Config::new(Profile {
            name,
            url,
            peer_address,
            lease_timeout_ms: 2000,
            program: Default::default(),
            zone: None,
        });
        adjust(&mut config);
        self.engines[worker] = Engine::new(config, self.store.layout().clone(), self.now_ms);
        self.packets.retain(|packet| packet.worker != worker);
    }

    /// Whether the store's view says that some worker does not serve the latest deployment.
    pub(super) fn is_deploying(&self) -> bool {
        self.store.meta().view().is_deploying()
    }

    pub(super) fn show_journal_progress(&mut self, worker: usize) {
        self.engines[worker].handle_journal_progress(self.now_ms);
    }

    pub(super) fn show_peer_progress(&mut self, worker: usize, other: usize) {
        let tenure = self.tenure(other);
        self.engines[worker].handle_peer_progress(self.now_ms, tenure);
    }

    pub(super) fn leave(&mut self, worker: usize) {
        self.engines[worker].handle_leaving(self.now_ms);
    }

    pub(super) fn pause(&mut self, worker: usize) {
        self.paused.push(worker);
    }

    pub(super) fn resume(&mut self, worker: usize) {
        self.paused.retain(|paused| *paused != worker);
    }

    pub(super) fn hold(&mut self, worker: usize, kind: Kind) {
        self.held.push((worker, kind));
    }

    pub(super) fn release(&mut self, worker: usize, kind: Kind) {
        self.held.retain(|held| *held != (worker, kind));
        self.settle();
    }

    /// Delivers those that are in flight now, and goes on holding later ones.
    pub(super) fn let_through(&mut self, worker: usize, kind: Kind) {
        self.intercept_all(worker, kind).into_iter().for_each(|packet| self.deliver(packet));
        self.settle();
    }

    /// The calls of this kind that are in flight get no reply.
    pub(super) fn fail(&mut self, worker: usize, kind: Kind) {
        for packet in self.intercept_all(worker, kind) {
            let Body::Call(call, _) = packet.body else { panic!("this packet is not a call") };
            self.engines[worker].handle_store(self.now_ms, call, Err(Unavailable(String::new())));
        }
    }

    pub(super) fn intercept_all(&mut self, worker: usize, kind: Kind) -> Vec<Packet> {
        self.packets.extract_if(.., |it| (it.worker, it.kind) == (worker, kind)).collect()
    }

    pub(super) fn is_in_flight(&self, worker: usize, kind: Kind) -> bool {
        self.packets.iter().any(|packet| (packet.worker, packet.kind) == (worker, kind))
    }

    /// Takes the oldest such packet out of the network.
    #[track_caller]
    pub(super) fn intercept(&mut self, worker: usize, kind: Kind) -> Packet {
        let place =
            self.packets.iter().position(|packet| (packet.worker, packet.kind) == (worker, kind));
        self.packets.remove(place.expect("no such packet is in flight"))
    }

    /// Delivers a packet, whatever is being held.
    pub(super) fn inject(&mut self, packet: Packet) {
        self.deliver(packet);
        self.settle();
    }

    /// Answers a worker's call, which never reaches the store.
    pub(super) fn reply(&mut self, packet: Packet, reply: Reply) {
        let Body::Call(call, _) = packet.body else { panic!("this packet is not a call") };
        self.inject(Packet { body: Body::Reply(call, reply), ..packet });
    }

    pub(super) fn engine(&mut self, worker: usize) -> &mut Engine {
        &mut self.engines[worker]
    }

    pub(super) fn tenure(&self, worker: usize) -> Tenure {
        self.engines[worker].tenure().unwrap()
    }

    pub(super) fn wait(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            self.now_ms += TICK_MS;
            self.settle();
        }
    }

    pub(super) fn settle(&mut self) {
        for _ in 0..PACKETS_AT_ONCE_MAX {
            for worker in 0..self.engines.len() {
                while !self.paused.contains(&worker) && self.poll(worker) {}
            }
            self.lost_shard.take_if(|_| self.now_ms >= self.lost_until_ms);
            self.lost_group.take_if(|_| self.now_ms >= self.lost_until_ms);
            let is_free = |packet: &Packet| {
                !self.held.contains(&(packet.worker, packet.kind))
                    && !self.paused.contains(&packet.worker)
                    && !self.lost_key.as_ref().is_some_and(|key| packet.asks_for(key))
                    && !self.lost_group.is_some_and(|group| packet.needs(group, &self.groups))
                    && (!self.lost_shard.is_some_and(|shard| packet.is_call_to(shard))
                        || self.lost_shard_grants && packet.kind == Kind::Claim)
            };
            let Some(place) = self.packets.iter().position(is_free) else { return };
            let packet = self.packets.remove(place);
            self.deliver(packet);
        }
        panic!("packets are sent for ever, with no pause");
    }

    /// Says whether the worker did anything.
    fn poll(&mut self, worker: usize) -> bool {
        let actions: Vec<_> = self.engines[worker].poll_actions(self.now_ms).collect();
        let engine = &mut self.engines[worker];
        let reading = (!self.holds_readings).then(|| engine.poll_time_request()).flatten();
        reading.into_iter().for_each(|request| engine.handle_time_read(self.now_ms, request));
        let did_anything = !actions.is_empty() || reading.is_some();
        for action in actions {
            match action {
                Action::Answer(ticket, Answer::Held(nonce)) if self.confirms => {
                    let (confirm, now_ms) = (Operation::Confirm(nonce), self.now_ms);
                    let runner = &mut Workflows::deployed();
                    let submission =
                        Submission::new(confirm, 10_000, now_ms, 0, Secret::default(), runner)
                            .unwrap();
                    self.engines[worker].handle_request(now_ms, ticket, submission);
                }
                Action::Answer(ticket, answer) => {
                    assert_eq!(self.answers.insert(ticket, answer), None)
                }
                Action::Advise(_, advice) => {
                    self.advice_count += 1;
                    self.last_advice = Some(advice);
                }
                Action::Time(..) => {}
                Action::Execute(part) => {
                    let mut workflows = Workflows {
                        are_deployed: !self.lacks_code,
                        has_queries: self.has_queries,
                        store_time: self.store_time,
                        trial: self.trial_code.map(|it| {
                            Box::new(Workflows { instead: Some(it), ..Workflows::deployed() })
                        }),
                        ..Workflows::default()
                    };
                    let mut looks = 0..self.looks_in_time;
                    let executed = part.execute_while(&mut workflows, || looks.next().is_some());
                    self.runs_in_a_part_max = self.runs_in_a_part_max.max(workflows.runs);
                    self.findings.add(workflows.findings);
                    let body = Body::Results(Rc::new(Some(executed).into()));
                    self.packets.push(Packet { worker, kind: Kind::Results, body });
                }
                Action::Store(call, request) => {
                    let kind = request_kind(&request);
                    self.packets.push(Packet { worker, kind, body: Body::Call(call, request) });
                }
                Action::Send(envelope) => {
                    let member = self.engines[worker].view().member(envelope.to).unwrap();
                    let (to, kind) =
                        (member.profile.peer_address.parse().unwrap(), message_kind(&envelope));
                    if !self.broken_links.contains(&(worker, to)) {
                        self.packets.push(Packet { worker: to, kind, body: Body::Peer(envelope) });
                    }
                }
            }
        }
        did_anything
    }

    /// Delivers a packet, and nothing that follows from it.
    pub(super) fn deliver(&mut self, Packet { worker, kind, body }: Packet) {
        match body {
            Body::Call(call, mut request) => {
                if let Request::Records(_, RecordRequest::Claim { known, .. }) = &mut request {
                    known.retain(|_| !self.drops_leads);
                }
                if let Request::Journal(_, JournalRequest::Append { entry, .. }) = &request {
                    self.largest_entry_bytes = self.largest_entry_bytes.max(entry.len());
                }
                let body = Body::Reply(call, self.ask(request));
                let kind = match kind {
                    Kind::Append => Kind::AppendReply,
                    Kind::Claim => Kind::ClaimReply,
                    _ => Kind::Other,
                };
                self.packets.push(Packet { worker, kind, body });
            }
            Body::Reply(call, reply) => {
                self.engines[worker].handle_store(self.now_ms, call, Ok(reply))
            }
            Body::Results(results) => {
                self.engines[worker]
                    .handle_executed(self.now_ms, results.take().expect("not a copy"));
            }
            Body::Peer(envelope) => self.engines[worker].handle_peer(self.now_ms, envelope),
        }
    }
}
