//! Whether an operator's command would leave the store at the mercy of one zone.

use itertools::Itertools;
use leaseflow_protocol::store::Unavailable;

use crate::client::Client;
use crate::membership::Nodes;
use crate::shape::NodeIndex;

impl Client {
    /// A zone that [`Client::rearrange`] would give the majority of a group, of which no zone has one now.
    pub async fn zone_gaining_a_majority(
        &self,
        added: &[NodeIndex],
        removed: &[NodeIndex],
    ) -> Result<Option<String>, Unavailable> {
        self.directory.survey().await;
        let roll = self.call_roll(&self.wanted(added, removed)).await?;
        let (before, addresses) = (self.placement(), self.directory.placement().addresses.clone());
        let mut after = before.clone();
        for next in roll.moves(before.clone())? {
            after.insert(next.group, next.applied_to(&after[&next.group]));
        }
        let zone_of = |node: &NodeIndex| {
            roll.zones.get(node).or(addresses.get(node).map(|it| &it.zone))?.clone()
        };
        let majority = |voters: &Nodes| {
            let mut counts = voters.iter().filter_map(zone_of).counts().into_iter();
            counts.find(|(_, count)| 2 * count > voters.len()).map(|(zone, _)| zone)
        };
        let outlives_a_zone = |voters: &Nodes| {
            voters.iter().all(|it| zone_of(it).is_some()) && majority(voters).is_none()
        };
        let mut safe = before.iter().filter(|(_, voters)| outlives_a_zone(voters));
        Ok(safe.find_map(|(group, _)| majority(&after[group])))
    }
}
