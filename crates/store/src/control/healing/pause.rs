//! Holding healing off. The pause is in the placement map, so it outlasts any restart.

use std::io;
use std::time::Duration;

use leaseflow_protocol::store::Unavailable;
use leaseflow_protocol::version::ClusterVersion;

use super::state::Pause;
use crate::client::Client;
use crate::control::placement::PlacementMap;
use crate::net::{Connection, Purpose};
use crate::raft::context::Context;
use crate::shape::Group;

impl Client {
    /// Has the store move nothing by itself for `length`, in place of any earlier pause. Zero resumes.
    pub async fn pause_healing(&self, length: Duration) -> Result<(), Unavailable> {
        let (directory, answering) = (&self.directory, self.directory.swap_with_all().await);
        let version = directory.placement().version();
        version
            .require(ClusterVersion::HEALING, "healing")
            .map_err(|it| Unavailable(it.message))?;
        let length_ms = u64::try_from(length.as_millis()).unwrap_or(u64::MAX);
        let request = (directory.placement().pause.revision.saturating_add(1), length_ms);
        for node in answering {
            if let Ok(pause) = directory.converse(node, Purpose::Pause, &request).await {
                directory.learn(PlacementMap { pause, ..PlacementMap::default() });
                directory.survey().await;
                return Ok(());
            }
        }
        let advice =
            "see `leaseflow status`. Until two have met, only a pause with no end can be set";
        Err(Unavailable(format!("no store node has saved that; {advice}")))
    }
}

impl Context {
    /// A node sets the end, since the operator's clock may be wrong.
    pub(crate) async fn serve_pause(&self, mut caller: Connection) -> io::Result<()> {
        let (revision, length_ms) = caller.receive().await?;
        let is_alone = !self.other_nodes().into_iter().any(|node| self.directory.is_in_use(node));
        let until_ms = match length_ms {
            0 | u64::MAX => length_ms,
            _ if is_alone || self.directory.detector.has_heard_a_clock() => {
                self.entry_time_ms(Group::Meta).saturating_add(length_ms)
            }
            _ => return Err(io::Error::other("this node does not know the store's time yet")),
        };
        let pause = Pause { revision, until_ms };
        caller.while_open(self.learn(PlacementMap { pause, ..PlacementMap::default() })).await?;
        caller.send(&pause).await
    }
}
