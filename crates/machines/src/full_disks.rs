//! Whether the store is too full for writes. A node must keep saying so, or it is forgotten.

use serde::{Deserialize, Serialize};

const REPORT_LIFE_MS: u64 = 5000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FullDisks {
    /// The one that is named to clients.
    pub(crate) node: Option<String>,
    /// When that one last said so, by the membership service's clock.
    named_ms: u64,
    /// When any did.
    reported_ms: u64,
    /// When any last said that its reserve is spent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) spent_ms: Option<u64>,
}

impl FullDisks {
    /// Says whether that changes the view.
    pub(crate) fn report(&mut self, node: String, clock_ms: u64) -> bool {
        self.reported_ms = clock_ms;
        let is_named = self.node.as_ref() == Some(&node);
        if is_named || self.node.is_none() || clock_ms - self.named_ms >= REPORT_LIFE_MS {
            (self.node, self.named_ms) = (Some(node), clock_ms);
            return !is_named;
        }
        false
    }

    /// The same.
    pub(crate) fn expire(&mut self, clock_ms: u64) -> bool {
        self.node.take_if(|_| clock_ms - self.reported_ms >= REPORT_LIFE_MS).is_some()
            | self.spent_ms.take_if(|at_ms| clock_ms - *at_ms >= REPORT_LIFE_MS).is_some()
    }
}

#[test]
fn a_spent_reserve_is_forgotten_though_the_disk_stays_nearly_full() {
    let mut disks = FullDisks { spent_ms: Some(0), ..FullDisks::default() };
    disks.report("store-0".into(), 1000);
    assert!(!disks.expire(REPORT_LIFE_MS - 1) && disks.expire(REPORT_LIFE_MS));
    assert!(disks.spent_ms.is_none() && disks.node.is_some());
}
