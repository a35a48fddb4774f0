//! Checks that counters are never overdrawn, never lose an escrow, and never run dry too soon.
//!
//! A count does not say which changes are in it. But it must include those that
//! were known before it was asked for, and cannot include those sent after it was
//! known. That bounds it on both sides, and exactly when nothing else is in flight.

use std::collections::{BTreeMap, BTreeSet};

use crate::anomaly::{Anomaly, Findings};
use crate::job::{Fate, Job, Jobs, Moment, Number};

/// What a job did to a counter.
#[derive(Clone, Copy, Debug)]
pub struct Count {
    /// What it added, or took if that is negative.
    pub change: i64,
    /// The count before that, if it was read, or a take came up short.
    pub found: Option<i64>,
}

/// All that was done to each counter.
#[derive(Default)]
pub struct Counters {
    by_key: BTreeMap<String, Vec<(Number, Count)>>,
    final_reads: BTreeSet<Number>,
}

impl Counters {
    /// `is_final` says that every write had ended.
    pub fn observe(&mut self, key: &str, job: Number, count: Count, is_final: bool) {
        self.by_key.entry(key.to_owned()).or_default().push((job, count));
        self.final_reads.extend(is_final.then_some(job));
    }

    /// Once every job's fate is settled.
    pub fn check(&self, jobs: &Jobs, findings: &mut Findings) {
        for (key, counts) in &self.by_key {
            let jobs: Vec<_> = (counts.iter())
                .filter_map(|(number, count)| Some((*number, jobs.get(number)?, count)))
                .collect();
            let changes = || jobs.iter().map(|(_, job, count)| (*job, effect(job, count)));
            let added = Flow::new(changes().map(|(job, change)| (job, change.max(0))));
            let taken = Flow::new(changes().map(|(job, change)| (job, (-change).max(0))));
            for (number, job, count) in &jobs {
                let own = effect(job, count);
                let least = added.surely_before(job) - (taken.maybe_before(job) + own.min(0));
                let most = (added.maybe_before(job) - own.max(0)) - taken.surely_before(job);
                let (seen_least, seen_most) = match count.found {
                    Some(found) => (found.into(), found.into()),
                    None if count.change < 0 => (-i128::from(count.change), i128::MAX),
                    None => continue,
                };
                if seen_least > most || seen_most < least.max(0) {
                    let is_final = self.final_reads.contains(number);
                    let anomaly = if is_final { Anomaly::WrongBooks } else { Anomaly::Miscount };
                    let explanation =
                        format!("{key} held {least} to {most}, but job {number} gave {count:?}");
                    findings.add(anomaly, &[*number], explanation);
                }
            }
            if !counts.iter().any(|(number, _)| self.final_reads.contains(number)) {
                findings.add(Anomaly::NoFinalAnswer, &[], format!("no final read saw {key}"));
            }
        }
    }
}

/// Every job that changes a counter has an id, so its fate is known in the end.
fn effect(job: &Job, count: &Count) -> i128 {
    if job.fate == Fate::Committed { count.change.into() } else { 0 }
}

/// All that went into a counter, or all that came out, as running totals over time.
struct Flow {
    sent: Vec<(Moment, i128)>,
    known: Vec<(Moment, i128)>,
}

impl Flow {
    fn new<'a>(amounts: impl Iterator<Item = (&'a Job, i128)>) -> Self {
        let both = |(job, amount): (&Job, _)| ((job.sent, amount), (job.known, amount));
        let (sent, known) = amounts.map(both).unzip();
        Self { sent: accumulate(sent), known: accumulate(known) }
    }

    fn surely_before(&self, job: &Job) -> i128 {
        total(&self.known, |known| known < job.sent)
    }

    /// This includes the job's own amount.
    fn maybe_before(&self, job: &Job) -> i128 {
        total(&self.sent, |sent| sent <= job.known)
    }
}

fn accumulate(mut amounts: Vec<(Moment, i128)>) -> Vec<(Moment, i128)> {
    amounts.sort_unstable();
    for index in 1..amounts.len() {
        amounts[index].1 += amounts[index - 1].1;
    }
    amounts
}

fn total(totals: &[(Moment, i128)], counts: impl Fn(Moment) -> bool) -> i128 {
    let end = totals.partition_point(|(at, _)| counts(*at));
    totals[..end].last().map_or(0, |(_, total)| *total)
}
