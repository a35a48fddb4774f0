//! How much of a node's log each group keeps, and how long the log grows before it is purged.
//!
//! If a group has entries in the oldest fifth of the files, a purge copies most of its log elsewhere.
//! That suits an idle group. For a busy one it would read and write every entry again, so a log must
//! be a third longer than what its groups keep.

use crate::shape::Tier;

/// A share is cut no further than this, since a replica that has missed more needs a snapshot.
const SHARE_BYTES_MIN: u64 = 64 << 20;

#[derive(Clone, Copy)]
pub struct Retention {
    pub tier: Tier,
    /// For each group.
    pub usual_bytes: u64,
    /// How many the log was sized for.
    pub first_groups: usize,
}

impl Retention {
    /// What each keeps, of so many groups beside the meta group. Journal groups divide the same
    /// appends between them, so they divide the log too.
    pub(crate) fn share_bytes(self, groups: usize) -> u64 {
        if self.tier == Tier::Records {
            return self.usual_bytes;
        }
        let even_bytes = self.usual_bytes * self.first_groups as u64 / (2 * groups.max(1) as u64);
        even_bytes.max(SHARE_BYTES_MIN).min(self.usual_bytes)
    }

    /// A group has up to half as much again as its share. Records' entries count as they are
    /// unpacked, and take about half of that.
    pub fn unpurged_bytes(self, groups: usize) -> u64 {
        let room = if self.tier == Tier::Records { 1 } else { 2 };
        room * self.share_bytes(groups) * groups as u64
    }
}
