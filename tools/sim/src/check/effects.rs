//! Which transactions took effect, and whether each was entitled to.
//!
//! A run took effect if a client was told its outcome, or if something that
//! took effect read one of its writes. That covers requests whose own clients
//! never heard back.

use std::collections::BTreeMap;

use leaseflow_judge::Fate;
use leaseflow_judge::effects::fault_of_write;
use leaseflow_protocol::Value;
use leaseflow_protocol::request::{Answer, Operation, Outcome};

use super::ids::Decisions;
use super::verdict::violation;
use crate::counting::COUNTERS;
use crate::history::{Cell, History, Moment, Receipt, Writer};
use crate::violation::{Checked, violated};

/// Something that needs a place in the serial order.
#[derive(Debug)]
pub(super) struct Transaction<'a> {
    pub(super) request: usize,
    pub(super) writer: Option<Writer>,
    /// It takes effect after this.
    pub(super) sent: Moment,
    /// It takes effect before this, if anyone heard of it.
    pub(super) known: Option<Moment>,
    /// When it ran, or failing that a moment after. Only a hint of which delete it saw.
    pub(super) ran: Moment,
    pub(super) reads: Vec<(&'a str, Option<&'a Value>)>,
    pub(super) writes: Vec<(&'a str, Option<&'a Value>)>,
    /// An id that this found undecided, and the request that decided it.
    pub(super) precedes: Option<(&'a str, usize)>,
}

struct Search<'a> {
    history: &'a History,
    decisions: &'a Decisions<'a>,
    first_sent: BTreeMap<usize, Moment>,
    /// What the client of each request without an id was told.
    told: BTreeMap<usize, &'a Answer>,
    /// The one writer that each request took effect through.
    effective: BTreeMap<usize, Writer>,
    found: Vec<Transaction<'a>>,
}

pub(super) fn transactions<'a>(
    history: &'a History,
    decisions: &'a Decisions<'a>,
) -> Checked<Vec<Transaction<'a>>> {
    let mut search = Search {
        history,
        decisions,
        first_sent: history.calls.iter().rev().map(|call| (call.request, call.sent)).collect(),
        told: (history.answers())
            .filter(|(call, ..)| history.requests[call.request].id().is_none())
            .map(|(call, _, answer)| (call.request, answer))
            .collect(),
        effective: BTreeMap::new(),
        found: Vec::new(),
    };
    for decision in decisions.values() {
        search.add_decided(decision.request, decision.outcome, decision.known)?;
    }
    for (call, at, answer) in history.answers() {
        let lookup = Transaction { sent: call.sent, ..search.blank(call.request, Some(at)) };
        match (&history.requests[call.request], answer) {
            (Operation::Run { id: None, .. }, Answer::Decided { outcome, .. }) => {
                search.add_decided(call.request, outcome, at)?;
            }
            (Operation::Get { key }, Answer::Found(_)) if COUNTERS.contains(&key.as_str()) => {}
            (Operation::Get { key }, Answer::Found(value)) => {
                search.found.push(Transaction { reads: vec![(key, value.as_ref())], ..lookup });
            }
            (Operation::Outcome { id }, Answer::Undecided) => {
                let precedes = Some((id.name.as_str(), decisions[id.name.as_str()].request));
                search.found.push(Transaction { precedes, ..lookup });
            }
            (_, Answer::Refused(_) | Answer::Unknown(_)) => {}
            (asked, Answer::Decided { .. } | Answer::IdReused { .. }) if asked.id().is_some() => {}
            (asked, _) => violated!(Invariant, "{asked:?} was answered with {answer:?}"),
        }
    }
    let mut followed = 0;
    while let Some(reader) = search.found.get(followed) {
        for (key, value) in reader.reads.clone() {
            value.map_or(Ok(()), |value| search.add_writer_of(key, value))?;
        }
        followed += 1;
    }
    Ok(search.found)
}

impl<'a> Search<'a> {
    fn blank(&self, request: usize, known: Option<Moment>) -> Transaction<'a> {
        Transaction {
            request,
            writer: None,
            sent: self.first_sent.get(&request).copied().unwrap_or(Moment::MAX),
            known,
            ran: known.unwrap_or(Moment::MAX),
            reads: Vec::new(),
            writes: Vec::new(),
            precedes: None,
        }
    }

    fn add_decided(&mut self, request: usize, outcome: &Outcome, known: Moment) -> Checked {
        let mut transaction = self.blank(request, Some(known));
        match &self.history.requests[request] {
            Operation::Run { .. } => {
                let run = Receipt::of(outcome).map(|receipt| receipt.run).filter(|run| {
                    let run = self.history.runs.get(*run);
                    run.is_some_and(|run| {
                        run.request == request && run.outcome.as_ref() == Some(outcome)
                    })
                });
                let Some(run) = run else {
                    violated!(StrictSerializability, "no run of request {request} gave {outcome:?}")
                };
                self.add_run(run, Some(known));
                return Ok(());
            }
            Operation::Import { pairs, .. } => {
                let Some(confirmed) = self.history.confirmed.get(&request) else {
                    violated!(NoEffects, "request {request} was imported, and never confirmed")
                };
                transaction.known = Some(known.min(*confirmed));
                transaction.writer = Some(Writer::Import(request));
                transaction.writes =
                    pairs.iter().map(|(key, value)| (&**key, Some(value))).collect();
                self.effective.insert(request, Writer::Import(request));
            }
            _ => {}
        }
        self.found.push(transaction);
        Ok(())
    }

    fn add_run(&mut self, index: usize, known: Option<Moment>) {
        let run = &self.history.runs[index];
        let borrowed = |pairs: &'a [(String, Option<Value>)]| {
            pairs.iter().map(|(key, value)| (key.as_str(), value.as_ref())).collect()
        };
        let committed = matches!(run.outcome, Some(Outcome::Committed { .. }));
        self.effective.insert(run.request, Writer::Run(index));
        self.found.push(Transaction {
            writer: Some(Writer::Run(index)),
            ran: run.at,
            reads: borrowed(&run.reads),
            writes: if committed { borrowed(&run.writes) } else { Vec::new() },
            ..self.blank(run.request, known)
        });
    }

    fn add_writer_of(&mut self, key: &str, value: &Value) -> Checked {
        let (request, writer) = match Cell::parse(value).map(|cell| cell.by) {
            Some(by @ Writer::Import(request)) => (request, by),
            Some(by @ Writer::Run(run)) => (self.history.runs[run].request, by),
            None => violated!(StrictSerializability, "nothing wrote {value:?} to {key}"),
        };
        let effective = self.effective.get(&request).copied();
        // Only the run of a request without an id can take effect with nobody told so.
        let is_unheard = effective.is_none() && self.history.requests[request].id().is_none();
        let is_repeat = effective != Some(writer) && !is_unheard;
        if let Some((anomaly, fault)) = fault_of_write(self.fate(request, writer), is_repeat) {
            let seen = format!("{key} showed {writer:?}, of request {request}, which {fault}");
            return Err(violation(anomaly, &seen));
        }
        if let (true, Writer::Run(run)) = (is_unheard, writer) {
            self.add_run(run, None);
        }
        Ok(())
    }

    /// By how the writer ended, and what clients were told. `None` if the engine stopped it.
    fn fate(&self, request: usize, writer: Writer) -> Option<Fate> {
        let ended = match writer {
            Writer::Run(run) => Some(self.history.runs[run].outcome.as_ref()?),
            Writer::Import(_) => None,
        };
        let told = match (self.history.requests[request].id(), self.told.get(&request)) {
            (Some(id), _) => Some(self.decisions[id].outcome),
            (None, Some(Answer::Decided { outcome, .. })) => Some(outcome),
            (None, Some(Answer::Refused(_))) => return Some(Fate::NoEffects),
            (None, _) => None,
        };
        Some(match (ended, told) {
            (Some(Outcome::Aborted { .. }), _) | (_, Some(Outcome::Aborted { .. })) => {
                Fate::NoEffects
            }
            (_, Some(Outcome::Committed { .. })) => Fate::Committed,
            (_, None) => Fate::Unknown,
        })
    }
}
