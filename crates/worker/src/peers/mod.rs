//! Connections between workers.
//!
//! Each direction has its own connection, opened by the sender when it first
//! has something to say. A message may be dropped at any time, and is never
//! delivered twice: the engine retries whatever matters. Nothing here blocks
//! the engine, and nothing here is needed for safety.

mod frames;
mod inbound;
mod outbound;
mod survey;

pub(crate) use self::inbound::serve;
pub(crate) use self::outbound::Peers;
#[cfg(test)]
pub(crate) use self::outbound::dial;
pub(crate) use self::survey::SampleClient;
