//! The record of a run: every request, every answer and every fault.
//!
//! A history is a file of JSON lines, in the order in which things ended. All
//! times come from the one clock of the process that recorded it. It holds only
//! what a client can see, so it can be checked anywhere, any time later.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use leaseflow_judge::Findings;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;

use crate::Feature;
use crate::workload::{Job, Number};

/// Events waiting for the disk. When it is full, the load waits.
const QUEUED_EVENTS_MAX: usize = 16 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Event {
    Call(Call),
    /// A final read of a copy of the cluster.
    CallAt(Mirror, Call),
    Fed(Fed),
    Fault(Episode),
    /// The features that the run must use.
    Demanded(Vec<Feature>),
    /// An upgrade was finalized, after so many uses of each feature.
    Upgraded(BTreeMap<Feature, u64>),
    /// Those of the whole run.
    Used(BTreeMap<Feature, u64>),
    /// How many jobs of the bulk load committed in one second.
    Bulk {
        from_us: u64,
        committed: u64,
    },
    /// All that was wrong with them, or with events and timers.
    BulkFindings(Findings),
    /// A node crashed by itself, or the cluster did not come back.
    Trouble {
        at_us: u64,
        message: String,
    },
    /// Nothing is in flight. Without this, a value may have a writer that was never recorded.
    End,
}

/// A copy of the cluster's data, made from its archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mirror {
    /// What a reader of the change feed has kept.
    Feed,
    /// A new cluster that the archive was restored to.
    Restore,
    /// One that followed the archive, and was promoted.
    Standby,
}

impl fmt::Display for Mirror {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Feed => "the feed",
            Self::Restore => "the restored archive",
            Self::Standby => "the standby",
        })
    }
}

/// A stretch of the change feed that has no gap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fed {
    pub ids: Vec<Number>,
    /// It must have each write that was both sent and acknowledged within this time.
    pub whole_us: Range<u64>,
}

/// One request and its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Call {
    /// Shared by a job's copies, retries, lookups and cancels.
    pub number: Number,
    pub purpose: Purpose,
    pub worker: usize,
    pub transport: Transport,
    pub sent_us: u64,
    pub answered_us: u64,
    pub request: Request,
    pub reply: Reply,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Purpose {
    /// Touches keys that any worker may hold.
    Shared,
    /// Touches only keys that no other worker is ever asked for.
    Private,
    /// Sets up, or tries the cluster out. How long it waits means nothing.
    Probe,
    /// Reads what is left, once every write has ended.
    Final,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Transport {
    Http,
    Batched,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Request {
    Run { id: Option<Number>, job: Job },
    Get { key: String },
    Outcome { id: Number },
    Cancel { id: Number },
}

impl Request {
    pub(crate) fn id(&self) -> Option<Number> {
        match *self {
            Self::Run { id, .. } => id,
            Self::Get { .. } => None,
            Self::Outcome { id } | Self::Cancel { id } => Some(id),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Reply {
    Decided {
        outcome: Outcome,
        replayed: bool,
    },
    Undecided,
    Found(Option<serde_json::Value>),
    IdReused(Outcome),
    /// With the server's code.
    Refused(String),
    /// With the server's code, or what became of the connection.
    Unknown(String),
    /// An HTTP answer that the API does not allow.
    Malformed(String),
}

impl Reply {
    /// Whether the client has learned what it asked, and need not ask again.
    pub(crate) fn is_final(&self) -> bool {
        !matches!(self, Self::Refused(_) | Self::Unknown(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub(crate) enum Outcome {
    Committed { result: serde_json::Value },
    Aborted { code: String, message: String },
}

/// One fault, from when it was injected to when it was healed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Episode {
    /// What was done, and to which nodes.
    pub description: String,
    /// The workers that it was done to, whose own clients are bound to wait.
    pub workers: Vec<usize>,
    /// Since the run began.
    pub began_us: u64,
    /// Since the run began.
    pub healed_us: u64,
    /// Whether the hot keys took a write before it was healed, if they were expected to.
    pub served_meanwhile: Option<bool>,
}

/// Tells the time, and appends to a history.
#[derive(Clone)]
pub(crate) struct Recorder {
    began: Instant,
    events: mpsc::Sender<Event>,
    has_committed: watch::Sender<bool>,
    counts: Arc<Mutex<BTreeMap<Feature, u64>>>,
}

impl Recorder {
    /// The task ends once [`Event::End`] is written.
    pub(crate) fn create(path: &Path) -> Result<(Self, JoinHandle<Result<()>>)> {
        let file = File::create_new(path)
            .with_context(|| format!("cannot create {}; pass a new --dir", path.display()))?;
        let (events, mut queue) = mpsc::channel(QUEUED_EVENTS_MAX);
        let writing = tokio::task::spawn_blocking(move || {
            let mut file = BufWriter::new(file);
            while let Some(event) = queue.blocking_recv() {
                serde_json::to_writer(&mut file, &event)?;
                file.write_all(b"\n")?;
                if matches!(event, Event::End) {
                    break;
                }
            }
            Ok(file.flush()?)
        });
        let (has_committed, counts) = (watch::Sender::new(false), Arc::default());
        Ok((Self { began: Instant::now(), events, has_committed, counts }, writing))
    }

    pub(crate) fn count(&self, feature: Feature, uses: u64) {
        *self.counts.lock().entry(feature).or_default() += uses;
    }

    pub(crate) fn counts(&self) -> BTreeMap<Feature, u64> {
        self.counts.lock().clone()
    }

    pub(crate) fn now_us(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }

    /// Returns once a job of the load has committed.
    pub(crate) async fn first_commit(&self) {
        self.has_committed.subscribe().wait_for(|it| *it).await.ok();
    }

    pub(crate) async fn record(&self, event: Event) {
        if let Event::Call(Call {
            purpose: Purpose::Shared | Purpose::Private,
            request: Request::Run { .. },
            reply,
            ..
        }) = &event
            && matches!(reply, Reply::Decided { outcome: Outcome::Committed { .. }, .. })
        {
            self.has_committed.send_if_modified(|it| !std::mem::replace(it, true));
        }
        // If the writer has failed, its task has the error.
        self.events.send(event).await.ok();
    }

    /// Records a failure as [`Event::Trouble`], and shows it at once. Returns whether all was well.
    pub(crate) async fn note(&self, result: Result<()>) -> bool {
        let Err(error) = result else { return true };
        let (at_us, message) = (self.now_us(), format!("{error:#}"));
        eprintln!("{:7.1} s  TROUBLE: {message}", at_us as f64 / 1e6);
        self.record(Event::Trouble { at_us, message }).await;
        false
    }
}

/// Reads a history one event at a time, since an hour of it is gigabytes.
pub(crate) fn read(path: &Path) -> Result<impl Iterator<Item = Result<Event>>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    Ok(BufReader::new(file).lines().zip(1_u64..).map(move |(line, line_number)| {
        serde_json::from_str(&line?)
            .with_context(|| format!("line {line_number} of {} is not an event", path.display()))
    }))
}
