//! The epochs of the record groups that one node leads, for all its clients to hear of.
//!
//! This is a watch channel, but one that wakes its readers in a fixed order, so that a
//! simulation replays exactly.

use std::collections::BTreeMap;
use std::sync::Arc;

use leaseflow_machines::LeaderEpoch;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::shape::Group;

pub(crate) type Led = Arc<BTreeMap<Group, LeaderEpoch>>;

#[derive(Default)]
pub struct Epochs {
    led: Mutex<Led>,
    changed: Notify,
}

impl Epochs {
    /// `None` once the node no longer leads `group`.
    pub(crate) fn set(&self, group: Group, epoch: Option<LeaderEpoch>) {
        let mut current = self.led.lock();
        let mut led = BTreeMap::clone(&current);
        led.remove(&group);
        led.extend(epoch.map(|epoch| (group, epoch)));
        *current = led.into();
        self.changed.notify_waiters();
    }

    pub(crate) fn leads(&self, group: Group) -> bool {
        self.led.lock().contains_key(&group)
    }

    /// Waits until they are other than `known`.
    pub(crate) async fn after(&self, known: &Led) -> Led {
        loop {
            let (changed, led) = (self.changed.notified(), self.led.lock().clone());
            if !Arc::ptr_eq(&led, known) {
                return led;
            }
            changed.await;
        }
    }
}
