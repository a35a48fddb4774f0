//! Checks a history against the five promises.
//!
//! Calls are taken one at a time and in any order, and each is reduced to a few
//! words, so that hours of history fit in memory. Nothing is reported that a
//! correct cluster could have done: a request whose fate is unknown may have
//! taken effect at any time after it was sent, or never.

pub(crate) mod anomaly;
mod bank;
mod bulk;
mod counters;
mod cycles;
mod ids;
mod lists;
mod posts;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use serde::Deserialize;

pub use self::anomaly::Promise;
pub(crate) use self::anomaly::{Anomaly, Findings};
pub(crate) use self::bulk::BulkLedger;
pub(crate) use self::posts::{Notice, PostLedger};
use crate::history::{Call, Outcome, Purpose, Reply, Request};
use crate::workload::{ListTail, Number, ON_PURPOSE, Testimony};

/// The time of something that has not been seen to happen.
const NEVER_US: u64 = u64::MAX;

/// What is known of one job, from all the calls about it.
#[derive(Clone, Copy)]
struct Transaction {
    id: Option<Number>,
    fate: Fate,
    append_count: usize,
    /// It took effect after its first copy was sent...
    sent_us: u64,
    /// ...and before anybody first heard of its outcome.
    known_us: u64,
}

impl Default for Transaction {
    fn default() -> Self {
        Self {
            id: None,
            fate: Fate::Unknown,
            append_count: 0,
            sent_us: NEVER_US,
            known_us: NEVER_US,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Unknown,
    Committed,
    NoEffects,
}

type Transactions = BTreeMap<Number, Transaction>;

#[derive(Default)]
pub(crate) struct Checker {
    transactions: Transactions,
    ids: ids::Ids,
    lists: lists::Lists,
    bank: bank::Bank,
    counters: counters::Counters,
    findings: Findings,
}

impl Checker {
    pub(crate) fn observe(&mut self, call: &Call) {
        if let Request::Run { .. } | Request::Get { .. } = call.request {
            let transaction = self.transactions.entry(call.number).or_default();
            transaction.id = call.request.id();
            transaction.sent_us = transaction.sent_us.min(call.sent_us);
            if let Request::Run { job, .. } = &call.request {
                transaction.append_count = job.append_count();
            }
        }
        match call.request.id() {
            Some(id) => self.observe_with_id(id, call),
            None => self.observe_without_id(call),
        }
    }

    fn observe_with_id(&mut self, id: Number, call: &Call) {
        let (Reply::Decided { outcome, .. } | Reply::IdReused(outcome)) = &call.reply else {
            return self.ids.observe_no_outcome(id, call, &mut self.findings);
        };
        let testimony = self.testimony(call, outcome);
        let author = testimony.as_ref().map(|testimony| testimony.number);
        let is_news = self.ids.observe_outcome(id, call, outcome, author, &mut self.findings);
        if is_news && let Some(testimony) = testimony {
            self.hear(&testimony, Fate::of(outcome), call);
        }
    }

    fn observe_without_id(&mut self, call: &Call) {
        let (fate, testimony) = match (&call.request, &call.reply) {
            (_, Reply::Unknown(_)) => return,
            (_, Reply::Refused(_)) => (Fate::NoEffects, None),
            (Request::Run { .. }, Reply::Decided { outcome, .. }) => {
                (Fate::of(outcome), self.testimony(call, outcome))
            }
            (Request::Get { key }, Reply::Found(value)) => {
                let glimpse = value.as_ref().map_or(Ok(ListTail::default()), ListTail::deserialize);
                let Ok(glimpse) = glimpse else { return self.garbage(call) };
                let lists = [(key.clone(), glimpse)].into();
                (Fate::Committed, Some(Testimony { number: call.number, lists, ..<_>::default() }))
            }
            _ => return self.garbage(call),
        };
        let transaction = self.transactions.entry(call.number).or_default();
        transaction.fate = fate;
        transaction.known_us = call.answered_us;
        match testimony {
            Some(testimony) if testimony.number != call.number => self.garbage(call),
            Some(testimony) => self.hear(&testimony, fate, call),
            None => {}
        }
    }

    /// A job that was cancelled, or stopped by a limit, gives none.
    fn testimony(&mut self, call: &Call, outcome: &Outcome) -> Option<Testimony> {
        let testimony = match outcome {
            Outcome::Committed { result } => Testimony::deserialize(result).ok(),
            Outcome::Aborted { code, message } => match code.as_str() {
                ON_PURPOSE => serde_json::from_str(message).ok(),
                "cancelled" | "limit_exceeded" => return None,
                _ => None,
            },
        };
        if testimony.is_none() {
            self.garbage(call);
        }
        testimony
    }

    /// What an aborted job read counts too: its client may act on the reason that it gave.
    fn hear(&mut self, testimony: &Testimony, fate: Fate, call: &Call) {
        // A lookup at the end may be the first news of an old job, which read what was there then.
        let is_lookup = matches!(call.request, Request::Outcome { .. });
        let is_final = call.purpose == Purpose::Final && !is_lookup;
        self.lists.observe(testimony, fate, is_final, &mut self.findings);
        self.counters.observe(testimony, is_final);
        self.bank.observe(testimony, is_final, &mut self.findings);
    }

    fn garbage(&mut self, call: &Call) {
        let explanation = format!("job {} got an answer that it cannot have produced", call.number);
        self.findings.add(Anomaly::Garbage, &[call.number], explanation);
    }

    /// Takes what was found while the load ran.
    pub(crate) fn include(&mut self, found: Findings) {
        for (anomaly, found) in found.0 {
            let finding = self.findings.0.entry(anomaly).or_default();
            finding.count += found.count;
            finding.examples.extend(found.examples);
        }
    }

    pub(crate) fn finish(mut self) -> Findings {
        self.ids.settle(&mut self.transactions, &mut self.findings);
        self.lists.check(&self.transactions, &mut self.findings);
        self.bank.check(&mut self.findings);
        self.counters.check(&self.transactions, &mut self.findings);
        cycles::check(&self.transactions, self.lists.dependencies(), &mut self.findings);
        self.findings
    }
}

impl Fate {
    fn of(outcome: &Outcome) -> Self {
        match outcome {
            Outcome::Committed { .. } => Self::Committed,
            Outcome::Aborted { .. } => Self::NoEffects,
        }
    }
}
