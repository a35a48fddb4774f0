//! Generations: rows that were written once, kept apart from those that change.
//!
//! Most rows are ids and the like of receipts. A tree of sorted runs would merge them again each time
//! that it grew. Instead each checkpoint puts them in a file that never changes, a *young*
//! generation. Those are merged once, into a *sealed* one, and that expires by being deleted. All
//! other rows are in the table's *mutable part*. [`Layered`] makes the two one table.
//!
//! These always hold:
//!
//! - **G1.** A generation has only rows that are [free](lane). So any later state of such a key begins
//!   with a grant, which creates a row in the mutable part before the low-water mark passes it (S8).
//! - **G2.** No key is in two generations, so they may be merged and deleted in any order.
//! - **G3.** A row in the mutable part is later than its key's row in a generation, and hides it.
//!   It is never dropped while there is one to hide.
//! - **G4.** The [`manifest`] is a row of the mutable part, so one write changes both. A file is
//!   durable before it is listed, and is deleted only once it is durably unlisted.
//!
//! Rows come in by [`intake`] or by a [`sweep`], and [`tending`] merges and drops them. A [`view`]
//! finds a key's generation by its [`fuse`] filter, and [`transfer`] sends generations as files.

mod allowance;
mod block;
mod cells;
pub(crate) mod files;
mod fuse;
mod generation;
#[cfg(test)]
mod golden;
mod intake;
mod lane;
mod layered;
mod manifest;
#[cfg(test)]
pub(crate) mod memory;
mod merged;
mod rewrite;
#[cfg(test)]
mod room_tests;
mod settings;
mod sweep;
mod tending;
#[cfg(test)]
mod tests;
#[cfg(any(test, feature = "testing"))]
pub(crate) mod traffic;
mod transfer;
mod view;
mod writer;

pub use self::layered::Layered;
pub use self::settings::Settings;
pub use self::view::Current;
