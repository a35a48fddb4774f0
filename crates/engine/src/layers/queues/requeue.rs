//! Making a restored cluster's queues, from the messages that another had.
//!
//! Indexes and sites depend on a cluster's tenures and shards, so only chunks are carried over. They
//! keep their names, and so events keep their ids. The links to them are left in the outboxes of
//! retired tenures, where the sweeper finds them.

use std::collections::BTreeMap;

use leaseflow_protocol::id::PLACEHOLDER;
use leaseflow_protocol::restore::Kind;
use leaseflow_protocol::{Key, Tenure, Value};

use super::format::{
    FORMAT, Links, Message, OUTBOXES, Post, TIMERS, chunk_key, encode, links_key, outbox_key,
    parse_chunk, pointer_to, push, registry_key, try_decode,
};
use super::index::{Name, Pointer};
use super::posting::{check_restored, with_pin};
use super::sites::Site;
use super::sorting::batches_of_queues;

const LINKS_PER_OUTBOX: usize = 256;

/// The chunks that have been loaded so far.
#[derive(Default)]
pub struct Requeue(BTreeMap<String, BTreeMap<Name, Pointer>>);

impl Requeue {
    /// Takes the next state of a chunk's key, and gives what to load. `None` if it is no chunk.
    pub fn chunk(&mut self, key_name: &str, value: Option<&[u8]>) -> Option<(Key, Option<Value>)> {
        let (queue, name) = parse_chunk(key_name)?;
        let mut messages: Vec<Message> = value.map_or(Some(Vec::new()), try_decode)?;
        // An event's lease was by the other cluster's clock.
        messages.iter_mut().filter(|_| queue != TIMERS).for_each(|event| event.due_ms = 0);
        let (pointers, pointer) =
            (self.0.entry(queue.to_owned()).or_default(), pointer_to(name, Site::HOME, &messages));
        let value = pointer.is_some().then(|| encode(&messages));
        pointers.remove(&name);
        pointers.extend(pointer.map(|pointer| (name, pointer)));
        Some((chunk_key(queue, name), value))
    }

    /// The same, for the chunks that these outboxes would have become. `None` if one is damaged.
    pub fn outboxes(
        &mut self,
        outboxes: Vec<(String, Value)>,
    ) -> Option<Vec<(Key, Option<Value>)>> {
        let batches = batches_of_queues(outboxes)?.into_iter();
        let chunks = batches.filter(|it| it.kind == Kind::Chunks).flat_map(|it| it.pairs);
        Some(chunks.filter_map(|(name, value)| self.chunk(&name, Some(&value))).collect())
    }

    /// The keys that lead to those chunks, and how many tenures they name.
    pub fn finish(self) -> (Vec<(Key, Option<Value>)>, u32) {
        let links = self.0.into_iter().flat_map(|(queue, pointers)| {
            pointers.into_values().map(move |pointer| Post::Link((queue.clone(), pointer)))
        });
        let (mut writes, mut tenures) = (Vec::new(), Vec::new());
        for (number, links) in (0..).zip(Vec::from_iter(links).chunks(LINKS_PER_OUTBOX)) {
            let (tenure, mut outbox) = (Tenure(1 + number / OUTBOXES), vec![FORMAT]);
            links.iter().for_each(|link| push(&mut outbox, link));
            writes.push((outbox_key(tenure, number % OUTBOXES), Some(outbox.into())));
            if number % OUTBOXES == 0 {
                writes.push((links_key(tenure), Some(encode(&Links::default()))));
                tenures.push(tenure);
            }
        }
        writes.extend((!tenures.is_empty()).then(|| (registry_key(), Some(encode(&tenures)))));
        (writes, tenures.len() as u32)
    }

    /// The key in which [`Self::finish`] names its tenures.
    pub fn registry() -> Key {
        registry_key()
    }

    /// The last that a value of that key names.
    pub fn last_tenure_in(registry: &[u8]) -> Option<Tenure> {
        try_decode::<Vec<Tenure>>(registry)?.into_iter().max()
    }

    /// Whether this is like what [`Self::chunk`] or [`Self::finish`] gives.
    pub(crate) fn could_make(name: &str, value: &[u8]) -> bool {
        match name.split('/').next() {
            Some("r") => try_decode::<Vec<Tenure>>(value).is_some(),
            Some("l") => *value == *encode(&Links::default()),
            _ => check_restored(name, value),
        }
    }

    /// What to load for the id of a timer that has a marker. A backup from before placeholders has
    /// none, and an outcome in it may be a waiting timer's without being pinned.
    pub fn pinned(stored: Option<Value>) -> Value {
        stored.map_or(PLACEHOLDER[..].into(), |stored| with_pin(&stored).unwrap_or(stored))
    }
}
