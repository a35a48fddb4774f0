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
