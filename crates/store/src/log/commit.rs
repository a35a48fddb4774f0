//! Group commit: one sync for whatever all of a node's groups have queued.
//!
//! The order is the point: the disk, then the marker, then the acknowledgement.
//! So the marker is never ahead of the disk, and never behind a promise.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use openraft::LogIdOptionExt;
use openraft::storage::IOFlushed;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::consensus::{Types, entry_bytes};
use crate::disk::{Disk, LogWrite, Marker, Marks};
use crate::metrics::Metrics;

const JOBS_MAX: usize = 1024;
/// A commit takes no more jobs once it has this much. Reading one entry reads its whole commit,
/// so after a start each group that had a share in it reads all of it.
const COMMIT_BYTES: usize = 1 << 20;

pub(crate) type Queue = mpsc::Sender<Job>;

pub(crate) struct Job {
    /// `None` only waits for the jobs before it.
    pub change: Option<Change>,
    pub waiter: Waiter,
}

pub(crate) struct Change {
    pub write: LogWrite,
    /// Whether the replica is known to hold all it ever promised. Only then is it marked.
    pub trusted: bool,
    /// Told where the group's log ends, once the write is durable.
    pub durable_end: Arc<AtomicU64>,
}

pub(crate) enum Waiter {
    Nobody,
    Raft(IOFlushed<Types>),
    Task(oneshot::Sender<()>),
}

impl Waiter {
    fn acknowledge(self) {
        match self {
            Self::Nobody => {}
            Self::Raft(callback) => callback.io_completed(Ok(())),
            Self::Task(sender) => sender.send(()).unwrap_or(()),
        }
    }
}

pub(crate) struct Committer {
    disk: Arc<dyn Disk>,
    marker: Option<Arc<dyn Marker>>,
    marks: Marks,
    jobs: mpsc::Receiver<Job>,
    metrics: Metrics,
}

impl Committer {
    pub(crate) fn new(
        disk: Arc<dyn Disk>,
        marker: Option<Arc<dyn Marker>>,
        metrics: Metrics,
    ) -> (Self, Queue) {
        let (queue, jobs) = mpsc::channel(JOBS_MAX);
        let marks = marker.as_ref().map(|marker| marker.read()).unwrap_or_default();
        (Self { disk, marker, marks, jobs, metrics }, queue)
    }

    pub(crate) fn marks(&self) -> &Marks {
        &self.marks
    }

    /// Runs until the queue closes or a write fails. Give it a thread of its own.
    pub(crate) async fn run(mut self) -> io::Result<()> {
        while let Some(first) = self.jobs.recv().await {
            let (changes, waiters) = self.gather(first);
            if !changes.is_empty() {
                self.commit(changes).await?;
            }
            waiters.into_iter().for_each(Waiter::acknowledge);
        }
        Ok(())
    }

    fn gather(&mut self, first: Job) -> (Vec<Change>, Vec<Waiter>) {
        let (mut changes, mut waiters, mut bytes) = (Vec::new(), Vec::new(), 0);
        let mut next = Some(first);
        while let Some(Job { change, waiter }) = next {
            let entries = change.iter().flat_map(|change| &change.write.entries);
            bytes += entries.map(entry_bytes).sum::<usize>();
            changes.extend(change);
            waiters.push(waiter);
            next = if bytes < COMMIT_BYTES { self.jobs.try_recv().ok() } else { None };
        }
        self.metrics.log_bytes.inc_by(bytes as u64);
        (changes, waiters)
    }

    async fn commit(&mut self, changes: Vec<Change>) -> io::Result<()> {
        let started = Instant::now();
        let writes: Vec<_> = changes.iter().map(|change| &change.write).collect();
        self.disk.commit(&writes).await?;
        self.metrics.log_sync_seconds.observe(started.elapsed().as_secs_f64());
        for Change { write, trusted, durable_end } in changes {
            durable_end.store(write.header.last.next_index(), Ordering::Release);
            if trusted {
                self.marks.insert(write.group, write.header.standing());
            } else {
                self.marks.remove(&write.group);
            }
        }
        self.marker.as_ref().map_or(Ok(()), |marker| marker.write(&self.marks))
    }
}
