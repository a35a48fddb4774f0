//! A snapshot holds just what some of the workflows wrote, taken in the order that they ran.
//!
//! Those are the ones that were acknowledged before it began, the ones whose
//! ids or values it shows, and all that any of them read from.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_protocol::request::{Answer, Operation, Outcome};
use leaseflow_protocol::{Key, Space, Value};

use super::counters;
use super::effects::Transaction;
use super::ids::Decisions;
use crate::counting::COUNTERS;
use crate::history::{Cell, History, Receipt, Run, Snapshot, Writer};
use crate::violation::{Checked, require};

pub(super) fn check(
    history: &History,
    decisions: &Decisions<'_>,
    transactions: &[Transaction<'_>],
    snapshot: &Snapshot,
) -> Checked {
    let writers = included(history, decisions, snapshot)?;
    let (mut runs, mut imports) = (Vec::new(), Vec::new());
    for writer in &writers {
        let request = match *writer {
            Writer::Run(run) => {
                runs.push(&history.runs[run]);
                history.runs[run].request
            }
            Writer::Import(request) => {
                imports.extend(transactions.iter().find(|known| known.writer == Some(*writer)));
                request
            }
        };
        let has_id = history.requests[request].id().is_none_or(|id| has(snapshot, id));
        require!(has_id, Snapshot, "it needs {writer:?}, but lacks the id of request {request}");
    }
    let value = |key: &str| snapshot.values.get(&Key::user(key));
    for key in COUNTERS {
        counters::check_total(key, &runs, &imports, value(key))?;
    }
    for (key, run, written) in last_writes(&runs) {
        // Nothing says when an import took effect, but a run that read its value came after.
        let is_imported = matches!(value(key).and_then(writer_of), Some(Writer::Import(_)))
            && !runs.iter().any(|run| overwrote(run, key, value(key)));
        let found = value(key);
        require!(found == written || is_imported, Snapshot, "{key} is {found:?}, after {run:?}");
    }
    for (key, _) in imports.iter().flat_map(|import| &import.writes) {
        let is_kept = value(key).is_some() || COUNTERS.contains(key);
        require!(is_kept, Snapshot, "{key} is missing from an import that it has");
    }
    Ok(())
}

fn included(
    history: &History,
    decisions: &Decisions<'_>,
    snapshot: &Snapshot,
) -> Checked<BTreeSet<Writer>> {
    let values = snapshot.values.iter().filter(|(key, _)| key.space() == Space::User);
    let mut pending: Vec<Writer> = values.filter_map(|(_, value)| writer_of(value)).collect();
    for (id, decision) in decisions {
        let is_due = decision.known < snapshot.began;
        require!(
            has(snapshot, id) || !is_due,
            Snapshot,
            "it lacks {id}, which was answered before it"
        );
        if has(snapshot, id) {
            let is_import = matches!(history.requests[decision.request], Operation::Import { .. });
            let import = is_import.then_some(Writer::Import(decision.request));
            pending.extend(run_of(decision.outcome).or(import));
        }
    }
    for (_, _, answer) in history.answers().filter(|(_, at, _)| *at < snapshot.began) {
        if let Answer::Decided { outcome, .. } = answer {
            pending.extend(run_of(outcome));
        }
    }
    let mut writers = BTreeSet::new();
    while let Some(writer) = pending.pop() {
        if let (true, Writer::Run(run)) = (writers.insert(writer), writer) {
            let reads = history.runs[run].reads.iter();
            pending.extend(reads.filter_map(|(_, value)| writer_of(value.as_ref()?)));
        }
    }
    Ok(writers)
}

/// Each key that `runs` wrote, with the last of them to do so and what it left.
fn last_writes<'a>(
    runs: &[&'a Run],
) -> impl Iterator<Item = (&'a str, &'a Run, Option<&'a Value>)> {
    let mut last = BTreeMap::new();
    for run in runs.iter().filter(|run| is_committed(run)) {
        last.extend(run.writes.iter().map(|(key, value)| (key.as_str(), (*run, value.as_ref()))));
    }
    last.into_iter().map(|(key, (run, value))| (key, run, value))
}

fn overwrote(run: &Run, key: &str, value: Option<&Value>) -> bool {
    is_committed(run)
        && run.writes.iter().any(|(written, _)| written == key)
        && run.reads.iter().any(|(read, seen)| read == key && seen.as_ref() == value)
}

fn is_committed(run: &Run) -> bool {
    matches!(run.outcome, Some(Outcome::Committed { .. }))
}

fn has(snapshot: &Snapshot, id: &str) -> bool {
    snapshot.values.contains_key(&Key::id(id))
}

fn run_of(outcome: &Outcome) -> Option<Writer> {
    Receipt::of(outcome).map(|receipt| Writer::Run(receipt.run))
}

fn writer_of(value: &Value) -> Option<Writer> {
    Cell::parse(value).map(|cell| cell.by)
}
