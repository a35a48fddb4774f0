//! One node's replica of one group: its state, which [`life`] sets to work.

mod claims;
mod handover;
mod leading;
mod life;
pub(crate) mod proposer;
mod requests;
mod snapshots;
mod status;
mod submissions;
mod upkeep;

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use openraft::async_runtime::WatchSender;
use tokio::sync::{Notify, OnceCell};

use self::handover::Handovers;
use self::submissions::{Queue, Submitted};
use crate::consensus::{HardState, Leadership};
use crate::control::splits::key_range::KeyRange;
use crate::health::failover::Failover;
use crate::membership::Membership;
use crate::raft::Raft;
use crate::raft::clock::Stretch;
use crate::raft::context::Context;
use crate::raft::log::Log;
use crate::raft::peer::Peers;
use crate::rollback::deposits::Deposits;
use crate::rollback::forks::Fork;
use crate::rollback::startup::standing::Standing;
use crate::shape::{Group, NodeIndex};
use crate::state_machine::{Saved, StateMachine};
use crate::status::{GroupStatus, Phase};
use crate::watch;

pub(crate) struct Replica {
    pub context: Arc<Context>,
    pub group: Group,
    /// The last membership in its log, until Raft runs.
    pub first_membership: OnceCell<Membership>,
    pub peers: Peers,
    pub log: Log,
    pub machine: StateMachine,
    /// As the machine had it a moment ago.
    pub key_range: watch::Sender<KeyRange>,
    pub standing: Standing,
    pub deposits: parking_lot::Mutex<Deposits>,
    /// Set once the replica is no longer waiting.
    pub raft: OnceLock<Raft>,
    pub stretch: Stretch,
    resends: Queue,
    requests: Queue,
    submitted: tokio::sync::Mutex<Submitted>,
    /// Whether it has yet to apply what was committed while it was down.
    is_behind: AtomicBool,
    /// Whether it has applied all that it knew to be committed a moment ago.
    pub keeps_up: AtomicBool,
    /// As it was last measured.
    table_bytes: AtomicU64,
    log_share_bytes: AtomicU64,
    upkeep_wanted: Notify,
    /// Whether it leads, and awaits tenures.
    is_in_grace: AtomicBool,
    /// Told again and again, for as long as the placement map has the group elsewhere.
    moved_away: Notify,
    /// Holds when one was last given up for want of room.
    receiving_snapshot: tokio::sync::Mutex<Option<tokio::time::Instant>>,
    pub failover: Failover,
    pub handovers: Handovers,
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
        if purged.is_some() && Saved::peek(&*context.disk, group)?.last_log_id < purged {
            return Err(context.disk.condemn(format!("the table of {group} is behind its log")));
        }
        let (table, shape) = (context.disk.open_table(group)?, context.identity.shape);
        let (buffer_bytes, budget) = (context.buffer_share_bytes(), context.cache_budget.clone());
        let newest = context.directory.versions.newest;
        let (machine, applied) =
            StateMachine::over(table, group, shape, newest, buffer_bytes, budget)?;
        if !log.header().continues(applied) {
            return Err(context.disk.condemn(format!("the log of {group} does not fit its table")));
        }
        // An only replica is compared with no other, and must outlive damage to old entries.
        if shape.replicas > 1 {
            log.read_fingerprints()?;
        }
        mark.inspect(|mark| log.recall_commit(*mark));
        let mark = context.apply_notes(group, log.header().hard_state(), mark)?;
        // One with no log is new here, or has lost what its node had when the operator spoke.
        let given_up_before =
            log.header().last.map(|_| context.boot.given_up.lock().clone()).unwrap_or_default();
        context.disk.delete_other_tables(group)?;
        let others =
            &context.directory.membership(group).nodes() - &[context.identity.index].into();
        let (submitted, resends, requests) = Submitted::new();
        Ok(Self {
            standing: Standing::awaiting(others, mark, log.deposit(), given_up_before),
            deposits: Default::default(),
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
                heir: Arc::default(),
                log_check: Arc::default(),
                metrics: Arc::default(),
                log: log.clone(),
                machine: machine.clone(),
                log_retained_bytes: context.log_retained_bytes,
                obsolete_end: Arc::default(),
                parts_replicated: Arc::default(),
            },
            log_share_bytes: context.log_share_bytes(group.tier()).into(),
            context,
            group,
            first_membership: OnceCell::new(),
            log,
            machine,
            key_range: watch::sender(KeyRange::default()),
            raft: OnceLock::new(),
            stretch: Stretch::default(),
            resends,
            requests,
            submitted: submitted.into(),
            is_behind: (shape.replicas > 1).into(),
            keeps_up: false.into(),
            table_bytes: 0.into(),
            upkeep_wanted: Notify::new(),
            is_in_grace: false.into(),
            moved_away: Notify::new(),
            receiving_snapshot: tokio::sync::Mutex::default(),
            failover: Failover::default(),
            handovers: Handovers::default(),
        })
    }

    pub(crate) fn status(&self) -> GroupStatus {
        let key_range = self.key_range.borrow_watched();
        let (startup, raft) = (self.startup(), self.raft.get());
        let overdue = self.peers.log_check.overdue(self.log.header().last);
        let mut status =
            GroupStatus::new(self.group, &self.context, &startup, overdue, &key_range, raft);
        status.table_bytes = self.table_bytes.load(Ordering::Relaxed);
        status.is_behind = self.is_behind.load(Ordering::Relaxed);
        if let advice @ Some(_) = self.fork_advice() {
            (status.phase, status.leader, status.advice) = (Phase::Stopped, None, advice);
            status.awaiting.clear();
        } else if self.lacks_old_keys() {
            status.warn_of_lost_keys(self.context.identity.shape, self.group);
        }
        status
    }

    pub(crate) fn is_member(&self, node: NodeIndex) -> bool {
        self.context.directory.membership(self.group).nodes().contains(&node)
    }

    /// Whether it could lead at once, and without reading its table for every claim.
    pub(crate) fn is_warm(&self) -> bool {
        self.machine.is_cache_warm() && self.keeps_up.load(Ordering::Relaxed)
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.context.is_stopping.load(Ordering::Relaxed)
    }

    pub(crate) fn preferred_leader(&self) -> Option<NodeIndex> {
        self.context.preferred_leader(self.group)
    }

    pub(crate) fn leading(&self) -> Option<Leadership> {
        Some(*self.raft.get()?.as_leader().ok()?.leader_id())
    }
}
