//! Checks a bulk load as its answers arrive, in memory that does not grow with time.
//!
//! Each account counts the jobs that have written it, and each job reports the count that it
//! found, which is its *place*. Every job has an id, and is retried until it has an outcome. So
//! the places of an account must be 0, 1, 2 and so on, each taken once, and in an order that
//! agrees with real time. Unlike [`order`](crate::order), this looks at one key at a time.

use std::collections::BTreeSet;

use crate::anomaly::{Anomaly, Findings};

/// The places taken in each account.
pub struct BulkLedger {
    accounts: Vec<Account>,
    /// Accounts and places that are taken, while an earlier place is not yet known to be.
    early: BTreeSet<(u32, u32)>,
    /// All that has been wrong so far.
    pub findings: Findings,
}

#[derive(Clone, Copy, Default)]
struct Account {
    /// Every place before this one is taken.
    next: u32,
    /// No place from this one on is.
    end: u32,
}

impl BulkLedger {
    /// No account has been written yet.
    pub fn new(account_count: u32) -> Self {
        let accounts = vec![Account::default(); account_count as usize];
        Self { accounts, early: BTreeSet::new(), findings: Findings::default() }
    }

    /// The first place that a job may take, if it is sent now.
    pub fn first_place(&self, account: u32) -> u32 {
        self.accounts[account as usize].end
    }

    /// Takes a commit, once.
    pub fn observe(&mut self, job: u64, account: u32, first_place: u32, place: u32) {
        let Account { next, end } = &mut self.accounts[account as usize];
        let took = || format!("bulk job {job} took place {place} of account {account}");
        if place < *next || self.early.contains(&(account, place)) {
            return self.findings.add(Anomaly::Fork, &[], format!("{}, as another had", took()));
        }
        if place < first_place {
            let explanation = format!("{}, though {first_place} were acknowledged before", took());
            self.findings.add(Anomaly::Cycle, &[], explanation);
        }
        *end = place.saturating_add(1).max(*end);
        self.early.insert((account, place));
        while self.early.remove(&(account, *next)) {
            *next += 1;
        }
    }

    /// Takes an account's count, once every job has its outcome.
    pub fn observe_final(&mut self, account: u32, count: u32) {
        let Account { next, end } = self.accounts[account as usize];
        if count < end {
            let explanation = format!("bulk account {account} ends with {count} of {end} writes");
            self.findings.add(Anomaly::LostWrite, &[], explanation);
        } else if count > next {
            let explanation =
                format!("no bulk job's outcome has place {next} of account {account}");
            self.findings.add(Anomaly::Duplicate, &[], explanation);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each commit is the first place that it could have had, and the one that it took.
    fn anomalies(commits: &[(u32, u32)], final_count: u32) -> Vec<Anomaly> {
        let mut ledger = BulkLedger::new(1);
        commits.iter().for_each(|&(first, place)| ledger.observe(1, 0, first, place));
        ledger.observe_final(0, final_count);
        ledger.findings.0.into_keys().collect()
    }

    #[test]
    fn answers_may_arrive_in_any_order() {
        assert_eq!(anomalies(&[(0, 2), (0, 0), (3, 3), (0, 1)], 4), []);
    }

    #[test]
    fn a_place_is_taken_once() {
        assert_eq!(anomalies(&[(0, 0), (0, 0)], 1), [Anomaly::Fork]);
        assert_eq!(anomalies(&[(0, 1), (0, 1), (0, 0)], 2), [Anomaly::Fork]);
    }

    #[test]
    fn a_job_comes_after_those_acknowledged_before_it_was_sent() {
        assert_eq!(anomalies(&[(0, 1), (2, 0)], 2), [Anomaly::Cycle]);
    }

    #[test]
    fn the_final_count_is_that_of_the_commits() {
        assert_eq!(anomalies(&[(0, 0), (1, 1)], 1), [Anomaly::LostWrite]);
        assert_eq!(anomalies(&[(0, 0)], 2), [Anomaly::Duplicate]);
        assert_eq!(anomalies(&[(0, 0), (1, 2)], 3), [Anomaly::Duplicate]);
    }
}
