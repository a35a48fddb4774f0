//! A worker: the sockets, threads and clock around the engine.
//!
//! The engine decides everything, and this crate only carries. Each arrow is a
//! bounded queue that is emptied in one go, so batches grow with the load.
//!
//! ```text
//!  tokio tasks              threads
//!  http ──────────────────▶ intake     checks a request, and calls its `keys`
//!    ▲                        ▼
//!    ╰────── answers ────── driver ◀──▶ executors   run workflows
//!  peers ◀────────────────▶   ╎         (the driver owns the engine)
//!  the store ◀────────────▶   ╎
//! ```
//!
//! User code runs only on intake and executor threads, so no workflow can hold
//! up a socket or a renewal. The tasks run on the caller's tokio runtime.

mod admission;
mod config;
mod deployments;
mod driver;
mod http;
mod intake;
mod listing;
mod metrics;
mod outbox;
mod peers;
mod queue;
mod records;
mod request;
mod sandboxes;
mod shell;
mod tasks;
mod worker;

pub use config::Config;
pub use worker::{StartError, Worker};
