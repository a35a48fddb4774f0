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
//!
//! From the top down. Each module uses only those in the rows below it.
//!
//! | Modules | Are |
//! |---|---|
//! | `worker` | Starting, starting afresh and stopping |
//! | `http`, `succession` | The port for clients and operators, and recovering earlier incarnations |
//! | `raising` | Bringing an older cluster to a version that this release serves |
//! | `archive`, `last_cut`, `loader`, `part_loader`, `standby` | Cuts, bases and the change feed, restores and promotions |
//! | `audit`, `sign_on` | The audit log, and exchanging issuers' JWTs for tokens |
//! | `driver`, `reads` | The engine's event loop, and reads that go past it to the store |
//! | `admin` | Deployments, settings, upgrades and the overview |
//! | `peers` | Connections between workers |
//! | `shell` | What all tasks and threads share |
//! | `inbox`, `uploads` | What they tell the driver, and the way to the archive |
//! | `clients`, `threads` | Limits and answers for requests, and where work runs |
//! | `sockets`, `stats` | Listening and writing, and counts |
//! | `clock`, `config` | Time, and an operator's choices |

mod admin;
mod archive;
mod audit;
mod clients;
mod clock;
mod config;
mod driver;
mod http;
mod inbox;
mod last_cut;
mod loader;
mod part_loader;
mod peers;
mod raising;
mod reads;
mod shared_chore;
mod shell;
mod sign_on;
mod sockets;
mod standby;
mod stats;
mod succession;
mod threads;
mod uploads;
mod worker;

pub use config::{Config, SplitRate, TraceMode};
pub use worker::Worker;
