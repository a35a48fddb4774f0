//! Where each part of a store is, as replicas move and shards are spread over more groups.
//!
//! This is only the state: a [`placement`] map of groups to nodes, each group's [`key_range`], and
//! the [`lineage`] that says what a new group takes. Replicas take the steps, and an operator's
//! client asks for them.

pub(crate) mod creation;
pub(crate) mod key_range;
pub(crate) mod lineage;
pub(crate) mod placement;
