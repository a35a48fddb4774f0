//! Checks that money is neither made nor lost, while accounts are deleted and re-created.
//!
//! Every transfer has an id, so its fate is known in the end, and the final
//! balances must match the committed transfers to the cent.

use std::collections::{BTreeMap, BTreeSet};

use super::{Anomaly, Findings};
use crate::workload::{BANK_CENTS, Testimony};

#[derive(Default)]
pub(super) struct Bank {
    /// The sum of the committed changes to each account.
    ledger: BTreeMap<String, i64>,
    /// The accounts that exist at the end.
    final_balances: BTreeMap<String, i64>,
}

impl Bank {
    pub(super) fn observe(
        &mut self,
        testimony: &Testimony,
        is_final: bool,
        findings: &mut Findings,
    ) {
        for (account, &cents) in &testimony.changes {
            *self.ledger.entry(account.clone()).or_default() += i64::from(cents);
        }
        let Some(balances) = &testimony.balances else { return };
        let total: i64 = balances.values().copied().map(i64::from).sum();
        if total != BANK_CENTS || balances.values().any(|&cents| cents <= 0) {
            let explanation = format!(
                "a bank holds {BANK_CENTS} cents, and no empty account, but job {} saw {balances:?}",
                testimony.number
            );
            findings.add(Anomaly::Unbalanced, &[testimony.number], explanation);
        }
        if is_final {
            let balances = balances.iter().map(|(account, &cents)| (account.clone(), cents.into()));
            self.final_balances.extend(balances);
        }
    }

    pub(super) fn check(&self, findings: &mut Findings) {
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
