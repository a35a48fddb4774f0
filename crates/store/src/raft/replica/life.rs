//! A replica's tasks, and its side of every connection: where the parts are put together.
//!
//! Raft does not run until the replica has a catch-up target, and every message that could
//! make it a voter or a leader passes the startup check here.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use openraft::raft::VoteRequest;
use tokio::time::{Instant, sleep};

use super::Replica;
use crate::consensus::{Types, Vote, epoch_of};
use crate::health::detector::Crossings;
use crate::net::{Connection, PATIENCE_MAX, Service, within};
use crate::raft::Raft;
use crate::raft::peer::append;
use crate::raft::peer::validator::Validator;
use crate::rollback::excerpt;
use crate::rollback::log_check::Extent;

const RETURN_CHECK_INTERVAL: Duration = Duration::from_millis(40);

impl Replica {
    /// Runs until the disk or Raft fails.
    pub(crate) async fn run(&self) -> io::Result<Infallible> {
        self.stay_stopped().await?;
        let stake = tokio::select! {
            biased;
            stake = self.peers.fork.wait() => stake,
            never = self.stop_if_disowned() => match never {},
            failure = self.take_part() => return failure,
            failure = self.release_needless_deposits() => return failure,
        };
        self.stand_apart(stake).await
    }

    async fn take_part(&self) -> io::Result<Infallible> {
        while self.context.has_moved_away(self.group) {
            sleep(RETURN_CHECK_INTERVAL).await;
        }
        let led_before = self.log.header().vote.map(|vote| epoch_of(vote.leader_id));
        self.peers.log_check.record_start(Instant::now());
        let raft = self.start().await?;
        let has_peers = self.context.identity.shape.replicas > 1;
        let living = async {
            self.catch_up(raft).await?;
            self.balance_leaders(raft).await
        };
        let mut tasks = vec![
            self.propose(raft).boxed(),
            self.lead(raft, led_before.unwrap_or_default()).boxed(),
            living.boxed(),
            self.replace_impaired_leaders(raft).boxed(),
            self.copy_longer_logs(raft).boxed(),
            self.give_up_longer_logs(raft).boxed(),
            self.publish_placement(raft).boxed(),
            self.restate_membership(raft).boxed(),
            self.expose_fork(raft).boxed(),
            self.judge_witnesses(raft).boxed(),
            self.raise_children(raft).boxed(),
            self.watch_for_forgotten_children(raft).boxed(),
            self.drop_copies(raft).boxed(),
            self.track_sizes().boxed(),
            self.note_when_level(raft).boxed(),
            self.bound_log(raft).boxed(),
        ];
        if has_peers {
            tasks.extend([
                self.peers.hold_second_rounds(raft).boxed(),
                self.track_distance().boxed(),
                self.peers.survey_ahead().boxed(),
                self.call_the_roll(raft).boxed(),
                self.shorten_backlogs(raft).boxed(),
                self.yield_to_wider_reach(raft).boxed(),
                self.take_back_in_turn(raft).boxed(),
                self.watch_own_pace(raft).boxed(),
                self.log.save_commits_when_idle().boxed(),
            ]);
        }
        // Unlike a select, this polls only the one that was woken, and every request wakes the first.
        FuturesUnordered::from_iter(tasks).select_next_some().await
    }

    /// A replica that has moved away only reports. Its log may not show the move, and with others
    /// like it, it could otherwise be a second group.
    pub(crate) async fn serve(&self, mut caller: Connection, service: Service) -> io::Result<()> {
        if let Some(reason) = self.peers.fork.reason() {
            return match service {
                // No election is to wait for its log.
                Service::Extent => caller.send(&Extent::default()).await,
                _ => Err(io::Error::other(reason)),
            };
        }
        tokio::select! {
            biased;
            _ = self.peers.fork.wait() => self.peers.fork.check(),
            () = self.until_moved_away(), if !matches!(service, Service::Report | Service::Reclaim(_)) => {
                Err(io::Error::other("this replica has moved to another node"))
            }
            served = self.provide(caller, service) => served,
        }
    }

    async fn provide(&self, mut caller: Connection, service: Service) -> io::Result<()> {
        if let Service::Requests(Some(entry)) = service {
            self.hear_witness(entry);
        }
        match (service, self.raft.get()) {
            (Service::Report, Some(_)) => {
                let report = caller.while_open(self.report()).await?;
                caller.send(&report).await
            }
            (Service::Report, None) => {
                // This report may found the group, which must not stop halfway.
                caller.while_open(self.log.hard_state()).await?;
                caller.send(&self.report().await?).await
            }
            (Service::Deposit(node), _) => self.serve_deposit(caller, node).await,
            (Service::Reclaim(node), _) => self.serve_reclaim(caller, node).await,
            (Service::Release(node), _) => self.serve_release(caller, node).await,
            (Service::Excerpt, _) => excerpt::serve(caller, &self.log).await,
            (Service::Extent, _) => self.serve_extent(caller).await,
            (Service::Verdict(node), _) => self.peers.serve_verdict(caller, node).await,
            (Service::Holdings, _) => {
                let holdings = caller.while_open(self.peers.holdings()).await?;
                caller.send(&holdings).await
            }
            (_, None) => Err(io::Error::other("this replica is waiting to start")),
            (Service::Requests(seen), Some(raft)) => self.serve_requests(caller, seen, raft).await,
            (Service::StepAside, Some(raft)) => self.serve_step_aside(caller, raft).await,
            (Service::Move, Some(raft)) => self.serve_move(caller, raft).await,
            (Service::Heal, Some(raft)) => self.serve_healing(caller, raft).await,
            (Service::Summary, Some(_)) => self.serve_summary(caller).await,
            (Service::Contradict, Some(_)) => self.serve_contradiction(caller).await,
            (Service::SaveCommits, Some(_)) => self.peers.serve_second_rounds(caller).await,
            (Service::Append, Some(raft)) => {
                self.prepare_to_follow(raft).await?;
                caller.send(&self.log.last_fingerprints()).await?;
                let served =
                    append::serve(caller, raft, self.validator(raft), self.crossings()).await;
                served.and(self.replace_leader_if_gone(raft).await)
            }
            (Service::Vote, Some(raft)) => self.serve_votes(caller, raft).await,
            (Service::PreVote, Some(raft)) => {
                let request = self.hear_candidate(&mut caller).await?;
                let candidate = request.vote.leader_id.node_id;
                let slack = self.context.directory.patience(candidate, Duration::ZERO);
                if self.log.is_vote_settling(slack) {
                    return Err(io::Error::other("the last election has not had time to end"));
                }
                if self.awaits_better_than(candidate) {
                    return Err(io::Error::other("that candidate is impaired"));
                }
                let position = request.last_log_id;
                let voting = raft.pre_vote(request).map_err(io::Error::other);
                let response = caller.while_open(voting).await?;
                if response.vote_granted {
                    self.peers.check_candidate(position).await?;
                }
                caller.send(&response).await?;
                // The candidate may go on to ask for the vote itself.
                within(PATIENCE_MAX, self.serve_votes(caller, raft)).await
            }
            (Service::Snapshot, Some(raft)) => self.receive_snapshot(caller, raft).await,
            (Service::TransferLeader, Some(raft)) => self.serve_transfer(caller, raft).await,
        }
    }

    async fn serve_votes(&self, mut caller: Connection, raft: &Raft) -> io::Result<()> {
        loop {
            let voting = raft.vote(self.hear_candidate(&mut caller).await?);
            let response = caller.while_open(voting.map_err(io::Error::other)).await?;
            caller.send(&response).await?;
        }
    }

    async fn hear_candidate(&self, caller: &mut Connection) -> io::Result<VoteRequest<Types>> {
        let request: VoteRequest<Types> = caller.receive().await?;
        let Vote { leader_id, committed } = request.vote;
        let is_candidate = !committed && self.context.other_nodes().contains(&leader_id.node_id);
        if !is_candidate || !self.startup().hears_candidate(request.last_log_id) {
            return Err(io::Error::other("this replica may not vote for that candidate"));
        }
        self.peers.check_term(request.vote)?;
        Ok(request)
    }

    pub(crate) async fn until_moved_away(&self) {
        while self.is_member(self.context.identity.index) {
            self.moved_away.notified().await;
        }
    }

    pub(crate) fn crossings(&self) -> &Crossings {
        &self.context.directory.detector.crossings
    }

    pub(super) fn validator(&self, raft: &Raft) -> Validator {
        let (others, fork) = (self.context.other_nodes(), self.peers.fork.clone());
        let (log, ignored) = (self.log.clone(), self.failover.ignored_leader.clone());
        let directory = self.context.directory.clone();
        Validator {
            group: self.group,
            others,
            directory,
            metrics: raft.metrics(),
            log,
            fork,
            ignored,
        }
    }
}
