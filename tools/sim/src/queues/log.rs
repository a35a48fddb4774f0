//! The record of the phase with events and timers.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use leaseflow_engine::Command;

use super::workflows::{Place, Post};

/// A worker notices that its clock has jumped only if that is by a second or so.
const EARLINESS_MS_MAX: u64 = 1200;

/// What this phase's clients have asked and seen.
#[derive(Default)]
pub(crate) struct Log {
    pub(super) posts: Vec<Post>,
    /// Each delivery: its topic, when it was asked for, its id, and which event it was.
    pub(super) deliveries: Vec<(usize, u64, String, Place)>,
    /// The events that a consumer has tried to acknowledge, and when it first heard that it had.
    pub(super) acknowledged: BTreeMap<Place, Option<u64>>,
    /// For each snapshot, the events that a consumer had tried to acknowledge by the time it was
    /// read.
    pub(super) excused_from_snapshots: Vec<BTreeSet<Place>>,
    /// The timers that a client has tried to cancel, and those for which it heard that it had.
    pub(super) cancelling: BTreeSet<String>,
    pub(super) cancelled: BTreeSet<String>,
    /// The chance that a consumer is there at all, and that it acknowledges what it is given.
    pub(super) presence: f64,
    pub(super) diligence: f64,
    pub(super) flood: Option<Flood>,
    /// Posts need few keys, so that many commit though a shard is lost.
    pub(super) are_plain: bool,
    /// The furthest that the store's clock has been ahead, and any clock.
    pub(super) store_lead_ms: i64,
    pub(super) lead_ms: i64,
    /// A timer that was run before its time by the store's clock.
    pub(super) early: Option<String>,
}

/// The first posts make so many chunks that an index must spill.
#[derive(Clone, Copy)]
pub(super) enum Flood {
    Events,
    Timers,
}

pub(crate) type SharedLog = Rc<RefCell<Log>>;

impl Log {
    pub(crate) fn notice_snapshot(&mut self) {
        self.excused_from_snapshots.push(self.acknowledged.keys().copied().collect());
    }

    /// `tx.now` comes from the worker's own clock, so it cannot show a timer run by a fast one.
    pub(super) fn notice_if_early(&mut self, command: &Command, now_ms: u64, true_ms: u64) {
        let latest_ms = true_ms.saturating_add_signed(self.store_lead_ms) + EARLINESS_MS_MAX;
        if let Command::Timer(.., id) = command
            && now_ms > latest_ms
        {
            self.early = Some(id.name.clone());
        }
    }
}
