//! Checks that each id has one outcome, for good, and that it is the right job's.
//!
//! Whether the effects match that outcome is for `lists` and `bank` to see.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use super::{Anomaly, Fate, Findings, Transactions};
use crate::history::{Call, Outcome, Reply, Request};
use crate::workload::Number;

#[derive(Default)]
pub(super) struct Ids(BTreeMap<Number, Id>);

#[derive(Default)]
struct Id {
    decision: Option<Decision>,
    /// When the last lookup that found no outcome was sent.
    undecided_us: u64,
    /// Whether a request has been told that it, and no earlier one, decided the id.
    has_original: bool,
}

struct Decision {
    digest: u64,
    fate: Fate,
    /// The job that ran, unless none did.
    author: Option<Number>,
    known_us: u64,
}

impl Ids {
    /// Returns whether this is the first that is heard of the id's outcome.
    pub(super) fn observe_outcome(
        &mut self,
        id: Number,
        call: &Call,
        outcome: &Outcome,
        author: Option<Number>,
        findings: &mut Findings,
    ) -> bool {
        let state = self.0.entry(id).or_default();
        if let Request::Run { .. } = call.request {
            let job = call.number;
            let is_reuse = matches!(call.reply, Reply::IdReused(_));
            if author.is_some_and(|author| (author == job) == is_reuse) {
                let explanation = format!("id {id} mistook job {job} for another");
                findings.add(Anomaly::MistakenIdentity, &[id], explanation);
            }
            if let Reply::Decided { replayed: false, .. } = call.reply
                && std::mem::replace(&mut state.has_original, true)
            {
                let explanation = format!("two answers for id {id} were not marked as replays");
                findings.add(Anomaly::ChangedOutcome, &[id], explanation);
            }
        }

        let mut hasher = DefaultHasher::new();
        outcome.hash(&mut hasher);
        let (digest, known_us) = (hasher.finish(), call.answered_us);
        let Some(decision) = &mut state.decision else {
            state.decision = Some(Decision { digest, fate: Fate::of(outcome), author, known_us });
            return true;
        };
        if decision.digest == digest {
            decision.known_us = decision.known_us.min(known_us);
        } else {
            findings.add(Anomaly::ChangedOutcome, &[id], format!("id {id} has two outcomes"));
        }
        false
    }

    pub(super) fn observe_no_outcome(&mut self, id: Number, call: &Call, findings: &mut Findings) {
        let state = self.0.entry(id).or_default();
        match (&call.request, &call.reply) {
            (_, Reply::Unknown(_)) => {}
            (Request::Outcome { .. }, Reply::Undecided) => {
                state.undecided_us = state.undecided_us.max(call.sent_us);
            }
            (_, Reply::Refused(code)) => {
                let explanation = format!("a well-formed request for id {id} was refused: {code}");
                findings.add(Anomaly::RefusedWithId, &[id], explanation);
            }
            _ => findings.add(Anomaly::Garbage, &[id], format!("id {id} got a senseless answer")),
        }
    }

    /// Gives each job that was sent under an id the fate that the id's outcome implies.
    pub(super) fn settle(&self, transactions: &mut Transactions, findings: &mut Findings) {
        for (&id, state) in &self.0 {
            let Some(decision) = &state.decision else {
                findings.add(Anomaly::NoFinalAnswer, &[id], format!("id {id} has no outcome"));
                continue;
            };
            if decision.known_us < state.undecided_us {
                let explanation = format!("id {id} had an outcome, and later had none");
                findings.add(Anomaly::ForgottenOutcome, &[id], explanation);
            }
            if let Some(author) = decision.author
                && transactions.get(&author).is_none_or(|job| job.id != Some(id))
            {
                let explanation = format!("id {id} has the outcome of job {author}, not its own");
                findings.add(Anomaly::MistakenIdentity, &[id, author], explanation);
            }
        }
        for (&number, transaction) in transactions {
            let decision = transaction.id.and_then(|id| self.0.get(&id)?.decision.as_ref());
            match decision {
                Some(decision) if decision.author == Some(number) => {
                    transaction.fate = decision.fate;
                    transaction.known_us = decision.known_us;
                }
                Some(_) => transaction.fate = Fate::NoEffects,
                None => {}
            }
        }
    }
}
