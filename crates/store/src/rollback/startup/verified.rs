//! Starting a replica whose disk is verified, by its marker or by a [deposit](crate::rollback::deposits).
//!
//! It waits for no peer that is down. But the marker may have been restored along with the disk, so it
//! takes a vote from the peers that answer, and [defers](crate::rollback::log_check) to their logs.

use std::io;

use crate::raft::replica::Replica;
use crate::rollback::log_check::WITNESS_WAIT;
use crate::rollback::startup::{self, Obstacle, Startup};

impl Replica {
    /// Whether its disk has all that its marker says it had, and nothing else has shown it to be old.
    pub(super) fn is_verified(&self) -> bool {
        self.standing.mark.is_some_and(|mark| self.log.header().hard_state().covers(&mark))
            && self.context.boot.is_marker_stale.get() != Some(&true)
    }

    pub(super) fn may_trust_disk(&self) -> bool {
        let deposits = self.deposits.lock();
        self.is_verified() && deposits.is_void(self.standing.deposit.as_ref())
            || deposits.voucher(self.log.header().hard_state()).is_some()
                && self.context.boot.is_marker_stale.get() != Some(&true)
    }

    /// Makes it safe to take part, or says that its disk is not to be trusted yet.
    pub(super) async fn start_verified(&self) -> io::Result<bool> {
        self.set_startup(Startup::Waiting(Obstacle::Awaiting(Vec::new())));
        let (is_stale, reports) =
            futures::join!(self.context.boot.is_marker_stale.wait(), self.gather_reports());
        if *is_stale {
            return Ok(false);
        }
        let mut reports = reports?;
        if reports.len() == 1 {
            // Some peer has answered since.
            reports = self.gather_reports().await?;
        }
        if !self.may_end_founding(&reports) {
            return Ok(false);
        }
        let voucher = self.deposits.lock().voucher(self.log.header().hard_state());
        if voucher.is_some() && !self.is_verified() {
            // It has its marker back before it gives up its deposit, so no crash leaves it with neither.
            self.log.name_deposit(voucher.clone())?;
            self.log.trust().await?;
        }
        // What any peer knows of later votes is heeded, whatever it holds.
        self.reclaim(&mut reports.clone()).await;
        let left = [self.standing.deposit.as_ref(), voucher.as_ref()];
        if !left.into_iter().all(|left| self.deposits.lock().is_void(left)) {
            return Ok(false);
        }
        let (highest, own) = (startup::highest(&reports), self.log.header().hard_state());
        self.log.trust().await?;
        if highest.leadership > own.leadership() {
            self.log.raise_vote(highest.leadership).await?;
        }
        if let Some(&connected_at) = self.context.boot.connected_at.get() {
            self.peers.log_check.record_start(connected_at);
            if startup::witnesses(&reports).iter().any(|node| !reports.contains_key(node)) {
                self.standing.follows_from.get_or_init(|| connected_at + WITNESS_WAIT);
            }
        }
        self.end_founding().await?;
        self.log.name_deposit(None)?;
        self.set_startup(Startup::Voting);
        Ok(true)
    }
}
