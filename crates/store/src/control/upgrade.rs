//! Raising the store's [cluster version](leaseflow_protocol::version), in two steps.
//!
//! 1. Every node saves the version as its *floor*, in its identity file and its placement map. The
//!    previous release then refuses that folder, and the node turns away peers that run it.
//! 2. Only once all have, they are told that entries may name the version.
//!
//! Both only rise, and spread with the placement map. So either step may be repeated or cut short,
//! and a node that comes back with an old or empty disk learns of both before it stores anything new.

use futures::future::join_all;
use leaseflow_protocol::store::Unavailable;
use leaseflow_protocol::version::ClusterVersion;

use crate::client::Client;
use crate::control::placement::PlacementMap;

impl Client {
    pub(crate) async fn raise_to(&self, version: ClusterVersion) -> Result<(), Unavailable> {
        let floor = PlacementMap { raised_floor: version, ..PlacementMap::default() };
        self.tell_every_node(floor, |saved| saved.version_floor() >= version).await?;
        let raised = PlacementMap { raised_version: version, ..PlacementMap::default() };
        self.tell_every_node(raised, |saved| saved.version() >= version).await
    }

    /// Fails unless each that has any replica `has_taken` the news.
    async fn tell_every_node(
        &self,
        mut news: PlacementMap,
        has_taken: impl Fn(&PlacementMap) -> bool,
    ) -> Result<(), Unavailable> {
        self.directory.survey().await;
        news.merge(PlacementMap::clone(&self.directory.placement()));
        let telling = self.directory.nodes().into_iter().map(async |node| {
            let saved = self.directory.swap_placements(node, &news).await;
            let fault = match saved {
                Ok(saved) if has_taken(&saved) => {
                    self.directory.learn(saved);
                    return Ok(());
                }
                Ok(_) => format!("store node {node} does not speak that version; upgrade it"),
                Err(error) => error.to_string(),
            };
            if self.is_in_use(node) { Err(Unavailable(fault)) } else { Ok(()) }
        });
        join_all(telling).await.into_iter().collect()
    }
}
