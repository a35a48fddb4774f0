//! The transactions that move messages. Any worker may ask for any of them, at any time.
//!
//! Those on an index carry only pointers. That key is hot, so they go to its home. Those on
//! chunks run where they are asked for, so a message goes straight from producer to consumer.

use leaseflow_protocol::id::is_incomplete;
use leaseflow_protocol::membership::View;
use leaseflow_protocol::store::RecordGroup;
use leaseflow_protocol::workflow::Stop;
use leaseflow_protocol::{Key, Space, Tenure, Value};
use serde::{Deserialize, Serialize};

use super::chunks::{ByChunk, hidden, lease_again, open, remove, renew};
use super::emptying::{Sort, numbers, sort};
use super::format::{
    Names, TIMERS, chunk_key, delete, directory_key, encode, index_key, links_key, outbox_key,
    page_key, read, sound_name, try_decode, write,
};
use super::index::{Due, Index, Name, Offer, Pointer};
use super::sites::Site;
use super::sorting::CHUNK_SCATTERED_MAX;
use crate::ids::Priority;
use crate::transaction::Transaction;

/// What one step opens.
pub(crate) const STEP_CHUNKS_MAX: usize = 64;
const STEP_PAGES_MAX: usize = 8;
/// Each is a series in Prometheus.
pub(crate) const DIRECTORY_QUEUES_MAX: usize = 256;
/// Each `now_ms` is by its queue's clock.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum QueueStep {
    /// Moves messages from the outboxes in a bit set to new chunks. → [`Sorted`](super::emptying::Sorted)
    Sort(Sort),
    /// Tells an index of a tenure's new chunks. → `()`
    Link { queue: String, tenure: Tenure, offer: Offer },
    /// Tells it what has since been seen of some chunks. → `()`
    Relink { queue: String, pointers: Vec<Pointer>, emptied: Vec<Name> },
    /// Picks chunks that should have about `max` messages due, and hides them for a while.
    /// Those in groups that the asker has `lost` are only hidden. → [`Taken`]
    Take { queue: String, max: usize, now_ms: u64, lost: Vec<RecordGroup> },
    /// Leases up to `max` messages that are due. → [`Opened`](super::chunks::Opened)
    Open { queue: String, chunks: Vec<Pointer>, max: usize, now_ms: u64, lease_ms: u64 },
    /// Gives a new lease to those whose lease still ends at `from_ms`. → [`Opened`](super::chunks::Opened)
    Renew { queue: String, messages: ByChunk, from_ms: u64, now_ms: u64, lease_ms: u64 },
    /// Removes messages. → [`Removed`](super::chunks::Removed)
    Remove {
        queue: String,
        messages: ByChunk,
        /// If they are timers, their ids.
        timer_keys: Vec<Key>,
    },
    /// Gives these ids these placeholders, if they still have incomplete ones. → `()`
    Identify(Vec<(String, Value)>),
    /// Ends at `until_ms` the leases of those events that have had just so many `deliveries`.
    /// → [`Opened`](super::chunks::Opened)
    Lease { queue: String, messages: ByChunk, deliveries: u16, until_ms: u64 },
    /// Posts an event to the audit log. It needs its tenure, so its caller performs it. → `()`
    Audit(Value),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Taken {
    pub pointers: Vec<Pointer>,
    /// When to look again, unless the queue is empty.
    pub next: Option<Due>,
}

impl QueueStep {
    pub(crate) fn encode(&self) -> Value {
        encode(self)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        try_decode(bytes)
    }

    /// Those that are known before it runs.
    pub(crate) fn keys(&self) -> Vec<Key> {
        match self {
            Self::Sort(Sort { tenure, outboxes, .. }) => {
                let outboxes = numbers(*outboxes).map(|number| outbox_key(*tenure, number));
                outboxes.chain([links_key(*tenure)]).collect()
            }
            Self::Link { queue, .. } | Self::Relink { queue, .. } | Self::Take { queue, .. } => {
                vec![index_key(queue)]
            }
            Self::Open { queue, chunks, .. } => {
                let at_home = chunks.iter().filter(|it| it.site == Site::HOME);
                at_home.map(|it| chunk_key(queue, it.name)).collect()
            }
            Self::Renew { queue, messages, .. } | Self::Lease { queue, messages, .. } => {
                messages.iter().map(|(name, _)| chunk_key(queue, *name)).collect()
            }
            Self::Remove { queue, messages, timer_keys } => {
                let chunks = messages.iter().map(|(name, _)| chunk_key(queue, *name));
                chunks.chain(timer_keys.iter().cloned()).collect()
            }
            Self::Identify(ids) => ids.iter().map(|(id, _)| Key::id(id)).collect(),
            Self::Audit(_) => Vec::new(),
        }
    }

    /// Gives its reply. One request must not commit twice, since it names new keys after itself.
    pub(crate) fn perform(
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
            Self::Audit(_) => unreachable!("it is posted as a workflow's events are"),
            Self::Sort(ask) => encode(&sort(keys, names, &ask)?),
            Self::Link { queue, tenure, offer } => {
                encode(&change_index(keys, names, &queue, |_, index| {
                    index.add(tenure, &offer);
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
            Self::Take { queue, max, now_ms, lost } => {
                encode(&change_index(keys, names, &queue, |keys, index| {
                    take(keys, &queue, index, max, now_ms, &lost)
                })?)
            }
            Self::Open { queue, chunks, max, now_ms, lease_ms } => {
                let until_ms = lease_end_ms(&queue, now_ms, lease_ms);
                encode(&open(keys, &queue, &chunks, max, (now_ms, until_ms))?)
            }
            Self::Renew { queue, messages, from_ms, now_ms, lease_ms } => {
                let until_ms = lease_end_ms(&queue, now_ms, lease_ms);
                let is_a_try = queue == TIMERS && lease_ms > 0;
                let until_ms = if is_a_try { until_ms.max(from_ms) } else { until_ms };
                encode(&renew(keys, &queue, &messages, (from_ms, until_ms))?)
            }
            Self::Lease { queue, messages, deliveries, until_ms } => {
                encode(&lease_again(keys, &queue, &messages, deliveries, until_ms)?)
            }
            Self::Remove { queue, messages, .. } => {
                encode(&remove(keys, &queue, &messages, store_ms)?)
            }
            Self::Identify(ids) => {
                for (id, placeholder) in ids {
                    if keys.read(Space::Id, &id)?.is_some_and(|value| is_incomplete(&value)) {
                        keys.write(Space::Id, &id, Some(placeholder));
                    }
                }
                encode(&())
            }
        })
    }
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
    while let name = sound_name(names, keys.outage(), |name| page_key(queue, name))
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
    let (home, outage) = (directory_key(), keys.outage());
    let key = Site::for_new(&home, outage).key(&home, &outage.layout);
    let mut queues: Vec<String> = read(keys, &key)?.unwrap_or_default();
    if queues.len() < DIRECTORY_QUEUES_MAX || queue == TIMERS {
        queues.push(queue.to_owned());
        write(keys, &key, Some(&queues));
    }
    Ok(())
}

fn take(
    keys: &mut Transaction<'_>,
    queue: &str,
    index: &mut Index,
    max: usize,
    now_ms: u64,
    lost: &[RecordGroup],
) -> Result<Taken, Stop> {
    // Pages are read here, and chunks by the asker.
    let (outage, mut passed_over) = (keys.outage(), Vec::new());
    let is_lost = |it: &Pointer| match (it.height, &outage.layout) {
        (0, _) if lost.is_empty() => false,
        (0, layout) => {
            lost.contains(&outage.groups.group_of(&it.site.key(&chunk_key(queue, it.name), layout)))
        }
        _ => outage.covers(&page_key(queue, it.name)),
    };
    let (mut pointers, mut count, mut pages_left) = (Vec::<Pointer>::new(), 0, STEP_PAGES_MAX);
    index.advance(now_ms);
    if queue == TIMERS {
        // Scattered timers come from many pages at once. This finds them all with one miss.
        let is_wanted =
            |it: &&Pointer| it.height > 0 && matches!(it.due, Due::Ready(_)) && !is_lost(it);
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
        if is_lost(&first) {
            passed_over.push(first);
            continue;
        }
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
        // If the store has lost it, the sweeper's check links its chunks again.
        index.pointers.extend(page.unwrap_or_default());
        delete(keys, &key);
        index.advance(now_ms);
        pages_left -= 1;
    }
    index.pointers.extend(pointers.iter().chain(&passed_over).map(|it| hidden(it, now_ms)));
    let next = index.pointers.iter().map(|pointer| pointer.due).min();
    // Those that are passed over come round again, so asking again at once might never end.
    let is_in_vain = pointers.is_empty() && !passed_over.is_empty();
    let next = if is_in_vain { next.max(Some(Due::At(now_ms + 1))) } else { next };
    Ok(Taken { pointers, next })
}
