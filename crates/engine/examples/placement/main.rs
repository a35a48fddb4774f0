//! What placement does to waits and traffic, in virtual time.
//!
//! Real engines run against a store that is never busy, over links with fixed
//! delays. So a run shows the protocol's own costs, the same on any machine, and
//! says nothing about CPU or disks. `leaseflow bench` measures those.
//!
//!     cargo run --release -p leaseflow-engine --example placement -- steady 40 15000 10

mod clients;
mod traffic;

use std::collections::BTreeMap;

use clap::Parser;
use leaseflow_engine::{Action, Call, Config, Counter, Engine, Envelope, Executed, Stats};
use leaseflow_machines::MemoryStore;
use leaseflow_protocol::forecast::Forecast;
use leaseflow_protocol::roster::Profile;
use leaseflow_protocol::store::{Layout, Reply, Request};

use self::clients::Clients;
use self::traffic::{Scenario, Traffic, Workflows};

const STEP_US: u64 = 50;
const SHOWN: [Counter; 15] = {
    use Counter::*;
    [
        Finished,
        FinishedLocally,
        Overloaded,
        Forwards,
        Handoffs,
        Loans,
        Claims,
        Setbacks,
        Reruns,
        Rehearsals,
        Splits,
        Portions,
        Merges,
        PeerMessages,
        StoreCalls,
    ]
};

#[derive(Parser)]
struct Args {
    scenario: Scenario,
    workers: usize,
    /// Rides a second
    rate: f64,
    seconds: u64,
    /// Keep fees and budgets as counters
    #[arg(long)]
    counters: bool,
    /// There is a driver for every twenty
    #[arg(long, default_value_t = 2e6)]
    riders: f64,
    /// A message's time between any two processes
    #[arg(long, default_value_t = 150)]
    hop_us: u64,
    /// The store's time over a call
    #[arg(long, default_value_t = 600)]
    quorum_us: u64,
    /// An executor's time over a workflow
    #[arg(long, default_value_t = 20)]
    run_us: u64,
    /// Record shards
    #[arg(long, default_value_t = 6)]
    shards: u16,
    /// The time that each row covers
    #[arg(long, default_value_t = 1000)]
    row_ms: u64,
    /// Picks the traffic
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

enum Event {
    Call(Call, Request),
    Forecast(Call, Forecast),
    Reply(Call, Reply),
    Peer(Envelope),
    Executed(Executed),
}

struct Cluster {
    engines: Vec<Engine>,
    store: MemoryStore,
    events: BTreeMap<u64, Vec<(usize, Event)>>,
    is_stirred: Vec<bool>,
    now_us: u64,
    hop_us: u64,
    quorum_us: u64,
    run_us: u64,
    clients: Clients,
}

impl Cluster {
    fn new(&Args { workers, hop_us, quorum_us, run_us, shards, .. }: &Args) -> Self {
        let layout = Layout::even(shards);
        let engine = |index: usize| {
            let (name, url, peer_address) = (index.to_string(), String::new(), index.to_string());
            let profile = Profile { name, url, peer_address, lease_timeout_ms: 2000 };
            Engine::new(Config::new(profile), layout.clone(), (index as u64) << 32)
        };
        Self {
            engines: (0..workers).map(engine).collect(),
            store: MemoryStore::new(layout),
            events: BTreeMap::new(),
            is_stirred: vec![true; workers],
            now_us: 0,
            hop_us,
            quorum_us,
            run_us,
            clients: Clients::new(workers),
        }
    }

    fn after(&mut self, delay_us: u64, worker: usize, event: Event) {
        self.events.entry(self.now_us + delay_us).or_default().push((worker, event));
    }

    fn step(&mut self, traffic: &mut Traffic) {
        self.now_us += STEP_US;
        let now_ms = self.now_us / 1000;
        while let Some((worker, ticket, submission)) = self.clients.poll(self.now_us, traffic) {
            self.engines[worker].handle_request(now_ms, ticket, submission);
            self.is_stirred[worker] = true;
        }
        while let Some(due) = self.events.first_entry().filter(|due| *due.key() <= self.now_us) {
            for (worker, event) in due.remove() {
                match traffic.paused_until_us(worker) {
                    Some(until_us) if !matches!(event, Event::Call(..)) => {
                        self.after(until_us - self.now_us, worker, event)
                    }
                    _ => self.handle(worker, event),
                }
            }
        }
        for worker in
            (0..self.engines.len()).filter(|worker| traffic.paused_until_us(*worker).is_none())
        {
            let is_due = now_ms >= self.engines[worker].poll_timeout();
            if std::mem::take(&mut self.is_stirred[worker])
                || is_due
                || self.now_us.is_multiple_of(10_000)
            {
                let actions: Vec<_> = self.engines[worker].poll_actions(now_ms).collect();
                actions.into_iter().for_each(|action| self.perform(worker, action));
            }
        }
    }

    fn handle(&mut self, worker: usize, event: Event) {
        let (engine, now_ms) = (&mut self.engines[worker], self.now_us / 1000);
        self.is_stirred[worker] = true;
        match event {
            Event::Call(call, request) => {
                if let Some(forecast) = self.store.forecast(&request) {
                    self.after(self.hop_us, worker, Event::Forecast(call.clone(), forecast));
                }
                let reply = self.store.apply(request, now_ms).unwrap();
                self.after(self.quorum_us + self.hop_us, worker, Event::Reply(call, reply));
            }
            Event::Forecast(call, forecast) => engine.handle_forecast(now_ms, &call, forecast),
            Event::Reply(call, reply) => engine.handle_store(now_ms, call, Ok(reply)),
            Event::Peer(envelope) => engine.handle_peer(now_ms, envelope),
            Event::Executed(executed) => engine.handle_executed(now_ms, executed),
        }
    }

    fn perform(&mut self, worker: usize, action: Action) {
        match action {
            Action::Answer(ticket, answer) => self.clients.handle(self.now_us, ticket, &answer),
            Action::Store(call, request) => {
                self.after(self.hop_us, worker, Event::Call(call, request))
            }
            Action::Send(envelope) => {
                let member = self.engines[worker].view().member(envelope.to).unwrap();
                self.after(
                    self.hop_us,
                    member.profile.name.parse().unwrap(),
                    Event::Peer(envelope),
                );
            }
            Action::Advise(..) => {}
            Action::Execute(part) => {
                let mut workflows = Workflows(0);
                let executed = part.execute(&mut workflows);
                self.after(STEP_US + workflows.0 * self.run_us, worker, Event::Executed(executed));
            }
        }
    }

    /// Prints the row that has just ended, given the counts at its start.
    fn report(&mut self, before: &mut Stats) {
        let mut stats = Stats::default();
        self.engines.iter().for_each(|engine| stats.merge(&engine.stats()));
        print!("{:6.2}", self.now_us as f64 / 1e6);
        for mut waits_us in self.clients.take_waits_us() {
            waits_us.sort_unstable();
            for percent in [50, 99] {
                let wait_us = waits_us.get(waits_us.len() * percent / 100).unwrap_or(&0);
                print!(" {:9.1}", *wait_us as f64 / 1000.0);
            }
        }
        print!(" {:9}", self.clients.open());
        SHOWN
            .iter()
            .for_each(|counter| print!(" {:9}", stats.get(*counter) - before.get(*counter)));
        println!();
        *before = stats;
    }
}

fn main() {
    let args = Args::parse();
    let (mut cluster, mut traffic) = (Cluster::new(&args), Traffic::new(&args));
    print!("second    p50 ms    p99 ms extra p50 extra p99      open");
    SHOWN
        .iter()
        .for_each(|counter| print!(" {:>9.9}", counter.name().trim_start_matches("finished_")));
    println!();
    let mut before = Stats::default();
    for _ in 0..args.seconds * 1000 / args.row_ms {
        (0..args.row_ms * 1000 / STEP_US).for_each(|_| cluster.step(&mut traffic));
        cluster.report(&mut before);
        let heat = |worker: &usize| {
            let hottest = cluster.engines[*worker].hot_keys(1).pop();
            hottest.map_or(0, |hot| hot.uses_per_second as u64)
        };
        traffic.busiest = (0..args.workers).max_by_key(heat);
    }
}
