//! Each scenario's population and traffic.
//!
//! An event takes a fixed part of its run, so a shorter run has the same shape.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::{promo, transfer};
use crate::args::LoadArgs;
use crate::choices::Scenario;
use crate::job::{DISCOUNT_CENTS, Kind, Population};
use crate::traffic::{Plan, SELLER_COUNT, Shape, Share, Source, Storm, Stream};

const PATIENCE: Duration = Duration::from_secs(10);
/// Where the rate is meant to be too high. Clients that never gave up would still
/// be working off their own backlog long after the overload had ended.
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(2);
const BUSY_S_MAX: u32 = 10;
const PROBE_WARM_UP_S: u32 = 2;
const PROBE_LENGTH_S: u32 = 5;
const READ_ONLY_SHARE: f64 = 0.3;
/// The part of a run for which the global promo's budget lasts.
const PROMO_LIFE_SHARE: f64 = 0.8;
/// Reads of the promo for each hot ride, in `paused-owner`.
const HOT_READS_PER_RIDE: f64 = 0.1;
/// Of those who pay a hot key: enough that none is hot itself, at any but the smallest scales.
const BUYERS: RangeInclusive<u32> = 2 * SELLER_COUNT..=2_000_000;
/// At any scale, since the few hottest accounts decide the result.
const SKEWED_ACCOUNT_COUNT: u32 = 100_000;

pub(super) struct Plans<'a> {
    scenario: Scenario,
    pub(super) args: &'a LoadArgs,
    worker_count: usize,
    length_s: u32,
}

impl<'a> Plans<'a> {
    pub(super) fn new(scenario: Scenario, args: &'a LoadArgs, worker_count: usize) -> Self {
        let length_s = args.seconds.unwrap_or(if scenario.is_storm() { 120 } else { 60 });
        Self { scenario, args, worker_count, length_s }
    }

    pub(super) fn population(&self) -> Population {
        let population = Population::at_scale(self.args.scale());
        match self.scenario {
            Scenario::Transfer => Population::of_savings(transfer::ACCOUNT_COUNT),
            Scenario::Uniform => Population::of_savings(population.count(Kind::Wallet)),
            Scenario::Skewed => Population::of_savings(SKEWED_ACCOUNT_COUNT),
            Scenario::StormFlood => {
                let each = self.args.flood_rate.saturating_mul(self.shift_s()).max(2);
                population.with_savings(each.saturating_mul(self.worker_count as u32))
            }
            Scenario::HotPromo | Scenario::PausedOwner => {
                let life_s =
                    f64::from(self.args.warm_up) + PROMO_LIFE_SHARE * f64::from(self.length_s);
                let rides = (f64::from(self.args.hot_rate) * life_s) as i64;
                // Not a whole number of discounts, so that the last ride gets part of one.
                population.with_global_promo(rides * i64::from(DISCOUNT_CENTS) + 1)
            }
            Scenario::HotKey | Scenario::Spikes => {
                let count = population.count(Kind::Wallet).clamp(*BUYERS.start(), *BUYERS.end());
                let is_padded = self.scenario == Scenario::HotKey;
                population.with_savings(count).with_padding(if is_padded {
                    self.args.value_bytes
                } else {
                    0
                })
            }
            _ => population,
        }
    }

    /// How long a storm's shift, or an overload, lasts.
    fn shift_s(&self) -> u32 {
        self.length_s / 2
    }

    /// How many times what it can take the cluster, or the key, is offered.
    pub(super) fn multiple(&self) -> f64 {
        self.args.multiple.unwrap_or(if self.scenario == Scenario::HotKey { 3.0 } else { 2.0 })
    }

    /// What a search holds the p99 within.
    pub(super) fn p99_ms_max(&self) -> f64 {
        self.args.p99_ms
    }

    /// A short stretch of the scenario's traffic without its event.
    pub(super) fn probe(&self, rate: f64) -> Plan {
        let plan = self.calm(rate);
        let warm_up_s = plan.warm_up_s.min(PROBE_WARM_UP_S);
        let length_s = plan.length_s.min(PROBE_LENGTH_S);
        Plan {
            warm_up_s,
            length_s,
            event_s: length_s..length_s,
            patience: OVERLOAD_PATIENCE,
            ..plan
        }
    }

    pub(super) fn full(&self, rate: f64) -> Plan {
        let mut plan = self.calm(rate);
        let hot_rate = f64::from(self.args.hot_rate);
        let hot_rides = Stream::constant(Source::HotRides, hot_rate);
        let event_start_s = self.length_s / 6;
        if matches!(self.scenario, Scenario::Overload | Scenario::HotKey)
            || self.scenario.is_storm()
        {
            plan.event_s = event_start_s..event_start_s + self.shift_s();
        } else if self.scenario.loses_a_zone() {
            plan.event_s = event_start_s..event_start_s + self.length_s / 3;
        } else if self.scenario.hurts_the_store() || self.scenario == Scenario::RollingUpgrade {
            plan.event_s = event_start_s..event_start_s + 1;
        }
        if self.args.busy_host || self.scenario == Scenario::BusyHost {
            plan.busy_s = event_start_s..event_start_s + BUSY_S_MAX.min(self.shift_s());
        }
        match self.scenario {
            Scenario::BusyHost => plan.event_s = plan.busy_s.clone(),
            Scenario::SlowStore => plan.event_s.end = self.length_s,
            Scenario::HotPromo => plan.streams.push(hot_rides),
            Scenario::PausedOwner => {
                let hot_reads = Stream::constant(Source::HotReads, HOT_READS_PER_RIDE * hot_rate);
                plan.streams.extend([hot_rides, hot_reads]);
                plan.event_s = event_start_s..event_start_s + promo::PAUSE_S;
            }
            Scenario::Overload => {
                let half = Stream::constant(Source::Cities, 0.5 * rate);
                let per_second = (self.multiple() - 0.5) * rate;
                plan.streams = vec![half, Stream { per_second, event_only: true, ..half }];
                plan.patience = OVERLOAD_PATIENCE;
            }
            Scenario::HotKey => plan.patience = OVERLOAD_PATIENCE,
            Scenario::Spikes => plan.streams.push(Stream::constant(Source::Orders, hot_rate)),
            Scenario::KilledLeaderAndWorker => {
                plan.shape.lost =
                    Some(Share { index: self.worker_count - 1, count: self.worker_count });
            }
            Scenario::StalledStores => {
                plan.event_s.end = self.length_s - event_start_s;
                plan.shape.copies_all = true;
            }
            Scenario::StormFlood => {
                let keys_per_second = f64::from(self.args.flood_rate) * self.worker_count as f64;
                plan.streams.push(Stream::constant(Source::FloodTransfers, keys_per_second / 2.0));
                // A whole lap, so that every account has a holder to be taken from.
                plan.warm_up_s = plan.warm_up_s.max(self.shift_s());
            }
            _ => {}
        }
        plan
    }

    fn calm(&self, rate: f64) -> Plan {
        let mut shape = Shape { global_promo_share: self.args.global_promo, ..Shape::default() };
        shape.city_count = self.args.cities.map(usize::from);
        let mut streams = vec![Stream::constant(Source::Cities, rate)];
        match self.scenario {
            Scenario::Scattered => shape.scattered = true,
            Scenario::Mixed => {
                (shape.read_only_share, shape.reads_tariff) = (READ_ONLY_SHARE, true);
                streams.push(Stream::constant(Source::Tariffs, 1.0));
            }
            Scenario::StormWake => shape.storm = Some(Storm::Waking),
            Scenario::StormReroute => shape.storm = Some(Storm::Rerouting),
            Scenario::Uniform => streams[0].source = Source::UniformTransfers,
            Scenario::Skewed => streams[0].source = Source::SkewedTransfers,
            _ => {}
        }
        let (warm_up_s, length_s) = (self.args.warm_up, self.length_s);
        Plan {
            warm_up_s,
            length_s,
            streams,
            shape,
            event_s: length_s..length_s,
            patience: PATIENCE,
            busy_s: 0..0,
            is_loss_known: Default::default(),
        }
    }
}
