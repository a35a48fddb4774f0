//! Checks the ids in the change feed against what became of their jobs.

use std::collections::BTreeSet;

use leaseflow_judge::Fate;

use super::{Anomaly, Checker};
use crate::history::Fed;

impl Checker {
    pub(crate) fn observe_feed(&mut self, stretch: Fed) {
        self.fed.push(stretch);
    }

    /// Once every job's fate is settled.
    pub(super) fn check_feed(&mut self) {
        for Fed { ids, whole_us } in &self.fed {
            for &id in ids {
                if self.ids.decision(id).is_none_or(|it| it.outcome.1 != Fate::Committed) {
                    let explanation = format!("the feed has id {id}, which did not commit");
                    self.findings.add(Anomaly::AbortedRead, &[id], explanation);
                }
            }
            let ids: BTreeSet<_> = ids.iter().collect();
            for (number, id) in &self.sent_under {
                let job = &self.jobs[number];
                let is_within = whole_us.contains(&job.sent) && whole_us.contains(&job.known);
                if is_within && self.writers.contains(number) && !ids.contains(id) {
                    let explanation = format!("job {number} wrote, and the feed lacks its id");
                    self.findings.add(Anomaly::LostWrite, &[*number], explanation);
                }
            }
        }
    }
}
