//! Making a record shard's groups agree again on who has which keys, after some have gone back.
//!
//! A succession does this before any key is used. Otherwise a parent that has forgotten a handover
//! would take writes, and lose them when it next handed over to a child that is full already. And
//! the keys of a child that has forgotten one would have no group, for ever.
//!
//! Neither state arises in any other way, so this does no harm if it comes late.

use leaseflow_protocol::store::{Shard, Unavailable};

use super::Client;
use crate::command::{Chunk, Step};
use crate::membership::Nodes;
use crate::rebalance::key_range::Place;
use crate::shape::Group;

impl Client {
    pub(super) async fn mend_handovers(&self, shard: Shard) -> Result<(), Unavailable> {
        // Parents come before their children, and the elder before the younger.
        for (child, founding) in &self.directory.placement().added {
            if founding.is_over && self.shape().root_of(*child) == Group::Records(shard) {
                self.mend_handover(*child, &founding.initial_nodes).await?;
            }
        }
        Ok(())
    }

    async fn mend_handover(&self, child: Group, nodes: &Nodes) -> Result<(), Unavailable> {
        let Some(parent) = self.shape().parent_of(child) else { return Ok(()) };
        let slots = self.shape().slots_of(child);
        let due = Place::of_slot(slots.start)..Place::of_slot(slots.end);
        // In this order, since a parent settles only once its child is full.
        let known = self.show_after(parent, Step::CreateChild(child, nodes.clone())).await?;
        let held = self.show_after(child, Step::Show).await?.places.end;
        if !known.children.iter().any(|had| had.group == child && had.is_settled()) {
            if known.places.start < held {
                self.show_after(parent, Step::Cede(due.start..held.clone())).await?;
            }
            if held == due.end {
                self.show_after(parent, Step::Settle(child)).await?;
            }
        } else if held < due.end {
            tracing::error!(
                "{child} has gone back to before it was filled, and some keys are lost altogether; \
                 restore a backup to have them back"
            );
            let (places, images, records) = (held..due.end, Vec::new(), Default::default());
            self.show_after(child, Step::Adopt(Box::new(Chunk { places, images, records })))
                .await?;
        }
        Ok(())
    }
}
