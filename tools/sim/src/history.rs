//! All that clients and their workflows saw. The checks know nothing else.
//!
//! Every value names the run that wrote it, and every run notes what it read.
//! So a key is a list that is only appended to, though it stores one element.

use std::collections::BTreeMap;

use leaseflow_protocol::request::{Answer, Operation, Outcome};
use leaseflow_protocol::{Key, Value};
use serde::{Deserialize, Serialize};

use crate::counting::Step;
use crate::deadlines::Clocks;

/// A place in the one true order of events. No two events share one.
pub(crate) type Moment = leaseflow_judge::Moment;

/// Something that writes values: an index into `runs`, or into `requests`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Writer {
    Run(usize),
    Import(usize),
}

/// What every user key holds, unless it is a counter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cell {
    pub(crate) by: Writer,
    pub(crate) number: u64,
    /// Varies the size, for the sake of limits that count bytes.
    pub(crate) padding: String,
}

impl Cell {
    pub(crate) fn parse(value: &[u8]) -> Option<Self> {
        serde_json::from_slice(value).ok()
    }

    pub(crate) fn to_value(&self) -> Value {
        serde_json::to_vec(self).expect("a cell is plain data").into()
    }
}

/// What a run commits with, or gives as the message of its abort.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub(crate) run: usize,
    /// The number in each key that it read.
    pub(crate) numbers: Vec<Option<u64>>,
}

impl Receipt {
    /// `None` if no workflow made this outcome.
    pub(crate) fn of(outcome: &Outcome) -> Option<Self> {
        match outcome {
            Outcome::Committed { result } => serde_json::from_slice(result).ok(),
            Outcome::Aborted { message, .. } => serde_json::from_str(message).ok(),
        }
    }
}

/// One execution of a workflow. Most requests that meet trouble have several.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Run {
    pub(crate) request: usize,
    pub(crate) at: Moment,
    /// What it found in each key before writing to it.
    pub(crate) reads: Vec<(String, Option<Value>)>,
    /// What it left in each key.
    pub(crate) writes: Vec<(String, Option<Value>)>,
    /// What it did to each counter, and what that gave.
    pub(crate) counts: Vec<(String, Step, Option<u64>)>,
    /// `None` if the engine stopped it.
    pub(crate) outcome: Option<Outcome>,
}

/// One copy of a request, sent to one worker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Call {
    pub(crate) request: usize,
    pub(crate) sent: Moment,
    pub(crate) answer: Option<(Moment, Answer)>,
}

/// The keys and ids that a backup read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Snapshot {
    /// When its snapshot was opened.
    pub(crate) began: Moment,
    /// The true time then.
    pub(crate) began_ms: u64,
    pub(crate) values: BTreeMap<Key, Value>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct History {
    pub(crate) requests: Vec<Operation>,
    pub(crate) calls: Vec<Call>,
    /// When each import was last confirmed. Its client might have been killed just then.
    pub(crate) confirmed: BTreeMap<usize, Moment>,
    pub(crate) runs: Vec<Run>,
    pub(crate) snapshots: Vec<Snapshot>,
    /// When every worker was restarted for the last time, before every key was read.
    pub(crate) final_restart: Option<Moment>,
    /// Whether a failure of the last run is recorded. Only the last phase has consumers for that.
    pub(crate) has_backtrace: bool,
    pub(crate) clocks: Clocks,
    moment: Moment,
}

impl History {
    pub(crate) fn next_moment(&mut self) -> Moment {
        self.moment += 1;
        self.moment
    }

    /// Returns the request's index.
    pub(crate) fn add_request(&mut self, operation: Operation) -> usize {
        self.requests.push(operation);
        self.requests.len() - 1
    }

    /// Returns the call's index.
    pub(crate) fn add_call(&mut self, request: usize) -> usize {
        let sent = self.next_moment();
        self.calls.push(Call { request, sent, answer: None });
        self.calls.len() - 1
    }

    pub(crate) fn add_answer(&mut self, call: usize, answer: Answer) {
        self.calls[call].answer = Some((self.next_moment(), answer));
    }

    /// Every call that was answered, with when and what.
    pub(crate) fn answers(&self) -> impl Iterator<Item = (&Call, Moment, &Answer)> {
        self.calls.iter().filter_map(|call| {
            let (at, answer) = call.answer.as_ref()?;
            Some((call, *at, answer))
        })
    }
}
