//! The membership service's part in a [load](leaseflow_protocol::load).
//!
//! No tenure lasts from before the cluster is closed until after, or from then until it is open. So
//! none that may run anything has a cache that the load has passed by.

use leaseflow_protocol::load::{Load, LoadStage};
use leaseflow_protocol::membership::ExpiryReason;

use super::Membership;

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
}
