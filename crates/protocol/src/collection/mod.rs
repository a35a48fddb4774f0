//! Sorted collections, as workflows and imports see them. Their pages are the engine's affair.

mod range;
mod sort_key;

use std::ffi::CStr;

pub use self::range::Range;
pub use self::sort_key::SortKey;
use crate::limits::COLLECTION_ENTRY_BYTES_MAX;
use crate::number::check_numbers;
use crate::{Tag, Value, check_json};

/// The rule that a call has broken. A workflow gets it as a `TypeError`.
pub type Misuse = &'static CStr;

/// Whether a user's key with this value is a collection.
#[inline]
pub fn is_collection(value: &[u8]) -> bool {
    Tag::Collection.strip(value).is_some()
}

/// A sort key and its JSON value, which together are within the limit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    key: SortKey,
    value: Value,
}

impl Entry {
    /// `value` must be JSON.
    pub fn new(key: SortKey, value: Value) -> Result<Self, Misuse> {
        if key.to_json().len() + value.len() > COLLECTION_ENTRY_BYTES_MAX {
            return Err(
                c"an entry is too large: its sort key and value may be 1024 bytes of JSON \
                         together; keep the value in a key of its own",
            );
        }
        Ok(Self { key, value })
    }

    /// Its sort key and its value.
    pub fn into_parts(self) -> (SortKey, Value) {
        (self.key, self.value)
    }

    /// What stands for it in an import, as the value of the collection's name.
    pub fn to_import(&self) -> Value {
        let key = self.key.encoded();
        let length = (key.len() as u16).to_le_bytes();
        [&[Tag::Collection as u8][..], &length, key, &self.value].concat().into()
    }

    /// The encoded sort key in what [`Self::to_import`] has given. `None` for a plain value.
    pub fn sort_key_in_import(value: &[u8]) -> Option<&[u8]> {
        let (length, rest) = Tag::Collection.strip(value)?.split_first_chunk()?;
        rest.get(..u16::from_le_bytes(*length).into())
    }

    /// The inverse of [`Self::to_import`], or `None` for anything that a workflow could not put.
    pub fn from_import(value: &[u8]) -> Option<Self> {
        let (length, rest) = Tag::Collection.strip(value)?.split_first_chunk()?;
        let (key, value) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
        Self::checked(key, value)
    }

    /// The same for an encoded sort key and a value.
    pub fn checked(key: &[u8], value: &[u8]) -> Option<Self> {
        let entry = Self::new(SortKey::decode(key)?, value.into()).ok()?;
        (check_json(value).is_ok() && check_numbers(value).is_ok()).then_some(entry)
    }
}
