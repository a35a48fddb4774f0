//! Telling a cut between this worker and a group from a group that is down for all.
//!
//! A worker whose claims go unanswered has others read the same keys, as in SWIM's indirect probes.
//! So does one that turns work away because its write-backs do.
//! It sheds its hot keys only to one that could. In an outage nobody else would do better, and a key
//! whose own record is there would serve nobody for as long as it was on offer.

use std::collections::BTreeMap;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::store::RecordGroup;

use crate::ids::Set;

/// Another worker's word that it has reached a group is believed for this long.
const REACHED_MS_MAX: u64 = 2000;

#[derive(Default)]
pub(crate) struct Cuts {
    /// It can commit, but cannot claim these groups' keys, or write any more of them back.
    /// Work on a hot key needs new ids at least.
    pub groups: Vec<RecordGroup>,
    /// When another worker last said that it could reach one of those.
    reached_ms: BTreeMap<(Tenure, RecordGroup), u64>,
    /// The groups that are being read for another worker.
    pub probing: Set<RecordGroup>,
}

impl Cuts {
    pub(crate) fn is_cut_off(&self) -> bool {
        !self.groups.is_empty()
    }

    pub(crate) fn handle_reached(&mut self, worker: Tenure, group: RecordGroup, now_ms: u64) {
        if self.groups.contains(&group) {
            self.reached_ms.insert((worker, group), now_ms);
        }
    }

    /// Whether `worker` has lately reached every group that this one cannot.
    pub(crate) fn is_better_connected(&self, worker: Tenure, now_ms: u64) -> bool {
        self.groups.iter().all(|group| {
            self.reached_ms.get(&(worker, *group)).is_some_and(|ms| now_ms < ms + REACHED_MS_MAX)
        })
    }

    pub(crate) fn forget_ended(&mut self, view: &View) {
        self.reached_ms.retain(|(tenure, _), _| !view.has_ended(*tenure));
    }
}
