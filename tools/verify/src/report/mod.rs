//! What a history shows: a timeline, the cost of each fault, and a verdict on each promise.
//!
//! A report is made from the history's file alone, so a saved one gives the same report.

#[cfg(test)]
mod tests;
mod usage;
mod verdict;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Formatter};
use std::path::Path;

use anyhow::{Result, ensure};

pub use self::usage::Usage;
use self::verdict::Verdict;
pub use self::waits::Impact;
use self::waits::{Stretch, Waits};
use crate::check::{Checker, Promise};
use crate::history::{self, Event, Mirror, Outcome, Reply};

const TIMELINE_ROWS_MAX: u64 = 60;
const SECOND_US: u64 = 1_000_000;

/// The result of checking one history. Print it for the whole story.
pub struct Report {
    /// Each fault, in order.
    pub impacts: Vec<Impact>,
    /// How many calls got each kind of answer, such as `committed` or `replayed`.
    pub answers: BTreeMap<String, u64>,
    /// How much of each feature was used.
    pub usage: Usage,
    troubles: Vec<(u64, String)>,
    verdict: Verdict,
    /// The same history again, as if it had ended with the final reads of each copy.
    copies: BTreeMap<Mirror, Verdict>,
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
        let (mut usage, mut copies) = (Usage::default(), BTreeSet::new());
        for event in history::read(path)? {
            match event? {
                Event::Call(call) => {
                    checker.observe(&call);
                    waits.observe(&call);
                    *answers.entry(kind_of(&call.reply)).or_default() += 1;
                }
                Event::CallAt(mirror, _) => _ = copies.insert(mirror),
                Event::Fed(_) => {}
                Event::Demanded(features) => usage.demanded = features,
                Event::Upgraded(counts) => usage.observe_upgrade(counts),
                Event::Used(counts) => usage.observe(counts),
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
        let verdict = Verdict::new(path, None, checker)?;
        let judge = |mirror| Ok((mirror, Verdict::on_copy(path, mirror)?));
        let stretch_us = (waits.last_sent_us() / SECOND_US / TIMELINE_ROWS_MAX + 1) * SECOND_US;
        Ok(Self {
            impacts: waits.impacts(&episodes),
            answers,
            troubles,
            usage,
            verdict,
            copies: copies.into_iter().map(judge).collect::<Result<_>>()?,
            timeline: waits.timeline(stretch_us),
            bulk,
            stretch_us,
        })
    }

    /// Whether nothing in the history speaks against `promise`.
    pub fn kept(&self, promise: Promise) -> bool {
        self.verdict.findings.against(promise).next().is_none()
    }

    /// Whether that copy was read, and had just what the history says that it must.
    pub fn agrees_with(&self, mirror: Mirror) -> bool {
        self.copies.get(&mirror).is_some_and(|verdict| verdict.findings.0.is_empty())
    }

    /// Whether every promise was kept, by each copy too, no node crashed by itself, nothing hung,
    /// and each feature was used that had to be.
    pub fn passed(&self) -> bool {
        self.troubles.is_empty()
            && Promise::ALL.into_iter().all(|promise| self.kept(promise))
            && self.copies.keys().all(|mirror| self.agrees_with(*mirror))
            && self.usage.unused().is_empty()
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
        write!(out, "{}", self.verdict)?;
        for (mirror, verdict) in self.copies.iter().filter(|(it, _)| !self.agrees_with(**it)) {
            write!(
                out,
                "
With the final reads of {mirror}:
{verdict}"
            )?;
        }
        if !self.copies.is_empty() {
            writeln!(
                out,
                "
Copies, against the history"
            )?;
        }
        for &mirror in self.copies.keys() {
            writeln!(
                out,
                "  {}   {mirror}",
                if self.agrees_with(mirror) { "right" } else { "WRONG" }
            )?;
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
        write!(out, "{}", self.usage)?;
        self.write_findings(out)?;
        writeln!(out, "\nPromises")?;
        for promise in Promise::ALL {
            if self.kept(promise) {
                writeln!(out, "  kept    {promise}")?;
            } else {
                let anomalies: Vec<_> = self.verdict.findings.against(promise).collect();
                writeln!(out, "  BROKEN  {promise}: {anomalies:?}")?;
            }
        }
        Ok(())
    }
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
