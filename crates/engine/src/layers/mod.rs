//! What is built on plain keys: each layer is a way to use them, in ordinary transactions.
//!
//! A layer sees only a [`Transaction`](crate::transaction::Transaction)'s reads and writes. It knows
//! nothing of leases, journals or other workers, and so it adds no rule to the protocol. Its own keys
//! have a [`Space`](leaseflow_protocol::Space), and a value that it keeps in a user's key has a
//! [`Tag`](leaseflow_protocol::Tag). Workflows reach it through `execute/api.rs`.

pub(crate) mod collections;
pub(crate) mod counters;
pub(crate) mod expiry;
pub(crate) mod queues;
