//! Checks that money is neither made nor lost, while accounts are deleted and re-created.
//!
//! Every transfer has an id, so its fate is known in the end, and the final
//! balances must match the committed transfers to the cent.

use std::collections::{BTreeMap, BTreeSet};

use crate::anomaly::{Anomaly, Findings};
use crate::job::Number;

/// An audit reads every account of one bank, and must find all of its `cents`.
pub fn check_audit(job: Number, balances: &[i64], cents: i64, findings: &mut Findings) {
    if balances.iter().sum::<i64>() != cents {
        let explanation = format!("a bank holds {cents} cents, but job {job} saw {balances:?}");
        findings.add(Anomaly::Unbalanced, &[job], explanation);
    }
}

/// The books of every bank. An account's name is its bank's, a slash, and its own.
#[derive(Default)]
pub struct Books {
    /// The sum of the committed changes to each account.
    ledger: BTreeMap<String, i64>,
    /// The accounts that exist at the end.
    final_balances: BTreeMap<String, i64>,
}

impl Books {
    /// A committed transfer added `cents` to the account.
    pub fn observe_change(&mut self, account: &str, cents: i64) {
        *self.ledger.entry(account.to_owned()).or_default() += cents;
    }

    /// An audit found this in the account, once every write had ended.
    pub fn observe_final(&mut self, account: &str, cents: i64) {
        self.final_balances.insert(account.to_owned(), cents);
    }

    /// Once all have been observed.
    pub fn check(&self, findings: &mut Findings) {
        let accounts: BTreeSet<_> = self.ledger.keys().chain(self.final_balances.keys()).collect();
        let audited: BTreeSet<_> = self.final_balances.keys().map(|name| bank_of(name)).collect();
        for account in accounts {
            if !audited.contains(&bank_of(account)) {
                let explanation = format!("no final audit saw the bank of {account}");
                findings.add(Anomaly::NoFinalAnswer, &[], explanation);
                continue;
            }
            let [due, found] = [&self.ledger, &self.final_balances]
                .map(|balances| balances.get(account).copied().unwrap_or(0));
            if due != found {
                let explanation =
                    format!("{account} ends with {found} cents, but its transfers sum to {due}");
                findings.add(Anomaly::WrongBooks, &[], explanation);
            }
        }
    }
}

fn bank_of(account: &str) -> Option<&str> {
    account.rsplit_once('/').map(|(bank, _)| bank)
}
