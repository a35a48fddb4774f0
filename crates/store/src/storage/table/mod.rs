//! Tables: each group's state, as of one entry of its log.
//!
//! [`rows`] lays records out as keys and values, and [`changes`] gathers them in memory. The rest is
//! the real [`Table`](super::Table): for each group one [RocksDB](rocks), with its [`tuning`], and the
//! [`generations`] of its rows that were written once.

pub(crate) mod arena;
pub(crate) mod changes;
mod compaction;
pub(crate) mod generations;
mod paced_deletion;
mod reclaim;
mod rocks;
pub(crate) mod rows;
mod sst;
mod table_folder;
pub(crate) mod tables;
#[cfg(test)]
mod tests;
mod tuning;
