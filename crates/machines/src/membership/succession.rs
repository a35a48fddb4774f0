//! The membership service's part in passing from one incarnation of the store to the next.
//!
//! It may itself have gone back, so it trusts neither its list of tenures nor its counters. It
//! picks a number above any that can have been given, and waits to be told that every shard has
//! retired all up to there. Until then it calls none of them retired, since a record group would
//! take its word, and drop what their journals still have to write back.

use std::mem;

use leaseflow_protocol::membership::Checked;
use leaseflow_protocol::membership::ExpiryReason;
use leaseflow_protocol::store::{Incarnation, Succession, Traces};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{SnapshotEpoch, Tenure};

use super::Membership;

/// Far more than can have been live at once, with no trace of them in any shard but as holders.
const TENURES_SKIPPED: u32 = 10_000;
/// Only tenure numbers can be checked against other shards, so snapshots' are derived from them.
const SNAPSHOTS_PER_TENURE: u64 = 10_000;

impl Membership {
    pub(crate) fn succession(&self) -> Option<Succession> {
        self.succession
    }

    pub(crate) fn begin_succession(&mut self, incarnation: Incarnation, traces: &Traces) {
        if self.succession.is_some_and(|known| known.incarnation == incarnation) {
            return;
        }
        let known = self.succession.map(|it| it.earlier.max(Tenure(self.tenures_begun)));
        self.lease_clock.succeed(known.is_some() && traces.last_tenure > known);
        self.hosts.doubt();
        // Or an id that has been forgotten could run again (rule 14).
        let window = &mut self.horizon.window;
        window.horizon_ms = window.horizon_ms.max(traces.ids_forgotten_before_ms);
        let last = traces.last_tenure.max(self.succession.map(|known| known.earlier));
        let earlier = match last.map_or(0, |last| last.0).max(self.tenures_begun) {
            0 => Tenure(0),
            last => Tenure(last.saturating_add(TENURES_SKIPPED)),
        };
        self.succession = Some(Succession { incarnation, earlier, is_complete: false });
        self.succeed_in_archive();
        for tenure in self.members.keys().copied().collect::<Vec<_>>() {
            self.give_up_on(tenure, ExpiryReason::Superseded);
        }
    }

    pub(crate) fn complete_succession(&mut self, done: Succession) {
        if done.is_complete || self.succession != Some(done) {
            return;
        }
        assert!(self.live().next().is_none(), "rule 16: no tenure begins during a succession");
        self.succession = Some(Succession { is_complete: true, ..done });
        self.members.clear();
        self.doubt_load();
        self.succeed_in_archive();
        self.tenures_begun = done.earlier.0;
        // Records may have before-images for snapshots that have been forgotten here.
        self.snapshots.skip_to(SnapshotEpoch(u64::from(done.earlier.0) * SNAPSHOTS_PER_TENURE));
        if self.version >= ClusterVersion::SALTS {
            self.salt = done.incarnation.salt();
            self.has_unchecked_queues = done.earlier > Tenure(0);
        }
        self.revision += 1;
    }

    /// Whether a check that scanned this says anything of the records as they are now.
    pub(crate) fn is_as(&self, Checked { load_revision, salt }: Checked) -> bool {
        (load_revision, salt) == (self.load.revision, self.salt)
    }

    pub(crate) fn note_queues_checked(&mut self) {
        self.revision += u64::from(mem::take(&mut self.has_unchecked_queues));
    }

    pub(super) fn is_in_succession(&self) -> bool {
        self.succession.is_some_and(|succession| !succession.is_complete)
    }
}
