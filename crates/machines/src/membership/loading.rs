//! The membership service's part in a [load](leaseflow_protocol::load).
//!
//! No tenure lasts from before the cluster is closed until after, or from then until it is open. So
//! none that may run anything has a cache that the load has passed by.

use leaseflow_protocol::load::{Load, LoadStage};
use leaseflow_protocol::membership::ExpiryReason;
use leaseflow_protocol::standby::StandbyRequest;
use leaseflow_protocol::version::ClusterVersion;

use super::Membership;
use crate::standby;

impl Membership {
    pub(crate) fn replace_load(&mut self, next: Load, tenures: u32) {
        let is_archived = self.archive.archiving(self.now()).is_some();
        if next.revision != self.load.revision + 1
            || is_archived && next.stage == LoadStage::Closing
        {
            return;
        }
        if next.stage.is_closed() != self.load.stage.is_closed() {
            for tenure in self.tenures() {
                self.give_up_on(tenure, ExpiryReason::Superseded);
            }
        }
        (self.load, self.tenures_begun) = (next, self.tenures_begun.max(tenures));
        self.expect_old_data();
        self.revision += 1;
    }

    pub(super) fn follow(&mut self, request: StandbyRequest) {
        let following = &mut self.archive.standby;
        if let StandbyRequest::Reached(unix_ms) = request
            && self.version >= ClusterVersion::STEADY_DATES
        {
            return standby::reach(following, unix_ms, self.last_wall_ms);
        }
        let StandbyRequest::Cross { released, to, token } = request else {
            return standby::apply(following, request, self.last_wall_ms);
        };
        if let Some(next) = standby::cross(following, &self.load, released, (to, token)) {
            self.replace_load(next, 0);
        }
    }

    /// Any group of a new incarnation may have lost what was loaded, or that it is being loaded.
    pub(super) fn doubt_load(&mut self) {
        if self.load.stage == LoadStage::Loading && self.version >= ClusterVersion::HANDSHAKE {
            (self.load.parts, self.archive.standby.latest_ms) = (Load::PARTS_UNKNOWN, None);
            self.load.revision += 1;
        }
    }

    /// A standby's horizon is its primary's, which may have been given a longer window meanwhile.
    pub(super) fn horizon_ms_max(&self) -> u64 {
        let is_following = self.load.stage.is_closed() && self.load.is_standby();
        let is_held = is_following && self.version >= ClusterVersion::HANDSHAKE;
        if is_held { self.horizon.window.horizon_ms } else { u64::MAX }
    }
}
