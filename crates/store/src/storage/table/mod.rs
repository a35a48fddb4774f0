//! Tables: each group's state, as of one entry of its log.
//!
//! [`rows`] lays records out as keys and values, and [`changes`] gathers them in memory. The rest is
//! the real [`Table`](super::Table): one [RocksDB](rocks) for each group, with its [`tuning`].

pub(crate) mod arena;
pub(crate) mod changes;
mod compaction;
mod generation;
mod paced_deletion;
mod reclaim;
mod rocks;
pub(crate) mod rows;
mod sst;
pub(crate) mod tables;
#[cfg(test)]
mod tests;
mod tuning;
