//! Which requests are due, when, and at which worker.
//!
//! Traffic is a sum of Poisson streams, and depends on nothing but its [`Plan`]
//! and a seed. It is never told who holds a lease.

mod cities;
mod draw;
mod schedule;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

pub(crate) use self::draw::{FARE_CENTS, SELLER_COUNT, Traffic};
pub(crate) use self::schedule::{Schedule, Share};

use crate::job::Request;

/// One stretch of load. Its times are seconds from the end of the warm-up.
#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub(crate) warm_up_s: u32,
    pub(crate) length_s: u32,
    pub(crate) streams: Vec<Stream>,
    pub(crate) shape: Shape,
    /// When the scenario's event happens: a storm's shift, or an overload.
    pub(crate) event_s: Range<u32>,
    /// When other programs take half of the machine's cores.
    pub(crate) busy_s: Range<u32>,
    /// How long after it was due a request is still sent again.
    pub(crate) patience: Duration,
    /// Whether clients avoid the lost workers just now, as a load balancer's health checks would.
    pub(crate) is_loss_known: Arc<AtomicBool>,
}

impl Plan {
    pub(crate) fn peak_per_second(&self) -> f64 {
        self.streams.iter().map(|stream| stream.per_second).sum()
    }

    /// What the senders must keep up with. What is added only to overload the system is
    /// refused, sent again and given up on, which costs about three times as much.
    pub(crate) fn effort_per_second(&self) -> f64 {
        let excess = self.streams.iter().filter(|stream| stream.event_only);
        self.peak_per_second() + 2.0 * excess.map(|stream| stream.per_second).sum::<f64>()
    }

    /// The seconds that count, numbered from the start of the warm-up.
    pub(crate) fn measured(&self) -> Range<usize> {
        self.window(0..self.length_s)
    }

    /// Numbers `seconds` from the start of the warm-up.
    pub(crate) fn window(&self, seconds: Range<u32>) -> Range<usize> {
        (self.warm_up_s + seconds.start) as usize..(self.warm_up_s + seconds.end) as usize
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Stream {
    pub(crate) source: Source,
    pub(crate) per_second: f64,
    /// Whether it flows only during [`Plan::event_s`].
    pub(crate) event_only: bool,
}

impl Stream {
    pub(crate) fn constant(source: Source, per_second: f64) -> Self {
        Self { source, per_second, event_only: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// The cities' everyday requests, as the [`Shape`] has them.
    Cities,
    /// Rides on the global promo.
    HotRides,
    /// Reads of the global promo.
    HotReads,
    /// New versions of the tariff, at even intervals.
    Tariffs,
    /// Transfers between any two savings accounts, at any worker.
    UniformTransfers,
    /// The same, but both accounts are drawn by Zipf's law, so most transfers share a few.
    SkewedTransfers,
    /// Each worker goes round accounts of its own, in turn. When the event starts, every
    /// account is dealt to another worker.
    FloodTransfers,
    /// Transfers from any savings account to the first, at any worker.
    HotTransfers,
    /// For one second in five, orders at any worker. Each spike is on a few new sellers.
    Orders,
}

/// How the cities' requests differ from steady ones.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Shape {
    pub(crate) scattered: bool,
    pub(crate) read_only_share: f64,
    pub(crate) reads_tariff: bool,
    pub(crate) global_promo_share: f64,
    /// Only so many cities have rides.
    pub(crate) city_count: Option<usize>,
    pub(crate) storm: Option<Storm>,
    /// Every request is sent twice.
    pub(crate) copies_all: bool,
    /// The workers that are lost when the event starts.
    pub(crate) lost: Option<Share>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Storm {
    /// Idle cities become the busiest.
    Waking,
    /// Every city's entry worker changes.
    Rerouting,
}

/// Requests whose waits are reported apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Class {
    Rides,
    HotRides,
    Reads,
    Transfers,
    Orders,
    Tariffs,
}

impl Class {
    pub(crate) const ALL: [Self; 6] =
        [Self::Rides, Self::HotRides, Self::Reads, Self::Transfers, Self::Orders, Self::Tariffs];
    pub(crate) const SETTLES: [Self; 2] = [Self::Rides, Self::HotRides];
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Arrival {
    /// From the start of the warm-up.
    pub(crate) due: Duration,
    pub(crate) entry: usize,
    /// Where its copy goes, if it is sent twice.
    pub(crate) copy_entry: Option<usize>,
    pub(crate) class: Class,
    pub(crate) request: Request,
}
