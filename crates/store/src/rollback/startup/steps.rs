//! Taking a replica through its startup check: from waiting, through catching up, to voting.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::sleep;

use crate::consensus::{self};
use crate::control::placement::PlacementMap;
use crate::membership::Nodes;
use crate::net::{DIAL_TIMEOUT, PATIENCE_MAX};
use crate::raft::Raft;
use crate::raft::peer::validator::lone_far_term;
use crate::raft::replica::Replica;
use crate::rollback::startup::{self, CatchUpTarget, Obstacle, Reports, Startup};
use crate::shape::NodeIndex;

const POLL_INTERVAL: Duration = Duration::from_millis(40);

impl Replica {
    /// Starts Raft, once it is safe to follow a leader.
    pub(crate) async fn start(&self) -> io::Result<&Raft> {
        let hard_state = self.log.header().hard_state();
        let mut is_on_marker = false;
        if self.standing.mark.is_some_and(|mark| hard_state.covers(&mark)) {
            is_on_marker = self.start_verified().await?;
        } else if self.standing.mark.is_some() {
            tracing::warn!(
                group = %self.group,
                "this disk lacks writes that it once acknowledged; they will be fetched from peers"
            );
        }
        if !is_on_marker && let Some(target) = self.await_target().await? {
            self.log.raise_vote(target.leadership).await?;
            self.set_startup(Startup::CatchingUp(target, None));
        }
        self.context.note_joining(self.group)?;
        let (index, config) = (self.context.identity.index, Arc::new(consensus::config()));
        let raft =
            Raft::new(index, config, self.peers.clone(), self.log.clone(), self.machine.clone());
        let raft = self.stretch.scope(raft).await.map_err(io::Error::other)?;
        self.peers.metrics.get_or_init(|| raft.metrics());
        Ok(self.raft.get_or_init(|| raft))
    }

    /// Lets the replica campaign, once its log has reached its target.
    pub(crate) async fn catch_up(&self, raft: &Raft) -> io::Result<()> {
        while let Startup::CatchingUp(target, _) = self.startup() {
            tokio::select! {
                biased;
                reached = self.reach(target) => {
                    reached?;
                    self.start_voting().await?;
                }
                // The leader may fail, or drop entries that were never committed. Any
                // target found since this start is safe, so the lower position will do.
                found = async { sleep(POLL_INTERVAL).await; self.find_target().await } => {
                    self.set_startup(match found? {
                        Ok(found) => {
                            let position = found.position.min(target.position);
                            Startup::CatchingUp(CatchUpTarget { position, ..found }, None)
                        }
                        Err(obstacle) => Startup::CatchingUp(target, Some(obstacle)),
                    });
                    self.abandon_again();
                }
            }
        }
        assert_eq!(self.startup(), Startup::Voting, "only a current replica may campaign");
        raft.runtime_config().elect(true);
        if self.preferred_leader() == Some(self.context.identity.index) {
            raft.trigger().elect(true).await.map_err(io::Error::other)?;
        }
        Ok(())
    }

    async fn reach(&self, target: CatchUpTarget) -> io::Result<()> {
        while self.log.hard_state().await?.position < target.position {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn start_voting(&self) -> io::Result<()> {
        self.end_founding().await?;
        self.log.trust().await?;
        self.log.name_deposit(None)?;
        self.set_startup(Startup::Voting);
        Ok(())
    }

    /// Whether its disk may lack what it acknowledged in this incarnation. Having a target does not
    /// settle that, since the one replica that has those entries may go back before it sends them.
    pub(super) fn is_in_doubt(&self) -> bool {
        let is_settled = match self.startup() {
            Startup::Waiting(_) => false,
            Startup::CatchingUp(..) => self.standing.has_drawn.load(Ordering::Relaxed),
            Startup::Voting => true,
        };
        !is_settled && !self.is_verified()
    }

    /// `None` if its peers turn out to verify its disk, so that it needs none.
    async fn await_target(&self) -> io::Result<Option<CatchUpTarget>> {
        loop {
            match self.find_target().await? {
                Ok(target) => return Ok(Some(target)),
                Err(_) if self.may_trust_disk() && self.start_verified().await? => return Ok(None),
                Err(obstacle) => self.set_startup(Startup::Waiting(obstacle)),
            }
            self.abandon_again();
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Stops waiting for `node`, for this start only, or the next if this one is found stale.
    pub(crate) fn go_on_without(&self, node: NodeIndex) {
        if node == self.context.identity.index {
            self.peers.fork.give_up();
        }
        self.peers.log_check.give_up_on(node);
        if self.startup() != Startup::Voting && (self.is_awaiting(node) || self.is_member(node)) {
            tracing::warn!(group = %self.group, node, "an operator gave up on a node's data");
            let mut abandoned = self.standing.abandoned.lock();
            abandoned.insert(node);
            self.standing.has_drawn.store(false, Ordering::Relaxed);
            self.standing.has_ruled.store(false, Ordering::Relaxed);
        }
    }

    fn is_awaiting(&self, node: NodeIndex) -> bool {
        self.status().awaiting.contains(&node)
    }

    /// Only those whose silence is in its way, and that have been silent ever since the operator spoke.
    fn abandon_again(&self) {
        use Obstacle::{Awaiting, Unconsulted};
        let (Startup::Waiting(obstacle) | Startup::CatchingUp(_, Some(obstacle))) = self.startup()
        else {
            return;
        };
        let (Awaiting(silent) | Unconsulted(silent)) = obstacle else { return };
        let given_up = &self.standing.given_up_before & &*self.context.boot.given_up.lock();
        silent
            .into_iter()
            .filter(|node| given_up.contains(node))
            .for_each(|node| self.go_on_without(node));
    }

    async fn find_target(&self) -> io::Result<Result<CatchUpTarget, Obstacle>> {
        let me = self.context.identity.index;
        // This also publishes what its own log shows to be committed.
        self.membership().await?;
        while !self.is_member(me) {
            sleep(POLL_INTERVAL).await;
        }
        let founding = self.context.directory.placement().added.get(&self.group).cloned();
        let mut reports = self.gather_reports().await?;
        self.check_for_old_keys(&reports);
        let abandoned = self.standing.abandoned.lock().clone();
        // It is read afresh, since a founder that has been consulted has said so by then.
        // `--create` founds no added group, so there it hides no lost log.
        let created_again = || match self.context.identity.shape.parent_of(self.group) {
            Some(_) => Default::default(),
            None => self.context.directory.placement().created_again.clone(),
        };
        // Not sooner, or a start that gets nowhere would use up its deposit.
        if startup::target(&reports, &abandoned, &created_again()).is_ok() || self.is_verified() {
            self.reclaim(&mut reports).await;
        }
        let (mut silent, mut removed) = (Nodes::new(), Nodes::new());
        if startup::target(&reports, &abandoned, &created_again())
            .is_ok_and(|target| target.unanimous)
        {
            // With no leader to verify them, these may all be nodes that the group has left.
            silent = self.context.ask_everyone().await?;
            let awaited = &(&silent - &abandoned) - &self.context.departed();
            if !awaited.is_empty() {
                return Ok(Err(Obstacle::Unconsulted(awaited.into_iter().collect())));
            }
            // To remove a node that is awaited gives up its history too, though not its data.
            removed = &silent - self.context.boot.departed_before.get_or_init(Nodes::new);
            let committed_membership = self.context.directory.membership(self.group);
            reports.entry(me).and_modify(|own| own.committed_membership = committed_membership);
            // An old disk may only now have heard that the parent has dropped its copies.
            self.check_for_old_keys(&reports);
        }
        let mut target = startup::target(&reports, &abandoned, &created_again());
        if let (Err(Obstacle::NeverCreated), Some(founding)) = (&target, founding) {
            let witnesses = startup::witnesses(&reports);
            // One that is silent may come back with a log.
            if !abandoned.is_empty() && witnesses.iter().all(|node| reports.contains_key(node)) {
                self.found_again(founding.attempt, &abandoned).await?;
            }
            return Ok(Err(Obstacle::Emptied(witnesses.into_iter().collect())));
        }
        let may_lose_them =
            self.standing.may_lose_old_keys.load(Ordering::Relaxed) && !abandoned.is_empty();
        if target.as_ref().is_ok_and(|it| it.unanimous) && self.lacks_old_keys() && !may_lose_them {
            let voters = self.context.directory.membership(self.group).voters;
            return Ok(Err(Obstacle::Lost(voters.into_iter().collect())));
        }
        if let Ok(target @ CatchUpTarget { unanimous: true, .. }) = &mut target
            && startup::may_have_gone_back(&reports, &abandoned, &created_again())
        {
            if abandoned.is_empty() && !removed.is_empty() {
                *target = target.skipping_terms(&reports);
            }
            let is_by_word = !abandoned.is_empty() || !removed.is_empty();
            if is_by_word && !self.standing.has_ruled.load(Ordering::Relaxed) {
                self.record_word(&abandoned, &silent, target.term()).await?;
            }
            let untold = self.announce_incarnation(&abandoned).await?;
            if !untold.is_empty() {
                return Ok(Err(Obstacle::Unconsulted(untold.into_iter().collect())));
            }
            if let Some(membership) = startup::stranded_membership(&reports, *target) {
                self.context.learn(PlacementMap::of_group(self.group, membership)).await?;
                return Ok(Err(Obstacle::Awaiting(Vec::new())));
            }
        }
        Ok(target)
    }

    /// Notes whether every log ends before the group had the keys that its parent has since dropped.
    /// With no log at all, the group cannot start, whatever an operator accepts.
    fn check_for_old_keys(&self, reports: &Reports) {
        let (placement, end) =
            (self.context.directory.placement(), startup::highest(reports).position);
        let filled_by = placement.added.get(&self.group).and_then(|founding| founding.filled_by);
        self.standing.lacks_old_keys.store(end.is_some() && end < filled_by, Ordering::Relaxed);
    }

    /// Whether to go on from the disks that have reported would lose keys of any age.
    pub(crate) fn lacks_old_keys(&self) -> bool {
        self.standing.lacks_old_keys.load(Ordering::Relaxed) && self.startup() != Startup::Voting
    }

    /// An operator's word counts only for a loss that was there to be seen.
    pub(crate) fn accept_lost_keys(&self) {
        if self.lacks_old_keys() {
            tracing::warn!(group = %self.group, "an operator gave up on keys of any age");
            self.standing.may_lose_old_keys.store(true, Ordering::Relaxed);
        }
    }

    /// Its own, and those of the witnesses that answer. One with an absurd term counts as silent.
    /// It may act on them only after a [reclaim](Self::reclaim).
    pub(super) async fn gather_reports(&self) -> io::Result<Reports> {
        let me = self.context.identity.index;
        let mut reports = Reports::from([(me, self.report().await?)]);
        let mut asked = Nodes::from([me]);
        while let unasked = &startup::witnesses(&reports) - &asked
            && !unasked.is_empty()
        {
            for (node, report) in
                self.ask_for_reports_within(&unasked, self.report_patience()).await
            {
                self.deposits.lock().hear(me, node, &report);
                reports.insert(node, report);
            }
            asked.extend(unasked);
        }
        if let Some(node) = lone_far_term(&reports).filter(|node| *node != me) {
            reports.remove(&node);
        }
        Ok(reports)
    }

    /// Reports wait for busy logs. No group waits for a learner, so it can afford ever more time.
    fn report_patience(&self) -> Duration {
        let learners = self.context.directory.membership(self.group).learners;
        if !learners.contains(&self.context.identity.index) {
            return DIAL_TIMEOUT;
        }
        self.standing.waited().clamp(DIAL_TIMEOUT, PATIENCE_MAX)
    }

    /// For a group that is to go on from `term`, by an operator's word, without what the `silent` know.
    async fn record_word(&self, abandoned: &Nodes, silent: &Nodes, term: u64) -> io::Result<()> {
        self.context.rule_out(silent).await?;
        // A replica whose Raft runs already skips no terms.
        if !abandoned.is_empty() && self.raft.get().is_none() {
            self.record_given_up(abandoned, term).await?;
        }
        let latest = self.standing.abandoned.lock();
        self.standing.has_ruled.store(*latest == *abandoned, Ordering::Relaxed);
        Ok(())
    }

    /// Returns the nodes that may not have heard of it, other than the `abandoned`.
    async fn announce_incarnation(&self, abandoned: &Nodes) -> io::Result<Nodes> {
        if !self.standing.has_drawn.load(Ordering::Relaxed) {
            tracing::warn!(
                group = %self.group,
                "nothing shows that this group has all its writes, so workers will start afresh"
            );
            let children = self.started_children(&self.context.directory.placement());
            self.context.begin_incarnation().await?;
            self.standing.children_to_repair.lock().extend(children.into_iter().map(|it| it.0));
            // Only now, since this may be cancelled. And not for a node that was abandoned meanwhile.
            let latest = self.standing.abandoned.lock();
            self.standing.has_drawn.store(*latest == *abandoned, Ordering::Relaxed);
        }
        Ok(&self.context.consult_everyone().await? - abandoned)
    }

    pub(crate) fn startup(&self) -> Startup {
        self.standing.startup.lock().clone()
    }

    pub(super) fn set_startup(&self, startup: Startup) {
        let mut current = self.standing.startup.lock();
        if *current != startup {
            tracing::debug!(group = %self.group, ?startup, "startup moved on");
            *current = startup;
        }
    }
}
