//! A replica's chores: keeping its log short, its group's leader where it belongs, and
//! its node's chart up to date.
//!
//! None affects what is correct.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::Replica;
use crate::chart::{Chart, Seating};
use crate::consensus::{Raft, encode};

const LOG_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds how much of the log is applied again after a crash.
const CHECKPOINT_BYTES_MAX: u64 = 128 << 20;

const BALANCE_INTERVAL: Duration = Duration::from_millis(250);
/// How many checks in a row the preferred leader must pass, so that one that
/// keeps failing does not keep taking its group down with it.
const STEADY_CHECKS: u32 = 12;

impl Replica {
    /// Checkpoints the table as the log grows, and drops entries well behind it.
    /// Also ends with Raft's error, if Raft stops.
    pub(super) async fn bound_log(&self, raft: &Raft) -> io::Result<Infallible> {
        let retained_bytes = self.context.log_retained_bytes;
        let step_bytes = (retained_bytes / 2).clamp(1, CHECKPOINT_BYTES_MAX);
        // Bytes appended since this start, and the index applied by then.
        let mut checkpoints = VecDeque::new();
        let mut checkpoint_due_bytes = 0;
        // Groups fill at one pace, so without this they would all write at the same moment.
        let phase = xxh3_64(&encode(&(self.group, self.context.identity.index)));
        let mut first_step_bytes = Some(1 + phase % step_bytes);
        loop {
            sleep(LOG_CHECK_INTERVAL).await;
            let metrics = raft.metrics().borrow_watched().clone();
            metrics.running_state.map_err(io::Error::other)?;
            let appended_bytes = self.log.appended_bytes();
            if let Some(applied) = metrics.last_applied
                && (appended_bytes >= checkpoint_due_bytes || self.machine.wants_checkpoint().await)
            {
                checkpoints.push_back((appended_bytes, applied.index));
                checkpoint_due_bytes =
                    appended_bytes + first_step_bytes.take().unwrap_or(step_bytes);
            }
            // Raft ignores a request while it makes a checkpoint, or to drop what none covers.
            let saved_end = metrics.snapshot.next_index();
            if checkpoints.back().is_some_and(|(_, index)| *index >= saved_end) {
                raft.trigger().snapshot().await.map_err(io::Error::other)?;
            }
            if let Some(first_needed) = self.peers.transfers.first_needed() {
                // A snapshot's receiver will need the log after it, and time to fetch that. The
                // rest must still go, or a receiver that always fails would fill this disk.
                let needed = checkpoints.iter_mut().filter(|(_, index)| *index >= first_needed);
                needed.for_each(|(bytes, _)| *bytes = appended_bytes);
            }
            let is_old = |(bytes, index): &mut (u64, u64)| {
                appended_bytes - *bytes >= retained_bytes && *index < saved_end
            };
            while let Some((_, index)) = checkpoints.pop_front_if(is_old) {
                self.peers.obsolete_end.store(index + 1, Ordering::Relaxed);
                raft.trigger().purge_log(index).await.map_err(io::Error::other)?;
            }
        }
    }

    /// Hands the group back to its preferred leader, once that keeps up.
    pub(super) async fn balance_leaders(&self, raft: &Raft) -> io::Result<Infallible> {
        let me = self.context.identity.index;
        let (mut steady_checks, mut last_before) = (0, None);
        loop {
            sleep(BALANCE_INTERVAL).await;
            // A replica that was moved away is not told by the log, and would campaign for ever.
            raft.runtime_config().elect(self.has_seat(me) && !self.is_stopping());
            let preferred = self.preferred_leader().unwrap_or(me);
            let matched = raft.metrics().borrow_watched().replication.clone();
            let keeps_up = preferred != me
                && matched.is_some_and(|matched| matched.get(&preferred) >= Some(&last_before));
            last_before = self.log.header().last;
            steady_checks =
                if keeps_up && self.can_lead_at(preferred).await { steady_checks + 1 } else { 0 };
            if steady_checks == STEADY_CHECKS {
                raft.trigger().transfer_leader(preferred).await.map_err(io::Error::other)?;
                steady_checks = 0;
            }
        }
    }

    pub(super) async fn chart_moves(&self, raft: &Raft) -> io::Result<Infallible> {
        loop {
            let committed = raft.metrics().borrow_watched().committed_membership_config.clone();
            if *committed.log_id() > self.context.directory.seating(self.group).since {
                self.context.learn(Chart::of_group(self.group, Seating::of(&committed))).await?;
            }
            sleep(LOG_CHECK_INTERVAL).await;
        }
    }
}
