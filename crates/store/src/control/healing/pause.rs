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
        Err(Unavailable("no store node has saved that; see `leaseflow status`".into()))
    }
}

impl Context {
    /// A node sets the end, since the operator's clock may be wrong.
    pub(crate) async fn serve_pause(&self, mut caller: Connection) -> io::Result<()> {
        let (revision, length_ms) = caller.receive().await?;
        let until_ms = if length_ms == 0 {
            0
        } else {
            self.entry_time_ms(Group::Meta).saturating_add(length_ms)
        };
        let pause = Pause { revision, until_ms };
        caller.while_open(self.learn(PlacementMap { pause, ..PlacementMap::default() })).await?;
        caller.send(&pause).await
    }
}
