//! Raising the store's [cluster version](leaseflow_protocol::version), in two steps.
//!
//! 1. Every node saves the version as its *floor*, in its identity file and its placement map. The
//!    previous release then refuses that folder, and the node turns away peers that run it.
//! 2. Only once all have, they are told that entries may name the version.
//!
//! Both only rise, and spread with the placement map. So either step may be repeated or cut short,
//! and a node that comes back with an old or empty disk learns of both before it stores anything new.
//!
//! No worker serves below [`ClusterVersion::OLDEST_SERVED`], so a dead node must not hold that version
//! up. A majority of each group is enough for it, and the others learn as if their disks were old.

use futures::future::join_all;
use leaseflow_protocol::store::Unavailable;
use leaseflow_protocol::version::ClusterVersion;

use crate::client::Client;
use crate::control::placement::PlacementMap;
use crate::membership::Nodes;

impl Client {
    pub(crate) async fn raise_to(&self, version: ClusterVersion) -> Result<(), Unavailable> {
        let floor = PlacementMap { raised_floor: version, ..PlacementMap::default() };
        self.tell_every_node(floor, |saved| saved.version_floor() >= version).await?;
        let raised = PlacementMap { raised_version: version, ..PlacementMap::default() };
        self.tell_every_node(raised, |saved| saved.version() >= version).await
    }

    /// Fails unless each that has any replica `has_taken` the news, or is down and may be spared.
    async fn tell_every_node(
        &self,
        mut news: PlacementMap,
        has_taken: impl Fn(&PlacementMap) -> bool,
    ) -> Result<(), Unavailable> {
        let may_spare = news.version_floor() <= ClusterVersion::OLDEST_SERVED;
        self.directory.survey().await;
        news.merge(PlacementMap::clone(&self.directory.placement()));
        let telling = self.directory.nodes().into_iter().map(async |node| {
            let saved = self.directory.swap_placements(node, &news).await;
            let fault = match saved {
                Ok(saved) if has_taken(&saved) => {
                    self.directory.learn(saved);
                    return Ok(Some(node));
                }
                Ok(_) => format!("store node {node} does not speak that version; upgrade it"),
                Err(_) if may_spare => return Ok(None),
                Err(error) => error.to_string(),
            };
            if self.is_in_use(node) { Err(Unavailable(fault)) } else { Ok(None) }
        });
        let told: Vec<_> = join_all(telling).await.into_iter().collect::<Result<_, _>>()?;
        let told = Nodes::from_iter(told.into_iter().flatten());
        let mut groups = self.directory.groups().into_iter();
        match groups.find(|group| may_spare && !self.directory.membership(*group).is_quorum(&told))
        {
            Some(group) => Err(Unavailable(format!("most nodes of {group} are down; start them"))),
            None => Ok(()),
        }
    }
}
