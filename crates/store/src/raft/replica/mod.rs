//! One node's replica of one group: its life, and its side of every connection.
//!
//! Raft does not run until the replica has a floor, and every message that could
//! make it a voter or a leader passes the startup check here.

mod children;
mod forks;
mod hold_down;
mod leading;
mod longer_logs;
mod moves;
mod proposer;
mod requests;
mod roll_call;
mod start;
mod status;
mod succession;
mod upkeep;
mod vouched;
mod witnesses;

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::TryFutureExt;
use leaseflow_machines::{Claim, SoftAnswer};
use openraft::StorageHelper;
use openraft::raft::VoteRequest;
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, watch};

use self::hold_down::HoldDown;
use self::proposer::{Queue, Submitted};
use crate::command::ClaimOutcome;
use crate::consensus::HardState;
use crate::consensus::{Leadership, Types, Vote, epoch_of};
use crate::machine::{Machine, Saved};
use crate::membership::{Membership, Nodes};
use crate::net::detector::Crossings;
use crate::net::{Connection, Service};
use crate::raft::Raft;
use crate::raft::context::Context;
use crate::raft::log::Log;
use crate::raft::peer::deference::Extent;
use crate::raft::peer::fork::Fork;
use crate::raft::peer::validator::Validator;
use crate::raft::peer::{Peers, append, excerpt, snapshot};
use crate::rebalance::key_range::KeyRange;
use crate::rebalance::placement::PlacementMap;
use crate::shape::{Group, NodeIndex};
use crate::startup::{Obstacle, Report, Startup};
use crate::status::{GroupStatus, Phase};
use crate::threads::blocking;

pub(crate) struct Replica {
    context: Arc<Context>,
    group: Group,
    /// The last membership in its log, until Raft runs.
    first_membership: OnceCell<Membership>,
    peers: Peers,
    log: Log,
    machine: Machine,
    /// As the machine had it a moment ago.
    key_range: watch::Sender<KeyRange>,
    /// What the marker said of this group at the start.
    mark: Option<HardState>,
    startup: Mutex<Startup>,
    excused: Mutex<Nodes>,
    /// Whom an operator gave up on in the run before, if that ended only because it was belied.
    given_up_before: Nodes,
    /// Whether it has begun an incarnation, since it started or an operator last excused a node.
    has_drawn: AtomicBool,
    /// Set once the replica is no longer waiting.
    raft: OnceLock<Raft>,
    replays: Queue,
    requests: Queue,
    submitted: tokio::sync::Mutex<Submitted>,
    /// Whether it leads, but its quorum answers too late for Raft to take a proposal.
    is_too_far: AtomicBool,
    upkeep_wanted: Notify,
    /// Told again and again, for as long as the placement map has the group elsewhere.
    moved_away: Notify,
    receiving_snapshot: tokio::sync::Mutex<()>,
    seeking_leader: tokio::sync::Mutex<()>,
    ignored_leader: watch::Sender<Option<Vote>>,
    /// When it last had a leader.
    led_at: Mutex<Option<tokio::time::Instant>>,
    hold_down: Mutex<HoldDown>,
}

impl Replica {
    pub(crate) fn open(
        context: Arc<Context>,
        group: Group,
        log: Log,
        mark: Option<HardState>,
    ) -> io::Result<Self> {
        // Opening a damaged table may delete files of it, which only the log can make again.
        let purged = log.header().purged;
        if purged.is_some() && Saved::peek_applied(&*context.disk, group)? < purged {
            return Err(context.disk.condemn(format!("the table of {group} is behind its log")));
        }
        let (table, shape) = (context.disk.open_table(group)?, context.identity.shape);
        let (buffer_bytes, budget) = (context.buffer_share_bytes(), context.cache_budget.clone());
        let newest = context.directory.versions.newest;
        let (machine, applied) = Machine::over(table, group, shape, newest, buffer_bytes, budget)?;
        if !log.header().continues(applied) {
            return Err(context.disk.condemn(format!("the log of {group} does not fit its table")));
        }
        // An only replica is compared with no other, and must outlive damage to old entries.
        if shape.replicas > 1 {
            log.read_fingerprints()?;
        }
        mark.inspect(|mark| log.recall_commit(*mark));
        // One with no log is new here, or has lost what its node had when the operator spoke.
        let given_up_before =
            log.header().last.map(|_| context.run.given_up.lock().clone()).unwrap_or_default();
        context.disk.delete_other_tables(group)?;
        let others =
            &context.directory.membership(group).nodes() - &[context.identity.index].into();
        let (submitted, replays, requests) = Submitted::new();
        Ok(Self {
            startup: Mutex::new(Startup::Waiting(Obstacle::Awaiting(others.into_iter().collect()))),
            peers: Peers {
                directory: context.directory.clone(),
                group,
                fork: Arc::new(Fork::new(context.disk.stop(group)?)),
                matched: Arc::default(),
                second_round: Arc::default(),
                sent: Arc::default(),
                transfers: Arc::default(),
                witnessed: Arc::default(),
                me: context.identity.index,
                ballots: Arc::default(),
                deference: Arc::default(),
                metrics: Arc::default(),
                log: log.clone(),
                obsolete_end: Arc::default(),
                parts_replicated: Arc::default(),
            },
            context,
            group,
            first_membership: OnceCell::new(),
            log,
            machine,
            key_range: watch::Sender::default(),
            mark,
            excused: Mutex::default(),
            given_up_before,
            has_drawn: false.into(),
            raft: OnceLock::new(),
            replays,
            requests,
            submitted: submitted.into(),
            is_too_far: false.into(),
            upkeep_wanted: Notify::new(),
            moved_away: Notify::new(),
            receiving_snapshot: tokio::sync::Mutex::default(),
            seeking_leader: tokio::sync::Mutex::default(),
            ignored_leader: watch::Sender::default(),
            led_at: Mutex::default(),
            hold_down: Mutex::default(),
        })
    }

    /// Runs until the disk or Raft fails.
    pub(crate) async fn run(&self) -> io::Result<Infallible> {
        self.stay_stopped().await?;
        let stake = tokio::select! {
            biased;
            stake = self.peers.fork.wait() => stake,
            failure = self.take_part() => return failure,
        };
        self.stand_apart(stake).await
    }

    async fn take_part(&self) -> io::Result<Infallible> {
        let led_before = self.log.header().vote.map(|vote| epoch_of(vote.leader_id));
        self.peers.deference.record_start();
        let raft = self.start().await?;
        let has_peers = self.context.identity.shape.replicas > 1;
        let living = async {
            self.catch_up(raft).await?;
            self.balance_leaders(raft).await
        };
        tokio::select! {
            biased;
            failure = self.propose(raft) => failure,
            failure = self.peers.hold_second_rounds(raft), if has_peers => failure,
            failure = self.lead(raft, led_before.unwrap_or_default()) => failure,
            failure = living => failure,
            failure = self.replace_impaired_leaders(raft) => failure,
            failure = self.peers.survey_ahead(), if has_peers => failure,
            failure = self.copy_longer_logs(raft) => failure,
            failure = self.give_up_longer_logs(raft) => failure,
            failure = self.publish_placement(raft) => failure,
            failure = self.expose_fork(raft) => failure,
            failure = self.call_the_roll(raft), if has_peers => failure,
            failure = self.judge_witnesses(raft) => failure,
            failure = self.raise_children() => failure,
            failure = self.drop_copies(raft) => failure,
            failure = self.bound_log(raft) => failure,
            failure = self.log.save_commits_when_idle(), if has_peers => failure,
        }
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
            () = self.until_moved_away(), if !matches!(service, Service::Report) => {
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
            (Service::Excerpt, _) => excerpt::serve(caller, &self.log).await,
            (Service::Extent, _) => self.serve_extent(caller).await,
            (_, None) => Err(io::Error::other("this replica is waiting to start")),
            (Service::Requests(seen), Some(raft)) => self.serve_requests(caller, seen, raft).await,
            (Service::StepAside, Some(raft)) => self.serve_step_aside(caller, raft).await,
            (Service::Move, Some(raft)) => self.serve_move(caller, raft).await,
            (Service::Contradict, Some(_)) => self.serve_contradiction(caller).await,
            (Service::SaveCommits, Some(_)) => self.peers.serve_second_rounds(caller).await,
            (Service::Append, Some(raft)) => {
                caller.send(&self.log.last_fingerprints()).await?;
                let served =
                    append::serve(caller, raft, self.validator(raft), self.crossings()).await;
                served.and(self.replace_leader_if_gone(raft).await)
            }
            (Service::Vote, Some(raft)) => loop {
                let voting = raft.vote(self.hear_candidate(&mut caller).await?);
                let response = caller.while_open(voting.map_err(io::Error::other)).await?;
                caller.send(&response).await?;
            },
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
                caller.send(&response).await
            }
            (Service::Snapshot, Some(raft)) => self.receive_snapshot(caller, raft).await,
            (Service::TransferLeader, Some(raft)) => {
                let request = caller.receive().await?;
                if self.startup() != Startup::Voting || self.is_stopping() {
                    return Err(io::Error::other("this replica may not campaign yet"));
                }
                let taking_over = raft.handle_transfer_leader(request).map_err(io::Error::other);
                let response = caller.while_open(taking_over).await?;
                caller.send(&response).await
            }
        }
    }

    async fn receive_snapshot(&self, caller: Connection, raft: &Raft) -> io::Result<()> {
        let _alone = self.receiving_snapshot.try_lock().map_err(io::Error::other)?;
        let (disk, group) = (self.context.disk.clone(), self.group);
        let staged = blocking(move || disk.stage_table(group)).await?;
        snapshot::receive(caller, staged, raft, (&self.peers, &self.machine), self.validator(raft))
            .await?;
        self.context.metrics.snapshots_installed.inc();
        Ok(())
    }

    pub(crate) async fn claim(&self, claim: &Claim) -> io::Result<ClaimOutcome> {
        let outcome = self.machine.claim(claim, self.context.now_ms()).await?;
        if let ClaimOutcome::Answered(reply) = &outcome
            && reply.answers.contains(&SoftAnswer::NotYet)
        {
            // The table may be full.
            self.upkeep_wanted.notify_one();
        }
        Ok(outcome)
    }

    /// Stops waiting for `node`, for this start only, or the next if this one is belied.
    pub(crate) fn go_on_without(&self, node: NodeIndex) {
        if node == self.context.identity.index {
            self.peers.fork.give_up();
        }
        self.peers.deference.give_up_on(node);
        if self.startup() != Startup::Voting && (self.is_awaiting(node) || self.is_member(node)) {
            tracing::warn!(group = %self.group, node, "an operator gave up on a node's data");
            let mut excused = self.excused.lock();
            excused.insert(node);
            self.has_drawn.store(false, Ordering::Relaxed);
        }
    }

    pub(crate) fn status(&self) -> GroupStatus {
        let key_range = self.key_range.borrow();
        let (startup, raft) = (self.startup(), self.raft.get());
        let overdue = self.peers.deference.overdue(self.log.header().last);
        let mut status =
            GroupStatus::new(self.group, &self.context, &startup, overdue, &key_range, raft);
        if self.is_too_far.load(Ordering::Relaxed) {
            status.advice = Some(proposer::TOO_FAR.into());
        }
        if let advice @ Some(_) = self.fork_advice() {
            (status.phase, status.leader, status.advice) = (Phase::Stopped, None, advice);
            status.awaiting.clear();
        }
        status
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

    fn startup(&self) -> Startup {
        self.startup.lock().clone()
    }

    fn is_awaiting(&self, node: NodeIndex) -> bool {
        self.status().awaiting.contains(&node)
    }

    fn is_member(&self, node: NodeIndex) -> bool {
        self.context.directory.membership(self.group).nodes().contains(&node)
    }

    async fn until_moved_away(&self) {
        while self.is_member(self.context.identity.index) {
            self.moved_away.notified().await;
        }
    }

    fn is_stopping(&self) -> bool {
        self.context.is_stopping.load(Ordering::Relaxed)
    }

    fn is_impaired(&self, node: NodeIndex) -> bool {
        node != self.context.identity.index && self.context.directory.detector.is_impaired(node)
    }

    fn wants_to_replace(&self, vote: Vote) -> bool {
        vote.committed && self.is_impaired(vote.leader_id.node_id) && self.note_impaired(vote)
    }

    /// Says whether that leader's hold-down has run out.
    fn note_impaired(&self, Vote { leader_id, .. }: Vote) -> bool {
        let is_preferred = self.preferred_leader() == Some(leader_id.node_id);
        self.hold_down.lock().has_run_out(leader_id, is_preferred, &self.context.directory.detector)
    }

    fn crossings(&self) -> &Crossings {
        &self.context.directory.detector.crossings
    }

    fn preferred_leader(&self) -> Option<NodeIndex> {
        self.context.directory.placement().preferred_leader(self.context.identity.shape, self.group)
    }

    fn validator(&self, raft: &Raft) -> Validator {
        let (others, fork) = (self.context.other_nodes(), self.peers.fork.clone());
        let (log, ignored) = (self.log.clone(), self.ignored_leader.subscribe());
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

    fn leading(&self) -> Option<Leadership> {
        Some(*self.raft.get()?.as_leader().ok()?.leader_id())
    }

    async fn report(&self) -> io::Result<Report> {
        let (open, stopping) = (self.startup() == Startup::Voting, self.is_stopping());
        let is_in_doubt = self.is_in_doubt();
        let lost = self.mark.and_then(|mark| mark.position).filter(|_| !open);
        // In this order, so that each is at least as late as the one before.
        let filled_by = self.machine.filled_by();
        let (hard_state, membership) = (self.log.hard_state().await?, self.membership().await?);
        let (leading, committed_membership) =
            (self.leading(), self.context.directory.membership(self.group));
        let wants_new_leader = hard_state.vote.is_some_and(|vote| self.wants_to_replace(vote));
        Ok(Report {
            hard_state,
            lost,
            open,
            is_in_doubt,
            leading,
            membership,
            committed_membership,
            stopping,
            wants_new_leader,
            warm: self.machine.is_cache_warm(),
            filled_by,
        })
    }

    /// The last membership in its log.
    async fn membership(&self) -> io::Result<Membership> {
        if let Some(raft) = self.raft.get() {
            let read =
                raft.with_raft_state(|raft| Membership::of(raft.membership_state.effective()));
            return read.await.map_err(io::Error::other);
        }
        let reading = self.first_membership.get_or_try_init(async || {
            self.found().await?;
            let (mut log, mut machine) = (self.log.clone(), self.machine.clone());
            let found = StorageHelper::new(&mut log, &mut machine).get_membership().await;
            let found = found.map_err(io::Error::other)?;
            self.context
                .learn(PlacementMap::of_group(self.group, Membership::of(found.committed())))
                .await?;
            Ok(Membership::of(found.effective()))
        });
        reading.await.cloned()
    }
}
