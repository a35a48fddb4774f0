//! The replicated store behind [`leaseflow_protocol::store`].
//!
//! Each shard is one or more Raft *groups*, each with a *replica* on one, three or five *nodes*.
//! Consensus is openraft's, the log is raft-engine's, the tables are RocksDB's, and the rules of
//! each shard are in [`leaseflow_machines`]. This crate joins them.
//!
//! Reads go through the log as writes do, which is why they are linearizable. Only claims are
//! answered from a leader's memory. Each module uses only those below it:
//!
//! | Module | Is |
//! |---|---|
//! | `node` | A real process: threads, ports, and the replicas that it hosts |
//! | `raft` | A replica, its log, and its peers |
//! | `client` | A worker's or an operator's way in |
//! | `machine` | Applying entries, answering claims, and checkpoints |
//! | `startup` | What Raft lacks: the check that keeps an old or empty disk from voting |
//! | `storage`, `net` | Disks and connections, behind traits so that they can be simulated |
//! | `command` | What a group is sent, and what it answers |
//! | `rebalance` | Which nodes have each group, and which keys each group has |
//! | `consensus`, `membership`, `shape` | The types that all those share |

mod client;
mod codec;
mod command;
mod compat;
mod config;
mod consensus;
mod fingerprint;
mod leadership;
mod machine;
mod membership;
mod metrics;
mod net;
mod node;
mod raft;
mod rebalance;
mod shape;
#[cfg(test)]
mod simulation;
mod startup;
mod status;
mod storage;
mod threads;

pub use client::{Client, GroupCounts, Progress};
pub use config::{Error, NodeConfig};
pub use net::detector::Suspicion;
pub use node::Node;
pub use node::embedded::Embedded;
pub use shape::{ClusterId, NodeIndex, Shape};
pub use status::{GroupStatus, Handover, NodeStatus, Phase, health};
pub use storage::folder::handles_panic;
