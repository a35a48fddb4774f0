//! A holder's side of a [deposit](super): keeping it, vouching by it, and dropping it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use leaseflow_protocol::version::ClusterVersion;
use tokio::time::sleep;

use super::Deposit;
use crate::membership::Nodes;
use crate::net::{Connection, PATIENCE_MAX, Purpose, Service, within};
use crate::raft::replica::Replica;
use crate::rollback::startup::Startup;
use crate::shape::NodeIndex;

const RELEASE_CHECK_INTERVAL: Duration = Duration::from_millis(200);
const BOOT_CHECK_INTERVAL: Duration = Duration::from_millis(10);

impl Replica {
    fn held(&self) -> BTreeMap<NodeIndex, Deposit> {
        self.context.read_notes(|notes| notes.held.get(&self.group).cloned().unwrap_or_default())
    }

    /// For a report.
    pub(crate) fn released(&self) -> BTreeMap<NodeIndex, Deposit> {
        self.context.read_notes(|it| it.released.get(&self.group).cloned().unwrap_or_default())
    }

    /// Whether a marker on another machine may hold deposits, which would count if the disk went back
    /// there. They are void once the disk has this boot.
    fn may_hold_elsewhere(&self) -> bool {
        self.context.read_notes(|notes| notes.boot.is_none())
            && self.latest_boot(self.context.identity.index).is_some()
            && self.context.version() >= ClusterVersion::MARKER_NOTES
    }

    /// For a report. One is withheld if a move may have let its node back in with no holder's word.
    /// One step cannot have, if it leaves a holder in every quorum that lacks that node.
    pub(crate) async fn deposits_to_vouch_for(
        &self,
    ) -> io::Result<BTreeMap<NodeIndex, Option<Deposit>>> {
        let mut unsure: Nodes = self.deposits.lock().rooms.keys().copied().collect();
        if self.may_hold_elsewhere() {
            unsure.extend(self.context.other_nodes());
        }
        let mut shown: BTreeMap<_, _> = unsure.into_iter().map(|node| (node, None)).collect();
        let are_notes_checked = self.context.boot.is_marker_stale.initialized();
        for (node, deposit) in self.held() {
            let [before, last] = self.last_two_memberships().await?;
            let is_withheld = |it: &Deposit| {
                before.since > it.membership || !last.is_quorum(&(&it.holders | &[node].into()))
            };
            shown.insert(node, Some(deposit).filter(|it| are_notes_checked && !is_withheld(it)));
        }
        Ok(shown)
    }

    pub(crate) async fn serve_deposit(
        &self,
        mut caller: Connection,
        node: NodeIndex,
    ) -> io::Result<()> {
        self.record_farewell(node);
        if self.is_stopping() {
            // One whose log has hung was out before it began to stop.
            caller.while_open(self.log.hard_state()).await?;
            return caller.send(&false).await;
        }
        if self.startup() == Startup::Voting {
            // The caller asks for a report next, which an idle log would give though its disk hangs.
            caller.while_open(self.log.touch()).await?;
        }
        let room = Arc::new(());
        self.deposits.lock().rooms.insert(node, room.clone());
        // Most stops leave nothing, and their starts then have nothing to reclaim.
        let _tidy = scopeguard::guard((), |()| {
            self.deposits.lock().rooms.retain(|_, it| !Arc::ptr_eq(it, &room));
        });
        caller.send(&true).await?;
        let deposit = within(PATIENCE_MAX, caller.receive()).await?;
        if let Some(made) = self.deposits.lock().rooms.get(&node)
            && Arc::ptr_eq(made, &room)
        {
            self.context
                .note(|it| _ = it.held.entry(self.group).or_default().insert(node, deposit))?;
        }
        caller.send(&()).await
    }

    /// So that a depositor can start without this node, should that be the next to die.
    pub(crate) async fn release_needless_deposits(&self) -> io::Result<Infallible> {
        loop {
            sleep(RELEASE_CHECK_INTERVAL).await;
            for (node, deposit) in self.held() {
                self.release_if_needless(node, &deposit).await?;
            }
        }
    }

    async fn release_if_needless(&self, node: NodeIndex, deposit: &Deposit) -> io::Result<()> {
        let directory = &self.context.directory;
        let membership = directory.membership(self.group);
        let absent = &(&membership.nodes() - &deposit.holders) - &[node].into();
        let mut reports = self.ask_for_reports(&absent).await;
        reports.retain(|_, report| report.open && !report.stopping);
        let returned: Nodes = reports.into_keys().collect();
        if membership.is_quorum(&(&returned | &deposit.holders)) {
            self.context.note(|notes| {
                notes.held.entry(self.group).or_default().retain(|_, held| held != deposit);
            })?;
            let purpose = Purpose::Replica(self.group, Service::Release(node));
            let tell = |peer| directory.converse::<()>(peer, purpose, deposit);
            join_all(returned.into_iter().map(tell)).await;
        }
        Ok(())
    }

    pub(crate) async fn serve_release(
        &self,
        mut caller: Connection,
        node: NodeIndex,
    ) -> io::Result<()> {
        let deposit = within(PATIENCE_MAX, caller.receive()).await?;
        self.context
            .note(|it| _ = it.released.entry(self.group).or_default().insert(node, deposit))?;
        caller.send(&()).await
    }

    pub(crate) async fn serve_reclaim(
        &self,
        mut caller: Connection,
        node: NodeIndex,
    ) -> io::Result<()> {
        let booting = async {
            while self.may_hold_elsewhere() {
                sleep(BOOT_CHECK_INTERVAL).await;
            }
            Ok(())
        };
        caller.while_open(booting).await?;
        self.deposits.lock().rooms.remove(&node);
        self.context.note(|notes| {
            if let Some(held) = notes.held.get_mut(&self.group) {
                held.remove(&node);
            }
        })?;
        caller.send(&()).await
    }
}
