//! Transactions as the archive keeps them: what they stored, and what that meant to a user.
//!
//! A restore replays the [`Write`]s. The change feed gives the [`Change`]s, in which escrows, pages,
//! ids and queues never show. Most writes are their own change, and are kept only once.

use std::str::FromStr;

use derive_more::Display;
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::access::{Bearer, TokenHash};
use crate::expiry::is_tombstone;
use crate::membership::DeploymentId;
use crate::{Key, SnapshotEpoch, Space, Value, Version};

/// One change to a user's key, or a *note* about its transaction.
///
/// A note is a put to a key of another space. An earlier release can read it, and restores nothing by it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The key, or the collection.
    pub key: Key,
    /// What was done to it.
    pub edit: Edit,
}

impl Change {
    /// About what it takes when it is encoded, and no less.
    pub fn size_bytes(&self) -> usize {
        32 + self.key.encoded().len() + self.edit.size_bytes()
    }

    /// Whether it changes nothing.
    pub fn is_note(&self) -> bool {
        self.key.space() != Space::User
    }

    fn note(encoded_key: &[u8], contents: Value) -> Self {
        let key = Key::from_encoded(encoded_key).expect("a note's key is well formed");
        Self { key, edit: Edit::Set(Some(contents)) }
    }
}

/// Stands for a transaction's caller: the start of its token's hash. The archive's tokens name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display)]
#[display("{:016x}", u64::from_be_bytes(self.0))]
pub struct CallerMark([u8; 8]);

impl CallerMark {
    /// Whoever showed a node's certificate.
    pub const CERTIFICATE: Self = Self([0; 8]);
    const NOTE: &[u8] = b"ic";

    /// That of the token with this hash.
    pub fn of_token(hash: &TokenHash) -> Self {
        Self(*hash.first_chunk().expect("a hash is longer"))
    }

    /// The note that says that `bearer` is the caller.
    pub fn note(bearer: &Bearer) -> Change {
        let mark =
            if bearer.is_certificate() { Self::CERTIFICATE } else { Self::of_token(&bearer.hash) };
        Change::note(Self::NOTE, mark.0[..].into())
    }
}

/// What is noted of a workflow that aborted under an id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abort {
    /// Its name and its code.
    pub workflow: (Value, DeploymentId),
    /// Why.
    pub code: String,
    /// The users' keys that it had used.
    pub keys: Vec<Key>,
}

impl Abort {
    /// The encoded key of its note.
    pub const NOTE: &[u8] = b"ia";

    /// As it is stored.
    pub fn note(&self) -> Change {
        Change::note(Self::NOTE, postcard::to_stdvec(self).expect("it is plain data").into())
    }
}

/// What a [`Change`] does. It is stored, so a new kind goes at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    /// A put, or with `None` a delete. The value is as it is stored: JSON, perhaps with a deadline.
    Set(Option<Value>),
    /// A counter's change.
    Add(i128),
    /// A put in a collection, or with no value a delete.
    SetEntry {
        /// As JSON.
        sort_key: Value,
        /// As JSON.
        value: Option<Value>,
    },
}

impl Edit {
    /// That of its sort key and its value.
    pub fn size_bytes(&self) -> usize {
        let (name_bytes, value) = match self {
            Self::Set(value) => (0, value.as_ref()),
            Self::Add(_) => (0, None),
            Self::SetEntry { sort_key, value } => (sort_key.len(), value.as_ref()),
        };
        name_bytes + value.map_or(0, |value| value.len())
    }
}

/// What a [`Write`] is to a user.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Meaning {
    /// Nothing, or what [`Transaction::explained`] says.
    Hidden,
    /// An [`Edit::Set`].
    Set,
    /// The outcome of the transaction's own id.
    Outcome,
    /// A put to a split value, which [`Totals`](crate::totals::Totals) turns into a `Set`.
    Portion,
}

/// What a transaction left in one key, of any space.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// Which.
    pub key: Key,
    /// As it is stored.
    pub value: Option<Value>,
    /// For the feed.
    pub meaning: Meaning,
}

/// One transaction that wrote anything. That includes a run which aborted under an id.
///
/// The archive's index reads its bytes by hand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// Its [time](crate::time). Those of one tenure that share a time keep their order.
    pub time: Version,
    /// The latest snapshot that it is after.
    pub snapshot: SnapshotEpoch,
    /// Its name and its code, if it is a workflow that committed.
    pub workflow: Option<(Value, DeploymentId)>,
    /// One for each key.
    pub writes: Vec<Write>,
    /// The changes that are not just one of the writes, in order. They come before those that are.
    /// Any notes follow.
    pub explained: Vec<Change>,
}

impl Transaction {
    /// The id that it ran under.
    pub fn id(&self) -> Option<&str> {
        Some(self.writes.iter().find(|write| write.meaning == Meaning::Outcome)?.key.name())
    }

    fn noted(&self, encoded_key: &[u8]) -> Option<&Value> {
        let mut notes = self.explained.iter().rev().take_while(|change| change.is_note());
        let Edit::Set(contents) = &notes.find(|note| note.key.encoded() == encoded_key)?.edit
        else {
            return None;
        };
        contents.as_ref()
    }

    /// Who asked for it, if the cluster is secured and that was no timer.
    pub fn caller(&self) -> Option<CallerMark> {
        Some(CallerMark(*self.noted(CallerMark::NOTE)?.first_chunk()?))
    }

    /// What is noted of it, if it aborted.
    pub fn abort(&self) -> Option<Abort> {
        postcard::from_bytes(self.noted(Abort::NOTE)?).ok()
    }

    /// Applied in order to the state before it, these give the state after it. It must have been
    /// [resolved](crate::totals::Totals::resolve).
    pub fn changes(&self) -> impl Iterator<Item = (&Key, Edit)> {
        let sets = self.writes.iter().filter(|write| write.meaning == Meaning::Set);
        let explained = self.explained.iter().filter(|change| !change.is_note());
        let explained = explained.map(|change| (&change.key, change.edit.clone()));
        let sets = sets.map(|write| (&write.key, Edit::Set(write.value.clone())));
        explained.chain(sets).map(|(key, edit)| match edit {
            Edit::Set(Some(stored)) if is_tombstone(&stored) => (key, Edit::Set(None)),
            other => (key, other),
        })
    }
}

/// Has the cursor from which the feed continues an export.
pub const CURSOR_HEADER: &str = "leaseflow-cursor";

/// What `GET /v1/changes` takes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FeedQuery {
    /// A cursor. With none, the feed begins at the earliest that is kept.
    pub after: Option<String>,
    /// With no cursor, the earliest `at` of a line.
    pub since_unix_ms: Option<u64>,
    /// The latest.
    pub until_unix_ms: Option<u64>,
    /// Only the changes to keys that begin with this.
    pub prefix: String,
    /// Only those to this share of the keys.
    pub share: Option<Share>,
    /// Whether to go on for ever.
    #[serde(deserialize_with = "switch")]
    pub follow: bool,
}

fn switch<'de, D: Deserializer<'de>>(deserializer: D) -> Result<bool, D::Error> {
    match &*String::deserialize(deserializer)? {
        "true" | "1" | "" => Ok(true),
        "false" | "0" => Ok(false),
        _ => Err(de::Error::custom("it is true or false")),
    }
}

/// One of several parts of the keys, by their hashes. In text, such as `2/8`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Display)]
#[display("{number}/{count}")]
#[serde(try_from = "String", into = "String")]
pub struct Share {
    number: u64,
    count: u64,
}

impl Share {
    /// Whether `key` is in it. That never changes.
    pub fn has(self, key: &Key) -> bool {
        self.has_number(key.stable_hash())
    }

    /// Whether `number` falls to it, when numbers are dealt out in turn.
    pub fn has_number(self, number: u64) -> bool {
        number % self.count + 1 == self.number
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(number, count): (&str, &str)| {
            Some(Self { number: number.parse().ok()?, count: count.parse().ok()? })
        };
        let share =
            text.split_once('/').and_then(parse).filter(|it| (1..=it.count).contains(&it.number));
        share.ok_or("a share is from 1/N to N/N, such as 2/8")
    }
}

impl TryFrom<String> for Share {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Share> for String {
    fn from(share: Share) -> Self {
        share.to_string()
    }
}
