//! A planned change of leader. All that can be done while the group serves is done before it pauses.
//!
//! The leader dials its *heir* ahead, and a replica that has such a connection warms its cache. The
//! leader then logs its soft grants, so that nobody has to resend (S10). During the election it tells
//! no client that it leads, so each waits at the other replicas, and is there when one has won.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use openraft::raft::TransferLeaderRequest;
use tokio::sync::{Notify, RwLock};
use tokio::time::{Instant, sleep, timeout};

use super::Replica;
use crate::consensus::Types;
use crate::net::{Connection, Purpose, Service};
use crate::raft::peer::Peers;
use crate::raft::{Raft, leader_in_touch};
use crate::rollback::startup::Startup;
use crate::shape::NodeIndex;

const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A cold heir is better than a stop that drags on.
const WARMING_TIMEOUT: Duration = Duration::from_secs(2);
const WARMING_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A handover goes ahead after this, and leaves its successor a grace period.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(250);
/// Each logs only what was granted during the last, so each is shorter.
const PRE_DRAIN_ROUNDS: usize = 3;
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Handovers {
    /// Each connection on which a leader may hand over to this replica holds a clone.
    offers: Arc<()>,
    /// Written while this replica's successor is being elected.
    election: RwLock<()>,
    /// Ends its clients' connections.
    pub hang_up: Notify,
}

impl Handovers {
    pub(super) fn is_heir(&self) -> bool {
        Arc::strong_count(&self.offers) > 1
    }

    pub(super) async fn await_election(&self) {
        drop(self.election.read().await);
    }
}

/// Hangs up on the heir when it is dropped.
pub(crate) struct Prepared<'a>(&'a Peers);

impl Drop for Prepared<'_> {
    fn drop(&mut self) {
        *self.0.heir.lock() = None;
    }
}

impl Replica {
    /// Gives `heir` some time to warm its cache, which it keeps for as long as the result is kept.
    pub(crate) async fn prepare(&self, heir: NodeIndex) -> Prepared<'_> {
        let prepared = Prepared(&self.peers);
        let warming = async {
            let purpose = Purpose::Replica(self.group, Service::TransferLeader);
            let connection = self.context.directory.dial(heir, purpose).await.ok()?;
            *self.peers.heir.lock() = Some((heir, connection));
            loop {
                let report = self.ask_for_reports(&[heir].into()).await.remove(&heir)?;
                if report.warm || report.stopping {
                    return Some(());
                }
                sleep(WARMING_POLL_INTERVAL).await;
            }
        };
        timeout(WARMING_TIMEOUT, warming).await.ok();
        prepared
    }

    /// Hands the group to `successor`, and waits a little for that. Every planned change of leader
    /// must come this way.
    pub(crate) async fn transfer_to(&self, successor: NodeIndex, raft: &Raft) {
        let set_draining = |is_draining| {
            self.machine.with_grants(|grants, _| grants.set_draining(is_draining));
        };
        timeout(DRAIN_TIMEOUT, self.pre_drain()).await.ok();
        let began = Instant::now();
        set_draining(true);
        // Even if this is cancelled.
        let _resume = scopeguard::guard((), |()| set_draining(false));
        self.upkeep_wanted.notify_one();
        let has_clients =
            || self.machine.with_grants(|_, records| !records.registered().is_empty());
        let drained = async {
            while has_clients() == Some(true) {
                sleep(POLL_INTERVAL).await;
            }
        };
        timeout(DRAIN_TIMEOUT, drained).await.ok();
        let drain_ms = began.elapsed().as_millis();
        let _election = self.handovers.election.write().await;
        *self.failover.offered.lock() = self.leading().map(|it| (it, Instant::now()));
        raft.trigger().transfer_leader(successor).await.ok();
        let followed = async {
            while leader_in_touch(raft, TRANSFER_TIMEOUT).is_none_or(|node| node == *raft.node_id())
            {
                sleep(POLL_INTERVAL).await;
            }
        };
        if timeout(TRANSFER_TIMEOUT, followed).await.is_ok() {
            let (group, paused_ms) = (self.group, began.elapsed().as_millis());
            tracing::info!(%group, drain_ms, paused_ms, "handed over to store node {successor}");
        }
    }

    /// Logs most of the soft grants while claims are still answered, since none is during a drain.
    async fn pre_drain(&self) {
        for _ in 0..PRE_DRAIN_ROUNDS {
            self.machine.with_grants(|grants, _| grants.hasten());
            self.upkeep_wanted.notify_one();
            while self.machine.with_grants(|grants, _| grants.is_hastening()) == Some(true) {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    pub(super) async fn serve_transfer(
        &self,
        mut caller: Connection,
        raft: &Raft,
    ) -> io::Result<()> {
        let _offer = self.handovers.offers.clone();
        let request: TransferLeaderRequest<Types> = caller.receive().await?;
        if self.startup() != Startup::Voting || self.is_stopping() {
            return Err(io::Error::other("this replica may not campaign yet"));
        }
        let is_chosen = request.to_node_id() == raft.node_id();
        let taking_over = raft.handle_transfer_leader(request).map_err(io::Error::other);
        let response = caller.while_open(taking_over).await?;
        caller.send(&response).await?;
        if is_chosen {
            // Or its cache might be emptied just before it is elected.
            sleep(TRANSFER_TIMEOUT).await;
        }
        Ok(())
    }
}
