//! Checks that counters are never overdrawn, never lose an escrow, and never run dry too soon.
//!
//! A count does not say which changes are in it. But it must include those that
//! were known before it was asked for, and cannot include those sent after it was
//! known. That bounds it on both sides, and exactly when nothing else is in flight.

use std::collections::{BTreeMap, BTreeSet};

use super::{Anomaly, Fate, Findings, Transaction, Transactions};
use crate::workload::{Count, Number, Testimony};

#[derive(Default)]
pub(super) struct Counters {
    by_key: BTreeMap<String, Vec<(Number, Count)>>,
    final_reads: BTreeSet<Number>,
}

impl Counters {
    pub(super) fn observe(&mut self, testimony: &Testimony, is_final: bool) {
        for (key, count) in &testimony.counts {
            self.by_key.entry(key.clone()).or_default().push((testimony.number, *count));
            self.final_reads.extend(is_final.then_some(testimony.number));
        }
    }

    pub(super) fn check(&self, transactions: &Transactions, findings: &mut Findings) {
        for (key, counts) in &self.by_key {
            let jobs: Vec<_> = (counts.iter())
                .filter_map(|(number, count)| Some((*number, transactions.get(number)?, count)))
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
fn effect(job: &Transaction, count: &Count) -> i128 {
    if job.fate == Fate::Committed { count.change.into() } else { 0 }
}

/// All that went into a counter, or all that came out, as running totals over time.
struct Flow {
    sent: Vec<(u64, i128)>,
    known: Vec<(u64, i128)>,
}

impl Flow {
    fn new<'a>(amounts: impl Iterator<Item = (&'a Transaction, i128)>) -> Self {
        let both =
            |(job, amount): (&Transaction, _)| ((job.sent_us, amount), (job.known_us, amount));
        let (sent, known) = amounts.map(both).unzip();
        Self { sent: accumulate(sent), known: accumulate(known) }
    }

    fn surely_before(&self, job: &Transaction) -> i128 {
        total(&self.known, |known_us| known_us < job.sent_us)
    }

    /// This includes the job's own amount.
    fn maybe_before(&self, job: &Transaction) -> i128 {
        total(&self.sent, |sent_us| sent_us <= job.known_us)
    }
}

fn accumulate(mut amounts: Vec<(u64, i128)>) -> Vec<(u64, i128)> {
    amounts.sort_unstable();
    for index in 1..amounts.len() {
        amounts[index].1 += amounts[index - 1].1;
    }
    amounts
}

fn total(totals: &[(u64, i128)], counts: impl Fn(u64) -> bool) -> i128 {
    let end = totals.partition_point(|(at_us, _)| counts(*at_us));
    totals[..end].last().map_or(0, |(_, total)| *total)
}
