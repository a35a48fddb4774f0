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

use std::mem;
use std::sync::Arc;

use leaseflow_protocol::expiry::StoreTime;
use leaseflow_protocol::failure::{FAILURE_CODES, Failure};
use leaseflow_protocol::id::unquoted;
use leaseflow_protocol::membership::{DeploymentId, View};
use leaseflow_protocol::request::{Answer, Code, Outcome, Problem};
use leaseflow_protocol::trial::{Difference, Effects, Finding, Trial};
use leaseflow_protocol::workflow::{self, Ending, Invocation, Proof, Runner, Stop};
use leaseflow_protocol::{Key, Tenure};

use super::perform::{passed_a_limit, perform};
use super::run::{Run, RunEnd};
use crate::command::Command;
use crate::ids::Set;
use crate::layers::counters::Counters;
use crate::submission::Submission;
use crate::transaction::{Transaction, Want};

/// A job whose trial has gone back for keys this often is left to the current code.
const MISSES_MAX: u8 = 8;

/// One run's progress through the steps.
pub(super) struct Trying<'a> {
    trial: &'a Trial,
    step: Step,
    /// What the new code touched, if the rehearsal has just missed.
    wants: Vec<Want>,
    /// Another copy of the request may be run by new code that takes its arguments.
    may_be_accepted: bool,
}

enum Step {
    New,
    /// The new code has done this.
    Rehearsal(Box<Attempt>, Vec<Want>),
    Current,
}

/// A run of either version that missed nothing.
struct Attempt {
    answer: Answer,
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
        let Submission { command, priority, trial_misses, .. } = &*run.submission;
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
        let is_tried = is_in_share && is_loaded && *trial_misses < MISSES_MAX;
        let step = if is_tried { Step::New } else { Step::Current };
        let may_be_accepted = is_in_share && !trial.compare && command.id().is_some();
        Some(Box::new(Self { trial, step, wants: Vec::new(), may_be_accepted }))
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
        if let Step::Current = self.step {
            let answer = perform(submission, setting, counters, transaction, runner);
            return Some(answer.map(|answer| self.qualify(answer)));
        }
        // After a miss both start again, since they must see the same values.
        let step = mem::replace(&mut self.step, Step::New);
        let version = match step {
            Step::New => runner.trial(self.trial.deployment),
            _ => Some(&mut *runner as _),
        };
        let Some(version) = version else { return self.skip(submission, runner) };
        let mut recording =
            Recording { runner: version, current, effects: None, is_partial: false };
        let answer = perform(submission, setting, counters, transaction, &mut recording);
        let Recording { effects: Some(effects), is_partial, .. } = recording else {
            // Its id is decided or has yet to be read, whichever code is asked.
            return Some(answer);
        };
        run.has_passed_a_limit |= answer.as_ref().is_ok_and(passed_a_limit);
        let attempt = match answer {
            Ok(answer) if !transaction.has_missed() => Attempt { answer, effects, is_partial },
            missed => {
                if let Step::Rehearsal(_, wants) = step {
                    self.wants = wants;
                }
                let is_in_reach = |want: &Want| transaction.can_reach(&want.key);
                let goes_on = submission.trial_misses + 1 < MISSES_MAX
                    && transaction.wants().iter().all(is_in_reach);
                return if goes_on { Some(missed) } else { self.skip(submission, runner) };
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
        let has_failed = failure_in(&new.answer).is_some();
        if passed_a_limit(&new.answer) {
            // It is slow, so it must not be made again because a rehearsal has missed.
            self.fail(submission, &new.answer, runner);
        } else if has_failed || self.trial.compare && outcome_in(&new.answer).is_some() {
            self.step = Step::Rehearsal(Box::new(new), transaction.wants());
        } else if outcome_in(&new.answer).is_some()
            // A timer for a workflow that only the new code has would wait for ever after a stop.
            && new.effects.scheduled.iter().all(|workflow| runner.can_try(workflow))
        {
            return Some(Ok(new.answer));
        } else {
            return self.skip(submission, runner);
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
        self.step = Step::Current;
        self.may_be_accepted &= !matches!(new.answer, Answer::Refused(_));
        let [old_failure, new_failure] = [&old.answer, &new.answer].map(failure_in);
        let [old_outcome, new_outcome] = [&old.answer, &new.answer].map(outcome_in);
        match new_failure {
            // Otherwise one client's bad arguments would stop any trial.
            Some((code, _)) if old_failure.is_some_and(|old| old.0 == code) => return None,
            Some(_) => self.fail(submission, &new.answer, runner),
            None if old_outcome.or(old_failure.and(new_outcome)).is_none() => {
                return self.skip(submission, runner);
            }
            None => {
                let items =
                    Effects::compare((old.effects, old_outcome), (new.effects, new_outcome));
                if !items.is_empty() {
                    let (workflow, id) = names_of(submission);
                    let (unix_ms, is_partial) =
                        (submission.now_ms(), old.is_partial | new.is_partial);
                    let difference = Difference { unix_ms, id, workflow, items, is_partial };
                    self.tell(submission, Finding::Differed(difference), runner);
                }
                new_outcome.inspect(|it| self.tell(submission, Finding::New(it), runner));
            }
        }
        let compared = old_outcome.filter(|_| self.trial.compare);
        compared.inspect(|it| self.tell(submission, Finding::Old(it), runner));
        None
    }

    fn fail(&mut self, submission: &Submission, answer: &Answer, runner: &mut dyn Runner) {
        let (code, message) = failure_in(answer).expect("the new code has failed");
        let (deployment, (workflow, id)) = (self.trial.deployment, names_of(submission));
        let backtrace =
            outcome_in(answer).and(runner.trial(deployment)).and_then(|it| it.backtrace());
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
        self.step = Step::Current;
        self.tell(submission, Finding::Failed(Box::new(failure)), runner);
    }

    fn skip<T>(&mut self, submission: &Submission, runner: &mut dyn Runner) -> Option<T> {
        self.step = Step::Current;
        self.tell(submission, Finding::Skipped, runner);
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
    pub(super) fn end(&self, run: &mut Run, runner: &mut dyn Runner) {
        let is_new = self.author().is_some();
        let trial_misses = match &run.end {
            RunEnd::Answered(answer) => {
                if let Some(outcome) = outcome_in(answer).filter(|_| !self.trial.compare) {
                    let finding =
                        if is_new { Finding::New(outcome) } else { Finding::Old(outcome) };
                    self.tell(&run.submission, finding, runner);
                }
                return;
            }
            _ if is_new => run.submission.trial_misses + 1,
            _ => MISSES_MAX,
        };
        Arc::make_mut(&mut run.submission).trial_misses = trial_misses;
    }
}

fn names_of(submission: &Submission) -> (String, Option<String>) {
    let (workflow, _) = submission.command.call().expect("only a workflow is tried");
    (workflow.to_owned(), submission.command.id().map(str::to_owned))
}

fn outcome_in(answer: &Answer) -> Option<&Outcome> {
    if let Answer::Decided { outcome, replayed: false } = answer { Some(outcome) } else { None }
}

/// Its code and its message.
fn failure_in(answer: &Answer) -> Option<(&str, &str)> {
    match answer {
        Answer::Refused(Problem { code: Code::InvalidArguments, message }) => {
            Some(("invalid_arguments", message))
        }
        Answer::Refused(Problem { code: Code::TooLarge, message }) => Some(("too_large", message)),
        _ => match outcome_in(answer)? {
            Outcome::Aborted { code, message } if FAILURE_CODES.contains(&code.as_str()) => {
                Some((code, message))
            }
            _ => None,
        },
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
