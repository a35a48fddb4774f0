//! Reads a finished [`History`] to [the judge](leaseflow_judge), which has the rules.
//!
//! [`ids`] finds each id's one outcome, [`effects`] finds the transactions that
//! took effect, and [`order`] says which saw which. Two checks need to know when
//! each workflow ran, which no client can, so their rules are here: [`counters`]
//! replays those that count, and [`snapshots`] judges what backups read.

mod counters;
mod effects;
mod ids;
mod order;
mod snapshots;
#[cfg(test)]
mod tests;
mod verdict;

use leaseflow_judge::bank::check_audit;
use leaseflow_judge::{Findings, Number};
use leaseflow_protocol::request::{Answer, Operation};

pub(crate) use self::verdict::verdict;
use crate::deadlines::LOOK;
use crate::history::{History, Receipt};
use crate::violation::Checked;
use crate::workflows::{Arguments, OPENING_BALANCE, Program};

/// Every id that was sent must have been given a final answer by now.
pub(crate) fn check(history: &History) -> Checked {
    let decisions = ids::decisions(history)?;
    let transactions = effects::transactions(history, &decisions)?;
    order::check(history, &transactions)?;
    counters::check(history, &transactions)?;
    for snapshot in &history.snapshots {
        snapshots::check(history, &decisions, &transactions, snapshot)?;
    }
    check_audits(history)
}

/// Strict serializability implies this, so it is also a check on the checks.
fn check_audits(history: &History) -> Checked {
    let mut findings = Findings::default();
    for (call, _, answer) in history.answers() {
        if let Operation::Run { workflow, arguments, .. } = &history.requests[call.request]
            && workflow != LOOK
            && let Answer::Decided { outcome, .. } = answer
            && let Program::Audit { accounts } = Arguments::parse(arguments).program
            && let Some(Receipt { numbers, .. }) = Receipt::of(outcome)
        {
            let balances = numbers.iter().map(|number| number.unwrap_or(OPENING_BALANCE) as i64);
            let opened = OPENING_BALANCE as i64 * accounts.len() as i64;
            check_audit(call.request as Number, &Vec::from_iter(balances), opened, &mut findings);
        }
    }
    verdict(&findings)
}
