//! Certificates, and connections that are secured with them.
//!
//! A cluster has an [`Authority`] of its own, which gives each node a folder:
//!
//! | File | Holds |
//! |---|---|
//! | `node.pem` | The node's private key and its certificate, so that both change at once |
//! | `ca.pem` | The authorities that it trusts: two while one replaces the other |
//! | `revoked.pem` | Certificates whose keys it no longer trusts |
//!
//! A *node's certificate* is one that a trusted authority signed, that has the name
//! [`NODE_NAME`], and that is neither expired nor revoked.
//! Only the holder of one can be at either
//! end of a peer connection, and that stays true while the connection is open.
//! What a client may do once connected is left to `access`.

mod authority;
mod client;
mod descriptors;
mod files;
mod folder;
mod listener;
#[cfg(test)]
mod mistakes;
mod pem_file;
mod read_ahead;
mod signatures;
#[cfg(test)]
mod tests;
mod transport;
mod trust;

pub use authority::Authority;
pub use client::client_config;
pub use descriptors::{Port, descriptors_max};
pub use files::{Error, NODE_NAME};
pub(crate) use folder::PeerCertificate;
pub(crate) use transport::Exposure;
pub use transport::{Stream, Transport};
