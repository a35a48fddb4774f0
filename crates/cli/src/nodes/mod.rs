//! The commands that run nodes, and make their certificates.

pub(crate) mod certs;
pub(crate) mod cluster;
pub(crate) mod store;
pub(crate) mod worker;
