//! Looking for one order that explains every transaction.
//!
//! Each key's writers are put in order. Reads and real time then say which
//! transactions must come before which, and an order exists exactly if those
//! demands have no cycle. The moments at which workflows ran are used only to
//! choose among orders, so they can never make a bad history pass.

use std::collections::BTreeMap;
use std::fmt::Write;

use leaseflow_protocol::Value;
use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::visit::EdgeRef;

use super::effects::Transaction;
use crate::history::{History, Moment, Writer};
use crate::violation::{Checked, require, violated};

/// Why one node comes before another.
#[derive(Clone, Copy, Debug)]
enum Before<'a> {
    WasRead(&'a str),
    WasOverwritten(&'a str),
    MissedWrite(&'a str),
    MissedOutcome,
    InRealTime,
}

/// The first nodes are the transactions, and the rest are moments.
type Graph<'a> = DiGraph<(), Before<'a>>;

/// The states of one key after its first, each with the transaction that wrote it.
type Versions<'a> = Vec<(usize, Option<&'a Value>)>;

pub(super) fn check(history: &History, transactions: &[Transaction<'_>]) -> Checked {
    let mut graph = Graph::new();
    for _ in transactions {
        graph.add_node(());
    }
    let mut before = |first: usize, second: usize, reason| {
        if first != second {
            graph.add_edge(NodeIndex::new(first), NodeIndex::new(second), reason);
        }
    };
    let keys = versions(transactions);
    let mut stale_run = None;
    for (key, versions) in &keys {
        for pair in versions.windows(2) {
            before(pair[0].0, pair[1].0, Before::WasOverwritten(key));
        }
    }
    for (index, reader) in transactions.iter().enumerate() {
        for (key, value) in &reader.reads {
            let versions = keys.get(key).map_or(&[][..], Vec::as_slice);
            let Some(seen) = writes_seen(transactions, versions, reader, *value) else {
                violated!(StrictSerializability, "nothing left {value:?} in {key} for {reader:?}")
            };
            if let Some((writer, _)) = versions[..seen].last() {
                before(*writer, index, Before::WasRead(key));
            }
            if let Some((missed, _)) = versions.get(seen) {
                let is_final = history.final_restart.is_some_and(|restart| reader.sent > restart);
                require!(!is_final, Durability, "{key} lost {:?}", transactions[*missed]);
                before(index, *missed, Before::MissedWrite(key));
                if reader.writer.is_some() && transactions[*missed].ran < reader.ran {
                    stale_run = Some((reader.writer, key));
                }
            }
        }
        if let Some(decider) = reader.precedes {
            let decider = transactions.iter().position(|other| other.request == decider);
            before(index, decider.expect("every decision is a transaction"), Before::MissedOutcome);
        }
    }
    add_real_time(&mut graph, transactions);
    if let Some(tangle) = kosaraju_scc(&graph).into_iter().find(|component| component.len() > 1) {
        violated!(StrictSerializability, "{}", cycle(&graph, &tangle, transactions));
    }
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

/// A chain of moments stands in for an edge between every two that did not overlap.
fn add_real_time(graph: &mut Graph<'_>, transactions: &[Transaction<'_>]) {
    let mut moments: Vec<(Moment, bool, usize)> = Vec::new();
    for (index, transaction) in transactions.iter().enumerate() {
        moments.push((transaction.sent, false, index));
        moments.extend(transaction.known.map(|known| (known, true, index)));
    }
    moments.sort_unstable();
    let mut latest = graph.add_node(());
    for (_, is_end, index) in moments {
        if is_end {
            let next = graph.add_node(());
            graph.add_edge(latest, next, Before::InRealTime);
            graph.add_edge(NodeIndex::new(index), next, Before::InRealTime);
            latest = next;
        } else {
            graph.add_edge(latest, NodeIndex::new(index), Before::InRealTime);
        }
    }
}

/// Describes the cycle in `tangle` that has the fewest transactions.
fn cycle(graph: &Graph<'_>, tangle: &[NodeIndex], transactions: &[Transaction<'_>]) -> String {
    let is_transaction = |node: NodeIndex| node.index() < transactions.len();
    let closing =
        tangle.iter().filter(|node| is_transaction(**node)).flat_map(|node| graph.edges(*node));
    let cycles = closing.filter_map(|edge| {
        let cost =
            |step: petgraph::graph::EdgeReference<'_, _>| is_transaction(step.target()).into();
        astar(graph, edge.target(), |node| node == edge.source(), cost, |_| 0_usize)
    });
    let (_, path) = cycles.min_by_key(|(cost, _)| *cost).expect("a tangle has a cycle");
    let mut story = String::from("each of these must come before the next, in a circle:");
    for (node, next) in path.iter().zip(path.iter().cycle().skip(1)) {
        let Some(Transaction { request, writer, .. }) = transactions.get(node.index()) else {
            continue;
        };
        let reason = match graph[graph.find_edge(*node, *next).expect("it is a path")] {
            Before::WasRead(key) => format!("wrote what the next read from {key}"),
            Before::WasOverwritten(key) => format!("wrote {key} before the next"),
            Before::MissedWrite(key) => format!("missed the next one's write to {key}"),
            Before::MissedOutcome => "found the next one's id undecided".into(),
            Before::InRealTime => "was answered before the next was sent".into(),
        };
        write!(story, "\n  request {request} ({writer:?}) {reason}").expect("strings grow");
    }
    story
}
