//! Watching the store, to catch a broken rule at the moment that it is broken.
//!
//! The ledger knows each key's true state: the last that a claim or a journal
//! made durable, wherever write-back has got to. Clients might take seconds
//! to notice what it sees at once, or might never notice.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use leaseflow_engine::Entry;
use leaseflow_machines::MemoryStore;
use leaseflow_protocol::id::forgettable_date_ms;
use leaseflow_protocol::request::Outcome;
use leaseflow_protocol::store::{Claimed, JournalRequest, RecordRequest, Reply, Request, Sequence};
use leaseflow_protocol::{Fact, Key, Record, Space, Tenure};

use crate::Tally;
use crate::history::{Cell, History, Receipt, Writer};
use crate::violation::{Checked, require, violated};
use crate::worker::Worker;

#[derive(Default)]
pub(crate) struct Ledger {
    /// Every durable state of each key, oldest first. Never iterated, so seeds replay.
    states: HashMap<Key, Vec<Record>>,
    ends: BTreeMap<Tenure, Sequence>,
    sealed: BTreeSet<Tenure>,
    ids_forgotten_before_ms: u64,
}

impl Ledger {
    pub(crate) fn observe(
        &mut self,
        request: &Request,
        reply: &Reply,
        workers: &[Worker],
        tally: &mut Tally,
    ) -> Checked {
        match (request, reply) {
            (Request::Journal(tenure, JournalRequest::Seal), _) => {
                self.sealed.insert(*tenure);
            }
            (
                Request::Journal(tenure, JournalRequest::Append { entry, .. }),
                Reply::Journal { end, .. },
            ) => {
                let is_sealed = self.sealed.contains(tenure);
                tally.add("appends_after_seal", is_sealed.into());
                if self.ends.insert(*tenure, *end).unwrap_or_default() < *end {
                    require!(!is_sealed, Fencing, "the sealed journal of {tenure} took {end:?}");
                    let entry = Entry::decode(entry).expect("the engine wrote it");
                    for fact in entry.into_facts() {
                        self.check_recalled(&fact, workers)?;
                        self.journaled(*tenure, fact)?;
                    }
                }
            }
            (Request::Records(_, RecordRequest::WriteBack(facts)), _) => {
                facts.iter().try_for_each(|fact| self.check_durable(fact))?;
            }
            (
                Request::Records(_, RecordRequest::Claim { tenure, keys, known, .. }),
                Reply::Claimed(claimed),
            ) => {
                known.iter().try_for_each(|fact| self.check_durable(fact))?;
                for (key, claimed) in keys.iter().zip(claimed) {
                    if let Claimed::Record(record) = claimed
                        && record.holder == Some(*tenure)
                        && !self.has_been(key, record)
                    {
                        self.claimed(key, record, tally)?;
                    }
                }
            }
            (Request::Records(_, RecordRequest::Retire(tenure)), _) => {
                require!(self.sealed.contains(tenure), Fencing, "{tenure} was retired unsealed");
            }
            (Request::Records(_, RecordRequest::ForgetIds { before_ms, .. }), _) => {
                self.ids_forgotten_before_ms = self.ids_forgotten_before_ms.max(*before_ms);
            }
            _ => {}
        }
        Ok(())
    }

    fn latest(&self, key: &Key) -> Option<&Record> {
        self.states.get(key)?.last()
    }

    fn has_been(&self, key: &Key, record: &Record) -> bool {
        self.states.get(key).is_some_and(|states| states.iter().rev().any(|state| state == record))
    }

    fn has_had_a_value(&self, key: &Key) -> bool {
        self.states.get(key).is_some_and(|states| states.iter().any(|state| state.value.is_some()))
    }

    fn check_durable(&self, fact: &Fact) -> Checked {
        let is_durable = self.has_been(&fact.key, &fact.record);
        require!(is_durable, Invariant, "{fact:?} was written back, but is in no journal");
        Ok(())
    }

    /// A client would have to read at just the right worker, and at just the right time.
    fn check_recalled(&self, Fact { key, record }: &Fact, workers: &[Worker]) -> Checked {
        for engine in workers.iter().filter_map(Worker::engine) {
            if let Some((tenure, share)) = engine.tenure().zip(engine.share_of(key)) {
                let is_harmless = share.value == record.value || self.sealed.contains(&tenure);
                require!(is_harmless, Invariant, "{tenure} could read {share:?} after {record:?}");
            }
        }
        Ok(())
    }

    fn journaled(&mut self, writer: Tenure, Fact { key, record }: Fact) -> Checked {
        let latest = self.latest(&key);
        let Some(latest) = latest.filter(|latest| latest.holder == Some(writer)) else {
            violated!(Fencing, "{writer} journaled {record:?} for {key:?}, which was {latest:?}")
        };
        let is_in_order = record.stamp() > latest.stamp() && record.token.0 <= latest.token.0 + 1;
        require!(is_in_order, Fencing, "{writer} took {key:?} from {latest:?} to {record:?}");
        let is_unshared = latest.sharers().is_empty() || record.value == latest.value;
        require!(is_unshared, Invariant, "{writer} wrote {key:?} while it was shared: {latest:?}");
        let decides = key.space() == Space::Id && record.value != latest.value;
        require!(
            !(decides && self.has_had_a_value(&key)),
            ExactlyOnce,
            "{key:?} was decided again"
        );
        self.states.entry(key).or_default().push(record);
        Ok(())
    }

    fn claimed(&mut self, key: &Key, record: &Record, tally: &mut Tally) -> Checked {
        if let Some(latest) = self.latest(key) {
            let change = || format!("a claim took {key:?} from {latest:?} to {record:?}");
            let is_free = latest.holder.is_none_or(|holder| self.sealed.contains(&holder));
            require!(is_free, Fencing, "{}", change());
            let is_forgotten = record.value.is_none()
                && forgettable_date_ms(key, &Record { holder: None, ..latest.clone() })
                    .is_some_and(|date_ms| date_ms < self.ids_forgotten_before_ms);
            tally.add("claims_of_forgotten_ids", is_forgotten.into());
            require!(record.value == latest.value || is_forgotten, Durability, "{}", change());
            let is_in_order =
                record.token > latest.token && (record.extras == latest.extras || is_forgotten);
            require!(is_in_order, Invariant, "{}", change());
            tally.add("claims_from_the_retired", latest.holder.is_some().into());
            tally.add("claims_after_removal", latest.is_vacant().into());
        }
        self.states.entry(key.clone()).or_default().push(record.clone());
        Ok(())
    }

    /// An outcome that a client hears must already be in a journal.
    pub(crate) fn check_acknowledged(
        &self,
        history: &History,
        request: usize,
        outcome: &Outcome,
    ) -> Checked {
        let value = |key: Key| self.latest(&key).and_then(|latest| latest.value.as_deref());
        if let Some(id) = history.requests[request].id() {
            let is_durable = self.has_had_a_value(&Key::id(id));
            require!(is_durable, Durability, "{id} was answered before its outcome was durable");
        } else if let (Outcome::Committed { .. }, Some(Receipt { run, .. })) =
            (outcome, Receipt::of(outcome))
        {
            for (key, _) in &history.runs[run].writes {
                let writer = value(Key::user(key)).and_then(Cell::parse).map(|cell| cell.by);
                let is_behind = matches!(writer, Some(Writer::Run(earlier)) if earlier < run);
                require!(!is_behind, Durability, "run {run} was answered before {key} was durable");
            }
        }
        Ok(())
    }

    /// Once the cluster is quiet, every record must have caught up.
    pub(crate) fn check_written_back(&self, store: &MemoryStore) -> Checked {
        for (key, record) in store.records() {
            let latest = self.latest(key);
            require!(latest == Some(record), Progress, "{key:?} is {record:?}, not {latest:?}");
        }
        Ok(())
    }
}
