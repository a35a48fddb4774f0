//! The worker's side of the batched protocol.
//!
//! Every call that is read gets one return. A frame that cannot be read ends
//! the connection, since nothing after it can be trusted. The token that opened
//! the connection is checked again for each operation, so revoking it reaches here.

use std::convert::Infallible;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::{Request as HttpRequest, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use hyper_util::rt::TokioIo;
use leaseflow_net::access::Caller;
use leaseflow_net::wire::Reader;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::batch::{Call, FRAME_BYTES_MAX, UPGRADE};
use leaseflow_protocol::request::{Answer, Code};
use tokio::io::AsyncRead;
use tokio::sync::OwnedSemaphorePermit;

use super::spelling;
use crate::intake::Intake;
use crate::offload::Stage;
use crate::outbox::Outbox;
use crate::responder::{ReplyTo, Responder};
use crate::shell::Shell;

/// Calls that are prepared within this time reach the engine together.
const GROUP_TIME_MAX: Duration = Duration::from_micros(250);

pub(super) async fn upgrade(
    State(shell): State<Arc<Shell>>,
    caller: Caller,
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
    let upgraded = hyper::upgrade::on(request);
    shell.offload.clone().spawn(
        Stage::Intake,
        Box::pin(async move {
            let Ok(stream) = upgraded.await else { return };
            let (source, sink) = tokio::io::split(TokioIo::new(stream));
            let outbox = Arc::new(Outbox::sharing(shell.backlog.clone()));
            let error = tokio::select! {
                biased;
                Err(error) = outbox.write_to(sink) => error,
                Err(error) = read(&shell, &caller, source, &outbox) => error,
            };
            tracing::debug!("a batched connection ended: {error}");
            outbox.close();
            drop(permit);
        }),
    );
    (StatusCode::SWITCHING_PROTOCOLS, headers).into_response()
}

async fn read(
    shell: &Shell,
    caller: &Caller,
    source: impl AsyncRead + Unpin,
    outbox: &Arc<Outbox>,
) -> io::Result<Infallible> {
    let mut reader = Reader::new(source, FRAME_BYTES_MAX);
    loop {
        outbox.wait_for_room().await;
        let first = reader.next().await?;
        // Otherwise a client that never pauses would keep its own answers from being written.
        if submit_group(shell, caller, outbox, first, &mut reader)?.is_break() {
            tokio::task::yield_now().await;
        }
    }
}

/// Submits `call` and those that have arrived behind it. Breaks if it had to leave some.
fn submit_group(
    shell: &Shell,
    caller: &Caller,
    outbox: &Arc<Outbox>,
    mut call: Call,
    reader: &mut Reader<impl AsyncRead + Unpin>,
) -> io::Result<ControlFlow<()>> {
    let (received, rights, mut intake) = (Instant::now(), caller.rights(), Intake::new(shell));
    let may_read = rights.allow(Need::Read);
    loop {
        let Call { number, timeout_ms, operation } = call;
        let reply_to = ReplyTo::Batch { outbox: outbox.clone(), number };
        let allowed = rights.check(Need::of(&operation));
        match allowed.and_then(|()| shell.memory.reserve(operation.size_bytes())) {
            Ok(reservation) => {
                let responder = Responder { reply_to, received, timeout_ms, reservation, may_read };
                intake.submit(operation, responder);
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
            return Ok(ControlFlow::Break(()));
        }
        let Some(next) = reader.buffered()? else { return Ok(ControlFlow::Continue(())) };
        call = next;
    }
}
