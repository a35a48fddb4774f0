//! What the tests, the benchmarks and the fault check need around a [local cluster](leaseflow_cluster),
//! and a user does not: ports that no other run will take, a failover tool for PostgreSQL, and
//! an issuer of JWTs.
//!
//! ```no_run
//! # use leaseflow_cluster::{Cluster, Spec};
//! # async fn example() -> anyhow::Result<()> {
//! let ports = leaseflow_harness::Ports::reserve(Spec::port_count(4, 3))?;
//! let spec = Spec::new("target/release/leaseflow", "scratch", 4, 3, ports.base());
//! let cluster = Cluster::up(&spec).await?.down_on_drop();
//! let worker = cluster.node("worker-1")?;
//! worker.kill()?;
//! worker.start().await?;
//! cluster.wait_until_ready().await?;
//! # Ok(())
//! # }
//! ```

mod failover;
mod issuer;
mod ports;

pub use failover::Shard;
pub use issuer::MockIssuer;
pub use ports::Ports;
