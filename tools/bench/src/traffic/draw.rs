//! Drawing one request.
//!
//! Its entry worker is drawn first and cheaply, so that a sender can pass over
//! the requests that are another's.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use arrayvec::ArrayVec;
use rand::Rng;
use rand_distr::Zipf;
use rand_distr::weighted::WeightedAliasIndex;

use super::cities::Cities;
use super::{Class, Plan, Share, Source};
use crate::job::{Kind, Order, Population, Request, Ride, Transfer, zipf_weights};

const PROMO_SHARE: f64 = 0.5;
const SPLIT_SHARE: f64 = 0.1;
const VISITOR_SHARE: f64 = 0.15;
const COPIED_SHARE: f64 = 0.01;
/// The share of rides that the frequent fifth of riders take.
const FREQUENT_SHARE: f64 = 0.8;
pub(crate) const FARE_CENTS: Range<u32> = 500..4_000;
/// How many workers the global promo's requests enter at.
const HOT_ENTRY_COUNT: usize = 40;
/// With this, over half of the skewed transfers touch the hottest account.
const SKEW_EXPONENT: f64 = 1.5;
/// A spike is the last second of each such period.
const SPIKE_PERIOD_S: u32 = 5;
const SELLERS_PER_SPIKE: u32 = 10;
/// The first savings accounts, which are paid and never pay.
pub(crate) const SELLER_COUNT: u32 = 100 * SELLERS_PER_SPIKE;

/// A [`Plan`], made ready to draw from.
pub(crate) struct Traffic {
    pub(crate) plan: Plan,
    pub(crate) worker_count: usize,
    population: Population,
    cities: Cities,
    promo_ranks: WeightedAliasIndex<f64>,
}

/// All that is known of a request before the rest is drawn.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub(super) entry: usize,
    pub(super) city: usize,
    /// How far the event has got, from 0 to 1.
    shifted: f64,
    due_s: f64,
}

impl Traffic {
    pub(crate) fn new(plan: Plan, population: Population, worker_count: usize) -> Self {
        let promo_ranks = WeightedAliasIndex::new(zipf_weights(population.promos_of(0).len()))
            .expect("every city has a promo");
        let cities = Cities::new(worker_count, plan.shape.storm, plan.shape.city_count);
        Self { plan, worker_count, population, cities, promo_ranks }
    }

    pub(super) fn origin(&self, source: Source, due_s: f64, random: &mut impl Rng) -> Origin {
        let event = self.plan.window(self.plan.event_s.clone());
        let shifted = ((due_s - event.start as f64) / event.len().max(1) as f64).clamp(0.0, 1.0);
        loop {
            let city = self.cities.draw(shifted, random);
            let entry = match source {
                Source::Tariffs => 0,
                Source::Cities if !self.plan.shape.scattered => {
                    self.cities.entry(city, shifted, random)
                }
                Source::HotRides | Source::HotReads => {
                    match self.cities.entry(city, shifted, random) {
                        HOT_ENTRY_COUNT.. => continue,
                        entry => entry,
                    }
                }
                _ => random.random_range(0..self.worker_count),
            };
            return Origin { entry, city, shifted, due_s };
        }
    }

    /// `entry`, unless clients know that it is lost. Then `choice` picks another.
    pub(crate) fn avoid_lost(&self, entry: usize, choice: usize) -> usize {
        let is_avoided = |lost: &Share| lost.has(entry) && self.plan.is_loss_known.load(Relaxed);
        let Some(lost) = self.plan.shape.lost.filter(is_avoided) else { return entry };
        let lost_count = (self.worker_count - lost.index).div_ceil(lost.count);
        let nth = choice % (self.worker_count - lost_count);
        let (round, place) = (nth / (lost.count - 1), nth % (lost.count - 1));
        round * lost.count + place + usize::from(place >= lost.index)
    }

    /// Whether `source` sends anything at that moment.
    pub(super) fn is_flowing(source: Source, due_s: f64) -> bool {
        source != Source::Orders || due_s as u32 % SPIKE_PERIOD_S == SPIKE_PERIOD_S - 1
    }

    pub(super) fn copy_entry(&self, entry: usize, random: &mut impl Rng) -> Option<usize> {
        let copied = self.plan.shape.copies_all || random.random_bool(COPIED_SHARE);
        copied
            .then(|| (entry + random.random_range(1..self.worker_count.max(2))) % self.worker_count)
    }

    /// It is its stream's `turn`th at its entry. A tariff's version is left for its sender.
    pub(super) fn request(
        &self,
        source: Source,
        origin: Origin,
        turn: usize,
        random: &mut impl Rng,
    ) -> (Class, Request) {
        let shape = self.plan.shape;
        match source {
            Source::Cities if random.random_bool(shape.read_only_share) => {
                (Class::Reads, self.statement(origin, random))
            }
            Source::Cities if !random.random_bool(shape.global_promo_share) => {
                (Class::Rides, Request::Settle(self.ride(origin, random)))
            }
            Source::Cities | Source::HotRides => {
                let promo = Some(self.population.global_promo());
                (Class::HotRides, Request::Settle(Ride { promo, ..self.ride(origin, random) }))
            }
            Source::HotReads => {
                let promo = Kind::Promo.account(self.population.global_promo());
                let accounts = ArrayVec::from_iter([promo]);
                (Class::Reads, Request::Statement { accounts, reads_tariff: false })
            }
            Source::Tariffs => (Class::Tariffs, Request::PublishTariff { version: 0 }),
            Source::FloodTransfers => transfer(self.flood_pair(origin, turn), random),
            Source::UniformTransfers => transfer(self.any_pair(random), random),
            Source::SkewedTransfers => transfer(self.skewed_pair(random), random),
            Source::HotTransfers => transfer([self.buyer(random), 0], random),
            Source::Orders => (Class::Orders, Request::Order(self.order(origin, random))),
        }
    }

    fn buyer(&self, random: &mut impl Rng) -> u32 {
        random.random_range(SELLER_COUNT..self.population.count(Kind::Savings))
    }

    /// From two to four of its spike's sellers.
    fn order(&self, origin: Origin, random: &mut impl Rng) -> Order {
        let first = origin.due_s as u32 / SPIKE_PERIOD_S * SELLERS_PER_SPIKE % SELLER_COUNT;
        let count = random.random_range(2..=4);
        let places = rand::seq::index::sample(random, SELLERS_PER_SPIKE as usize, count);
        let sellers = places.iter().map(|place| first + place as u32).collect();
        Order { buyer: self.buyer(random), sellers, cents: random.random_range(FARE_CENTS) }
    }

    fn ride(&self, origin: Origin, random: &mut impl Rng) -> Ride {
        let city = origin.city;
        let party = if random.random_bool(SPLIT_SHARE) { random.random_range(2..=4) } else { 1 };
        Ride {
            riders: self.party(party, origin, random),
            driver: random.random_range(self.population.drivers_of(city)),
            city: city as u32,
            promo: random.random_bool(PROMO_SHARE).then(|| self.promo(city, random)),
            fare: random.random_range(FARE_CENTS),
            reads_tariff: self.plan.shape.reads_tariff,
        }
    }

    /// Three to eight of the accounts that rides in the city touch.
    fn statement(&self, origin: Origin, random: &mut impl Rng) -> Request {
        let key_count = random.random_range(3..=8);
        let mut accounts = ArrayVec::from_iter([
            Kind::Driver.account(random.random_range(self.population.drivers_of(origin.city))),
            Kind::Fees.account(origin.city as u32),
        ]);
        if key_count > 3 && random.random_bool(PROMO_SHARE) {
            accounts.push(Kind::Promo.account(self.promo(origin.city, random)));
        }
        let riders: ArrayVec<u32, 6> = self.party(key_count - accounts.len(), origin, random);
        accounts.extend(riders.into_iter().map(|rider| Kind::Wallet.account(rider)));
        Request::Statement { accounts, reads_tariff: self.plan.shape.reads_tariff }
    }

    /// Distinct riders. The first may be a visitor, and the rest are locals.
    fn party<const MAX: usize>(
        &self,
        size: usize,
        origin: Origin,
        random: &mut impl Rng,
    ) -> ArrayVec<u32, MAX> {
        let mut home = origin.city;
        if random.random_bool(VISITOR_SHARE) {
            while home == origin.city {
                home = self.cities.draw_home(origin.shifted, random);
            }
        }
        let mut party = ArrayVec::from_iter([self.rider(home, random)]);
        while party.len() < size {
            let rider = self.rider(origin.city, random);
            if !party.contains(&rider) {
                party.push(rider);
            }
        }
        party
    }

    fn rider(&self, city: usize, random: &mut impl Rng) -> u32 {
        let Range { start, end } = self.population.riders_of(city);
        let frequent_end = start + (end - start) / 5;
        let frequent = random.random_bool(FREQUENT_SHARE);
        random.random_range(if frequent { start..frequent_end } else { frequent_end..end })
    }

    fn promo(&self, city: usize, random: &mut impl Rng) -> u32 {
        self.population.promos_of(city).start + random.sample(&self.promo_ranks) as u32
    }

    fn any_pair(&self, random: &mut impl Rng) -> [u32; 2] {
        let count = self.population.count(Kind::Savings);
        let from = random.random_range(0..count);
        [from, (from + random.random_range(1..count)) % count]
    }

    /// Both are drawn again if they are the same, so an account pays as often as it is paid.
    fn skewed_pair(&self, random: &mut impl Rng) -> [u32; 2] {
        let count = f64::from(self.population.count(Kind::Savings));
        let ranks = Zipf::new(count, SKEW_EXPONENT).expect("there are savings accounts");
        loop {
            let [from, to] = [(); 2].map(|()| random.sample(ranks) as u32 - 1);
            if from != to {
                return [from, to];
            }
        }
    }

    /// No account comes twice in a lap. One that did could be let go after its first move,
    /// and the flood would be over in seconds.
    fn flood_pair(&self, origin: Origin, turn: usize) -> [u32; 2] {
        let workers = self.worker_count;
        let lap_turns = (self.population.count(Kind::Savings) as usize / 2 / workers).max(1);
        let place = turn % lap_turns;
        let distance = if origin.shifted > 0.0 { 1 + place % (workers - 1) } else { 0 };
        let first = 2 * (place * workers + (origin.entry + distance) % workers) as u32;
        [first, first + 1]
    }
}

fn transfer([from, to]: [u32; 2], random: &mut impl Rng) -> (Class, Request) {
    let cents = random.random_range(FARE_CENTS);
    (Class::Transfers, Request::Transfer(Transfer { from, to, cents }))
}
