//! Running one part of a batch, on whichever thread the shell likes.
//!
//! A part carries copies of its keys' values, so it shares nothing with the engine. Its workflows
//! run in order, each on the results of the last. A run that touches a key which was not gathered
//! has no effects, and says what it wanted.
//!
//! | Module | Is |
//! |---|---|
//! | `part`, `run` | The runs, one after another |
//! | `neighbours`, `reconnaissance` | Finding the keys that they missed |
//! | `dating` | When a run is given a later `tx.now` |
//! | `perform` | What each kind of command does |
//! | `trial` | Running new code in place of the current code, or beside it |
//! | `api` | What a workflow's calls do, through the [layers](crate::layers) |
//! | `direct`, `dry_run`, `failure`, `full_disks`, `quoted_ids` | The rarer cases of those |

mod api;
mod dating;
mod direct;
mod dry_run;
mod failure;
mod full_disks;
mod neighbours;
mod part;
mod perform;
mod quoted_ids;
mod reconnaissance;
mod run;
#[cfg(test)]
mod tests;
mod trial;

pub(crate) use self::part::Carry;
pub use self::part::{Executed, Part};
pub(crate) use self::run::{Run, RunEnd, answer_bytes};
pub(crate) use self::trial::Tried;
