//! What a client's request holds from when it is let in until it is answered.

pub(crate) mod budget;
pub(crate) mod connection;
pub(crate) mod denials;
mod fair_queue;
pub(crate) mod limits;
pub(crate) mod preparing;
pub(crate) mod refusals;
pub(crate) mod responder;
