//! Who reads an archive's parts: the workers that were named, since no one machine's link could carry
//! a large one.
//!
//! A part that a worker fails at is read here instead. So workers need not be able to reach the
//! archive, and only what this process has read itself is ever called damaged.

use std::cell::Cell;
use std::num::NonZero;
use std::thread::available_parallelism;

use anyhow::Result;
use futures::{Stream, TryStreamExt};
use leaseflow_archive::{Archive, Part};
use leaseflow_client::Client;
use leaseflow_protocol::load::{
    BATCHES_PER_PART_MAX, LoadPart, PartAnswer, PartName, PartObjects, PartTask,
};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::loading::Target;
use crate::terminal::printable;

/// How many batches are in flight by default, however few workers are named.
pub(super) const BATCHES_MIN: usize = 32;
/// So much of a part's objects counts as one batch.
const BATCH_STORED_BYTES: usize = 512 << 10;
/// Parts are given in order, and so many may get ahead of one that is slow.
const PARTS_AHEAD_MAX: usize = 512;
/// And one for each core. Each may be half a second of a whole cluster's commits.
const LARGE_PARTS_HERE_MAX: usize = 8;
/// A worker that has failed so often in a row is asked no more.
const FAILURES_MAX: u32 = 3;
/// A part may be hundreds of batches.
const TIMEOUTS_PER_PART: u32 = 2;

pub(super) struct Readers<'a> {
    url: &'a str,
    archive: &'a Archive,
    /// Each with its failures in a row.
    workers: Vec<(Client, Cell<u32>)>,
    turn: Cell<usize>,
    has_warned: Cell<bool>,
    in_flight: Room,
    read_here: Room,
}

/// For so many batches. The first to ask is the first served.
struct Room(Semaphore, usize);

impl Room {
    fn new(batches: usize) -> Self {
        Self(Semaphore::new(batches), batches)
    }

    async fn take(&self, batches: usize) -> SemaphorePermit<'_> {
        let batches = batches.min(BATCHES_PER_PART_MAX).min(self.1);
        self.0.acquire_many(batches as u32).await.expect("it is never closed")
    }
}

fn object_count(name: &PartName) -> usize {
    match &name.objects {
        PartObjects::Page(_) => 1,
        PartObjects::Segments(_, tenures) => tenures.len(),
    }
}

impl<'a> Readers<'a> {
    pub(super) async fn new(
        url: &'a str,
        archive: &'a Archive,
        target: Option<&Target>,
    ) -> Result<Self> {
        let mut workers = Vec::new();
        if let Some(Target { remote, .. }) = target {
            let timeout = remote.timeout().saturating_mul(TIMEOUTS_PER_PART);
            let clients = remote.connect_to_each().await?;
            workers.extend(clients.iter().map(|it| (it.with_timeout(timeout), Cell::new(0))));
        }
        let in_flight = Room::new(target.map_or(BATCHES_MIN, |it| it.parallel.into()));
        let parts = available_parallelism().map_or(1, NonZero::get).clamp(2, LARGE_PARTS_HERE_MAX);
        let (read_here, (turn, has_warned)) =
            (Room::new(parts * BATCHES_PER_PART_MAX), Default::default());
        Ok(Self { url, archive, workers, turn, has_warned, in_flight, read_here })
    }

    /// Reads every object of each part, and gives each part's size in bytes.
    pub(super) fn check(
        &self,
        names: impl Stream<Item = Result<PartName>>,
    ) -> impl Stream<Item = Result<usize>> {
        let admit = move |name| async move {
            let room = self.in_flight.take(object_count(&name)).await;
            Ok(async move {
                let _room = room;
                if let Some(answer) = self.ask_a_worker(&name, PartTask::Check).await {
                    return Ok(answer.stored_bytes);
                }
                let _room = self.read_here.take(object_count(&name)).await;
                Ok(self.archive.check_part(&name).await?)
            })
        };
        names.and_then(admit).try_buffered(PARTS_AHEAD_MAX)
    }

    /// Takes parts with their sizes, and gives what of each the workers have left to be loaded.
    pub(super) fn read(
        &self,
        parts: impl Stream<Item = Result<(PartName, usize, PartTask)>>,
    ) -> impl Stream<Item = Result<Part>> {
        let admit = move |(name, stored_bytes, task): (PartName, usize, _)| async move {
            let batches = stored_bytes.div_ceil(BATCH_STORED_BYTES);
            let room = self.in_flight.take(batches).await;
            Ok(async move {
                let part = if let Some(answer) = self.ask_a_worker(&name, task).await {
                    Part::new(name.version(), answer.queued)
                } else {
                    let _room = self.read_here.take(batches).await;
                    self.archive.part(name).await?
                };
                let takes_memory = !part.batches.is_empty() || !part.queued.is_empty();
                Ok((part, takes_memory.then_some(room)))
            })
        };
        parts.and_then(admit).try_buffered(PARTS_AHEAD_MAX).map_ok(|(part, _room)| part)
    }

    async fn ask_a_worker(&self, name: &PartName, task: PartTask) -> Option<PartAnswer> {
        (object_count(name) > 0).then_some(())?;
        let next = |_| &self.workers[self.turn.replace(self.turn.get() + 1) % self.workers.len()];
        let (client, failures) =
            (0..self.workers.len()).map(next).find(|it| it.1.get() < FAILURES_MAX)?;
        let (url, owner) = (self.url.to_owned(), self.archive.owner().to_owned());
        let answer = client.load_part(&LoadPart { url, owner, name: name.clone(), task }).await;
        failures.set(if answer.is_ok() { 0 } else { failures.get() + 1 });
        if let Err(error) = &answer
            && !self.has_warned.replace(true)
        {
            let why = printable(&error.to_string());
            eprintln!(
                "a worker could not take a part, so this machine does, which is slower ({why})"
            );
        }
        answer.ok()
    }
}
