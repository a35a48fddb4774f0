//! A cluster of real processes on one machine.
//!
//! `leaseflow cluster`, the benchmarks, the fault check and the tests all start
//! their nodes here. Everything about a cluster is in its folder, so any
//! process can take it over:
//!
//! ```text
//! cluster.json       the nodes, and the command that runs each
//! logs/NAME.log      what a node has printed, over all its lives
//! locks/NAME.lock    held by a node's process, which is how it is found
//! NAME/              a node's data, which may be wiped or swapped
//! ```

mod child;
mod cluster;
mod cores;
mod lock;
mod machine;
mod node;
mod ports;
pub mod postgres;
mod release;
mod secrets;
mod server_process;
mod spec;
mod sync_stretch;

pub use cluster::{Cluster, Guard};
pub use cores::Cores;
pub use lock::lock_until_exit;
pub use machine::Machine;
pub use node::{Node, Role, StoreKind};
pub use release::Release;
pub use spec::{Link, Router, Spec};
pub use sync_stretch::SyncStretch;
