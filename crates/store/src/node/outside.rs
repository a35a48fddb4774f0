//! What can be seen of a node from outside its runtime.

use std::sync::Weak;

use parking_lot::Mutex;

use super::host::Host;
use crate::metrics::Metrics;
use crate::status::NodeStatus;

pub(super) struct Watch {
    /// The host while it runs, and the status to show while it does not.
    pub current: Mutex<(Weak<Host>, NodeStatus)>,
    pub metrics: Metrics,
}

impl Watch {
    pub(super) fn status(&self) -> NodeStatus {
        let (host, stopped) = &*self.current.lock();
        host.upgrade().map_or_else(|| stopped.clone(), |host| host.status())
    }

    pub(super) fn show(&self, host: Weak<Host>, fault: Option<String>) {
        let mut current = self.current.lock();
        (current.0, current.1.fault) = (host, fault);
    }
}
