//! A replica's part in a [failover](super).

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{Instant, sleep, timeout};

use crate::consensus::Vote;
use crate::membership::Nodes;
use crate::net::{Connection, Purpose, Service};
use crate::raft::replica::Replica;
use crate::raft::{Raft, leader_in_touch};
use crate::rollback::startup::{NOBODY, Startup};
use crate::shape::{Group, NodeIndex};

/// A dying process may close its connections before its port, and hang up on a first dial.
const DIALS_MAX: usize = 3;
/// Between dials, and for the other followers to make theirs.
const NOTICE: Duration = Duration::from_millis(10);
/// How long each follower leaves the election to the one before it in line.
const TURN: Duration = Duration::from_millis(50);
const IMPAIRMENT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Between attempts, which cost a dial to each voter.
const ATTEMPT_PAUSE: Duration = Duration::from_millis(200);
/// If no other leader is elected in this time, the impaired one is better than none.
const IGNORING_MAX: Duration = Duration::from_secs(1);
/// After this long with no leader, an impaired candidate is better than none.
const SHUNNING_MAX: Duration = Duration::from_secs(2);

impl Replica {
    /// Call it when a leader's connection ends.
    pub(crate) async fn replace_leader_if_gone(&self, raft: &Raft) -> io::Result<()> {
        let Ok(_alone) = self.failover.seeking_leader.try_lock() else { return Ok(()) };
        let vote = current_vote(raft);
        if self.may_succeed(vote) && self.is_gone(vote.leader_id.node_id).await {
            self.campaign_in_turn(raft, vote).await?;
        }
        Ok(())
    }

    pub(crate) async fn replace_impaired_leaders(&self, raft: &Raft) -> io::Result<Infallible> {
        loop {
            sleep(IMPAIRMENT_CHECK_INTERVAL).await;
            if leader_in_touch(raft, IMPAIRMENT_CHECK_INTERVAL).is_some() {
                *self.failover.led_at.lock() = Some(Instant::now());
            }
            let vote = current_vote(raft);
            let leader = vote.leader_id.node_id;
            // A replica's own turn counts in a series of impaired leaders, as the others' do.
            if self.leading().is_some() && self.context.directory.detector.is_impaired(leader) {
                self.note_impaired(vote);
            }
            if !self.may_succeed(vote) || !self.wants_to_replace(vote) {
                continue;
            }
            let membership = self.context.directory.membership(self.group);
            let sound = self.sound_nodes();
            if !membership.is_quorum(&sound) {
                self.ask_to_step_aside(leader).await;
            } else if membership.is_quorum(&self.voters_against(vote, &sound).await) {
                tracing::warn!(
                    group = %self.group,
                    "replacing store node {leader} as leader, since it is slow or out of reach"
                );
                *self.failover.ignored_leader.lock() = Some(vote);
                // For the entries that were let in before, which would renew its lease.
                sleep(NOTICE).await;
                self.campaign_in_turn(raft, vote).await?;
                let mut server = raft.server_metrics();
                timeout(IGNORING_MAX, server.wait_until(|server| server.vote != vote)).await.ok();
                *self.failover.ignored_leader.lock() = None;
            }
            sleep(ATTEMPT_PAUSE).await;
        }
    }

    pub(crate) fn is_impaired(&self, node: NodeIndex) -> bool {
        node != self.context.identity.index && self.context.directory.detector.is_impaired(node)
    }

    pub(crate) fn wants_to_replace(&self, vote: Vote) -> bool {
        vote.committed && self.is_impaired(vote.leader_id.node_id) && self.note_impaired(vote)
    }

    /// Says whether that leader's hold-down has run out.
    fn note_impaired(&self, Vote { leader_id, .. }: Vote) -> bool {
        let is_preferred = self.preferred_leader() == Some(leader_id.node_id);
        self.failover.hold_down.lock().has_run_out(
            leader_id,
            is_preferred,
            &self.context.directory.detector,
        )
    }

    fn sound_nodes(&self) -> Nodes {
        let nodes = self.context.directory.membership(self.group).nodes();
        nodes.into_iter().filter(|node| !self.is_impaired(*node)).collect()
    }

    /// An impaired node that won would only be replaced. One that lost would have a later term, and
    /// depose the winner with it when its packets got through.
    pub(crate) fn awaits_better_than(&self, candidate: NodeIndex) -> bool {
        self.is_impaired(candidate)
            && self.failover.led_at.lock().is_some_and(|at| at.elapsed() < SHUNNING_MAX)
            && self.context.directory.membership(self.group).is_quorum(&self.sound_nodes())
    }

    /// Those of `sound` that want another leader than that of `vote`, or are campaigning against it.
    async fn voters_against(&self, vote: Vote, sound: &Nodes) -> Nodes {
        let mut reports = self.ask_for_reports(sound).await;
        reports.retain(|node, report| {
            let Some(theirs) = report.hard_state.vote.filter(|_| report.open) else { return false };
            let is_campaigning = !theirs.committed && theirs.leader_id.node_id == *node;
            theirs == vote && report.wants_new_leader || theirs > vote && is_campaigning
        });
        reports.into_keys().collect()
    }

    /// Every commit will still need that node, so this helps only if its link to this one is good.
    async fn ask_to_step_aside(&self, leader: NodeIndex) {
        let (directory, me) = (&self.context.directory, self.context.identity.index);
        if directory.detector.is_impaired_only_for_clients(leader) && !self.is_stopping() {
            let purpose = Purpose::Replica(self.group, Service::StepAside);
            let offer = (me, directory.detector.clients_served(me));
            directory.converse::<()>(leader, purpose, &offer).await.ok();
        }
    }

    /// Two nodes that each reach some of the clients would take turns for ever, were it not for the count.
    pub(crate) async fn serve_step_aside(
        &self,
        mut caller: Connection,
        raft: &Raft,
    ) -> io::Result<()> {
        let (successor, clients): (NodeIndex, usize) = caller.receive().await?;
        let (directory, me) = (&self.context.directory, self.context.identity.index);
        if self.leading().is_some()
            && directory.membership(self.group).voters.contains(&successor)
            && clients > directory.detector.clients_served(me)
        {
            tracing::warn!(
                group = %self.group,
                "handing over to store node {successor}, which more workers can reach"
            );
            self.transfer_to(successor, raft).await;
        }
        caller.send(&()).await
    }

    fn may_succeed(&self, vote: Vote) -> bool {
        let me = self.context.identity.index;
        let is_in_line = me != vote.leader_id.node_id
            && self.context.directory.membership(self.group).voters.contains(&me);
        vote.committed && is_in_line && self.startup() == Startup::Voting
    }

    async fn campaign_in_turn(&self, raft: &Raft, vote: Vote) -> io::Result<()> {
        let Some(place) = self.place_in_line(vote.leader_id.node_id) else { return Ok(()) };
        // Until a leader has handed over, or been silent for long, Raft hears no candidate.
        let abdication = TransferLeaderRequest::new(vote, NOBODY, None);
        raft.handle_transfer_leader(abdication).await.map_err(io::Error::other)?.ok();
        sleep(NOTICE + TURN * place).await;
        if current_vote(raft) == vote && !self.is_stopping() {
            raft.trigger().elect(true).await.map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// Among the other voters. The line turns with each group of the same voters, to share those out.
    fn place_in_line(&self, leader: NodeIndex) -> Option<u32> {
        let directory = &self.context.directory;
        let voters = directory.membership(self.group).voters;
        let successors = &voters - &[leader].into();
        let rank = successors.iter().position(|node| *node == self.context.identity.index)?;
        let is_alike = |group: &Group| directory.membership(*group).voters == voters;
        let turns =
            directory.groups().into_iter().filter(is_alike).position(|it| it == self.group)?;
        Some(((rank + turns) % successors.len()) as u32)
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

fn current_vote(raft: &Raft) -> Vote {
    raft.metrics().borrow_watched().vote
}
