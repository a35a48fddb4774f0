//! The traces of one deployment, which all of a worker's sandboxes share.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, SyncSender};
use std::{io, thread};

use leaseflow_protocol::traces::TraceStats;
use parking_lot::Mutex;

use super::image::Image;
use super::learner::Learner;
use super::replay::Replay;
use super::sample::Sample;
use super::tracer::{Counts, Tracer};
use crate::bundle::Bundle;

const SAMPLES_QUEUED_MAX: usize = 64;

/// How traces are learned and checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tracing {
    /// One run in this many is made by the interpreter, and its trace is compared with that.
    pub runs_per_check: u64,
    /// Whether a thread of its own learns. Otherwise every untraced run waits while it is studied,
    /// so that a test is the same each time.
    pub learns_in_background: bool,
}

impl Default for Tracing {
    fn default() -> Self {
        Self { runs_per_check: 1024, learns_in_background: true }
    }
}

/// What has been learned of one deployment's workflows.
pub struct Traces {
    learner: Arc<Learner>,
    /// The learner's thread ends once this and every sandbox's copy are gone.
    samples: Option<SyncSender<Sample>>,
    runs_per_check: u64,
    /// Each sandbox's.
    counts: Mutex<Vec<Arc<[Counts]>>>,
}

impl Traces {
    pub(crate) fn new(image: Image, bundle: Bundle, tracing: Tracing) -> io::Result<Self> {
        let learner = Arc::new(Learner::new(image, bundle));
        let samples = tracing.learns_in_background.then(|| spawn(learner.clone())).transpose()?;
        let Tracing { runs_per_check, .. } = tracing;
        Ok(Self { learner, samples, runs_per_check, counts: Mutex::default() })
    }

    pub(crate) fn tracer(&self) -> Tracer {
        let counts: Arc<[_]> = self.learner.workflows.iter().map(|_| Counts::default()).collect();
        self.counts.lock().push(counts.clone());
        Tracer::new(self.learner.clone(), self.samples.clone(), self.runs_per_check, counts)
    }

    /// How each workflow that has run did, in the order of their names.
    pub fn stats(&self) -> Vec<TraceStats> {
        let counts = self.counts.lock();
        let workflows = self.learner.image.workflows.iter().zip(&self.learner.workflows);
        let stats = workflows.enumerate().map(|(number, (entry, learned))| {
            let sum = |counter: fn(&Counts) -> &AtomicU64| {
                counts.iter().map(|counts| counter(&counts[number]).load(Relaxed)).sum()
            };
            let knowledge = learned.knowledge.lock();
            TraceStats {
                workflow: entry.name.clone(),
                traced: sum(|it| &it.traced),
                checked: sum(|it| &it.checked),
                interpreted: sum(|it| &it.interpreted),
                differences: knowledge.differences,
                paths: knowledge.tree.paths,
                obstacle: knowledge.obstacle.clone(),
            }
        });
        let mut stats: Vec<_> = stats.filter(|it| it.runs() + it.differences > 0).collect();
        stats.sort_by(|a, b| a.workflow.cmp(&b.workflow));
        stats
    }
}

fn spawn(learner: Arc<Learner>) -> io::Result<SyncSender<Sample>> {
    let (samples, queue) = mpsc::sync_channel(SAMPLES_QUEUED_MAX);
    thread::Builder::new().name("trace-learner".into()).spawn(move || {
        let mut replay = Replay::new();
        queue.iter().for_each(|sample| learner.study(&sample, &mut replay));
    })?;
    Ok(samples)
}
