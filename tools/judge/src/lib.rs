//! The rules by which `sim` and `verify` judge what clients saw.
//!
//! Each tool records a history in its own way. Its `check` module reads that, tells the rules here
//! what was asked and answered, and gets [`Findings`] back. No rule knows a workload or a type of
//! the product's, and none reports what a correct cluster could have done: a request whose fate is
//! unknown may have taken effect at any time after it was sent, or never.
//!
//! | Module | Rule |
//! |---|---|
//! | [`ids`] | An id has one outcome, for good, and it is the right job's |
//! | [`effects`] | A write is seen only if its job could commit, and only once |
//! | [`order`] | One serial order fits all that was seen, and agrees with real time |
//! | [`lists`] | All glimpses of a list agree, and its last has every acknowledged append |
//! | [`counters`] | A count lies between what was surely done before it, and what may have been |
//! | [`bank`] | Money is neither made nor lost |
//! | [`events`] | Just the committed events are delivered, each with one id, until acknowledged |
//! | [`expiry`] | A key goes at its deadline, and never comes back |
//! | [`bulk`] | The writes to a key take each place once, in constant memory |
//!
//! # Where a new rule goes
//!
//! - If it says that one job comes before another, as a scan does that misses an insert, it is a
//!   dependency. Give it a [`order::Reason`], and pass it to [`order::Order::add`].
//! - If a client could tell that it is broken, as of a gap in a feed,
//!   it is a module here, like [`events`]. Each tool's `check` feeds it. A new way to fail is
//!   an [`Anomaly`], with a row in `docs/promises.md` and a hand-made history.
//! - If it needs to know when a workflow ran, or what the store holds, only the simulator can judge
//!   it, in its own `check`.

mod anomaly;
pub mod bank;
pub mod bulk;
pub mod counters;
pub mod effects;
pub mod events;
pub mod expiry;
pub mod ids;
mod job;
pub mod lists;
pub mod order;

pub use anomaly::{Anomaly, Example, Finding, Findings, Promise};
pub use job::{Fate, Job, Jobs, Moment, NEVER, Number};
