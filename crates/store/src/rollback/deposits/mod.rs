//! Letting a replica that stopped cleanly vote again after a reboot, while another is dead.
//!
//! If its running peers are a quorum only with it, a replica that is stopping closes its log, and
//! *deposits* its hard state in their [notes](super::notes). Those *holders* then give it its marker back, once.
//!
//! A deposit must never outlive the next promise. So a starting replica counts a peer's report only
//! once it has reclaimed what that holds, and every way to start needs a report from some holder:
//! any quorum has one, and the marker names them. Once the group has a quorum without the depositor, a
//! holder *releases* the deposit and tells the rest, whose word then does too. `tools/model` checks these rules.

mod exchange;
mod holding;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::consensus::{HardState, LogId};
use crate::membership::Nodes;
use crate::rollback::startup::Report;
use crate::shape::NodeIndex;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deposit {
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
    rooms: BTreeMap<NodeIndex, Arc<()>>,
    /// When each peer last said that it was stopping, and in which boot.
    farewells: BTreeMap<NodeIndex, (Instant, Option<u64>)>,
    /// The peers that have reported since this replica started, and what each vouched for.
    heard: BTreeMap<NodeIndex, Option<Deposit>>,
    /// Those that are known to hold nothing of this replica's now.
    reclaimed: Nodes,
    /// The deposit of this replica's that each knows to have been dropped.
    released: BTreeMap<NodeIndex, Deposit>,
}

impl Deposits {
    /// For the starting replica at `me`.
    pub(crate) fn hear(&mut self, me: NodeIndex, node: NodeIndex, report: &Report) {
        self.released.extend(report.released.get(&me).map(|it| (node, it.clone())));
        let vouched = self.heard.entry(node).or_default();
        *vouched = report.deposits.get(&me).cloned().flatten().or(vouched.take());
    }

    /// Whether the deposit that this replica `left`, if any, can never be used again.
    pub(crate) fn is_void(&self, left: Option<&Deposit>) -> bool {
        left.is_none_or(|left| {
            !left.holders.is_disjoint(&self.reclaimed)
                || self.released.values().any(|released| released == left)
        })
    }

    /// The deposit by which its holders vouch for `disk`.
    pub(crate) fn voucher(&self, disk: HardState) -> Option<Deposit> {
        let vouched = |holder| self.heard.get(holder)?.as_ref();
        let found = self.heard.values().flatten().find(|deposit| {
            disk.covers(&deposit.hard_state)
                && deposit.holders.iter().all(|holder| vouched(holder) == Some(deposit))
        });
        found.cloned()
    }
}
