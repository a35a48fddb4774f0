//! The HTTP calls that are transactions. Each is one [`Operation`].

use std::sync::Arc;
use std::time::Instant;

use axum::Extension;
use axum::extract::{Request as HttpRequest, State};
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::Response;
use leaseflow_net::access::Caller;
use leaseflow_protocol::Id;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::limits::ARGUMENTS_BYTES_MAX;
use leaseflow_protocol::request::{Answer, Code, Mode, Operation, Problem};
use tokio::sync::oneshot;

use super::hangup::Socket;
use super::reading::{self, decode, path_tail};
use super::spelling::{self, Failure};
use crate::intake::Intake;
use crate::limits::Reservation;
use crate::responder::{ReplyTo, Responder};
use crate::shell::Shell;

pub(super) async fn run(
    State(shell): State<Arc<Shell>>,
    Extension(socket): Extension<Socket>,
    caller: Caller,
    request: HttpRequest,
) -> Result<Response, Failure> {
    let (head, body) = request.into_parts();
    let body = reading::body(body, ARGUMENTS_BYTES_MAX, &shell.memory).await;
    let workflow = decode(path_tail(&head.uri))?;
    let id = reading::id(&head.headers)?;
    let timeout_ms = reading::timeout_ms(&head.headers)?;
    let answer = match body {
        Ok((arguments, reservation)) => {
            let arguments = arguments.into();
            let operation = match reading::traceparent(&head.headers).map(Mode::Traced) {
                Some(mode) => Operation::RunWith { workflow, arguments, id, mode },
                None => Operation::Run { workflow, arguments, id },
            };
            let may_read = caller.rights().allow(Need::Read);
            tokio::select! {
                biased;
                answer = perform(&shell, operation, timeout_ms, reservation, may_read) => answer,
                () = socket.hung_up() => {
                    Answer::Unknown(Problem::new(Code::Timeout, "the client closed its side"))
                }
            }
        }
        Err(problem) if matches!(problem.code, Code::BadRequest | Code::TooLarge) => {
            return Err(problem.into());
        }
        Err(problem) => turn_away(&shell, id.is_some(), problem),
    };
    Ok(spelling::answer(answer, ""))
}

/// It has a path of its own, so that no proxy or older worker can drop a flag and commit it.
pub(super) async fn dry_run(
    State(shell): State<Arc<Shell>>,
    request: HttpRequest,
) -> Result<Response, Failure> {
    let (head, body) = request.into_parts();
    let (arguments, reservation) = reading::body(body, ARGUMENTS_BYTES_MAX, &shell.memory).await?;
    let (workflow, arguments) = (decode(path_tail(&head.uri))?, arguments.into());
    let operation = Operation::RunWith { workflow, arguments, id: None, mode: Mode::DryRun };
    let timeout_ms = reading::timeout_ms(&head.headers)?;
    Ok(match perform(&shell, operation, timeout_ms, reservation, true).await {
        Answer::Found(Some(effects)) => spelling::json(StatusCode::OK, effects.to_vec()),
        other => spelling::answer(other, ""),
    })
}

pub(super) async fn get(
    State(shell): State<Arc<Shell>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    ask(&shell, path_tail(&uri), &headers, |key| Operation::Get { key }).await
}

pub(super) async fn outcome(
    State(shell): State<Arc<Shell>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    let first_sent_ms = reading::first_sent_ms(&headers)?;
    let lookup = |name| Operation::Outcome { id: Id { name, first_sent_ms } };
    ask(&shell, path_tail(&uri), &headers, lookup).await
}

pub(super) async fn cancel(
    State(shell): State<Arc<Shell>>,
    uri: Uri,
    headers: HeaderMap,
) -> Result<Response, Failure> {
    let Some(id) = path_tail(&uri).strip_suffix("/cancel") else {
        return Err(reading::malformed("to cancel an id, POST to /v1/outcomes/ID/cancel").into());
    };
    let first_sent_ms = reading::first_sent_ms(&headers)?;
    ask(&shell, id, &headers, |name| Operation::Cancel { id: Id { name, first_sent_ms } }).await
}

/// Performs an operation on the key or id that the path names.
async fn ask(
    shell: &Shell,
    encoded_subject: &str,
    headers: &HeaderMap,
    operation: impl FnOnce(String) -> Operation,
) -> Result<Response, Failure> {
    let subject = decode(encoded_subject)?;
    let timeout_ms = reading::timeout_ms(headers)?;
    let operation = operation(subject.clone());
    let answer = match shell.memory.reserve(operation.size_bytes()) {
        // Each of these calls needs the right to read.
        Ok(reservation) => perform(shell, operation, timeout_ms, reservation, true).await,
        Err(problem) => turn_away(shell, operation.id().is_some(), problem),
    };
    Ok(spelling::answer(answer, &subject))
}

async fn perform(
    shell: &Shell,
    operation: Operation,
    timeout_ms: u32,
    reservation: Reservation,
    may_read: bool,
) -> Answer {
    let (sender, receiver) = oneshot::channel();
    let (reply_to, received) = (ReplyTo::Http(sender), Instant::now());
    let responder = Responder { reply_to, received, timeout_ms, reservation, may_read };
    Intake::new(shell).submit(operation, responder);
    let stopped = |_| Problem::new(Code::Unavailable, "this worker stopped; ask another");
    receiver.await.map_err(stopped).unwrap_or_else(Answer::Unknown)
}

fn turn_away(shell: &Shell, has_id: bool, problem: Problem) -> Answer {
    let answer = Answer::turned_away(has_id, problem);
    shell.metrics.count_answer(&answer);
    answer
}
