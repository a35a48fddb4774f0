//! What each kind of command does to its keys.

use std::ops::ControlFlow;

use leaseflow_protocol::failure::Fault;
use leaseflow_protocol::id::{encode_date, is_placeholder, pinned, posted};
use leaseflow_protocol::membership::View;
use leaseflow_protocol::request::{Answer, Code, Operation, Outcome, Problem};
use leaseflow_protocol::workflow::{Ending, Invocation, Runner, Stop};
use leaseflow_protocol::{Fingerprint, Id, IdWindow, Space, Tenure, Value};
use serde::Serialize;

use super::api::Api;
use super::direct;
use super::dry_run::Effects;
use super::failure::record_if_failure;
use super::quoted_ids::{adopt_outcome, stored_name, used_twin};
use crate::command::Command::{self, Client};
use crate::decision::{Decision, nonce_of};
use crate::layers::counters::Counters;
use crate::layers::expiry::Expiry;
use crate::layers::queues::{Posting, QueueStep, with_pin};
use crate::submission::{Submission, earlier_restore};
use crate::transaction::Transaction;

/// Enough that the usual outcome is encoded on the stack.
const USUAL_OUTCOME_BYTES: usize = 256;

/// An id is kept for a window after it was first sent, and after it was decided
/// by this worker's reckoning and the store's. Only the first matters to safety.
fn date_ms(id: &Id, submission: &Submission, view: &View) -> u64 {
    id.first_sent_ms.unwrap_or(0).max(submission.priority.unix_ms).max(view.id_date_ms)
}

/// The answer for an id with no outcome, if it may have had one that is forgotten (rule 14).
fn refuse_if_expired(
    command: &Command,
    placeholder: Option<&[u8]>,
    window: IdWindow,
) -> Option<Answer> {
    // A placeholder is never forgotten, so a timer that finds its own has not run.
    if let (Some(placeholder), Command::Timer(.., id)) = (placeholder, command) {
        // The store lost this timer's placeholder, and its id now waits for another message.
        let is_superseded = posted(placeholder).is_some_and(|it| Some(it.at_ms) > id.first_sent_ms);
        let refusal = || Problem::new(Code::IdExpired, "this timer has been set again for later");
        return is_superseded.then(refusal).map(Answer::Refused);
    }
    let id = command.dated_id().filter(|id| window.has_expired(id))?;
    let is_plain_lookup =
        matches!(command, Client(Operation::Outcome { .. })) && id.first_sent_ms.is_none();
    let message = "this id was first sent before the id window, so its outcome is no longer \
                   known; if it is new, check the sender's clock";
    (!is_plain_lookup).then(|| Answer::Refused(Problem::new(Code::IdExpired, message)))
}

pub(super) fn perform(
    submission: &Submission,
    setting: (Tenure, &View),
    counters: &Counters<'_>,
    transaction: &mut Transaction<'_>,
    runner: &mut dyn Runner,
) -> Result<Answer, Stop> {
    perform_as_spelled(submission, setting, counters, transaction, runner).or_else(|Stop| {
        let problem = transaction.take_refusal().ok_or(Stop)?;
        transaction.discard_writes();
        Ok(match problem.code {
            Code::Unavailable => submission.not_run(problem.code, &problem.message),
            _ => Answer::Refused(problem),
        })
    })
}

fn perform_as_spelled(
    submission: &Submission,
    (tenure, view): (Tenure, &View),
    counters: &Counters<'_>,
    transaction: &mut Transaction<'_>,
    runner: &mut dyn Runner,
) -> Result<Answer, Stop> {
    let spelled = submission.command.id().unwrap_or_default();
    let name = stored_name(spelled, transaction)?;
    let command = &submission.command;
    if (matches!(command, Client(Operation::Outcome { .. } | Operation::Cancel { .. }))
        || view.has_quoted_ids && submission.declares_both_ids())
        && let Some(id) = command.dated_id()
        && let Some(twin) = used_twin(&name, transaction)?
    {
        let of_twin = renamed(submission, &twin);
        let answer = perform_as_named(&of_twin, (tenure, view), counters, transaction, runner)?;
        adopt_outcome((&name, &twin), date_ms(id, submission, view), transaction)?;
        return Ok(answer);
    }
    if name.len() == spelled.len() {
        return perform_as_named(submission, (tenure, view), counters, transaction, runner);
    }
    perform_as_named(&renamed(submission, &name), (tenure, view), counters, transaction, runner)
}

fn renamed(submission: &Submission, name: &str) -> Submission {
    let mut renamed = submission.clone();
    renamed.command.dated_id_mut().into_iter().for_each(|id| id.name = name.to_owned());
    renamed
}

fn perform_as_named(
    submission: &Submission,
    setting @ (_, view): (Tenure, &View),
    counters: &Counters<'_>,
    transaction: &mut Transaction<'_>,
    runner: &mut dyn Runner,
) -> Result<Answer, Stop> {
    let Submission { command, fingerprint, priority, .. } = submission;
    let stored = command.id().map(|id| transaction.read(Space::Id, id)).transpose()?.flatten();
    let fingerprint =
        match Decision::fingerprint_if_open(stored.as_deref(), *fingerprint, *priority) {
            ControlFlow::Continue(fingerprint) => fingerprint,
            // It is no retry of that other request, and takes nothing from it.
            ControlFlow::Break(
                Answer::IdReused { .. } | Answer::Refused(Problem { code: Code::IdReused, .. }),
            ) if !command.stops_at_a_decided_id() => {
                return perform_query(submission, setting, counters, transaction, runner);
            }
            ControlFlow::Break(answer) => return Ok(answer),
        };
    if let Some(refusal) = refuse_if_expired(command, stored.as_deref(), view.id_window) {
        return Ok(refusal);
    }
    if is_query_with_id(command, runner) {
        return perform_query(submission, setting, counters, transaction, runner);
    }
    perform_undecided(submission, fingerprint, setting, counters, transaction, runner)
}

/// For a command with no id, or one that it may decide under `fingerprint`.
fn perform_undecided(
    submission: &Submission,
    fingerprint: Option<Fingerprint>,
    (tenure, view): (Tenure, &View),
    counters: &Counters<'_>,
    transaction: &mut Transaction<'_>,
    runner: &mut dyn Runner,
) -> Result<Answer, Stop> {
    let command = &submission.command;
    let (mut has_room, (now_ms, lag)) = (true, submission.date());
    let expiry = Expiry { now_ms, lag, view };
    let outcome = match command {
        Command::Queue(step) => {
            let step = QueueStep::decode(step).expect("a submission has been checked");
            if let QueueStep::Audit(event) = step {
                let posting = Posting::new(submission.sender()).in_view(view);
                let no_room = || submission.not_run(Code::Overloaded, "the outboxes are full");
                let is_posted = posting.audit(transaction, tenure, event)?;
                return Ok(if is_posted { Answer::Found(None) } else { no_room() });
            }
            let reply = step.perform(transaction, submission.priority, view)?;
            return Ok(Answer::Found(Some(reply)));
        }
        Client(Operation::Get { key }) => return direct::get(key, expiry, transaction),
        Command::Range(name, range) => return direct::range(name, range, expiry, transaction),
        Client(Operation::Outcome { .. }) => return Ok(Answer::Undecided),
        Client(Operation::Cancel { .. }) => {
            aborted("cancelled", "the id was cancelled before it ran".into())
        }
        Client(Operation::Confirm(_)) => {
            unreachable!("the coordinator takes it, and makes no run of it")
        }
        Client(Operation::Import { pairs, .. }) => {
            direct::import(pairs, expiry, transaction).map(|()| loaded())?
        }
        Client(Operation::Restore { pairs, .. }) => {
            restore_ids(transaction, pairs).map(|()| loaded())?
        }
        Client(Operation::RestoreStep(_)) => {
            return Ok(Answer::Refused(earlier_restore()));
        }
        // It may write by now, and has no id to keep it from doing so twice.
        Command::Query(name, ..) if !runner.is_query(name) => return Ok(no_query(name, command)),
        Command::Timer(name, ..) if runner.is_query(name) => return Ok(no_workflow(name)),
        Command::QueryWithId(..) => unreachable!("it drops its id once that has been looked up"),
        Client(
            Operation::Run { workflow, arguments, .. }
            | Operation::RunWith { workflow, arguments, .. },
        )
        | Command::Timer(workflow, arguments, _)
        | Command::Query(workflow, arguments, _)
        | Command::DryRun(workflow, arguments) => {
            let (now_unix_ms, seed) = (now_ms, submission.priority.seed);
            let invocation =
                Invocation { workflow, arguments, now_unix_ms, seed, secret: submission.secret };
            if let Command::DryRun(..) = command {
                return dry_run(submission, invocation, expiry, counters, transaction, runner);
            }
            let ending;
            let (sender, is_query) = (submission.sender(), runner.is_query(workflow));
            let mut api = Api::new(transaction, counters, sender, expiry, is_query);
            (ending, has_room) = run(invocation, tenure, &mut api, runner);
            match outcome_of(ending, workflow, transaction)? {
                Ok(outcome) => outcome,
                Err(problem) => return Ok(Answer::Refused(problem)),
            }
        }
        Client(Operation::Unused(never)) => match *never {},
    };
    if matches!(outcome, Outcome::Aborted { .. }) {
        transaction.discard_writes();
        has_room = record_if_failure(submission, &outcome, tenure, transaction, runner);
    }
    if !has_room {
        transaction.discard_writes();
        let reason = "events and timers are made faster than they can be queued; slow down";
        return Ok(submission.not_run(Code::Overloaded, reason));
    }
    decide(Decision { fingerprint, outcome }, submission, view, transaction)
}

/// That includes a run whose name was a workflow's where it entered.
fn is_query_with_id(command: &Command, runner: &dyn Runner) -> bool {
    match command {
        Client(
            Operation::Run { workflow, id: Some(_), .. }
            | Operation::RunWith { workflow, id: Some(_), .. },
        ) => runner.is_query(workflow),
        other => matches!(other, Command::QueryWithId(..)),
    }
}

/// For a query whose id has been looked up, and has no outcome of this call.
fn perform_query(
    submission: &Submission,
    (tenure, view): (Tenure, &View),
    counters: &Counters<'_>,
    transaction: &mut Transaction<'_>,
    runner: &mut dyn Runner,
) -> Result<Answer, Stop> {
    if view.is_deploying() || runner.deployment() > Some(view.deployment) {
        let reason = "a deploy is under way, and older code may yet decide this id; ask again";
        return Ok(submission.not_run(Code::Unavailable, reason));
    }
    let mut query = submission.clone();
    query.drop_id();
    Ok(match perform_undecided(&query, None, (tenure, view), counters, transaction, runner)? {
        // Its name may be a workflow's by now, so another copy may yet commit under this id.
        Answer::Refused(it) if it.code == Code::Unavailable => {
            submission.not_run(it.code, &it.message)
        }
        answer => answer,
    })
}

/// Stores the decision under the id, if there is one.
fn decide(
    decision: Decision,
    submission: &Submission,
    view: &View,
    transaction: &mut Transaction<'_>,
) -> Result<Answer, Stop> {
    if let Some(id) = submission.command.dated_id() {
        let is_waiting = || transaction.holds(Space::Id, &id.name, is_placeholder);
        assert!(
            !view.id_window.has_expired(id) || is_waiting(),
            "rule 14: an expired id gets no new outcome"
        );
        // Whoever decides a timer's id, the outcome must last until that timer has left its queue.
        let date_ms = date_ms(id, submission, view);
        let date_ms =
            if submission.sender().is_timer(transaction)? { pinned(date_ms) } else { date_ms };
        let decision = (&decision, nonce_of(submission.priority));
        store_decision(transaction, id, date_ms, &decision);
    }
    Ok(Answer::Decided { outcome: decision.outcome, replayed: false })
}

/// Also says whether there was room for its events and timers.
fn run(
    invocation: Invocation<'_>,
    tenure: Tenure,
    api: &mut Api<'_, '_>,
    runner: &mut dyn Runner,
) -> (Ending, bool) {
    let ending = runner.run(invocation, api);
    if matches!(ending, Ending::Finished(_) | Ending::Failed(..)) {
        api.end(matches!(ending, Ending::Finished(Outcome::Committed { .. })));
    }
    match &ending {
        Ending::Finished(Outcome::Committed { .. }) => {
            return api
                .finish(tenure)
                .map_or((Ending::Stopped, true), |has_room| (ending, has_room));
        }
        Ending::Finished(Outcome::Aborted { .. })
        | Ending::Failed(Fault::Exception | Fault::Arguments, _) => api.abandon(),
        _ => {}
    }
    (ending, true)
}

fn dry_run(
    submission: &Submission,
    invocation: Invocation<'_>,
    expiry: Expiry<'_>,
    counters: &Counters<'_>,
    transaction: &mut Transaction<'_>,
    runner: &mut dyn Runner,
) -> Result<Answer, Stop> {
    let mut effects = Effects::default();
    let is_query = runner.is_query(invocation.workflow);
    let mut api = Api::new(transaction, counters, submission.sender(), expiry, is_query);
    let mut ending = runner.run(invocation, &mut effects.of(&mut api));
    if matches!(ending, Ending::Finished(Outcome::Committed { .. })) && api.flush().is_err() {
        ending = Ending::Stopped;
    }
    api.abandon();
    transaction.discard_writes();
    let outcome = outcome_of(ending, invocation.workflow, transaction)?;
    Ok(outcome.map_or_else(Answer::Refused, |it| Answer::Found(Some(effects.describe(&it)))))
}

/// Or why nothing ran.
fn outcome_of(
    ending: Ending,
    workflow: &str,
    transaction: &mut Transaction<'_>,
) -> Result<Result<Outcome, Problem>, Stop> {
    let (fault, message) = match ending {
        Ending::Finished(outcome) => return Ok(Ok(outcome)),
        Ending::Failed(fault, message) => (fault, message),
        Ending::Stopped => match transaction.take_misuse() {
            Some(uncaught) => (Fault::Exception, uncaught.to_string_lossy().into_owned()),
            None => (Fault::Limit, transaction.passed_limit().ok_or(Stop)?),
        },
        Ending::Refused(problem) => return Ok(Err(problem)),
        Ending::UnknownWorkflow => {
            let message = format!("no workflow named {workflow:?} is deployed");
            return Ok(Err(Problem::new(Code::UnknownWorkflow, message)));
        }
    };
    transaction.fault = Some(fault);
    Ok(Ok(fault.outcome(message)))
}

fn store_decision(
    transaction: &mut Transaction<'_>,
    id: &Id,
    date_ms: u64,
    decision: &impl Serialize,
) {
    let (date, mut usual) = (encode_date(date_ms), [0; USUAL_OUTCOME_BYTES]);
    usual[..date.len()].copy_from_slice(&date);
    let stored = match postcard::to_slice(decision, &mut usual[date.len()..]).map(|it| it.len()) {
        Ok(bytes) => usual[..date.len() + bytes].into(),
        Err(_) => postcard::to_extend(decision, date.to_vec()).expect("it is plain data").into(),
    };
    transaction.write(Space::Id, &id.name, Some(stored));
}

fn restore_ids(transaction: &mut Transaction<'_>, pairs: &[(String, Value)]) -> Result<(), Stop> {
    for (name, value) in pairs {
        let restored = match transaction.read(Space::Id, name)? {
            None => value.clone(),
            Some(stored) if is_placeholder(&stored) => with_pin(value).unwrap_or(value.clone()),
            // An outcome is final, whatever a backup says.
            _ => continue,
        };
        transaction.write(Space::Id, name, Some(restored));
    }
    Ok(())
}

fn no_query(name: &str, command: &Command) -> Answer {
    if command.is_watch() {
        let message =
            format!("no query named {name:?} is deployed, and only a query can be watched");
        return Answer::Refused(Problem::new(Code::UnknownWorkflow, message));
    }
    let message = "a deploy has changed this query while it was on its way; ask again";
    Answer::Refused(Problem::new(Code::Unavailable, message))
}

/// The timer then waits, as it would if its workflow were gone.
fn no_workflow(name: &str) -> Answer {
    let message = format!("{name:?} is deployed as a query, which no timer can run");
    Answer::Refused(Problem::new(Code::UnknownWorkflow, message))
}

fn loaded() -> Outcome {
    Outcome::Committed { result: "null".into() }
}

fn aborted(code: &str, message: String) -> Outcome {
    Outcome::Aborted { code: code.into(), message }
}
