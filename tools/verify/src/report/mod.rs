//! What a history shows: a timeline, the cost of each fault, and a verdict on each promise.
//!
//! A report is made from the history's file alone, so a saved one gives the same report.

mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Formatter};
use std::path::Path;

use anyhow::{Result, ensure};

pub use self::waits::Impact;
use self::waits::{Stretch, Waits};
use crate::check::{Checker, Findings, Promise};
use crate::history::{self, Call, Event, Outcome, Reply};
use crate::workload::Number;

const TIMELINE_ROWS_MAX: u64 = 60;
/// The history has the rest, under the same job numbers.
const CALLS_PER_JOB_MAX: usize = 6;
const SECOND_US: u64 = 1_000_000;

/// The result of checking one history. Print it for the whole story.
pub struct Report {
    /// Each fault, in order.
    pub impacts: Vec<Impact>,
    /// How many calls got each kind of answer, such as `committed` or `replayed`.
    pub answers: BTreeMap<String, u64>,
    troubles: Vec<(u64, String)>,
    findings: Findings,
    /// The calls of each job that a finding names.
    evidence: BTreeMap<Number, Vec<Call>>,
    timeline: Vec<Stretch>,
    /// When each second of the bulk load began, and how many of its jobs committed.
    bulk: Vec<(u64, u64)>,
    stretch_us: u64,
}

impl Report {
    /// Checks the history saved at `path`.
    pub fn of(path: &Path) -> Result<Self> {
        let (mut checker, mut waits) = (Checker::default(), Waits::default());
        let (mut episodes, mut troubles, mut answers) = (Vec::new(), Vec::new(), BTreeMap::new());
        let (mut bulk, mut is_complete) = (Vec::new(), false);
        for event in history::read(path)? {
            match event? {
                Event::Call(call) => {
                    checker.observe(&call);
                    waits.observe(&call);
                    *answers.entry(kind_of(&call.reply)).or_default() += 1;
                }
                Event::Fault(episode) => episodes.push(episode),
                Event::Bulk { from_us, committed } => {
                    bulk.push((from_us, committed));
                    *answers.entry("committed in bulk".into()).or_default() += committed;
                }
                Event::BulkFindings(findings) => checker.include(findings),
                Event::Trouble { at_us, message } => troubles.push((at_us, message)),
                Event::End => is_complete = true,
            }
        }
        ensure!(is_complete, "{} was cut short, so it proves nothing; run again", path.display());
        let findings = checker.finish();
        let stretch_us = (waits.last_sent_us() / SECOND_US / TIMELINE_ROWS_MAX + 1) * SECOND_US;
        Ok(Self {
            impacts: waits.impacts(&episodes),
            answers,
            troubles,
            evidence: gather_evidence(path, &findings)?,
            findings,
            timeline: waits.timeline(stretch_us),
            bulk,
            stretch_us,
        })
    }

    /// Whether nothing in the history speaks against `promise`.
    pub fn kept(&self, promise: Promise) -> bool {
        self.findings.against(promise).next().is_none()
    }

    /// Whether every promise was kept, no node crashed by itself, and nothing hung.
    pub fn passed(&self) -> bool {
        self.troubles.is_empty() && Promise::ALL.into_iter().all(|promise| self.kept(promise))
    }

    fn write_timeline(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "Timeline, by when jobs were first sent")?;
        let bulk_heading = if self.bulk.is_empty() { "" } else { "    in bulk" };
        writeln!(out, "   from  committed  unanswered  longest wait{bulk_heading}")?;
        for (index, stretch) in (0..).zip(&self.timeline) {
            let Stretch { committed, unanswered, longest_wait_us } = *stretch;
            let (from_s, wait) = (index * self.stretch_us / SECOND_US, Seconds(longest_wait_us));
            write!(out, "{from_s:5} s  {committed:9}  {unanswered:10}  {wait:>12}")?;
            if !self.bulk.is_empty() {
                let within =
                    self.bulk.iter().filter(|(from_us, _)| from_us / self.stretch_us == index);
                write!(out, "  {:9}", within.map(|(_, committed)| committed).sum::<u64>())?;
            }
            for (number, Impact { episode, .. }) in (1..).zip(&self.impacts) {
                if episode.began_us / self.stretch_us == index {
                    write!(out, "  fault {number}")?;
                }
            }
            writeln!(out)?;
        }
        Ok(())
    }

    fn write_faults(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(out, "\nFaults, and the longest waits at the workers that they spared")?;
        writeln!(out, "              at     lasted   any keys   own keys  drained after")?;
        for (number, impact) in (1..).zip(&self.impacts) {
            let episode = &impact.episode;
            let [at, lasted, any, own, drained] = [
                episode.began_us,
                episode.healed_us.saturating_sub(episode.began_us),
                impact.longest_wait_us,
                impact.longest_private_wait_us,
                impact.drained_us,
            ]
            .map(Seconds);
            let stuck = if episode.served_meanwhile == Some(false) { " (NO TAKEOVER)" } else { "" };
            write!(out, "{number:<4}  {at:>10}  {lasted:>9}  {any:>9}  {own:>9}  {drained:>13}")?;
            writeln!(out, "  {}{stuck}", episode.description)?;
        }
        Ok(())
    }

    fn write_findings(&self, out: &mut Formatter<'_>) -> fmt::Result {
        for (at_us, message) in &self.troubles {
            writeln!(out, "\nTrouble at {}: {message}", Seconds(*at_us))?;
        }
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

impl fmt::Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.write_timeline(out)?;
        if !self.impacts.is_empty() {
            self.write_faults(out)?;
        }
        writeln!(out, "\nAnswers")?;
        for (kind, count) in &self.answers {
            writeln!(out, "{count:10}  {kind}")?;
        }
        self.write_findings(out)?;
        writeln!(out, "\nPromises")?;
        for promise in Promise::ALL {
            if self.kept(promise) {
                writeln!(out, "  kept    {promise}")?;
            } else {
                let anomalies: Vec<_> = self.findings.against(promise).collect();
                writeln!(out, "  BROKEN  {promise}: {anomalies:?}")?;
            }
        }
        Ok(())
    }
}

/// Reads the history again, rather than keep every call in memory for the few that matter.
fn gather_evidence(path: &Path, findings: &Findings) -> Result<BTreeMap<Number, Vec<Call>>> {
    let examples = findings.0.values().flat_map(|finding| &finding.examples);
    let jobs = examples.flat_map(|example| &example.jobs);
    let mut evidence: BTreeMap<_, Vec<Call>> = jobs.map(|&job| (job, Vec::new())).collect();
    if evidence.is_empty() {
        return Ok(evidence);
    }
    for event in history::read(path)? {
        let Event::Call(call) = event? else { continue };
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

fn kind_of(reply: &Reply) -> String {
    match reply {
        Reply::Decided { replayed: true, .. } => "replayed".into(),
        Reply::Decided { outcome: Outcome::Committed { .. }, .. } => "committed".into(),
        Reply::Decided { outcome: Outcome::Aborted { code, .. }, .. } => format!("aborted: {code}"),
        Reply::Undecided => "no outcome yet".into(),
        Reply::Found(_) => "read".into(),
        Reply::IdReused(_) => "id reused".into(),
        Reply::Refused(code) => format!("refused: {code}"),
        Reply::Unknown(code) => format!("unknown: {code}"),
        Reply::Malformed(_) => "malformed".into(),
    }
}

/// Microseconds, shown as seconds.
struct Seconds(u64);

impl fmt::Display for Seconds {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        out.pad(&format!("{:.2} s", self.0 as f64 / 1e6))
    }
}
