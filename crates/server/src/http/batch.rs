//! The worker's side of the batched protocol.
//!
//! Every call that is read gets one return. A frame that cannot be read ends
//! the connection, since nothing after it can be trusted. The token that opened
//! the connection is judged again for each operation, so revoking it reaches here.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Request as HttpRequest, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use hyper_util::rt::TokioIo;
use leaseflow_access::Caller;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::batch::{Call, FRAME_BYTES_MAX, UPGRADE};
use leaseflow_protocol::request::{Answer, Code};
use leaseflow_wire::Reader;
use tokio::io::AsyncRead;

use super::{Place, spelling};
use crate::intake;
use crate::outbox::Outbox;
use crate::request::{Asker, Request, Route};
use crate::shell::Shell;

/// Calls that reach the engine together. Refused ones count, since each adds to the outbox.
const GROUP_CALLS_MAX: usize = 64;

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
    let place = request.extensions().get::<Place>().cloned();
    let upgraded = hyper::upgrade::on(request);
    shell.tasks.clone().spawn(async move {
        let Ok(stream) = upgraded.await else { return };
        let (source, sink) = tokio::io::split(TokioIo::new(stream));
        let outbox = Arc::new(Outbox::sharing(shell.backlog.clone()));
        let error = tokio::select! {
            biased;
            Err(error) = outbox.write_to(sink) => error.into(),
            Err(error) = read(&shell, &caller, source, &outbox) => error,
        };
        tracing::debug!("a batched connection ended: {error}");
        drop(place);
    });
    (StatusCode::SWITCHING_PROTOCOLS, headers).into_response()
}

async fn read(
    shell: &Shell,
    caller: &Caller,
    source: impl AsyncRead + Unpin,
    outbox: &Arc<Outbox>,
) -> Result<Infallible, leaseflow_wire::Error> {
    let mut reader = Reader::new(source, FRAME_BYTES_MAX);
    let mut group = Vec::new();
    loop {
        outbox.wait_for_room().await;
        let mut next = Some(reader.next().await?);
        let (admitted, rights) = (Instant::now(), caller.rights());
        let may_read = rights.allow(Need::Read);
        let mut calls = 0;
        while let Some(Call { number, timeout_ms, operation }) = next {
            let route = Route::Batch { outbox: outbox.clone(), number };
            let allowed = rights.check(Need::of(&operation));
            match allowed.and_then(|()| shell.admission.admit(operation.size_bytes())) {
                Ok(pass) => {
                    let asker = Asker { route, admitted, timeout_ms, pass, advice: None, may_read };
                    group.push(Request { operation, asker });
                }
                Err(problem) if matches!(problem.code, Code::Unauthenticated | Code::Forbidden) => {
                    route.send(Answer::Refused(problem), None, &shell.metrics);
                }
                Err(problem) => {
                    let answer = Answer::turned_away(operation.id().is_some(), problem);
                    route.send(answer, None, &shell.metrics);
                }
            }
            calls += 1;
            next = if calls < GROUP_CALLS_MAX { reader.buffered()? } else { None };
        }
        intake::submit(shell, group.drain(..));
        // Otherwise a client that never pauses would keep its own answers from being written.
        if calls == GROUP_CALLS_MAX {
            tokio::task::yield_now().await;
        }
    }
}
