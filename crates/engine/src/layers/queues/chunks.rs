//! The steps on chunks: leasing messages, changing those leases, and removing them.
//!
//! A consumer handles a delivery in order, and one that fails at an event abandons the rest. So when
//! events come back together, the first of them is taken for the cause, and goes behind the others.
//!
//! That is only a guess, and no help to a consumer that crashes before it has acknowledged any. So
//! an event that keeps coming back is tried alone, and then kept apart from newer ones. Each try
//! costs its consumer a call, so they grow rarer.

use leaseflow_protocol::id::{encode_date, is_pinned, is_placeholder, split_date, unpinned};
use leaseflow_protocol::workflow::Stop;
use leaseflow_protocol::{Key, Space};
use serde::{Deserialize, Serialize};

use super::format::{Guard, Message, TIMERS, Timer, chunk_key, decode, pointer_to, read, write};
use super::index::{Due, Name, Pointer};
use super::posting::{is_made_up, pin};
use super::sites::Site;
use crate::ids::Set;
use crate::transaction::Transaction;

/// What one step leases.
const OPENED_BYTES_MAX: usize = 1 << 20;

/// An event is tried alone after this many deliveries, and whenever their number has doubled.
const SUSPECT_DELIVERIES_MIN: u16 = 8;

/// Whoever takes a pointer has this long to open its chunk and link it again.
const TAKEN_MS: u64 = 2000;

/// Messages, by chunk and number, in order.
pub(crate) type ByChunk = Vec<(Name, Vec<u16>)>;

#[derive(Serialize, Deserialize)]
pub(crate) struct Opened {
    pub messages: Vec<(Name, Message)>,
    /// For each chunk, what is left of it.
    pub pointers: Vec<Option<Pointer>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Removed {
    pub count: usize,
    pub emptied: Vec<Name>,
    /// Some may be left in a lost group, or be yet to come from a backup.
    pub is_partial: bool,
}

/// It comes back by itself, unless it is replaced first.
pub(crate) fn hidden(pointer: &Pointer, now_ms: u64) -> Pointer {
    Pointer { due: Due::At(now_ms + TAKEN_MS), ..*pointer }
}

/// Which messages one may be delivered with.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Company {
    Ordinary,
    Alone,
    Suspects,
}

impl Company {
    fn after(deliveries: u16) -> Self {
        match deliveries {
            ..SUSPECT_DELIVERIES_MIN => Self::Ordinary,
            _ if deliveries.is_power_of_two() => Self::Alone,
            _ => Self::Suspects,
        }
    }
}

/// For a message that has just been leased.
pub(crate) fn is_tried_alone(message: &Message) -> bool {
    Company::after(message.deliveries.saturating_sub(1)) == Company::Alone
}

/// Each chunk gives those that have been due for longest. The first decides who may join it. One
/// that is out of reach gives none, and its pointer is put off.
pub(crate) fn open(
    keys: &mut Transaction<'_>,
    queue: &str,
    taken: &[Pointer],
    max: usize,
    (now_ms, until_ms): (u64, u64),
) -> Result<Opened, Stop> {
    let (mut chunks, mut chosen, mut bytes) = (Vec::new(), Vec::new(), 0);
    let mut first = None;
    let key_of = |it: &Pointer| it.site.key(&chunk_key(queue, it.name), &keys.outage().layout);
    let near: Vec<_> =
        taken.iter().map(|it| Some(key_of(it)).filter(|key| keys.can_reach(key))).collect();
    // All are touched before any stops the run, so that one miss finds them all.
    let stored: Vec<_> =
        near.iter().map(|key| key.as_ref().map_or(Ok(None), |key| read(keys, key))).collect();
    for chunk in stored {
        let chunk: Vec<Message> = chunk?.unwrap_or_default();
        let mut due: Vec<_> = (0..chunk.len()).filter(|at| chunk[*at].due_ms <= now_ms).collect();
        due.sort_by_key(|at| chunk[*at].due_ms);
        for at in due {
            let company = Company::after(chunk[at].deliveries);
            let may_join = first.is_none_or(|first| first == company && first != Company::Alone);
            if may_join && chosen.len() < max && bytes < OPENED_BYTES_MAX {
                first = Some(company);
                bytes += chunk[at].body.len();
                chosen.push((chunks.len(), at));
            }
        }
        chunks.push(chunk);
    }
    if queue != TIMERS {
        put_failures_last(&mut chunks, &mut chosen);
    }
    let mut messages = Vec::new();
    for &(chunk, at) in &chosen {
        chunks[chunk][at].due_ms = until_ms;
        messages.push((taken[chunk].name, chunks[chunk][at].clone()));
    }
    let mut pointers = Vec::new();
    for (place, (pointer, chunk)) in taken.iter().zip(&chunks).enumerate() {
        let Some(key) = &near[place] else {
            pointers.push(Some(hidden(pointer, now_ms)));
            continue;
        };
        if chosen.iter().any(|(chunk, _)| *chunk == place) {
            write(keys, key, Some(chunk));
        }
        pointers.push(pointer_to(pointer.name, pointer.site, chunk));
    }
    Ok(Opened { messages, pointers })
}

/// Counts this delivery. Events that were delivered together have one `due_ms`, and were in the
/// order that this gives.
fn put_failures_last(chunks: &mut [Vec<Message>], chosen: &mut [(usize, usize)]) {
    chosen.sort_by_key(|&(chunk, at)| (chunks[chunk][at].failures, chunk, at));
    let mut deliveries = Set::default();
    for &(chunk, at) in chosen.iter() {
        let event = &mut chunks[chunk][at];
        event.deliveries = event.deliveries.checked_add(1).unwrap_or(SUSPECT_DELIVERIES_MIN);
        if event.due_ms > 0 && deliveries.insert(event.due_ms) {
            event.failures = event.failures.saturating_add(1);
        }
    }
    chosen.sort_by_key(|&(chunk, at)| (chunks[chunk][at].failures, chunk, at));
}

/// Leaves alone any message that has since been leased to another. For a timer, this is a longer try.
/// An event that is made due at 0 never reached a handler, so its delivery no longer counts.
pub(crate) fn renew(
    keys: &mut Transaction<'_>,
    queue: &str,
    places: &ByChunk,
    (from_ms, until_ms): (u64, u64),
) -> Result<Opened, Stop> {
    let is_held = |message: &Message| message.due_ms == from_ms;
    change_leases(keys, queue, places, is_held, |message| {
        message.due_ms = until_ms;
        if queue == TIMERS {
            message.failures = message.failures.saturating_add(1);
        } else if until_ms == 0 {
            message.deliveries = message.deliveries.saturating_sub(1);
        }
    })
}

/// An event whose lease has ended is still its consumer's, until another delivery is counted.
pub(crate) fn lease_again(
    keys: &mut Transaction<'_>,
    queue: &str,
    places: &ByChunk,
    deliveries: u16,
    until_ms: u64,
) -> Result<Opened, Stop> {
    let is_held = |event: &Message| event.deliveries == deliveries;
    change_leases(keys, queue, places, is_held, |event| event.due_ms = until_ms)
}

fn change_leases(
    keys: &mut Transaction<'_>,
    queue: &str,
    places: &ByChunk,
    is_held: impl Fn(&Message) -> bool,
    change: impl Fn(&mut Message),
) -> Result<Opened, Stop> {
    let (mut messages, mut pointers) = (Vec::new(), Vec::new());
    let chunks = find_chunks(keys, queue, places.iter().map(|(name, _)| *name))?;
    for ((name, numbers), found) in places.iter().zip(chunks) {
        let Found::At(site, key, mut chunk) = found else {
            pointers.push(None);
            continue;
        };
        let count_before = messages.len();
        for message in &mut chunk {
            if is_held(message) && numbers.binary_search(&message.number).is_ok() {
                change(message);
                messages.push((*name, message.clone()));
            }
        }
        if messages.len() > count_before {
            write(keys, &key, Some(&chunk));
        }
        pointers.push(pointer_to(*name, site, &chunk));
    }
    Ok(Opened { messages, pointers })
}

pub(crate) fn remove(
    keys: &mut Transaction<'_>,
    queue: &str,
    places: &ByChunk,
    store_ms: u64,
) -> Result<Removed, Stop> {
    let mut removed = Removed { count: 0, emptied: Vec::new(), is_partial: false };
    let chunks = find_chunks(keys, queue, places.iter().map(|(name, _)| *name))?;
    for ((name, numbers), found) in places.iter().zip(chunks) {
        removed.is_partial |= matches!(found, Found::OutOfReach);
        let Found::At(_, key, mut chunk) = found else { continue };
        let count_before = removed.count;
        for message in chunk.extract_if(.., |it| numbers.binary_search(&it.number).is_ok()) {
            removed.count += 1;
            if queue == TIMERS {
                let timer = decode(&message.body);
                release_id(keys, &timer, message.due_ms.max(store_ms))?;
            }
        }
        if removed.count > count_before {
            write(keys, &key, Some(&chunk).filter(|chunk| !chunk.is_empty()));
            removed.emptied.extend(chunk.is_empty().then_some(*name));
        }
    }
    Ok(removed)
}

/// From now on the id's outcome is kept for a window, like any other. But only its outcome keeps an id
/// that a workflow chose from being scheduled again, so that stays pinned.
fn release_id(keys: &mut Transaction<'_>, timer: &Timer, date_ms: u64) -> Result<(), Stop> {
    if timer.guard != Guard::Checksum && !is_made_up(&timer.id) {
        return pin(keys, &timer.id);
    }
    // A placeholder is that of a later message.
    let stored = keys.read(Space::Id, &timer.id)?.filter(|it| !is_placeholder(it));
    if let Some((old_ms, outcome)) = stored.as_deref().and_then(split_date)
        && (is_pinned(old_ms) || old_ms < date_ms)
    {
        let date = encode_date(date_ms.max(unpinned(old_ms)));
        keys.write(Space::Id, &timer.id, Some([&date, outcome].concat().into()));
    }
    Ok(())
}

/// What has become of a chunk.
enum Found {
    At(Site, Key, Vec<Message>),
    Gone,
    /// It is at no site that can be reached, and there are others.
    OutOfReach,
}

/// Looks for chunks by their names alone. One miss finds the keys of them all.
fn find_chunks(
    keys: &mut Transaction<'_>,
    queue: &str,
    names: impl Iterator<Item = Name>,
) -> Result<Vec<Found>, Stop> {
    let found: Vec<_> = names.map(|name| find_chunk(keys, chunk_key(queue, name))).collect();
    found.into_iter().collect()
}

fn find_chunk(keys: &mut Transaction<'_>, home: Key) -> Result<Found, Stop> {
    let (layout, mut ending) = (&keys.outage().layout, Ok(Found::Gone));
    for site in Site::all() {
        let key = site.key(&home, layout);
        if !keys.can_reach(&key) {
            ending = ending.and(Ok(Found::OutOfReach));
            continue;
        }
        match read(keys, &key) {
            Ok(Some(messages)) => return Ok(Found::At(site, key, messages)),
            Ok(None) => {}
            Err(stop) => ending = Err(stop),
        }
    }
    ending
}
