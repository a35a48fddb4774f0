//! Traffic with the shape of Kestrel's, and some with none.

use leaseflow_protocol::request::{Operation, Outcome};
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Transaction};
use rand::distr::weighted::WeightedIndex;
use rand::prelude::*;

const CITIES: usize = 600;
const RIDERS: f64 = 2e6;
const HOT_RIDES_PER_SECOND: f64 = 5000.0;
/// When a scenario's event happens.
const EVENT_US: u64 = 6_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Scenario {
    Steady,
    Scattered,
    /// Every ride also reads one key, which is rewritten each second.
    Tariff,
    HotPromo,
    /// The promo's holder stops for three seconds.
    PausedOwner,
    /// Every city's entry worker changes at once.
    Reroute,
    /// Transfers among 50 accounts at random workers, with a burst at the start.
    Dense,
    /// The same among 2,000.
    Warm,
}

impl Scenario {
    pub(crate) const ALL: [Self; 8] = {
        use Scenario::*;
        [Steady, Scattered, Tariff, HotPromo, PausedOwner, Reroute, Dense, Warm]
    };
}

pub(crate) struct Traffic {
    pub(crate) promo_holder: Option<usize>,
    scenario: Scenario,
    workers: usize,
    rate: f64,
    random: StdRng,
    cities: WeightedIndex<f64>,
    promos: WeightedIndex<f64>,
    now_us: u64,
    next_us: f64,
    sent: u64,
    paused: Option<usize>,
}

impl Traffic {
    pub(crate) fn new(scenario: Scenario, workers: usize, rate: usize) -> Self {
        let zipf = |count| WeightedIndex::new((1..=count).map(|rank| 1.0 / rank as f64)).unwrap();
        Self {
            promo_holder: None,
            scenario,
            workers,
            rate: rate as f64,
            random: StdRng::seed_from_u64(1),
            cities: zipf(CITIES),
            promos: zipf(50),
            now_us: 0,
            next_us: 500_000.0,
            sent: 0,
            paused: None,
        }
    }

    pub(crate) fn is_paused(&self, worker: usize) -> bool {
        self.paused == Some(worker) && self.now_us < EVENT_US + 3_000_000
    }

    /// The next request that is due: where it enters, and whether it is an extra one.
    pub(crate) fn poll(&mut self, now_us: u64) -> Option<(usize, Operation, bool)> {
        use Scenario::*;
        self.now_us = now_us;
        if self.scenario == PausedOwner && now_us >= EVENT_US {
            self.paused = self.paused.or(self.promo_holder);
        }
        if self.next_us > now_us as f64 {
            return None;
        }
        let extra_rate = match self.scenario {
            HotPromo | PausedOwner => HOT_RIDES_PER_SECOND,
            Tariff => 1.0,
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
            Tariff if is_extra => keys = vec!["tariff".into()],
            Tariff => keys.push("?tariff".into()),
            _ if is_extra => keys.push("promo".into()),
            Reroute if now_us >= EVENT_US => entry = (entry + 1) % self.workers,
            _ => {}
        }
        if is_extra || matches!(self.scenario, Scattered | Dense | Warm) || self.is_paused(entry) {
            entry = self.random.random_range(0..self.workers);
        }
        let (arguments, id) =
            (serde_json::to_vec(&keys).unwrap().into(), Some(self.sent.to_string().into()));
        Some((entry, Operation::Run { workflow: String::new(), arguments, id }, is_extra))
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
        let rider = self.random.random_range(0.0..share(home) * RIDERS) as u64;
        let driver = self.random.random_range(0.0..share(city) * RIDERS / 20.0) as u64;
        let mut keys = vec![
            format!("rider/{home}/{rider}"),
            format!("driver/{city}/{driver}"),
            format!("fee/{city}"),
            format!("receipt/{}", self.sent),
        ];
        if self.random.random_bool(0.5) {
            keys.push(format!("promo/{city}/{}", self.promos.sample(&mut self.random)));
        }
        (entry as usize % self.workers, keys)
    }
}

/// Writes each key named, or only reads it if it starts with `?`. Counts its runs.
pub(crate) struct Workflows(pub(crate) u64);

fn named(invocation: Invocation<'_>) -> Vec<&str> {
    serde_json::from_slice(invocation.arguments).unwrap()
}

impl Runner for Workflows {
    fn keys(&mut self, invocation: Invocation<'_>) -> Vec<String> {
        named(invocation).into_iter().map(|key| key.trim_start_matches('?').into()).collect()
    }

    fn run(&mut self, invocation: Invocation<'_>, transaction: &mut dyn Transaction) -> Ending {
        self.0 += 1;
        let touch = |key: &str| match key.strip_prefix('?') {
            Some(key) => transaction.get(key).map(drop),
            None => transaction.set(key, Some("1".into())),
        };
        let committed = Ending::Finished(Outcome::Committed { result: "null".into() });
        named(invocation).into_iter().try_for_each(touch).map_or(Ending::Stopped, |()| committed)
    }
}
