//! A leader's side of moving its group to other nodes, and of stepping down.
//!
//! A move is three entries of the log: the newcomers become learners, then old and
//! new voters decide together, then the new ones alone. Each step is chosen from
//! the log and nothing else, so any leader can take up a move, or turn it elsewhere.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::time::Duration;

use futures::future::{join, join_all};
use itertools::Itertools;
use openraft::async_runtime::WatchReceiver;
use openraft::{EntryPayload, Precondition};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use crate::command::{NoStep, Stepped};
use crate::consensus::LogId;
use crate::control::desired::DesiredPlacement;
use crate::control::placement::PlacementMap;
use crate::membership::{Membership, Nodes};
use crate::net::{Connection, DIAL_TIMEOUT, Purpose, Service};
use crate::raft::replica::Replica;
use crate::raft::{Raft, leader_in_touch};
use crate::rollback::startup::Report;
use crate::shape::NodeIndex;

/// A learner has caught up once it is less than this far behind.
const LAG_MAX: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(500);
const TURN_TIMEOUT: Duration = Duration::from_secs(1);
/// A leader that takes longer to save a command's desired placement, or its own log, gives way.
const SAVE_TIMEOUT: Duration = Duration::from_secs(2);
const SILENCE_MAX: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
enum Asker {
    Operator,
    /// It chose its target for the membership of this entry.
    Controller {
        since: Option<LogId>,
    },
}

impl Replica {
    pub(crate) async fn serve_move(&self, mut caller: Connection, raft: &Raft) -> io::Result<()> {
        let (desired, target): (DesiredPlacement, Nodes) = caller.receive().await?;
        self.context.healing.record_command();
        self.serve_step(caller, desired, target, Asker::Operator, raft).await
    }

    pub(crate) async fn serve_healing(
        &self,
        mut caller: Connection,
        raft: &Raft,
    ) -> io::Result<()> {
        let (desired, target, since) = caller.receive().await?;
        self.serve_step(caller, desired, target, Asker::Controller { since }, raft).await
    }

    async fn serve_step(
        &self,
        mut caller: Connection,
        desired: DesiredPlacement,
        target: Nodes,
        asker: Asker,
        raft: &Raft,
    ) -> io::Result<()> {
        if leader_in_touch(raft, SILENCE_MAX) != Some(self.context.identity.index) {
            return Err(io::Error::other("this replica does not lead"));
        }
        let stepping = async {
            let news = PlacementMap { desired: desired.clone(), ..PlacementMap::default() };
            let node = self.context.identity.index;
            let slow = Err(NoStep::NotYet(format!("the disk of store node {node} is slow")));
            let Ok(saved) = timeout(SAVE_TIMEOUT, self.context.learn(news)).await else {
                // Nothing else would unseat it, since its followers can commit without it.
                self.step_down(raft, true).await;
                return Ok(slow);
            };
            saved?;
            // A move needs the leader's report, which waits for its log.
            if self.is_log_behind_a_successors(raft).await && self.step_down(raft, true).await {
                return Ok(slow);
            }
            Ok(self.step_towards(&desired, target, asker, raft).await)
        };
        let stepped = caller.while_open(stepping).await?;
        caller.send(&stepped).await
    }

    /// The time counts from a successor's report. If every disk is slow, a handover only adds to
    /// the logs, and the next leader would give way too.
    async fn is_log_behind_a_successors(&self, raft: &Raft) -> bool {
        let mut syncing = pin!(self.log.hard_state());
        timeout(LAG_MAX, &mut syncing).await.is_err()
            && self.successor(raft, true).await.is_some()
            && timeout(SAVE_TIMEOUT, syncing).await.is_err()
    }

    fn check_desired(&self, desired: &DesiredPlacement) -> Result<(), NoStep> {
        if self.context.directory.placement().desired > *desired {
            Err(NoStep::TakenOver)
        } else {
            Ok(())
        }
    }

    async fn step_towards(
        &self,
        desired: &DesiredPlacement,
        target: Nodes,
        asker: Asker,
        raft: &Raft,
    ) -> Stepped {
        self.check_desired(desired)?;
        let is_known = target.is_subset(&self.context.directory.nodes());
        if !is_known || target.len() != usize::from(self.context.identity.shape.replicas) {
            return Err(NoStep::NotYet("its leader has not heard of all those nodes".into()));
        }
        let metrics = raft.metrics().borrow_watched().clone();
        let now = Membership::of(&metrics.committed_membership_config);
        if now.since != *metrics.membership_config.log_id() {
            return Err(NoStep::NotYet("its last step has not reached a majority".into()));
        }
        self.context.learn(PlacementMap::of_group(self.group, now.clone())).await?;
        if let Asker::Controller { since } = asker
            && (since != now.since || self.context.healing.is_commanded())
        {
            return Err(NoStep::TakenOver);
        }

        let newcomers = &target - &now.voters;
        let next = if !now.outgoing.is_empty() {
            if !now.voters.contains(&self.context.identity.index) {
                self.step_down(raft, false).await;
                return Ok(now);
            }
            Membership { outgoing: Nodes::new(), ..now }
        } else if now.learners != newcomers {
            if !newcomers.is_empty() {
                self.shorten_busy_log(&now.voters, &target, raft).await?;
            }
            Membership { learners: newcomers, ..now }
        } else if newcomers.is_empty() {
            return Ok(now);
        } else {
            self.check_fit_to_vote(&now, &target, raft).await?;
            for node in &now.voters - &target {
                if matched(raft, node) < now.since {
                    self.note_departure(raft, node, matched(raft, node)).await?;
                }
            }
            Membership { voters: target, outgoing: now.voters, learners: Nodes::new(), ..now }
        };
        // Choosing the step may have taken a while.
        self.check_desired(desired)?;
        let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: next.since };
        let written = raft.append_membership(next.to_raft(), EntryPayload::Blank, [unchanged]);
        let written = written.await.map_err(|error| match error.forward_to_leader() {
            Some(_) => io::Error::other("its leader has just changed"),
            None => io::Error::other(error),
        });
        Ok(Membership { since: Some(written?.log_id), ..next })
    }

    /// A learner gets a vote only once it is past its startup check, and knows of its membership
    /// for good.
    async fn check_fit_to_vote(
        &self,
        now: &Membership,
        target: &Nodes,
        raft: &Raft,
    ) -> io::Result<()> {
        let untold = self.context.exchange_placements(&now.learners).await?;
        if untold.is_empty() && self.keep_pace(now, target, raft).await {
            return Ok(());
        }
        let (reports, end) = (self.ask_for_reports(target).await, self.log.header().last);
        for &node in &now.learners {
            let unfit = |why| Err(io::Error::other(format!("store node {node} {why}")));
            let Some(report) = reports.get(&node) else { return unfit("has not reported") };
            let keeping_up = async {
                while matched(raft, node) < end {
                    sleep(POLL_INTERVAL).await;
                }
            };
            let is_member = report.open && report.committed_membership.since >= now.since;
            if !is_member || timeout(LAG_MAX * self.stretch.get(), keeping_up).await.is_err() {
                return unfit("is copying it");
            }
        }
        let open = reports.iter().filter(|(_, report)| report.open).map(|(node, _)| *node);
        if !Membership::founding(target.clone()).is_quorum(&open.collect()) {
            return Err(io::Error::other("too few of the nodes that would have it are ready"));
        }
        Ok(())
    }

    /// Hands the group to a voter that can lead, and keeps up. Says whether there was one.
    pub(super) async fn step_down(&self, raft: &Raft, must_save: bool) -> bool {
        let Some(successor) = self.successor(raft, must_save).await else { return false };
        let _prepared = if must_save { None } else { Some(self.prepare(successor).await) };
        self.transfer_to(successor, raft).await;
        true
    }

    async fn successor(&self, raft: &Raft, must_save: bool) -> Option<NodeIndex> {
        let mut voters = Membership::of(&raft.metrics().borrow_watched().membership_config).voters;
        voters.remove(&self.context.identity.index);
        let end = self.log.header().last;
        // Waiting for the report of one that is cut off would outlast an election.
        let asking = voters.iter().map(async |node| {
            let can_save = async { !must_save || self.can_save_at(*node).await };
            let fit = timeout(
                TRANSFER_TIMEOUT * self.stretch.get(),
                join(self.can_lead_at(*node), can_save),
            );
            (fit.await == Ok((true, true))).then_some(*node)
        });
        let successors = join_all(asking).await.into_iter().flatten();
        // Those that keep up are equally good, and one of them would otherwise get every group.
        let fitness = |node: &NodeIndex| (!self.is_impaired(*node), matched(raft, *node).min(end));
        let fittest = successors.max_set_by_key(fitness);
        let groups = self.context.directory.groups().into_iter();
        let turn = groups.filter(|it| *it < self.group && self.context.is_to_lead(*it)).count();
        fittest.get(turn.checked_rem(fittest.len())?).copied()
    }

    /// For a node that is about to stop. Returns once this replica does not lead, or must.
    /// Its groups take `turns`, since each pause would be longer beside the others.
    pub(crate) async fn hand_over(&self, turns: &Mutex<()>) {
        self.see_founding_out().await;
        let Some(raft) = self.raft.get() else { return };
        raft.runtime_config().elect(false);
        while self.leading().is_some() {
            let Some(heir) = self.successor(raft, false).await else { return };
            let _prepared = self.prepare(heir).await;
            let _turn = timeout(TURN_TIMEOUT, turns.lock()).await;
            self.transfer_to(heir, raft).await;
        }
        // Or a client that is owed nothing just now would next call a machine that has gone.
        self.handovers.hang_up.notify_waiters();
    }

    async fn can_lead_at(&self, node: NodeIndex) -> bool {
        let reports = self.ask_for_reports(&[node].into()).await;
        reports.get(&node).is_some_and(|report| report.open && !report.stopping)
    }

    /// A node answers a swap only once it has saved all that it was told before.
    async fn can_save_at(&self, node: NodeIndex) -> bool {
        let directory = &self.context.directory;
        directory.swap_placements(node, &directory.placement()).await.is_ok()
    }

    /// Of those of `nodes` that answer.
    pub(crate) async fn ask_for_reports(&self, nodes: &Nodes) -> BTreeMap<NodeIndex, Report> {
        self.ask_for_reports_within(nodes, DIAL_TIMEOUT).await
    }

    pub(crate) async fn ask_for_reports_within(
        &self,
        nodes: &Nodes,
        usual: Duration,
    ) -> BTreeMap<NodeIndex, Report> {
        let asking = nodes.iter().map(async |&node| {
            let report = if node == self.context.identity.index {
                self.report().await
            } else {
                let purpose = Purpose::Replica(self.group, Service::Report);
                self.context.directory.ask_within(node, purpose, usual).await
            };
            Some((node, report.inspect_err(|error| tracing::debug!(%error, "no report")).ok()?))
        });
        join_all(asking).await.into_iter().flatten().collect()
    }
}

/// How much of this leader's log `node` is known to have.
pub(super) fn matched(raft: &Raft, node: NodeIndex) -> Option<LogId> {
    *raft.metrics().borrow_watched().replication.as_ref()?.get(&node)?
}
