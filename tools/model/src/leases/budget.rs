//! What keeps a search finite: each event may happen only so often.

use clap::Args;

/// How often each event may happen, over all tenures. Deliveries have no bound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Args)]
pub struct Budget {
    /// Attempts to get a key.
    #[arg(long, default_value_t)]
    pub attempts: u8,
    /// Transactions that only read.
    #[arg(long, default_value_t)]
    pub reads: u8,
    /// Transactions that write.
    #[arg(long, default_value_t)]
    pub writes: u8,
    /// Transactions that delete.
    #[arg(long, default_value_t)]
    pub deletes: u8,
    /// Keys handed to another tenure.
    #[arg(long, default_value_t)]
    pub handoffs: u8,
    /// Keys handed to nobody.
    #[arg(long, default_value_t)]
    pub releases: u8,
    /// Keys let go for an asker, who is told before that is durable.
    #[arg(long, default_value_t)]
    pub early_releases: u8,
    /// Redirections, and replies to claims that failed.
    #[arg(long, default_value_t)]
    pub hints: u8,
    /// Keys forgotten, and read leases dropped.
    #[arg(long, default_value_t)]
    pub evictions: u8,
    /// Trims of a journal.
    #[arg(long, default_value_t)]
    pub trims: u8,
    /// Tenures sealed and recovered.
    #[arg(long, default_value_t)]
    pub recoveries: u8,
    /// Shares given.
    #[arg(long, default_value_t)]
    pub read_leases: u8,
    /// Revocations begun.
    #[arg(long, default_value_t)]
    pub revocations: u8,
}

pub(crate) const NOTHING: Budget = Budget {
    attempts: 0,
    reads: 0,
    writes: 0,
    deletes: 0,
    handoffs: 0,
    releases: 0,
    early_releases: 0,
    hints: 0,
    evictions: 0,
    trims: 0,
    recoveries: 0,
    read_leases: 0,
    revocations: 0,
};
