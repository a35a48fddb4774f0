//! Prints what the engine's bookkeeping costs its thread for each job, with no sockets and no JavaScript.
//!
//! `cargo run --release -p leaseflow-engine --example bookkeeping [settle|transfer] [MILLISECONDS]`
//!
//! Three engines take turns on one thread, in simulated time. As in a worker, another thread makes
//! the requests, answers the calls to the store, and frees what is spent. The work is the same in
//! every run, so `valgrind --tool=callgrind --toggle-collect='*measured_turn'` counts its
//! instructions exactly, however busy the machine is.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::{env, fs, thread};

use leaseflow_engine::{Action, Call, Config, Counter, Engine, Envelope, Submission, Ticket};
use leaseflow_machines::MemoryStore;
use leaseflow_protocol::membership::Profile;
use leaseflow_protocol::request::{Answer, Operation, Outcome};
use leaseflow_protocol::store::{Layout, RecordRequest, Reply, Request, Unavailable};
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Secret, Stop, Transaction};
use leaseflow_protocol::{AfterImage, Key, Record, Tenure, Version};
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ENGINES: usize = 3;
/// For each engine, in each millisecond.
const ARRIVALS: usize = 50;
const RIDERS: u64 = 100_000;
const DRIVERS_PER_CITY: u64 = 2000;
const CITIES_PER_ENGINE: u64 = 10;
const JOINED_MS: u64 = 500;
const WARM_UP_MS: u64 = 500;
const PREFETCHED_MAX: usize = 32;
const BALANCE: &str = r#"{"cents":100000}"#;
const RECEIPT: &str = r#"{"riders":["0123456789abcdef"],"shares":[1250],"driver":"0123456789abcdef","city":"0123456789abcdef","fare":1250,"discount":0,"fee":250}"#;

/// The arguments are a string of keys. Each is read and written, but a receipt is only written.
struct Workflows;

fn names(arguments: &[u8]) -> impl Iterator<Item = &str> {
    str::from_utf8(arguments).expect("they are ASCII").trim_matches('"').split(' ')
}

impl Runner for Workflows {
    fn keys(&mut self, invocation: Invocation<'_>) -> Vec<Key> {
        names(invocation.arguments).map(Key::user).collect()
    }

    fn run(&mut self, invocation: Invocation<'_>, transaction: &mut dyn Transaction) -> Ending {
        let write = |name: &str| -> Result<(), Stop> {
            if name.starts_with("receipt") {
                return transaction.set(name, Some(RECEIPT.into()));
            }
            transaction.get(name)?;
            transaction.set(name, Some(BALANCE.into()))
        };
        let result = r#"{"discount":0,"fee":250}"#.into();
        names(invocation.arguments)
            .try_for_each(write)
            .map_or(Ending::Stopped, |()| Ending::Finished(Outcome::Committed { result }))
    }
}

enum Input {
    Requests(Vec<Arc<Submission>>),
    Peer(Envelope),
    Reply(Call, Result<Reply, Unavailable>),
}

/// All that is not an engine.
struct Network {
    store: MemoryStore,
    settles: bool,
    draws: u64,
    /// By when they arrive, and at which engine.
    inputs: BTreeMap<(u64, usize), Vec<Input>>,
    commits: u64,
}

fn account(kind: &str, number: u64) -> String {
    format!("{kind}:{number:016x}")
}

impl Network {
    fn new(settles: bool) -> Self {
        let mut store = MemoryStore::new(Layout::even(3));
        let cities = CITIES_PER_ENGINE * ENGINES as u64;
        let kinds = [("wallet", RIDERS), ("driver", cities * DRIVERS_PER_CITY), ("fees", cities)];
        for (kind, number) in kinds.iter().flat_map(|(kind, n)| (0..*n).map(move |it| (kind, it))) {
            let key = Key::user(&account(kind, number));
            let shard = store.layout().shard_of(&key);
            let record =
                Record { value: Some(BALANCE.into()), version: Version(1), ..Record::default() };
            let images = RecordRequest::WriteBack(vec![AfterImage { key, record }].into());
            store.apply(Request::Records(shard, images), 0).expect("the store is in memory");
        }
        Self { store, settles, draws: 0, inputs: BTreeMap::new(), commits: 0 }
    }

    fn draw(&mut self) -> u64 {
        self.draws += 1;
        xxh3_64(&self.draws.to_le_bytes())
    }

    /// The chance of a number falls about as its power of 1.5.
    fn draw_skewed(&mut self, count: u64) -> u64 {
        let share = 1.0 - self.draw() as f64 / u64::MAX as f64;
        (share.powi(-2) as u64 - 1) % count
    }

    fn request(&mut self, engine: usize, now_ms: u64) -> Arc<Submission> {
        let id = format!("{:016x}-{:019x}", self.draw(), self.draw());
        let keys = if self.settles {
            let city = self.draw_skewed(CITIES_PER_ENGINE) + CITIES_PER_ENGINE * engine as u64;
            let driver =
                account("driver", city * DRIVERS_PER_CITY + self.draw() % DRIVERS_PER_CITY);
            let rider = account("wallet", self.draw() % RIDERS);
            format!("{rider} {driver} {} receipt:{id}", account("fees", city))
        } else {
            let from = self.draw_skewed(RIDERS);
            let to = (from + 1 + self.draw_skewed(RIDERS - 1)) % RIDERS;
            format!("{} {}", account("wallet", from), account("wallet", to))
        };
        let (arguments, id) = (format!("\"{keys}\"").into(), Some(id.as_str().into()));
        let run = Operation::Run { workflow: "pay".into(), arguments, id };
        let made =
            Submission::new(run, 10_000, now_ms, self.draw(), Secret([0; 16]), &mut Workflows);
        made.expect("it is within the limits").into()
    }

    fn inputs_of(&mut self, engine: usize, now_ms: u64) -> Vec<Input> {
        let mut inputs = self.inputs.remove(&(now_ms, engine)).unwrap_or_default();
        // Clients would have learned to send transfers to the worker with the hottest account.
        if now_ms >= JOINED_MS && (self.settles || engine == 0) {
            let requests = (0..ARRIVALS).map(|_| self.request(engine, now_ms)).collect();
            inputs.push(Input::Requests(requests));
        }
        inputs
    }

    fn perform(&mut self, engine: usize, action: Action, tenures: &[Option<Tenure>], now_ms: u64) {
        let (delay_ms, to, input) = match action {
            Action::Store(call, request) => {
                let delay_ms = match request {
                    Request::Journal(..) => 3,
                    Request::Records(_, RecordRequest::WriteBack(_)) => 10,
                    _ => 1,
                };
                (delay_ms, engine, Input::Reply(call, self.store.apply(request, now_ms)))
            }
            Action::Send(envelope) => {
                let to = tenures.iter().position(|tenure| *tenure == Some(envelope.to));
                (1, to.expect("no tenure ends"), Input::Peer(envelope))
            }
            Action::Answer(_, answer) => {
                assert!(matches!(answer, Answer::Decided { .. }), "a request got {answer:?}");
                return self.commits += 1;
            }
            _ => return,
        };
        self.inputs.entry((now_ms + delay_ms, to)).or_default().push(input);
    }
}

/// What a turn gives the network: actions, and the requests that it has been given, to free.
type Outputs = (Vec<Action>, Vec<Arc<Submission>>);

fn turn(engine: &mut Engine, inputs: Vec<Input>, now_ms: u64) -> Outputs {
    let (mut actions, mut taken) = (Vec::with_capacity(4 * ARRIVALS), Vec::new());
    for input in inputs {
        match input {
            Input::Requests(requests) => {
                for group in requests.chunks(PREFETCHED_MAX) {
                    engine.prefetch(group.iter().map(|request| &**request));
                    for request in group {
                        engine.handle_request(now_ms, Ticket(0), Arc::clone(request));
                    }
                }
                taken = requests;
            }
            Input::Peer(envelope) => engine.handle_peer(now_ms, envelope),
            Input::Reply(call, reply) => engine.handle_store(now_ms, call, reply),
        }
    }
    engine.set_parallel(false);
    let mut parts = Vec::new();
    loop {
        for action in engine.poll_actions(now_ms) {
            match action {
                Action::Execute(part) => parts.push(part),
                action => actions.push(action),
            }
        }
        if parts.is_empty() {
            return (actions, taken);
        }
        for part in parts.drain(..) {
            engine.handle_executed(now_ms, part.execute(&mut Workflows));
        }
    }
}

/// The CPU time of this thread so far.
fn used_ns() -> f64 {
    let text = fs::read_to_string("/proc/thread-self/schedstat").expect("this needs Linux");
    text.split(' ').next().and_then(|ns| ns.parse().ok()).expect("it begins with a number")
}

#[inline(never)]
fn measured_turn(engine: &mut Engine, inputs: Vec<Input>, now_ms: u64) -> Outputs {
    black_box(turn(engine, inputs, now_ms))
}

fn new_engine(index: usize) -> Engine {
    let (name, url, peer_address) = (index.to_string(), index.to_string(), index.to_string());
    let program = Default::default();
    let config = Config::new(Profile { name, url, peer_address, lease_timeout_ms: 2000, program });
    Engine::new(config, Layout::even(3), (index as u64) << 32)
}

fn main() {
    let settles = env::args().nth(1).is_none_or(|job| job != "transfer");
    let measured_ms: u64 = env::args().nth(2).map_or(2000, |it| it.parse().expect("a number"));
    let (began_ms, ended_ms) = (JOINED_MS + WARM_UP_MS, JOINED_MS + WARM_UP_MS + measured_ms);
    let (to_engines, inputs) = channel::<Vec<Vec<Input>>>();
    let (to_network, outputs) = channel::<(Vec<Outputs>, Vec<Option<Tenure>>)>();
    let network = thread::spawn(move || {
        let (mut network, mut unanswered) = (Network::new(settles), BTreeMap::new());
        for now_ms in 0..ended_ms {
            if now_ms == began_ms {
                network.commits = 0;
            }
            let inputs = (0..ENGINES).map(|engine| network.inputs_of(engine, now_ms)).collect();
            to_engines.send(inputs).expect("the engines go on until this ends");
            let (outputs, tenures) = outputs.recv().expect("every turn has outputs");
            for (engine, (actions, taken)) in outputs.into_iter().enumerate() {
                actions.into_iter().for_each(|it| network.perform(engine, it, &tenures, now_ms));
                unanswered.insert((now_ms % 20, engine), taken);
            }
        }
        network.commits
    });
    let mut engines: Vec<_> = (0..ENGINES).map(new_engine).collect();
    let claims = |engines: &[Engine]| -> u64 {
        engines.iter().map(|engine| engine.stats().get(Counter::Claims)).sum()
    };
    let mut before = (0.0, 0);
    for (now_ms, inputs) in (0..).zip(inputs) {
        if now_ms == began_ms {
            before = (used_ns(), claims(&engines));
        }
        let turn = if now_ms < began_ms { turn } else { measured_turn };
        let outputs = engines.iter_mut().zip(inputs).map(|(it, inputs)| turn(it, inputs, now_ms));
        let outputs = outputs.collect();
        let tenures = engines.iter().map(Engine::tenure).collect();
        to_network.send((outputs, tenures)).expect("the network waits for them");
    }
    let (used_us, claims) = ((used_ns() - before.0) / 1e3, (claims(&engines) - before.1) as f64);
    let jobs = network.join().expect("every request was decided") as f64;
    println!("{:.2} µs and {:.2} claims for each of {jobs} jobs", used_us / jobs, claims / jobs);
}
