//! One sandbox's use of the traces: choosing how each run is made, and counting.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::SyncSender;

use leaseflow_protocol::failure::Fault;
use leaseflow_protocol::workflow::{Ending, Invocation, Proof, Transaction};

use super::additions::prove;
use super::learner::Learner;
use super::registers::ARENA_BYTES;
use super::replay::{Host, Replay};
use super::sample::{Sample, Verdict};
use super::tape::{Beyond, Tape};
use super::tree::Tree;
use crate::limits::{Limit, Limits};
use crate::sandbox::has_counted;

/// How one workflow has run in one sandbox. Only that sandbox writes them.
#[derive(Default)]
pub(super) struct Counts {
    pub traced: AtomicU64,
    pub interpreted: AtomicU64,
    /// Runs that were made both ways, with the same result.
    pub checked: AtomicU64,
}

fn count(counter: &AtomicU64) {
    counter.store(counter.load(Relaxed) + 1, Relaxed);
}

fn ran_out_of_time(ending: &Ending, limits: &Limits) -> bool {
    matches!(ending, Ending::Failed(Fault::Limit, message) if message.starts_with(&limits.explain(Limit::Cpu)))
}

pub(crate) struct Tracer {
    learner: Arc<Learner>,
    /// To the learner's thread. Without it, every untraced run is studied before it returns.
    samples: Option<SyncSender<Sample>>,
    runs_per_check: u64,
    /// By the workflows' numbers.
    counts: Arc<[Counts]>,
    caches: Vec<Cached>,
    replay: Replay,
}

/// What was last seen of a workflow's [`Learned`](super::learner::Learned).
#[derive(Default)]
struct Cached {
    version: u64,
    tree: Arc<Tree>,
    is_off: bool,
    runs_since_check: u64,
    runs_since_sample: u64,
}

impl Tracer {
    pub(super) fn new(
        learner: Arc<Learner>,
        samples: Option<SyncSender<Sample>>,
        runs_per_check: u64,
        counts: Arc<[Counts]>,
    ) -> Self {
        let caches = counts.iter().map(|_| Cached::default()).collect();
        Self { learner, samples, runs_per_check, counts, caches, replay: Replay::new() }
    }

    /// Makes a run of the workflow of this number, as a trace or else with `interpret`.
    #[inline]
    pub(crate) fn run(
        &mut self,
        workflow: usize,
        invocation: Invocation<'_>,
        transaction: &mut dyn Transaction,
        interpret: impl FnOnce(&mut dyn Transaction) -> Ending,
    ) -> Ending {
        let (cached, learned) = (&mut self.caches[workflow], &self.learner.workflows[workflow]);
        if cached.version != learned.version.load(Relaxed) {
            let knowledge = learned.knowledge.lock();
            cached.version = learned.version.load(Relaxed);
            (cached.tree, cached.is_off) = (knowledge.tree.clone(), knowledge.differences > 0);
        }
        cached.runs_since_check += 1;
        let is_check = cached.runs_since_check >= self.runs_per_check;
        let limits = &self.learner.image.workflows[workflow].limits;
        let mut made = Vec::new();
        if is_check {
            cached.runs_since_check = 0;
        } else {
            let mut host = Host { invocation, limits, transaction };
            match cached.tree.run(&mut self.replay, &mut host) {
                Some(Ending::Stopped) if transaction.take_misuse().is_none() => {
                    return Ending::Stopped;
                }
                Some(Ending::Stopped) | None => made = self.replay.take_calls(),
                Some(ending) => {
                    count(&self.counts[workflow].traced);
                    if transaction.proof() != Proof::Needless {
                        let uses = cached.tree.key_uses(&self.replay);
                        prove(uses, &self.replay.registers, transaction);
                    }
                    return ending;
                }
            }
        }
        cached.runs_since_sample += 1;
        let is_due =
            self.samples.is_none() || cached.runs_since_sample >= learned.runs_per_sample();
        let is_kept = (is_check || is_due || transaction.may_need_proof()) && !cached.is_off;
        let mut tape = Tape::new(made, Beyond::Live { transaction, is_kept });
        let ending = interpret(&mut tape);
        // Time may run out anywhere, so that says nothing about the trace.
        let is_cut_short = ran_out_of_time(&ending, limits);
        if !(tape.agrees() || is_cut_short && tape.agrees_so_far()) {
            // The trace has made a call that it should not have. A run that is stopped for no
            // reason has no effects, and is made again.
            learned.turn_off();
            return Ending::Stopped;
        }
        if ending == Ending::Stopped {
            return ending;
        }
        // A trace of a run that counted would commit it.
        if !is_kept || is_cut_short || has_counted(&ending) {
            count(&self.counts[workflow].interpreted);
            return ending;
        }
        cached.runs_since_sample = 0;
        let (calls, is_whole) = tape.into_calls();
        let sample = Sample {
            workflow,
            // No more is needed to see that they are too long.
            arguments: invocation.arguments.iter().take(ARENA_BYTES + 1).copied().collect(),
            now_unix_ms: invocation.now_unix_ms,
            id: transaction.id().map(String::from),
            calls,
            is_whole,
            ending: ending.clone(),
        };
        self.examine(sample, transaction);
        ending
    }

    /// Checks the tree against a run that the interpreter has made, or has it learn that run's path.
    #[cold]
    fn examine(&mut self, sample: Sample, transaction: &mut dyn Transaction) {
        let (workflow, counts) = (sample.workflow, &self.counts[sample.workflow]);
        let (entry, tree) = (&self.learner.image.workflows[workflow], &self.caches[workflow].tree);
        let verdict = sample.compare(entry, |host| tree.run(&mut self.replay, host));
        count(if verdict == Verdict::Same { &counts.checked } else { &counts.interpreted });
        match (verdict, transaction.proof()) {
            (Verdict::Same, Proof::Wanted | Proof::Needed) => {
                prove(tree.key_uses(&self.replay), &self.replay.registers, transaction);
            }
            // To wait for the learner would cost a merge, for each path at each worker.
            (Verdict::Unfinished, Proof::Needed) => {
                if let Some(uses) = self.learner.key_uses(&sample, &mut self.replay) {
                    prove(&uses, &self.replay.registers, transaction);
                }
            }
            _ => {}
        }
        match (verdict, &self.samples) {
            (Verdict::Same, _) => {}
            (Verdict::Different, _) => self.learner.workflows[workflow].turn_off(),
            // If the learner is busy, another run will take this path.
            (Verdict::Unfinished, Some(samples)) => _ = samples.try_send(sample),
            (Verdict::Unfinished, None) => self.learner.study(&sample, &mut self.replay),
        }
    }
}
