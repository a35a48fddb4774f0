//! How a worker runs transactions, journals them and trims its journal.
//!
//! A transaction runs on the cache at once, on top of any that are not durable
//! yet. Nothing that depends on an append leaves the worker until it is durable.

use crate::Rule;
use crate::forecast::{Premise, Premises};
use crate::leases::Role;
use crate::ledger::{Effect, Transaction};
use crate::network::{Entry, Facts, Message, Sequence};
use crate::record::{KEYS, Key, PerKey, Record, Stamp, Tenure, Tenures, Value};
use crate::world::{World, require, spend, tell};

/// What a transaction does with one key. It reads whatever it changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Skip,
    Read,
    Write,
    Delete,
}

/// A worker's side of its journal.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(crate) struct Pipeline {
    appended: Sequence,
    /// The last entry that the store is known to have.
    stored: Sequence,
    /// The same, but short of any that rests on an unconfirmed premise.
    durable: Sequence,
    /// Each with the first entry that rests on it.
    unconfirmed: PerKey<Option<(Premise, Sequence)>>,
    /// Messages that wait for an entry to be durable.
    held_back: Vec<(Sequence, Message)>,
    /// Facts that no acknowledged write-back covers yet.
    unwritten: Vec<Unwritten>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Unwritten {
    sequence: Sequence,
    key: Key,
    stamp: Stamp,
}

impl Pipeline {
    pub(crate) fn has_sent(&self, sequence: Sequence) -> bool {
        sequence <= self.appended
    }

    pub(crate) fn premises(&self) -> Premises {
        self.unconfirmed.map(|unconfirmed| unconfirmed.map(|(premise, _)| premise))
    }

    pub(crate) fn assume(&mut self, key: Key, premise: Premise) {
        self.unconfirmed[key] = Some((premise, self.appended + 1));
    }

    /// Says whether it was waiting for that.
    pub(crate) fn confirm(&mut self, key: Key, met: Premise) -> bool {
        self.unconfirmed[key].take_if(|(premise, _)| *premise == met).is_some()
    }

    pub(crate) fn has_written_back(&self, key: Key) -> bool {
        self.newest_unwritten(key).is_none()
    }

    fn newest_unwritten(&self, key: Key) -> Option<Sequence> {
        self.unwritten.iter().rfind(|fact| fact.key == key).map(|fact| fact.sequence)
    }

    /// A fact is a key's whole state, so it covers all those before it.
    pub(crate) fn on_written_back(&mut self, key: Key, stamp: Stamp) {
        self.unwritten.retain(|fact| fact.key != key || fact.stamp > stamp);
    }
}

impl World {
    /// Every transaction that the worker has the leases for.
    pub(crate) fn transactions(&self, tenure: Tenure) -> impl Iterator<Item = PerKey<Access>> {
        use Access::{Delete, Read, Skip, Write};
        let [on_x, on_y] = self.leases[tenure].map(|lease| -> &[Access] {
            let is_shared = lease.record.sharers != Tenures::NONE;
            match lease.role {
                Role::Bystander => &[Skip],
                Role::Sharer => &[Skip, Read],
                Role::Holder if is_shared && self.follows(Rule::RecallBeforeWrite) => &[Skip, Read],
                Role::Holder => &[Skip, Read, Write, Delete],
            }
        });
        let pairs = on_x.iter().flat_map(move |&x| on_y.iter().map(move |&y| [x, y]));
        pairs.filter(|&accesses| accesses != [Skip, Skip])
    }

    pub(crate) fn run(&mut self, tenure: Tenure, accesses: PerKey<Access>) -> Option<()> {
        spend(if accesses.contains(&Access::Delete) {
            &mut self.left.deletes
        } else if accesses.contains(&Access::Write) {
            &mut self.left.writes
        } else {
            &mut self.left.reads
        })?;
        let effects = KEYS.map(|key| self.access(tenure, key, accesses[key]));
        let facts = KEYS.map(|key| effects[key]?.wrote.map(|_| self.leases[tenure][key].record));
        let mut transaction = Transaction { tenure, effects, awaits: None };
        tell!(self, "{tenure} runs a transaction that {transaction}.");

        match facts {
            [None, None] if self.lacks(Rule::AnswerAfterAppend) => {}
            [Some(_), Some(_)] if self.lacks(Rule::OneAppendPerTransaction) => {
                self.append(tenure, [facts[0], None]);
                transaction.awaits = Some(self.append(tenure, [None, facts[1]]));
            }
            _ => transaction.awaits = Some(self.append(tenure, facts)),
        }
        self.ledger.enter(transaction);
        self.settle_ledger(tenure);
        Some(())
    }

    fn access(&mut self, tenure: Tenure, key: Key, access: Access) -> Option<Effect> {
        let wrote = match access {
            Access::Skip => return None,
            Access::Read => None,
            Access::Write => Some(self.ledger.fresh_value()),
            Access::Delete => Some(Value(None)),
        };
        let record = &mut self.leases[tenure][key].record;
        let read = record.value;
        if let Some(value) = wrote {
            record.value = value;
            record.stamp.version += 1;
        }
        Some(Effect { read, wrote })
    }

    pub(crate) fn append_fact(&mut self, tenure: Tenure, key: Key, record: Record) {
        self.append(tenure, KEYS.map(|other| (other == key).then_some(record)));
    }

    fn append(&mut self, from: Tenure, facts: Facts) -> Sequence {
        self.pipelines[from].appended += 1;
        let sequence = self.pipelines[from].appended;
        let premises = self.pipelines[from].premises();
        self.network.send(Message::Append(from, Entry { sequence, facts, premises }));
        tell!(self, "It appends entry {sequence}.");
        for key in KEYS {
            let Some(record) = facts[key] else { continue };
            self.pipelines[from].unwritten.push(Unwritten { sequence, key, stamp: record.stamp });
            let write_back = Message::WriteBack { from, key, record };
            self.send_once_durable(from, key, write_back, Rule::WriteBackAfterDurable);
        }
        sequence
    }

    /// Holds `message` back until the newest fact about `key` is durable, as `rule` demands.
    pub(crate) fn send_once_durable(
        &mut self,
        from: Tenure,
        key: Key,
        message: Message,
        rule: Rule,
    ) {
        let pipeline = &self.pipelines[from];
        match pipeline.newest_unwritten(key) {
            Some(sequence) if sequence > pipeline.durable && self.follows(rule) => {
                self.pipelines[from].held_back.push((sequence, message));
            }
            _ => self.network.send(message),
        }
    }

    /// The worker hears that its journal has reached `end`.
    pub(crate) fn on_stored(&mut self, tenure: Tenure, end: Sequence) {
        self.pipelines[tenure].stored = end.min(self.pipelines[tenure].appended);
        self.release_durable(tenure);
    }

    pub(crate) fn release_durable(&mut self, tenure: Tenure) {
        let waits = self.follows(Rule::DurableAwaitsConfirmation);
        let pipeline = &mut self.pipelines[tenure];
        let doubts = pipeline.unconfirmed.into_iter().flatten().filter(|_| waits);
        let end = doubts.fold(pipeline.stored, |end, (_, first)| end.min(first - 1));
        pipeline.durable = end;
        for (_, message) in pipeline.held_back.extract_if(.., |(sequence, _)| *sequence <= end) {
            self.network.send(message);
        }
        self.settle_ledger(tenure);
    }

    /// Tells the ledger which of the tenure's transactions have met their fate.
    pub(crate) fn settle_ledger(&mut self, tenure: Tenure) {
        let Pipeline { stored, durable, .. } = self.pipelines[tenure];
        self.ledger.commit_through(tenure, self.last_met(tenure).min(stored).max(durable));
        if !self.takes_appends(tenure) && self.is_past_doubt(tenure) {
            self.ledger.abort_the_rest(tenure);
        }
    }

    /// Drops all that may be dropped. A trim may land in the middle of a recovery.
    pub(crate) fn trim(&mut self, tenure: Tenure) -> Option<()> {
        let pipeline = &self.pipelines[tenure];
        let through = match pipeline.unwritten.first() {
            Some(oldest) if self.follows(Rule::TrimAfterWriteBack) => oldest.sequence - 1,
            _ => pipeline.durable,
        };
        let tail = &mut self.journals[tenure].tail;
        require(tail.first().is_some_and(|entry| entry.sequence <= through))?;
        spend(&mut self.left.trims)?;
        tail.retain(|entry| entry.sequence > through);
        tell!(self, "{tenure} trims its journal through entry {through}.");
        Some(())
    }
}
