//! The sandboxes of the threads that run user code.
//!
//! A new deployment is loaded elsewhere and then swapped in, so switching holds
//! no thread up, and a failure to load leaves the old code in place.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{mem, panic, thread};

use foldhash::{HashMap, HashSet};
use leaseflow_engine::Queues;
use leaseflow_protocol::Key;
use leaseflow_protocol::expiry::StoreTime;
use leaseflow_protocol::failure::Failure;
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::traces::TraceStats;
use leaseflow_protocol::trial::{Finding, Trial};
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Transaction};
use leaseflow_runtime::{
    Bundle, Console, KeyPatterns, Limits, LoadError, Sandbox, Traces, Tracing,
};
use parking_lot::{Mutex, MutexGuard};

use crate::clock::{steady_ms, unix_ms};
use crate::config::TraceMode;
use crate::stats::failures::Failures;
use crate::stats::trial::{TrialTally, TrialTotals};

/// A `keys` that takes this long and gives nothing has run into a limit.
const RUNAWAY_TIME: Duration = Duration::from_millis(50);
/// How long such a workflow then goes without its hint.
const RUNAWAY_BAN: Duration = Duration::from_secs(2);

/// There is one for each thread, so a lock is waited for only during a switch.
pub(crate) struct Sandboxes {
    /// For the network's thread, the intake threads and the one that prepares large requests.
    shared: Vec<Mutex<Loaded>>,
    executors: Vec<Mutex<Loaded>>,
    pub(crate) failures: Arc<Failures>,
    /// Those of the code that is being served.
    traces: Mutex<Option<Traces>>,
    /// Those of a trial's.
    trial_traces: Mutex<Option<Traces>>,
    pub(crate) trial_totals: Arc<TrialTotals>,
}

impl Sandboxes {
    pub(crate) fn new(shared: usize, executors: usize, queues: &Arc<Queues>) -> Self {
        let failures = Arc::<Failures>::default();
        let one = |_| Mutex::new(Loaded::nothing(failures.clone(), queues.clone()));
        let empty = |count| (0..count).map(one).collect();
        let (shared, executors) = (empty(shared), empty(executors));
        let (traces, trial_traces, trial_totals) = Default::default();
        Self { shared, executors, failures, traces, trial_traces, trial_totals }
    }

    pub(crate) fn trace_stats(&self) -> Vec<TraceStats> {
        self.traces.lock().as_ref().map(Traces::stats).unwrap_or_default()
    }

    pub(crate) fn any_shared(&self) -> MutexGuard<'_, Loaded> {
        // Its last is in this core's cache.
        thread_local!(static LAST: Cell<usize> = const { Cell::new(0) });
        let places = (LAST.get()..).take(self.shared.len()).map(|place| place % self.shared.len());
        let free =
            places.inspect(|place| LAST.set(*place)).find_map(|it| self.shared[it].try_lock());
        free.unwrap_or_else(|| self.shared[0].lock())
    }

    pub(crate) fn of_executor(&self, index: usize) -> MutexGuard<'_, Loaded> {
        self.executors[index].lock()
    }

    /// Switches every sandbox to `bundle`, or none, and names its workflows. That ends any trial. Blocks.
    pub(crate) fn switch(
        &self,
        deployment: DeploymentId,
        bundle: &Bundle,
        log_console: bool,
        mode: TraceMode,
    ) -> Result<Vec<String>, LoadError> {
        let load = || load(bundle, log_console);
        let slots = self.shared.iter().chain(&self.executors);
        let mut sandboxes = load_at_once(slots.clone().count(), load)?;
        let traces = trace(&mut sandboxes, mode);
        let _old = mem::replace(&mut *self.traces.lock(), traces);
        let workflows = sandboxes.first().map(Sandbox::workflows).unwrap_or_default();
        for (slot, sandbox) in slots.zip(sandboxes) {
            let _old = {
                let mut loaded = slot.lock();
                loaded.deployment = deployment;
                (loaded.code.replace((sandbox, KeyPatterns::new(bundle))), loaded.trial.take())
            };
        }
        let _old = self.trial_traces.lock().take();
        Ok(workflows)
    }

    /// Gives every executor a second sandbox, or none. No other thread needs one, since the
    /// current code declares each run's keys. Blocks.
    pub(crate) fn add_trial(
        &self,
        trial: Trial,
        bundle: &Bundle,
        log_console: bool,
        mode: TraceMode,
    ) -> Result<Arc<TrialTally>, LoadError> {
        let (deployment, count) = (trial.deployment, self.executors.len());
        let mut sandboxes = load_at_once(count, || load(bundle, log_console))?;
        *self.trial_traces.lock() = trace(&mut sandboxes, mode);
        let tally = Arc::new(TrialTally::new(trial, count, self.trial_totals.clone()));
        for (executor, (slot, sandbox)) in self.executors.iter().zip(sandboxes).enumerate() {
            let mut current = slot.lock();
            let served = current.code.iter().flat_map(|(sandbox, _)| sandbox.workflows());
            let theirs = sandbox.workflows();
            let is_alike = |name: &String| {
                theirs.binary_search(name).is_ok()
                    && sandbox.is_query(name) == current.is_query(name)
            };
            let workflows = served.filter(is_alike).collect();
            let runner = Loaded {
                code: Some((sandbox, KeyPatterns::new(bundle))),
                deployment,
                ..Loaded::nothing(current.failures.clone(), current.queues.clone())
            };
            let tally = tally.clone();
            current.trial = Some(Box::new(Tried { runner, workflows, tally, executor }));
        }
        Ok(tally)
    }
}

fn load(bundle: &Bundle, log_console: bool) -> Result<Sandbox, LoadError> {
    let console: Console = Box::new(|line| tracing::info!(target: "workflow", "{line}"));
    let limits = Limits::default().once_accepted();
    Sandbox::load_with_console(bundle, limits, log_console.then_some(console))
}

/// Loads on up to half of the cores. The rest go on serving the old code.
fn load_at_once(
    count: usize,
    load: impl Fn() -> Result<Sandbox, LoadError> + Sync,
) -> Result<Vec<Sandbox>, LoadError> {
    let threads = thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2));
    thread::scope(|scope| {
        let start = |first: usize| {
            let load = &load;
            let share = move || Vec::from_iter((first..count).step_by(threads).map(|_| load()));
            thread::Builder::new().name("code-loader".into()).spawn_scoped(scope, share)
        };
        let loaders = (0..threads.min(count)).map(start).collect::<Result<Vec<_>, _>>()?;
        let shares = loaders.into_iter().map(|it| it.join());
        shares.flat_map(|it| it.unwrap_or_else(|panic| panic::resume_unwind(panic))).collect()
    })
}

/// Traces are only for speed, so the code is served without them if need be.
fn trace(sandboxes: &mut [Sandbox], mode: TraceMode) -> Option<Traces> {
    let tracing = match mode {
        TraceMode::On => Tracing::default(),
        TraceMode::Check => Tracing { runs_per_check: 1, ..Tracing::default() },
        TraceMode::Off => return None,
    };
    let traces = Sandbox::trace(sandboxes, tracing);
    traces.inspect_err(|error| tracing::warn!("this deployment runs without traces: {error}")).ok()
}

/// The code that is being served.
pub(crate) struct Loaded {
    /// Before the first deployment there is none.
    code: Option<(Sandbox, KeyPatterns)>,
    /// Workflows whose `keys` has just run away. It is only a hint, and others wait behind it.
    banned_until: HashMap<String, Instant>,
    deployment: DeploymentId,
    failures: Arc<Failures>,
    queues: Arc<Queues>,
    trial: Option<Box<Tried>>,
}

/// A trial's code, at one executor.
struct Tried {
    runner: Loaded,
    /// Those that both versions have, as the same kind.
    workflows: HashSet<String>,
    tally: Arc<TrialTally>,
    executor: usize,
}

impl Loaded {
    fn nothing(failures: Arc<Failures>, queues: Arc<Queues>) -> Self {
        let (banned_until, deployment) = Default::default();
        Self { code: None, banned_until, deployment, failures, queues, trial: None }
    }
}

impl Runner for Loaded {
    fn keys(&mut self, invocation: Invocation<'_>) -> Vec<Key> {
        let Some((sandbox, patterns)) = &mut self.code else { return Vec::new() };
        let start = Instant::now();
        if self.banned_until.get(invocation.workflow).is_some_and(|until| start < *until) {
            return Vec::new();
        }
        let keys = patterns.keys(invocation, || sandbox.keys(invocation));
        if keys.is_empty() && start.elapsed() >= RUNAWAY_TIME {
            tracing::warn!("the `keys` of {} runs away, so it is skipped", invocation.workflow);
            self.banned_until.retain(|_, until| start < *until);
            self.banned_until.insert(invocation.workflow.to_owned(), start + RUNAWAY_BAN);
        }
        keys
    }

    fn run(&mut self, invocation: Invocation<'_>, transaction: &mut dyn Transaction) -> Ending {
        let Some((sandbox, _)) = &mut self.code else { return Ending::UnknownWorkflow };
        let ending = sandbox.run(invocation, transaction);
        if let Ending::Finished(Outcome::Aborted { code, message }) = &ending {
            tracing::debug!(target: "workflow", "{} aborted: {code}: {message}", invocation.workflow);
        }
        ending
    }

    fn is_query(&self, workflow: &str) -> bool {
        self.code.as_ref().is_some_and(|(sandbox, _)| sandbox.is_query(workflow))
    }

    fn backtrace(&self) -> Option<(DeploymentId, Vec<String>)> {
        self.code.as_ref().map(|(sandbox, _)| (self.deployment, sandbox.stack()))
    }

    fn deployment(&self) -> Option<DeploymentId> {
        Some(self.deployment)
    }

    fn store_time(&self) -> StoreTime {
        self.queues.store_time(unix_ms(), steady_ms())
    }

    fn report(&mut self, failure: Failure) {
        self.failures.record(&failure);
    }

    fn trial(&mut self, trial: DeploymentId) -> Option<&mut dyn Runner> {
        let Tried { runner, tally, .. } = self.trial.as_deref_mut()?;
        (runner.deployment == trial && !tally.has_failed()).then_some(runner)
    }

    fn can_try(&self, workflow: &str) -> bool {
        self.trial.as_ref().is_some_and(|tried| tried.workflows.contains(workflow))
    }

    fn tell_trial(&mut self, trial: DeploymentId, workflow: &str, finding: Finding<'_>) {
        if let Finding::Failed(failure) = &finding {
            self.failures.record(failure);
        }
        if let Some(tried) = self.trial.as_ref().filter(|it| it.runner.deployment == trial) {
            tried.tally.count(tried.executor, workflow, finding);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counting_to(rounds: u64) -> Bundle {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("main.ts");
        let workflow = "export const main = workflow({ run() {} })";
        let source = format!("for (let n = 0; n < {rounds}; n++); {workflow}");
        std::fs::write(&path, format!("import {{ workflow }} from 'leaseflow'; {source}")).unwrap();
        leaseflow_runtime::compile(&path).unwrap()
    }

    #[test]
    fn a_deployment_that_was_accepted_is_loaded_on_a_machine_too_slow_for_its_trial() {
        let tenth = Limits { load_cpu_ms: Limits::default().load_cpu_ms / 10, ..Limits::default() };
        let is_late = |rounds: &u64| Sandbox::load(&counting_to(*rounds), tenth).is_err();
        let rounds = (20..40).map(|bits| 1 << bits).find(is_late).unwrap();
        let queues = Arc::new(Queues::new(leaseflow_protocol::store::Layout::even(1)));
        let switched = Sandboxes::new(1, 0, &queues).switch(
            DeploymentId(1),
            &counting_to(12 * rounds),
            false,
            TraceMode::On,
        );
        assert_eq!(switched.unwrap(), ["main"]);
    }
}
