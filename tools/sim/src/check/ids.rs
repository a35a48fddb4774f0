//! An id has one outcome, and everyone who asks is told the same.

use std::collections::BTreeMap;

use leaseflow_protocol::request::{Answer, Operation, Outcome};

use crate::history::{Call, History, Moment, Receipt};
use crate::violation::{Checked, require, violated};

/// How an id ended.
pub(super) struct Decision<'a> {
    pub(super) outcome: &'a Outcome,
    /// The request that won the id. Of several cancels, the one that was told so.
    /// If none was, any may have won, and the first to be sent explains the most.
    pub(super) request: usize,
    /// When any client first heard the outcome.
    pub(super) known: Moment,
    told_as_new: bool,
}

pub(super) type Decisions<'a> = BTreeMap<&'a str, Decision<'a>>;

pub(super) fn decisions(history: &History) -> Checked<Decisions<'_>> {
    let mut decisions = Decisions::new();
    for (call, at, answer) in history.answers() {
        let operation = &history.requests[call.request];
        let Some(id) = operation.id() else { continue };
        let (outcome, is_new) = match answer {
            Answer::Decided { outcome, replayed } => (outcome, !replayed),
            Answer::IdReused { original } => (original, false),
            Answer::Refused(_) if !matches!(operation, Operation::Outcome { .. }) => {
                violated!(NoEffects, "{id} got {answer:?}, though another copy may commit")
            }
            _ => continue,
        };
        if !decisions.contains_key(id) {
            let request = winner(history, id, outcome)?;
            decisions.insert(id, Decision { outcome, request, known: at, told_as_new: false });
        }
        let decision = decisions.get_mut(id).expect("inserted above");
        let first = decision.outcome;
        require!(first == outcome, ExactlyOnce, "{id} ended as both {first:?} and {outcome:?}");
        require!(!(is_new && decision.told_as_new), ExactlyOnce, "{id} was decided twice");
        let is_winner = call.request == decision.request;
        require!(is_winner || !is_new, ExactlyOnce, "{operation:?} did not decide {id}");
        decision.told_as_new |= is_new;
        decision.known = decision.known.min(at);

        let winner = &history.requests[decision.request];
        let is_reuse = has_arguments(operation) && has_arguments(winner) && operation != winner;
        let told_of_reuse = matches!(answer, Answer::IdReused { .. });
        require!(is_reuse == told_of_reuse, ExactlyOnce, "{operation:?} got {answer:?}");
    }
    for operation in &history.requests {
        if let Some(id) = operation.id() {
            require!(decisions.contains_key(id), Progress, "{id} never got an outcome");
        }
    }
    Ok(decisions)
}

fn has_arguments(operation: &Operation) -> bool {
    matches!(operation, Operation::Run { .. } | Operation::Import { .. })
}

/// The request that `outcome` came from, which must have been sent with this id.
fn winner(history: &History, id: &str, outcome: &Outcome) -> Checked<usize> {
    let sent = |is_wanted: fn(&Operation) -> bool| {
        let calls = history.calls.iter().filter(|call| {
            let operation = &history.requests[call.request];
            is_wanted(operation) && operation.id() == Some(id)
        });
        let was_told = |call: &&Call| {
            matches!(call.answer, Some((_, Answer::Decided { replayed: false, .. })))
        };
        calls.clone().find(was_told).or(calls.clone().next()).map(|call| call.request)
    };
    let request = match (Receipt::of(outcome), outcome) {
        (Some(receipt), _) => history.runs.get(receipt.run).map(|run| run.request),
        (None, Outcome::Committed { .. }) => sent(|sent| matches!(sent, Operation::Import { .. })),
        (None, Outcome::Aborted { .. }) => sent(|sent| matches!(sent, Operation::Cancel { .. })),
    };
    match request.filter(|request| history.requests[*request].id() == Some(id)) {
        Some(request) => Ok(request),
        None => violated!(ExactlyOnce, "no request with the id {id} could end as {outcome:?}"),
    }
}
