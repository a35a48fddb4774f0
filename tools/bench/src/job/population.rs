//! Who there is, where they live, and what they start with.
//!
//! A city has riders and drivers in proportion to its rides, so that a fifth of
//! all riders take four fifths of all rides, as well as a fifth of each city's.
//! All of it follows from a few numbers, so nothing is stored for an account.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{DISCOUNT_CENTS, Ride, Settled, fee_percent};

pub(crate) const CITY_COUNT: usize = 600;
const RIDERS_AT_SCALE_1: f64 = 40e6;
const DRIVERS_AT_SCALE_1: f64 = 2e6;
const PROMOS_AT_SCALE_1: f64 = 30e3;
/// Enough for a frequent fifth, and for every party of four to be distinct.
const CITY_RIDERS_MIN: u32 = 10;

/// More than any run can spend, so that aborts do not grow with its length.
const AMPLE_CENTS: i64 = 100_000_000_000;
/// A ride or two.
const SCANT_CENTS: i64 = 2_500;
/// A prime, so that they fall on frequent riders too, whatever the size of a city.
const SCANT_WALLET_ONE_IN: u32 = 491;
const SCANT_PROMO_ONE_IN: u32 = 50;

/// What an account is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Kind {
    /// A rider's. It only falls.
    Wallet,
    /// A driver's earnings. They only rise.
    Driver,
    /// A city's takings. They only rise.
    Fees,
    /// A promo's budget. It only falls.
    Promo,
    /// Touched by transfers, and by no ride.
    Savings,
}

impl Kind {
    pub(crate) const ALL: [Self; 5] =
        [Self::Wallet, Self::Driver, Self::Fees, Self::Promo, Self::Savings];

    pub(crate) fn account(self, index: u32) -> Account {
        Account { kind: self, index }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Account {
    pub(crate) kind: Kind,
    pub(crate) index: u32,
}

#[derive(Clone, Debug)]
pub(crate) struct Population {
    /// Each city's first rider, and then the count of all.
    rider_starts: Vec<u32>,
    driver_starts: Vec<u32>,
    promos_per_city: u32,
    savings_count: u32,
    global_promo_cents: i64,
    has_counters: bool,
    /// Each ride is also filed in its rider's collection.
    pub(crate) files_rides: bool,
    padding_bytes: u32,
    old_ride_count: u32,
}

impl Population {
    pub(crate) fn at_scale(scale: f64) -> Self {
        Self {
            rider_starts: starts(RIDERS_AT_SCALE_1 * scale, CITY_RIDERS_MIN),
            driver_starts: starts(DRIVERS_AT_SCALE_1 * scale, 1),
            promos_per_city: (PROMOS_AT_SCALE_1 * scale / CITY_COUNT as f64).ceil() as u32,
            savings_count: 0,
            global_promo_cents: AMPLE_CENTS,
            has_counters: false,
            files_rides: false,
            padding_bytes: 0,
            old_ride_count: 0,
        }
    }

    /// Savings accounts, and as few others as there can be.
    pub(crate) fn of_savings(count: u32) -> Self {
        Self::at_scale(f64::MIN_POSITIVE).with_savings(count)
    }

    pub(crate) fn with_savings(self, savings_count: u32) -> Self {
        Self { savings_count, ..self }
    }

    pub(crate) fn with_global_promo(self, global_promo_cents: i64) -> Self {
        Self { global_promo_cents, ..self }
    }

    pub(crate) fn with_counters(self, has_counters: bool) -> Self {
        Self { has_counters, ..self }
    }

    pub(crate) fn with_filing(self, files_rides: bool) -> Self {
        Self { files_rides, ..self }
    }

    pub(crate) fn with_old_rides(self, old_ride_count: u32) -> Self {
        Self { old_ride_count, ..self }
    }

    pub(crate) fn old_ride_count(&self) -> u32 {
        self.old_ride_count
    }

    /// A ride from before the opening balances, and what came of it.
    pub(crate) fn old_ride(&self, number: u32) -> (Ride, Settled) {
        let draw = |seed, bound: u32| xxh3_64_with_seed(&number.to_le_bytes(), seed) as u32 % bound;
        let any = |kind: Kind| draw(kind as u64, self.count(kind));
        let (fare, promo) = (500 + draw(10, 3_500), (draw(11, 2) == 0).then(|| any(Kind::Promo)));
        let settled = Settled {
            discount: promo.map_or(0, |_| DISCOUNT_CENTS),
            fee: fare * fee_percent(None) / 100,
            promo_left: promo.map(|_| AMPLE_CENTS + i64::from(number)),
            tariff_version: None,
        };
        let riders = [any(Kind::Wallet)].into_iter().collect();
        let (driver, city) = (any(Kind::Driver), any(Kind::Fees));
        (Ride { riders, driver, city, promo, fare, reads_tariff: false }, settled)
    }

    /// Makes the first savings account that much larger.
    pub(crate) fn with_padding(self, padding_bytes: u32) -> Self {
        Self { padding_bytes, ..self }
    }

    pub(crate) fn padding_bytes(&self, account: Account) -> u32 {
        if account == Kind::Savings.account(0) { self.padding_bytes } else { 0 }
    }

    /// Whether such accounts are bare numbers, which a ride changes without learning them.
    pub(crate) fn is_counter(&self, kind: Kind) -> bool {
        self.has_counters && matches!(kind, Kind::Fees | Kind::Promo)
    }

    pub(crate) fn riders_of(&self, city: usize) -> Range<u32> {
        self.rider_starts[city]..self.rider_starts[city + 1]
    }

    pub(crate) fn drivers_of(&self, city: usize) -> Range<u32> {
        self.driver_starts[city]..self.driver_starts[city + 1]
    }

    pub(crate) fn promos_of(&self, city: usize) -> Range<u32> {
        city as u32 * self.promos_per_city..(city as u32 + 1) * self.promos_per_city
    }

    /// The one promo that belongs to no city.
    pub(crate) fn global_promo(&self) -> u32 {
        CITY_COUNT as u32 * self.promos_per_city
    }

    pub(crate) fn count(&self, kind: Kind) -> u32 {
        match kind {
            Kind::Wallet => self.rider_starts[CITY_COUNT],
            Kind::Driver => self.driver_starts[CITY_COUNT],
            Kind::Fees => CITY_COUNT as u32,
            Kind::Promo => self.global_promo() + 1,
            Kind::Savings => self.savings_count,
        }
    }

    pub(crate) fn account_count(&self) -> u64 {
        Kind::ALL.iter().map(|kind| u64::from(self.count(*kind))).sum()
    }

    pub(crate) fn accounts(&self) -> impl Iterator<Item = Account> {
        Kind::ALL
            .into_iter()
            .flat_map(|kind| (0..self.count(kind)).map(move |number| kind.account(number)))
    }

    /// A few wallets and promos start nearly empty, so that every run has both run out.
    pub(crate) fn opening_cents(&self, Account { kind, index }: Account) -> i64 {
        let is_last_of = |group: u32| index % group == group - 1;
        match kind {
            Kind::Driver | Kind::Fees => 0,
            Kind::Wallet if is_last_of(SCANT_WALLET_ONE_IN) => SCANT_CENTS,
            Kind::Promo if index == self.global_promo() => self.global_promo_cents,
            Kind::Promo if is_last_of(SCANT_PROMO_ONE_IN) => SCANT_CENTS,
            Kind::Wallet | Kind::Promo | Kind::Savings => AMPLE_CENTS,
        }
    }
}

/// The shares of `count` things under Zipf 1.0, largest first.
pub(crate) fn zipf_weights(count: usize) -> Vec<f64> {
    let total: f64 = (1..=count).map(|rank| 1.0 / rank as f64).sum();
    (1..=count).map(|rank| 1.0 / rank as f64 / total).collect()
}

fn starts(total: f64, city_min: u32) -> Vec<u32> {
    let mut starts = vec![0];
    let mut exact_end = 0.0;
    for (city, weight) in zipf_weights(CITY_COUNT).into_iter().enumerate() {
        exact_end += total * weight;
        starts.push((exact_end.round() as u32).max(starts[city] + city_min));
    }
    starts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scale_1_is_kestrels_size() {
        let population = Population::at_scale(1.0);
        assert_eq!(population.count(Kind::Wallet), 40_000_000);
        assert_eq!(population.count(Kind::Driver), 2_000_000);
        assert_eq!(population.global_promo(), 30_000);
    }

    #[test]
    fn the_smallest_scale_keeps_every_city_in_business() {
        let population = Population::of_savings(0);
        for city in 0..CITY_COUNT {
            assert!(population.riders_of(city).len() >= 4);
            assert!(!population.drivers_of(city).is_empty());
            assert!(!population.promos_of(city).is_empty());
        }
    }
}
