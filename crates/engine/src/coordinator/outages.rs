//! Noticing that a group is lost, and that it is back.
//!
//! When a claim is late, one of its keys is read, again and again, whether or not anybody still wants
//! it. The group is lost if that goes on for long, and back as soon as it answers. It may have been
//! split unknown to this worker, so each time the key is drawn anew. Reading them all would make
//! things worse if the claim is late only because its values are large.
//!
//! It is lost too while it takes no write-back, since a leader with no majority may go on granting keys
//! to the workers that it knows.

use leaseflow_protocol::membership::View;
use leaseflow_protocol::store::{Groups, RecordGroup, RecordRequest, Request};
use leaseflow_protocol::{Key, Space};
use xxhash_rust::xxh3::xxh3_64;

use super::state::Coordinator;
use crate::action::{Action, Call, OwnPurpose, Purpose};
use crate::context::Context;
use crate::ids::JobId;
use crate::outage::Outage;
use crate::stats::Counter;

/// Sooner than a step on an index gives up, or nothing would be learned from those.
const LATE_CLAIM_MS: u64 = 500;
/// By then a failover would have ended.
const LOST_AFTER_MS: u64 = 1500;
const RECHECK_PAUSE_MS: u64 = 200;
/// If every group is only very slow, each is lost in turn, and a job must in the end wait for one.
const DIVERSIONS_MAX: u8 = 2;

pub(super) struct Suspect {
    key: Key,
    /// `None` while it is being read.
    recheck_ms: Option<u64>,
    /// `None` once it is lost.
    lost_ms: Option<u64>,
}

impl Suspect {
    fn of(key: Key, now_ms: u64) -> Self {
        let (recheck_ms, lost_ms) = (Some(now_ms + RECHECK_PAUSE_MS), Some(now_ms + LOST_AFTER_MS));
        Self { key, recheck_ms, lost_ms }
    }
}

fn is_recovering(view: &View) -> bool {
    view.members.iter().any(|member| member.expiry_reason.is_some())
}

impl Coordinator {
    pub(crate) fn regroup(&mut self, groups: &Groups) {
        self.leases.regroup(groups);
        self.cx.commit.write_back.regroup(groups);
        self.cx.groups = groups.clone();
        self.cx.outage = Outage::of(&self.cx.layout, groups, Vec::new());
        self.restate_outage();
    }

    /// A leader with no majority answers claims of a dead worker's keys at once, and never frees them.
    pub(super) fn suspect_recovery(&mut self, id: JobId) {
        let Context { groups, view, now_ms, .. } = &self.cx;
        if *now_ms >= self.leases.round(id).0 + LATE_CLAIM_MS && is_recovering(view) {
            for key in self.leases.missing_keys(id).filter(|key| key.space() == Space::Queue) {
                let suspect = || Suspect::of(key.clone(), *now_ms);
                self.suspects.entry(groups.group_of(key)).or_insert_with(suspect);
            }
        }
    }

    pub(super) fn review_groups(&mut self) {
        let (tenure, now_ms) = (self.cx.tenure, self.cx.now_ms);
        for group in self.cx.groups.all() {
            if self.leases.oldest_claim_ms(group).is_some_and(|it| now_ms >= it + LATE_CLAIM_MS)
                && !self.suspects.contains_key(&group)
                && let keys = self.leases.unanswered_keys(group)
                && !keys.is_empty()
            {
                let key = keys[xxh3_64(&now_ms.to_le_bytes()) as usize % keys.len()].clone();
                self.suspects.insert(group, Suspect::of(key, now_ms));
            }
        }
        for (group, Suspect { key, recheck_ms, lost_ms }) in &mut self.suspects {
            lost_ms.take_if(|due_ms| now_ms >= *due_ms);
            if recheck_ms.take_if(|due_ms| now_ms >= *due_ms).is_some() {
                let call = Call(Purpose::Own(tenure, OwnPurpose::Recheck(*group)));
                let shard = self.cx.groups.shard_of(*group);
                let read = Request::Records(shard, RecordRequest::Read(vec![key.clone()]));
                self.answers.push(Action::Store(call, read));
            }
        }
        self.restate_outage();
    }

    pub(super) fn handle_rechecked(&mut self, group: RecordGroup, was_answered: bool) {
        if was_answered {
            self.suspects.remove(&group);
        } else if let Some(suspect) = self.suspects.get_mut(&group) {
            suspect.recheck_ms = Some(self.cx.now_ms + RECHECK_PAUSE_MS);
        }
    }

    fn restate_outage(&mut self) {
        let cx = &mut self.cx;
        let is_lost = |group: &RecordGroup| {
            cx.commit.write_back.is_stuck(*group)
                || self.suspects.get(group).is_some_and(|suspect| suspect.lost_ms.is_none())
        };
        let lost: Vec<_> = cx.groups.all().filter(is_lost).collect();
        // With every group lost there is nowhere better to go.
        let spares_some = cx.groups.owners().iter().any(|group| !lost.contains(group));
        let groups = if spares_some { lost } else { Vec::new() };
        if groups == cx.outage.lost() {
            return;
        } else if groups.is_empty() {
            tracing::info!("events and timers use every record group again");
        } else {
            tracing::warn!(?groups, "events and timers avoid record groups that do not answer");
        }
        cx.outage = Outage::of(&cx.layout, &cx.groups, groups);
    }

    /// Whether the job waits for a key in a lost group that another run might do without: one of
    /// a queue's, or the id that was made up for a timer.
    pub(super) fn should_divert(&self, id: JobId) -> bool {
        let (job, outage) = (&self.jobs[id], &self.cx.outage);
        let is_optional = |key: &Key| match key.space() {
            Space::Queue => true,
            Space::Id => !job.task.submission.keys.contains(key),
            Space::User | Space::Escrow => false,
        };
        !outage.lost().is_empty()
            && job.diversions < DIVERSIONS_MAX
            && self.leases.missing_keys(id).any(|key| outage.covers(key) && is_optional(key))
    }

    /// Runs the job again without those keys. It misses any that it still needs.
    pub(super) fn divert(&mut self, id: JobId) {
        self.cx.stats.count(Counter::Diversions);
        let job = &mut self.jobs[id];
        job.diversions += 1;
        job.task.discovered.retain(|want| !self.cx.outage.covers(&want.key));
        self.route(id);
    }
}
