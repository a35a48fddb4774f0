//! A run while a [trial](leaseflow_protocol::trial) is open.
//!
//! A run in the trial's share takes up to three steps, each in a fresh transaction on the same cells.
//!
//! 1. The new code runs. Unless it failed or is only being compared, that is the run.
//! 2. The current code is *rehearsed*: it runs to no effect, and the two are compared.
//! 3. The current code runs for real, just as it does with no trial.
//!
//! So nothing that is dropped can leave an outcome or a dead letter. The first two steps miss keys
//! as any run does, but a trial that cannot get its keys is skipped, and holds no request up.
//!
//! A request is counted once, by the run that decides it. Only a failure counts at once, since it may
//! have to stop the trial.

use std::mem;
use std::sync::Arc;

use leaseflow_protocol::expiry::StoreTime;
use leaseflow_protocol::failure::{Failure, Fault};
use leaseflow_protocol::id::unquoted;
use leaseflow_protocol::membership::{DeploymentId, View};
use leaseflow_protocol::request::{Answer, Code, Outcome, Problem};
use leaseflow_protocol::trial::{Difference, Effects, Finding, Trial};
use leaseflow_protocol::workflow::{self, Ending, Invocation, Proof, Runner, Stop};
use leaseflow_protocol::{Key, Tenure};

use super::perform::perform;
use super::run::{Run, RunEnd};
use crate::command::Command;
use crate::ids::Set;
use crate::layers::counters::Counters;
use crate::submission::Submission;
use crate::transaction::{Transaction, Want};

/// A job whose trial has gone back for keys this often, and needed no more than before, is left to the current code.
const MISSES_MAX: u8 = 8;

/// What a job keeps between its runs.
#[derive(Clone, Debug)]
pub(crate) struct Tried {
    trial: DeploymentId,
    /// The most keys that a run has wanted.
    keys: usize,
    /// Those that wanted no more than an earlier one.
    misses: u8,
    /// `None` until the job is left to the current code.
    verdict: Option<Verdict>,
}

#[derive(Clone, Debug)]
enum Verdict {
    /// It is not in the share, or this worker does not try the code.
    Untried,
    Skipped,
    /// That has been counted.
    Failed,
    /// How the new code ended, unless it refused the arguments as the current code did.
    Compared(Option<Outcome>, Option<Difference>),
}

/// One run's progress through the steps.
pub(super) struct Trying<'a> {
    trial: &'a Trial,
    step: Step,
    tried: Tried,
    /// What the new code touched, if the rehearsal has just missed.
    wants: Vec<Want>,
    /// Another copy of the request may be run by new code that takes its arguments.
    may_be_accepted: bool,
    /// The current code refuses the arguments, which only an abort by the new code can settle.
    is_refused_anyway: bool,
}

enum Step {
    New,
    /// The new code has done this.
    Rehearsal(Box<Attempt>, Vec<Want>),
    Current(Verdict),
}

/// A run of either version that missed nothing.
struct Attempt {
    answer: Answer,
    fault: Option<Fault>,
    effects: Effects,
    is_partial: bool,
}

/// One version's runner. It has no backtrace, so the engine records no failure of its runs.
struct Recording<'a> {
    runner: &'a mut dyn Runner,
    current: Option<DeploymentId>,
    /// `None` until the workflow has run.
    effects: Option<Effects>,
    is_partial: bool,
}

impl<'a> Trying<'a> {
    /// `None` if the trial has nothing to do with this run, and need not even count it.
    pub(super) fn of(trial: &'a Trial, run: &Run, runner: &mut dyn Runner) -> Option<Box<Self>> {
        let Submission { command, priority, tried, .. } = &*run.submission;
        let (workflow, _) = command.call()?;
        let is_in_share = match command.id() {
            Some(id) => trial.takes(unquoted(id).as_bytes()),
            None => trial.takes(&priority.seed.to_le_bytes()),
        };
        if trial.compare && !is_in_share
            || command.is_watch()
            || matches!(command, Command::DryRun(..))
        {
            return None;
        }
        let is_loaded = runner.trial(trial.deployment).is_some();
        if is_loaded && !runner.can_try(workflow) {
            return None;
        }
        let mut tried = match tried.as_deref().filter(|it| it.trial == trial.deployment) {
            Some(tried) => tried.clone(),
            None => Tried { trial: trial.deployment, keys: 0, misses: 0, verdict: None },
        };
        let step = match tried.verdict.take() {
            Some(verdict) => Step::Current(verdict),
            None if !is_in_share || !is_loaded => Step::Current(Verdict::Untried),
            None if tried.misses >= MISSES_MAX => Step::Current(Verdict::Skipped),
            None => Step::New,
        };
        let may_be_accepted = is_in_share && !trial.compare && command.id().is_some();
        Some(Box::new(Self {
            trial,
            step,
            tried,
            wants: Vec::new(),
            may_be_accepted,
            is_refused_anyway: false,
        }))
    }

    /// Takes one step. `None` if `transaction` is to be dropped, and the next step taken.
    pub(super) fn perform(
        &mut self,
        run: &mut Run,
        setting: (Tenure, &View),
        counters: &Counters<'_>,
        transaction: &mut Transaction<'_>,
        runner: &mut dyn Runner,
    ) -> Option<Result<Answer, Stop>> {
        let (submission, current) = (&*run.submission, runner.deployment());
        self.wants.clear();
        if let Step::Current(_) = self.step {
            let answer = perform(submission, setting, counters, transaction, runner);
            return Some(answer.map(|answer| self.qualify(answer)));
        }
        // After a miss both start again, since they must see the same values.
        let step = mem::replace(&mut self.step, Step::New);
        let version = match step {
            Step::New => runner.trial(self.trial.deployment),
            _ => Some(&mut *runner as _),
        };
        let Some(version) = version else { return self.leave(Verdict::Skipped) };
        let mut recording =
            Recording { runner: version, current, effects: None, is_partial: false };
        let answer = perform(submission, setting, counters, transaction, &mut recording);
        let Recording { effects: Some(effects), is_partial, .. } = recording else {
            // Its id is decided or has yet to be read, whichever code is asked.
            return Some(answer);
        };
        let fault = transaction.fault;
        run.has_passed_a_limit |= fault == Some(Fault::Limit);
        let attempt = match answer {
            Ok(answer) if !transaction.has_missed() => {
                Attempt { answer, fault, effects, is_partial }
            }
            missed => {
                if let Step::Rehearsal(_, wants) = step {
                    self.wants = wants;
                }
                let is_in_reach = |want: &Want| transaction.can_reach(&want.key);
                let goes_on = transaction.wants().iter().all(is_in_reach);
                return if goes_on { Some(missed) } else { self.leave(Verdict::Skipped) };
            }
        };
        match step {
            Step::Rehearsal(new, _) => self.conclude(submission, attempt, *new, runner),
            _ => self.judge(submission, attempt, transaction, runner),
        }
    }

    /// Decides what follows a run of the new code.
    fn judge(
        &mut self,
        submission: &Submission,
        new: Attempt,
        transaction: &Transaction<'_>,
        runner: &mut dyn Runner,
    ) -> Option<Result<Answer, Stop>> {
        let stands = self.is_refused_anyway && new.fault == Some(Fault::Arguments);
        let has_failed = new.failure().is_some() && !stands;
        if new.fault == Some(Fault::Limit) {
            // It is slow, so it must not be made again because a rehearsal has missed.
            self.fail(submission, &new, runner);
        } else if has_failed || self.trial.compare && outcome_in(&new.answer).is_some() {
            self.step = Step::Rehearsal(Box::new(new), transaction.wants());
        } else if outcome_in(&new.answer).is_some()
            // A timer for a workflow that only the new code has would wait for ever after a stop.
            && new.effects.scheduled.iter().all(|workflow| runner.can_try(workflow))
        {
            return Some(Ok(new.answer));
        } else {
            return self.leave(Verdict::Skipped);
        }
        None
    }

    fn conclude(
        &mut self,
        submission: &Submission,
        old: Attempt,
        new: Attempt,
        runner: &mut dyn Runner,
    ) -> Option<Result<Answer, Stop>> {
        self.may_be_accepted &= !matches!(new.answer, Answer::Refused(_));
        let [old_failure, new_failure] = [&old, &new].map(Attempt::failure);
        let [old_outcome, new_outcome] = [&old.answer, &new.answer].map(outcome_in);
        match new_failure {
            _ if self.may_be_accepted
                && new.fault == Some(Fault::Arguments)
                && refusal_in(&old.answer).is_some() =>
            {
                self.is_refused_anyway = true;
                None
            }
            // Otherwise one client's bad arguments would stop any trial.
            Some((code, _)) if old_failure.is_some_and(|old| old.0 == code) => self.leave(
                Verdict::Compared(new_outcome.filter(|_| self.trial.compare).cloned(), None),
            ),
            Some(_) => {
                self.fail(submission, &new, runner);
                None
            }
            None if old_outcome.or(old_failure.and(new_outcome)).is_none() => {
                self.leave(Verdict::Skipped)
            }
            None => {
                let items =
                    Effects::compare((old.effects, old_outcome), (new.effects, new_outcome));
                let difference = (!items.is_empty()).then(|| {
                    let (workflow, id) = names_of(submission);
                    let (unix_ms, is_partial) =
                        (submission.now_ms(), old.is_partial | new.is_partial);
                    Difference { unix_ms, id, workflow, items, is_partial }
                });
                self.leave(Verdict::Compared(new_outcome.cloned(), difference))
            }
        }
    }

    fn fail(&mut self, submission: &Submission, new: &Attempt, runner: &mut dyn Runner) {
        let (code, message) = new.failure().expect("the new code has failed");
        let (deployment, (workflow, id)) = (self.trial.deployment, names_of(submission));
        let backtrace = new.fault.and(runner.trial(deployment)).and_then(|it| it.backtrace());
        let failure = Failure {
            unix_ms: submission.now_ms(),
            id,
            workflow,
            deployment,
            code: code.to_owned(),
            message: message.to_owned(),
            stack: backtrace.map(|(_, stack)| stack).unwrap_or_default(),
            traceparent: submission.command.traceparent().map(String::from),
            arguments: None,
            trial: true,
        };
        self.step = Step::Current(Verdict::Failed);
        self.tell(submission, Finding::Failed(Box::new(failure)), runner);
    }

    /// Leaves the job to the current code.
    fn leave<T>(&mut self, verdict: Verdict) -> Option<T> {
        self.step = Step::Current(verdict);
        None
    }

    fn tell(&self, submission: &Submission, finding: Finding<'_>, runner: &mut dyn Runner) {
        let (workflow, _) = submission.command.call().expect("only a workflow is tried");
        runner.tell_trial(self.trial.deployment, workflow, finding);
    }

    /// A refusal promises that the request never takes effect.
    fn qualify(&self, answer: Answer) -> Answer {
        match answer {
            Answer::Refused(Problem { code: Code::InvalidArguments | Code::TooLarge, message })
                if self.may_be_accepted =>
            {
                let message = format!("{message}; but a trial's code may take them, so ask again");
                Answer::Unknown(Problem::new(Code::Unavailable, message))
            }
            answer => answer,
        }
    }

    /// The trial's number, if the last answer was the new code's.
    pub(super) fn author(&self) -> Option<DeploymentId> {
        matches!(self.step, Step::New).then_some(self.trial.deployment)
    }

    /// Adds what the new code needs to what a rehearsal has missed.
    pub(super) fn add_wants(&mut self, wants: &mut Vec<Want>) {
        let written: Set<Key> =
            self.wants.iter().filter(|it| it.exclusive).map(|it| it.key.clone()).collect();
        wants.iter_mut().for_each(|want| want.exclusive |= written.contains(&want.key));
        let known: Set<Key> = wants.iter().map(|want| want.key.clone()).collect();
        wants.extend(self.wants.drain(..).filter(|want| !known.contains(&want.key)));
    }

    /// Counts a run that has ended. Otherwise notes how far it got, so that no step is repeated.
    pub(super) fn end(mut self, run: &mut Run, runner: &mut dyn Runner) {
        let verdict = match mem::replace(&mut self.step, Step::New) {
            Step::Current(verdict) => Some(verdict),
            Step::New | Step::Rehearsal(..) => None,
        };
        match &run.end {
            RunEnd::Answered(answer) => {
                return self.count(&run.submission, answer, verdict, runner);
            }
            RunEnd::Missed(wants) if wants.len() > self.tried.keys => self.tried.keys = wants.len(),
            _ => self.tried.misses = self.tried.misses.saturating_add(1),
        }
        Arc::make_mut(&mut run.submission).tried = Some(Arc::new(Tried { verdict, ..self.tried }));
    }

    /// `verdict` is `None` if the answer is the new code's.
    fn count(
        &self,
        submission: &Submission,
        answer: &Answer,
        verdict: Option<Verdict>,
        runner: &mut dyn Runner,
    ) {
        let (outcome, mut tell) =
            (outcome_in(answer), |finding| self.tell(submission, finding, runner));
        let Some(verdict) = verdict else {
            return outcome
                .filter(|_| !self.trial.compare)
                .map(Finding::New)
                .into_iter()
                .for_each(tell);
        };
        // Another copy has decided its id, or may yet.
        if outcome.is_none() && refusal_in(answer).is_none() {
            return;
        }
        match &verdict {
            Verdict::Untried if self.trial.compare => return,
            Verdict::Untried | Verdict::Failed => {}
            Verdict::Skipped => tell(Finding::Skipped),
            Verdict::Compared(new, difference) => {
                let difference = difference.clone().map(Finding::Differed);
                difference.into_iter().chain(new.as_ref().map(Finding::New)).for_each(&mut tell);
            }
        }
        outcome.map(Finding::Old).into_iter().for_each(tell);
    }
}

impl Attempt {
    /// Its code and its message.
    fn failure(&self) -> Option<(&str, &str)> {
        match outcome_in(&self.answer) {
            Some(Outcome::Aborted { message, .. }) => Some((self.fault?.code(), message)),
            _ => refusal_in(&self.answer),
        }
    }
}

fn names_of(submission: &Submission) -> (String, Option<String>) {
    let (workflow, _) = submission.command.call().expect("only a workflow is tried");
    (workflow.to_owned(), submission.command.id().map(str::to_owned))
}

fn outcome_in(answer: &Answer) -> Option<&Outcome> {
    if let Answer::Decided { outcome, replayed: false } = answer { Some(outcome) } else { None }
}

/// The code and the message with which the arguments were refused.
fn refusal_in(answer: &Answer) -> Option<(&str, &str)> {
    match answer {
        Answer::Refused(Problem { code: Code::InvalidArguments, message }) => {
            Some((Fault::Arguments.code(), message))
        }
        Answer::Refused(Problem { code: Code::TooLarge, message }) => Some(("too_large", message)),
        _ => None,
    }
}

impl Runner for Recording<'_> {
    fn keys(&mut self, invocation: Invocation<'_>) -> Vec<Key> {
        self.runner.keys(invocation)
    }

    fn run(&mut self, call: Invocation<'_>, transaction: &mut dyn workflow::Transaction) -> Ending {
        let effects = self.effects.insert(Effects::default());
        let ending = self.runner.run(call, &mut effects.of(transaction));
        self.is_partial = transaction.proof() == Proof::Needed;
        ending
    }

    fn is_query(&self, workflow: &str) -> bool {
        self.runner.is_query(workflow)
    }

    fn deployment(&self) -> Option<DeploymentId> {
        self.current
    }

    fn store_time(&self) -> StoreTime {
        self.runner.store_time()
    }
}
