//! The guards against disks that go back, which Raft assumes never happens.
//!
//! A disk that is old or empty has forgotten votes and entries that others count on. Either its
//! replica is kept from voting until it has caught up, or the store becomes a new [`incarnation`].
//!
//! | When | Guard |
//! |---|---|
//! | A node starts | [`boots`] exposes a marker as old as its disk, [`duplicate_node`] a copy that still runs, and [`creation`] a store that was created again |
//! | A replica starts | The [`startup`] check, which also heeds [`deposits`] from a clean stop, and the [`notes`] of the last boot |
//! | An election | The pre-vote [`log_check`], which also heeds workers as [`witnesses`] |
//! | An answer | It waits for every voter's disk, or for a [`second_round`] |
//! | A leader connects | Their logs are compared for [`forks`] |
//! | An operator gives up on a node | [`rulings`] keep what only it knows out of the placement map |
//!
//! What these save in a log is in [`raft::log`](crate::raft::log), and in a table in
//! [`state_machine`](crate::state_machine).

pub(crate) mod boots;
pub(crate) mod creation;
pub(crate) mod deposits;
mod duplicate_node;
pub(crate) mod excerpt;
pub(crate) mod forks;
pub(crate) mod incarnation;
pub(crate) mod log_check;
pub(crate) mod notes;
pub(crate) mod rulings;
pub(crate) mod second_round;
pub(crate) mod startup;
pub(crate) mod witnessed;
mod witnesses;
