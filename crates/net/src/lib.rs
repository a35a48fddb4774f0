//! How Leaseflow's processes talk, whatever they have to say.
//!
//! [`wire`] frames messages, [`tls`] secures the connections under them, and
//! [`access`] decides who may do what at an HTTP port.

pub mod access;
pub mod tls;
pub mod wire;
