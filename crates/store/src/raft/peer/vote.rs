//! Asking for votes, and making sure that they were all held at one moment.
//!
//! A voter may grant a vote, lose its disk, and be told by the rest that an older
//! leader still leads, all before the next voter hears of the election. Counting
//! both votes would then elect a second leader. So a candidate that has enough
//! votes asks for each again on the same connection, which a voter that has
//! restarted cannot answer. Whoever restarts after that is told of the election.
//!
//! A dial takes three round trips and a vote one, so a vote is asked for on its pre-vote's connection.

use std::collections::BTreeMap;
use std::f64::consts::GOLDEN_RATIO;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::raft::{VoteRequest, VoteResponse};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken as Latch;

use super::validator::check_term;
use crate::consensus::{Types, Vote};
use crate::membership::{Membership, Nodes};
use crate::net::Connection;
use crate::shape::NodeIndex;

/// How long a pre-vote's connection waits to be used. An older one may have died unnoticed.
const CONNECTION_LIFE: Duration = Duration::from_millis(500);

/// One replica's latest election.
#[derive(Default)]
pub(crate) struct Ballots {
    latest: Mutex<Option<Arc<Ballot>>>,
    canvasses: Mutex<BTreeMap<NodeIndex, Canvass>>,
    /// To the voters that have granted a pre-vote, with its term.
    connections: Arc<Mutex<BTreeMap<(NodeIndex, u64), Connection>>>,
}

/// The last time that one voter was asked for a pre-vote.
struct Canvass {
    began: Instant,
    /// With the term that it was asked about.
    granted: Option<(u64, VoteResponse<Types>)>,
}

struct Ballot {
    vote: Vote,
    /// Raft hears of no votes but these, so a membership that is out of date elects nobody.
    membership: Membership,
    /// The candidate and its voters, until they are a quorum.
    granted: Mutex<Nodes>,
    confirmed: Mutex<Nodes>,
    all_granted: Latch,
    all_confirmed: Latch,
}

impl Ballots {
    pub(super) fn keep_connection(&self, voter: NodeIndex, vote: Vote, connection: Connection) {
        let (connections, key) = (self.connections.clone(), (voter, vote.leader_id.term));
        connections.lock().insert(key, connection);
        tokio::spawn(async move {
            sleep(CONNECTION_LIFE).await;
            connections.lock().remove(&key);
        });
    }

    pub(super) fn take_connection(&self, voter: NodeIndex, vote: Vote) -> Option<Connection> {
        self.connections.lock().remove(&(voter, vote.leader_id.term))
    }

    /// Asks for a pre-vote, unless `voter` was asked within `slack`, which an election needs.
    /// Then its grant is repeated, since Raft counts only those that come in one round.
    pub(super) async fn canvass(
        &self,
        voter: NodeIndex,
        vote: Vote,
        slack: Duration,
        asking: impl Future<Output = io::Result<VoteResponse<Types>>>,
    ) -> io::Result<VoteResponse<Types>> {
        // Raft's random timeouts keep candidates apart only if dials are quicker than they are.
        let period =
            slack.mul_f64(1.0 + (f64::from(vote.leader_id.node_id) * GOLDEN_RATIO).fract());
        if let Some(last) = self.canvasses.lock().get(&voter)
            && last.began.elapsed() < period
        {
            let granted =
                last.granted.clone().filter(|(granted, _)| *granted == vote.leader_id.term);
            let (_, response) = granted.ok_or_else(|| io::Error::other("it was asked lately"))?;
            return Ok(response);
        }
        self.canvasses.lock().insert(voter, Canvass { began: Instant::now(), granted: None });
        let response = asking.await?;
        let granted = response.vote_granted.then(|| (vote.leader_id.term, response.clone()));
        self.canvasses.lock().entry(voter).and_modify(|last| last.granted = granted);
        Ok(response)
    }

    pub(super) async fn request(
        &self,
        (node, mut voter): (NodeIndex, Connection),
        request: &VoteRequest<Types>,
        membership: Membership,
    ) -> io::Result<VoteResponse<Types>> {
        let ballot = self.ballot_for(request.vote, membership);
        let response = ask(&mut voter, request).await?;
        if !response.vote_granted {
            return Ok(response);
        }
        ballot.grant(node)?;
        ballot.all_granted.cancelled().await;
        // A single vote and the candidate's own are held together as soon as it is granted.
        if ballot.granted.lock().len() == 2 {
            return Ok(response);
        }
        let response = ask(&mut voter, request).await?;
        if response.vote_granted {
            ballot.confirm(node);
            ballot.all_confirmed.cancelled().await;
        }
        Ok(response)
    }

    fn ballot_for(&self, vote: Vote, membership: Membership) -> Arc<Ballot> {
        let mut latest = self.latest.lock();
        let ballot = latest.take().filter(|ballot| ballot.vote == vote).unwrap_or_else(|| {
            let candidate = || Mutex::new([vote.leader_id.node_id].into());
            let (granted, confirmed) = (candidate(), candidate());
            let (all_granted, all_confirmed) = Default::default();
            Arc::new(Ballot { vote, membership, granted, confirmed, all_granted, all_confirmed })
        });
        latest.insert(ballot).clone()
    }
}

impl Ballot {
    fn grant(&self, node: NodeIndex) -> io::Result<()> {
        let mut granted = self.granted.lock();
        if self.membership.is_quorum(&granted) {
            return Err(io::Error::other("the election has votes enough"));
        }
        granted.insert(node);
        if self.membership.is_quorum(&granted) {
            self.all_granted.cancel();
        }
        Ok(())
    }

    fn confirm(&self, node: NodeIndex) {
        let mut confirmed = self.confirmed.lock();
        confirmed.insert(node);
        if *confirmed == *self.granted.lock() {
            self.all_confirmed.cancel();
        }
    }
}

pub(super) async fn ask(
    voter: &mut Connection,
    request: &VoteRequest<Types>,
) -> io::Result<VoteResponse<Types>> {
    voter.send(request).await?;
    let response: VoteResponse<Types> = voter.receive().await?;
    check_term(response.vote, request.vote)?;
    Ok(response)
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

    /// How many votes reach Raft at node 0, from nodes 2 and 3.
    async fn votes_counted(membership: &Membership, voters: [Connection; 2]) -> usize {
        let (ballots, request) = (Ballots::default(), VoteRequest::new(Vote::new(7, 0), None));
        let patience = Duration::from_secs(1);
        let asking = (2..).zip(voters).map(|voter| {
            let asking = ballots.request(voter, &request, membership.clone());
            crate::net::within(patience, asking).map(|vote| vote.is_ok())
        });
        futures::future::join_all(asking).await.into_iter().filter(|counted| *counted).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_voter_that_restarts_during_an_election_spoils_it() {
        let moving = Membership { outgoing: [0, 1, 2].into(), ..Membership::founding([0, 1, 3]) };
        for membership in [Membership::founding(0..5), moving] {
            assert_eq!(votes_counted(&membership, [voter(2), voter(2)]).await, 2);
            assert_eq!(votes_counted(&membership, [voter(1), voter(2)]).await, 0);
        }
    }
}
