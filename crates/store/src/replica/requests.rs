//! A leader's side of a client's connection.
//!
//! Requests enter the log in the order that they arrive, and are answered in that
//! order. The connection is closed as soon as one of them cannot be. While an
//! answer is slow, a leader that still has its quorum says so with empty frames,
//! or the client would give up and add a second copy to the same queue.

use std::io;
use std::time::Duration;

use leaseflow_protocol::Value;
use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::ClientWriteResult;
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::Replica;
use crate::consensus::{self, Proposal, Raft, Receipt, Types, request_bytes};
use crate::net::{Connection, MESSAGE_BYTES_MAX, Reader, Writer, within};

/// For all of a group's clients together. Beyond it, their connections are not read.
pub(super) const PROPOSED_BYTES_MAX: usize = 32 << 20;
/// A proposal takes no more requests once it has this much.
const PROPOSAL_BYTES: usize = 256 << 10;
/// For each connection.
const UNANSWERED_PROPOSALS_MAX: usize = 256;
const REASSURE_INTERVAL: Duration = Duration::from_millis(50);
/// Shorter than an election, so that a client is looking by the time that one ends.
const QUORUM_SILENCE_MAX: Duration = Duration::from_millis(250);
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

type Pending = oneshot::Receiver<ClientWriteResult<Types>>;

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

        let (pending, answerable) = mpsc::channel(UNANSWERED_PROPOSALS_MAX);
        let proposing = self.propose(client.reader, raft, pending);
        tokio::try_join!(biased; answer(client.writer, answerable, raft), proposing).map(drop)
    }

    async fn propose(
        &self,
        mut reader: Reader,
        raft: &Raft,
        pending: mpsc::Sender<Pending>,
    ) -> io::Result<()> {
        let counter = self.context.metrics.requests_of(self.group);
        loop {
            let requests = gather(&mut reader).await.map_err(io::Error::other)?;
            if requests.iter().any(|request| request.len() > MESSAGE_BYTES_MAX) {
                return Err(io::Error::other("a request is too large to replicate"));
            }
            counter.inc_by(requests.len() as u64);
            let (replies, receiver) = oneshot::channel();
            pending.send(receiver).await.map_err(io::Error::other)?;

            let mut proposal = Proposal { wall_ms: 0, requests };
            let bytes = proposal.size_bytes().min(PROPOSED_BYTES_MAX) as u32;
            let room = self.room.clone().acquire_many_owned(bytes).await;
            proposal.wall_ms = (self.context.wall_ms)();
            let receipt = Receipt { replies, _room: room.map_err(io::Error::other)? };
            raft.write(proposal).responder(receipt).await.map_err(io::Error::other)?;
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
    raft: &Raft,
) -> io::Result<()> {
    while let Some(mut pending) = answerable.recv().await {
        let applied = loop {
            if let Ok(applied) = timeout(REASSURE_INTERVAL, &mut pending).await {
                break applied.map_err(io::Error::other)?.map_err(io::Error::other)?;
            }
            if consensus::leader_in_touch(raft, QUORUM_SILENCE_MAX) == Some(*raft.node_id()) {
                send(&mut writer, &[Value::default()]).await?;
            }
        };
        send(&mut writer, &applied.data).await?;
    }
    Ok(())
}

async fn send(writer: &mut Writer, frames: &[Value]) -> io::Result<()> {
    frames.iter().for_each(|frame| writer.push(frame));
    within(WRITE_TIMEOUT, async { writer.flush().await.map_err(io::Error::other) }).await
}
