//! The simulation's user code, written in Rust.
//!
//! Each run is noted in the [`History`], whatever the engine then makes of it.
//! No choice that a workflow makes depends on which run it is, so a serial
//! script has one right result.

use std::ops::Range;

use leaseflow_protocol::expiry::StoreTime;
use leaseflow_protocol::failure::Fault;
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::request::{Operation, Outcome};
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Stop, Transaction};
use leaseflow_protocol::{Id, Key, Value};
use serde::{Deserialize, Serialize};

use crate::counting::Step;
use crate::deadlines::Look;
use crate::history::{Cell, History, Receipt, Run, Writer};
use crate::queues::workflows as posts;
use crate::shelves;

const WORKFLOW: &str = "program";
pub(crate) const QUERY: &str = "query";
const LIMIT_EXCEEDED: &str = Fault::Limit.code();
/// What is in an account that has never been written.
pub(crate) const OPENING_BALANCE: u64 = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Program {
    /// Reads some keys, and adds one to each of some others.
    Append { reads: Vec<String>, writes: Vec<String> },
    /// Credits first, so that an abort has a write to take back.
    Transfer { from: String, to: String, amount: u64 },
    /// Reads every account.
    Audit { accounts: Vec<String> },
    /// Each key's number picks the next key. Adds one to the last.
    Follow { keys: Vec<String>, depth: u8 },
    /// Adds one to a counter, and creates the key that the count names.
    Enrol { counter: String },
    /// Deletes each key that exists, and creates each that does not.
    Toggle { keys: Vec<String> },
    /// Writes without reading.
    Overwrite { key: String, number: u64 },
    /// Works on counters, adds one to each of some other keys, and perhaps aborts.
    Count { steps: Vec<(String, Step)>, writes: Vec<String>, commits: bool },
    /// Reads a range. Given a slot and a capacity, it fills that slot if the range has fewer entries,
    /// and otherwise deletes the first.
    Shelve { shelf: String, slots: Range<u64>, change: Option<(u64, usize)> },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Arguments {
    pub(crate) request: usize,
    pub(crate) program: Program,
    /// The hint, which may be incomplete or wrong.
    pub(crate) declared: Vec<String>,
    pub(crate) padding_bytes: usize,
}

impl Arguments {
    pub(crate) fn parse(arguments: &[u8]) -> Self {
        serde_json::from_slice(arguments).expect("the engine passes arguments on unchanged")
    }

    pub(crate) fn to_operation(&self, id: Option<Id>) -> Operation {
        let arguments = serde_json::to_vec(self).expect("arguments are plain data").into();
        let is_query = id.is_none() && matches!(self.program, Program::Shelve { change: None, .. });
        Operation::Run { workflow: if is_query { QUERY } else { WORKFLOW }.into(), arguments, id }
    }
}

impl Program {
    /// The keys that it is sure to touch.
    pub(crate) fn known_keys(&self) -> Vec<String> {
        match self {
            Self::Append { reads, writes } => [&reads[..], writes].concat(),
            Self::Transfer { from, to, .. } => vec![from.clone(), to.clone()],
            Self::Audit { accounts: keys } | Self::Toggle { keys } => keys.clone(),
            Self::Follow { keys, .. } => keys[..1].to_vec(),
            Self::Enrol { counter: key }
            | Self::Shelve { shelf: key, .. }
            | Self::Overwrite { key, .. } => vec![key.clone()],
            Self::Count { steps, writes, .. } => {
                steps.iter().map(|(key, _)| key).chain(writes).cloned().collect()
            }
        }
    }

    /// Returns whether to commit.
    fn run(&self, keys: &mut Noted<'_>) -> Result<bool, Stop> {
        match self {
            Self::Append { reads, writes } => {
                reads.iter().try_for_each(|key| keys.get(key).map(drop))?;
                writes.iter().try_for_each(|key| keys.increment(key).map(drop))?;
            }
            Self::Transfer { from, to, amount } => {
                let credited = keys.get(to)?.unwrap_or(OPENING_BALANCE) + amount;
                keys.set(to, Some(credited))?;
                let balance = keys.get(from)?.unwrap_or(OPENING_BALANCE);
                let Some(left) = balance.checked_sub(*amount) else { return Ok(false) };
                keys.set(from, Some(left))?;
            }
            Self::Audit { accounts } => {
                accounts.iter().try_for_each(|account| keys.get(account).map(drop))?;
            }
            Self::Follow { keys: names, depth } => {
                let mut index = 0;
                for _ in 0..*depth {
                    let number = keys.get(&names[index])?.unwrap_or(0);
                    index = (index + 1 + number as usize) % names.len();
                }
                keys.increment(&names[index])?;
            }
            Self::Enrol { counter } => {
                let count = keys.increment(counter)?;
                keys.increment(&format!("{counter}/{count}"))?;
            }
            Self::Toggle { keys: names } => {
                for name in names {
                    let exists = keys.get(name)?.is_some();
                    keys.set(name, (!exists).then_some(0))?;
                }
            }
            Self::Shelve { shelf, slots, change } => {
                let taken = keys.range(shelf, slots.clone())?;
                match *change {
                    Some((slot, capacity)) if taken.len() < capacity => {
                        keys.set(&shelves::key_of(shelf, slot), Some(slot))?
                    }
                    Some(_) => keys.set(&taken[0], None)?,
                    None => {}
                }
            }
            Self::Overwrite { key, number } => keys.set(key, Some(*number))?,
            Self::Count { steps, writes, commits } => {
                steps.iter().try_for_each(|(key, step)| keys.count(key, *step))?;
                writes.iter().try_for_each(|key| keys.increment(key).map(drop))?;
                return Ok(*commits);
            }
        }
        Ok(true)
    }
}

/// A transaction over numbers, which notes what it reads and writes.
struct Noted<'a> {
    transaction: &'a mut dyn Transaction,
    run: Run,
    receipt: Receipt,
    padding_bytes: usize,
}

impl Noted<'_> {
    fn get(&mut self, key: &str) -> Result<Option<u64>, Stop> {
        let value = shelves::get(self.transaction, key)?;
        let number = value.as_deref().and_then(Cell::parse).map(|cell| cell.number);
        self.receipt.numbers.push(number);
        match self.run.writes.iter().find(|(written, _)| written == key) {
            Some((_, own)) => assert_eq!(value, *own, "a workflow reads its own write to {key}"),
            None => self.run.reads.push((key.into(), value)),
        }
        Ok(number)
    }

    fn set(&mut self, key: &str, number: Option<u64>) -> Result<(), Stop> {
        let (by, padding) = (Writer::Run(self.receipt.run), "-".repeat(self.padding_bytes));
        let value = number.map(|number| Cell { by, number, padding }.to_value());
        self.run.writes.retain(|(written, _)| written != key);
        self.run.writes.push((key.into(), value.clone()));
        shelves::set(self.transaction, key, value)
    }

    /// Gives the slots that have entries.
    fn range(&mut self, shelf: &str, slots: Range<u64>) -> Result<Vec<String>, Stop> {
        let found = shelves::range(self.transaction, shelf, slots)?;
        self.run.reads.extend(found.iter().cloned());
        Ok(found.into_iter().filter_map(|(key, value)| value.map(|_| key)).collect())
    }

    fn count(&mut self, key: &str, step: Step) -> Result<(), Stop> {
        let seen = step.run(key, self.transaction)?;
        self.receipt.numbers.push(seen);
        self.run.counts.push((key.into(), step, seen));
        Ok(())
    }

    fn increment(&mut self, key: &str) -> Result<u64, Stop> {
        let number = self.get(key)?.unwrap_or(0) + 1;
        self.set(key, Some(number))?;
        Ok(number)
    }
}

pub(crate) fn passed_a_limit(run: &Run) -> bool {
    matches!(&run.outcome, Some(Outcome::Aborted { code, .. }) if code == LIMIT_EXCEEDED)
}

/// These workflows never choose the code of a failure, so an outcome with one stands for that.
fn ending_of(outcome: Outcome) -> Ending {
    match outcome {
        Outcome::Aborted { code, message } if code == LIMIT_EXCEEDED => {
            Ending::Failed(Fault::Limit, message)
        }
        Outcome::Aborted { code, message } if code == Fault::Exception.code() => {
            Ending::Failed(Fault::Exception, message)
        }
        outcome => Ending::Finished(outcome),
    }
}

impl Runner for History {
    fn keys(&mut self, invocation: Invocation<'_>) -> Vec<Key> {
        let names = posts::keys(invocation)
            .or_else(|| Look::of(invocation).map(Look::declared))
            .unwrap_or_else(|| Arguments::parse(invocation.arguments).declared);
        names.iter().map(|name| Key::user(name)).collect()
    }

    fn run(&mut self, invocation: Invocation<'_>, transaction: &mut dyn Transaction) -> Ending {
        let ended = posts::run(invocation, transaction);
        self.has_backtrace = ended.is_some();
        let look = |look: Look| look.run(invocation.now_unix_ms, self, transaction);
        if let Some(ended) = ended.or_else(|| Look::of(invocation).map(look)) {
            return ended.map_or(Ending::Stopped, ending_of);
        }
        let Arguments { request, program, padding_bytes, .. } =
            Arguments::parse(invocation.arguments);
        let at = self.next_moment();
        let (reads, writes, counts) = Default::default();
        let run = Run { request, at, reads, writes, counts, outcome: None };
        let receipt = Receipt { run: self.runs.len(), numbers: Vec::new() };
        let mut noted = Noted { transaction, run, receipt, padding_bytes };
        let outcome = program.run(&mut noted).ok().map(|commit| {
            let receipt = serde_json::to_string(&noted.receipt).expect("a receipt is plain data");
            // The engine treats a workflow apart for a while if it is slow and passes a limit.
            let code = if request % 4 == 0 { LIMIT_EXCEEDED } else { "insufficient_funds" };
            match commit {
                true => Outcome::Committed { result: Value::from(receipt) },
                false => Outcome::Aborted { code: code.into(), message: receipt },
            }
        });
        self.runs.push(Run { outcome: outcome.clone(), ..noted.run });
        outcome.map_or(Ending::Stopped, ending_of)
    }

    fn store_time(&self) -> StoreTime {
        self.clocks.bounds()
    }

    fn is_query(&self, workflow: &str) -> bool {
        workflow == QUERY
    }

    fn backtrace(&self) -> Option<(DeploymentId, Vec<String>)> {
        self.has_backtrace.then(Default::default)
    }
}
