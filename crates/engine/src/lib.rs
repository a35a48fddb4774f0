//! A worker's logic, with no sockets, threads, clock or ambient randomness.
//!
//! An [`Engine`] takes events through its `handle_*` methods and gives out
//! [`Action`]s through [`Engine::poll_actions`]. The server performs them on a
//! real network, and the simulator on a hostile one.
//!
//! A workflow runs on one worker, once that worker holds the lease of every key
//! that it touches. So a commit is one append to that worker's journal, and
//! sealing the journal fences all of its leases at once. Time decides when to
//! retry and when to give up. It plays no part in what is correct.
//!
//! Comments cite the safety rules by their numbers in `docs/architecture.md`.

mod action;
mod cache;
mod config;
mod drain;
mod engine;
mod errands;
mod execute;
mod forgetting;
mod graph;
mod job;
mod journal;
mod lanes;
mod life;
mod membership;
mod message;
mod pages;
mod placement;
mod reach;
mod recovery;
mod room;
#[cfg(test)]
mod scripts;
mod spacing;
mod stats;
mod submission;
mod write_back;

pub use action::{Action, Call, Ticket};
pub use config::Config;
pub use engine::Engine;
pub use errands::Errand;
pub use execute::{Executed, Part, Split};
pub use journal::Entry;
pub use message::Envelope;
pub use placement::HotKey;
pub use recovery::Settlement;
pub use room::Room;
pub use stats::{Counter, Gauges, Stats};
pub use submission::Submission;

/// Iterates in the same order on every run, so that a simulation replays.
type Map<K, V> = hashbrown::HashMap<K, V, foldhash::fast::FixedState>;
type Set<T> = hashbrown::HashSet<T, foldhash::fast::FixedState>;
