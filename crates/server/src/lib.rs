//! A worker: the sockets, threads and clock around the engine.
//!
//! The engine decides everything, and this crate only carries. Each arrow is a
//! bounded queue that is emptied in one go, so batches grow with the load.
//!
//! ```text
//!  intake                   the engine's thread         executors
//!  clients' connections ◀─▶ driver, with the engine ◀─▶ workflows' `run`
//!  workflows' `keys`        peers' connections
//!                           the store's connections
//! ```
//!
//! Waking a thread costs more than a workflow does. So all that the engine talks to shares its
//! thread, and so do intake and the executors, until there is enough work to `offload` them.

mod clock;
mod config;
mod deployments;
mod driver;
mod executors;
mod failures;
mod http;
mod id_window;
mod inbox;
mod intake;
mod limits;
mod listener;
mod listing;
mod metrics;
mod offload;
mod outbox;
mod overview;
mod peers;
mod queues;
mod records;
mod refusals;
mod responder;
mod sample;
mod sandboxes;
mod shell;
mod snapshot;
mod tally;
mod tasks;
mod worker;

pub use config::Config;
pub use worker::{StartError, Worker};
