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
mod folder;
mod listener;
#[cfg(test)]
mod tests;
mod transport;
mod trust;

use std::fmt::Display;
use std::path::{Path, PathBuf};

pub use authority::Authority;
pub(crate) use folder::PeerCertificate;
pub use listener::descriptors_max;
pub(crate) use transport::Exposure;
pub use transport::{Port, Stream, Transport};
pub use trust::client_config;

/// The name in every node's certificate, and in no other. Nodes check this rather
/// than an address, since they may reach each other through proxies.
pub const NODE_NAME: &str = "node.leaseflow.invalid";

const NODE_FILE: &str = "node.pem";
const AUTHORITIES_FILE: &str = "ca.pem";
const REVOKED_FILE: &str = "revoked.pem";

/// A file or folder of certificates that cannot be used. It never quotes their contents.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot use {}: {reason}; see `leaseflow certs --help`", path.display())]
pub struct Error {
    path: PathBuf,
    reason: String,
}

impl Error {
    fn new(path: &Path, reason: impl Display) -> Self {
        Self { path: path.to_owned(), reason: reason.to_string() }
    }

    fn at<E: Display>(path: &Path) -> impl Fn(E) -> Self {
        move |reason| Self::new(path, reason)
    }
}
