//! Letting a replica that stopped cleanly vote again after a reboot, while another is dead.
//!
//! If its running peers are a quorum only with it, a replica that is stopping closes its log, and
//! *deposits* its hard state in their memory. Those *holders* then stand in for its marker, once.
//!
//! A deposit must never outlive the next promise. So a starting replica counts a peer's report only
//! once it has reclaimed what that holds, and every way to start needs a report from some holder:
//! any quorum has one, and the marker names them. Once the group has a quorum without the depositor, a
//! holder *releases* the deposit and tells the rest, whose word then does too. `tools/model` checks these rules.

mod exchange;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::consensus::{HardState, LogId};
use crate::membership::Nodes;
use crate::shape::NodeIndex;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Deposit {
    hard_state: HardState,
    /// The entry with the membership in which the holders and the depositor are a quorum.
    membership: Option<LogId>,
    holders: Nodes,
    /// Tells it from another that was left with no promise in between.
    nonce: u64,
}

/// One replica's part in deposits, as a holder and as a depositor that has started again.
#[derive(Default)]
pub(crate) struct Deposits {
    /// Room is made before a deposit is sent, so that one which comes late can find it reclaimed.
    held: BTreeMap<NodeIndex, Arc<OnceLock<Deposit>>>,
    /// When each peer last said that it was stopping, and in which boot.
    farewells: BTreeMap<NodeIndex, (Instant, Option<u64>)>,
    /// The peers that are known to hold nothing of this replica's now, and what each vouched for.
    reclaimed: BTreeMap<NodeIndex, Option<Deposit>>,
    /// What holders have said that they dropped, by depositor.
    pub released: BTreeMap<NodeIndex, Deposit>,
}

impl Deposits {
    /// For a report.
    pub(crate) fn held(&self) -> BTreeMap<NodeIndex, Option<Deposit>> {
        self.held.iter().map(|(node, room)| (*node, room.get().cloned())).collect()
    }

    /// Whether the deposit that this replica `left`, if any, can never be used again.
    pub(crate) fn is_void(&self, left: Option<&Deposit>) -> bool {
        left.is_none_or(|left| {
            left.holders.iter().any(|holder| self.reclaimed.contains_key(holder))
                || self.released.values().any(|released| released == left)
        })
    }

    pub(crate) fn vouch_for(&self, disk: HardState) -> bool {
        let vouched = |holder| self.reclaimed.get(holder)?.as_ref();
        self.reclaimed.values().flatten().any(|deposit| {
            disk.covers(&deposit.hard_state)
                && deposit.holders.iter().all(|holder| vouched(holder) == Some(deposit))
        })
    }
}
