//! Both ends of leaving a [deposit](super), and of reclaiming it.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use leaseflow_protocol::version::ClusterVersion;
use tokio::time::Instant;

use super::Deposit;
use crate::membership::Nodes;
use crate::net::{Connection, DIAL_TIMEOUT, PATIENCE_MAX, Purpose, Service, within};
use crate::raft::replica::Replica;
use crate::rollback::startup::{Report, Startup};
use crate::shape::NodeIndex;

/// Nodes that stop within this of each other are taken to be stopping together.
const TOGETHER: Duration = Duration::from_secs(10);
const RECLAIM_ATTEMPTS_MAX: usize = 3;

impl Replica {
    /// For a node that is about to exit. The replica may take no further part.
    pub(crate) async fn leave_deposit(&self) -> io::Result<()> {
        if self.context.version() < ClusterVersion::HEALING || self.startup() != Startup::Voting {
            return Ok(());
        }
        let (me, membership) = (self.context.identity.index, self.membership().await?);
        let others = &(&membership.voters | &membership.outgoing) - &[me].into();
        let asking = others.iter().map(async |&node| {
            Some((node, within(DIAL_TIMEOUT, self.ask_for_room(node)).await.ok()?))
        });
        let rooms: BTreeMap<_, _> = join_all(asking).await.into_iter().flatten().collect();
        let holders: Nodes = rooms.keys().copied().collect();
        // A deposit makes its marker wait for a holder. After a stop of the whole store, any majority must do.
        let is_any_dead = others.difference(&holders).any(|node| !self.has_just_stopped(*node));
        let is_needed = is_any_dead && !membership.is_quorum(&holders);
        let is_committed = membership == self.context.directory.membership(self.group);
        if !is_needed || !is_committed || !membership.is_quorum(&(&holders | &[me].into())) {
            return Ok(());
        }

        let hard_state = self.log.close().await?;
        if !self.log.is_latest(&membership) {
            return Ok(());
        }
        self.log.name_holders(holders.clone())?;
        let deposit = Deposit { hard_state, membership: membership.since, holders };
        let leaving = rooms.into_values().map(async |mut holder| {
            holder.send(&deposit).await?;
            holder.receive::<()>().await
        });
        try_join_all(leaving).await.map(drop)
    }

    fn latest_boot(&self, node: NodeIndex) -> Option<u64> {
        Some(self.context.directory.placement().boots.get(&node)?.number)
    }

    fn record_farewell(&self, node: NodeIndex) {
        self.deposits.lock().farewells.insert(node, (Instant::now(), self.latest_boot(node)));
    }

    fn has_just_stopped(&self, node: NodeIndex) -> bool {
        let farewell = self.deposits.lock().farewells.get(&node).copied();
        farewell.is_some_and(|(at, boot)| at.elapsed() < TOGETHER && boot == self.latest_boot(node))
    }

    async fn ask_for_room(&self, node: NodeIndex) -> io::Result<Connection> {
        let purpose = Purpose::Replica(self.group, Service::Deposit(self.context.identity.index));
        let mut peer = self.context.directory.dial(node, purpose).await?;
        if peer.receive().await? {
            return Ok(peer);
        }
        self.record_farewell(node);
        Err(io::Error::other("that node is stopping too"))
    }

    pub(crate) async fn serve_deposit(
        &self,
        mut caller: Connection,
        node: NodeIndex,
    ) -> io::Result<()> {
        self.record_farewell(node);
        if self.is_stopping() {
            return caller.send(&false).await;
        }
        let room = Arc::new(OnceLock::new());
        self.deposits.lock().held.insert(node, room.clone());
        // Most stops leave nothing, and their starts then have nothing to reclaim.
        let _tidy = scopeguard::guard((), |()| {
            let is_unused = |it: &Arc<OnceLock<_>>| Arc::ptr_eq(it, &room) && it.get().is_none();
            self.deposits.lock().held.retain(|_, it| !is_unused(it));
        });
        caller.send(&true).await?;
        room.set(within(PATIENCE_MAX, caller.receive()).await?).ok();
        caller.send(&()).await
    }

    pub(crate) async fn serve_reclaim(
        &self,
        mut caller: Connection,
        node: NodeIndex,
    ) -> io::Result<()> {
        self.deposits.lock().held.remove(&node);
        caller.send(&()).await
    }

    /// Says whether a starting replica may count the `report` of `node`.
    pub(crate) async fn reclaim(&self, node: NodeIndex, report: &Report) -> bool {
        let held = report.deposits.get(&self.context.identity.index);
        if held.is_some() && !self.ask_back(node).await {
            return false;
        }
        let is_current = |deposit: &Deposit| report.membership.since <= deposit.membership;
        let mut deposits = self.deposits.lock();
        let vouched = deposits.reclaimed.entry(node).or_default();
        *vouched = held.cloned().flatten().filter(is_current).or(vouched.take());
        true
    }

    /// If only the answer was lost, no later report would show the deposit.
    async fn ask_back(&self, node: NodeIndex) -> bool {
        let purpose = Purpose::Replica(self.group, Service::Reclaim(self.context.identity.index));
        for _ in 0..RECLAIM_ATTEMPTS_MAX {
            if self.context.directory.ask::<()>(node, purpose).await.is_ok() {
                return true;
            }
        }
        false
    }
}
