//! Keys, the spaces that they live in, and the slots that they hash to.

use std::hash::{Hash, Hasher};
use std::{fmt, str};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use xxhash_rust::xxh3::xxh3_64;

use crate::Value;
use crate::bytes::Bytes;

/// Keys hash to this many slots for ever.
pub const SLOT_COUNT: usize = 1024;

/// What fits in a cache line beside the hash. That is enough for a UUID with a prefix.
const IN_PLACE_BYTES_MAX: usize = 54;
/// A key up to this long is put together on the stack.
const USUAL_BYTES_MAX: usize = 96;

type Encoded = Bytes<IN_PLACE_BYTES_MAX>;

/// Keeps users' keys apart from those that Leaseflow makes for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(u8)]
pub enum Space {
    /// Keys that workflows read and write.
    User = b'u',
    /// Clients' ids. An id's value is its outcome.
    Id = b'i',
    /// Workers' escrows of counters that are split.
    Escrow = b'p',
    /// Events and timers, and the queues that they wait in.
    Queue = b'q',
    /// The pages of sorted collections, but for their roots.
    Page = b's',
}

impl Space {
    /// Every space.
    pub const ALL: [Self; 5] = [Self::User, Self::Id, Self::Escrow, Self::Page, Self::Queue];

    /// By tag, with `User` for bytes that are none. The engine asks for a key's space at every step.
    const BY_TAG: [Self; 256] = {
        let (mut spaces, mut place) = ([Self::User; 256], 0);
        while place < Self::ALL.len() {
            spaces[Self::ALL[place] as usize] = Self::ALL[place];
            place += 1;
        }
        spaces
    };

    #[inline]
    fn is_tag(tag: u8) -> bool {
        Self::BY_TAG[usize::from(tag)] as u8 == tag
    }
}

/// A name in a [`Space`]. Cheap to clone and to hash.
#[derive(Clone, Eq, PartialOrd, Ord)]
pub struct Key {
    /// The space's tag, then the name in UTF-8.
    pub(crate) encoded: Encoded,
    hash: u64,
}

impl Key {
    /// The key called `name` in `space`.
    pub fn new(space: Space, name: &str) -> Self {
        Self::joined(space, [name])
    }

    /// The same, for a name that is in pieces.
    pub fn joined<'a>(space: Space, pieces: impl IntoIterator<Item = &'a str>) -> Self {
        let (mut usual, mut end) = ([space as u8; USUAL_BYTES_MAX], 1);
        let mut pieces = pieces.into_iter().map(str::as_bytes);
        while let Some(piece) = pieces.next() {
            let Some(place) = usual.get_mut(end..end + piece.len()) else {
                let mut long = [&usual[..end], piece].concat();
                pieces.for_each(|piece| long.extend_from_slice(piece));
                return Self::hashed(&long);
            };
            place.copy_from_slice(piece);
            end += piece.len();
        }
        Self::hashed(&usual[..end])
    }

    /// A key that workflows can touch.
    pub fn user(name: &str) -> Self {
        Self::new(Space::User, name)
    }

    /// The key that holds the outcome of a client's id.
    pub fn id(id: &str) -> Self {
        Self::new(Space::Id, id)
    }

    /// The inverse of [`Key::encoded`], or `None` if these bytes are no key.
    pub fn decode(encoded: Value) -> Option<Self> {
        Self::from_encoded(&encoded)
    }

    /// The same, for bytes that lie elsewhere.
    #[inline]
    pub fn from_encoded(encoded: &[u8]) -> Option<Self> {
        Self::is_encoding(encoded).then(|| Self::hashed(encoded))
    }

    /// Whether [`Key::decode`] would take these bytes.
    #[inline]
    pub fn is_encoding(encoded: &[u8]) -> bool {
        let [tag, name @ ..] = encoded else { return false };
        Space::is_tag(*tag) && (name.is_ascii() || str::from_utf8(name).is_ok())
    }

    /// It hashes the original, since reading a copy that was just made stalls the processor.
    #[inline]
    fn hashed(encoded: &[u8]) -> Self {
        Self { hash: xxh3_64(encoded), encoded: Bytes::new(encoded) }
    }

    /// The key as it is stored and sent. The order is by space, then by name.
    #[inline]
    pub fn encoded(&self) -> &[u8] {
        &self.encoded
    }

    /// The space that the key lives in.
    #[inline]
    pub fn space(&self) -> Space {
        Space::BY_TAG[usize::from(self.encoded.first_or_zero())]
    }

    /// The name within its space.
    pub fn name(&self) -> &str {
        str::from_utf8(&self.encoded[1..]).expect("checked when the key was made")
    }

    /// Whether this is the key called `name` in `space`.
    #[inline]
    pub fn is(&self, space: Space, name: &str) -> bool {
        self.encoded.split_first() == Some((&(space as u8), name.as_bytes()))
    }

    /// What it asked of the allocator, which is nothing if it is short.
    #[inline]
    pub fn allocated_bytes(&self) -> usize {
        self.encoded.allocated_bytes()
    }

    /// A hash that is the same on every machine and in every version.
    #[inline]
    pub fn stable_hash(&self) -> u64 {
        self.hash
    }

    /// The slot that the key's record lives in.
    #[inline]
    pub fn slot(&self) -> usize {
        // Hash tables use the lowest and highest bits, which must stay varied within a slot.
        (self.hash >> 40) as usize % SLOT_COUNT
    }
}

impl PartialEq for Key {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash && self.encoded == other.encoded
    }
}

impl Hash for Key {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.hash);
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}({:?})", self.space(), self.name())
    }
}

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;

        impl de::Visitor<'_> for Visitor {
            type Value = Key;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("bytes")
            }

            #[inline]
            fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<Key, E> {
                Key::from_encoded(bytes).ok_or_else(|| E::custom("not a key"))
            }
        }

        deserializer.deserialize_bytes(Visitor)
    }
}
