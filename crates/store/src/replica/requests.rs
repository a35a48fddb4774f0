//! A leader's side of a client's connection.
//!
//! Requests enter the log in the order that they arrive, and are answered in that
//! order. The connection is closed as soon as one of them cannot be. While an
//! answer is slow, a leader that still has its quorum says so, or the client
//! would give up and add a second copy to the same queue. Forecasts jump the queue.

use std::io;
use std::time::Duration;

use leaseflow_protocol::Value;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::Replica;
use super::proposer::{PROPOSAL_BYTES, SUBMITTED_BYTES_MAX, Submission};
use crate::consensus::{self, Raft, request_bytes};
use crate::net::{Connection, MESSAGE_BYTES_MAX, Reader, Response, Writer, within};

/// For each connection.
const UNANSWERED_SUBMISSIONS_MAX: usize = 256;
/// For each connection. Beyond it, a claim gets none.
const UNSENT_FORECASTS_MAX: usize = 1024;
const REASSURE_INTERVAL: Duration = Duration::from_millis(100);
/// Shorter than an election, so that a client is looking by the time that one ends.
const QUORUM_SILENCE_MAX: Duration = Duration::from_millis(250);
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

type Pending = oneshot::Receiver<Vec<Response>>;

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
        let (forecasts, forecast) = mpsc::channel(UNSENT_FORECASTS_MAX);
        let submitting = self.submit(client.reader, pending, forecasts);
        tokio::try_join!(biased; answer(client.writer, answerable, forecast, raft), submitting)
            .map(drop)
    }

    async fn submit(
        &self,
        mut reader: Reader,
        pending: mpsc::Sender<Pending>,
        forecasts: mpsc::Sender<Response>,
    ) -> io::Result<()> {
        let counter = self.context.metrics.requests_of(self.group);
        let mut received = 0;
        loop {
            let requests = gather(&mut reader).await.map_err(io::Error::other)?;
            if requests.iter().any(|request| request.len() > MESSAGE_BYTES_MAX) {
                return Err(io::Error::other("a request is too large to replicate"));
            }
            counter.inc_by(requests.len() as u64);
            let (replies, receiver) = oneshot::channel();
            pending.send(receiver).await.map_err(io::Error::other)?;

            let bytes = requests.iter().map(request_bytes).sum::<usize>().min(SUBMITTED_BYTES_MAX);
            let room = self.room.clone().acquire_many_owned(bytes as u32).await;
            let (room, forecasts) = (room.map_err(io::Error::other)?, forecasts.clone());
            let first_ordinal = received;
            received += requests.len() as u64;
            let submission = Submission { requests, first_ordinal, forecasts, replies, room };
            self.submissions.send(submission).map_err(|_| io::Error::other("Raft has stopped"))?;
        }
    }
}

async fn gather(reader: &mut Reader) -> Result<Vec<Value>, leaseflow_wire::Error> {
    let first = reader.next().await?;
    let mut bytes = request_bytes(&first);
    let mut requests = vec![first];
    while bytes < PROPOSAL_BYTES
        && let Some(request) = reader.buffered()?
    {
        bytes += request_bytes(&request);
        requests.push(request);
    }
    Ok(requests)
}

async fn answer(
    mut writer: Writer,
    mut answerable: mpsc::Receiver<Pending>,
    mut forecasts: mpsc::Receiver<Response>,
    raft: &Raft,
) -> io::Result<()> {
    while let Some(mut pending) = answerable.recv().await {
        let mut reassure_at = Instant::now() + REASSURE_INTERVAL;
        let mut is_answered = false;
        while !is_answered {
            let responses = tokio::select! {
                biased;
                replies = &mut pending => {
                    is_answered = true;
                    replies.map_err(io::Error::other)?
                }
                Some(forecast) = forecasts.recv() => vec![forecast],
                () = sleep_until(reassure_at) => {
                    reassure_at = Instant::now() + REASSURE_INTERVAL;
                    let leader = consensus::leader_in_touch(raft, QUORUM_SILENCE_MAX);
                    Vec::from_iter((leader == Some(*raft.node_id())).then_some(Response::Busy))
                }
            };
            // First, since an answer may only refer to its forecast.
            while let Ok(forecast) = forecasts.try_recv() {
                writer.push(&forecast);
            }
            responses.iter().for_each(|response| writer.push(response));
            within(WRITE_TIMEOUT, async { writer.flush().await.map_err(io::Error::other) }).await?;
        }
    }
    Ok(())
}
