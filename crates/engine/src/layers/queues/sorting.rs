//! Sorting the posts of outboxes into chunks.
//!
//! An event's id is its chunk's name and its place there. A backup may hold the event while it
//! is still in an outbox, and its restore must give the id that consumers of the first cluster saw.
//! So an event's chunk and place depend only on what is *before* it in its own outbox: the
//! outbox begins with the names to use, and chunks are filled and named in the order of posts.
//! Timers have ids of their own, so those of all outboxes are pooled, and sorted by time.

use std::collections::BTreeMap;

use leaseflow_protocol::Value;
use leaseflow_protocol::request::import_batches;
use leaseflow_protocol::restore::{Batch, Kind};

use super::format::{
    FORMAT, Guard, Link, Message, Names, Post, Stamp, TIMERS, Timer, chunk_key, encode, event_id,
    next_post, parse_chunk, push, try_decode,
};
use super::index::Name;

/// A chunk is written again whenever some of it is leased or removed, so it must be small.
const CHUNK_MESSAGES_MAX: usize = 256;
const CHUNK_BYTES_MAX: usize = 32 << 10;
/// Timers this close together are as good as due at once.
const TOGETHER_MS: u64 = 50;
/// Timers that are far apart share a chunk only up to this many.
pub(super) const CHUNK_SCATTERED_MAX: usize = 16;
/// What one pass takes from an outbox. A step starts no pass once it has this much.
const CHUNKS_MAX: usize = 256;
const MESSAGES_MAX: usize = 8192;
const BYTES_MAX: usize = 1 << 20;
/// Restoring one may write an outcome again, with its before-image, and all go in one journal entry.
const BATCH_MARKERS_MAX: usize = 128;

pub(super) struct Chunk<'a> {
    pub queue: &'a str,
    pub name: Name,
    pub messages: Vec<Message>,
}

impl Chunk<'_> {
    fn push(&mut self, due_ms: u64, body: Value) {
        let number = self.messages.len() as u16;
        self.messages.push(Message { number, deliveries: 0, failures: 0, due_ms, body });
    }
}

/// Messages on their way into chunks.
#[derive(Default)]
pub(super) struct Sorting<'a> {
    chunks: Vec<Chunk<'a>>,
    timers: Vec<(u64, Value)>,
    /// For chunks that a restore has made.
    pub links: Vec<Link>,
    events: usize,
    bytes: usize,
}

/// The posts of an outbox that are not sorted yet.
pub(super) struct Outbox<'a> {
    names: Names,
    rest: &'a [u8],
}

impl<'a> Outbox<'a> {
    pub(super) fn of(name: &str, value: &'a [u8]) -> Option<Self> {
        let posts = value.strip_prefix(&[FORMAT])?;
        let mut rest = posts;
        Some(match next_post(&mut rest) {
            Some(Post::Names(names)) => Self { names, rest },
            _ => Self { names: Names::of_key(name), rest: posts },
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.rest.is_empty()
    }

    pub(super) fn encode(self) -> Value {
        let mut value = vec![FORMAT];
        if !self.is_empty() {
            push(&mut value, &Post::Names(self.names));
            value.extend(self.rest);
        }
        value.into()
    }
}

impl<'a> Sorting<'a> {
    /// How many events it has, and how many timers.
    pub(super) fn counts(&self) -> (usize, usize) {
        (self.events, self.timers.len())
    }

    /// How many chunks it has to link, and how many messages.
    fn size(&self) -> (usize, usize) {
        (self.chunks.len() + self.links.len(), self.events + self.timers.len())
    }

    fn is_full_since(&self, (chunks, messages): (usize, usize)) -> bool {
        self.size().0 - chunks >= CHUNKS_MAX || self.size().1 - messages >= MESSAGES_MAX
    }

    pub(super) fn is_full(&self) -> bool {
        self.is_full_since((0, 0)) || self.bytes >= BYTES_MAX
    }

    /// Makes one pass, whose length depends on the outbox alone. `None` if that is damaged.
    pub(super) fn take_from(&mut self, outbox: &mut Outbox<'a>) -> Option<()> {
        // For each topic, the place of its latest chunk and the bytes in that.
        let (mut open, start) = (BTreeMap::<&str, (usize, usize)>::new(), self.size());
        while !outbox.is_empty() && !self.is_full_since(start) {
            match next_post(&mut outbox.rest)? {
                Post::Message { queue: TIMERS, due_ms, body } => {
                    self.bytes += body.len();
                    self.timers.push((due_ms, body));
                }
                Post::Message { queue, due_ms, body } => {
                    let (place, bytes) = open.entry(queue).or_insert((0, CHUNK_BYTES_MAX));
                    if *bytes >= CHUNK_BYTES_MAX
                        || self.chunks[*place].messages.len() >= CHUNK_MESSAGES_MAX
                    {
                        (*place, *bytes) = (self.chunks.len(), 0);
                        let name = outbox.names.next();
                        self.chunks.push(Chunk { queue, name, messages: Vec::new() });
                    }
                    *bytes += body.len();
                    (self.events, self.bytes) = (self.events + 1, self.bytes + body.len());
                    self.chunks[*place].push(due_ms, body);
                }
                Post::Link(link) => self.links.push(link),
                Post::Names(_) => return None,
            }
        }
        Some(())
    }

    /// Makes as many passes as the outbox takes. `None` if it is damaged.
    pub(super) fn take_all(&mut self, name: &str, value: &'a [u8]) -> Option<()> {
        let mut outbox = Outbox::of(name, value)?;
        while !outbox.is_empty() {
            self.take_from(&mut outbox)?;
        }
        Some(())
    }

    /// `names` are for the timers' chunks.
    pub(super) fn into_chunks(mut self, names: &mut Names) -> Vec<Chunk<'a>> {
        self.timers.sort_by_key(|(due_ms, _)| *due_ms);
        let mut timers = self.timers.into_iter().peekable();
        while let Some(&(first_ms, _)) = timers.peek() {
            let mut chunk = Chunk { queue: TIMERS, name: names.next(), messages: Vec::new() };
            let mut bytes = 0;
            while let Some((due_ms, body)) = timers.next_if(|(due_ms, _)| {
                let is_close = due_ms - first_ms <= TOGETHER_MS;
                let count_max = if is_close { CHUNK_MESSAGES_MAX } else { CHUNK_SCATTERED_MAX };
                chunk.messages.len() < count_max && bytes < CHUNK_BYTES_MAX
            }) {
                bytes += body.len();
                chunk.push(due_ms, body);
            }
            self.chunks.push(chunk);
        }
        self.chunks
    }
}

/// A message that is waiting, as a snapshot has it.
pub struct Waiting<'a> {
    /// Its topic, or something that is no topic's name if it is a timer.
    pub queue: &'a str,
    /// If it is an event, the id that it is delivered with.
    pub id: String,
    /// It is not given out before this.
    pub due_ms: u64,
    /// If it is an event, its JSON.
    pub body: Value,
}

/// The messages in a key of the queues' space, unless it is damaged.
pub fn messages_in<'a>(name: &'a str, value: &'a [u8]) -> Option<Vec<Waiting<'a>>> {
    let mut sorting = Sorting::default();
    if name.starts_with("c/") {
        let (queue, name) = parse_chunk(name)?;
        sorting.chunks.push(Chunk { queue, name, messages: try_decode(value)? });
    } else if name.starts_with("o/") {
        sorting.take_all(name, value)?;
    }
    let waiting = |Chunk { queue, name, messages }| {
        messages.into_iter().map(move |Message { number, due_ms, body, .. }| Waiting {
            queue,
            id: event_id(name, number),
            due_ms,
            body: Stamp::split(body).1,
        })
    };
    Some(sorting.into_chunks(&mut Names::default()).into_iter().flat_map(waiting).collect())
}

/// The batches that restore some of a backup's queue keys. `None` if an outbox is damaged.
///
/// An outbox becomes the chunks that it would have, so its events keep their ids. Its links are
/// to chunks that the backup has too, and it may have any number of them, so they are left out.
pub fn batches_of_queues(pairs: Vec<(String, Value)>) -> Option<Vec<Batch>> {
    let (mut markers, mut chunks) = (Vec::new(), Vec::new());
    for (name, value) in pairs {
        if name.starts_with("o/") {
            let mut sorting = Sorting::default();
            sorting.take_all(&name, &value)?;
            let sorted = sorting.into_chunks(&mut Names::of_contents(&value));
            chunks.extend(sorted.into_iter().map(|Chunk { queue, name, messages }| {
                (chunk_key(queue, name).name().to_owned(), encode(&messages))
            }));
        } else if name.starts_with("t/") {
            markers.push((name, value));
        } else {
            chunks.push((name, value));
        }
    }
    markers.extend(chunks.iter().flat_map(|(name, value)| missing_markers(name, value)));
    let markers = markers.chunks(BATCH_MARKERS_MAX).map(|pairs| (Kind::Markers, pairs.to_vec()));
    let chunks = import_batches(chunks).map(|pairs| (Kind::Chunks, pairs));
    Some(markers.chain(chunks).map(|(kind, pairs)| Batch { kind, pairs }).collect())
}

/// In a backup from before placeholders, a timer whose id was made up has no marker.
fn missing_markers(name: &str, value: &[u8]) -> Vec<(String, Value)> {
    let messages = messages_in(name, value).into_iter().flatten();
    let timers = messages.filter(|it| it.queue == TIMERS).filter_map(|it| try_decode(&it.body));
    let timers = timers.filter(|timer: &Timer| timer.guard == Guard::Checksum);
    timers.map(|timer| (format!("t/{}", timer.id), encode(&timer.at_ms))).collect()
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::limits::IMPORT_BYTES_MAX;

    use super::super::index::{Due, Pointer};
    use super::super::sites::Site;
    use super::*;

    fn posts(numbers: std::ops::Range<usize>) -> Vec<u8> {
        let mut posts = Vec::new();
        for number in numbers {
            // So many topics that the outbox takes several passes.
            let topic = (if number % 3 == 0 { number } else { 1 }).to_string();
            let body = number.to_string().into();
            push(&mut posts, &Post::Message { queue: &topic, due_ms: 0, body });
        }
        posts
    }

    fn ids(outbox: &[u8]) -> BTreeMap<Vec<u8>, String> {
        let messages = messages_in("o/1/0", outbox).unwrap();
        messages.into_iter().map(|it| (it.body.to_vec(), it.id)).collect()
    }

    #[test]
    fn an_event_has_one_id_whenever_its_outbox_is_backed_up() {
        let early = Outbox { names: Names::default(), rest: &posts(0..2000) }.encode();
        let late = [&early[..], &posts(2000..3000)].concat();
        let mut sorted_once = Outbox::of("o/1/0", &late).unwrap();
        Sorting::default().take_from(&mut sorted_once).unwrap();
        let (all, rest) = (ids(&late), ids(&sorted_once.encode()));
        assert!((1..3000).contains(&rest.len()));
        assert!(ids(&early).iter().chain(&rest).all(|(body, id)| all[body] == *id));
        assert_eq!(all.values().collect::<std::collections::BTreeSet<_>>().len(), 3000);
    }

    #[test]
    fn an_outbox_with_any_number_of_links_is_restored_within_the_limits_and_keeps_its_ids() {
        let (mut rest, pointer) = (
            Vec::new(),
            Pointer { due: Due::At(0), name: !0, height: 0, count: 1, site: Site::HOME },
        );
        (0..60_100).for_each(|_| push(&mut rest, &Post::Link(("topic".into(), pointer))));
        rest.extend(posts(0..6000));
        let outbox = Outbox { names: Names::default(), rest: &rest }.encode();
        assert!(outbox.len() > IMPORT_BYTES_MAX);
        let mut restored = BTreeMap::new();
        for batch in batches_of_queues(vec![("o/1/0".into(), outbox.clone())]).unwrap() {
            crate::check_restorable(&batch).unwrap();
            let messages = batch.pairs.iter().flat_map(|(name, it)| messages_in(name, it).unwrap());
            restored.extend(messages.map(|it| (it.body.to_vec(), it.id)));
        }
        assert!(restored == ids(&outbox));
    }
}
