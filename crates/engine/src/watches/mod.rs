//! Watches: long polls of queries, which wait until a result differs from the one last seen.
//!
//! A *waiter* is one such request. All who wait for the same query and arguments share one
//! *subscription*, which runs it as an ordinary job. A waiter is no job, and has no place in
//! admission's window.
//!
//! - A waiter is answered only by a run that began after it came. Each run is strictly serializable,
//!   so no watcher goes back, whichever workers it asks.
//! - A key cannot change unless this tenure writes it, or loses its lease of it. Either runs its
//!   subscriptions again, so none misses the last value. A run that went to another worker, as for
//!   a hot key, leaves no lease here, and is repeated by a timer instead.
//! - Waiters are bounded in number and in memory, and all their runs and answers in rate.

mod readers;
mod subscription;
mod table;

pub(crate) use self::table::{Step, Watches};
