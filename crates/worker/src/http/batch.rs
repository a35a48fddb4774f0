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
use leaseflow_protocol::batch::{CLUSTER, Call, FRAME_BYTES_MAX, UPGRADE};
use leaseflow_protocol::request::{Answer, Code};
use tokio::io::AsyncRead;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;

use super::hangup::{DELIVERY_POLL_INTERVAL, Socket};
use super::spelling;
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
    request: HttpRequest,
) -> Response {
    let headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, UPGRADE)];
    if request.headers().get(header::UPGRADE).is_none_or(|wanted| wanted != UPGRADE) {
        let message = format!("this worker speaks {UPGRADE}; ask for that in the Upgrade header");
        let refusal = spelling::refusal(StatusCode::UPGRADE_REQUIRED, "upgrade_required", &message);
        return (headers, refusal).into_response();
    }
    // The connection keeps its permit from the listener.
    let permit = request.extensions().get::<Arc<OwnedSemaphorePermit>>().cloned();
    let cluster = [(CLUSTER, shell.config.cluster_id.clone())];
    let upgraded = hyper::upgrade::on(request);
    shell.offload.clone().spawn(
        Stage::Intake,
        Box::pin(async move {
            let Ok(stream) = upgraded.await else { return };
            let (source, sink) = tokio::io::split(TokioIo::new(stream));
            let calls = Reader::new(source, FRAME_BYTES_MAX);
            let outbox = Arc::new(Outbox::sharing(shell.backlog.clone()));
            let error = tokio::select! {
                biased;
                Err(error) = outbox.write_to(sink) => error,
                Err(error) = read(&shell, &caller, calls, &outbox) => error,
                never = delay_exit(&shell, &outbox, socket) => match never {},
            };
            tracing::debug!("a batched connection ended: {error}");
            outbox.close();
            drop(permit);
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
    shell: &Shell,
    caller: &Caller,
    mut calls: Reader<impl AsyncRead + Unpin>,
    outbox: &Arc<Outbox>,
) -> io::Result<Infallible> {
    let mut worked = Duration::ZERO;
    loop {
        outbox.wait_for_room().await;
        let first = calls.next().await?;
        worked += submit_group(shell, caller, outbox, first, &mut calls)?;
        // Otherwise a client that never pauses would keep its own answers from being written.
        if worked >= GROUP_TIME_MAX {
            worked = Duration::ZERO;
            tokio::task::yield_now().await;
        }
    }
}

/// Submits `first`, and the calls that have arrived behind it. Says how long that took.
fn submit_group(
    shell: &Shell,
    caller: &Caller,
    outbox: &Arc<Outbox>,
    first: Call,
    calls: &mut Reader<impl AsyncRead + Unpin>,
) -> io::Result<Duration> {
    let (rights, mut intake) = (caller.rights(), Intake::new(shell));
    let (may_read, received) = (rights.allow(Need::Read), Instant::now());
    let mut next = Some(first);
    while let Some(Call { number, timeout_ms, operation }) = next {
        let reply_to = ReplyTo::Batch { outbox: outbox.clone(), number };
        let allowed = rights.check(Need::of(&operation));
        match allowed.and_then(|()| shell.memory.reserve(operation.size_bytes())) {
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
                intake.submit(operation.into(), responder);
            }
            Err(problem) if matches!(problem.code, Code::Unauthenticated | Code::Forbidden) => {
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
