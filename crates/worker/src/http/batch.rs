//! The worker's side of the batched protocol.
//!
//! While a connection lasts, every call that is read gets one return. A frame that cannot be read ends
//! the connection, since nothing after it can be trusted. The token that opened
//! the connection is checked again for each operation, so revoking it reaches here.

use std::convert::Infallible;
use std::future::pending;
use std::io;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::{Request as HttpRequest, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use hyper_util::rt::TokioIo;
use leaseflow_net::access::Caller;
use leaseflow_net::wire::Reader;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::batch::{CLUSTER, Call, FRAME_BYTES_MAX, IsNewId, UPGRADE};
use leaseflow_protocol::request::{Answer, Code};
use tokio::io::AsyncRead;
use tokio::time::sleep;

use super::arriving::{Arrival, Frame};
use super::hangup::{DELIVERY_POLL_INTERVAL, Socket};
use super::spelling;
use crate::audit;
use crate::clients::budget::Loan;
use crate::clients::connection::Connection;
use crate::clients::responder::{ReplyTo, Responder};
use crate::driver::intake::Intake;
use crate::shell::Shell;
use crate::sockets::outbox::Outbox;
use crate::threads::offload::Stage;

/// Calls that are prepared within this time reach the engine together.
const GROUP_TIME_MAX: Duration = Duration::from_micros(250);

pub(super) async fn upgrade(
    State(shell): State<Arc<Shell>>,
    caller: Caller,
    Extension(socket): Extension<Socket>,
    Extension(connection): Extension<Arc<Connection>>,
    request: HttpRequest,
) -> Response {
    let headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, UPGRADE)];
    if request.headers().get(header::UPGRADE).is_none_or(|wanted| wanted != UPGRADE) {
        let message = format!("this worker speaks {UPGRADE}; ask for that in the Upgrade header");
        let refusal = spelling::refusal(StatusCode::UPGRADE_REQUIRED, "upgrade_required", &message);
        return (headers, refusal).into_response();
    }
    connection.note_call(&caller);
    // The connection keeps its place at the listener.
    let place = request.extensions().get::<Arc<Loan>>().cloned();
    let cluster = [(CLUSTER, shell.config.cluster_id.clone())];
    let upgraded = hyper::upgrade::on(request);
    shell.offload.clone().spawn(
        Stage::Intake,
        Box::pin(async move {
            let Ok(stream) = upgraded.await else { return };
            let (source, sink) = tokio::io::split(TokioIo::new(stream));
            let calls = Reader::new(source, FRAME_BYTES_MAX);
            let outbox = Arc::new(Outbox::sharing(&shell.backlog, &connection));
            let error = tokio::select! {
                biased;
                Err(error) = outbox.write_to(sink) => error,
                Err(error) = read(&shell, (&caller, &connection), calls, &outbox) => error,
                error = connection.closed() => error,
                never = delay_exit(&shell, &outbox, socket) => match never {},
            };
            tracing::debug!("a batched connection ended: {error}");
            outbox.close();
            drop(place);
        }),
    );
    (StatusCode::SWITCHING_PROTOCOLS, headers, cluster, ()).into_response()
}

/// Keeps a worker that is stopping until the client has its outcomes. To have written them is not
/// enough: a call that comes to a closed socket resets it, which discards what it had yet to send.
async fn delay_exit(shell: &Shell, outbox: &Outbox, socket: Socket) -> Infallible {
    let mut is_drained = shell.is_drained.subscribe();
    is_drained.wait_for(|is_drained| *is_drained).await.ok();
    let due_bytes = outbox.pushed_bytes();
    while outbox.written_bytes() < due_bytes + socket.unacknowledged_bytes() {
        sleep(DELIVERY_POLL_INTERVAL).await;
    }
    drop(is_drained);
    pending().await
}

async fn read(
    shell: &Arc<Shell>,
    (caller, connection): (&Caller, &Arc<Connection>),
    mut calls: Reader<impl AsyncRead + Unpin>,
    outbox: &Arc<Outbox>,
) -> io::Result<Infallible> {
    let mut worked = Duration::ZERO;
    loop {
        outbox.wait_for_room().await;
        match Arrival::new(&shell.memory, connection, caller).frame(&mut calls).await? {
            Frame::Whole(first) => {
                worked += submit_group(shell, (caller, connection), outbox, first, &mut calls)?;
            }
            Frame::Dropped(number, answer) => {
                let reply_to = ReplyTo::Batch { outbox: outbox.clone(), number };
                reply_to.send(answer, None, &shell.metrics);
            }
        }
        // Otherwise a client that never pauses would keep its own answers from being written.
        if worked >= GROUP_TIME_MAX {
            worked = Duration::ZERO;
            tokio::task::yield_now().await;
        }
    }
}

/// Submits `first`, and the calls that have arrived behind it. Says how long that took.
fn submit_group(
    shell: &Arc<Shell>,
    (caller, connection): (&Caller, &Arc<Connection>),
    outbox: &Arc<Outbox>,
    first: (Call, IsNewId),
    calls: &mut Reader<impl AsyncRead + Unpin>,
) -> io::Result<Duration> {
    let (rights, mut intake) = (caller.rights(), Intake::new(shell));
    let (may_read, received) = (rights.allow(Need::Read), Instant::now());
    if rights.allow(Need::Token) {
        connection.note_call(caller);
    }
    let (mut next, is_audited) = (Some(first), shell.is_audited());
    while let Some((Call { number, timeout_ms, operation }, IsNewId(is_new_id))) = next {
        let reply_to = ReplyTo::Batch { outbox: outbox.clone(), number };
        let allowed = rights.check(Need::of(&operation));
        let reserve = |()| shell.memory.reserve_for(Some(connection), operation.size_bytes());
        match allowed.and_then(reserve) {
            Ok(reservation) => {
                let caller = caller.clone();
                let responder = Responder {
                    reply_to,
                    received,
                    timeout_ms,
                    reservation,
                    caller,
                    may_read,
                    timing: None,
                };
                let command =
                    if is_new_id { intake.with_new_id(operation) } else { operation.into() };
                if is_audited && let Some(event) = audit::event_of(&command, &rights, connection) {
                    audit::submit_after(shell, connection, event, (command, responder));
                } else if let Some((command, responder)) =
                    shell.large_requests.offer(connection, command, responder)
                {
                    intake.submit(command, responder);
                }
            }
            Err(problem) if matches!(problem.code, Code::Unauthenticated | Code::Forbidden) => {
                if is_audited && let Some((action, target)) = audit::describe(&operation) {
                    let call = format!("{action} {target}");
                    audit::note_denial(shell, rights.holder(), connection, &call);
                }
                reply_to.send(Answer::Refused(problem), None, &shell.metrics);
            }
            Err(problem) => {
                let answer = Answer::turned_away(operation.id().is_some(), problem);
                if answer.is_overloaded() {
                    shell.refusals.send(reply_to, answer, received, timeout_ms, &shell.metrics);
                } else {
                    reply_to.send(answer, None, &shell.metrics);
                }
            }
        }
        if received.elapsed() >= GROUP_TIME_MAX {
            break;
        }
        next = calls.buffered()?;
    }
    Ok(received.elapsed())
}
