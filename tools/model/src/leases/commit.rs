//! How a worker runs transactions, journals them and trims its journal.
//!
//! A transaction runs on the cache at once, on top of any that are not durable
//! yet. Nothing that depends on an append leaves the worker until it is durable.

use super::Rule;
use super::ledger::{Effect, Transaction};
use super::network::{AfterImages, Message, Sequence};
use super::state::{Role, Unwritten, World};
use crate::record::{KEYS, Key, PerKey, Record, Tenure, Tenures, Value};
use crate::step::{require, spend, tell};

/// What a transaction does with one key. It reads whatever it changes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Access {
    Skip,
    Read,
    Write,
    Delete,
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
                Role::Holder if is_shared && self.follows(Rule::RevocationBeforeWrite) => {
                    &[Skip, Read]
                }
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
        let images = KEYS.map(|key| effects[key]?.wrote.map(|_| self.leases[tenure][key].record));
        let mut transaction = Transaction { tenure, effects, awaits: None };
        tell!(self, "{tenure} runs a transaction that {transaction}.");

        match images {
            [None, None] if self.lacks(Rule::AnswerAfterAppend) => {}
            [Some(_), Some(_)] if self.lacks(Rule::OneAppendPerTransaction) => {
                self.append(tenure, [images[0], None]);
                transaction.awaits = Some(self.append(tenure, [None, images[1]]));
            }
            _ => transaction.awaits = Some(self.append(tenure, images)),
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

    pub(crate) fn append_image(&mut self, tenure: Tenure, key: Key, record: Record) {
        self.append(tenure, KEYS.map(|other| (other == key).then_some(record)));
    }

    fn append(&mut self, from: Tenure, images: AfterImages) -> Sequence {
        self.pipelines[from].appended += 1;
        let sequence = self.pipelines[from].appended;
        self.network.insert(Message::Append { from, sequence, images });
        tell!(self, "It appends entry {sequence}.");
        for key in KEYS {
            let Some(record) = images[key] else { continue };
            self.pipelines[from].unwritten.push(Unwritten { sequence, key, stamp: record.stamp });
            let write_back = Message::WriteBack { from, key, record };
            self.send_once_durable(from, key, write_back, Rule::WriteBackAfterDurable);
        }
        sequence
    }

    /// Holds `message` back until the newest after-image about `key` is durable, as `rule` demands.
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
            _ => self.network.insert(message),
        }
    }

    /// The worker hears that its journal has reached `end`.
    pub(crate) fn on_durable(&mut self, tenure: Tenure, end: Sequence) {
        let pipeline = &mut self.pipelines[tenure];
        pipeline.durable = end.min(pipeline.appended);
        for (_, message) in pipeline.held_back.extract_if(.., |(sequence, _)| *sequence <= end) {
            self.network.insert(message);
        }
        self.settle_ledger(tenure);
    }

    /// Tells the ledger which of the tenure's transactions have met their fate.
    pub(crate) fn settle_ledger(&mut self, tenure: Tenure) {
        self.ledger.commit_through(tenure, self.pipelines[tenure].durable);
        if !self.takes_appends(tenure) {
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
        require(tail.first().is_some_and(|&(sequence, _)| sequence <= through))?;
        spend(&mut self.left.trims)?;
        tail.retain(|&(sequence, _)| sequence > through);
        tell!(self, "{tenure} trims its journal through entry {through}.");
        Some(())
    }
}
