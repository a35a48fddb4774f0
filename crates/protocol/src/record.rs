//! A key's record: its value, its lease, and the numbers that order its states.
//!
//! Journals log whole records, or *after-images*, and one key's are spread over the journals of all
//! who have held it. They may reach the store late, twice or out of order. So each carries a
//! [`Stamp`], and the store keeps the highest (the Thomas write rule):
//!
//! | Event | Holder | Token | Version |
//! |---|---|---|---|
//! | A claims a new key | A | 1 | 0 |
//! | A writes it | A | 1 | 1 |
//! | A hands it to B | B | 2 | 1 |
//! | B writes it | B | 2 | 2 |
//!
//! If A's write arrives last, (1, 1) loses to (2, 2).

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::bytes::push_varint;
use crate::{Key, Value};

/// One life of a worker, like a ZooKeeper session. Its leases and its journal last only as
/// long. Ids rise from 1, and are never reused.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Display,
)]
#[display("tenure {_0}")]
pub struct Tenure(pub u32);

/// Rises each time a key gets a new holder. Zero until the key is first claimed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FencingToken(pub u64);

/// Rises each time a holder journals a change to a key. It may be a [time](crate::time).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u64);

/// Orders all the states that one key's record has ever had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub FencingToken, pub Version);

/// Numbers consistent snapshots from 1. Each workflow is either before a snapshot or after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotEpoch(pub u64);

/// What a key held at a snapshot, kept by the first write after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BeforeImage {
    /// Which snapshot.
    pub snapshot: SnapshotEpoch,
    /// `None` if the key had no value then.
    pub value: Option<Value>,
}

/// The parts of a [`Record`] that few have. Without them, it takes one word.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extras(Option<Box<Rare>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Rare {
    sharers: Box<[Tenure]>,
    before_image: Option<BeforeImage>,
}

impl Extras {
    fn change(&mut self, change: impl FnOnce(&mut Rare)) {
        let mut rare = self.0.take().map_or_else(Rare::default, |rare| *rare);
        change(&mut rare);
        self.0 = (rare != Rare::default()).then(|| Box::new(rare));
    }
}

/// A key's value and its lease. The default is a key that nobody has touched.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// `None` if the key was never written, or was deleted.
    pub value: Option<Value>,
    /// The only tenure that may change the key.
    pub holder: Option<Tenure>,
    /// Rises with each new holder, by one in a handoff and perhaps by more in a claim.
    pub token: FencingToken,
    /// Counts the holders' changes.
    pub version: Version,
    /// Its [sharers](Self::sharers) and its [before-image](Self::before_image).
    pub extras: Extras,
}

impl Record {
    /// Tenures that may be reading `value` from their own caches. Nobody
    /// writes the key until each has let go or has been retired.
    #[inline]
    pub fn sharers(&self) -> &[Tenure] {
        self.extras.0.as_ref().map_or(&[], |rare| &rare.sharers)
    }

    /// Whether it has no holder, and is small enough to ride with a claim of other keys.
    #[inline]
    pub fn is_small_release(&self) -> bool {
        const VALUE_BYTES_MAX: usize = 256;
        self.holder.is_none() && self.extras.0.is_none() && self.value_bytes() <= VALUE_BYTES_MAX
    }

    /// Replaces the [sharers](Self::sharers).
    pub fn set_sharers(&mut self, sharers: Box<[Tenure]>) {
        self.extras.change(|rare| rare.sharers = sharers);
    }

    /// What the key held at a snapshot that it has been written since.
    #[inline]
    pub fn before_image(&self) -> Option<&BeforeImage> {
        self.extras.0.as_ref()?.before_image.as_ref()
    }

    /// Replaces the [before-image](Self::before_image).
    pub fn set_before_image(&mut self, before_image: Option<BeforeImage>) {
        self.extras.change(|rare| rare.before_image = before_image);
    }

    /// What the key held at `snapshot`. That must still be open, and this state no
    /// older than the last write before it.
    pub fn value_at(&self, snapshot: SnapshotEpoch) -> Option<&Value> {
        self.before_image()
            .filter(|it| it.snapshot == snapshot)
            .map_or(&self.value, |it| &it.value)
            .as_ref()
    }

    /// Whether the key has a value, or had one in its before-image.
    pub fn has_any_value(&self) -> bool {
        self.value.is_some() || self.before_image().is_some_and(|it| it.value.is_some())
    }

    /// The length of its value, and of its before-image.
    #[inline]
    pub fn value_bytes(&self) -> usize {
        let before_image = self.before_image().and_then(|it| it.value.as_ref());
        let bytes = |value: Option<&Value>| value.map_or(0, |value| value.len());
        bytes(self.value.as_ref()) + bytes(before_image)
    }

    /// Where this state stands among all that the key has had.
    #[inline]
    pub fn stamp(&self) -> Stamp {
        Stamp(self.token, self.version)
    }

    /// Moves the lease to `holder`, or to nobody, under the next token.
    pub fn pass_to(&mut self, holder: Option<Tenure>) {
        self.holder = holder;
        self.token.0 = self.token.0.saturating_add(1);
    }

    /// Lets go of the lease under the same token, so this state loses to any later holder's.
    pub fn release_early(&mut self) {
        self.holder = None;
        self.version.0 = self.version.0.saturating_add(1);
    }

    /// Whether the record says nothing that its absence would not.
    pub fn is_vacant(&self) -> bool {
        self.value.is_none() && self.holder.is_none() && self.extras.0.is_none()
    }
}

/// A record as some change left it. Journals are made of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AfterImage {
    /// Which key.
    pub key: Key,
    /// Its whole state, so that after-images can be applied in any order.
    pub record: Record,
}

impl AfterImage {
    /// Adds to `bytes` what the after-image of these would be in postcard. It is written by hand,
    /// since a commit does this a dozen times.
    pub fn encode(key: &Key, record: &Record, bytes: &mut Vec<u8>) {
        let Record { value, holder, token, version, extras } = record;
        key.encoded.encode(bytes);
        bytes.push(value.is_some().into());
        if let Some(value) = value {
            value.0.encode(bytes);
        }
        bytes.push(holder.is_some().into());
        if let Some(holder) = holder {
            push_varint(holder.0.into(), bytes);
        }
        push_varint(token.0, bytes);
        push_varint(version.0, bytes);
        match extras.0 {
            None => bytes.push(0),
            Some(_) => _ = postcard::to_io(extras, bytes).expect("they are plain data"),
        }
    }

    /// The inverse of that. Panics on any other bytes, so they must not come from outside.
    pub fn decode(bytes: &[u8]) -> Self {
        postcard::from_bytes(bytes).expect("this process encoded it")
    }
}
