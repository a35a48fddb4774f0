//! How far one replica has got with its startup check.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Obstacle, Startup};
use crate::consensus::HardState;
use crate::membership::Nodes;
use crate::rollback::deposits::Deposit;
use crate::shape::Group;

pub(crate) struct Standing {
    /// What the marker said of this group at the start.
    pub(super) mark: Option<HardState>,
    /// The deposit that it named.
    pub(super) deposit: Option<Deposit>,
    pub(super) startup: Mutex<Startup>,
    pub(super) abandoned: Mutex<Nodes>,
    /// Whom an operator gave up on in the boot before, if that ended only because it was found stale.
    pub(super) given_up_before: Nodes,
    /// Whether every log that it last heard of ends before the group had the keys that its parent has dropped.
    pub(super) lacks_old_keys: AtomicBool,
    /// Whether an operator has given those keys up, for this start only.
    pub(super) may_lose_old_keys: AtomicBool,
    /// Whether it has begun an incarnation, since it started or an operator last abandoned a node.
    pub(super) has_drawn: AtomicBool,
    /// The same, for a [ruling](crate::rollback::rulings).
    pub(super) has_ruled: AtomicBool,
    /// The children that were in the map when it last began an incarnation, whose succession repairs them.
    pub children_to_repair: Mutex<BTreeSet<Group>>,
    /// Set if it trusts its disk though some voter is silent. See [`witnesses`](crate::rollback::witnesses).
    pub follows_from: OnceLock<Instant>,
    /// When it first waited for its peers, as a learner or in a new group.
    waiting_since: OnceLock<Instant>,
}

impl Standing {
    pub(crate) fn awaiting(
        others: Nodes,
        mark: Option<HardState>,
        deposit: Option<Deposit>,
        given_up_before: Nodes,
    ) -> Self {
        let startup = Startup::Waiting(Obstacle::Awaiting(others.into_iter().collect())).into();
        Self {
            mark,
            deposit,
            startup,
            abandoned: Mutex::default(),
            given_up_before,
            lacks_old_keys: false.into(),
            may_lose_old_keys: false.into(),
            has_drawn: false.into(),
            has_ruled: false.into(),
            children_to_repair: Mutex::default(),
            follows_from: OnceLock::new(),
            waiting_since: OnceLock::new(),
        }
    }

    /// Since this was first called.
    pub(crate) fn waited(&self) -> Duration {
        self.waiting_since.get_or_init(Instant::now).elapsed()
    }
}
