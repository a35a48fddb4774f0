//! A depositor's side of a [deposit](super): leaving it, and reclaiming it.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::version::ClusterVersion;
use openraft::StorageHelper;
use tokio::time::Instant;

use super::Deposit;
use crate::leadership::nonce;
use crate::membership::{Membership, Nodes};
use crate::net::{Connection, DIAL_TIMEOUT, Purpose, Service, within};
use crate::raft::replica::Replica;
use crate::rollback::startup::{Reports, Startup};
use crate::shape::NodeIndex;

/// Nodes that stop within this of each other are taken to be stopping together.
const TOGETHER: Duration = Duration::from_secs(10);

impl Replica {
    /// For a node that is about to exit. The replica may take no further part.
    pub(crate) async fn leave_deposit(&self) -> io::Result<()> {
        if self.context.version() < ClusterVersion::HEALING || self.startup() != Startup::Voting {
            return Ok(());
        }
        // One whose log has hung says no farewell, since it was out before it began to stop.
        self.log.hard_state().await?;
        let (me, membership) = (self.context.identity.index, self.membership().await?);
        let others = &(&membership.voters | &membership.outgoing) - &[me].into();
        // One round trip each for TCP, TLS and the greeting.
        let patience = DIAL_TIMEOUT + 3 * self.stretch.round_trip();
        let asking = others
            .iter()
            .map(async |&node| Some((node, within(patience, self.ask_for_room(node)).await.ok()?)));
        let mut rooms: BTreeMap<_, _> = join_all(asking).await.into_iter().flatten().collect();
        let answering = rooms.keys().copied().collect();
        if membership.is_quorum(&answering) {
            // Without a deposit it will need their reports, and a log that hangs gives none.
            let reports = self.ask_for_reports(&answering).await;
            rooms.retain(|node, _| reports.contains_key(node));
        }
        let holders: Nodes = rooms.keys().copied().collect();
        // A deposit makes its marker wait for a holder. After a stop of the whole store, any majority must do.
        let is_any_dead = others.difference(&holders).any(|node| !self.has_just_stopped(*node));
        let running = &holders | &[me].into();
        if !is_any_dead || membership.is_quorum(&holders) || !membership.is_quorum(&running) {
            return Ok(());
        }

        let hard_state = self.log.close().await?;
        // A move may have taken a step meanwhile, and its last may yet be undone. A founding cannot be.
        let [before, membership] = self.last_two_memberships().await?;
        let was_quorum = before.since.is_none() || before.is_quorum(&running);
        if !was_quorum || !membership.is_quorum(&running) {
            return Ok(());
        }
        let deposit = Deposit { hard_state, membership: membership.since, holders, nonce: nonce() };
        self.log.name_deposit(Some(deposit.clone()))?;
        let leaving = rooms.into_values().map(async |mut holder| {
            holder.send(&deposit).await?;
            holder.receive::<()>().await
        });
        all_or_first_error(leaving).await.map(drop)
    }

    /// The first is committed, and they are the same if the last has been applied.
    pub(super) async fn last_two_memberships(&self) -> io::Result<[Membership; 2]> {
        let (mut log, mut machine) = (self.log.clone(), self.machine.clone());
        let found = StorageHelper::new(&mut log, &mut machine).get_membership().await;
        let found = found.map_err(io::Error::other)?;
        Ok([Membership::of(found.committed()), Membership::of(found.effective())])
    }

    pub(super) fn latest_boot(&self, node: NodeIndex) -> Option<u64> {
        Some(self.context.directory.placement().boots.get(&node)?.number)
    }

    pub(super) fn record_farewell(&self, node: NodeIndex) {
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

    /// Leaves those of `reports` that a starting replica may count.
    pub(crate) async fn reclaim(&self, reports: &mut Reports) {
        let me = self.context.identity.index;
        let asking = reports.iter().map(async |(&node, report)| {
            (!report.deposits.contains_key(&me) || self.ask_back(node).await).then_some(node)
        });
        let reclaimed: Nodes = join_all(asking).await.into_iter().flatten().collect();
        reports.retain(|node, _| reclaimed.contains(node));
        self.deposits.lock().reclaimed.extend(reclaimed);
    }

    async fn ask_back(&self, node: NodeIndex) -> bool {
        let purpose = Purpose::Replica(self.group, Service::Reclaim(self.context.identity.index));
        self.context.directory.ask::<()>(node, purpose).await.is_ok()
    }
}
