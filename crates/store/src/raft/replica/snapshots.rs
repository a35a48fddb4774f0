//! Taking a snapshot in without filling the disk.
//!
//! A snapshot is staged beside the table that it will replace. So a node's record groups take turns,
//! and one is given up before it takes the last of the disk. The other groups' are small, and do not wait.

use std::io;
use std::time::Duration;

use futures::future::OptionFuture;
use tokio::time::Instant;

use super::Replica;
use crate::net::{Connection, within};
use crate::raft::Raft;
use crate::raft::peer::snapshot;
use crate::shape::Tier;
use crate::status::Room;
use crate::threads::blocking;

/// Less than the sender bears. It then tries again, with a later snapshot.
const TURN_WAIT_MAX: Duration = Duration::from_secs(3);
/// A snapshot may use some of the reserve. It leaves half of it for the logs, or else this much.
const SPARE_BYTES_MAX: u64 = 512 << 20;
const RETRY_PAUSE: Duration = Duration::from_secs(10);
/// Covers the gap between one group's snapshot and the next's.
const BUSY_AFTERWARDS: Duration = Duration::from_secs(2);

impl Replica {
    pub(super) async fn receive_snapshot(&self, caller: Connection, raft: &Raft) -> io::Result<()> {
        self.prepare_to_follow(raft).await?;
        let mut given_up_at = self.receiving_snapshot.try_lock().map_err(io::Error::other)?;
        if given_up_at.is_some_and(|at| at.elapsed() < RETRY_PAUSE) {
            return Err(io::Error::other("this node has just had no room for a snapshot"));
        }
        let (context, group) = (&self.context, self.group);
        let turn = within(TURN_WAIT_MAX, async { Ok(context.snapshot_turn.lock().await) });
        let turn = OptionFuture::from((group.tier() == Tier::Records).then_some(turn));
        let _turn = turn.await.transpose()?;
        let mut may_go_on = || {
            context.hand_backs.record_lag(BUSY_AFTERWARDS);
            if context.metrics.room.lock().is_none_or(has_some_to_spare) {
                return Ok(());
            }
            *given_up_at = Some(Instant::now());
            tracing::warn!(%group, "a snapshot does not fit beside the old table; grow the disk");
            Err(io::Error::other("this node has no room for a snapshot"))
        };
        may_go_on()?;
        let disk = context.disk.clone();
        let staged = blocking(move || disk.stage_table(group)).await?;
        snapshot::receive(caller, staged, raft, &self.peers, self.validator(raft), may_go_on)
            .await?;
        context.metrics.snapshots_installed.inc();
        Ok(())
    }
}

fn has_some_to_spare(room: Room) -> bool {
    room.free_bytes > SPARE_BYTES_MAX.min(room.reserve_bytes / 2)
}
