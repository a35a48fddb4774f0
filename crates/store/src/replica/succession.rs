//! Replacing a leader whose process is seen to be gone, without waiting out its silence.
//!
//! This only starts an ordinary election early, with its pre-vote. So a mistake costs
//! nothing: replicas that still hear their leader turn the candidate down.

use std::io;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::sleep;

use super::Replica;
use crate::consensus::Raft;
use crate::gate::{Gate, NOBODY};
use crate::net::Purpose;
use crate::shape::NodeIndex;

/// A dying process may close its connections before its port, and hang up on a first dial.
const DIALS_MAX: usize = 3;
/// Between dials, and for the other followers to make theirs.
const NOTICE: Duration = Duration::from_millis(10);
/// How long each follower leaves the election to the one before it in line.
const TURN: Duration = Duration::from_millis(50);

impl Replica {
    /// Call it when a leader's connection ends.
    pub(super) async fn replace_leader_if_gone(&self, raft: &Raft) -> io::Result<()> {
        let Ok(_alone) = self.seeking_leader.try_lock() else { return Ok(()) };
        let current_vote = || raft.metrics().borrow_watched().vote;
        let vote = current_vote();
        let leader = vote.leader_id.node_id;
        let Some(place) = self.place_in_line(leader) else { return Ok(()) };
        if !vote.committed || self.gate() != Gate::Open || !self.is_gone(leader).await {
            return Ok(());
        }
        // Until a leader has handed over, or been silent for long, Raft hears no candidate.
        let abdication = TransferLeaderRequest::new(vote, NOBODY, None);
        raft.handle_transfer_leader(abdication).await.map_err(io::Error::other)?.ok();
        sleep(NOTICE + TURN * place).await;
        if current_vote() == vote && !self.is_stopping() {
            raft.trigger().elect(true).await.map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Among the other voters. The line turns with each group, to share them out.
    fn place_in_line(&self, leader: NodeIndex) -> Option<u32> {
        let directory = &self.context.directory;
        let heirs = &directory.seating(self.group).voters - &[leader].into();
        let rank = heirs.iter().position(|node| *node == self.context.identity.index)?;
        let turns = directory.groups().iter().position(|group| *group == self.group)?;
        Some(((rank + turns) % heirs.len()) as u32)
    }

    async fn is_gone(&self, node: NodeIndex) -> bool {
        for _ in 0..DIALS_MAX {
            match self.context.directory.dial(node, Purpose::Introduction).await {
                Ok(_) => return false,
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => return true,
                Err(_) => sleep(NOTICE).await,
            }
        }
        false
    }
}
