//! An id has one outcome, for good, and it is the right job's.
//!
//! Calls may come in any order. Whether the effects match the outcome is for other rules to see.

use std::collections::BTreeMap;
use std::fmt::Display;

use crate::anomaly::{Anomaly, Findings};
use crate::job::{Moment, Number};

/// The name of an id.
pub trait Id: Copy + Ord + Display {
    /// The job whose calls show what became of it, if ids are named after jobs.
    fn job(self) -> Option<Number>;
}

impl Id for Number {
    fn job(self) -> Option<Number> {
        Some(self)
    }
}

impl Id for &str {
    fn job(self) -> Option<Number> {
        None
    }
}

/// What a client asks about an id. Whatever decides the id is the author of its outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ask {
    /// That this job be run under it.
    Run(Number),
    /// That nothing be, unless something has been.
    Cancel,
    /// For its outcome.
    Lookup,
}

/// How an outcome is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Telling {
    /// As decided by this very call.
    Original,
    /// As decided before.
    Replay,
    /// As that of another job, which used the id first.
    Reused,
}

/// An answer that gives no outcome.
#[derive(Clone, Copy, Debug)]
pub enum Silence<'a> {
    /// None came, or it says that the outcome is not known.
    Unknown,
    /// The id has none yet, says a lookup that was sent at this time.
    Undecided(Moment),
    /// The request will have no effects, for this reason.
    Refused(&'a str),
    /// The API allows no such answer.
    Senseless,
}

/// How an id ended. `O` is the outcome, or anything that tells two apart.
#[derive(Clone, Copy, Debug)]
pub struct Decision<O> {
    /// What clients were told.
    pub outcome: O,
    /// What decided it, if the outcome shows that.
    pub author: Option<Ask>,
    /// When a client heard of it. Of several, the first counts.
    pub known: Moment,
}

/// All that has been said of each id.
pub struct Ids<I, O>(BTreeMap<I, State<O>>);

struct State<O> {
    decision: Option<Decision<O>>,
    /// When the last lookup that found no outcome was sent.
    undecided: Moment,
    has_original: bool,
}

impl<I, O> Default for Ids<I, O> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<I: Id, O: PartialEq> Ids<I, O> {
    /// Returns whether this is the first that is heard of the id's outcome.
    pub fn observe_outcome(
        &mut self,
        id: I,
        (ask, telling): (Ask, Telling),
        told: Decision<O>,
        findings: &mut Findings,
    ) -> bool {
        let state = self.state(id);
        if told.author.is_some_and(|author| !telling.suits(ask, author)) {
            let what = format!("was decided by {:?}, but {ask:?} got {telling:?}", told.author);
            object(findings, Anomaly::MistakenIdentity, id, &what);
        }
        if telling == Telling::Original && std::mem::replace(&mut state.has_original, true) {
            object(findings, Anomaly::ChangedOutcome, id, "has two answers that are not replays");
        }
        let Some(decision) = &mut state.decision else {
            state.decision = Some(told);
            return true;
        };
        if decision.outcome == told.outcome {
            decision.known = decision.known.min(told.known);
        } else {
            object(findings, Anomaly::ChangedOutcome, id, "has two outcomes");
        }
        false
    }

    /// From now on, the id must get an outcome.
    pub fn observe_silence(&mut self, id: I, silence: Silence<'_>, findings: &mut Findings) {
        let state = self.state(id);
        match silence {
            Silence::Unknown => {}
            Silence::Undecided(sent) => state.undecided = state.undecided.max(sent),
            Silence::Refused(reason) => {
                let what = format!("was refused, though another copy may commit: {reason}");
                object(findings, Anomaly::RefusedWithId, id, &what);
            }
            Silence::Senseless => object(findings, Anomaly::Garbage, id, "got a senseless answer"),
        }
    }

    /// Once every call has been observed. `id_of` gives the id that a job was sent under.
    pub fn check(&self, id_of: impl Fn(Number) -> Option<I>, findings: &mut Findings) {
        for (&id, state) in &self.0 {
            let Some(decision) = &state.decision else {
                object(findings, Anomaly::NoFinalAnswer, id, "has no outcome");
                continue;
            };
            if decision.known < state.undecided {
                object(findings, Anomaly::ForgottenOutcome, id, "had an outcome, and later none");
            }
            if let Some(Ask::Run(author)) = decision.author
                && id_of(author) != Some(id)
            {
                let jobs: Vec<_> = id.job().into_iter().chain([author]).collect();
                let explanation = format!("id {id} has the outcome of job {author}, not its own");
                findings.add(Anomaly::MistakenIdentity, &jobs, explanation);
            }
        }
    }

    /// How the id ended, if anyone has heard.
    pub fn decision(&self, id: I) -> Option<&Decision<O>> {
        self.0.get(&id)?.decision.as_ref()
    }

    fn state(&mut self, id: I) -> &mut State<O> {
        self.0.entry(id).or_insert(State { decision: None, undecided: 0, has_original: false })
    }
}

impl Telling {
    fn suits(self, ask: Ask, author: Ask) -> bool {
        let is_reuse = matches!((ask, author), (Ask::Run(job), Ask::Run(first)) if job != first);
        match self {
            Self::Original => ask == author,
            Self::Replay => !is_reuse,
            Self::Reused => is_reuse,
        }
    }
}

fn object(findings: &mut Findings, anomaly: Anomaly, id: impl Id, what: &str) {
    findings.add(anomaly, id.job().as_slice(), format!("id {id} {what}"));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_author_gets_the_original_and_only_another_job_hears_of_reuse() {
        use Telling::{Original, Replay, Reused};
        let allowed = |ask, author| {
            let tellings = [Original, Replay, Reused].into_iter();
            Vec::from_iter(tellings.filter(|telling| {
                let told = Decision { outcome: (), author: Some(author), known: 1 };
                let mut findings = Findings::default();
                Ids::default().observe_outcome("id", (ask, *telling), told, &mut findings);
                findings.0.is_empty()
            }))
        };
        assert_eq!(allowed(Ask::Run(1), Ask::Run(1)), [Original, Replay]);
        assert_eq!(allowed(Ask::Run(2), Ask::Run(1)), [Reused]);
        assert_eq!(allowed(Ask::Run(1), Ask::Cancel), [Replay]);
        assert_eq!(allowed(Ask::Cancel, Ask::Cancel), [Original, Replay]);
        assert_eq!(allowed(Ask::Cancel, Ask::Run(1)), [Replay]);
        assert_eq!(allowed(Ask::Lookup, Ask::Run(1)), [Replay]);
    }
}
