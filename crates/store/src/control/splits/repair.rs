//! Making a shard's groups agree again on who has which keys or journals, after some have gone back.
//!
//! A succession does this before any is used. Otherwise a parent that has forgotten a handover
//! would take writes, and lose them when it next handed over to a child that is full already. And
//! the keys of a child that has forgotten one would have no group, for ever.
//!
//! A child is filled from [one history](super::one_history), so neither state arises in any other way,
//! and this does no harm if it comes late. And only this has a child filled again, so no worker that
//! knew of later values is ever given those copies.

use std::time::Duration;

use leaseflow_protocol::store::{Request, Unavailable};
use tokio::time::sleep;

use crate::client::Client;
use crate::command::{Chunk, SplitStep};
use crate::control::splits::key_range::{Child, KeyPlace};
use crate::membership::Nodes;
use crate::shape::Group;

const REFILL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Among the groups that `request` goes to: all of one record shard's, or all with journals.
    pub(crate) async fn repair_handovers(&self, request: &Request) -> Result<(), Unavailable> {
        let (shape, placement) = (self.shape(), self.directory.placement());
        let is_concerned = |child| match request {
            Request::Journal(..) => matches!(child, Group::Journals(_)),
            _ => shape.root_of(child) == shape.group_of(request),
        };
        // Parents come before their children, and the elder before the younger.
        for (&child, founding) in &placement.added {
            let Some(parent) = shape.parent_of(child) else { continue };
            if founding.is_over && is_concerned(child) {
                // Neither it nor its parent creates another child until it is full.
                let mut later = placement.added.range(child..).skip(1);
                let was_filled = later.any(|(later, _)| {
                    shape.parent_of(*later).is_some_and(|its| its == child || its == parent)
                });
                self.repair_handover(parent, child, &founding.initial_nodes, was_filled).await?;
            }
        }
        Ok(())
    }

    async fn repair_handover(
        &self,
        parent: Group,
        child: Group,
        nodes: &Nodes,
        was_filled: bool,
    ) -> Result<(), Unavailable> {
        let slots = self.shape().slots_of(child);
        let due = KeyPlace::of_slot(slots.start)..KeyPlace::of_slot(slots.end);
        // In this order, since a parent settles only once its child is full.
        let known = self.show_after(parent, SplitStep::RestoreChild(child, nodes.clone())).await?;
        let held = self.show_after(child, SplitStep::Show).await?.places.end;
        let Some(had) = known.child(child) else {
            return Err(Unavailable(format!("{parent} cannot take {child} back yet")));
        };
        if !had.is_settled() {
            let ceded = if was_filled { due.end.clone() } else { held.clone() };
            if known.places.start < ceded {
                self.show_after(parent, SplitStep::Cede(due.start..ceded.clone())).await?;
            }
            if ceded < due.end {
                return Ok(());
            }
            self.show_after(parent, SplitStep::Settle(child)).await?;
        }
        if held < due.end { self.refill(parent, child, due.end).await } else { Ok(()) }
    }

    /// The parent's leader does the work, so that each page is sent once however many workers wait.
    async fn refill(&self, parent: Group, child: Group, end: KeyPlace) -> Result<(), Unavailable> {
        tracing::error!("{child} has gone back to before it was filled, and lost its writes since");
        loop {
            let known = self.show_after(parent, SplitStep::Refill(child)).await?;
            let held = self.show_after(child, SplitStep::Show).await?.places.end;
            if held == end {
                return Ok(());
            }
            // Its replicas started only because an operator gave up these keys, or every node that knew of them.
            if !known.child(child).is_some_and(Child::has_copies) {
                tracing::error!(
                    "{parent} has dropped what it gave {child}, so some keys are lost altogether; \
                     restore a backup to have them back"
                );
                let (places, images, records) = (held..end, Vec::new(), Default::default());
                let nothing = Box::new(Chunk { places, images, records });
                return self.show_after(child, SplitStep::Adopt(nothing)).await.map(drop);
            }
            sleep(REFILL_CHECK_INTERVAL).await;
        }
    }
}
