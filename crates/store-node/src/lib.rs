//! A real store node: [`leaseflow_store`] on a data folder, ports and threads of its own.
//!
//! This is the only crate with RocksDB and raft-engine, so the store's logic and its simulation
//! build without them.
//!
//! | Module | Is |
//! |---|---|
//! | `node` | The process: threads and ports, and starting again after a fault of the disk |
//! | `folder` | The data folder, its identity and marker, and setting damaged data aside |
//! | `log` | The groups' logs, in raft-engine |
//! | `table` | The groups' tables, in RocksDB |
//! | `seal` | Small files with a checksum |

mod folder;
mod log;
mod node;
mod seal;
mod table;

pub use log::guard::handles_panic;
pub use node::Node;
pub use node::embedded::Embedded;
