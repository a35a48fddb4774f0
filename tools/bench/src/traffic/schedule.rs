//! One sender's arrivals, in the order that they are due.
//!
//! Each sender draws every stream at its full rate, and keeps the requests that
//! enter at its own workers. What it keeps is Poisson too, so senders need no
//! word with each other, and each fills a few connections rather than all.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;

use super::{Arrival, Source, Stream, Traffic};

/// The cities' load rises from nothing over this much of the warm-up. A cold cluster that is met
/// with its full load would still be working off that backlog when measuring began.
const RAMP_SHARE: f64 = 0.75;

/// One of `count` senders, which has every `count`th worker from `index`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Share {
    pub(crate) index: usize,
    pub(crate) count: usize,
}

impl Share {
    /// The `index`th of `count` shares of this one.
    pub(crate) fn divided(self, index: usize, count: usize) -> Self {
        Self { index: self.index + index * self.count, count: self.count * count }
    }

    pub(crate) fn has(self, worker: usize) -> bool {
        worker % self.count == self.index
    }

    pub(crate) fn of<T: Clone>(self, all: &[T]) -> Vec<T> {
        all.iter().skip(self.index).step_by(self.count).cloned().collect()
    }
}

pub(crate) struct Schedule {
    traffic: Arc<Traffic>,
    share: Share,
    random: SmallRng,
    flows: Vec<Flow>,
}

struct Flow {
    stream: Stream,
    due_s: f64,
    end_s: f64,
    /// How many of its requests have entered at each worker.
    turns: Vec<usize>,
}

impl Flow {
    fn advance(&mut self, random: &mut SmallRng) {
        let gap = if self.stream.source == Source::Tariffs { 1.0 } else { random.sample(Exp1) };
        self.due_s += gap / self.stream.per_second;
    }
}

impl Schedule {
    /// Senders must have different seeds.
    pub(crate) fn new(traffic: Arc<Traffic>, share: Share, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let plan = &traffic.plan;
        let start = |&stream: &Stream| {
            let (whole, event) = (0..plan.measured().end, plan.window(plan.event_s.clone()));
            let span = if stream.event_only { event } else { whole };
            let turns = vec![0; traffic.worker_count];
            let mut flow = Flow { stream, due_s: span.start as f64, end_s: span.end as f64, turns };
            flow.advance(&mut random);
            flow
        };
        let flows = plan.streams.iter().map(start).collect();
        Self { traffic, share, random, flows }
    }
}

impl Iterator for Schedule {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        let Self { traffic, share, random, flows } = self;
        loop {
            let flowing = flows.iter_mut().filter(|flow| flow.due_s < flow.end_s);
            let flow = flowing.min_by(|one, other| one.due_s.total_cmp(&other.due_s))?;
            let (source, due_s) = (flow.stream.source, flow.due_s);
            flow.advance(random);
            let ramp_s = RAMP_SHARE * f64::from(traffic.plan.warm_up_s);
            if source == Source::Cities && due_s < ramp_s && !random.random_bool(due_s / ramp_s) {
                continue;
            }
            let origin = traffic.origin(source, due_s, random);
            if share.has(origin.entry) && Traffic::is_flowing(source, due_s) {
                let turn = &mut flow.turns[origin.entry];
                let (class, request) = traffic.request(source, origin, *turn, random);
                *turn += 1;
                let copy_entry = traffic.copy_entry(origin.entry, random);
                let copy_entry = copy_entry.map(|it| traffic.avoid_lost(it, *turn));
                let due = Duration::from_secs_f64(due_s);
                let entry = traffic.avoid_lost(origin.entry, origin.city + origin.entry);
                return Some(Arrival { due, entry, copy_entry, class, request });
            }
        }
    }
}
