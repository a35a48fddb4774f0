//! A replica's chores: keeping its log short, its group's leader where it belongs, and
//! its node's placement map up to date.
//!
//! None affects what is correct, but for telling a replica that it has moved away, or that its group is new.

use std::convert::Infallible;
use std::f64::consts::GOLDEN_RATIO;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{io, mem};

use openraft::LogIdOptionExt;
use openraft::async_runtime::{WatchReceiver, WatchSender};
use tokio::time::{Instant, sleep};

use super::Replica;
use crate::consensus::LogId;
use crate::control::placement::PlacementMap;
use crate::control::splits::key_range::Stage;
use crate::membership::{Membership, Nodes};
use crate::raft::Raft;
use crate::raft::log::index::Landmark;
use crate::shape::{Group, NodeIndex};

const LOG_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds how much of the log is applied again after a crash.
const CHECKPOINT_BYTES_MAX: u64 = 128 << 20;
/// The log keeps a note in memory of where each entry is, however small that is.
const RETAINED_ENTRIES_MAX: u64 = 1 << 18;
/// By this long after a snapshot has ended, Raft knows whether its receiver has it.
const SNAPSHOT_GRACE: Duration = Duration::from_secs(5);

/// A node's replicas checkpoint one at a time, since together they would take the cores that claims
/// need. One waits for its turn only until it is this much fuller, so that no entry has to wait.
const TURN_LEEWAY: f64 = 0.25;

/// Each applies only what was committed during the last, so each is shorter.
const LEVELLING_ROUNDS: usize = 4;
const SIZE_INTERVAL: Duration = Duration::from_secs(1);
const BALANCE_INTERVAL: Duration = Duration::from_millis(250);
/// How many checks in a row the preferred leader must pass, so that one that
/// keeps failing does not keep taking its group down with it.
const STEADY_CHECKS: u32 = 12;
/// The same while long messages are crossing, since a new leader is sent them from the start.
const CROSSING_STEADY_CHECKS: u32 = 240;

/// How much of its buffer a replica fills for its first checkpoint. All groups fill at one pace, so
/// they would otherwise be due together, and most would run out of leeway together, time after time.
fn first_share(group: Group, node: NodeIndex) -> f64 {
    let Group::Records(shard) = group else { return 1.0 };
    // Any few multiples of the golden ratio in a row are about evenly spread.
    1.0 - (f64::from(shard.0) * GOLDEN_RATIO + f64::from(node) / 3.0).fract()
}

impl Replica {
    /// Checkpoints the table as the log grows, and drops entries well behind it.
    /// Also ends with Raft's error, if Raft stops.
    pub(super) async fn bound_log(&self, raft: &Raft) -> io::Result<Infallible> {
        let note_bytes = self.context.log_retained_bytes / RETAINED_ENTRIES_MAX;
        let position = |Landmark { id, offset }: Landmark| offset + id.index * note_bytes;
        let start = self.log.end();
        // Where the log ended at the last checkpoint since this start, and what that must cover.
        let mut checkpoint: Option<(u64, LogId)> = None;
        let (mut turn, mut share) = (None, first_share(self.group, self.context.identity.index));
        // The first entry that a snapshot's receiver needs, and where the log ended when it had it.
        let (mut needed, mut last_sending) = ((u64::MAX, 0), Instant::now());
        loop {
            sleep(LOG_CHECK_INTERVAL).await;
            let metrics = raft.metrics().borrow_watched().clone();
            metrics.running_state.map_err(io::Error::other)?;
            let Some((applied, end)) = metrics.last_applied.zip(self.log.end().map(position))
            else {
                continue;
            };
            let retained_bytes = self.log_share_bytes.load(Ordering::Relaxed);
            let step_bytes = (retained_bytes / 2).clamp(1, CHECKPOINT_BYTES_MAX);
            let saved = checkpoint.map(|(end, _)| end).or(start.map(position)).unwrap_or(0);
            let (buffer_fill, has_ids_to_drop) = self.machine.reasons_to_checkpoint();
            let fill =
                (buffer_fill / share).max(end.saturating_sub(saved) as f64 / step_bytes as f64);
            // Or a node that restarts often would apply a longer log again at each start.
            let has_just_replayed = checkpoint.is_none()
                && start
                    .is_some_and(|start| metrics.snapshot < Some(start.id) && applied >= start.id);
            turn.take_if(|_| checkpoint.map(|(_, applied)| applied) <= metrics.snapshot);
            let next_turn = self.context.checkpoint_turn.try_acquire().ok();
            // A checkpoint covers only what was applied, which may have been far behind the log's end.
            let droppable = self.log.last_landmark(|landmark| {
                end >= position(*landmark) + retained_bytes && landmark.id <= applied
            });
            let is_behind = droppable.map(|landmark| landmark.id)
                > metrics.snapshot.max(checkpoint.map(|(_, applied)| applied));
            let is_due = fill >= 1.0 || has_ids_to_drop || is_behind || has_just_replayed;
            let begins = is_due && next_turn.is_some() || fill >= 1.0 + TURN_LEEWAY;
            if begins {
                turn = next_turn.or(turn);
                share = if buffer_fill >= share { 1.0 } else { share };
                checkpoint = Some((end, applied));
                self.log.index_end();
            } else {
                drop(next_turn);
            }
            // Raft ignores a request while it makes a checkpoint, or to drop what none covers.
            // Only a checkpoint drops rows, so they need one even if every entry has been saved.
            if checkpoint.map(|(_, applied)| applied) > metrics.snapshot
                || begins && has_ids_to_drop
            {
                raft.trigger().snapshot().await.map_err(io::Error::other)?;
            }
            // A snapshot's receiver will need the log after it, and time to fetch that. The
            // rest must still go, or a receiver that always fails would fill this disk.
            if let Some(first) = self.peers.transfers.first_needed() {
                (needed, last_sending) = ((first, end), Instant::now());
            } else if last_sending.elapsed() >= SNAPSHOT_GRACE
                || self.peers.transfers.was_given_up.load(Ordering::Relaxed)
            {
                // Or it would stay for as long as little more is written.
                let matched = metrics.replication.iter().flat_map(|matched| matched.values());
                let next = matched.map(LogIdOptionExt::next_index).filter(|next| *next >= needed.0);
                needed.0 = next.min().unwrap_or(u64::MAX);
            }
            let old = self.log.last_landmark(|landmark| {
                let needed_until = if landmark.id.index >= needed.0 { needed.1 } else { 0 };
                end >= position(*landmark).max(needed_until) + retained_bytes
                    && Some(landmark.id) <= metrics.snapshot
            });
            if let Some(Landmark { id: LogId { index, .. }, .. }) = old
                && self.peers.obsolete_end.swap(index + 1, Ordering::Relaxed) != index + 1
            {
                raft.trigger().purge_log(index).await.map_err(io::Error::other)?;
            }
        }
    }

    /// Hands the group back to its preferred leader, once that keeps up and its cache is warm.
    pub(super) async fn balance_leaders(&self, raft: &Raft) -> io::Result<Infallible> {
        let me = self.context.identity.index;
        let (mut steady_checks, mut last_before) = (0, None);
        loop {
            sleep(BALANCE_INTERVAL).await;
            // A replica that was moved away is not told by the log, and would campaign for ever.
            raft.runtime_config().elect(self.is_member(me) && !self.is_stopping());
            let preferred = self.preferred_leader().unwrap_or(me);
            let matched = raft.metrics().borrow_watched().replication.clone();
            let keeps_up = preferred != me
                && !self.is_impaired(preferred)
                && matched.is_some_and(|matched| matched.get(&preferred) >= Some(&last_before));
            last_before = self.log.header().last;
            let is_crossing = self.crossings().is_any_under_way();
            // The preferred leader would be slowed in the same way, and is given no time.
            let is_held = is_crossing && self.context.directory.detector.is_impaired(me);
            let asked = Nodes::from_iter((keeps_up && !is_held).then_some(preferred));
            let report = self.ask_for_reports(&asked).await.remove(&preferred);
            let fit = report.filter(|report| self.may_hand_back_to(report));
            steady_checks = if fit.is_some() { steady_checks + 1 } else { 0 };
            let needed_checks = if is_crossing { CROSSING_STEADY_CHECKS } else { STEADY_CHECKS };
            if steady_checks >= needed_checks && fit.is_some_and(|report| !report.awaits_turn) {
                self.transfer_to(preferred, raft).await;
                steady_checks = 0;
            }
        }
    }

    /// A replica that starts on its marker votes at once. But until it has applied what it missed,
    /// its group would stall if another node stopped, or if it were handed the group.
    pub(super) async fn note_when_level(&self, raft: &Raft) -> io::Result<Infallible> {
        let mut metrics = raft.metrics();
        for _ in 0..LEVELLING_ROUNDS {
            let heard = metrics.wait_until(|it| it.cluster_committed.is_some()).await;
            let committed = heard.map_err(io::Error::other)?.cluster_committed;
            let applied =
                metrics.wait_until(|it| it.last_applied >= committed.min(it.cluster_committed));
            applied.await.map_err(io::Error::other)?;
        }
        self.is_behind.store(false, Ordering::Relaxed);
        let mut due = None;
        loop {
            let (applied, committed) = {
                let metrics = metrics.borrow_watched();
                (metrics.last_applied, metrics.local_committed)
            };
            self.keeps_up.store(applied >= mem::replace(&mut due, committed), Ordering::Relaxed);
            sleep(BALANCE_INTERVAL).await;
        }
    }

    /// Keeps up with the size of its table, and with its share of a node that gains or loses groups.
    pub(super) async fn track_sizes(&self) -> io::Result<Infallible> {
        loop {
            self.table_bytes.store(self.machine.measure_table().await?, Ordering::Relaxed);
            sleep(SIZE_INTERVAL).await;
            let room = *self.context.metrics.room.lock();
            self.machine.handle_time(SIZE_INTERVAL, room);
            self.machine.limit_buffer(self.context.buffer_share_bytes());
            let log_bytes = self.context.log_share_bytes(self.group.tier());
            self.log_share_bytes.store(log_bytes, Ordering::Relaxed);
        }
    }

    /// Fits Raft's [clock](crate::raft::clock) to the round trip to its nearest quorum.
    pub(super) async fn track_distance(&self) -> io::Result<Infallible> {
        let directory = &self.context.directory;
        loop {
            let membership = directory.membership(self.group);
            let mut reached = Nodes::from([self.context.identity.index]);
            let furthest = directory
                .detector
                .distances()
                .into_iter()
                .find(|(_, node)| reached.insert(*node) && membership.is_quorum(&reached));
            self.stretch.fit(furthest.map_or(Duration::ZERO, |(round_trip, _)| round_trip));
            sleep(BALANCE_INTERVAL).await;
        }
    }

    /// The placement map is how other nodes come to hear of a move, or of a child.
    pub(super) async fn publish_placement(&self, raft: &Raft) -> io::Result<Infallible> {
        // A ruling may drop news that was on its way.
        let mut published_under = 0;
        loop {
            let committed = raft.metrics().borrow_watched().committed_membership_config.clone();
            if *committed.log_id() > self.context.directory.membership(self.group).since
                && self.has_a_say()
            {
                let moved = PlacementMap::of_group(self.group, Membership::of(&committed));
                self.context.learn(moved).await?;
            }
            // Every map that had it may have been lost.
            let raised_version = self.machine.version();
            if raised_version > self.context.version() {
                self.context
                    .learn(PlacementMap { raised_version, ..PlacementMap::default() })
                    .await?;
            }
            let is_member = self.is_member(self.context.identity.index);
            raft.runtime_config().heartbeat(is_member);
            if !is_member {
                self.moved_away.notify_waiters();
            }
            // Any other replica may be replaying the founding of a child that started long ago.
            let applied = raft.metrics().borrow_watched().last_applied;
            let is_current = applied.is_some_and(|it| Some(it.leader_id) == self.leading());
            let key_range = self.machine.key_range();
            let is_founding = key_range.children.iter().any(|it| it.stage == Stage::Founding);
            let ruling = self.context.directory.placement().ruling.number;
            let is_news = key_range.revision != self.key_range.borrow_watched().revision
                || ruling != published_under;
            if is_news && (is_current || !is_founding) && self.has_a_say() {
                published_under = ruling;
                self.context.learn(PlacementMap::of_key_range(&key_range)).await?;
                self.key_range.send_if_different(key_range);
            }
            sleep(LOG_CHECK_INTERVAL).await;
        }
    }
}

#[test]
fn no_three_of_a_nodes_six_groups_are_due_at_about_one_time() {
    for (node, first) in itertools::iproduct!(0..30, 0..60) {
        let groups = (first..first + 6).map(leaseflow_protocol::store::Shard).map(Group::Records);
        let mut shares = Vec::from_iter(groups.map(|group| first_share(group, node)));
        shares.sort_by(f64::total_cmp);
        assert!(shares[0] > 0.0 && shares.windows(3).all(|it| it[2] - it[0] > 0.2), "{shares:?}");
    }
}
