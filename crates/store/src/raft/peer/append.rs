//! Pipelined replication: a leader sends entries without waiting for the ones before.
//!
//! Results come back in order. A refusal ends the connection, since whatever was
//! sent behind it rests on the same mistake.
//!
//! A request that only says that the last one was committed is not sent. Nobody waits
//! for a follower to apply, and the next entry or heartbeat will tell it the same.
//!
//! Nor does anybody wait for a follower whose answer comes after the commit. It is a *spare*, and
//! gets its entries in fewer and larger requests. Should the quorum stall, the spare's next answer
//! comes first, and it is a spare no longer.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::time::Duration;

use futures::{Stream, StreamExt, future, stream};
use openraft::raft::{AppendEntriesRequest, AppendError, AppendResult, ConflictHint};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::validator::Validator;
use crate::consensus::{LogId, Types, Vote, entry_bytes};
use crate::net::{Connection, within};
use crate::raft::Raft;

const UNANSWERED_MAX: usize = 32;
/// A slow follower must write all of this before it can take a snapshot, and its leader keeps
/// the log meanwhile.
const UNANSWERED_BYTES_MAX: usize = 4 << 20;
/// Between requests to a spare. It is also the most that a stalled follower delays a commit.
const SPARE_INTERVAL: Duration = Duration::from_millis(4);

type Request = AppendEntriesRequest<Types>;

/// An [`AppendResult`], which openraft does not encode itself.
#[derive(Serialize, Deserialize)]
enum Response {
    Matched(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for Response {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(matched) => Self::Matched(matched),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<Response> for AppendResult<Types> {
    fn from(response: Response) -> Self {
        match response {
            Response::Matched(matched) => Ok(matched),
            Response::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            Response::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// The leader's end.
pub(super) struct Pipeline {
    connection: Connection,
    /// The size of each request that has had no answer.
    unanswered: VecDeque<usize>,
    /// When the peer last answered, or was first owed an answer.
    heard_at: Instant,
    broken: bool,
    is_spare: bool,
    entries_sent_at: Instant,
}

impl Pipeline {
    pub(super) fn new(connection: Connection) -> Self {
        let (heard_at, entries_sent_at) = (Instant::now(), Instant::now());
        Self {
            connection,
            unanswered: VecDeque::new(),
            heard_at,
            broken: false,
            is_spare: false,
            entries_sent_at,
        }
    }

    /// Whether it can carry another stream of requests.
    pub(super) fn is_idle(&self) -> bool {
        self.unanswered.is_empty() && !self.broken
    }

    pub(super) fn send(
        &mut self,
        requests: impl Stream<Item = Request> + Unpin,
        timeout: Duration,
        committed: impl Fn() -> Option<LogId> + Copy,
    ) -> impl Stream<Item = io::Result<AppendResult<Types>>> {
        let mut last_sent = None;
        let requests = requests.filter(move |request| {
            let is_news = !request.entries.is_empty() || last_sent != Some(request.prev_log_id);
            last_sent = request.entries.last().map(|last| Some(last.log_id)).or(last_sent);
            future::ready(is_news)
        });
        stream::unfold((self, requests.fuse()), move |(pipeline, mut requests)| async move {
            let result = pipeline.next_result(&mut requests, timeout).await.transpose()?;
            pipeline.broken = !matches!(result, Ok(Ok(_)));
            pipeline.is_spare = matches!(result, Ok(Ok(matched)) if matched <= committed());
            Some((result, (pipeline, requests)))
        })
    }

    async fn next_result(
        &mut self,
        requests: &mut stream::Fuse<impl Stream<Item = Request> + Unpin>,
        timeout: Duration,
    ) -> io::Result<Option<AppendResult<Types>>> {
        while !self.broken && (!self.unanswered.is_empty() || !requests.is_done()) {
            let has_room = self.unanswered.len() < UNANSWERED_MAX
                && self.unanswered.iter().sum::<usize>() < UNANSWERED_BYTES_MAX
                && !requests.is_done();
            let send_at = self.entries_sent_at + SPARE_INTERVAL;
            let is_early = self.is_spare && Instant::now() < send_at;
            tokio::select! {
                biased;
                response = self.connection.receive::<Response>() => {
                    let response = response?;
                    let unasked = || io::Error::other("a peer answered what was never asked");
                    self.unanswered.pop_front().ok_or_else(unasked)?;
                    self.heard_at = Instant::now();
                    return Ok(Some(response.into()));
                }
                () = sleep_until(send_at), if is_early => {}
                request = requests.next(), if has_room && !is_early => {
                    let Some(request) = request else { continue };
                    if !request.entries.is_empty() {
                        self.entries_sent_at = Instant::now();
                    }
                    if self.unanswered.is_empty() {
                        self.heard_at = Instant::now();
                    }
                    self.unanswered.push_back(request.entries.iter().map(entry_bytes).sum());
                    within(timeout, self.connection.send(&request)).await?;
                }
                () = sleep_until(self.heard_at + timeout), if !self.unanswered.is_empty() => {
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
        Ok(None)
    }
}

/// The follower's end.
pub(crate) async fn serve(
    connection: Connection,
    raft: &Raft,
    validator: Validator,
) -> io::Result<()> {
    let Connection { reader, mut writer, .. } = connection;
    let requests = stream::unfold(reader, |mut reader| async move {
        Some((reader.next::<Request>().await.ok()?, reader))
    });
    let requests =
        requests.take_while(move |request| future::ready(validator.check_append(request).is_ok()));
    let mut batches = pin!(raft.stream_append(requests).ready_chunks(UNANSWERED_MAX));
    while let Some(results) = batches.next().await {
        for result in results {
            writer.push(&Response::from(result.map_err(io::Error::other)?));
        }
        writer.flush().await?;
    }
    Ok(())
}
