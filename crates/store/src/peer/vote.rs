//! Asking for votes, and making sure that they were all held at one moment.
//!
//! A voter may grant a vote, lose its disk, and be told by the rest that an older
//! leader still leads, all before the next voter hears of the election. Counting
//! both votes would then elect a second leader. So a candidate that has enough
//! votes asks for each again on the same connection, which a voter that has
//! restarted cannot answer. Whoever restarts after that is told of the election.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use openraft::raft::{VoteRequest, VoteResponse};
use tokio::sync::Barrier;

use crate::consensus::{Types, Vote};
use crate::net::Connection;

/// One replica's latest election.
pub(crate) struct Ballots {
    /// How many votes it needs beside its own.
    needed: usize,
    latest: Mutex<Option<Arc<Ballot>>>,
}

struct Ballot {
    vote: Vote,
    granted: AtomicUsize,
    together: Barrier,
}

impl Ballots {
    pub(crate) fn new(majority: usize) -> Self {
        Self { needed: majority - 1, latest: Mutex::default() }
    }

    pub(super) async fn request(
        &self,
        mut voter: Connection,
        request: &VoteRequest<Types>,
    ) -> io::Result<VoteResponse<Types>> {
        let ballot = self.ballot_for(request.vote);
        let response = ask(&mut voter, request).await?;
        // A single vote and the candidate's own are held together as soon as it is granted.
        if !response.vote_granted || self.needed == 1 {
            return Ok(response);
        }
        if ballot.granted.fetch_add(1, Ordering::Relaxed) >= self.needed {
            return Err(io::Error::other("the election has votes enough"));
        }
        ballot.together.wait().await;
        let response = ask(&mut voter, request).await?;
        if response.vote_granted {
            ballot.together.wait().await;
        }
        Ok(response)
    }

    fn ballot_for(&self, vote: Vote) -> Arc<Ballot> {
        let mut latest = self.latest.lock().expect("nothing panics while it holds the ballot");
        let ballot = latest.take().filter(|ballot| ballot.vote == vote).unwrap_or_else(|| {
            Arc::new(Ballot { vote, granted: 0.into(), together: Barrier::new(self.needed) })
        });
        latest.insert(ballot).clone()
    }
}

pub(super) async fn ask(
    voter: &mut Connection,
    request: &VoteRequest<Types>,
) -> io::Result<VoteResponse<Types>> {
    voter.send(request).await?;
    voter.receive().await
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Grants `grants` requests, and then restarts.
    fn voter(grants: usize) -> Connection {
        let (near, far) = tokio::io::duplex(1 << 10);
        tokio::spawn(async move {
            let mut candidate = Connection::over(far);
            for _ in 0..grants {
                let request: VoteRequest<Types> = candidate.receive().await?;
                candidate.send(&VoteResponse::<Types>::new(request.vote, None, true)).await?;
            }
            io::Result::Ok(())
        });
        Connection::over(near)
    }

    /// How many votes reach Raft in a group of five.
    async fn votes_counted(voters: [Connection; 2]) -> usize {
        let (ballots, request) = (Ballots::new(3), VoteRequest::new(Vote::new(7, 0), None));
        let patience = std::time::Duration::from_secs(1);
        let asking = voters.map(|voter| {
            crate::net::within(patience, ballots.request(voter, &request)).map(|vote| vote.is_ok())
        });
        futures::future::join_all(asking).await.into_iter().filter(|counted| *counted).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_voter_that_restarts_during_an_election_spoils_it() {
        assert_eq!(votes_counted([voter(2), voter(2)]).await, 2);
        assert_eq!(votes_counted([voter(1), voter(2)]).await, 0);
    }
}
