//! Immutable bytes that are cheap to share.

use std::fmt;
use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::bytes::Bytes;

/// What fits in three words.
const IN_PLACE_BYTES_MAX: usize = 22;

/// Immutable bytes that are cheap to clone. Whatever a user sees is JSON text.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Value(pub(crate) Bytes<IN_PLACE_BYTES_MAX>);

impl Value {
    /// What it asked of the allocator, which is nothing if it is short.
    #[inline]
    pub fn allocated_bytes(&self) -> usize {
        self.0.allocated_bytes()
    }
}

impl Default for Value {
    fn default() -> Self {
        "".into()
    }
}

impl Deref for Value {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl From<&[u8]> for Value {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        Self(Bytes::new(bytes))
    }
}

impl From<Vec<u8>> for Value {
    fn from(bytes: Vec<u8>) -> Self {
        bytes.as_slice().into()
    }
}

impl From<&str> for Value {
    #[inline]
    fn from(text: &str) -> Self {
        text.as_bytes().into()
    }
}

impl From<String> for Value {
    fn from(text: String) -> Self {
        text.as_str().into()
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "`{}`", self.escape_ascii())
    }
}
