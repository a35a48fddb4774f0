//! What a user's key held at a cut, put together from its escrows or its pages.

use std::collections::BTreeMap;

use leaseflow_archive::{Archive, Error};
use leaseflow_engine::{Descent, Split};
use leaseflow_protocol::collection::SortKey;
use leaseflow_protocol::expiry::is_tombstone;
use leaseflow_protocol::store::Shard;
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::{Key, Value};

/// One cut of an archive. Each read gives `None` if no base is good by then.
#[derive(Clone)]
pub(super) struct Past {
    pub archive: Archive,
    pub cut: (Timeline, Tick),
    pub shards: Vec<Shard>,
}

impl Past {
    async fn stored(&self, keys: Vec<Key>) -> Result<Option<BTreeMap<Key, Option<Value>>>, Error> {
        self.archive.stored_at(self.cut, self.shards.clone(), keys).await
    }

    /// Its whole value, with any deadline, or the root of its collection.
    pub(super) async fn value(&self, key: &Key) -> Result<Option<Option<Value>>, Error> {
        let Some(stored) = self.stored(vec![key.clone()]).await? else { return Ok(None) };
        let value = stored.into_values().flatten().find(|value| !is_tombstone(value));
        let Some(split) = value.as_deref().and_then(Split::decode) else { return Ok(Some(value)) };
        let escrows = self.stored(split.escrows(key.name())).await?;
        Ok(escrows.map(|escrows| Some(split.total(escrows.into_values()))))
    }

    /// Some entries of the collection with this `root`, by the JSON of their sort keys.
    pub(super) async fn entries(
        &self,
        (key, root): (&Key, Option<Value>),
        sort_keys: Vec<Value>,
    ) -> Result<Option<BTreeMap<Value, Option<Value>>>, Error> {
        let begin = |json: Value| {
            let descent = Descent::new(key.name(), SortKey::parse(&json).ok()?, root.clone());
            Some((json, descent))
        };
        let mut descents = Vec::from_iter(sort_keys.into_iter().filter_map(begin));
        loop {
            let mut wanted = Vec::from_iter(descents.iter().filter_map(|(_, it)| it.next_page()));
            if wanted.is_empty() {
                return Ok(Some(
                    descents.into_iter().map(|(json, it)| (json, it.value())).collect(),
                ));
            }
            wanted.sort_unstable();
            wanted.dedup();
            let Some(pages) = self.stored(wanted).await? else { return Ok(None) };
            for (_, descent) in &mut descents {
                descent.next_page().inspect(|page| descent.enter(pages[page].clone()));
            }
        }
    }
}
