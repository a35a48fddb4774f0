//! Decoding lists of keys, each of which takes far more memory than it does bytes in a frame.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

use crate::limits::CALL_KEYS_MAX;

/// For `deserialize_with`. A list of over [`CALL_KEYS_MAX`] is malformed.
pub fn bounded<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    deserializer.deserialize_seq(Bounded(PhantomData))
}

struct Bounded<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for Bounded<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "at most {CALL_KEYS_MAX} keys")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
        let mut items = Vec::with_capacity(list.size_hint().unwrap_or(0).min(CALL_KEYS_MAX));
        while let Some(item) = list.next_element()? {
            if items.len() == CALL_KEYS_MAX {
                return Err(Error::invalid_length(CALL_KEYS_MAX + 1, &self));
            }
            items.push(item);
        }
        Ok(items)
    }
}
