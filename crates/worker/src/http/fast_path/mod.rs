//! Serving a connection for as long as it brings only usual calls of workflows.
//!
//! The general server spends several times as much on such a call as preparing it does. So each
//! connection begins here. At anything else, it is handed over for good, with all that has been
//! read and not acted on. That includes a call that would be refused before it reached the engine,
//! so the general server has the only copy of those rules.

mod request;
mod response;

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::thread::{self, ThreadId};

use axum::http::Request;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use leaseflow_net::access::{Caller, Entrance, IDLE_TIMEOUT, invite_retry, uncached};
use leaseflow_net::tls::Stream;
use leaseflow_protocol::Id;
use leaseflow_protocol::access::Need;
use leaseflow_protocol::limits::TIMEOUT_MS_DEFAULT;
use leaseflow_protocol::request::{Answer, Operation};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, Sleep, sleep};

use self::request::{Other, UsualCall};
use super::answers::{self, PIECE_BYTES};
use super::hangup::{self, CHECK_INTERVAL, Socket};
use super::{afresh, needs, spelling};
use crate::clients::connection::Connection;
use crate::clients::responder::{ReplyTo, Responder, or_stopped};
use crate::driver::intake::Intake;
use crate::shell::Shell;

const READ_BYTES: usize = 1 << 10;

pub(super) struct FastPath<'a> {
    stream: &'a mut Stream,
    entrance: &'a Entrance,
    shell: &'a Shell,
    connection: &'a Arc<Connection>,
    /// The descriptive headers that the entrance last let in.
    screened: Vec<(String, String)>,
    /// The one whose runtime watches the socket, if that is known.
    thread: Option<ThreadId>,
    last_call: Instant,
}

impl<'a> FastPath<'a> {
    pub(super) fn new(
        stream: &'a mut Stream,
        entrance: &'a Entrance,
        shell: &'a Shell,
        connection: &'a Arc<Connection>,
    ) -> Self {
        let (screened, last_call) = (Vec::new(), Instant::now());
        Self { stream, entrance, shell, connection, screened, thread: None, last_call }
    }

    /// Gives what the general server must read first, or `None` if the connection is over.
    pub(super) async fn serve(
        mut self,
        routers: &watch::Receiver<impl Sized>,
        mut is_drained: watch::Receiver<bool>,
    ) -> io::Result<Option<Vec<u8>>> {
        // To poll these takes a lock that all connections share. So wrapped, only a change does that.
        let mut watched = routers.clone();
        let mut replaced = FuturesUnordered::from_iter([watched.changed()]);
        let mut drained = FuturesUnordered::from_iter([is_drained.changed()]);
        // It is never later than the next thing to look at, and is seldom set.
        let mut timer = pin!(sleep(CHECK_INTERVAL));
        let (mut unread, mut out) = (Vec::new(), Vec::new());
        loop {
            let parsed = (!unread.is_empty()).then(|| UsualCall::parse(&unread));
            let submitted = parsed.unwrap_or(Err(Other::Incomplete)).and_then(|call| {
                let is_current = routers.has_changed().is_ok_and(|has_changed| !has_changed);
                let answer = is_current.then(|| self.submit(&call)).flatten();
                Ok((answer.ok_or(Other::Unusual)?, call.end, call.id.is_some()))
            });
            let (mut answer, end, has_id) = match submitted {
                Ok(submitted) => submitted,
                Err(Other::Unusual) => return Ok(Some(unread)),
                Err(Other::Incomplete) => tokio::select! {
                    biased;
                    has_read = self.read(&mut unread, timer.as_mut()) => match has_read? {
                        true => continue,
                        false => return Ok((!unread.is_empty()).then_some(unread)),
                    },
                    Some(_) = drained.next() => return Ok(Some(unread)),
                    Some(_) = replaced.next() => return Ok(Some(unread)),
                },
            };
            unread.drain(..end);
            let answer = tokio::select! {
                biased;
                answer = &mut answer => or_stopped(answer),
                Some(Ok(())) = replaced.next() => Answer::Unknown(afresh::problem()),
                () = self.hung_up(timer.as_mut()) => Answer::Unknown(hangup::problem()),
            };
            self.write(answer, has_id, &mut out).await?;
            // Otherwise each call would wake one thread, for it to wake another.
            let thread = thread::current().id();
            if self.thread.replace(thread) != Some(thread) {
                self.stream.move_here()?;
            }
        }
    }

    async fn write(&mut self, answer: Answer, has_id: bool, out: &mut Vec<u8>) -> io::Result<()> {
        let spell = |answer, out: &mut _| {
            response::spell(uncached(invite_retry(spelling::answer(answer, ""), has_id)), out);
        };
        spell(answer, out);
        match answers::borrow(&self.shell.backlog, self.connection, out.len()) {
            Ok(None) => self.stream.write_all(out).await?,
            Ok(Some(mut loan)) => {
                for piece in out.chunks(PIECE_BYTES) {
                    self.stream.write_all(piece).await?;
                    loan.advance(piece.len());
                }
            }
            Err(problem) => {
                *out = Vec::new();
                spell(Answer::Unknown(problem), out);
                self.stream.write_all(out).await?;
            }
        }
        out.clear();
        out.shrink_to(READ_BYTES);
        self.stream.flush().await
    }

    /// Says whether more has come. A request that stalls is left to the general server's timeouts.
    async fn read(&mut self, unread: &mut Vec<u8>, mut timer: Pin<&mut Sleep>) -> io::Result<bool> {
        unread.reserve(READ_BYTES);
        loop {
            tokio::select! {
                biased;
                bytes = self.stream.read_buf(unread) => {
                    let bytes = bytes?;
                    if bytes == unread.len() {
                        self.last_call = Instant::now();
                    }
                    if timer.deadline() > self.last_call + CHECK_INTERVAL {
                        timer.reset(self.last_call + CHECK_INTERVAL);
                    }
                    return Ok(bytes > 0);
                }
                () = &mut timer => {}
            }
            let due =
                self.last_call + if unread.is_empty() { IDLE_TIMEOUT } else { CHECK_INTERVAL };
            if Instant::now() >= due {
                return Ok(false);
            }
            timer.as_mut().reset(due);
        }
    }

    /// As [`Socket::hung_up`], on the connection's timer.
    async fn hung_up(&self, mut timer: Pin<&mut Sleep>) {
        loop {
            timer.as_mut().await;
            let (now, first_check) = (Instant::now(), self.last_call + CHECK_INTERVAL);
            if now >= first_check && Socket::of(self.stream).has_stopped_sending() {
                return;
            }
            timer.as_mut().reset(if now < first_check {
                first_check
            } else {
                now + CHECK_INTERVAL
            });
        }
    }

    /// Has no effect unless it gives the way to an answer.
    fn submit(&mut self, call: &UsualCall<'_>) -> Option<oneshot::Receiver<Answer>> {
        self.screen(call)?;
        let (caller, rights) = Caller::if_known(
            self.shell.keyring.as_ref(),
            call.authorization,
            needs::to_run(call.path),
        )?;
        if rights.audits_reads() {
            return None;
        }
        self.connection.note_call(&caller);
        let reservation = self.shell.memory.reserve(call.arguments.len()).ok()?;
        let (sender, answer) = oneshot::channel();
        self.last_call = Instant::now();
        let responder = Responder {
            reply_to: ReplyTo::Http(sender),
            received: self.last_call.into(),
            timeout_ms: call.timeout_ms.unwrap_or(TIMEOUT_MS_DEFAULT),
            reservation,
            caller,
            may_read: rights.allow(Need::Read),
            timing: None,
        };
        let id = call.id.map(|name| Id { name: name.into(), first_sent_ms: call.first_sent_ms });
        let (workflow, arguments) = (call.workflow().into(), call.arguments.into());
        Intake::new(self.shell)
            .submit(Operation::Run { workflow, arguments, id }.into(), responder);
        Some(answer)
    }

    fn screen(&mut self, call: &UsualCall<'_>) -> Option<()> {
        let headers = call.descriptive.iter().copied();
        let screened = self.screened.iter().map(|(name, text)| (name.as_str(), text.as_str()));
        if self.screened.is_empty() || !screened.eq(headers.clone()) {
            let add =
                |request: axum::http::request::Builder, (name, text)| request.header(name, text);
            let mut request = headers.clone().fold(Request::post(call.path), add).body(()).ok()?;
            self.entrance.screen(&mut request).is_none().then_some(())?;
            self.screened = headers.map(|(name, text)| (name.into(), text.into())).collect();
        }
        Some(())
    }
}
