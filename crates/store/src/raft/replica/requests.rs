//! A leader's side of a client's connection.
//!
//! Requests enter the log in the order that they arrive, and are answered in that
//! order. The connection is closed as soon as one of them cannot be. While an
//! answer is slow, a leader that still has its quorum says so, or the client
//! would give up and add a second copy to the same queue.

use std::io;
use std::time::Duration;

use leaseflow_protocol::Value;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::Replica;
use super::proposer::{PROPOSAL_BYTES, SUBMITTED_BYTES_MAX, Submission};
use crate::codec::MESSAGE_BYTES_MAX;
use crate::consensus::request_bytes;
use crate::net::{Call, Connection, Priority, Reader, Response, Writer, within};
use crate::raft::{Raft, leader_in_touch};

/// For each connection.
const UNANSWERED_SUBMISSIONS_MAX: usize = 256;
const REASSURE_INTERVAL: Duration = Duration::from_millis(100);
/// Shorter than an election, so that a client is looking by the time that one ends.
const QUORUM_SILENCE_MAX: Duration = Duration::from_millis(250);
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

type Pending = oneshot::Receiver<Vec<Value>>;

impl Replica {
    pub(super) async fn serve_requests(
        &self,
        mut client: Connection,
        raft: &Raft,
    ) -> io::Result<()> {
        // A client calls on every replica, and so hears of an election the moment it is won.
        let mut server = raft.server_metrics();
        let elected = tokio::select! {
            biased;
            elected = server.wait_until(|server| server.state == ServerState::Leader) => elected,
            hung_up = client.receive() => return hung_up,
        };
        client.send(&elected.map_err(io::Error::other)?.vote.leader_id).await?;

        let (pending, answerable) = mpsc::channel(UNANSWERED_SUBMISSIONS_MAX);
        let submitting = self.submit(client.reader, pending);
        tokio::try_join!(biased; answer(client.writer, answerable, raft), submitting).map(drop)
    }

    async fn submit(&self, mut reader: Reader, pending: mpsc::Sender<Pending>) -> io::Result<()> {
        let counter = self.context.metrics.requests_of(self.group);
        loop {
            let (calls, bytes) = gather(&mut reader).await?;
            if calls.iter().any(|call| call.command.len() > MESSAGE_BYTES_MAX) {
                return Err(io::Error::other("a request is too large to replicate"));
            }
            counter.inc_by(calls.len() as u64);
            let (answers, receiver) = oneshot::channel();
            pending.send(receiver).await.map_err(io::Error::other)?;
            let is_replay = calls[0].priority == Priority::Replay;
            let queue = if is_replay { &self.replays } else { &self.requests };
            let room = queue.room.clone().acquire_many_owned(bytes.min(SUBMITTED_BYTES_MAX) as u32);
            let room = room.await.map_err(io::Error::other)?;
            let submission = Submission { calls, answers, room };
            queue.submissions.send(submission).map_err(|_| io::Error::other("Raft has stopped"))?;
        }
    }
}

async fn gather(reader: &mut Reader) -> io::Result<(Vec<Call>, usize)> {
    let first: Call = reader.next().await?;
    let mut bytes = request_bytes(&first.command);
    let mut calls = vec![first];
    while bytes < PROPOSAL_BYTES
        && let Some(call) = reader.buffered::<Call>()?
    {
        bytes += request_bytes(&call.command);
        calls.push(call);
    }
    Ok((calls, bytes))
}

async fn answer(
    mut writer: Writer,
    mut answerable: mpsc::Receiver<Pending>,
    raft: &Raft,
) -> io::Result<()> {
    let mut next = answerable.recv().await;
    while let Some(mut pending) = next {
        next = match timeout(REASSURE_INTERVAL, &mut pending).await {
            Ok(answers) => {
                let answers = answers.map_err(io::Error::other)?;
                answers.into_iter().for_each(|answer| writer.push(&Response::Answer(answer)));
                answerable.try_recv().ok()
            }
            Err(_) => {
                if leader_in_touch(raft, QUORUM_SILENCE_MAX) == Some(*raft.node_id()) {
                    writer.push(&Response::Busy);
                }
                Some(pending)
            }
        };
        // Those that shared an entry share a write too.
        if next.as_ref().is_none_or(Pending::is_empty) {
            within(WRITE_TIMEOUT, writer.flush()).await?;
        }
        if next.is_none() {
            next = answerable.recv().await;
        }
    }
    Ok(())
}
