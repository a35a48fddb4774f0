//! What is wrong with the cluster or with one copy of it, and the calls that prove that.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Formatter};
use std::path::Path;

use anyhow::Result;

use crate::check::{Checker, Findings};
use crate::history::{self, Call, Event, Mirror, Purpose, Reply};
use crate::workload::Number;

/// The history has the rest, under the same job numbers.
const CALLS_PER_JOB_MAX: usize = 6;

pub(super) struct Verdict {
    pub findings: Findings,
    /// The calls of each job that a finding names.
    evidence: BTreeMap<Number, Vec<Call>>,
}

impl Verdict {
    pub(super) fn new(path: &Path, mirror: Option<Mirror>, checker: Checker) -> Result<Self> {
        let findings = checker.finish();
        Ok(Self { evidence: gather_evidence(path, mirror, &findings)?, findings })
    }

    /// Judges the history with that copy's reads as the final ones.
    pub(super) fn on_copy(path: &Path, mirror: Mirror) -> Result<Self> {
        let mut checker = Checker::default();
        for event in history::read(path)? {
            match event? {
                Event::Call(call) => checker.observe(&Call { purpose: Purpose::Probe, ..call }),
                Event::CallAt(at, call) if at == mirror => checker.observe(&call),
                Event::Fed(stretch) if mirror == Mirror::Feed => checker.observe_feed(stretch),
                _ => {}
            }
        }
        Self::new(path, Some(mirror), checker)
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        for (anomaly, finding) in &self.findings.0 {
            writeln!(out, "\n{anomaly:?}: {} found", finding.count)?;
            for example in &finding.examples {
                writeln!(out, "  {}", example.explanation)?;
                let jobs: BTreeSet<_> = example.jobs.iter().collect();
                for call in jobs.into_iter().filter_map(|job| self.evidence.get(job)).flatten() {
                    write_call(out, call)?;
                }
            }
        }
        Ok(())
    }
}

/// Reads the history again, rather than keep every call in memory for the few that matter.
fn gather_evidence(
    path: &Path,
    mirror: Option<Mirror>,
    findings: &Findings,
) -> Result<BTreeMap<Number, Vec<Call>>> {
    let examples = findings.0.values().flat_map(|finding| &finding.examples);
    let jobs = examples.flat_map(|example| &example.jobs);
    let mut evidence: BTreeMap<_, Vec<Call>> = jobs.map(|&job| (job, Vec::new())).collect();
    if evidence.is_empty() {
        return Ok(evidence);
    }
    for event in history::read(path)? {
        let call = match event? {
            Event::Call(call) => call,
            Event::CallAt(at, call) if Some(at) == mirror => call,
            _ => continue,
        };
        let mut jobs = [Some(call.number), call.request.id()].into_iter().flatten();
        let job = jobs.find(|job| evidence.contains_key(job));
        if let Some(calls) = job.and_then(|job| evidence.get_mut(&job)) {
            add_if_news(calls, call);
        }
    }
    Ok(evidence)
}

/// Retries and replays mostly say what has been said already.
fn add_if_news(calls: &mut Vec<Call>, call: Call) {
    let repeats = |earlier: &Call| match (&earlier.reply, &call.reply) {
        (Reply::Decided { outcome, .. }, Reply::Decided { outcome: again, replayed }) => {
            *replayed && outcome == again
        }
        (_, Reply::Unknown(_)) => earlier.number == call.number && earlier.sent_us <= call.sent_us,
        (Reply::IdReused(_), Reply::IdReused(_)) => true,
        _ => false,
    };
    if calls.len() < CALLS_PER_JOB_MAX && !calls.iter().any(repeats) {
        calls.push(call);
    }
}

fn write_call(out: &mut Formatter<'_>, call: &Call) -> fmt::Result {
    let Call { number, worker, transport, request, reply, .. } = call;
    let [sent_s, answered_s] = [call.sent_us, call.answered_us].map(|us| us as f64 / 1e6);
    writeln!(
        out,
        "    job {number}, {sent_s:.6} to {answered_s:.6} s, worker {worker}, {transport:?}"
    )?;
    writeln!(out, "      > {}", serde_json::json!(request))?;
    writeln!(out, "      < {}", serde_json::json!(reply))
}
