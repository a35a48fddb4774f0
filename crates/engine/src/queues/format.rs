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
//! | `t/ID` | Only in old backups: a marker, which says that a timer with this id is waiting |
//!
//! `r`, `q`, a list and a chunk may have `/NUMBER` after that, at another [site](super::sites).

use std::collections::BTreeMap;

use leaseflow_protocol::{Key, Space, Tenure, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::index::{Due, Name, Pointer};
use super::sites::Site;
use crate::ids::Priority;

/// Each tenure has this many, so that parts run in parallel, and go on while some are sorted.
pub(crate) const OUTBOXES: u32 = u64::BITS;
/// The timers' queue. No topic can have this name.
pub(super) const TIMERS: &str = "#timers";
/// Every value starts with this. A new format has a new one.
pub(super) const FORMAT: u8 = 1;

/// The names that one request may give out: its time, its random seed, and a count.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Names(Name);

impl Names {
    pub(super) fn of(Priority { unix_ms, seed }: Priority) -> Self {
        Self(u128::from(unix_ms) << 80 | u128::from(seed) << 16)
    }

    /// For an outbox that brings none, as in a backup from before outboxes had names.
    pub(super) fn of_key(name: &str) -> Self {
        Self(xxh3_128(name.as_bytes()))
    }

    /// For the timers of an outbox in a backup. Its key's name may have been used in the cluster
    /// that this one was restored from, but its contents have not.
    pub(super) fn of_contents(value: &[u8]) -> Self {
        Self(xxh3_128(value))
    }

    pub(super) fn next(&mut self) -> Name {
        self.0 = self.0.wrapping_add(1);
        self.0
    }
}

/// One item of an outbox.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Post<'a> {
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
pub(super) type Link = (String, Pointer);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Links {
    /// Each with the number of the sort that made it, by which an index knows a repeat.
    pub pending: Vec<(u64, Link)>,
    pub sorts: u64,
    /// Where there are more, by the slot of their indexes.
    pub parked: BTreeMap<usize, Parked>,
}

/// A key with [`Links`] that wait for a lost index. Those may lead to earlier ones.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Parked {
    pub name: Name,
    /// None of them is from a later sort, and all that are still pending for that slot are.
    pub sort: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "StoredMessage", into = "StoredMessage")]
pub(super) struct Message {
    /// Its first place in its chunk. With the chunk's name, that is its id.
    pub number: u16,
    /// How often an event has been given out.
    pub deliveries: u16,
    /// How many of those are thought to have ended at it. For a timer, the longer tries that it has had.
    pub failures: u32,
    /// It is not given out before this, by its queue's [clock](super::clock).
    pub due_ms: u64,
    /// An event's JSON, or a [`Timer`].
    pub body: Value,
}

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
pub(super) struct Timer {
    pub id: String,
    pub guard: Guard,
    pub at_ms: u64,
    pub workflow: String,
    pub arguments: Value,
}

/// What kept a timer's id from being scheduled again. The first two come only from old backups.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Guard {
    Checksum,
    Marker,
    Placeholder,
}

/// What an index should know of a chunk, unless that is empty.
pub(super) fn pointer_to(name: Name, site: Site, messages: &[Message]) -> Option<Pointer> {
    let due_ms = messages.iter().map(|message| message.due_ms).min()?;
    Some(Pointer { due: Due::At(due_ms), name, height: 0, count: messages.len() as u64, site })
}

pub(super) fn event_id(chunk: Name, number: u16) -> String {
    format!("{chunk:x}-{number}")
}

pub(super) fn parse_event_id(id: &str) -> Option<(Name, u16)> {
    let (chunk, number) = id.split_once('-')?;
    Some((Name::from_str_radix(chunk, 16).ok()?, number.parse().ok()?))
}

pub(super) fn encode(contents: &impl Serialize) -> Value {
    postcard::to_extend(contents, vec![FORMAT]).expect("it is plain data").into()
}

pub(super) fn try_decode<T: DeserializeOwned>(value: &[u8]) -> Option<T> {
    postcard::from_bytes(value.strip_prefix(&[FORMAT])?).ok()
}

pub(super) fn decode<T: DeserializeOwned>(value: &[u8]) -> T {
    try_decode(value).expect("only this module writes a queue's keys, and it checks a backup's")
}

pub(super) fn push(posts: &mut Vec<u8>, post: &Post<'_>) {
    postcard::to_io(post, posts).expect("a post is plain data");
}

/// Takes the first post off `rest`. `None` if it has no whole one.
pub(super) fn next_post<'a>(rest: &mut &'a [u8]) -> Option<Post<'a>> {
    let (post, after) = postcard::take_from_bytes(rest).ok()?;
    *rest = after;
    Some(post)
}

fn key(name: &str) -> Key {
    Key::new(Space::Queue, name)
}

pub(super) fn registry_key() -> Key {
    key("r")
}

pub(super) fn directory_key() -> Key {
    key("q")
}

pub(crate) fn outbox_key(tenure: Tenure, number: u32) -> Key {
    key(&format!("o/{}/{number}", tenure.0))
}

pub(super) fn links_key(tenure: Tenure) -> Key {
    key(&format!("l/{}", tenure.0))
}

pub(super) fn parked_key(tenure: Tenure, name: Name) -> Key {
    key(&format!("w/{}/{name:x}", tenure.0))
}

pub(super) fn chunk_key(queue: &str, name: Name) -> Key {
    key(&format!("c/{queue}/{name:x}"))
}

pub(super) fn index_key(queue: &str) -> Key {
    key(&format!("i/{queue}"))
}

pub(super) fn page_key(queue: &str, name: Name) -> Key {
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

pub(crate) fn is_index(key: &Key) -> bool {
    name_after(key, "i/").is_some()
}

/// The queue and the name in a chunk's key, at any site.
pub(super) fn parse_chunk(name: &str) -> Option<(&str, Name)> {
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
