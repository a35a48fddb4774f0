//! Immutable bytes that are held in place if they are short, and shared if they are not.
//!
//! Most names and values are short. In place they take no allocation and no atomic count, and
//! reading one that another thread made, or that has long been cached, misses no further line.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use triomphe::Arc;

/// Up to `N` bytes are in place. With their length and the variant, that takes `N + 2`. The rest of
/// the place is zeros.
#[derive(Clone)]
pub(crate) enum Bytes<const N: usize> {
    InPlace(u8, [u8; N]),
    Shared(Arc<[u8]>),
}

impl<const N: usize> Bytes<N> {
    #[inline]
    pub(crate) fn new(bytes: &[u8]) -> Self {
        const { assert!(N <= u8::MAX as usize) };
        let mut place = [0; N];
        let Some(start) = place.get_mut(..bytes.len()) else { return Self::Shared(bytes.into()) };
        start.copy_from_slice(bytes);
        Self::InPlace(bytes.len() as u8, place)
    }

    /// Adds what it would be in postcard. A copy of a fixed length takes no call and no branch.
    #[inline]
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        const { assert!(N < 0x80, "its length takes one byte") };
        match self {
            Self::InPlace(length, place) => {
                out.push(*length);
                let end = out.len() + usize::from(*length);
                out.extend_from_slice(place);
                out.truncate(end);
            }
            Self::Shared(bytes) => {
                push_varint(bytes.len() as u64, out);
                out.extend_from_slice(bytes);
            }
        }
    }

    /// Zero if it is empty.
    #[inline]
    pub(crate) fn first_or_zero(&self) -> u8 {
        match self {
            Self::InPlace(_, place) => place[0],
            Self::Shared(bytes) => bytes[0],
        }
    }

    /// What is asked of the allocator: one count, where the standard `Arc` has two, and the bytes.
    #[inline]
    pub(crate) fn allocated_bytes(&self) -> usize {
        match self {
            Self::InPlace(..) => 0,
            Self::Shared(bytes) => size_of::<usize>() + bytes.len(),
        }
    }
}

/// Adds what `number` would be in postcard.
#[inline]
pub(crate) fn push_varint(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

impl<const N: usize> Deref for Bytes<N> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            // With no check that could panic, the compiler drops whatever the caller does not use.
            Self::InPlace(length, place) => &place[..usize::from(*length).min(N)],
            Self::Shared(bytes) => bytes,
        }
    }
}

impl<const N: usize> PartialEq for Bytes<N> {
    /// Out of line, so that a table's search is small enough to be inlined. Most searches find nothing.
    #[inline(never)]
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::InPlace(length, place), Self::InPlace(other_length, other_place)) => {
                length == other_length && place == other_place
            }
            _ => **self == **other,
        }
    }
}

impl<const N: usize> Eq for Bytes<N> {}

impl<const N: usize> PartialOrd for Bytes<N> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<const N: usize> Ord for Bytes<N> {
    fn cmp(&self, other: &Self) -> Ordering {
        (**self).cmp(other)
    }
}

impl<const N: usize> Hash for Bytes<N> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (**self).hash(hasher);
    }
}

impl<const N: usize> Serialize for Bytes<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de, const N: usize> Deserialize<'de> for Bytes<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor<const N: usize>;

        impl<const N: usize> de::Visitor<'_> for Visitor<N> {
            type Value = Bytes<N>;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("bytes")
            }

            fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Bytes<N>, E> {
                Ok(Bytes::new(bytes))
            }
        }

        deserializer.deserialize_bytes(Visitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn where_bytes_are_held_changes_neither_them_nor_their_order() {
        let texts: [&[u8]; 6] = [b"", b"\0", b"abcd", b"abcd\0", b"abcde", b"b"];
        let held = texts.map(Bytes::<4>::new);
        assert_eq!(held.each_ref().map(|bytes| &**bytes), texts);
        assert_eq!(held.each_ref().map(Bytes::allocated_bytes), [0, 0, 0, 13, 13, 0]);
        assert!(held.is_sorted_by(|one, other| one < other && one != other));
    }
}
