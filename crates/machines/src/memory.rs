//! A whole store in memory, which answers at once, and whose grants are durable at once.
//! For tests.

use leaseflow_protocol::store::{Layout, RecordRequest, Reply, Request, Unavailable};
use leaseflow_protocol::version::ClusterVersion;
use leaseflow_protocol::{Key, Record};

use crate::{Claim, Directive, GrantLimits, Grants, Journals, MemoryTable, Meta, Records};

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
        Self::with_meta(layout, Meta::default())
    }

    /// One that is empty but for `meta`.
    pub fn with_meta(layout: Layout, meta: Meta) -> Self {
        let shards = layout.shards().map(|_| Default::default()).collect();
        Self { layout, meta, journals: Journals::default(), shards }
    }

    /// Carries out a request. Fails only if it is sent to the wrong record shard.
    pub fn apply(&mut self, request: Request, wall_ms: u64) -> Result<Reply, Unavailable> {
        match request {
            Request::Meta(request) => Ok(self.meta.apply(request, wall_ms)),
            Request::Journal(tenure, request) => Ok(self.journals.apply(tenure, request)),
            Request::Records(shard, request) => {
                let owns_keys = request.keys().all(|key| self.layout.shard_of(&key) == shard);
                let Some((records, table)) =
                    self.shards.get_mut(usize::from(shard.0)).filter(|_| owns_keys)
                else {
                    return Err(Unavailable(format!("{shard:?} does not own these keys")));
                };
                Ok(serve(records, table, &request))
            }
        }
    }

    /// Puts some shards back as they were `earlier`. It asks `is_lost` of the meta shard, then of the
    /// journals, and then of each record shard.
    pub fn go_back(&mut self, earlier: Self, mut is_lost: impl FnMut() -> bool) {
        if is_lost() {
            self.meta = earlier.meta;
        }
        if is_lost() {
            self.journals = earlier.journals;
        }
        let shards = self.shards.iter_mut().zip(earlier.shards);
        shards.filter(|_| is_lost()).for_each(|(shard, earlier)| *shard = earlier);
    }

    /// Raises the cluster's version.
    pub fn enter(&mut self, version: ClusterVersion) {
        self.meta.enter(version);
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

/// As a leader would that logs all that it can at once, over a table that drops all that it may.
fn serve(records: &mut Records, table: &mut MemoryTable, request: &RecordRequest) -> Reply {
    records.apply(table, request);
    // As if each slot had a group of its own.
    if let RecordRequest::RetireSlots { tenure, slots } = request {
        for (_, record) in table.iter_mut().filter(|(key, _)| slots.contains(&(key.slot() as u16)))
        {
            record.holder.take_if(|holder| holder == tenure);
        }
    }
    let limits = GrantLimits { low_water_interval_ms: 0, ..GrantLimits::default() };
    if let RecordRequest::Claim { tenure, keys, .. } = request {
        let mut grants = Grants::new(records, limits);
        let mut directive = Directive { register: vec![*tenure], ..Directive::default() };
        records.apply_directive(table, &directive);
        let claim = Claim { tenure: *tenure, keys: keys.clone(), known: Vec::new() };
        grants.claim(records, &claim, keys.iter().map(|key| table.get(key).cloned()).collect(), 0);
        directive.persist.extend(grants.iter().cloned());
        records.apply_directive(table, &directive);
    }
    if let Some(directive) = Grants::new(records, limits).poll_upkeep(records, 0) {
        records.apply_directive(table, &directive);
    }
    if let RecordRequest::Retire(_)
    | RecordRequest::ForgetIds { .. }
    | RecordRequest::ForgetExpired { .. } = request
    {
        // A table drops them when it likes, so half are left for next time.
        let mut lots = [true, false].into_iter().cycle();
        table.retain(|key, record| !records.is_obsolete(key, record) || lots.next() == Some(false));
    }
    for key in request.keys() {
        if table.get(&key).is_some_and(|record| records.is_obsolete(&key, record)) {
            table.remove(&key);
        }
    }
    let Ok(reply) = records.answer(table, request);
    reply
}
