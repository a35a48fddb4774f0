//! The [store contract](leaseflow_protocol::store), kept by replicated PostgreSQL.
//!
//! Each shard is one database, with some of the journals and some of the
//! records. The first also has the membership service. The rules are the procedures in
//! `sql/`, so it is the database that fences a stale worker. These always hold:
//!
//! - No lock waits on a worker: a call is one statement, which commits before it replies.
//! - No reply rests on what the standbys may lack. `session` sees to that, for every call.
//!
//! From the bottom up: a `connection` to a primary, whose `standbys` confirm its commits, is a
//! `session`. A `database` opens sessions, a `pool` makes `calls` on them, and the `store` has pools
//! for every shard. It opens once the `schema` and the guards in `rollback` and `heartbeat` allow it.
//!
//! Choosing a new primary is left to a failover tool. `docs/operations/postgresql.md` says
//! what that must guarantee.

mod binding;
mod calls;
mod config;
mod connection;
mod database;
mod error;
mod heartbeat;
mod pool;
mod rollback;
mod schema;
mod session;
mod standbys;
mod store;

pub use config::Config;
pub use connection::parameters::defaults_from_environment;
pub use connection::plain::PlainConnection;
pub use error::Error;
pub use standbys::durability::Durability;
pub use standbys::roster::Rosters;
pub use store::PostgresStore;
