//! Which pages of a base may have a key.
//!
//! A store scans its keys by name, or by slot and then name. So a page's first and last keys in those
//! two orders rule out nearly every other key. A page with no outline may have any.

use std::collections::{BTreeMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_protocol::store::Shard;
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::{Key, Value};
use serde::{Deserialize, Serialize};

use crate::error::{Error, unless_lost};
use crate::layout::{Base, Name, Pair};
use crate::objects::Archive;
use crate::packing;
use crate::place::Copies;
use crate::threads::compute;

const OUTLINES_AT_ONCE: usize = 32;
const PAGES_AT_ONCE: usize = 4;

/// The least and the greatest of a page's keys, unless it has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline(Option<Bounds>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Bounds {
    by_name: [Key; 2],
    by_slot: [Key; 2],
}

fn by_slot(key: &Key) -> (usize, &[u8]) {
    (key.slot(), key.encoded())
}

impl Outline {
    fn widen(&mut self, key: &Key) {
        let only = || [key.clone(), key.clone()];
        let bounds = self.0.get_or_insert_with(|| Bounds { by_name: only(), by_slot: only() });
        let Bounds { by_name: [first, last], by_slot: [lowest, highest] } = bounds;
        if key.encoded() < first.encoded() {
            first.clone_from(key);
        } else if key.encoded() > last.encoded() {
            last.clone_from(key);
        }
        if by_slot(key) < by_slot(lowest) {
            lowest.clone_from(key);
        } else if by_slot(key) > by_slot(highest) {
            highest.clone_from(key);
        }
    }

    fn may_have(&self, key: &Key) -> bool {
        self.0.as_ref().is_some_and(|Bounds { by_name: [first, last], by_slot: [low, high] }| {
            (first.encoded()..=last.encoded()).contains(&key.encoded())
                && (by_slot(low)..=by_slot(high)).contains(&by_slot(key))
        })
    }
}

impl Archive {
    /// Writes a page of a base. `pairs` is walked on another thread.
    pub async fn put_page(
        &self,
        timeline: Timeline,
        (after, number): (Tick, u64),
        pairs: impl Iterator<Item = Pair> + Send + 'static,
    ) -> Result<Outline, Error> {
        let path = Name::Page(after, number).path(timeline);
        let (seed, mut outline) = (self.seed(&path), Outline::default());
        let pack = move || (packing::pack(pairs.inspect(|it| outline.widen(&it.0)), seed), outline);
        let (object, outline) = compute(pack).await?;
        self.put_packed(path, object, Copies::Same).await.map(|()| outline)
    }

    /// Writes the outlines of a shard's `pages`. It reads a page whose outline is not `known`.
    pub async fn put_outlines(
        &self,
        timeline: Timeline,
        (after, shard): (Tick, Shard),
        pages: &[u64],
        mut known: BTreeMap<u64, Outline>,
    ) -> Result<(), Error> {
        for &number in pages {
            if !known.contains_key(&number) {
                let widen = |outline: &mut Outline, (key, _): Pair| outline.widen(&key);
                let read =
                    self.fold(timeline, Name::Page(after, number), Outline::default(), widen);
                known.extend(unless_lost(read.await)?.map(|outline| (number, outline)));
            }
        }
        self.put(timeline, Name::Outlines(after, shard), known).await
    }

    /// What a base has for some keys. `shards` are those that it may have outlines of.
    pub(super) async fn in_base(
        &self,
        (timeline, base): (Timeline, &Base),
        shards: Vec<Shard>,
        keys: &[Key],
    ) -> Result<BTreeMap<Key, Value>, Error> {
        let ruled_out = |shard| {
            let keys = keys.to_vec();
            let take = move |pages: &mut Vec<u64>, (page, outline): (u64, Outline)| {
                pages.extend((!keys.iter().any(|key| outline.may_have(key))).then_some(page));
            };
            let read = self.fold(timeline, Name::Outlines(base.after, shard), Vec::new(), take);
            async { Ok::<_, Error>(unless_lost(read.await)?.unwrap_or_default()) }
        };
        let ruled_out = stream::iter(shards).map(ruled_out).buffered(OUTLINES_AT_ONCE);
        let ruled_out: HashSet<u64> = ruled_out.try_concat().await?.into_iter().collect();
        let pages = Vec::from_iter(base.pages.iter().copied().filter(|it| !ruled_out.contains(it)));
        let search = |page| {
            let keys: HashSet<Key> = keys.iter().cloned().collect();
            let take = move |found: &mut Vec<Pair>, pair: Pair| {
                found.extend(Some(pair).filter(|(key, _)| keys.contains(key)));
            };
            self.fold(timeline, Name::Page(base.after, page), Vec::new(), take)
        };
        let found = stream::iter(pages).map(search).buffered(PAGES_AT_ONCE).try_concat().await?;
        Ok(found.into_iter().collect())
    }
}
