//! Noticing that a group is lost, and that it is back.
//!
//! When a claim is late, one of its keys is read, again and again, whether or not anybody still wants
//! it. The group is lost if that goes on for long, and back as soon as it answers. It may have been
//! split unknown to this worker, so each time the key is drawn anew. Reading them all would make
//! things worse if the claim is late only because its values are large.
//!
//! It is lost too while it takes no write-back, since a leader with no majority may go on granting keys
//! to the workers that it knows.

use std::collections::BTreeMap;
use std::sync::Arc;

use leaseflow_protocol::Key;
use leaseflow_protocol::store::{Groups, Layout, RecordGroup};

use super::outage::Outage;

/// Sooner than a step on an index gives up, or nothing would be learned from those.
pub(crate) const LATE_CLAIM_MS: u64 = 500;
/// By then a failover would have ended.
const LOST_AFTER_MS: u64 = 1500;
const RECHECK_PAUSE_MS: u64 = 200;

struct Suspect {
    key: Key,
    /// `None` while it is being read.
    recheck_ms: Option<u64>,
    /// `None` once it is lost.
    lost_ms: Option<u64>,
}

/// The groups that are late with a claim, and the verdict on them.
pub(crate) struct Suspects {
    late: BTreeMap<RecordGroup, Suspect>,
    outage: Arc<Outage>,
}

impl Suspects {
    pub(super) fn new(layout: &Layout, groups: &Groups) -> Self {
        Self { late: BTreeMap::new(), outage: Outage::of(layout, groups, Vec::new()) }
    }

    pub(crate) fn outage(&self) -> &Arc<Outage> {
        &self.outage
    }

    pub(crate) fn regroup(&mut self, groups: &Groups, is_stuck: impl Fn(RecordGroup) -> bool) {
        self.outage = Outage::of(&self.outage.layout, groups, Vec::new());
        self.restate_outage(is_stuck);
    }

    /// Begins to read `key`, unless the group is suspected already.
    pub(crate) fn suspect(
        &mut self,
        group: RecordGroup,
        key: impl FnOnce() -> Option<Key>,
        now_ms: u64,
    ) {
        if !self.late.contains_key(&group) {
            let (recheck_ms, lost_ms) =
                (Some(now_ms + RECHECK_PAUSE_MS), Some(now_ms + LOST_AFTER_MS));
            self.late.extend(key().map(|key| (group, Suspect { key, recheck_ms, lost_ms })));
        }
    }

    /// Gives the keys to read now. A group `is_stuck` while it takes no write-back.
    pub(crate) fn tick(
        &mut self,
        is_stuck: impl Fn(RecordGroup) -> bool,
        now_ms: u64,
    ) -> Vec<(RecordGroup, Key)> {
        let mut reads = Vec::new();
        for (group, Suspect { key, recheck_ms, lost_ms }) in &mut self.late {
            lost_ms.take_if(|due_ms| now_ms >= *due_ms);
            reads.extend(
                recheck_ms.take_if(|due_ms| now_ms >= *due_ms).map(|_| (*group, key.clone())),
            );
        }
        self.restate_outage(is_stuck);
        reads
    }

    pub(crate) fn handle_read(&mut self, group: RecordGroup, was_answered: bool, now_ms: u64) {
        if was_answered {
            self.late.remove(&group);
        } else if let Some(suspect) = self.late.get_mut(&group) {
            suspect.recheck_ms = Some(now_ms + RECHECK_PAUSE_MS);
        }
    }

    fn restate_outage(&mut self, is_stuck: impl Fn(RecordGroup) -> bool) {
        let old = &self.outage;
        let is_lost = |group: &RecordGroup| {
            is_stuck(*group) || self.late.get(group).is_some_and(|it| it.lost_ms.is_none())
        };
        let lost: Vec<_> = old.groups.all().filter(is_lost).collect();
        // With every group lost there is nowhere better to go.
        let spares_some = old.groups.owners().iter().any(|group| !lost.contains(group));
        let groups = if spares_some { lost } else { Vec::new() };
        if groups == old.lost() {
            return;
        } else if groups.is_empty() {
            tracing::info!("events and timers use every record group again");
        } else {
            tracing::warn!(?groups, "events and timers avoid record groups that do not answer");
        }
        self.outage = Outage::of(&old.layout, &old.groups, groups);
    }
}
