//! Drawing one request.
//!
//! Its entry worker is drawn first and cheaply, so that a sender can pass over
//! the requests that are another's.

use std::ops::Range;

use arrayvec::ArrayVec;
use rand::Rng;
use rand_distr::weighted::WeightedAliasIndex;

use super::cities::Cities;
use super::{Class, Plan, Source};
use crate::job::{Kind, Population, Request, Ride, Transfer, zipf_weights};

const PROMO_SHARE: f64 = 0.5;
const SPLIT_SHARE: f64 = 0.1;
const VISITOR_SHARE: f64 = 0.15;
const COPIED_SHARE: f64 = 0.01;
/// The share of rides that the frequent fifth of riders take.
const FREQUENT_SHARE: f64 = 0.8;
const FARE_CENTS: Range<u32> = 500..4_000;
/// How many workers the global promo's requests enter at.
const HOT_ENTRY_COUNT: usize = 40;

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
    city: usize,
    /// How far the event has got, from 0 to 1.
    shifted: f64,
}

impl Traffic {
    pub(crate) fn new(plan: Plan, population: Population, worker_count: usize) -> Self {
        let promo_ranks = WeightedAliasIndex::new(zipf_weights(population.promos_of(0).len()))
            .expect("every city has a promo");
        let cities = Cities::new(worker_count, plan.shape.storm);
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
            return Origin { entry, city, shifted };
        }
    }

    pub(super) fn copy_entry(&self, entry: usize, random: &mut impl Rng) -> Option<usize> {
        let copied = random.random_bool(COPIED_SHARE);
        copied
            .then(|| (entry + random.random_range(1..self.worker_count.max(2))) % self.worker_count)
    }

    /// A tariff's version is left for its sender to fill in.
    pub(super) fn request(
        &self,
        source: Source,
        origin: Origin,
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
            Source::FloodTransfers if origin.shifted.fract() == 0.0 => {
                (Class::Transfers, self.transfer(origin.entry, self.worker_count, random))
            }
            Source::FloodTransfers | Source::UniformTransfers => {
                (Class::Transfers, self.transfer(0, 1, random))
            }
        }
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
                home = self.cities.draw(origin.shifted, random);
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

    /// Between two of every `step`th savings account from `first`.
    fn transfer(&self, first: usize, step: usize, random: &mut impl Rng) -> Request {
        let count = self.population.count(Kind::Savings) as usize / step;
        let from = random.random_range(0..count);
        let to = (from + random.random_range(1..count)) % count;
        let [from, to] = [from, to].map(|place| (first + place * step) as u32);
        Request::Transfer(Transfer { from, to, cents: random.random_range(FARE_CENTS) })
    }
}
