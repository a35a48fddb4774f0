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
//!
//! ```no_run
//! # use leaseflow_cluster::{Cluster, Ports, Spec};
//! # async fn example() -> anyhow::Result<()> {
//! let ports = Ports::reserve(Spec::port_count(4, 3))?;
//! let spec = Spec::new("target/release/leaseflow", "scratch", 4, 3, ports.base());
//! let cluster = Cluster::up(&spec).await?.down_on_drop();
//! let worker = cluster.node("worker-1")?;
//! worker.kill()?;
//! worker.start().await?;
//! cluster.wait_until_ready().await?;
//! # Ok(())
//! # }
//! ```

mod cluster;
mod cores;
mod grow;
mod image;
mod lock;
mod node;
mod ports;
mod postgres;
mod postgres_programs;
mod secrets;
mod sizing;
mod spec;
mod usage;

pub use cluster::{Cluster, Guard};
pub use cores::Cores;
pub use lock::ProcessLock;
pub use node::{Node, Role, StoreKind};
pub use ports::Ports;
pub use postgres::Shard;
pub use postgres_programs::find_program as find_postgres_program;
pub use spec::{Link, Router, Spec};
pub use usage::{Usage, UsageWatch};
