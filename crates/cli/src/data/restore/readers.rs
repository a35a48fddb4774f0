//! Handing an archive's parts out to the workers, since no one machine's link could carry a large one.
//!
//! A part that no worker has done is left to the command. So workers need not be able to reach the
//! archive, and only what the command has read itself is ever called damaged. A part may be loaded
//! any number of times, so it does not matter how far a worker had got.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{Stream, TryStreamExt};
use leaseflow_client::Client;
use leaseflow_protocol::load_parts::{
    BATCHES_PER_PART_MAX, Origin, PartName, PartOrder, PartReport, PartTask,
};
use tokio::sync::Semaphore;

use super::loading::Target;
use crate::terminal::printable;

/// Parts are given in order, and so many may get ahead of one that is slow.
const PARTS_AHEAD_MAX: usize = 512;
/// A part may be hundreds of batches.
const TIMEOUTS_PER_PART: u32 = 2;
/// A worker that fails is left alone for so many times as long as that took, and at least `REST_MIN`.
const RESTS_PER_FAILURE: u32 = 10;
const REST_MIN: Duration = Duration::from_secs(5);

/// A part, how many batches it counts for, and what a worker is to do with it.
pub(super) type Chore = (PartName, usize, PartTask);

pub(super) struct Readers<'a> {
    origin: &'a Origin,
    workers: Vec<Worker>,
    /// For `parallel` batches. The first to ask is the first served.
    room: Semaphore,
    weight_max: u32,
    has_warned: Cell<bool>,
}

struct Worker {
    client: Client,
    /// That of the parts that it has in hand.
    weight: Cell<u32>,
    rests_until: Cell<Instant>,
}

impl<'a> Readers<'a> {
    /// With no `target` there are no workers, and every part is left to the command.
    pub(super) async fn new(origin: &'a Origin, target: Option<&Target>) -> Result<Self> {
        let (mut workers, mut parallel) = (Vec::new(), 1);
        if let Some(target) = target {
            let timeout = target.remote.timeout().saturating_mul(TIMEOUTS_PER_PART);
            workers.extend(target.remote.connect_to_each().await?.iter().map(|client| Worker {
                client: client.with_timeout(timeout),
                weight: Cell::new(0),
                rests_until: Cell::new(Instant::now()),
            }));
            parallel = target.parallel;
        }
        let room = Semaphore::new(parallel.into());
        let weight_max = BATCHES_PER_PART_MAX.min(parallel.into());
        Ok(Self { origin, workers, room, weight_max, has_warned: Cell::new(false) })
    }

    /// Gives each part in order, with its report if a worker has done it.
    pub(super) fn hand_out(
        &self,
        chores: impl Stream<Item = Result<Chore>>,
    ) -> impl Stream<Item = Result<(PartName, Option<PartReport>)>> {
        let admit = move |(part, weight, task): Chore| async move {
            let weight = weight.clamp(1, self.weight_max as usize) as u32;
            let room = self.room.acquire_many(weight).await?;
            Ok(async move {
                let order = PartOrder { origin: self.origin.clone(), part, weight, task };
                let report = self.ask_a_worker(&order).await;
                let takes_memory = report.as_ref().is_some_and(|it| !it.queued.is_empty());
                Ok((order.part, report, takes_memory.then_some(room)))
            })
        };
        let done = chores.and_then(admit).try_buffered(PARTS_AHEAD_MAX);
        done.map_ok(|(part, report, _room)| (part, report))
    }

    async fn ask_a_worker(&self, order: &PartOrder) -> Option<PartReport> {
        (order.part.object_count() > 0).then_some(())?;
        let began = Instant::now();
        let awake = self.workers.iter().filter(|worker| worker.rests_until.get() <= began);
        let Worker { client, weight, rests_until } = awake.min_by_key(|it| it.weight.get())?;
        weight.update(|weight| weight + order.weight);
        let report = client.order_part(order).await;
        weight.update(|weight| weight - order.weight);
        if let Err(error) = &report {
            let rest = REST_MIN.max(began.elapsed() * RESTS_PER_FAILURE);
            rests_until.update(|until| until.max(Instant::now() + rest));
            if !self.has_warned.replace(true) {
                eprintln!(
                    "a worker could not take a part, so this machine does, which is slower ({})",
                    printable(&error.to_string())
                );
            }
        }
        report.ok()
    }
}
