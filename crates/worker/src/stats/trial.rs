//! What a trial's runs on this worker have shown since its last report.

use std::mem;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use leaseflow_protocol::trial::{Finding, Findings, Trial};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;

/// Of all trials since the worker started.
#[derive(Default)]
pub(crate) struct TrialTotals {
    pub(crate) runs: Counter,
    pub(crate) failures: Counter,
    pub(crate) differences: Counter,
}

pub(crate) struct TrialTally {
    /// As it was when it was loaded.
    pub(crate) trial: Trial,
    /// One for each executor, so that none waits for another.
    findings: Vec<Mutex<Findings>>,
    failures: AtomicU64,
    totals: Arc<TrialTotals>,
}

impl TrialTally {
    pub(crate) fn new(trial: Trial, executors: usize, totals: Arc<TrialTotals>) -> Self {
        let findings = (0..executors).map(|_| Mutex::default()).collect();
        Self { trial, findings, failures: AtomicU64::new(0), totals }
    }

    /// Whether this worker alone has seen enough. It need not wait for the store to say so.
    pub(crate) fn has_failed(&self) -> bool {
        self.failures.load(Ordering::Relaxed) >= self.trial.stop_after
    }

    pub(crate) fn count(&self, executor: usize, workflow: &str, finding: Finding<'_>) {
        match finding {
            Finding::New(_) => _ = self.totals.runs.inc(),
            Finding::Differed(_) => _ = self.totals.differences.inc(),
            Finding::Failed(_) => {
                self.failures.fetch_add(1, Ordering::Relaxed);
                self.totals.runs.inc();
                self.totals.failures.inc();
            }
            Finding::Old(_) | Finding::Skipped => {}
        }
        self.findings[executor].lock().count(workflow, finding);
    }

    pub(crate) fn take(&self) -> Findings {
        let mut all = Findings::default();
        for findings in &self.findings {
            let findings = mem::take(&mut *findings.lock());
            all.add(findings);
        }
        all
    }
}
