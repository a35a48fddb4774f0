//! Splitting a group, so that its shard is spread over more.
//!
//! [`lineage`] says what a child takes, and each group's [`key_range`] what it has now. An [`operator`]
//! asks, the parent raises its [`children`] from [`one_history`], and [`repair`] makes them agree after
//! one has gone back.

mod children;
mod forgotten;
pub(crate) mod key_range;
pub(crate) mod lineage;
mod one_history;
pub(crate) mod operator;
mod repair;
mod room;
