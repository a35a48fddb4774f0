//! Every step that can follow a state.
//!
//! A step is a method on [`World`] that returns `None` where it is not allowed.
//! Each looks only at what its own actor could know, with one shortcut: the
//! store's acknowledgements arrive at once. What they report stays true, so a
//! late one is the same as a worker that is slow to act on it.

use super::commit::Access;
use super::network::{Answer, Attempt, Message};
use super::state::{Lease, World};
use super::{Rule, Scenario};
use crate::record::{Key, PerKey, Tenure};
use crate::search::State;

#[derive(Clone, Copy)]
pub(crate) enum Step {
    Deliver(Message),

    BeginAttempt(Tenure, Key),
    HandOff(Tenure, Attempt),
    ReleaseEarly(Tenure, Attempt),
    Redirect(Tenure, Attempt),
    HandToNobody(Tenure, Key),
    Forget(Tenure, Key),

    Run(Tenure, PerKey<Access>),
    Trim(Tenure),

    ReadLease(Tenure, Attempt),
    DropReadLease(Tenure, Key),
    Revocation(Tenure, Key),
    ClearSharers(Tenure, Key),

    Seal(Tenure),
    WriteTailBack(Tenure, Key),
    Retire(Tenure, Key),
}

impl State for World {
    type Scenario = Scenario;
    type Step = Step;

    fn steps(&self, scenario: &Scenario) -> Vec<Step> {
        let mut steps: Vec<Step> = self.network.iter().map(Step::Deliver).collect();
        for tenure in (0..scenario.tenures).map(Tenure) {
            let keys = (0..scenario.keys).map(Key);
            steps.extend(keys.clone().map(|key| Step::BeginAttempt(tenure, key)));
            if self.leases[tenure].iter().all(Lease::is_untried) {
                // Tenures that have done nothing are all alike, so one stands for the rest.
                break;
            }
            steps.extend([Step::Trim(tenure), Step::Seal(tenure)]);
            steps.extend(self.transactions(tenure).map(|accesses| Step::Run(tenure, accesses)));
            for key in keys {
                steps.extend(STEPS_ON_A_KEY.map(|step| step(tenure, key)));
            }
            for message in self.network.iter() {
                if let Message::Ask(ask) = message
                    && ask.tenure != tenure
                {
                    steps.extend(STEPS_ON_A_REQUEST.map(|step| step(tenure, ask)));
                }
            }
        }
        steps
    }

    fn take(&mut self, step: Step) -> Option<()> {
        match step {
            Step::Deliver(message) => self.deliver(message),
            Step::BeginAttempt(tenure, key) => self.begin_attempt(tenure, key),
            Step::HandOff(holder, ask) => self.hand_off(holder, ask),
            Step::ReleaseEarly(holder, ask) => self.release_early(holder, ask),
            Step::Redirect(tenure, ask) => self.redirect(tenure, ask),
            Step::HandToNobody(holder, key) => self.hand_to_nobody(holder, key),
            Step::Forget(tenure, key) => self.forget(tenure, key),
            Step::Run(tenure, accesses) => self.run(tenure, accesses),
            Step::Trim(tenure) => self.trim(tenure),
            Step::ReadLease(holder, ask) => self.read_lease(holder, ask),
            Step::DropReadLease(sharer, key) => self.drop_read_lease(sharer, key),
            Step::Revocation(holder, key) => self.revocation(holder, key),
            Step::ClearSharers(holder, key) => self.clear_sharers(holder, key),
            Step::Seal(tenure) => self.seal(tenure),
            Step::WriteTailBack(tenure, key) => self.write_tail_back(tenure, key),
            Step::Retire(tenure, key) => self.retire(tenure, key),
        }?;
        self.discard_spent_answers();
        Some(())
    }

    fn violation(&self) -> Option<String> {
        self.ledger.violation.map(|violation| violation.to_string())
    }

    fn story(&mut self) -> &mut Option<Vec<String>> {
        &mut self.story
    }
}

impl World {
    pub(crate) fn new(scenario: &Scenario, without: Option<Rule>) -> Self {
        Self { left: scenario.budget, without, ..Self::default() }
    }

    pub(crate) fn follows(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub(crate) fn lacks(&self, rule: Rule) -> bool {
        self.without == Some(rule)
    }

    fn deliver(&mut self, message: Message) -> Option<()> {
        match message {
            // A worker has a choice of answers, so each is a step of its own.
            Message::Ask(_) => None,
            Message::Claim { attempt, known } => self.on_claim(attempt, known),
            Message::Answer(Answer::ReadLease, attempt, record) => {
                self.on_read_lease(attempt, record)
            }
            Message::Answer(answer, attempt, record) => self.on_answer(answer, attempt, record),
            Message::Append { from, sequence, images } => self.on_append(from, sequence, images),
            Message::WriteBack { from, key, record } => self.on_write_back(from, key, record),
            Message::Revocation(revocation) => self.on_revocation(revocation),
            Message::Released(revocation) => self.on_released(revocation),
        }
    }

    /// An attempt that has ended never resumes, so answers to it would be ignored
    /// for ever. Keeping them would only multiply the states.
    fn discard_spent_answers(&mut self) {
        let mut network = std::mem::take(&mut self.network);
        network.remove_if(|message| match message {
            Message::Answer(answer, attempt, _) => {
                self.follows(answer.attempt_rule()) && !self.is_in_progress(attempt)
            }
            _ => false,
        });
        self.network = network;
    }
}

const STEPS_ON_A_KEY: [fn(Tenure, Key) -> Step; 7] = [
    Step::HandToNobody,
    Step::Forget,
    Step::DropReadLease,
    Step::Revocation,
    Step::ClearSharers,
    Step::WriteTailBack,
    Step::Retire,
];

const STEPS_ON_A_REQUEST: [fn(Tenure, Attempt) -> Step; 4] =
    [Step::HandOff, Step::ReleaseEarly, Step::Redirect, Step::ReadLease];
