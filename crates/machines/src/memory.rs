//! A whole store in memory, which answers at once. For tests and simulation.

use leaseflow_protocol::forecast::Forecast;
use leaseflow_protocol::store::{Layout, RecordRequest, Reply, Request, Unavailable};
use leaseflow_protocol::{Key, Record};

use crate::{Journals, MemoryTable, Meta, Records, Unapplied};

/// One meta shard, one journal shard and the record shards of a [`Layout`].
#[derive(Clone, Debug)]
pub struct MemoryStore {
    layout: Layout,
    meta: Meta,
    journals: Journals,
    shards: Vec<(Records, MemoryTable)>,
}

impl MemoryStore {
    /// An empty store.
    pub fn new(layout: Layout) -> Self {
        let shards = layout.shards().map(|_| Default::default()).collect();
        Self { layout, meta: Meta::default(), journals: Journals::default(), shards }
    }

    /// An empty store whose shards remember only this many removals one by one. With
    /// none, every new record starts above all that its shard has removed.
    pub fn remembering(layout: Layout, removals_max: usize) -> Self {
        let shard = |_| (Records::remembering(removals_max), MemoryTable::new());
        Self { shards: layout.shards().map(shard).collect(), ..Self::new(layout) }
    }

    /// A forecast for a claim, which is right if that is the next request to be applied.
    pub fn forecast(&self, request: &Request) -> Option<Forecast> {
        let Request::Records(shard, request) = request else { return None };
        let (records, table) = self.shards.get(usize::from(shard.0))?;
        let mut unapplied = Unapplied::default();
        records.register(request, &mut unapplied);
        let Ok(forecast) = records.forecast(table, request, &unapplied);
        forecast
    }

    /// Carries out a request. Fails only if it is sent to the wrong record shard.
    pub fn apply(&mut self, request: Request, wall_ms: u64) -> Result<Reply, Unavailable> {
        match request {
            Request::Meta(request) => Ok(self.meta.apply(request, wall_ms)),
            Request::Journal(tenure, request) => Ok(self.journals.apply(tenure, request)),
            Request::Records(shard, request) => {
                let owns_keys = request.keys().all(|key| self.layout.shard_of(key) == shard);
                let Some((records, table)) =
                    self.shards.get_mut(usize::from(shard.0)).filter(|_| owns_keys)
                else {
                    return Err(Unavailable(format!("{shard:?} does not own these keys")));
                };
                let Ok(reply) = records.apply(table, &request);
                if matches!(request, RecordRequest::ForgetIds { .. }) {
                    // A table drops them when it likes, so half are left for next time.
                    let mut lots = [true, false].into_iter().cycle();
                    table.retain(|key, record| {
                        !records.is_forgotten(key, record) || lots.next() == Some(false)
                    });
                }
                Ok(reply)
            }
        }
    }

    /// How this store is sharded.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The meta shard.
    pub fn meta(&self) -> &Meta {
        &self.meta
    }

    /// The journal shard.
    pub fn journals(&self) -> &Journals {
        &self.journals
    }

    /// The record of `key` just as it is stored, even if its holder is retired.
    pub fn record(&self, key: &Key) -> Option<&Record> {
        self.shards[usize::from(self.layout.shard_of(key).0)].1.get(key)
    }

    /// Every record, just as it is stored.
    pub fn records(&self) -> impl Iterator<Item = (&Key, &Record)> {
        self.shards.iter().flat_map(|(_, table)| table)
    }
}
