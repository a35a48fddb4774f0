//! Scanning one shard with several pages on their way.
//!
//! A page's cursor comes with the page before. So a plain scan leaves the store idle while a page
//! crosses the network, and the worker idle while the next is logged and read. If the store scans in
//! the order of slots, a long scan can be cut into ranges of them, which are read side by side.

use leaseflow_protocol::request::Problem;
use leaseflow_protocol::store::{RecordRequest, Reply, Request, Shard, Store};
use leaseflow_protocol::{AfterImage, Key, SLOT_COUNT, Value};

use crate::shell::{ask, misfit};

/// A group reads one page at a time, and with so many it always has the next to read.
pub(crate) const RANGES_MAX: usize = 8;

/// What is left to read of some of a shard's slots.
#[derive(Clone)]
pub(crate) struct ScanRange {
    shard: Shard,
    prefix: Key,
    /// The cursor of its next page, unless it has ended.
    pub(crate) next: Option<Option<Value>>,
    end_slot: usize,
    /// Whether its last page was filled by one slot.
    is_long: bool,
}

impl ScanRange {
    /// All the keys with `prefix`, from `cursor` on.
    pub(crate) fn to_end(shard: Shard, prefix: Key, cursor: Option<Value>) -> Self {
        Self { shard, prefix, next: Some(cursor), end_slot: SLOT_COUNT, is_long: false }
    }

    /// Its next page, which may be empty. The caller bounds the wait.
    pub(crate) async fn read(&mut self, store: &dyn Store) -> Result<Vec<AfterImage>, Problem> {
        let Some(cursor) = self.next.clone() else { return Ok(Vec::new()) };
        let (space, prefix) = (self.prefix.space(), self.prefix.name().to_owned());
        let request = Request::Records(self.shard, RecordRequest::Scan { space, prefix, cursor });
        let Reply::Page { mut images, cursor } = ask(store, request).await else {
            return Err(misfit());
        };
        let first_slot = self.slot(store).unwrap_or(0);
        self.next = cursor.map(Some);
        let slot = self.slot(store);
        self.is_long = slot.is_some_and(|slot| slot < first_slot + store.layout().shards().len());
        if self.end_slot < SLOT_COUNT && slot.is_none_or(|slot| slot >= self.end_slot) {
            images.truncate(images.partition_point(|image| image.key.slot() < self.end_slot));
            self.next = None;
        }
        Ok(images)
    }

    /// Cuts it into `count` ranges, in order. Each reads up to a page past its end, so one that has
    /// not been found to be long stays whole.
    pub(crate) fn split(self, store: &dyn Store, count: usize) -> Vec<Self> {
        let is_worth_it = |slot: &usize| self.is_long && self.end_slot - slot >= count;
        let Some(slot) = self.slot(store).filter(is_worth_it) else { return vec![self] };
        let bound = |part| slot + (self.end_slot - slot) * part / count;
        let range = |part| Self {
            next: if part == 0 {
                self.next.clone()
            } else {
                Some(store.cursor_of_slot(bound(part)))
            },
            end_slot: bound(part + 1),
            ..self.clone()
        };
        (0..count).map(range).collect()
    }

    fn slot(&self, store: &dyn Store) -> Option<usize> {
        store.slot_of_cursor(self.next.as_ref()?.as_ref()?)
    }
}
