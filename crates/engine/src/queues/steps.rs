//! The transactions that move messages. Any worker may ask for any of them, at any time.
//!
//! Those on an index carry only pointers. That key is hot, so they go to its home. Those on
//! chunks run where they are asked for, so a message goes straight from producer to consumer.

use std::mem;

use leaseflow_protocol::membership::View;
use leaseflow_protocol::workflow::Stop;
use leaseflow_protocol::{Key, Space, Tenure, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::chunks::{open, remove, renew};
use super::format::{
    FORMAT, Link, Links, Message, Names, OUTBOXES, TIMERS, chunk_key, decode, directory_key,
    encode, index_key, links_key, outbox_key, page_key, pointer_to, registry_key, try_decode,
};
use super::index::{Due, Index, Name, Pointer};
use super::sorting::{CHUNK_SCATTERED_MAX, Chunk, Outbox, Sorting};
use crate::execute::Transaction;
use crate::ids::{Priority, Set};

/// What one step opens.
pub(super) const STEP_CHUNKS_MAX: usize = 64;
const STEP_PAGES_MAX: usize = 8;
/// With this many chunks not yet linked, sorting waits, and so in the end do workflows.
const LINKS_MAX: usize = 2048;
/// Each is a series in Prometheus.
const DIRECTORY_QUEUES_MAX: usize = 256;
/// Whoever takes a pointer has this long to open its chunk and link it again.
const TAKEN_MS: u64 = 2000;

/// Messages, by chunk and number, in order.
pub(super) type Places = Vec<(Name, Vec<u16>)>;

/// Each `now_ms` is by its queue's [clock](super::clock).
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Step {
    /// Moves messages from the outboxes in a bit set to new chunks. → [`Sorted`]
    Sort {
        tenure: Tenure,
        outboxes: u64,
        /// Chunks that are now known to be in their indexes.
        linked: Vec<Name>,
        /// The tenure is retired, so once it has nothing left, its keys go.
        is_retired: bool,
    },
    /// Tells an index of a tenure's new chunks, each with the number of its sort. → `()`
    Link { queue: String, tenure: Tenure, chunks: Vec<(u64, Pointer)> },
    /// Tells it what has since been seen of some chunks. → `()`
    Relink { queue: String, pointers: Vec<Pointer>, emptied: Vec<Name> },
    /// Picks chunks that should have about `max` messages due, and hides them for a while.
    /// → [`Taken`]
    Take { queue: String, max: usize, now_ms: u64 },
    /// Leases up to `max` messages that are due. → [`Opened`]
    Open { queue: String, chunks: Vec<Name>, max: usize, now_ms: u64, lease_ms: u64 },
    /// Gives a new lease to those whose lease still ends at `from_ms`. → [`Opened`]
    Renew { queue: String, messages: Places, from_ms: u64, now_ms: u64, lease_ms: u64 },
    /// Removes messages. → [`Removed`]
    Remove {
        queue: String,
        messages: Places,
        /// If they are timers, their ids.
        timer_keys: Vec<Key>,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct Sorted {
    /// All that may not be in their indexes, old and new.
    pub links: Vec<(u64, Link)>,
    /// The outboxes that still have something.
    pub left: u64,
    pub events: usize,
    pub timers: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Taken {
    pub pointers: Vec<Pointer>,
    /// When to look again, unless the queue is empty.
    pub next: Option<Due>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Opened {
    pub messages: Vec<(Name, Message)>,
    /// For each chunk, what is left of it.
    pub pointers: Vec<Option<Pointer>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Removed {
    pub count: usize,
    pub emptied: Vec<Name>,
}

impl Step {
    #[cfg(test)]
    pub(crate) fn encode(&self) -> Value {
        encode(self)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        try_decode(bytes)
    }

    /// Those that are known before it runs.
    pub(crate) fn keys(&self) -> Vec<Key> {
        match self {
            Self::Sort { tenure, outboxes, .. } => {
                let outboxes = numbers(*outboxes).map(|number| outbox_key(*tenure, number));
                outboxes.chain([links_key(*tenure)]).collect()
            }
            Self::Link { queue, .. } | Self::Relink { queue, .. } | Self::Take { queue, .. } => {
                vec![index_key(queue)]
            }
            Self::Open { queue, chunks, .. } => {
                chunks.iter().map(|name| chunk_key(queue, *name)).collect()
            }
            Self::Renew { queue, messages, .. } => {
                messages.iter().map(|(name, _)| chunk_key(queue, *name)).collect()
            }
            Self::Remove { queue, messages, timer_keys } => {
                let chunks = messages.iter().map(|(name, _)| chunk_key(queue, *name));
                chunks.chain(timer_keys.iter().cloned()).collect()
            }
        }
    }

    /// Gives its reply. One request must not commit twice, since it names new keys after itself.
    pub(crate) fn run(
        self,
        keys: &mut Transaction<'_>,
        priority: Priority,
        view: &View,
    ) -> Result<Value, Stop> {
        // An id that is dated so is kept for a whole window.
        let store_ms = view.id_date_ms;
        let names = &mut Names::of(priority);
        // A timer counts as first sent when its lease ends, which no slow clock may make too old.
        let lease_end_ms = |queue: &str, now_ms: u64, lease_ms| {
            lease_ms + if queue == TIMERS { now_ms.max(store_ms) } else { now_ms }
        };
        Ok(match self {
            Self::Sort { tenure, outboxes, linked, is_retired } => {
                let sorted = sort(keys, names, tenure, outboxes, &linked)?;
                if is_retired && sorted.left == 0 && sorted.links.is_empty() {
                    assert_eq!(outboxes, u64::MAX, "outboxes go only once all are seen empty");
                    unregister(keys, tenure)?;
                }
                encode(&sorted)
            }
            Self::Link { queue, tenure, chunks } => {
                encode(&change_index(keys, names, &queue, |_, index| {
                    index.add(tenure, &chunks);
                    index.forget_retired_makers(view, priority.unix_ms);
                    index.advance(0);
                    Ok(())
                })?)
            }
            Self::Relink { queue, pointers, emptied } => {
                encode(&change_index(keys, names, &queue, |_, index| {
                    index.update(pointers, &emptied);
                    index.advance(0);
                    Ok(())
                })?)
            }
            Self::Take { queue, max, now_ms } => {
                encode(&change_index(keys, names, &queue, |keys, index| {
                    take(keys, &queue, index, max, now_ms)
                })?)
            }
            Self::Open { queue, chunks, max, now_ms, lease_ms } => {
                let until_ms = lease_end_ms(&queue, now_ms, lease_ms);
                encode(&open(keys, &queue, &chunks, max, (now_ms, until_ms))?)
            }
            Self::Renew { queue, messages, from_ms, now_ms, lease_ms } => {
                let until_ms = lease_end_ms(&queue, now_ms, lease_ms);
                let until_ms = if queue == TIMERS { until_ms.max(from_ms) } else { until_ms };
                encode(&renew(keys, &queue, &messages, (from_ms, until_ms))?)
            }
            Self::Remove { queue, messages, .. } => {
                encode(&remove(keys, &queue, &messages, store_ms)?)
            }
        })
    }
}

pub(super) fn read<T: DeserializeOwned>(
    keys: &mut Transaction<'_>,
    key: &Key,
) -> Result<Option<T>, Stop> {
    Ok(keys.read(Space::Queue, key.name())?.map(|value| decode(&value)))
}

pub(super) fn write(keys: &mut Transaction<'_>, key: &Key, contents: Option<&impl Serialize>) {
    keys.write(Space::Queue, key.name(), contents.map(encode));
}

fn delete(keys: &mut Transaction<'_>, key: &Key) {
    keys.write(Space::Queue, key.name(), None);
}

fn numbers(outboxes: u64) -> impl Iterator<Item = u32> {
    (0..OUTBOXES).filter(move |number| outboxes >> number & 1 == 1)
}

/// Gives the links to them. `names` are for the timers' chunks.
pub(super) fn write_chunks(
    keys: &mut Transaction<'_>,
    sorting: Sorting<'_>,
    names: &mut Names,
) -> Vec<Link> {
    let write_one = |Chunk { queue, name, messages }| {
        write(keys, &chunk_key(queue, name), Some(&messages));
        Some((queue.to_owned(), pointer_to(name, &messages)?))
    };
    sorting.into_chunks(names).into_iter().filter_map(write_one).collect()
}

fn sort(
    keys: &mut Transaction<'_>,
    names: &mut Names,
    tenure: Tenure,
    outboxes: u64,
    linked: &[Name],
) -> Result<Sorted, Stop> {
    let Some(Links { pending: mut links, sorts }) = read(keys, &links_key(tenure))? else {
        return Ok(Sorted { links: Vec::new(), left: 0, events: 0, timers: 0 });
    };
    let linked: Set<_> = linked.iter().collect();
    links.retain(|(_, (_, pointer))| !linked.contains(&pointer.name));
    let mut values = Vec::new();
    for number in numbers(outboxes) {
        let key = outbox_key(tenure, number);
        match keys.read(Space::Queue, key.name())? {
            Some(value) => values.push((number, key, value)),
            // With a value it stays in the cache, where a part can be given it.
            None => keys.write(Space::Queue, key.name(), Some([FORMAT][..].into())),
        }
    }
    let (mut sorting, mut left) = (Sorting::default(), 0);
    for (number, key, value) in &values {
        let mut outbox = Outbox::of(key.name(), value).expect("it is in this format");
        let is_sorted = !outbox.is_empty() && !sorting.is_full() && links.len() < LINKS_MAX;
        if is_sorted {
            sorting.take_from(&mut outbox).expect("an outbox has whole posts");
        }
        left |= u64::from(!outbox.is_empty()) << number;
        if is_sorted {
            keys.write(Space::Queue, key.name(), Some(outbox.encode()));
        }
    }
    let (events, timers) = sorting.counts();
    let (restored, sorts) = (mem::take(&mut sorting.links), sorts + 1);
    let made = restored.into_iter().chain(write_chunks(keys, sorting, names));
    links.extend(made.map(|link| (sorts, link)));
    let links = Links { pending: links, sorts };
    write(keys, &links_key(tenure), Some(&links));
    Ok(Sorted { links: links.pending, left, events, timers })
}

/// The registry keeps a value even so, which says that the cluster has used queues.
fn unregister(keys: &mut Transaction<'_>, tenure: Tenure) -> Result<(), Stop> {
    let mut tenures: Vec<Tenure> = read(keys, &registry_key())?.unwrap_or_default();
    tenures.retain(|other| *other != tenure);
    write(keys, &registry_key(), Some(&tenures));
    delete(keys, &links_key(tenure));
    numbers(u64::MAX).for_each(|number| delete(keys, &outbox_key(tenure, number)));
    Ok(())
}

fn change_index<T>(
    keys: &mut Transaction<'_>,
    names: &mut Names,
    queue: &str,
    change: impl FnOnce(&mut Transaction<'_>, &mut Index) -> Result<T, Stop>,
) -> Result<T, Stop> {
    let key = index_key(queue);
    let stored: Option<Index> = read(keys, &key)?;
    let (is_new, mut index) = (stored.is_none(), stored.unwrap_or_default());
    let before = index.pointers.clone();
    let reply = change(keys, &mut index)?;
    while let name = names.next()
        && let Some(page) = index.spill(name)
    {
        write(keys, &page_key(queue, name), Some(&page));
    }
    if index.pointers != before {
        write(keys, &key, Some(&index));
        if is_new {
            add_to_directory(keys, queue)?;
        }
    }
    Ok(reply)
}

fn add_to_directory(keys: &mut Transaction<'_>, queue: &str) -> Result<(), Stop> {
    let mut queues: Vec<String> = read(keys, &directory_key())?.unwrap_or_default();
    if queues.len() < DIRECTORY_QUEUES_MAX || queue == TIMERS {
        queues.push(queue.to_owned());
        write(keys, &directory_key(), Some(&queues));
    }
    Ok(())
}

fn take(
    keys: &mut Transaction<'_>,
    queue: &str,
    index: &mut Index,
    max: usize,
    now_ms: u64,
) -> Result<Taken, Stop> {
    let (mut pointers, mut count, mut pages_left) = (Vec::<Pointer>::new(), 0, STEP_PAGES_MAX);
    index.advance(now_ms);
    if queue == TIMERS {
        // Scattered timers come from many pages at once. This finds them all with one miss.
        let is_wanted = |it: &&Pointer| it.height > 0 && matches!(it.due, Due::Ready(_));
        for page in index.pointers.iter().filter(is_wanted).take(STEP_PAGES_MAX) {
            keys.read(Space::Queue, page_key(queue, page.name).name()).ok();
        }
    }
    while count < max
        && pointers.len() < STEP_CHUNKS_MAX
        && let Some(&first @ Pointer { due: Due::Ready(_), .. }) = index.pointers.first()
        && (first.height == 0 || pages_left > 0)
    {
        index.pointers.remove(0);
        if let Some(twin) =
            pointers.iter_mut().find(|it| first.height == 0 && it.name == first.name)
        {
            // A chunk that was opened twice in one step would give its messages twice.
            twin.count += first.count;
            continue;
        } else if first.height == 0 {
            // Of a few timers, which may be far apart, perhaps only one is due.
            let is_scattered = queue == TIMERS && first.count <= CHUNK_SCATTERED_MAX as u64;
            count += if is_scattered { 1 } else { first.count as usize };
            pointers.push(first);
            continue;
        }
        let key = page_key(queue, first.name);
        let page: Option<Vec<Pointer>> = read(keys, &key)?;
        index.pointers.extend(page.expect("a page has one pointer, and goes with it"));
        delete(keys, &key);
        index.advance(now_ms);
        pages_left -= 1;
    }
    let hidden = |pointer: &Pointer| Pointer { due: Due::At(now_ms + TAKEN_MS), ..*pointer };
    index.pointers.extend(pointers.iter().map(hidden));
    Ok(Taken { pointers, next: index.pointers.iter().map(|pointer| pointer.due).min() })
}
