//! Connections between workers.
//!
//! Two workers share one connection, which is opened by the first that has something to say. If both
//! dial at once, each keeps to its own. A message may be dropped
//! at any time, and is never delivered twice: the engine retries whatever matters. Nothing here
//! blocks the engine, and nothing here is needed for safety.
//!
//! A peer that is late keeps its connection, since a handshake would only make it later. Lateness
//! steers the engine's messages, and nothing else. [`link`] says what does end a connection.

mod frames;
mod inbound;
mod link;
mod outbound;
mod survey;
mod table;

pub(crate) use self::inbound::serve;
#[cfg(test)]
pub(crate) use self::outbound::{Terms, dial};
pub(crate) use self::survey::SampleClient;
pub(crate) use self::table::Peers;
