//! Both ends of leaving a [deposit](super), and of reclaiming it.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_protocol::version::ClusterVersion;
use openraft::StorageHelper;
use tokio::time::{Instant, sleep};

use super::Deposit;
use crate::leadership::nonce;
use crate::membership::{Membership, Nodes};
use crate::net::{Connection, DIAL_TIMEOUT, PATIENCE_MAX, Purpose, Service, within};
use crate::raft::replica::Replica;
use crate::rollback::startup::{Report, Startup};
use crate::shape::NodeIndex;

/// Nodes that stop within this of each other are taken to be stopping together.
const TOGETHER: Duration = Duration::from_secs(10);
const RELEASE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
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
        let running = &holders | &[me].into();
        if !is_any_dead || membership.is_quorum(&holders) || !membership.is_quorum(&running) {
            return Ok(());
        }

        let hard_state = self.log.close().await?;
        // A move may have taken a step meanwhile, and its last may yet be undone.
        let [before, membership] = self.last_two_memberships().await?;
        if !before.is_quorum(&running) || !membership.is_quorum(&running) {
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
    async fn last_two_memberships(&self) -> io::Result<[Membership; 2]> {
        let (mut log, mut machine) = (self.log.clone(), self.machine.clone());
        let found = StorageHelper::new(&mut log, &mut machine).get_membership().await;
        let found = found.map_err(io::Error::other)?;
        Ok([Membership::of(found.committed()), Membership::of(found.effective())])
    }

    /// For a report. One is withheld if a move may have let its node back in with no holder's word.
    /// One step cannot have, if it leaves a holder in every quorum that lacks that node.
    pub(crate) async fn deposits_to_vouch_for(
        &self,
    ) -> io::Result<BTreeMap<NodeIndex, Option<Deposit>>> {
        let mut held = self.deposits.lock().held();
        for (&node, deposit) in &mut held {
            let [before, last] = self.last_two_memberships().await?;
            deposit.take_if(|it| {
                before.since > it.membership || !last.is_quorum(&(&it.holders | &[node].into()))
            });
        }
        Ok(held)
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
        caller.send(&()).await.ok();
        drop(caller);
        self.release_when_needless(node, &room).await;
        Ok(())
    }

    /// So that the depositor can start without this node, should that be the next to die.
    async fn release_when_needless(&self, node: NodeIndex, room: &Arc<OnceLock<Deposit>>) {
        let (Some(deposit), directory) = (room.get(), &self.context.directory) else { return };
        while Arc::strong_count(room) > 1 {
            sleep(RELEASE_CHECK_INTERVAL).await;
            let membership = directory.membership(self.group);
            let absent = &(&membership.nodes() - &deposit.holders) - &[node].into();
            let mut reports = self.ask_for_reports(&absent).await;
            reports.retain(|_, report| report.open && !report.stopping);
            let returned: Nodes = reports.into_keys().collect();
            if membership.is_quorum(&(&returned | &deposit.holders)) {
                self.deposits.lock().held.retain(|_, it| !Arc::ptr_eq(it, room));
                let purpose = Purpose::Replica(self.group, Service::Release(node));
                let tell = |peer| directory.converse::<()>(peer, purpose, deposit);
                join_all(returned.into_iter().map(tell)).await;
            }
        }
    }

    pub(crate) async fn serve_release(
        &self,
        mut caller: Connection,
        node: NodeIndex,
    ) -> io::Result<()> {
        let deposit = within(PATIENCE_MAX, caller.receive()).await?;
        self.deposits.lock().released.insert(node, deposit);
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
        let me = self.context.identity.index;
        let held = report.deposits.get(&me);
        if held.is_some() && !self.ask_back(node).await {
            return false;
        }
        let mut deposits = self.deposits.lock();
        deposits.released.extend(report.released.get(&me).map(|it| (me, it.clone())));
        let vouched = deposits.reclaimed.entry(node).or_default();
        *vouched = held.cloned().flatten().or(vouched.take());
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
