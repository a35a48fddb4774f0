//! What one boot of a node hands to the next, in its marker, besides how far its logs have got.
//!
//! None of it may be on the disk, since an old copy would have it too. And it is true only if no
//! other boot has come between, as on another machine. So notes name the boot that they are of, and
//! are dropped unless that is the last that the disk and the node's peers know of.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use leaseflow_protocol::version::ClusterVersion;
use serde::{Deserialize, Serialize};

use crate::consensus::HardState;
use crate::control::placement::PlacementMap;
use crate::membership::{Membership, Nodes};
use crate::raft::context::Context;
use crate::rollback::deposits::Deposit;
use crate::shape::{Group, NodeIndex};
use crate::storage::Marker;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Notes {
    /// `None` until they are inherited, or the disk has this boot.
    pub boot: Option<u64>,
    /// The deposits that this node holds, by depositor.
    pub held: BTreeMap<Group, BTreeMap<NodeIndex, Deposit>>,
    /// What holders have said that they dropped, by depositor.
    pub released: BTreeMap<Group, BTreeMap<NodeIndex, Deposit>>,
    /// The added groups in which this node may ever have promised anything. `None` means any.
    pub joined: Option<BTreeSet<Group>>,
}

#[derive(Default)]
pub struct Notebook {
    marker: Option<Arc<dyn Marker>>,
    notes: Notes,
    is_written: bool,
    /// The nodes whose placement maps it has asked for and learned, in this boot.
    answered: Nodes,
}

impl Context {
    /// For a node that is starting, and has read its placement map.
    pub(crate) fn inherit_notes(&self, marker: Arc<dyn Marker>) -> io::Result<()> {
        let last = self.directory.placement().boots.get(&self.identity.index).map(|it| it.number);
        let (notes, mut book) = (marker.notes(), self.boot.notebook.lock());
        if notes.boot.is_some() && notes.boot == last && !marker.read().is_empty() {
            (book.notes, book.is_written) = (notes, true);
        } else if notes.boot.is_some() {
            marker.write_notes(&Notes::default())?;
        }
        book.marker = Some(marker);
        Ok(())
    }

    pub(crate) fn read_notes<T>(&self, read: impl FnOnce(&Notes) -> T) -> T {
        read(&self.boot.notebook.lock().notes)
    }

    /// The marker goes first, so that no later boot takes back what this one has acted on.
    pub(crate) fn note(&self, change: impl FnOnce(&mut Notes)) -> io::Result<()> {
        let may_begin = self.version() >= ClusterVersion::MARKER_NOTES;
        let book = &mut *self.boot.notebook.lock();
        let mut notes = book.notes.clone();
        change(&mut notes);
        let is_due =
            if book.is_written { notes != book.notes } else { may_begin && notes.boot.is_some() };
        if let Some(marker) = book.marker.as_ref().filter(|_| is_due) {
            marker.write_notes(&notes)?;
            book.is_written = true;
        }
        book.notes = notes;
        Ok(())
    }

    /// Once every node has shown its placement map, any other group is younger than this boot.
    pub(crate) async fn note_answer(&self, node: NodeIndex) -> io::Result<()> {
        let _unchanging = self.saving_placement.lock().await;
        let (placement, mut silent) = (self.directory.placement(), self.other_nodes());
        {
            let answered = &mut self.boot.notebook.lock().answered;
            answered.insert(node);
            silent.retain(|node| !answered.contains(node));
        }
        let have_all = silent.iter().all(|node| placement.has_left(self.identity.shape, *node));
        self.note(|notes| {
            if have_all {
                notes.joined.get_or_insert_with(|| placement.added.keys().copied().collect());
            }
        })
    }

    /// For a map that is about to replace this node's. A node that this one had never heard of was not
    /// among those that answered, so a group that it may have can be of any age.
    pub(crate) fn note_strangers(&self, next: &PlacementMap) -> io::Result<()> {
        let known = self.directory.nodes();
        let mut added = next.added.iter();
        added.try_for_each(|(group, founding)| {
            let are_known = (&founding.initial_nodes | &next.desired.nodes).is_subset(&known);
            if are_known { Ok(()) } else { self.note_joining(*group) }
        })
    }

    /// For a replica that opens with `disk` and `mark`. Gives a mark to one that is new to its group.
    pub(crate) fn apply_notes(
        &self,
        group: Group,
        disk: HardState,
        mark: Option<HardState>,
    ) -> io::Result<Option<HardState>> {
        if !mark.is_some_and(|mark| disk.covers(&mark)) {
            // Its log may not show a move that has voided them.
            self.note(|notes| _ = notes.held.remove(&group))?;
        }
        let is_new = disk.vote.is_none() && self.unjoined(group).is_some();
        Ok(mark.or(is_new.then(HardState::default)))
    }

    /// Call it before a replica makes any promise.
    pub(crate) fn note_joining(&self, group: Group) -> io::Result<()> {
        self.note(|notes| notes.joined.iter_mut().for_each(|joined| _ = joined.insert(group)))
    }

    /// The first membership of an added group, if this node is in it and has promised it nothing.
    /// An empty log has then lost nothing.
    pub(crate) fn unjoined(&self, group: Group) -> Option<Membership> {
        let placement = self.directory.placement();
        let founding = placement.added.get(&group)?;
        let is_unjoined = founding.initial_nodes.contains(&self.identity.index)
            && founding.filled_by.is_none()
            && !placement.moved.contains_key(&group)
            && self.read_notes(|it| it.joined.as_ref().is_some_and(|it| !it.contains(&group)));
        is_unjoined.then(|| Membership::founding(founding.initial_nodes.clone()))
    }
}
