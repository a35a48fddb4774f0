//! A replica's chores: keeping its log short, its group's leader where it belongs, and
//! its node's chart up to date.
//!
//! None affects what is correct.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::f64::consts::GOLDEN_RATIO;
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep};

use super::Replica;
use crate::chart::{Chart, Seating};
use crate::consensus::Raft;
use crate::shape::{Group, Identity};

const LOG_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds how much of the log is applied again after a crash.
const CHECKPOINT_BYTES_MAX: u64 = 128 << 20;
/// The log keeps a note in memory of where each entry is, however small that is.
const RETAINED_ENTRIES_MAX: u64 = 1 << 18;
/// Every group starts at once, and hears at once that ids are forgotten. The checkpoints
/// that they then owe are spread over this.
const OWED_SPREAD: Duration = Duration::from_secs(2);

const BALANCE_INTERVAL: Duration = Duration::from_millis(250);
/// How many checks in a row the preferred leader must pass, so that one that
/// keeps failing does not keep taking its group down with it.
const STEADY_CHECKS: u32 = 12;

/// When one replica checkpoints. Groups fill at one pace, and would all write at the same
/// moment, so each replica's first checkpoint comes early by a share of its own.
struct Cadence {
    /// Between 0 and 1.
    phase: f64,
    due_fill: f64,
    owed_at: Option<Instant>,
}

impl Cadence {
    fn new(Identity { shape, index, .. }: Identity, group: Group) -> Self {
        let earlier_groups = shape.groups().take_while(|other| *other != group).count();
        let number = earlier_groups * usize::from(shape.nodes) + usize::from(index);
        // However many multiples of the golden ratio are taken, their fractions lie evenly.
        let phase = (number as f64 * GOLDEN_RATIO).fract();
        Self { phase, due_fill: 1.0 - phase, owed_at: None }
    }

    /// `fill` is 1 once there is a whole checkpoint's worth to save.
    fn is_due(&mut self, fill: f64, is_owed: bool) -> bool {
        let spread = || Instant::now() + OWED_SPREAD.mul_f64(self.phase);
        self.owed_at = is_owed.then(|| self.owed_at.unwrap_or_else(spread));
        let is_due = fill >= self.due_fill || self.owed_at.is_some_and(|at| at <= Instant::now());
        if is_due {
            self.due_fill = 1.0;
        }
        is_due
    }
}

impl Replica {
    /// Checkpoints the table as the log grows, and drops entries well behind it.
    /// Also ends with Raft's error, if Raft stops.
    pub(super) async fn bound_log(&self, raft: &Raft) -> io::Result<Infallible> {
        let retained_bytes = self.context.log_retained_bytes;
        let step_bytes = (retained_bytes / 2).clamp(1, CHECKPOINT_BYTES_MAX);
        // Bytes appended since this start, and the index applied by then.
        let (mut checkpoints, mut checkpointed_bytes) = (VecDeque::new(), None);
        let mut cadence = Cadence::new(self.context.identity, self.group);
        let last_at_start = self.log.header().last;
        loop {
            sleep(LOG_CHECK_INTERVAL).await;
            let metrics = raft.metrics().borrow_watched().clone();
            metrics.running_state.map_err(io::Error::other)?;
            let appended_bytes = self.log.appended_bytes(retained_bytes / RETAINED_ENTRIES_MAX);
            let unsaved_bytes = appended_bytes - checkpointed_bytes.unwrap_or(0);
            let (buffer_fill, has_ids_to_drop) = self.machine.reasons_to_checkpoint().await;
            let fill = buffer_fill.max(unsaved_bytes as f64 / step_bytes as f64);
            // Or a node that restarts often would apply a longer log again at each start.
            let has_just_replayed = checkpointed_bytes.is_none()
                && metrics.snapshot < last_at_start
                && metrics.last_applied >= last_at_start;
            if let Some(applied) = metrics.last_applied
                && cadence.is_due(fill, has_ids_to_drop || has_just_replayed)
            {
                checkpoints.push_back((appended_bytes, applied.index));
                checkpointed_bytes = Some(appended_bytes);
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
