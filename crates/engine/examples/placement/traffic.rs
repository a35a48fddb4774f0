//! Traffic with the shape of Kestrel's, and some with none.

use leaseflow_protocol::request::{Operation, Outcome};
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Stop, Transaction};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;

use super::Args;

const CITIES: usize = 600;
const CHASED_KEYS: u64 = 16;
const TANGLED_KEYS: u64 = 48;
const HOT_RIDES_PER_SECOND: f64 = 5000.0;
/// When a scenario's event happens.
const EVENT_US: u64 = 6_000_000;
const PAUSE_US: u64 = 3_000_000;
/// How long idle cities take to wake.
const WAKING_US: f64 = 10e6;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub(crate) enum Scenario {
    Steady,
    Scattered,
    /// Three in ten only read, and all read one key, which is rewritten each second.
    Mixed,
    HotPromo,
    /// The promo's holder stops for three seconds.
    PausedOwner,
    /// Every city's entry worker changes at once.
    Reroute,
    /// As many cities again wake, and take over the traffic.
    Wake,
    /// Transfers among 50 accounts at random workers, with a burst at the start.
    Dense,
    /// The same among 2,000.
    Warm,
    /// Each follows two pointers among 16 keys, from a random worker, and declares only the first.
    Chase,
    /// Each reads or writes up to six of 48 keys, from a random worker, and declares most.
    /// The busiest worker stops for three seconds.
    Tangled,
    /// Each takes the next number from one key, at a random worker, and makes a key of that name.
    Tickets,
}

/// Requests whose waits are kept apart.
#[derive(Clone, Copy)]
pub(crate) enum Class {
    Ordinary,
    /// One that the scenario adds.
    Extra,
    /// The second copy of one that is sent twice.
    Copy,
}

pub(crate) struct Traffic {
    /// The worker with the hottest key.
    pub(crate) busiest: Option<usize>,
    scenario: Scenario,
    workers: usize,
    rate: f64,
    riders: f64,
    has_counters: bool,
    random: StdRng,
    cities: WeightedIndex<f64>,
    promos: WeightedIndex<f64>,
    now_us: u64,
    next_us: f64,
    sent: u64,
    paused: Option<usize>,
    /// The second copy of a request that is sent twice.
    copy: Option<Operation>,
}

impl Traffic {
    pub(crate) fn new(args: &Args) -> Self {
        let zipf = |count| WeightedIndex::new((1..=count).map(|rank| 1.0 / rank as f64)).unwrap();
        Self {
            busiest: None,
            scenario: args.scenario,
            workers: args.workers,
            rate: args.rate,
            riders: args.riders,
            has_counters: args.counters,
            random: StdRng::seed_from_u64(args.seed),
            cities: zipf(CITIES),
            promos: zipf(50),
            now_us: 0,
            next_us: 500_000.0,
            sent: 0,
            paused: None,
            copy: None,
        }
    }

    pub(crate) fn paused_until_us(&self, worker: usize) -> Option<u64> {
        let until_us = EVENT_US + PAUSE_US;
        (self.paused == Some(worker) && self.now_us < until_us).then_some(until_us)
    }

    /// A worker that is not paused, and `entry` if that will do.
    pub(crate) fn awake(&mut self, mut entry: usize) -> usize {
        while self.paused_until_us(entry).is_some() {
            entry = self.random.random_range(0..self.workers);
        }
        entry
    }

    /// The next request that is due: where it enters, and its class.
    pub(crate) fn poll(&mut self, now_us: u64) -> Option<(usize, Operation, Class)> {
        use Scenario::*;
        self.now_us = now_us;
        if matches!(self.scenario, PausedOwner | Tangled) && now_us >= EVENT_US {
            self.paused = self.paused.or(self.busiest);
        }
        if let Some(copy) = self.copy.take() {
            return Some((self.random.random_range(0..self.workers), copy, Class::Copy));
        }
        if self.next_us > now_us as f64 {
            return None;
        }
        let extra_rate = match self.scenario {
            HotPromo | PausedOwner => HOT_RIDES_PER_SECOND,
            Mixed => 1.0,
            _ => 0.0,
        };
        self.sent += 1;
        if self.scenario != Dense || self.sent > 5000 {
            self.next_us -=
                (1.0 - self.random.random::<f64>()).ln() * 1e6 / (self.rate + extra_rate);
        }
        let is_extra = self.random.random_bool(extra_rate / (self.rate + extra_rate));
        let (mut entry, mut keys) = self.ride();
        match self.scenario {
            Dense | Warm => {
                let accounts = if self.scenario == Dense { 50 } else { 2000 };
                keys = [(); 2].map(|()| self.random.random_range(0..accounts).to_string()).into();
            }
            Chase => keys = vec![format!(">{}", self.random.random_range(0..CHASED_KEYS))],
            Tangled => {
                let steps = 0..self.random.random_range(1..=6);
                let step = |_| {
                    let hidden = if self.random.random_bool(0.2) { "~" } else { "" };
                    let read = if self.random.random_bool(0.4) { "?" } else { "" };
                    format!("{hidden}{read}{}", self.random.random_range(0..TANGLED_KEYS))
                };
                keys = steps.map(step).collect();
            }
            Tickets => keys = vec!["#tickets".into()],
            Mixed if is_extra => keys = vec!["tariff".into()],
            Mixed if self.random.random_bool(0.3) => {
                let read = |key: &String| format!("?{}", key.trim_start_matches(['+', '-']));
                keys = keys[..3].iter().map(read).chain(["?tariff".into()]).collect();
            }
            Mixed => keys.push("?tariff".into()),
            _ if is_extra => {
                keys.truncate(4);
                keys.push(self.counted('-', "promo".into()));
            }
            Reroute if now_us >= EVENT_US => entry = (entry + 1) % self.workers,
            _ => {}
        }
        if matches!(self.scenario, Scattered | Dense | Warm | Chase | Tangled | Tickets) {
            entry = self.random.random_range(0..self.workers);
        }
        let (arguments, id) =
            (serde_json::to_vec(&keys).unwrap().into(), Some(self.sent.to_string().into()));
        let operation = Operation::Run { workflow: String::new(), arguments, id };
        self.copy = self.random.random_bool(0.01).then(|| operation.clone());
        Some((entry, operation, if is_extra { Class::Extra } else { Class::Ordinary }))
    }

    fn counted(&self, sign: char, key: String) -> String {
        if self.has_counters { format!("{sign}{key}") } else { key }
    }

    /// Cities lie end to end along the workers, so that a large one has several entries.
    fn ride(&mut self) -> (usize, Vec<String>) {
        let city = self.cities.sample(&mut self.random);
        let share = |city| self.cities.weight(city).unwrap() / self.cities.total_weight();
        let span = share(city) * self.workers as f64;
        let start = ((city as f64 + 0.5).ln() + 0.577).max(0.0) / self.cities.total_weight();
        let entry = start * self.workers as f64 + (self.random.random::<f64>() * span).floor();
        let home =
            if self.random.random_bool(0.15) { self.cities.sample(&mut self.random) } else { city };
        let riders = if self.random.random_bool(0.8) { self.riders / 5.0 } else { self.riders };
        let rider = self.random.random_range(0.0..share(home) * riders) as u64;
        let driver = self.random.random_range(0.0..share(city) * self.riders / 20.0) as u64;
        let woken = self.now_us.saturating_sub(EVENT_US) as f64 / WAKING_US;
        let is_woken = self.scenario == Scenario::Wake && self.random.random::<f64>() < woken;
        let [city, home] = [city, home].map(|rank| rank + usize::from(is_woken) * CITIES);
        let mut keys = vec![
            format!("rider/{home}/{rider}"),
            format!("driver/{city}/{driver}"),
            self.counted('+', format!("fee/{city}")),
            format!("receipt/{}", self.sent),
        ];
        if self.random.random_bool(0.5) {
            let promo = self.promos.sample(&mut self.random);
            keys.push(self.counted('-', format!("promo/{city}/{promo}")));
        }
        (entry as usize % self.workers, keys)
    }
}

/// Writes each key named. After `?` it only reads it, after `+` adds to it, and after `-`
/// takes from it, opening it first if need be. After `>` it follows pointers, and after `#`
/// issues a ticket. One after `~` is not declared. Counts its runs.
pub(crate) struct Workflows(pub(crate) u64);

fn named(invocation: Invocation<'_>) -> Vec<&str> {
    serde_json::from_slice(invocation.arguments).unwrap()
}

/// Each key's count picks the next key. Adds one to the third.
fn chase(transaction: &mut dyn Transaction, first: u64) -> Result<(), Stop> {
    let (mut key, mut count) = (first, 0);
    for step in 0..3 {
        key = if step == 0 { key } else { (key + 1 + count) % CHASED_KEYS };
        let value = transaction.get(&key.to_string())?;
        count = value.map_or(0, |value| serde_json::from_slice(&value).unwrap());
    }
    transaction.set(&key.to_string(), Some((count + 1).to_string().into()))
}

fn issue(transaction: &mut dyn Transaction, key: &str) -> Result<(), Stop> {
    let last = transaction.get(key)?.map_or(0, |value| serde_json::from_slice(&value).unwrap());
    let number: u64 = last + 1;
    transaction.set(key, Some(number.to_string().into()))?;
    transaction.set(&format!("{key}/{number}"), Some("1".into()))
}

impl Runner for Workflows {
    fn keys(&mut self, invocation: Invocation<'_>) -> Vec<String> {
        named(invocation)
            .into_iter()
            .filter(|key| !key.starts_with('~'))
            .map(|key| key.trim_start_matches(['?', '+', '-', '>', '#']).into())
            .collect()
    }

    fn run(&mut self, invocation: Invocation<'_>, transaction: &mut dyn Transaction) -> Ending {
        self.0 += 1;
        let touch = |key: &str| match key.trim_start_matches('~').split_at(1) {
            ("?", key) => transaction.get(key).map(drop),
            (">", key) => chase(transaction, key.parse().unwrap()),
            ("#", key) => issue(transaction, key),
            ("+", key) => transaction.add(key, 1).map(drop),
            ("-", key) => match transaction.take(key, 1)? {
                Ok(0) => transaction.set(key, Some("1000000000".into())),
                _ => Ok(()),
            },
            _ => transaction.set(key.trim_start_matches('~'), Some("1".into())),
        };
        let committed = Ending::Finished(Outcome::Committed { result: "null".into() });
        named(invocation).into_iter().try_for_each(touch).map_or(Ending::Stopped, |()| committed)
    }
}
