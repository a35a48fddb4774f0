//! Which request won each id. To the judge, a job's number is its request's index.

use std::collections::BTreeMap;

use leaseflow_judge::ids::{self, Ask, Ids, Silence, Telling};
use leaseflow_judge::{Findings, Number};
use leaseflow_protocol::request::{Answer, Operation, Outcome};

use super::verdict::verdict;
use crate::history::{Call, History, Moment, Receipt};
use crate::violation::{Checked, violated};

/// How an id ended.
pub(super) struct Decision<'a> {
    pub(super) outcome: &'a Outcome,
    /// The request that won the id. Of several cancels, the one that was told so.
    /// If none was, any may have won, and the first to be sent explains the most.
    pub(super) request: usize,
    /// When any client first heard the outcome.
    pub(super) known: Moment,
}

pub(super) type Decisions<'a> = BTreeMap<&'a str, Decision<'a>>;

pub(super) fn decisions(history: &History) -> Checked<Decisions<'_>> {
    let (mut ids, mut findings) = <(Ids<_, _>, Findings)>::default();
    let (mut winners, mut sendings) = (BTreeMap::new(), BTreeMap::<&str, usize>::new());
    for id in history.calls.iter().filter_map(|call| history.requests[call.request].id()) {
        *sendings.entry(id).or_default() += 1;
    }
    for id in history.requests.iter().filter_map(Operation::id) {
        ids.observe_silence(id, Silence::Unknown, &mut findings);
    }
    for (call, known, answer) in history.answers() {
        let Some(id) = history.requests[call.request].id() else { continue };
        let ask = ask_of(history, call.request);
        let (outcome, telling) = match answer {
            Answer::Decided { outcome, replayed: false } => (outcome, Telling::Original),
            Answer::Decided { outcome, replayed: true } => (outcome, Telling::Replay),
            Answer::IdReused { original } => (original, Telling::Reused),
            Answer::Refused(problem) if ask != Ask::Lookup => {
                ids.observe_silence(id, Silence::Refused(&problem.message), &mut findings);
                continue;
            }
            // A lookup that finds no outcome gets a place in the serial order, which says more.
            _ => continue,
        };
        if telling == Telling::Replay && sendings[id] == 1 {
            violated!(ExactlyOnce, "the id {id} was sent once, and answered as a replay");
        }
        if !winners.contains_key(id) {
            winners.insert(id, winner(history, id, outcome)?);
        }
        let told = ids::Decision { outcome, author: Some(ask_of(history, winners[id])), known };
        ids.observe_outcome(id, (ask, telling), told, &mut findings);
    }
    ids.check(|request| history.requests[request as usize].id(), &mut findings);
    verdict(&findings)?;
    let decided = winners.into_iter().filter_map(|(id, request)| {
        let ids::Decision { outcome, known, .. } = *ids.decision(id)?;
        Some((id, Decision { outcome, request, known }))
    });
    Ok(decided.collect())
}

fn ask_of(history: &History, request: usize) -> Ask {
    match history.requests[request] {
        Operation::Outcome { .. } => Ask::Lookup,
        Operation::Cancel { .. } => Ask::Cancel,
        _ => Ask::Run(request as Number),
    }
}

/// The request that `outcome` came from.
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
    match request {
        Some(request) => Ok(request),
        None => violated!(ExactlyOnce, "no request with the id {id} could end as {outcome:?}"),
    }
}
