//! A worker's logic, with no sockets, threads, clock or ambient randomness.
//!
//! An [`Engine`] takes events through its `handle_*` methods and gives out
//! [`Action`]s through [`Engine::poll_actions`]. A worker performs them on a
//! real network, and the simulator on a hostile one. Either is called the *shell*.
//!
//! A workflow runs on one worker, once that worker holds the lease of every key
//! that it touches. So a commit is one append to that worker's journal, and
//! sealing the journal fences all of its leases at once. Time decides when to
//! retry and when to give up. It plays no part in what is correct.
//!
//! Each part owns its state, and uses only those below it:
//!
//! | Module | Is |
//! |---|---|
//! | `relay` | The clients of the engine that deliver events and run timers |
//! | `engine` | The interface: one worker, across its tenures |
//! | `coordinator` | One tenure. It checks each request's credential, and takes it through the parts below. |
//! | `watches` | Who waits for a query's result to change, and when it is run again |
//! | `admission` | Which requests start, wait or are refused: fair queueing with CoDel |
//! | `scheduler` | Which of the ready ones run next, and on which executor |
//! | `leases` | The cache and the lock table, and getting and giving keys |
//! | `commit` | Group commit to the journal, write-back, and barriers for snapshots and deploys |
//! | `peers` | What workers say to each other, and the way round a broken link |
//! | `placement` | Advice on where keys and work should meet |
//! | `execute` | Running workflows on copies of their keys, on any thread |
//! | `layers` | Collections, counters and queues, made of plain keys |
//! | `transaction` | One run's reads and writes, which is all that a layer sees |
//! | `archive`, `entry` | Commit times and what is to be uploaded, and the format of a journal's entries |
//! | `health` | Who is sick: another worker, a record group, or this worker's way to the store |
//! | `recovery`, `membership` | Other tenures' journals, and our own heartbeats. They outlast a tenure. |
//!
//! Comments cite the safety rules by their numbers in `docs/internals/architecture.md`.

mod action;
mod admission;
mod archive;
mod calls;
mod command;
mod commit;
mod config;
mod context;
mod coordinator;
mod decision;
mod engine;
mod entry;
mod execute;
mod health;
mod ids;
mod layers;
mod leases;
mod membership;
mod peers;
mod placement;
mod recovery;
mod relay;
mod scheduler;
#[cfg(test)]
mod scripts;
mod stages;
mod stats;
mod submission;
mod transaction;
mod watches;

/// Throwaway.
pub static LAB: [std::sync::atomic::AtomicU32; 4] = [const { std::sync::atomic::AtomicU32::new(0) }; 4];
#[inline]
pub(crate) fn lab(it: usize) -> u32 { LAB[it].load(std::sync::atomic::Ordering::Relaxed) }
pub use action::{Action, Call};
pub use admission::Quotas;
pub use archive::{Upload, UploadId, UploadOutcome};
pub use calls::CallId;
pub use command::Command;
pub use commit::{Cutoff, Scan};
pub use config::Config;
pub use coordinator::TimeRequest;
pub use engine::Engine;
pub use entry::Entry;
pub use execute::{Executed, Part};
pub use ids::Ticket;
pub use layers::collections::{Walk, collection_of_page, entries_in};
pub use layers::counters::Split;
pub use layers::queues::{
    Requeue, Stamp, Waiting, batches_of_queues, is_backed_up, is_outbox, messages_in,
};
pub use peers::Envelope;
pub use recovery::Redo;
pub use relay::{Event, Expired, Host, Queues, Receive};
pub use stages::Stages;
pub use stats::{Counter, Gauges, Stats};
pub use submission::{Submission, check_loaded, check_restorable};
