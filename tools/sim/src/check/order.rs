//! Putting each key's writers in order, and finding which of them each read came after.
//!
//! The judge then looks for one order that explains every transaction. The moments at which
//! workflows ran are used only to choose among orders, so they can never make a bad history pass.

use std::collections::BTreeMap;

use leaseflow_judge::order::{Order, Read, Reason};
use leaseflow_judge::{Findings, Job, NEVER, Number};
use leaseflow_protocol::Value;

use super::effects::Transaction;
use super::verdict::verdict;
use crate::history::{History, Writer};
use crate::violation::{Checked, require, violated};

/// The states of one key after its first, each with the transaction that wrote it.
type Versions<'a> = Vec<(usize, Option<&'a Value>)>;

/// To the judge, a job's number is its transaction's index.
pub(super) fn check(history: &History, transactions: &[Transaction<'_>]) -> Checked {
    let job = |it: &Transaction<'_>| Job {
        sent: it.sent,
        known: it.known.unwrap_or(NEVER),
        ..Job::default()
    };
    let mut order = Order::new(&(0..).zip(transactions.iter().map(job)).collect());
    let keys = versions(transactions);
    let mut reads = BTreeMap::<&str, Vec<Read>>::new();
    let mut stale_run = None;
    for (number, reader) in (0..).zip(transactions) {
        for (key, value) in &reader.reads {
            let versions = keys.get(key).map_or(&[][..], Vec::as_slice);
            let Some(seen) = writes_seen(transactions, versions, reader, *value) else {
                violated!(StrictSerializability, "nothing left {value:?} in {key} for {reader:?}")
            };
            reads.entry(key).or_default().push(Read { reader: number, length: seen as u32 });
            if let Some((missed, _)) = versions.get(seen) {
                let is_final = history.final_restart.is_some_and(|restart| reader.sent > restart);
                require!(!is_final, Durability, "{key} lost {:?}", transactions[*missed]);
                if reader.writer.is_some() && transactions[*missed].ran < reader.ran {
                    stale_run = Some((reader.writer, key));
                }
            }
        }
        if let Some((id, decider)) = reader.precedes {
            let decider = transactions.iter().position(|other| other.request == decider);
            let decider = decider.expect("every decision is a transaction");
            order.add(number, decider as Number, Reason::Missed, id);
        }
    }
    for (key, versions) in &keys {
        let writers: Vec<_> = versions.iter().map(|(writer, _)| Some(*writer as Number)).collect();
        order.add_key(key, &writers, reads.get(key).map_or(&[], Vec::as_slice));
    }
    let mut findings = Findings::default();
    order.check(&mut findings);
    for cycle in findings.0.values_mut().flat_map(|finding| &mut finding.examples) {
        for job in &cycle.jobs {
            let Transaction { request, writer, .. } = transactions[*job as usize];
            cycle.explanation += &format!("\n  {job} is request {request} ({writer:?})");
        }
    }
    verdict(&findings)?;
    // The engine means a run to take effect as it starts. That is more than it
    // promises, and a lapse shows here even if no client was placed to notice.
    require!(stale_run.is_none(), Invariant, "a run read an overwritten value: {stale_run:?}");
    Ok(())
}

/// Runs write a key in the order that they ran. Its one import goes just
/// before the writer that read what was imported, or else last.
fn versions<'a>(transactions: &[Transaction<'a>]) -> BTreeMap<&'a str, Versions<'a>> {
    let is_import = |index: usize| matches!(transactions[index].writer, Some(Writer::Import(_)));
    let mut writers: Vec<usize> = (0..transactions.len()).collect();
    writers.sort_by_key(|index| (is_import(*index), transactions[*index].ran));
    let mut keys = BTreeMap::<&str, Versions<'_>>::new();
    for index in writers {
        for write @ (key, value) in &transactions[index].writes {
            let versions = keys.entry(key).or_default();
            let read_it = |(writer, _): &(usize, _)| transactions[*writer].reads.contains(write);
            let position = is_import(index).then(|| versions.iter().position(read_it)).flatten();
            versions.insert(position.unwrap_or(versions.len()), (index, *value));
        }
    }
    keys
}

/// How many of a key's writes came before a read that found `value`.
fn writes_seen(
    transactions: &[Transaction<'_>],
    versions: &[(usize, Option<&Value>)],
    reader: &Transaction<'_>,
    value: Option<&Value>,
) -> Option<usize> {
    let source = versions.iter().rposition(|(writer, written)| {
        *written == value && (value.is_some() || transactions[*writer].ran < reader.ran)
    });
    source.map(|position| position + 1).or(value.is_none().then_some(0))
}
