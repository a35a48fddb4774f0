//! What it means for a state to be right, and every step that can follow it.
//!
//! The network keeps every message for ever, and may deliver any at any step. Claims and requests
//! are not stored in it: any attempt ever begun may be answered, by any leader or holder.

use super::state::{Attempt, Grant, Leader, LeaderId, Message, Proposal, Worker, World};
use super::worker::Change;
use super::{Rule, Scenario};
use crate::record::{Record, Tenure, Value};
use crate::search::State;

#[derive(Clone, Copy)]
pub(super) enum Step {
    Deliver(Message),

    Claim { at: LeaderId, attempt: Attempt, lead: Option<Record> },
    ReadRow,
    Propose(Proposal),

    Register(Tenure),
    AnswerFromLog(Tenure),
    ApplyConclusion(Tenure),
    ApplyProposal(LeaderId),
    Checkpoint,
    Compact,
    Elect { inherits_proposal: bool, has_compacted: bool },
    CatchUp(LeaderId),
    Split,
    Move { raises_floor: bool },
    ForgetIds,

    Hear(Tenure, u8),
    Conclude(Tenure),
    StopKeeping(Tenure, Grant),

    BeginAttempt(Tenure),
    Journal(Tenure, Change),
    ReleaseEarly(Tenure),
    Commit(Tenure),
    Seal(Tenure),
    Retire(Tenure),
}

impl State for World {
    type Scenario = Scenario;
    type Step = Step;

    fn steps(&self, scenario: &Scenario) -> Vec<Step> {
        let mut steps = Vec::with_capacity(64);
        steps.extend(self.network.iter().map(Step::Deliver));
        self.steps_of_group(&mut steps);
        for tenure in (0..scenario.tenures).map(Tenure) {
            steps.push(Step::BeginAttempt(tenure));
            if self.workers[tenure].attempts == 0 {
                // Tenures that have done nothing are all alike, so one stands for the rest.
                break;
            }
            self.steps_of_tenure(tenure, &mut steps);
        }
        steps
    }

    fn take(&mut self, step: Step) -> Option<()> {
        match step {
            Step::Deliver(Message::AfterImage(image)) => self.on_write_back(image),
            Step::Deliver(Message::SoftGrant(attempt, grant)) => self.on_soft_grant(attempt, grant),
            Step::Deliver(Message::DurableGrant(attempt, record)) => self.adopt(attempt, record),
            Step::Deliver(Message::ReadLease(attempt, record)) => {
                self.on_read_lease(attempt, record)
            }
            Step::Deliver(Message::Resend(record)) => self.on_resend(record),
            Step::Claim { at, attempt, lead } => self.claim(at, attempt, lead),
            Step::ReadRow => self.read_row(),
            Step::Propose(proposal) => self.propose(proposal),
            Step::Register(tenure) => self.register(tenure),
            Step::AnswerFromLog(tenure) => self.answer_from_log(tenure),
            Step::ApplyConclusion(tenure) => self.apply_conclusion(tenure),
            Step::ApplyProposal(by) => self.apply_proposal_of(by),
            Step::Checkpoint => self.checkpoint(),
            Step::Compact => self.compact(),
            Step::Elect { inherits_proposal, has_compacted } => {
                self.elect(inherits_proposal, has_compacted)
            }
            Step::CatchUp(deposed) => self.catch_up(deposed),
            Step::Split => self.split(),
            Step::Move { raises_floor } => self.move_key(raises_floor),
            Step::ForgetIds => self.forget_ids(),
            Step::Hear(tenure, epoch) => self.hear(tenure, epoch),
            Step::Conclude(tenure) => self.conclude(tenure),
            Step::StopKeeping(tenure, grant) => self.stop_keeping(tenure, grant),
            Step::BeginAttempt(tenure) => self.begin_attempt(tenure),
            Step::Journal(tenure, change) => self.journal(tenure, change),
            Step::ReleaseEarly(tenure) => self.release_early(tenure),
            Step::Commit(tenure) => self.commit(tenure),
            Step::Seal(tenure) => self.seal(tenure),
            Step::Retire(tenure) => self.retire(tenure),
        }?;
        self.tidy();
        Some(())
    }

    /// A tenure that is not sealed could commit next, so what it has is judged at once.
    fn violation(&self) -> Option<String> {
        let stale = |value: Value, whose: &str| {
            let meaning = |value| if value <= self.forgotten { Value(None) } else { value };
            (meaning(value) != meaning(self.truth))
                .then(|| format!("{whose} has {value}, but the last commit left {}.", self.truth))
        };
        let unsealed = || self.workers.iter().filter(|worker| !worker.is_sealed);
        let mut holders = unsealed().filter(|worker| worker.can_write());
        let holder = holders.next();
        if holders.next().is_some() {
            return Some("two holders can commit.".into());
        }
        let mut sharers = unsealed().filter(|worker| worker.is_sharer && !worker.can_write());
        let is_written_back = self.workers.iter().all(|worker| worker.unwritten.is_none());
        let stored = self.leader().group.table.row().unwrap_or_default();
        (holder.and_then(|holder| stale(holder.base, "a holder that can commit")))
            .or_else(|| sharers.find_map(|sharer| stale(sharer.record.value, "a sharer")))
            .or_else(|| is_written_back.then(|| stale(stored.value, "the record"))?)
    }

    fn story(&mut self) -> &mut Option<Vec<String>> {
        &mut self.story
    }
}

impl World {
    pub(super) fn new(scenario: &Scenario, without: Option<Rule>) -> Self {
        Self { leaders: vec![Leader::first()], left: *scenario, without, ..Self::default() }
    }

    pub(super) fn follows(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub(super) fn lacks(&self, rule: Rule) -> bool {
        self.without == Some(rule)
    }

    pub(super) fn latest(&self) -> LeaderId {
        LeaderId(self.leaders.len() as u8 - 1)
    }

    pub(super) fn leader(&self) -> &Leader {
        &self.leaders[self.latest()]
    }

    pub(super) fn leader_mut(&mut self) -> &mut Leader {
        self.leaders.last_mut().expect("there is a first leader")
    }

    fn steps_of_group(&self, steps: &mut Vec<Step>) {
        steps.extend([Step::ReadRow, Step::Checkpoint, Step::Compact, Step::ForgetIds]);
        let persisted = self.leader().grants.iter().map(|grant| Proposal::Persist(grant.record));
        steps.extend(persisted.map(Step::Propose));
        if self.left.floors > 0 {
            // Other keys are deleted too, so the low-water mark may be wanted anywhere.
            let floors = self.leader().mark + 1..=self.token_max + 2;
            steps.extend(floors.map(Proposal::RaiseFloor).map(Step::Propose));
        }
        for leader in (0..=self.latest().0).map(LeaderId) {
            steps.extend([Step::ApplyProposal(leader), Step::CatchUp(leader)]);
        }
        for choice in [false, true] {
            if self.left.elections > 0 {
                let elect =
                    |has_compacted| Step::Elect { inherits_proposal: choice, has_compacted };
                steps.extend([true, false].map(elect));
            }
            steps.push(Step::Move { raises_floor: choice });
        }
        steps.push(Step::Split);
    }

    fn steps_of_tenure(&self, tenure: Tenure, steps: &mut Vec<Step>) {
        steps.extend(STEPS_OF_A_TENURE.map(|step| step(tenure)));
        steps.push(Step::Propose(Proposal::Dismiss(tenure)));
        let (client, attempts) = (&self.clients[tenure], self.workers[tenure].attempts);
        let unheard = client.heard.max(1) + 1..=self.leader().group.epoch;
        steps.extend(unheard.map(|epoch| Step::Hear(tenure, epoch)));
        steps.extend(client.kept.iter().map(|grant| Step::StopKeeping(tenure, grant)));
        steps.extend(self.changes(tenure).map(|change| Step::Journal(tenure, change)));
        for at in (0..=self.latest().0).map(LeaderId) {
            // All attempts that have ended are alike.
            for number in attempts.max(2) - 1..=attempts {
                let claim = |lead| Step::Claim { at, attempt: Attempt { tenure, number }, lead };
                steps.push(claim(None));
                steps.extend(self.network.iter().filter_map(|message| match message {
                    Message::AfterImage(lead) => Some(claim(Some(lead))),
                    _ => None,
                }));
            }
        }
    }

    /// Drops what can no longer have any effect, and would only multiply the states.
    fn tidy(&mut self) {
        self.workers.iter_mut().for_each(Worker::forget_what_it_may);
        let ignores_earlier = self.follows(Rule::EarlierEpochIsIgnored);
        self.network.remove_if(|message| match message {
            Message::DurableGrant(attempt, _) | Message::ReadLease(attempt, _) => {
                !self.workers[attempt.tenure].awaits(attempt)
            }
            Message::SoftGrant(attempt, grant) => {
                ignores_earlier && grant.epoch < self.clients[attempt.tenure].heard
            }
            Message::AfterImage(_) | Message::Resend(_) => false,
        });
    }
}

const STEPS_OF_A_TENURE: [fn(Tenure) -> Step; 8] = [
    Step::Register,
    Step::AnswerFromLog,
    Step::ApplyConclusion,
    Step::Conclude,
    Step::ReleaseEarly,
    Step::Commit,
    Step::Seal,
    Step::Retire,
];
