//! A worker: the sockets, threads and clock around the engine.
//!
//! The engine decides everything, and this crate only carries. Each arrow is a
//! bounded queue that is emptied in one go, so batches grow with the load.
//!
//! ```text
//!  network                       engine               executors
//!  the store's connections   ◀─▶ driver, with     ◀─▶ workflows' `run`
//!  peers' connections            the engine
//!  clients' connections
//!  workflows' `keys`
//! ```
//!
//! Waking a thread costs more than a workflow does. So all of that shares the network's thread,
//! until there is enough work to `offload` it.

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
mod network;
mod offload;
mod outage;
mod outbox;
mod overview;
mod peers;
mod queues;
mod records;
mod refusals;
mod responder;
mod rollout;
mod sample;
mod sandboxes;
mod shell;
mod snapshot;
mod succession;
mod tally;
mod tasks;
mod upgrade;
mod worker;

pub use config::Config;
pub use worker::Worker;
