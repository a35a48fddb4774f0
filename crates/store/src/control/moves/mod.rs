//! Moving a group's replicas to other nodes while it serves.
//!
//! An [`operator`] says where they are to be, and the group's [`leader`] takes each step.

mod busy;
mod histories;
mod leader;
pub(crate) mod operator;
mod zones;
