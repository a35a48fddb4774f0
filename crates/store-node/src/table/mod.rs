//! The real [`Table`](leaseflow_store::parts::Table): for each group one [RocksDB](rocks), with its
//! [`tuning`], and a folder for the generations of its rows that were written once.

mod compaction;
mod paced_deletion;
mod reclaim;
#[cfg(test)]
mod replica_tests;
mod rocks;
mod sst;
mod table_folder;
pub(crate) mod tables;
#[cfg(test)]
mod tests;
mod tuning;
