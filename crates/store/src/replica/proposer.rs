//! Turning the requests of all a group's clients into entries of its log.
//!
//! An entry costs every replica far more than a request does. So only a few are in
//! flight, and whatever arrives meanwhile shares the next. Nothing waits for a timer:
//! a request that finds the group idle goes at once.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use leaseflow_protocol::Value;
use openraft::raft::ClientWriteResult;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::Replica;
use crate::consensus::{Proposal, Raft, Receipt, Types};

/// For all of a group's clients together. Beyond it, their connections are not read.
pub(super) const SUBMITTED_BYTES_MAX: usize = 32 << 20;
/// A proposal takes no more requests once it has this much.
pub(super) const PROPOSAL_BYTES: usize = 512 << 10;
const PROPOSALS_IN_FLIGHT_MAX: usize = 2;

/// Requests that arrived together on one connection.
pub(super) struct Submission {
    pub requests: Vec<Value>,
    /// Dropped if they fail.
    pub replies: oneshot::Sender<Vec<Value>>,
    /// Their size, out of [`SUBMITTED_BYTES_MAX`]. It bounds the queue of submissions.
    pub room: OwnedSemaphorePermit,
}

impl Replica {
    pub(super) async fn propose(&self, raft: &Raft) -> io::Result<Infallible> {
        let mut submitted = self.submitted.lock().await;
        let turns = Arc::new(Semaphore::new(PROPOSALS_IN_FLIGHT_MAX));
        loop {
            let turn = turns.clone().acquire_owned().await.map_err(io::Error::other)?;
            let mut next = Some(submitted.recv().await.expect("the replica has the sender"));
            let (mut requests, mut waiters, mut bytes) = (Vec::new(), Vec::new(), 0);
            while let Some(submission) = next {
                // A client that has hung up will send the same again.
                if !submission.replies.is_closed() {
                    bytes += submission.room.num_permits();
                    waiters.push((submission.requests.len(), submission.replies, submission.room));
                    requests.extend(submission.requests);
                }
                next = if bytes < PROPOSAL_BYTES { submitted.try_recv().ok() } else { None };
            }
            if requests.is_empty() {
                continue;
            }
            let found = self.machine.look_up(&requests).await?;
            let proposal = Proposal { wall_ms: (self.context.wall_ms)(), requests, found };
            let receipt = Receipt::new(move |result: ClientWriteResult<Types>| {
                drop(turn);
                let Ok(applied) = result else { return };
                let mut answers = applied.data.into_iter();
                for (count, replies, _room) in waiters {
                    replies.send(answers.by_ref().take(count).collect()).ok();
                }
            });
            raft.write(proposal.pack()).responder(receipt).await.map_err(io::Error::other)?;
        }
    }
}
