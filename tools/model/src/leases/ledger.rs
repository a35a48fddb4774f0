//! What it means to be right.
//!
//! The ledger is no part of the protocol. It replays the committed transactions
//! one at a time, in the order in which they ran, and each must have read just
//! what the replay gives it. A transaction runs after its request and before its
//! answer, so that order respects real time: the history is strictly serializable.
//!
//! A lost write, a stale read, a read of an aborted write and half a transaction
//! all show in the same way, as a read of the wrong value.

use std::fmt::{self, Display, Formatter};

use super::network::Sequence;
use crate::record::{KEYS, Key, PerKey, Tenure, Value};

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Ledger {
    /// The keys as the replay has left them.
    values: PerKey<Value>,
    /// Not yet replayed, because the fate of the first is still open.
    queue: Vec<Transaction>,
    values_written: u8,
    pub violation: Option<Violation>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Transaction {
    pub tenure: Tenure,
    pub effects: PerKey<Option<Effect>>,
    /// The journal entry that would commit it, until it has committed.
    pub awaits: Option<Sequence>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Effect {
    pub read: Value,
    pub wrote: Option<Value>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Violation {
    tenure: Tenure,
    key: Key,
    read: Value,
    expected: Value,
}

impl Ledger {
    pub(crate) fn fresh_value(&mut self) -> Value {
        self.values_written += 1;
        Value(Some(self.values_written))
    }

    pub(crate) fn enter(&mut self, transaction: Transaction) {
        self.queue.push(transaction);
    }

    pub(crate) fn commit_through(&mut self, tenure: Tenure, durable: Sequence) {
        for transaction in self.queue.iter_mut().filter(|queued| queued.tenure == tenure) {
            transaction.awaits.take_if(|sequence| *sequence <= durable);
        }
        self.replay();
    }

    pub(crate) fn abort_the_rest(&mut self, tenure: Tenure) {
        self.queue.retain(|queued| queued.tenure != tenure || queued.awaits.is_none());
        self.replay();
    }

    fn replay(&mut self) {
        while self.queue.first().is_some_and(|first| first.awaits.is_none()) {
            let Transaction { tenure, effects, .. } = self.queue.remove(0);
            for key in KEYS {
                let Some(Effect { read, wrote }) = effects[key] else { continue };
                let expected = self.values[key];
                if read != expected {
                    self.violation.get_or_insert(Violation { tenure, key, read, expected });
                }
                self.values[key] = wrote.unwrap_or(expected);
            }
        }
    }
}

impl Display for Transaction {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let clauses = KEYS.into_iter().filter_map(|key| {
            let Effect { read, wrote } = self.effects[key]?;
            Some(match wrote {
                Some(value) => format!("changes {key} from {read} to {value}"),
                None => format!("reads {key} as {read}"),
            })
        });
        formatter.write_str(&clauses.collect::<Vec<_>>().join(" and "))
    }
}

impl Display for Violation {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { tenure, key, read, expected } = self;
        write!(
            formatter,
            "{tenure} committed a transaction that read {key} as {read}, \
             but the commits that ran before it left {expected}."
        )
    }
}
