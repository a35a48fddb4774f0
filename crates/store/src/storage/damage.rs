//! Telling damage from trouble that passes.
//!
//! Any failure stops the node, and none is believed when it is first seen. One that looks
//! like damage only makes its place a *suspect*, which the next open reads through again.
//!
//! - A shortage of descriptors, memory or space is never damage, nor is a failed write or sync.
//! - Wrong or missing bytes are damage once a fresh open has found them too.
//! - A read error is damage once fresh opens have met it for [`UNREADABLE_PATIENCE`], and the
//!   other nodes serve without this one, or have all that its logs do. Otherwise it may be a volume that is away from under all.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;

use crate::shape::{Group, Tier};

pub const UNREADABLE_PATIENCE: Duration = Duration::from_secs(300);

const SHORTAGES: [Errno; 8] = [
    Errno::MFILE,
    Errno::NFILE,
    Errno::NOMEM,
    Errno::NOBUFS,
    Errno::AGAIN,
    Errno::NOSPC,
    Errno::DQUOT,
    Errno::FBIG,
];

/// What went wrong with a file, and how much that says about its contents.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Fault {
    /// It says nothing about them.
    #[error("{0}")]
    Passing(String),
    /// They could not be read.
    #[error("{0}")]
    Unreadable(String),
    /// They were read, and are wrong or missing.
    #[error("{0}")]
    Corrupt(String),
}

impl Fault {
    pub fn of_read(what: impl std::fmt::Display, error: &io::Error) -> Self {
        let reason = format!("cannot read {what}: {error}");
        let is_refusal = error.kind() == io::ErrorKind::PermissionDenied;
        if is_refusal || names_a_shortage(&reason) {
            Self::Passing(reason)
        } else {
            Self::Unreadable(reason)
        }
    }

    pub fn within(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

impl From<Fault> for io::Error {
    fn from(fault: Fault) -> Self {
        Self::other(fault)
    }
}

/// RocksDB keeps only the system's words for an error, and may call the whole a corruption.
pub fn names_a_shortage(message: &str) -> bool {
    SHORTAGES.iter().any(|shortage| {
        let words = io::Error::from(*shortage).to_string();
        message.contains(words.split(" (os error").next().unwrap_or(&words))
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskPart {
    Log(Tier),
    Table(Group),
}

/// The places that looked damaged, and have not been read again since. Clones are the same.
#[derive(Clone, Default)]
pub struct Suspects(Arc<Mutex<BTreeMap<DiskPart, Fault>>>);

impl Suspects {
    /// Returns the error to stop with.
    pub fn report(&self, place: DiskPart, fault: Fault) -> io::Error {
        if !matches!(fault, Fault::Passing(_)) {
            self.0.lock().entry(place).or_insert_with(|| fault.clone());
        }
        fault.into()
    }

    pub fn first(&self) -> Option<(DiskPart, Fault)> {
        self.0.lock().first_key_value().map(|(place, fault)| (*place, fault.clone()))
    }

    pub fn clear(&self, place: DiskPart) {
        self.0.lock().remove(&place);
    }

    pub fn clear_all(&self) {
        self.0.lock().clear();
    }
}
