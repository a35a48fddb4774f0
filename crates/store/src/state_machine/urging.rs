//! Checkpoints that no write brings on.
//!
//! A deletion frees nothing until it has reached the table. Few deletions may hide many bytes, and
//! while the disk is short no other writes come to push them there.

use std::time::Duration;

use crate::status::Room;

/// For a deletion to reach the table.
const WAIT_MAX: Duration = Duration::from_secs(60);
/// The same for any change, while the disk is short.
const SHORT_WAIT_MAX: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Urge {
    Checkpoint,
    /// After a checkpoint.
    Compaction,
}

/// How a record group stands.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub tombstones: u64,
    /// `None` if the buffer has no rows.
    pub buffered_bytes: Option<u64>,
}

#[derive(Default)]
pub(super) struct Urging {
    pub urge: Option<Urge>,
    /// Since the last checkpoint.
    waited: Duration,
    saved_tombstones: u64,
    /// The tombstones at the last compaction that it urged, unless rows have changed since.
    compacted: Option<u64>,
}

impl Urging {
    pub(super) fn handle_time(&mut self, passed: Duration, now: Standing, room: Option<Room>) {
        let Standing { tombstones, buffered_bytes } = now;
        self.waited += passed;
        self.compacted.take_if(|then| *then != tombstones || buffered_bytes.is_some());
        let fits = |room: Room| buffered_bytes <= Some(room.free_bytes / 4 * 3);
        self.urge = if !room.is_none_or(fits) {
            None
        } else if room.is_some_and(|room| room.is_short) {
            (self.waited >= SHORT_WAIT_MAX && self.compacted.is_none()).then_some(Urge::Compaction)
        } else {
            (self.waited >= WAIT_MAX && tombstones > self.saved_tombstones)
                .then_some(Urge::Checkpoint)
        };
    }

    pub(super) fn handle_checkpoint(&mut self, tombstones: u64) {
        (self.waited, self.saved_tombstones) = (Duration::ZERO, tombstones);
        self.compacted = (self.urge.take() == Some(Urge::Compaction)).then_some(tombstones);
    }
}

#[test]
fn one_deletion_is_saved_in_a_minute_and_any_change_is_compacted_at_once_if_room_is_short() {
    let mut urging = Urging::default();
    let mut first_urge = |tombstones, buffered_bytes, is_short| {
        let room =
            Room { size_bytes: 0, free_bytes: 100, full_in_s: None, is_short, reserve_bytes: 0 };
        urging.waited = Duration::ZERO;
        (1..100).find_map(|seconds| {
            let now = Standing { tombstones, buffered_bytes };
            urging.handle_time(Duration::from_secs(1), now, Some(room));
            let urge = urging.urge?;
            urging.handle_checkpoint(tombstones);
            Some((seconds, urge))
        })
    };
    assert_eq!(first_urge(0, Some(1), false), None);
    assert_eq!(first_urge(1, Some(1), false), Some((60, Urge::Checkpoint)));
    assert_eq!(first_urge(1, None, true), Some((3, Urge::Compaction)));
    assert_eq!(first_urge(1, None, true), None);
    assert_eq!(first_urge(1, Some(1), true), Some((3, Urge::Compaction)));
    assert_eq!(first_urge(2, Some(100), true), None, "the checkpoint would fill the disk");
}
