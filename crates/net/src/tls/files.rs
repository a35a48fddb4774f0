//! The names in a node's folder of certificates, and why it cannot be used.

use std::fmt::Display;
use std::path::{Path, PathBuf};

/// The name in every node's certificate, and in no other. Nodes check this rather
/// than an address, since they may reach each other through proxies.
pub const NODE_NAME: &str = "node.leaseflow.invalid";

pub(super) const NODE_FILE: &str = "node.pem";
pub(super) const AUTHORITIES_FILE: &str = "ca.pem";
pub(super) const REVOKED_FILE: &str = "revoked.pem";

/// A file or folder of certificates that cannot be used. It never quotes their contents.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot use {}: {reason}; see `leaseflow certs --help`", path.display())]
pub struct Error {
    path: PathBuf,
    reason: String,
}

impl Error {
    pub(super) fn new(path: &Path, reason: impl Display) -> Self {
        Self { path: path.to_owned(), reason: reason.to_string() }
    }

    pub(super) fn at<E: Display>(path: &Path) -> impl Fn(E) -> Self {
        move |reason| Self::new(path, reason)
    }
}
