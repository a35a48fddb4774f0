//! The store's state machines: what each kind of shard does with a request.
//!
//! They keep the contract in [`leaseflow_protocol::store`], and know nothing of
//! replication. There is no I/O, clock or thread here, so replicas that apply
//! the same requests agree, and the simulator runs the very code that the store
//! does. No request, however malformed, causes a panic.

mod archive;
mod expiry;
mod full_disks;
mod horizon;
mod journals;
mod membership;
mod memory;
mod meta;
mod records;
mod snapshots;
mod standby;
mod table;

pub use journals::Journals;
pub use memory::MemoryStore;
pub use meta::Meta;
pub use records::grants::{Claim, GrantLimits, Grants, SoftAnswer, SoftReply};
pub use records::resend_queue::ResendQueue;
pub use records::{Directive, LeaderEpoch, Records, Resend};
pub use table::{MemoryTable, PAGE_BYTES, Sink, Table};
