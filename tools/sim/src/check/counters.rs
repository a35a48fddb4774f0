//! Replaying each counter as one plain number.
//!
//! The engine claims that a workflow takes effect when it runs, so the runs that
//! took effect are replayed in that order, and each must have seen exactly what
//! the replay does. That covers overdrafts, lost escrows and a false "nothing
//! left". Gets and imports run no user code, so any moment of their calls will do.

use leaseflow_protocol::Value;
use leaseflow_protocol::request::{Answer, Operation, Outcome};

use super::effects::Transaction;
use crate::counting::{COUNTERS, parse};
use crate::history::{History, Moment, Run, Writer};
use crate::violation::{Checked, require};

/// A counter's value from each moment on, in order.
type Course = Vec<(Moment, Option<u64>)>;

pub(super) fn check(history: &History, transactions: &[Transaction<'_>]) -> Checked {
    let runs = transactions.iter().filter_map(|transaction| match transaction.writer {
        Some(Writer::Run(run)) => Some(&history.runs[run]),
        _ => None,
    });
    let mut runs: Vec<&Run> = runs.filter(|run| !run.counts.is_empty()).collect();
    runs.sort_by_key(|run| run.at);
    for key in COUNTERS {
        let explain = |import| check_gets(history, key, &replay(key, &runs, import)?);
        with_any_import_moment(key, transactions, explain)?;
    }
    Ok(())
}

/// Whether these runs, in order, and these imports leave `key` at `total`.
pub(super) fn check_total(
    key: &str,
    runs: &[&Run],
    imports: &[&Transaction<'_>],
    total: Option<&Value>,
) -> Checked {
    let runs: Vec<&Run> = runs.iter().copied().filter(|run| !run.counts.is_empty()).collect();
    with_any_import_moment(key, imports.iter().copied(), |import| {
        let due = replay(key, &runs, import)?.pop().and_then(|(_, count)| count);
        require!(
            total.and_then(|it| parse(it)) == due,
            Snapshot,
            "{key} is {total:?}, not {due:?}"
        );
        Ok(())
    })
}

fn with_any_import_moment<'a>(
    key: &str,
    transactions: impl IntoIterator<Item = &'a Transaction<'a>>,
    explain: impl Fn(Option<(Moment, Option<u64>)>) -> Checked,
) -> Checked {
    let import = transactions.into_iter().find_map(|transaction| {
        let (_, value) = transaction.writes.iter().find(|(written, _)| *written == key)?;
        Some((transaction.sent..transaction.known?, parse((*value)?)))
    });
    match import {
        None => explain(None),
        Some((moments, count)) if moments.clone().any(|at| explain(Some((at, count))).is_ok()) => {
            Ok(())
        }
        Some((moments, count)) => explain(Some((moments.start, count))),
    }
}

/// The import, if there is one, takes effect just after its moment.
fn replay(key: &str, runs: &[&Run], mut import: Option<(Moment, Option<u64>)>) -> Checked<Course> {
    let mut course = vec![(0, None)];
    for run in runs {
        course.extend(import.take_if(|(at, _)| *at < run.at));
        let (_, before) = course[course.len() - 1];
        let mut count = before;
        for (_, step, seen) in run.counts.iter().filter(|(counter, ..)| counter == key) {
            let due = step.mean(&mut count);
            require!(*seen == due, StrictSerializability, "{key} was {before:?} before {run:?}");
        }
        if matches!(run.outcome, Some(Outcome::Committed { .. })) {
            course.push((run.at, count));
        }
    }
    course.extend(import);
    Ok(course)
}

fn check_gets(history: &History, key: &str, course: &Course) -> Checked {
    for (call, answered, answer) in history.answers() {
        if let (Operation::Get { key: asked }, Answer::Found(value)) =
            (&history.requests[call.request], answer)
            && asked == key
        {
            let [first, last] = [call.sent, answered]
                .map(|moment| course.partition_point(|(at, _)| *at < moment) - 1);
            let held = &course[first..=last];
            let is_right =
                held.iter().any(|(_, count)| count.map(|it| it.to_string().into()) == *value);
            let is_final = history.final_restart.is_some_and(|restart| call.sent > restart);
            require!(is_right || !is_final, Durability, "{key} ended as {value:?}, not {held:?}");
            require!(is_right, StrictSerializability, "{key} showed {value:?}, but held {held:?}");
        }
    }
    Ok(())
}
