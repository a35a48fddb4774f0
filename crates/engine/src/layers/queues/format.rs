//! The keys of [`Space::Queue`], and what they hold.
//!
//! | Name | Holds |
//! |---|---|
//! | `r` | The registry: the tenures that have outboxes |
//! | `q` | The names of the first queues to have an index, for the metrics |
//! | `o/TENURE/N` | An outbox: [`Post`]s end to end, of which the first is its [`Names`] |
//! | `l/TENURE` | [`Links`]: those that may not have reached their indexes |
//! | `w/TENURE/NAME` | More of them, which wait for a lost index |
//! | `c/QUEUE/NAME` | A chunk: [`Message`]s |
//! | `i/QUEUE`, `p/QUEUE/NAME` | A queue's index, and a page that it has spilled |
//! | `s/o/TENURE/N` | Only in a standby: one of its primary's outboxes |
//! | `t/ID` | Only in old backups: a marker, which says that a timer with this id is waiting |
//!
//! `r`, `q`, a list and a chunk may have `/NUMBER` after that, at another [site](super::sites).

use std::collections::BTreeMap;

use leaseflow_protocol::workflow::Stop;
use leaseflow_protocol::{Key, Space, Tenure, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::index::{Due, Name, Pointer};
use super::sites::Site;
use crate::health::Outage;
use crate::ids::Priority;
use crate::transaction::Transaction;

/// Each tenure has this many, so that parts run in parallel, and go on while some are sorted.
pub(crate) const OUTBOXES: u32 = u64::BITS;
/// The timers' queue. No topic can have this name.
pub(crate) const TIMERS: &str = "#timers";
/// Every value starts with this. A new format has a new one.
pub(crate) const FORMAT: u8 = 1;

/// The names that one request may give out: its time, its random seed, and a count.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Names(Name);

impl Names {
    pub(crate) fn of(Priority { unix_ms, seed }: Priority) -> Self {
        Self(u128::from(unix_ms) << 80 | u128::from(seed) << 16)
    }

    /// For an outbox that brings none, as in a backup from before outboxes had names.
    pub(crate) fn of_key(name: &str) -> Self {
        Self(xxh3_128(name.as_bytes()))
    }

    /// For the timers of an outbox in a backup. Its key's name may have been used in the cluster
    /// that this one was restored from, but its contents have not.
    pub(crate) fn of_contents(value: &[u8]) -> Self {
        Self(xxh3_128(value))
    }

    /// About when a chunk's first message was posted, or when a page was made.
    pub(crate) fn unix_ms_of(name: Name) -> u64 {
        (name >> 80) as u64
    }

    pub(crate) fn next(&mut self) -> Name {
        self.0 = self.0.wrapping_add(1);
        self.0
    }
}

/// The next name whose key is in a group that answers.
pub(crate) fn sound_name(names: &mut Names, outage: &Outage, key: impl Fn(Name) -> Key) -> Name {
    loop {
        let name = names.next();
        if outage.lost().is_empty() || !outage.covers(&key(name)) {
            return name;
        }
    }
}

/// One item of an outbox.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Post<'a> {
    Message {
        queue: &'a str,
        due_ms: u64,
        body: Value,
    },
    /// For a chunk that a restore has made.
    Link(Link),
    /// For the chunks that the events after it go into.
    Names(Names),
}

/// A pointer, and the queue whose index should have it.
pub(crate) type Link = (String, Pointer);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Links {
    /// Each with the number of the sort that made it, by which an index knows a repeat.
    pub pending: Vec<(u64, Link)>,
    pub sorts: u64,
    /// Where there are more, by the slot of their indexes.
    pub parked: BTreeMap<usize, Parked>,
}

/// A key with [`Links`] that wait for a lost index. Those may lead to earlier ones.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Parked {
    pub name: Name,
    /// None of them is from a later sort, and all that are still pending for that slot are.
    pub sort: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "StoredMessage", into = "StoredMessage")]
pub(crate) struct Message {
    /// Its first place in its chunk. With the chunk's name, that is its id.
    pub number: u16,
    /// How often an event has been given out.
    pub deliveries: u16,
    /// How many of those are thought to have ended at it. For a timer, the longer tries that it has had.
    pub failures: u32,
    /// It is not given out before this, by its queue's clock.
    pub due_ms: u64,
    /// An event's JSON, perhaps after a [`Stamp`], or a [`Timer`].
    pub body: Value,
}

/// Where an event came from. A dead letter has none, nor has an event from before cluster version 26.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// When its request came.
    pub unix_ms: u64,
    /// Its request's.
    pub traceparent: Option<String>,
}

impl Stamp {
    /// No JSON begins with this, and no timer.
    const MARK: u8 = 0;

    pub(crate) fn before(&self, json: &[u8]) -> Value {
        let mut body = Vec::with_capacity(json.len() + 16);
        body.push(Self::MARK);
        postcard::to_io(self, &mut body).expect("it is plain data");
        body.extend_from_slice(json);
        body.into()
    }

    /// Takes any stamp off a message's body.
    pub(crate) fn split(body: Value) -> (Option<Self>, Value) {
        match body.strip_prefix(&[Self::MARK]).map(postcard::take_from_bytes) {
            Some(Ok((stamp, json))) => (Some(stamp), json.into()),
            _ => (None, body),
        }
    }
}

/// A message's chunk, and its number there.
pub(crate) type MessageId = (Name, u16);

/// The counts go above `number` in one varint, so that chunks in backups without them still decode.
type StoredMessage = (u64, u64, Value);

impl From<StoredMessage> for Message {
    fn from((packed, due_ms, body): StoredMessage) -> Self {
        let (number, deliveries) = (packed as u16, (packed >> 16) as u16);
        Self { number, deliveries, failures: (packed >> 32) as u32, due_ms, body }
    }
}

impl From<Message> for StoredMessage {
    fn from(Message { number, deliveries, failures, due_ms, body }: Message) -> Self {
        (u64::from(failures) << 32 | u64::from(deliveries) << 16 | u64::from(number), due_ms, body)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Timer {
    pub id: String,
    pub guard: Guard,
    pub at_ms: u64,
    pub workflow: String,
    pub arguments: Value,
}

/// What kept a timer's id from being scheduled again. The first two come only from old backups.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Guard {
    Checksum,
    Marker,
    Placeholder,
}

/// What an index should know of a chunk, unless that is empty.
pub(crate) fn pointer_to(name: Name, site: Site, messages: &[Message]) -> Option<Pointer> {
    let due_ms = messages.iter().map(|message| message.due_ms).min()?;
    Some(Pointer { due: Due::At(due_ms), name, height: 0, count: messages.len() as u64, site })
}

pub(crate) fn event_id(chunk: Name, number: u16) -> String {
    format!("{chunk:x}-{number}")
}

pub(crate) fn parse_event_id(id: &str) -> Option<MessageId> {
    let (chunk, number) = id.split_once('-')?;
    Some((Name::from_str_radix(chunk, 16).ok()?, number.parse().ok()?))
}

pub(crate) fn encode(contents: &impl Serialize) -> Value {
    postcard::to_extend(contents, vec![FORMAT]).expect("it is plain data").into()
}

pub(crate) fn try_decode<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    postcard::from_bytes(value.strip_prefix(&[FORMAT])?).ok()
}

pub(crate) fn decode<T: DeserializeOwned>(value: &[u8]) -> T {
    try_decode(value).expect("only this module writes a queue's keys, and it checks a backup's")
}

pub(crate) fn read<T: DeserializeOwned>(
    keys: &mut Transaction<'_>,
    key: &Key,
) -> Result<Option<T>, Stop> {
    Ok(keys.read(Space::Queue, key.name())?.map(|value| decode(&value)))
}

pub(crate) fn write(keys: &mut Transaction<'_>, key: &Key, contents: Option<&impl Serialize>) {
    keys.write(Space::Queue, key.name(), contents.map(encode));
}

pub(crate) fn delete(keys: &mut Transaction<'_>, key: &Key) {
    keys.write(Space::Queue, key.name(), None);
}

pub(crate) fn push(posts: &mut Vec<u8>, post: &Post<'_>) {
    postcard::to_io(post, posts).expect("a post is plain data");
}

/// Takes the first post off `rest`. `None` if it has no whole one.
pub(crate) fn next_post<'a>(rest: &mut &'a [u8]) -> Option<Post<'a>> {
    let (post, after) = postcard::take_from_bytes(rest).ok()?;
    *rest = after;
    Some(post)
}

fn key(name: &str) -> Key {
    Key::new(Space::Queue, name)
}

pub(crate) fn registry_key() -> Key {
    key("r")
}

pub(crate) fn directory_key() -> Key {
    key("q")
}

pub(crate) fn outbox_key(tenure: Tenure, number: u32) -> Key {
    key(&format!("o/{}/{number}", tenure.0))
}

pub(crate) fn links_key(tenure: Tenure) -> Key {
    key(&format!("l/{}", tenure.0))
}

pub(crate) fn parked_key(tenure: Tenure, name: Name) -> Key {
    key(&format!("w/{}/{name:x}", tenure.0))
}

pub(crate) fn chunk_key(queue: &str, name: Name) -> Key {
    key(&format!("c/{queue}/{name:x}"))
}

pub(crate) fn index_key(queue: &str) -> Key {
    key(&format!("i/{queue}"))
}

pub(crate) fn page_key(queue: &str, name: Name) -> Key {
    key(&format!("p/{queue}/{name:x}"))
}

fn name_after<'a>(key: &'a Key, prefix: &str) -> Option<&'a str> {
    (key.space() == Space::Queue).then(|| key.name().strip_prefix(prefix))?
}

/// Which of `tenure`'s outboxes this is, if any.
pub(crate) fn outbox_of(key: &Key, tenure: Tenure) -> Option<u32> {
    let (owner, number) = name_after(key, "o/")?.split_once('/')?;
    number.parse().ok().filter(|_| owner.parse() == Ok(tenure.0))
}

/// Whose outbox or list this is.
pub(crate) fn owner_of(key: &Key) -> Option<Tenure> {
    key.name().split('/').nth(1)?.parse().ok().map(Tenure)
}

/// The queue whose index this is.
pub(crate) fn queue_of_index(key: &Key) -> Option<&str> {
    name_after(key, "i/")
}

pub(crate) fn is_index(key: &Key) -> bool {
    queue_of_index(key).is_some()
}

/// The queue and the name in a chunk's key, at any site.
pub(crate) fn parse_chunk(name: &str) -> Option<(&str, Name)> {
    let (queue, name) = name.strip_prefix("c/")?.split_once('/')?;
    let name = name.split_once('/').map_or(name, |(name, _)| name);
    Some((queue, Name::from_str_radix(name, 16).ok()?))
}

/// Whether this key of [`Space::Queue`] holds messages that are not in a chunk yet.
pub fn is_outbox(name: &str) -> bool {
    name.starts_with("o/")
}

/// Whether a backup needs this key of [`Space::Queue`]. A restore makes the rest anew.
pub fn is_backed_up(name: &str) -> bool {
    ["o/", "c/", "t/"].iter().any(|prefix| name.starts_with(prefix))
}
