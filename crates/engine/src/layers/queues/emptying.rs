//! The step that empties a tenure's outboxes into chunks, and lists those to be linked.

use std::mem;

use leaseflow_protocol::workflow::Stop;
use leaseflow_protocol::{Key, Space, Tenure};
use serde::{Deserialize, Serialize};

use super::format::{
    FORMAT, Link, Names, OUTBOXES, chunk_key, delete, outbox_key, pointer_to, write,
};
use super::index::{Name, Offer};
use super::lists::{List, site_for_list};
use super::sites::Site;
use super::sorting::{Chunk, Outbox, Sorting};
use crate::transaction::Transaction;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sort {
    pub(crate) tenure: Tenure,
    pub(crate) outboxes: u64,
    /// Where its lists may have links, in order. Links are put nowhere else.
    pub(crate) sites: Vec<Site>,
    /// Chunks that are now known to be in their indexes.
    pub(crate) linked: Vec<Name>,
    /// The tenure is retired, so once it has nothing left, its keys go.
    pub(crate) is_retired: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Sorted {
    /// All that may not be in their indexes, old and new.
    pub links: Vec<(String, Offer)>,
    /// The outboxes that still have something.
    pub left: u64,
    /// If anything has to wait for a lost group, the outboxes that do.
    pub postponed: Option<u64>,
    /// A site for a list, if none of those that were given will do.
    pub site: Option<Site>,
    pub events: usize,
    pub timers: usize,
}

pub(crate) fn numbers(outboxes: u64) -> impl Iterator<Item = u32> {
    (0..OUTBOXES).filter(move |number| outboxes >> number & 1 == 1)
}

/// Gives the links to them. `names` are for the timers' chunks.
pub(super) fn write_chunks(
    keys: &mut Transaction<'_>,
    sorting: Sorting<'_>,
    names: &mut Names,
    site_of: impl Fn(&Key) -> Site,
) -> Vec<Link> {
    let write_one = |Chunk { queue, name, messages }| {
        let home = chunk_key(queue, name);
        let site = site_of(&home);
        let key = site.key(&home, &keys.outage().layout);
        // An outbox that went back is sorted twice, and then has no more than its chunks were given.
        if !keys.holds(Space::Queue, key.name(), |_| true) {
            write(keys, &key, Some(&messages));
        }
        Some((queue.to_owned(), pointer_to(name, site, &messages)?))
    };
    sorting.into_chunks(names).into_iter().filter_map(write_one).collect()
}

pub(crate) fn sort(
    keys: &mut Transaction<'_>,
    names: &mut Names,
    ask: &Sort,
) -> Result<Sorted, Stop> {
    let &Sort { tenure, outboxes, ref sites, ref linked, is_retired } = ask;
    let mut list = List::read(keys, tenure, sites)?;
    let (mut values, mut absent, mut far) = (Vec::new(), Vec::new(), 0);
    for number in numbers(outboxes) {
        let key = outbox_key(tenure, number);
        if !keys.can_reach(&key) {
            far |= 1 << number;
        } else if let Some(value) = keys.read(Space::Queue, key.name())? {
            values.push((number, key, value));
        } else {
            absent.push(key);
        }
    }
    // Only posts show that the tenure has not been swept, after which it must get no list.
    let has_posts = values.iter().any(|(.., value)| value.len() > 1);
    if has_posts {
        list.make(keys, sites)?;
    }
    if !list.exists() {
        let postponed = (has_posts || far != 0 || list.has_more()).then_some(outboxes);
        let site = site_for_list(keys, tenure).filter(|_| has_posts);
        return Ok(Sorted { postponed, site, ..Sorted::default() });
    }
    // With a value it stays in the cache, where a part can be given it.
    absent.iter().for_each(|key| keys.write(Space::Queue, key.name(), Some([FORMAT][..].into())));
    list.forget(linked);
    list.park(keys, names);
    list.unpark(keys)?;
    let (mut sorting, mut left) = (Sorting::default(), 0);
    for (number, key, value) in &values {
        let mut outbox = Outbox::of(key.name(), value).expect("it is in this format");
        let is_sorted = !outbox.is_empty() && !sorting.is_full() && list.has_room();
        if is_sorted {
            sorting.take_from(&mut outbox).expect("an outbox has whole posts");
        }
        left |= u64::from(!outbox.is_empty()) << number;
        if is_sorted {
            keys.write(Space::Queue, key.name(), Some(outbox.encode()));
        }
    }
    let ((events, timers), outage) = (sorting.counts(), keys.outage());
    let restored = mem::take(&mut sorting.links);
    let made = write_chunks(keys, sorting, names, |home| Site::for_new(home, outage));
    let links = list.write(keys, restored.into_iter().chain(made));
    let postponed = (far != 0 || list.has_more()).then_some(far);
    if is_retired && left == 0 && links.is_empty() && postponed.is_none() {
        assert_eq!(outboxes, u64::MAX, "outboxes go only once all are seen empty");
        list.unregister(keys)?;
        numbers(u64::MAX).for_each(|number| delete(keys, &outbox_key(tenure, number)));
    }
    Ok(Sorted { links, left, postponed, site: None, events, timers })
}
