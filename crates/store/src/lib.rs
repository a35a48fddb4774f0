//! The replicated store behind [`leaseflow_protocol::store`].
//!
//! Each shard is one or more Raft *groups*, each with a *replica* on one, three or five *nodes*.
//! Consensus is openraft's, and the rules of each shard are in [`leaseflow_machines`]. This crate
//! joins them over a disk that is a trait. `leaseflow-store-node` gives it a real one, and a process.
//!
//! Reads go through the log as writes do, which is why they are linearizable. Only claims are
//! answered from a leader's memory. From the top down:
//!
//! | Module | Is |
//! |---|---|
//! | `host` | The replicas of one node, and the calls that reach them |
//! | `control` | Which nodes and keys each group has, and changing that: moves, splits, healing and upgrades |
//! | `health` | The failure detector, and replacing leaders that are gone or impaired |
//! | `rollback` | What Raft lacks: the guards against disks that go back |
//! | `raft` | Plain Raft: a replica, its log, and its peers |
//! | `client` | Taking a worker's requests to the groups that serve them |
//! | `state_machine` | Applying entries, answering claims, and checkpoints |
//! | `storage`, `net` | Logs, tables and connections, behind traits so that they can be simulated |
//! | `command` | What a group is sent, and what it answers |
//! | `consensus`, `membership`, `shape` | The types that all those share |
//!
//! `control`, `health` and `rollback` each have plain state, which the modules below them hold, and
//! tasks, which `raft::replica::life` and `host` start.

// A seed of the simulation must replay exactly.
#![warn(clippy::iter_over_hash_type)]
#![expect(missing_docs, reason = "`parts` is public only for `leaseflow-store-node`")]

mod client;
mod codec;
mod command;
mod compat;
mod config;
mod consensus;
mod control;
mod fingerprint;
mod health;
mod host;
mod leadership;
mod membership;
mod metrics;
mod net;
pub mod parts;
mod raft;
mod rollback;
mod scheduling;
mod shape;
#[cfg(test)]
mod simulation;
mod state_machine;
mod status;
mod storage;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
mod threads;
mod watch;

pub use client::Client;
pub use config::{Error, NodeConfig};
pub use control::healing::state::{HealingConfig, Silence};
pub use control::moves::operator::Progress;
pub use control::splits::operator::GroupCounts;
pub use health::detector::Suspicion;
pub use shape::{ClusterId, NodeIndex, Shape};
pub use status::{GroupStatus, Handover, NodeStatus, Phase, health};
