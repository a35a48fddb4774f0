//! The engine's surroundings: the loop that owns it, and what carries work to and from it.

pub(crate) mod event_loop;
pub(crate) mod executors;
pub(crate) mod intake;
pub(crate) mod network;
pub(crate) mod pacing;
pub(crate) mod queues;
mod withheld;
