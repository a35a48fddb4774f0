//! An exhaustive check of the lease protocol.
//!
//! A few tenures contend for one or two keys, over a network that loses, delays,
//! reorders and repeats every message. No clock appears, so any worker may be
//! paused at any step for any time, and recovered while it still runs.
//!
//! [`explore`] visits every state of a [`Scenario`]. With the whole protocol,
//! every history must be strictly serializable. Without any one [`Rule`], some
//! history must not be, and the shortest is told in words:
//!
//! ```text
//! cargo run --release -p leaseflow-model -- break sealed-journal-is-closed
//! ```
//!
//! The model shares no code with the system, so it can be read alone, in this order:
//!
//! | Module | Says |
//! |---|---|
//! | `record`, `network` | What is stored, and what is sent |
//! | `world` | The whole state, and every step that can follow it |
//! | `leases`, `commit`, `sharing` | What a worker does |
//! | `store` | What the store and recovery do |
//! | `forecast` | What both do so that a claim need not be waited for |
//! | `ledger` | What it means to be right |
//! | `rule`, `budget`, `scenario`, `search` | What is checked, and how |

mod budget;
mod commit;
mod forecast;
mod leases;
mod ledger;
mod network;
mod record;
mod rule;
mod scenario;
mod search;
mod sharing;
mod store;
mod world;

pub use budget::Budget;
pub use rule::Rule;
pub use scenario::Scenario;
pub use search::{Counterexample, Verdict, explore};
