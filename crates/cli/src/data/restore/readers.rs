//! Handing an archive's parts out to the workers, since no one machine's link could carry a large one.
//!
//! A part that no worker has done is left to the command. So workers need not be able to reach the
//! archive, and only what the command has read itself is ever called damaged. A part may be loaded
//! any number of times, so it does not matter how far a worker had got.

use std::cell::Cell;
use std::sync::Arc;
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

/// Parts are given in order, and at least so many may get ahead of one that is slow. Each page is for
/// one record group, so this also bounds how many can pile up at the slowest.
const PARTS_AHEAD_MIN: usize = 512;
/// A part has so many timeouts, and one more for each `BATCHES_PER_TIMEOUT` of its batches.
const TIMEOUTS_PER_PART: u32 = 2;
const BATCHES_PER_TIMEOUT: usize = 32;
/// While the command reads a part, it hands out no other. So a second worker is asked first.
const WORKERS_PER_PART: usize = 2;
/// A worker that fails is left alone for so many times as long as that took, and at least `REST_MIN`.
const RESTS_PER_FAILURE: u32 = 10;
const REST_MIN: Duration = Duration::from_secs(5);

/// A part, how many batches it has, and what a worker is to do with it.
pub(super) type Chore = (PartName, usize, PartTask);

pub(super) struct Readers<'a> {
    origin: &'a Origin,
    workers: Vec<Worker>,
    timeout: Duration,
    /// Of the store, as the reports so far have said.
    record_groups: Cell<usize>,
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
        let (mut workers, mut timeout) = (Vec::new(), Duration::ZERO);
        if let Some(Target { remote, .. }) = target {
            workers.extend(remote.connect_to_each().await?.into_iter().map(|client| Worker {
                client,
                weight: Cell::new(0),
                rests_until: Cell::new(Instant::now()),
            }));
            timeout = remote.timeout();
        }
        let (record_groups, has_warned) = Default::default();
        Ok(Self { origin, workers, timeout, record_groups, has_warned })
    }

    pub(super) fn record_groups(&self) -> usize {
        self.record_groups.get()
    }

    /// Gives each part in order, with its report if a worker has done it.
    pub(super) fn hand_out(
        &self,
        chores: impl Stream<Item = Result<Chore>>,
        batches_at_once: usize,
    ) -> impl Stream<Item = Result<(PartName, Option<PartReport>)>> {
        let room = Arc::new(Semaphore::new(batches_at_once));
        let weight_max = batches_at_once.min(BATCHES_PER_PART_MAX as usize);
        let admit = move |(part, batches, task): Chore| {
            let weight = batches.clamp(1, weight_max) as u32;
            let room = room.clone().acquire_many_owned(weight);
            async move {
                let room = room.await?;
                Ok(async move {
                    let order = PartOrder { origin: self.origin.clone(), part, weight, task };
                    let report = self.ask_workers(&order, batches).await;
                    let takes_memory = report.as_ref().is_some_and(|it| !it.queued.is_empty());
                    Ok((order.part, report, takes_memory.then_some(room)))
                })
            }
        };
        let done = chores.and_then(admit).try_buffered(PARTS_AHEAD_MIN.max(batches_at_once / 2));
        done.map_ok(|(part, report, _room)| (part, report))
    }

    async fn ask_workers(&self, order: &PartOrder, batches: usize) -> Option<PartReport> {
        (order.part.object_count() > 0).then_some(())?;
        let timeouts = TIMEOUTS_PER_PART + (batches / BATCHES_PER_TIMEOUT) as u32;
        let (timeout, mut failure) = (self.timeout.saturating_mul(timeouts), None);
        for _ in 0..WORKERS_PER_PART {
            let began = Instant::now();
            let awake = self.workers.iter().filter(|worker| worker.rests_until.get() <= began);
            let Some(worker) = awake.min_by_key(|it| it.weight.get()) else { break };
            worker.weight.update(|weight| weight + order.weight);
            let report = worker.client.with_timeout(timeout).order_part(order).await;
            worker.weight.update(|weight| weight - order.weight);
            match report {
                Ok(report) => {
                    self.record_groups.set(report.record_groups);
                    return Some(report);
                }
                Err(error) => failure = Some(error),
            }
            let rest = REST_MIN.max(began.elapsed() * RESTS_PER_FAILURE);
            worker.rests_until.update(|until| until.max(Instant::now() + rest));
        }
        if let Some(error) = failure
            && !self.has_warned.replace(true)
        {
            eprintln!(
                "a worker could not take a part, so this machine does, which is slower ({})",
                printable(&error.to_string())
            );
        }
        None
    }
}
