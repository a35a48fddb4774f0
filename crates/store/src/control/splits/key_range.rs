//! The part of its shard that one group answers for, and where the rest has gone.
//!
//! Records are put in order by slot and then by key, and a group has one range of that
//! order. A parent hands its child a page at a time, by raising the start of its own range.
//! Only then does the child raise the end of its range to meet it. So **no key ever has two
//! groups**, and only that one page has none, for as long as it is on its way.
//!
//! A parent keeps its [copies](Copies) of those rows until every replica of the child has them. So
//! a child that has to go on from a replica that was behind can be filled again.
//!
//! Journals never move. One that nobody has heard of is empty and open, so a parent
//! can give away tenures later than any that it has seen, and copy nothing.
//!
//! A key range is part of its group's replicated state. Both its ends only rise, so every
//! step here may be repeated or come late, and a client's old copy only costs it a detour.

use std::ops::Range;

use leaseflow_protocol::{Key, SLOT_COUNT, Tenure, Value};
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode};
use crate::consensus::LogId;
use crate::control::desired::DesiredPlacement;
use crate::membership::Nodes;
use crate::shape::{Group, Shape};

/// A point in the order of records.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyPlace {
    pub slot: u16,
    /// Compared with encoded keys, though it need not be one.
    pub key: Value,
}

/// A [`KeyPlace`], or a key's place, borrowed.
pub(crate) type Spot<'a> = (u16, &'a [u8]);

pub(crate) fn spot_of(key: &Key) -> Spot<'_> {
    (key.slot() as u16, key.encoded())
}

impl KeyPlace {
    /// Before every key of `slot`.
    pub(crate) fn of_slot(slot: u16) -> Self {
        Self { slot, key: Value::default() }
    }

    /// The very next.
    pub(crate) fn after(key: &Key) -> Self {
        Self { slot: key.slot() as u16, key: [key.encoded(), &[0]].concat().into() }
    }

    /// Where a scan goes on from. Nothing follows a cursor that no scan gave out.
    pub(crate) fn of_cursor(cursor: Option<&Value>) -> Option<Self> {
        let place = cursor.map_or(Some(Self::default()), |cursor| decode(cursor).ok());
        place.filter(|place| usize::from(place.slot) < SLOT_COUNT)
    }

    pub(crate) fn to_cursor(&self) -> Option<Value> {
        (usize::from(self.slot) < SLOT_COUNT).then(|| encode(self).into())
    }

    pub(crate) fn spot(&self) -> Spot<'_> {
        (self.slot, &self.key)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct KeyRange {
    /// Rises with every change.
    pub revision: u64,
    /// Empty unless it is a record group's.
    pub places: Range<KeyPlace>,
    /// The eldest first. All but the last are settled.
    pub children: Vec<Child>,
    /// The latest in this group's log. No child is created on other nodes.
    #[serde(rename = "aim")]
    pub desired: DesiredPlacement,
}

leaseflow_protocol::self_describing!(KeyRange);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Child {
    pub group: Group,
    /// The nodes that it is created on.
    pub initial_nodes: Nodes,
    pub stage: Stage,
    pub copies: Copies,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    /// It has been given nothing, and may not have started.
    Founding,
    /// It has been given some of its records.
    Filling,
    /// It has all of its records, or its half of the tenures from this one on.
    Settled { first_tenure: u64 },
}

/// The rows that a parent has of its child's records. They never change once they are released.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Copies {
    /// The child is being filled from them, for the first time or after it has gone back.
    Needed,
    /// Some replica of the child may lack them.
    Kept,
    /// Every replica had them by this entry of the child's log. Journals have none to drop.
    Dropped { filled_by: Option<LogId> },
}

impl Child {
    pub(crate) fn has_copies(&self) -> bool {
        !matches!(self.copies, Copies::Dropped { .. })
    }

    pub(crate) fn is_settled(&self) -> bool {
        matches!(self.stage, Stage::Settled { .. })
    }
}

impl KeyRange {
    /// A founding group begins with all of its shard, and any other with none.
    pub(crate) fn first(shape: Shape, group: Group) -> Self {
        let Range { start, end } = shape.slots_of(group);
        let end = if shape.parent_of(group).is_some() { start } else { end };
        Self { places: KeyPlace::of_slot(start)..KeyPlace::of_slot(end), ..Self::default() }
    }

    pub(crate) fn contains(&self, spot: Spot<'_>) -> bool {
        (self.places.start.spot()..self.places.end.spot()).contains(&spot)
    }

    /// Whether `group`, whose range this is, has been handed all of its share.
    pub(crate) fn is_filled(&self, shape: Shape, group: Group) -> bool {
        self.places.end == KeyPlace::of_slot(shape.slots_of(group).end)
    }

    /// The child that `spot` has been released to.
    pub(crate) fn child_with(&self, shape: Shape, spot: Spot<'_>) -> Option<Group> {
        let is_released = spot < self.places.start.spot();
        let mut children = self.children.iter().map(|child| child.group);
        children.find(|child| is_released && shape.slots_of(*child).contains(&spot.0))
    }

    /// The child that has been given the journal of `tenure`.
    pub(crate) fn child_with_tenure(&self, shape: Shape, tenure: Tenure) -> Option<Group> {
        let has_it = |child: &&Child| match child.stage {
            Stage::Settled { first_tenure } => {
                first_tenure <= tenure.0.into() && shape.is_dealt_to(child.group, tenure)
            }
            Stage::Founding | Stage::Filling => false,
        };
        self.children.iter().find(has_it).map(|child| child.group)
    }

    /// Each child that has been released any records, and how far they go.
    pub(crate) fn released(&self, shape: Shape) -> impl Iterator<Item = (Group, KeyPlace)> {
        self.children.iter().filter_map(move |child| {
            let Range { start, end } = shape.slots_of(child.group);
            let end = KeyPlace::of_slot(end).min(self.places.start.clone());
            (KeyPlace::of_slot(start) < end).then_some((child.group, end))
        })
    }

    pub(crate) fn unsettled_child(&self) -> Option<&Child> {
        self.children.last().filter(|child| !child.is_settled())
    }

    pub(crate) fn child(&self, group: Group) -> Option<&Child> {
        self.children.iter().find(|child| child.group == group)
    }

    /// The child whose handover is to be worked on.
    pub(crate) fn receiver(&self) -> Option<&Child> {
        self.children.iter().find(|child| !child.is_settled() || child.copies == Copies::Needed)
    }

    /// The child whose copies are to be dropped next. The elder's go first.
    pub(crate) fn eldest_with_copies(&self) -> Option<&Child> {
        self.children.iter().find(|child| child.has_copies())
    }

    /// The rows of earlier slots are safe with its children, and are never read here again.
    pub(crate) fn first_slot_kept(&self, shape: Shape) -> u16 {
        let safe = self.children.iter().rfind(|child| !child.has_copies());
        safe.map_or(0, |child| shape.slots_of(child.group).end)
    }

    /// The slots for which it would count if `group`, whose range this is, retired a tenure: those that
    /// it has or is due, and those of any child that may yet be sent a page, and inherit that. They
    /// only ever get fewer.
    pub(crate) fn slots_at_stake(&self, shape: Shape, group: Group) -> impl Iterator<Item = u16> {
        let Range { start, end } = shape.slots_of(group);
        let slots = start.max(self.first_slot_kept(shape))..end;
        slots.filter(move |slot| shape.group_of_slot(*slot) == shape.root_of(group))
    }

    pub(crate) fn set_desired(&mut self, desired: &DesiredPlacement) {
        if self.desired < *desired {
            self.desired = desired.clone();
            self.revision += 1;
        }
    }

    /// Takes on `child` if it is the next, and no other handover to or from `group` is unfinished.
    pub(crate) fn create_child(
        &mut self,
        shape: Shape,
        group: Group,
        child: Group,
        initial_nodes: &Nodes,
    ) {
        let is_next = shape.children_of(group).nth(self.children.len()) == Some(child);
        let is_placed = initial_nodes.len() == usize::from(shape.replicas);
        if self.is_filled(shape, group) && is_next && is_placed && self.unsettled_child().is_none()
        {
            let (initial_nodes, stage) = (initial_nodes.clone(), Stage::Founding);
            let has_rows = matches!(child, Group::Records(_));
            let copies =
                if has_rows { Copies::Needed } else { Copies::Dropped { filled_by: None } };
            self.children.push(Child { group: child, initial_nodes, stage, copies });
            self.revision += 1;
        }
    }

    /// The end of the share that `start` is in, if that child is being filled.
    pub(crate) fn end_of_share(&self, shape: Shape, start: &KeyPlace) -> Option<KeyPlace> {
        let needy = self.children.iter().filter(|child| child.copies == Copies::Needed);
        let mut shares = needy.map(|child| shape.slots_of(child.group));
        shares.find(|slots| slots.contains(&start.slot)).map(|slots| KeyPlace::of_slot(slots.end))
    }

    /// Gives up the places before `places.end`. Says whether all of `places` are due to a child that
    /// is being filled, in which case their rows are still here, and will never change.
    pub(crate) fn release(&mut self, shape: Shape, places: &Range<KeyPlace>) -> bool {
        let is_due = self.end_of_share(shape, &places.start).is_some_and(|end| places.end <= end);
        // All but the youngest have been released everything.
        if let Some(child) = self.children.last_mut()
            && is_due
            && self.places.start < places.end
        {
            (self.places.start, child.stage) = (places.end.clone(), Stage::Filling);
            self.revision += 1;
        }
        is_due
    }

    /// Takes on `places` if they are the very next. A second copy would undo later writes.
    pub(crate) fn extend(&mut self, places: &Range<KeyPlace>) -> bool {
        let is_next = places.start == self.places.end && !places.is_empty();
        if is_next {
            self.places.end = places.end.clone();
            self.revision += 1;
        }
        is_next
    }

    /// For when `child` has said that it has all of its records.
    pub(crate) fn settle(&mut self, shape: Shape, child: Group, first_tenure: u64) {
        let is_released = self.places.start == KeyPlace::of_slot(shape.slots_of(child).end);
        let last = self.children.last_mut().filter(|last| last.group == child);
        if let Some(child) = last.filter(|child| is_released && !child.is_settled()) {
            child.stage = Stage::Settled { first_tenure };
            self.revision += 1;
        }
        self.change_copies(child, Copies::Needed, Copies::Kept);
    }

    pub(crate) fn refill(&mut self, child: Group) {
        self.change_copies(child, Copies::Kept, Copies::Needed);
    }

    pub(crate) fn drop_copies(&mut self, child: Group, filled_by: LogId) {
        if self.eldest_with_copies().is_some_and(|eldest| eldest.group == child) {
            self.change_copies(child, Copies::Kept, Copies::Dropped { filled_by: Some(filled_by) });
        }
    }

    fn change_copies(&mut self, group: Group, from: Copies, to: Copies) {
        let mut settled = self.children.iter_mut().filter(|child| child.is_settled());
        if let Some(child) = settled.find(|child| child.group == group && child.copies == from) {
            child.copies = to;
            self.revision += 1;
        }
    }
}
