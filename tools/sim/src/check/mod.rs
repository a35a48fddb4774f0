//! Judging a finished [`History`] against the promises, from outside.
//!
//! [`ids`] finds each id's one outcome, [`effects`] finds the transactions that
//! took effect, and [`order`] looks for an order that explains them. [`counters`]
//! replays those that count, and [`snapshots`] judges what backups read.

mod counters;
mod effects;
mod ids;
mod order;
mod snapshots;
#[cfg(test)]
mod tests;

use leaseflow_protocol::request::{Answer, Operation};

use crate::history::{History, Receipt};
use crate::violation::{Checked, require};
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
    for (call, _, answer) in history.answers() {
        if let Operation::Run { arguments, .. } = &history.requests[call.request]
            && let Answer::Decided { outcome, .. } = answer
            && let Program::Audit { accounts } = Arguments::parse(arguments).program
            && let Some(Receipt { run, numbers }) = Receipt::of(outcome)
        {
            let total: u64 = numbers.iter().map(|number| number.unwrap_or(OPENING_BALANCE)).sum();
            let opened = OPENING_BALANCE * accounts.len() as u64;
            require!(total == opened, StrictSerializability, "run {run} found {total} of {opened}");
        }
    }
    Ok(())
}
