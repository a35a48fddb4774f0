//! Exhaustive checks of the protocol, in several models.
//!
//! In each, a few tenures contend for a key or two, over a network that loses, delays,
//! reorders and repeats every message. No clock appears, so any process may be
//! paused at any step for any time, and replaced while it still runs.
//!
//! - [`leases`] has the workers in full, over record shards that are linearizable.
//! - [`soft`] takes the workers' rules for granted, and opens up one record group:
//!   its leaders grant keys from memory, and are deposed without knowing it.
//! - [`cuts`] takes both for granted, and has commit times, and the archive that they are for.
//! - [`deposits`] is about the store alone: when peers may vouch for a replica's disk.
//!
//! [`Model::explore`] visits every state of a scenario. With the whole protocol, none may be
//! wrong. Without any one rule, some state must be, and the shortest way there is told in words:
//!
//! ```text
//! cargo run --release -p leaseflow-model -- leases break sealed-journal-is-closed
//! cargo run --release -p leaseflow-model -- soft break grace-grants-nothing
//! ```
//!
//! The models share no code with the system, so they can be read alone.

pub mod cuts;
pub mod deposits;
pub mod leases;
mod record;
mod search;
mod set;
pub mod soft;
mod step;

use std::fmt::Debug;

use clap::{Args, ValueEnum};
pub use search::{Counterexample, Verdict};

/// A model, as the bounds of one search of it.
pub trait Model: Args + Copy + PartialEq + 'static {
    /// Something that the protocol cannot do without.
    type Rule: ValueEnum + Copy + Debug + Send + Sync;

    /// Every scenario that the tests explore, by name.
    const SCENARIOS: &[(&str, Self)];

    /// A scenario that holds with `rule`, and breaks without it.
    fn witness(rule: Self::Rule) -> Self;

    /// Visits every state within these bounds, under the whole protocol or `without` one rule.
    fn explore(&self, without: Option<Self::Rule>) -> Verdict;
}
