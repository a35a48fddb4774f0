//! What a replica says of itself to one that is starting.

use std::io;
use std::sync::atomic::Ordering;

use openraft::StorageHelper;

use crate::control::placement::PlacementMap;
use crate::membership::Membership;
use crate::raft::replica::Replica;
use crate::rollback::startup::{Report, Startup};

impl Replica {
    pub(crate) async fn report(&self) -> io::Result<Report> {
        let (open, stopping) = (self.startup() == Startup::Voting, self.is_stopping());
        let is_in_doubt = self.is_in_doubt();
        let lost = self.standing.mark.and_then(|mark| mark.position).filter(|_| !open);
        // In this order, so that each is at least as late as the one before.
        let filled_by = self.machine.filled_by();
        let (hard_state, membership) = (self.log.hard_state().await?, self.membership().await?);
        let (leading, committed_membership) =
            (self.leading(), self.context.directory.membership(self.group));
        let wants_new_leader = hard_state.vote.is_some_and(|vote| self.wants_to_replace(vote));
        let deposits = self.deposits_to_vouch_for().await?;
        let released = self.released();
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
            warm: self.is_warm(),
            awaits_turn: !self.failover.has_turn.load(Ordering::Relaxed),
            filled_by,
            deposits,
            released,
            reach: Some(self.context.directory.detector.reach(self.context.identity.index)),
        })
    }

    /// The last membership in its log.
    pub(crate) async fn membership(&self) -> io::Result<Membership> {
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
            if self.has_a_say() {
                let committed = Membership::of(found.committed());
                self.context.learn(PlacementMap::of_group(self.group, committed)).await?;
            }
            Ok(Membership::of(found.effective()))
        });
        reading.await.cloned()
    }
}
