//! Requests that are still arriving: HTTP bodies, and frames of the batched protocol.
//!
//! Only bytes that have come are charged, so announcing a large one takes nothing. It may come as
//! slowly as it likes while there is room. One whose loan is refused or recalled is dropped, read to
//! its end and turned away, so its connection lasts.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use futures::TryStreamExt;
use leaseflow_net::access::Caller;
use leaseflow_net::wire::Reader;
use leaseflow_protocol::batch::{Call, IsNewId};
use leaseflow_protocol::request::{Answer, Code, Problem};
use tokio::io::AsyncRead;
use tokio::time::{Instant, sleep};

use super::call::malformed;
use crate::clients::budget::Loan;
use crate::clients::connection::Connection;
use crate::clients::limits::{LARGE_CEILING_BYTES, MemoryBudget, SMALL_BYTES_MAX, full};

const SILENCE_MAX: Duration = Duration::from_secs(30);
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// How much of an unwanted body is read and dropped. Closing a socket on unread
/// bytes resets it, and the client would see that instead of the reason.
const DISCARDED_BYTES_MAX: usize = 256 << 20;

/// One request's way in.
pub(super) struct Arrival<'a> {
    memory: &'a MemoryBudget,
    connection: &'a Arc<Connection>,
    caller: &'a Caller,
    /// A small request needs none.
    loan: Option<Loan>,
}

pub(super) enum Frame {
    Whole((Call, IsNewId)),
    /// The call with this number was not kept, and is due this answer.
    Dropped(u64, Answer),
}

impl<'a> Arrival<'a> {
    pub(super) fn new(
        memory: &'a MemoryBudget,
        connection: &'a Arc<Connection>,
        caller: &'a Caller,
    ) -> Self {
        Self { memory, connection, caller, loan: None }
    }

    pub(super) async fn body(mut self, body: Body, bytes_max: usize) -> Result<Vec<u8>, Problem> {
        let mut chunks = body.into_data_stream();
        let kept = self.keep(&mut chunks, bytes_max).await;
        self.loan = None;
        let mut discarded_bytes = 0;
        while kept.as_ref().is_err_and(|problem| problem.code != Code::BadRequest)
            && discarded_bytes <= DISCARDED_BYTES_MAX
            && let Ok(Ok(Some(chunk))) = tokio::time::timeout(SILENCE_MAX, chunks.try_next()).await
        {
            discarded_bytes += chunk.len();
        }
        kept
    }

    async fn keep(
        &mut self,
        chunks: &mut BodyDataStream,
        bytes_max: usize,
    ) -> Result<Vec<u8>, Problem> {
        let broken = |error| malformed(format!("the body broke off: {error}"));
        let mut kept = Vec::new();
        while !chunks.is_end_stream() {
            let chunk: Option<Bytes> =
                self.holding(kept.len(), chunks.try_next()).await?.map_err(broken)?;
            let Some(chunk) = chunk else { break };
            if kept.len() + chunk.len() > bytes_max {
                let message = format!("the body is over the limit of {bytes_max} bytes");
                return Err(Problem::new(Code::TooLarge, message));
            }
            self.advance(chunk.len());
            kept.extend_from_slice(&chunk);
        }
        Ok(kept)
    }

    /// An error ends the connection.
    pub(super) async fn frame(
        mut self,
        calls: &mut Reader<impl AsyncRead + Unpin>,
    ) -> io::Result<Frame> {
        loop {
            if let Some(call) = calls.buffered()? {
                if self.loan.is_some() {
                    calls.shrink();
                }
                return Ok(Frame::Whole(call));
            } else if calls.buffered_bytes() == 0 {
                calls.read_piece().await?;
                continue;
            }
            let answer = match self.holding(calls.buffered_bytes(), calls.read_piece()).await {
                Ok(bytes) => {
                    self.advance(bytes?);
                    continue;
                }
                // It may have an id, which another copy may have used.
                Err(problem) if problem.code == Code::Overloaded => Answer::Unknown(problem),
                Err(problem) if problem.code == Code::Unauthenticated => Answer::Refused(problem),
                Err(problem) => return Err(io::Error::new(ErrorKind::TimedOut, problem.message)),
            };
            self.loan = None;
            return Ok(Frame::Dropped(calls.skip().await?, answer));
        }
    }

    /// Waits for `more`, for as long as the `bytes` that have come may be kept.
    async fn holding<T>(
        &mut self,
        bytes: usize,
        more: impl Future<Output = T>,
    ) -> Result<T, Problem> {
        if bytes > SMALL_BYTES_MAX {
            self.check_token()?;
            let loan = self.loan.get_or_insert_with(|| self.memory.lend(self.connection));
            loan.resize(bytes, LARGE_CEILING_BYTES).then_some(()).ok_or_else(full)?;
        }
        tokio::select! {
            biased;
            more = more => Ok(more),
            problem = self.given_up() => Err(problem),
        }
    }

    async fn given_up(&self) -> Problem {
        let silent = || malformed(format!("no more of the request came for {SILENCE_MAX:?}"));
        let Some(loan) = &self.loan else {
            sleep(SILENCE_MAX).await;
            return silent();
        };
        let began = Instant::now();
        while began.elapsed() < SILENCE_MAX {
            if tokio::time::timeout(TOKEN_CHECK_INTERVAL, loan.recalled()).await.is_ok() {
                return full();
            } else if let Err(revoked) = self.check_token() {
                return revoked;
            }
        }
        silent()
    }

    /// One that only cannot be checked just now is judged once the request is whole.
    fn check_token(&self) -> Result<(), Problem> {
        let revoked = self.caller.confirm().err().filter(|it| it.code == Code::Unauthenticated);
        revoked.map_or(Ok(()), Err)
    }

    fn advance(&mut self, bytes: usize) {
        self.loan.iter_mut().for_each(|loan| loan.advance(bytes));
    }
}
