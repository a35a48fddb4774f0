//! Reads a history to [the judge](leaseflow_judge), which has the rules.
//!
//! Calls are taken one at a time and in any order, and each is reduced to a few
//! words, so that hours of history fit in memory.

mod feed;
mod posts;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

pub use leaseflow_judge::Promise;
use leaseflow_judge::bank::{Books, check_audit};
pub(crate) use leaseflow_judge::bulk::BulkLedger;
use leaseflow_judge::counters::{Count, Counters};
use leaseflow_judge::ids::{Ask, Decision, Ids, Silence, Telling};
use leaseflow_judge::lists::{Glimpse, Lists};
use leaseflow_judge::order::{Order, Read};
pub(crate) use leaseflow_judge::{Anomaly, Findings};
use leaseflow_judge::{Fate, Jobs};
use serde::Deserialize;

pub(crate) use self::posts::{Notice, PostLedger};
use crate::history::{Call, Fed, Outcome, Purpose, Reply, Request};
use crate::workload::{BANK_CENTS, ListTail, Number, ON_PURPOSE, Testimony};

const CANCELLED: &str = "cancelled";

#[derive(Default)]
pub(crate) struct Checker {
    jobs: Jobs,
    /// The id of each job that has one.
    sent_under: BTreeMap<Number, Number>,
    /// An outcome is kept as its digest and the fate that it gives.
    ids: Ids<Number, (u64, Fate)>,
    lists: Lists,
    books: Books,
    counters: Counters,
    /// The jobs that have an id, and committed a write.
    writers: BTreeSet<Number>,
    fed: Vec<Fed>,
    findings: Findings,
}

impl Checker {
    pub(crate) fn observe(&mut self, call: &Call) {
        if let Request::Run { .. } | Request::Get { .. } = call.request {
            let known = self.jobs.entry(call.number).or_default();
            known.sent = known.sent.min(call.sent_us);
            if let Request::Run { id, job } = &call.request {
                known.append_count = job.append_count();
                self.sent_under.extend(id.map(|id| (call.number, id)));
            }
        }
        match call.request {
            Request::Run { id: Some(id), .. } => self.observe_id(id, Ask::Run(call.number), call),
            Request::Outcome { id } => self.observe_id(id, Ask::Lookup, call),
            Request::Cancel { id } => self.observe_id(id, Ask::Cancel, call),
            Request::Run { id: None, .. } | Request::Get { .. } => self.observe_without_id(call),
        }
    }

    fn observe_id(&mut self, id: Number, ask: Ask, call: &Call) {
        let mut silent = |silence| self.ids.observe_silence(id, silence, &mut self.findings);
        let (outcome, telling) = match &call.reply {
            Reply::Decided { outcome, replayed: false } => (outcome, Telling::Original),
            Reply::Decided { outcome, replayed: true } => (outcome, Telling::Replay),
            Reply::IdReused(outcome) => (outcome, Telling::Reused),
            Reply::Unknown(_) => return silent(Silence::Unknown),
            Reply::Undecided if ask == Ask::Lookup => {
                return silent(Silence::Undecided(call.sent_us));
            }
            Reply::Refused(code) => return silent(Silence::Refused(code)),
            _ => return silent(Silence::Senseless),
        };
        let testimony = self.testimony(call, outcome);
        let author = match outcome {
            Outcome::Aborted { code, .. } if code == CANCELLED => Some(Ask::Cancel),
            _ => testimony.as_ref().map(|testimony| Ask::Run(testimony.number)),
        };
        let (mut digest, fate) = (DefaultHasher::new(), fate_of(outcome));
        outcome.hash(&mut digest);
        let told = Decision { outcome: (digest.finish(), fate), author, known: call.answered_us };
        let is_news = self.ids.observe_outcome(id, (ask, telling), told, &mut self.findings);
        if is_news && let Some(testimony) = testimony {
            if fate == Fate::Committed && testimony.has_writes() {
                self.writers.insert(testimony.number);
            }
            self.hear(&testimony, fate, call);
        }
    }

    fn observe_without_id(&mut self, call: &Call) {
        let (fate, testimony) = match (&call.request, &call.reply) {
            (_, Reply::Unknown(_)) => return,
            (_, Reply::Refused(_)) => (Fate::NoEffects, None),
            (Request::Run { .. }, Reply::Decided { outcome, .. }) => {
                (fate_of(outcome), self.testimony(call, outcome))
            }
            (Request::Get { key }, Reply::Found(value)) => {
                let glimpse = value.as_ref().map_or(Ok(ListTail::default()), ListTail::deserialize);
                let Ok(glimpse) = glimpse else { return self.garbage(call) };
                let lists = [(key.clone(), glimpse)].into();
                (Fate::Committed, Some(Testimony { number: call.number, lists, ..<_>::default() }))
            }
            _ => return self.garbage(call),
        };
        let job = self.jobs.entry(call.number).or_default();
        (job.fate, job.known) = (fate, call.answered_us);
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
                CANCELLED | "limit_exceeded" => return None,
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
        let job = testimony.number;
        for (key, ListTail { length, tail, appended }) in &testimony.lists {
            let read = Read { reader: job, length: *length };
            let appended = if fate == Fate::Committed { usize::from(*appended) } else { 0 };
            self.lists.observe(key, Glimpse { read, tail, appended, is_final }, &mut self.findings);
        }
        for (key, count) in &testimony.counts {
            let count = Count { change: count.change, found: count.found };
            self.counters.observe(key, job, count, is_final);
        }
        for (account, &cents) in &testimony.changes {
            self.books.observe_change(account, cents.into());
        }
        if let Some(balances) = &testimony.balances {
            self.hear_audit(job, balances, is_final);
        }
    }

    fn hear_audit(&mut self, job: Number, balances: &BTreeMap<String, i32>, is_final: bool) {
        let cents: Vec<i64> = balances.values().map(|&cents| cents.into()).collect();
        check_audit(job, &cents, BANK_CENTS, &mut self.findings);
        for (account, cents) in balances.keys().zip(cents) {
            // A transfer deletes the account that it empties.
            if cents <= 0 {
                let explanation = format!("job {job} saw {account} with {cents} cents");
                self.findings.add(Anomaly::Unbalanced, &[job], explanation);
            }
            if is_final {
                self.books.observe_final(account, cents);
            }
        }
    }

    fn garbage(&mut self, call: &Call) {
        let explanation = format!("job {} got an answer that it cannot have produced", call.number);
        self.findings.add(Anomaly::Garbage, &[call.number], explanation);
    }

    /// Takes what was found while the load ran.
    pub(crate) fn include(&mut self, found: Findings) {
        self.findings.include(found);
    }

    pub(crate) fn finish(mut self) -> Findings {
        self.ids.check(|job| self.sent_under.get(&job).copied(), &mut self.findings);
        self.settle();
        self.check_feed();
        let mut order = Order::new(&self.jobs);
        self.lists.check(&self.jobs, &mut order, &mut self.findings);
        self.books.check(&mut self.findings);
        self.counters.check(&self.jobs, &mut self.findings);
        order.check(&mut self.findings);
        self.findings
    }

    /// Gives each job that was sent under an id the fate that the id's outcome implies.
    fn settle(&mut self) {
        for (&number, &id) in &self.sent_under {
            let job = self.jobs.entry(number).or_default();
            match self.ids.decision(id) {
                Some(decision) if decision.author == Some(Ask::Run(number)) => {
                    (job.fate, job.known) = (decision.outcome.1, decision.known);
                }
                Some(_) => job.fate = Fate::NoEffects,
                None => {}
            }
        }
    }
}

fn fate_of(outcome: &Outcome) -> Fate {
    match outcome {
        Outcome::Committed { .. } => Fate::Committed,
        Outcome::Aborted { .. } => Fate::NoEffects,
    }
}
