//! Exposing a marker that is as old as its disk.
//!
//! A node may return to a machine that still has both, or be restored with its memory. So each run
//! of a node has a higher number than the last, which is on its disk before its peers hear of it. If
//! a peer knows of a later run than the disk does, the node goes on as if it had no marker.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::Host;

const RETRY_PAUSE: Duration = Duration::from_millis(40);

impl Host {
    pub(super) async fn begin_run(self: Arc<Self>) -> io::Result<Infallible> {
        let context = &self.context;
        let own = context.directory.placement().runs.get(&context.identity.index).copied();
        let heard = self.ask_for_latest_run().await;
        let is_stale = heard > own;
        if is_stale {
            // First, since the disk is about to look current.
            self.drop_vouching_marks()?;
        }
        context.is_marker_stale.set(is_stale).expect("a host runs once");
        // The time is most likely above any run that only silent peers know of.
        let next = heard.max(own).map_or(0, |latest| latest.saturating_add(1));
        context.record_run(next.max((context.wall_ms)())).await?;
        context.exchange_placements(&context.other_nodes()).await?;
        std::future::pending().await
    }

    /// Waits for some peer to answer, if nothing could be served without one anyway.
    async fn ask_for_latest_run(&self) -> Option<u64> {
        let (directory, identity) = (&self.context.directory, self.context.identity);
        loop {
            let (known, mut peers) = (directory.placement(), self.context.other_nodes());
            peers.retain(|node| !known.has_left(identity.shape, *node));
            let asking = peers.iter().map(|node| directory.swap_placements(*node, &known));
            let answers: Vec<_> = join_all(asking).await.into_iter().flatten().collect();
            if !answers.is_empty() || identity.shape.replicas == 1 {
                return answers
                    .iter()
                    .filter_map(|map| map.runs.get(&identity.index))
                    .max()
                    .copied();
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// The others stay, since they show what the disk has lost.
    fn drop_vouching_marks(&self) -> io::Result<()> {
        let Some(marking) = &self.marking else { return Ok(()) };
        let (marker, marks) = &mut *marking.lock();
        for (group, mark) in &self.marks {
            if self.context.disk.header(*group)?.hard_state().covers(mark) {
                tracing::warn!(%group, "this node has run since this disk and its marker were current");
                marks.remove(group);
            }
        }
        marker.write(marks)
    }
}
