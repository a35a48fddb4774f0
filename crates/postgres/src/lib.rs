//! The [store contract](leaseflow_protocol::store), kept by replicated PostgreSQL.
//!
//! Each shard is one database, with some of the journals and some of the
//! records. The first also has the membership service. The rules are the procedures in
//! `sql/`, so it is the database that fences a stale worker. These always hold:
//!
//! - No lock waits on a worker: a call is one statement, which commits before it replies.
//! - No reply rests on what the standbys may lack. `session` sees to that, for every call.
//!
//! Choosing a new primary is left to a failover tool. `docs/postgresql.md` says
//! what that must guarantee.

mod batch;
mod certificate;
mod claims;
mod code;
mod database;
mod drill;
mod durability;
mod error;
mod heartbeat;
mod identity;
mod incarnation;
mod journals;
mod login;
mod lookout;
mod meta;
mod migrations;
mod parameters;
mod place;
mod pool;
mod records;
mod roll_call;
mod roster;
mod rows;
mod session;
mod standby_list;
mod store;
mod tls;
mod topology;
mod transfer;
mod version;

pub use durability::Durability;
pub use error::Error;
pub use parameters::defaults_from_environment;
pub use roster::Rosters;
pub use store::{Config, PostgresStore};
