//! The HTTP calls that are transactions. Each is one [`Command`].

use std::time::Instant;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use leaseflow_engine::Command;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::batch::{CLUSTER, FRAME_BYTES_MAX, MEDIA_TYPE};
use leaseflow_protocol::limits::ARGUMENTS_BYTES_MAX;
use leaseflow_protocol::request::{Answer, Code, Mode, Operation, Problem};
use tokio::sync::oneshot;

use super::call::{Call, malformed};
use super::spelling::{self, Failure};
use crate::audit;
use crate::clients::budget::Reservation;
use crate::clients::responder::{ReplyTo, Responder, or_stopped};
use crate::driver::intake::Intake;
use crate::stats::timing::Timing;

/// Room for four sort keys, however they are escaped.
const RANGE_OPTIONS_BYTES_MAX: usize = 16 << 10;

pub(super) async fn run(call: Call, body: Body) -> Result<Response, Failure> {
    let body = call.read(body, ARGUMENTS_BYTES_MAX).await;
    let workflow = call.subject("")?;
    let id = call.header("idempotency-key")?.map(|name| call.id(name.into())).transpose()?;
    let (arguments, reservation) = match body {
        Ok((arguments, reservation)) => (arguments.into(), reservation),
        Err(problem)
            if matches!(
                problem.code,
                Code::BadRequest | Code::TooLarge | Code::Unauthenticated
            ) =>
        {
            return Err(problem.into());
        }
        Err(problem) => return Ok(turn_away(&call, id.is_some(), problem)),
    };
    // A trace that is malformed is no reason to refuse a request.
    let operation = match call.header("traceparent").ok().flatten() {
        Some(it) => Operation::RunWith { workflow, arguments, id, mode: Mode::Traced(it.into()) },
        None => Operation::Run { workflow, arguments, id },
    };
    let command = Command::from(operation);
    if !wants_timing(&call, &command) {
        return Ok(spelling::answer(
            perform_while_wanted(&call, command, reservation, None).await?,
            "",
        ));
    }
    let (began, (sender, mut timing)) = (Instant::now(), oneshot::channel());
    let answer = perform_while_wanted(&call, command, reservation, Some(sender)).await?;
    let timing = timing.try_recv().unwrap_or(Timing::new(began.elapsed(), Default::default()));
    Ok(([("server-timing", timing.to_string())], spelling::answer(answer, "")).into_response())
}

pub(super) async fn watch(call: Call, body: Body) -> Result<Response, Failure> {
    let (arguments, reservation) = call.read(body, ARGUMENTS_BYTES_MAX).await?;
    let mode = Mode::Watch(call.header("leaseflow-seen")?.unwrap_or_default().into());
    let (workflow, arguments) = (call.subject("")?, arguments.into());
    let operation = Operation::RunWith { workflow, arguments, id: None, mode };
    Ok(found_json(perform_while_wanted(&call, operation.into(), reservation, None).await?))
}

fn wants_timing(call: &Call, command: &Command) -> bool {
    let flags = command.traceparent().and_then(|parent| parent.chars().last()?.to_digit(16));
    let is_sampled = flags.is_some_and(|flags| flags & 1 == 1);
    is_sampled || matches!(call.header("leaseflow-trace"), Ok(Some("1")))
}

/// One call of the batched protocol, from behind a proxy that passes no upgrade. An empty body only
/// asks whether that works.
pub(super) async fn posted(call: Call, body: Body) -> Result<Response, Failure> {
    let (body, reservation) = call.read(body, FRAME_BYTES_MAX).await?;
    if call.header("content-type")? != Some(MEDIA_TYPE) {
        let advice = "use a client of the same version as the cluster";
        return Err(malformed(format!("this worker takes {MEDIA_TYPE}; {advice}")).into());
    }
    let headers = [("content-type", MEDIA_TYPE), (CLUSTER, &call.shell.config.cluster_id)];
    if body.is_empty() {
        return Ok(headers.into_response());
    }
    let operation: Operation =
        postcard::from_bytes(&body).map_err(|_| malformed("the body is not an operation"))?;
    drop((body, reservation));
    call.caller.rights().check(Need::of(&operation))?;
    // It may take many times as much as its body did.
    let answer = match call.reserve(operation.size_bytes()) {
        Ok(reservation) => perform_while_wanted(&call, operation.into(), reservation, None).await?,
        Err(problem) => Answer::turned_away(operation.id().is_some(), problem),
    };
    Ok((headers, postcard::to_stdvec(&answer).expect("an answer can be encoded")).into_response())
}

async fn perform_while_wanted(
    call: &Call,
    command: Command,
    reservation: Reservation,
    timing: Option<oneshot::Sender<Timing>>,
) -> Result<Answer, Problem> {
    let is_watch = matches!(&command, Command::Client(operation) if operation.is_watch());
    let _permit = is_watch.then(|| call.shell.limits.admit_http_watch()).transpose()?;
    tokio::select! {
        biased;
        answer = perform_timed(call, command, reservation, timing) => answer,
        () = call.socket.hung_up() => Ok(Answer::Unknown(super::hangup::problem())),
    }
}

/// It has a path of its own, so that no proxy or older worker can drop a flag and commit it.
pub(super) async fn dry_run(call: Call, body: Body) -> Result<Response, Failure> {
    let (arguments, reservation) = call.read(body, ARGUMENTS_BYTES_MAX).await?;
    let command = Command::DryRun(call.subject("")?, arguments.into());
    find_json(&call, command, reservation).await
}

/// The body has the options of a workflow's `range`. An empty one stands for `{}`.
pub(super) async fn range(call: Call, body: Body) -> Result<Response, Failure> {
    let (options, reservation) = call.read(body, RANGE_OPTIONS_BYTES_MAX).await?;
    let options = if options.is_empty() { "{}".into() } else { options.into() };
    find_json(&call, Command::Range(call.subject("")?, options), reservation).await
}

async fn find_json(
    call: &Call,
    command: Command,
    reservation: Reservation,
) -> Result<Response, Failure> {
    Ok(found_json(perform(call, command, reservation).await?))
}

fn found_json(answer: Answer) -> Response {
    match answer {
        Answer::Found(Some(found)) => spelling::json(StatusCode::OK, found.to_vec()),
        other => spelling::answer(other, ""),
    }
}

pub(super) async fn get(call: Call) -> Result<Response, Failure> {
    let key = call.subject("")?;
    ask(&call, &key, Operation::Get { key: key.clone() }).await
}

pub(super) async fn outcome(call: Call) -> Result<Response, Failure> {
    let name = call.subject("")?;
    ask(&call, &name, Operation::Outcome { id: call.id(name.clone())? }).await
}

pub(super) async fn cancel(call: Call) -> Result<Response, Failure> {
    let name = call.subject("/cancel")?;
    ask(&call, &name, Operation::Cancel { id: call.id(name.clone())? }).await
}

/// Performs an operation on the key or id that the path names.
async fn ask(call: &Call, subject: &str, operation: Operation) -> Result<Response, Failure> {
    Ok(match call.reserve(operation.size_bytes()) {
        Ok(reservation) => {
            spelling::answer(perform(call, operation.into(), reservation).await?, subject)
        }
        Err(problem) => turn_away(call, operation.id().is_some(), problem),
    })
}

async fn perform(
    call: &Call,
    command: Command,
    reservation: Reservation,
) -> Result<Answer, Problem> {
    perform_timed(call, command, reservation, None).await
}

async fn perform_timed(
    call: &Call,
    command: Command,
    reservation: Reservation,
    timing: Option<oneshot::Sender<Timing>>,
) -> Result<Answer, Problem> {
    let rights = call.caller.rights();
    let (timeout_ms, may_read) = (call.left_ms()?, rights.allow(Need::Read));
    let (sender, receiver) = oneshot::channel();
    let (reply_to, received) = (ReplyTo::Http(sender), Instant::now());
    let caller = call.caller.clone();
    let responder =
        Responder { reply_to, received, timeout_ms, reservation, caller, may_read, timing };
    if call.shell.is_audited()
        && let Some(event) = audit::event_of(&command, &rights, &call.connection)
    {
        audit::submit_after(&call.shell, &call.connection, event, (command, responder));
    } else if let Some((command, responder)) =
        call.shell.large_requests.offer(&call.connection, command, responder)
    {
        Intake::new(&call.shell).submit(command, responder);
    }
    Ok(or_stopped(receiver.await))
}

fn turn_away(call: &Call, has_id: bool, problem: Problem) -> Response {
    let answer = Answer::turned_away(has_id, problem);
    call.shell.metrics.count_answer(&answer);
    spelling::answer(answer, "")
}
