//! The replicated store behind [`leaseflow_protocol::store`].
//!
//! Each shard is a Raft *group*, with a *replica* on one, three or five *nodes*.
//! Consensus is openraft's, the log is raft-engine's, the tables are RocksDB's,
//! and the rules of each shard are in [`leaseflow_machines`]. This crate joins
//! them, and adds the one thing that Raft lacks: a `gate` that keeps a replica
//! with an old or empty disk from voting. Replicas can move between nodes, and a
//! `chart` says where they are. A shard that grows too busy is spread over more
//! groups, each with a `territory` of its own.
//!
//! A request travels through `client`, `net`, `host` and `replica` into the
//! `log`, is copied by `peer`, and is answered by the `machine`. Reads take the
//! same path, which is why they are linearizable. Only `claims` are answered from a leader's
//! memory. All of that reaches the world
//! only through the traits in `disk` and `net`, so it can be simulated. `folder`
//! and `node` are the real thing.

mod changes;
mod chart;
mod claims;
mod client;
mod config;
mod consensus;
mod detector;
mod directory;
mod disk;
mod embedded;
mod epochs;
mod folder;
mod gate;
mod gossip;
mod host;
mod http;
mod lineage;
mod log;
mod machine;
mod metrics;
mod net;
mod node;
mod order;
mod pace;
mod peer;
mod replica;
mod shape;
#[cfg(test)]
mod simulation;
mod status;
mod territory;
mod threads;

pub use client::{Client, GroupCounts, Progress};
pub use config::{Error, NodeConfig};
pub use detector::Suspicion;
pub use embedded::Embedded;
pub use folder::handles_panic;
pub use node::Node;
pub use shape::{ClusterId, NodeIndex, Shape};
pub use status::{GroupStatus, Handover, NodeStatus, Phase, link_advice};

/// The version of all that the store puts on a disk or on the wire.
const FORMAT: u32 = 14;
