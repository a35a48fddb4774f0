//! Running one part of a batch, on whichever thread the shell likes.
//!
//! A part carries copies of its keys' values, so it shares nothing with the engine. Its workflows
//! run in order, each on the results of the last. A run that touches a key which was not gathered
//! has no effects, and says what it wanted.

mod cell;
mod counter;
mod dry_run;
mod failure;
mod neighbours;
mod part;
mod perform;
mod quoted_ids;
mod reconnaissance;
mod restore;
mod split;
#[cfg(test)]
mod tests;
mod transaction;

pub(crate) use self::cell::{Cell, Counting, Run, RunEnd, SequenceHint, Want};
pub(crate) use self::part::Carry;
pub use self::part::{Executed, Part};
pub(crate) use self::quoted_ids::stored_name;
pub(crate) use self::restore::{keys_of_restore, may_lack_events};
pub(crate) use self::split::Owner;
pub use self::split::Split;
pub(crate) use self::transaction::Transaction;
