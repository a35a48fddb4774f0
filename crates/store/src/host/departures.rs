//! Closing and erasing the replicas that have moved to other nodes, while this one runs.
//!
//! None is erased until [a member is seen to have all that it had](crate::rollback::forks). Those that
//! missed their moves go together or not at all, and none goes while any replica has stopped. So a node
//! with another history keeps the whole of it, which an operator needs to put that history back.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use leaseflow_protocol::version::ClusterVersion;
use tokio::time::{Instant, sleep};

use super::{Host, ReplicaSlot};
use crate::raft::replica::Replica;
use crate::storage::Header;
use crate::threads::{blocking, until_unshared};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// For its connections to end, and for a fork in any of the node's other groups to be found.
const GRACE: Duration = Duration::from_secs(3);

impl Host {
    pub(super) async fn until_spare(
        &self,
        slot: &ReplicaSlot,
        replica: &Replica,
    ) -> io::Result<()> {
        let mut needed_at = Instant::now();
        loop {
            sleep(CHECK_INTERVAL).await;
            if replica.has_missed_its_founding() {
                return Ok(());
            }
            if !is_left_behind(replica) || replica.fork().reason().is_some() {
                slot.is_superseded.store(false, Ordering::Relaxed);
                needed_at = Instant::now();
                continue;
            }
            let has_seen_its_move = replica.has_seen_its_move().await?;
            let is_superseded = match self.context.version() >= ClusterVersion::HEALING {
                true => slot.is_superseded.load(Ordering::Relaxed) || replica.is_superseded().await,
                false => has_seen_its_move,
            };
            slot.is_superseded.store(is_superseded, Ordering::Relaxed);
            let is_due = is_superseded && needed_at.elapsed() >= GRACE;
            let is_compared = || has_seen_its_move || self.uncompared().is_empty();
            if is_due && is_compared() && !self.has_a_stopped_replica() {
                return Ok(());
            }
        }
    }

    fn has_a_stopped_replica(&self) -> bool {
        self.replicas().iter().any(|replica| replica.fork().reason().is_some())
    }

    /// The groups that have moved away, and are not yet known to have all that this node has.
    pub(super) fn uncompared(&self) -> Vec<String> {
        let slots = self.slots();
        let uncompared = slots.values().filter(|slot| {
            !slot.is_superseded.load(Ordering::Relaxed)
                && slot.replica().is_some_and(|replica| is_left_behind(&replica))
        });
        uncompared.map(|slot| slot.group.to_string()).collect()
    }

    /// Leaves `slot` as a start of the node would. If the group has come back meanwhile, its data stays.
    pub(super) async fn discard(
        &self,
        slot: &ReplicaSlot,
        replica: Arc<Replica>,
    ) -> io::Result<()> {
        slot.replica.write().take();
        if let Some(raft) = replica.raft.get() {
            raft.shutdown().await.map_err(|error| io::Error::other(error.to_string()))?;
        }
        until_unshared(&replica).await?;
        replica.log.close().await?;
        let machine = replica.machine.clone();
        drop(replica);
        machine.close().await?;
        slot.is_asked_after.store(false, Ordering::Relaxed);
        slot.is_superseded.store(false, Ordering::Relaxed);

        let (context, group) = (self.context.clone(), slot.group);
        // So that no crash leaves a member with half a replica.
        let unchanging = context.saving_placement.clone().lock_owned().await;
        blocking(move || {
            let _unchanging = unchanging;
            if !context.has_moved_away(group) {
                return Ok(());
            }
            tracing::info!(%group, "erasing a replica that has moved to another node");
            // Its mark stays, to expose a copy of this disk from before the move.
            context.disk.erase(group)
        })
        .await
    }
}

fn is_left_behind(replica: &Replica) -> bool {
    replica.context.has_moved_away(replica.group) && replica.log.header() != Header::default()
}
