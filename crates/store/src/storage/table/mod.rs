//! Tables: each group's state, as of one entry of its log.
//!
//! [`rows`] lays records out as keys and values, and [`changes`] gathers them in memory. Rows that
//! were written once go to [`generations`]. The rest go to RocksDB, in `leaseflow-store-node`.

pub(crate) mod arena;
pub(crate) mod changes;
pub(crate) mod generations;
pub(crate) mod rows;
