//! The worker's side of the batched protocol.
//!
//! While a connection lasts, every call that is read gets one return. A frame that cannot be read ends
//! the connection, since nothing after it can be trusted. The token that opened
//! the connection is checked again for each operation, so revoking it reaches here.
//!
//! A network or a proxy can deliver a frame minutes late. A batch of an import would then undo
//! whatever has been written since, so its timeout counts from when it was sent. This machine's
//! clock may have stood still while it was suspended, so a connection's dates end with its tenure,
//! and are checked against a [`SecondClock`].

use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::{Request as HttpRequest, State};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use hyper_util::rt::TokioIo;
use leaseflow_net::access::Caller;
use leaseflow_net::wire::Reader;
use leaseflow_protocol::Tenure;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::batch::{CLUSTER, Call, DATED, DatedCall, FRAME_BYTES_MAX, UPGRADE};
use leaseflow_protocol::request::{Answer, Code};
use tokio::io::AsyncRead;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep;

use super::hangup::{DELIVERY_POLL_INTERVAL, Socket};
use super::second_clock::SecondClock;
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
    let (is_dated, tenure) =
        (request.headers().contains_key(DATED), shell.standing.borrow().tenure);
    if is_dated && tenure.is_some() {
        shell.store_clock.wait_for_estimate().await;
    }
    let opened = is_dated.then(Instant::now);
    let clock = opened.map(|opened| Arc::new(SecondClock::new(shell.clone(), opened)));
    let cluster = [(CLUSTER, shell.config.cluster_id.clone())];
    let upgraded = hyper::upgrade::on(request);
    shell.offload.clone().spawn(
        Stage::Intake,
        Box::pin(async move {
            let Ok(stream) = upgraded.await else { return };
            let (source, sink) = tokio::io::split(TokioIo::new(stream));
            let reader = Reader::new(source, FRAME_BYTES_MAX);
            let calls = Calls { reader, opened, tenure, clock: clock.clone() };
            let outbox = Arc::new(Outbox::sharing(shell.backlog.clone()));
            let error = tokio::select! {
                biased;
                Err(error) = outbox.write_to(sink) => error,
                Err(error) = read(&shell, &caller, calls, &outbox) => error,
                Some(Err(error)) = async { Some(clock?.keep().await) } => error,
                never = delay_exit(&shell, &outbox, socket) => match never {},
            };
            tracing::debug!("a batched connection ended: {error}");
            outbox.close();
            drop(permit);
        }),
    );
    (StatusCode::SWITCHING_PROTOCOLS, headers, cluster, opened.map(|_| [(DATED, "1")]), ())
        .into_response()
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

/// The frames of one connection.
struct Calls<R> {
    reader: Reader<R>,
    /// What they are dated from, if they are.
    opened: Option<Instant>,
    /// The worker's, when it was opened.
    tenure: Option<Tenure>,
    clock: Option<Arc<SecondClock>>,
}

/// A call and, if it is a dated batch, how long after the opening its time ends, in milliseconds.
type Arrival = (Call, Option<u64>);

impl<R: AsyncRead + Unpin> Calls<R> {
    /// Also gives when it was received. Its timeout counts from then, as do those of any behind it.
    async fn next(&mut self) -> io::Result<(Arrival, Instant)> {
        let Some(opened) = self.opened else {
            return Ok(((self.reader.next().await?, None), Instant::now()));
        };
        let (dated, received) = (self.reader.next().await?, Instant::now());
        Ok((in_time(dated, received - opened)?, received))
    }

    fn buffered(&mut self, received: Instant) -> io::Result<Option<Arrival>> {
        let Some(opened) = self.opened else {
            return Ok(self.reader.buffered()?.map(|call| (call, None)));
        };
        self.reader.buffered()?.map(|dated| in_time(dated, received - opened)).transpose()
    }
}

/// A batch that is too late ends the connection. The next one has a new origin, so clocks that
/// have drifted apart cannot make every batch seem late.
fn in_time(DatedCall { sent_ms, mut call }: DatedCall, open_for: Duration) -> io::Result<Arrival> {
    let due_ms = call.operation.is_bulk().then(|| sent_ms.saturating_add(call.timeout_ms.into()));
    if due_ms.is_some() {
        let delay = open_for.saturating_sub(Duration::from_millis(sent_ms));
        let left = Duration::from_millis(call.timeout_ms.into()).checked_sub(delay);
        let left = left.ok_or_else(|| io::Error::other("a batch came after its timeout"))?;
        call.timeout_ms = left.as_millis() as u32;
    }
    Ok((call, due_ms))
}

async fn read(
    shell: &Shell,
    caller: &Caller,
    mut calls: Calls<impl AsyncRead + Unpin>,
    outbox: &Arc<Outbox>,
) -> io::Result<Infallible> {
    loop {
        outbox.wait_for_room().await;
        let now = Instant::now();
        let (first, received) = match calls.buffered(now)? {
            Some(left_over) => (left_over, now),
            None => calls.next().await?,
        };
        let (tenure, clock, mut first) = (calls.tenure, calls.clock.clone(), Some(first));
        let next = || match first.take() {
            Some(first) => Ok(Some((first, received))),
            None => Ok(calls.buffered(received)?.map(|arrival| (arrival, received))),
        };
        // Otherwise a client that never pauses would keep its own answers from being written.
        if submit_group(shell, caller, outbox, (tenure, &clock), next)?.is_break() {
            tokio::task::yield_now().await;
        }
    }
}

/// Submits the calls that `next` gives. Breaks if it had to stop before their end.
fn submit_group(
    shell: &Shell,
    caller: &Caller,
    outbox: &Arc<Outbox>,
    (tenure, clock): (Option<Tenure>, &Option<Arc<SecondClock>>),
    mut next: impl FnMut() -> io::Result<Option<(Arrival, Instant)>>,
) -> io::Result<ControlFlow<()>> {
    let (rights, mut intake) = (caller.rights(), Intake::new(shell));
    let (may_read, began) = (rights.allow(Need::Read), Instant::now());
    while let Some(((Call { number, timeout_ms, operation }, due_ms), received)) = next()? {
        if due_ms.is_some() && shell.standing.borrow().tenure != tenure {
            return Err(io::Error::other("a batch came after its connection's tenure had ended"));
        }
        let reply_to = ReplyTo::Batch { outbox: outbox.clone(), number };
        let allowed = rights.check(Need::of(&operation));
        match allowed.and_then(|()| shell.memory.reserve(operation.size_bytes())) {
            Ok(reservation) => {
                let caller = caller.clone();
                let responder =
                    Responder { reply_to, received, timeout_ms, reservation, caller, may_read };
                match (due_ms, clock) {
                    (Some(due_ms), Some(clock)) => {
                        clock.clone().submit(operation, responder, due_ms)
                    }
                    _ => intake.submit(operation, responder),
                }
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
        if began.elapsed() >= GROUP_TIME_MAX {
            return Ok(ControlFlow::Break(()));
        }
    }
    Ok(ControlFlow::Continue(()))
}
