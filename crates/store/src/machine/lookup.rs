//! Reading a proposal's rows once, at the leader, before it enters the log.
//!
//! The rows travel in the entry, so applying it waits for no disk, and followers
//! read nothing. They never change what the entry does. They may be out of date by
//! the time that it is applied, and a replica uses them only as a base for its
//! [buffer](super::buffer), and only if that has every change made since.

use std::io;
use std::sync::Arc;

use futures::future::try_join_all;
use leaseflow_machines::Records;
use leaseflow_protocol::{Key, Value};
use openraft::LogIdOptionExt;
use serde::{Deserialize, Serialize};

use super::Machine;
use super::buffer::Buffered;
use super::forecast::Registration;
use super::records::{RowKey, row_key};
use crate::changes::settle;
use crate::consensus::{Leadership, blocking, decode, encode};
use crate::disk::Table;
use crate::order::Order;
use crate::shape::Group;

/// Beyond this, it is cheaper for each replica to read its own table.
const FOUND_BYTES_MAX: usize = 1 << 20;
/// As many as RocksDB reads together.
const BATCH_KEYS: usize = 32;
/// A thread takes at least this many keys, or waking it would cost more than it saves.
const READER_KEYS_MIN: usize = 64;
/// Or this many that are known to need a file, which may be a wait for the disk each.
const READER_UNCACHED_KEYS_MIN: usize = 8;
const READERS_MAX: usize = 8;
/// So few are sought in the table's cache on the group's own thread, sooner than wake another.
const CACHED_KEYS_MAX: usize = 128;

/// The rows that a proposal's requests will read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Found {
    /// They show every entry before this one, and perhaps some more.
    pub next_index: u64,
    /// In the order of [`keys_read`]. Left encoded, since an entry is copied many times.
    pub rows: Value,
}

impl Found {
    /// For the requests of all these lookups, in order.
    pub(crate) fn take_from(lookups: &mut [Lookup]) -> Option<Self> {
        let (mut next_index, mut rows) = (u64::MAX, Vec::new());
        for lookup in lookups {
            let read = lookup.read.take()?;
            next_index = next_index.min(read.next_index);
            rows.extend(read.rows);
        }
        Some(Self { next_index, rows: encode(&rows).into() })
    }
}

/// Some requests and their rows, which have no place in the order yet.
#[derive(Default)]
pub(crate) struct Reading {
    orders: Vec<Option<Order>>,
    read: Option<Read>,
}

/// Some requests on their way into the log. Drop it once they are applied, or have failed.
#[derive(Default)]
pub(crate) struct Lookup {
    read: Option<Read>,
    _registration: Option<Registration>,
}

impl Lookup {
    pub(crate) fn bytes(&self) -> usize {
        self.read.as_ref().map_or(0, |read| read.bytes)
    }
}

/// What will be [`Found`].
pub(super) struct Read {
    pub next_index: u64,
    pub rows: Vec<Value>,
    bytes: usize,
}

/// A row that is in the table, but for these offers.
struct Unread {
    place: usize,
    key: RowKey,
    offers: [Vec<u8>; 2],
}

impl Unread {
    fn row_over(&self, stored: &[u8]) -> Value {
        self.offers.iter().map(Vec::as_slice).fold(stored, settle).into()
    }
}

/// The keys that every replica reads to apply `order`.
pub(super) fn keys_read(order: &Order) -> impl Iterator<Item = &Key> {
    order.about_records().into_iter().flat_map(Records::keys_read)
}

impl Machine {
    /// Several may be read at once, and in any order.
    pub(crate) async fn read_ahead(&self, requests: &[Value]) -> io::Result<Reading> {
        if !matches!(self.group, Group::Records(_)) {
            return Ok(Reading::default());
        }
        let orders: Vec<_> = requests.iter().map(|bytes| decode(bytes).ok()).collect();
        Ok(Reading { read: self.read_rows(&orders).await?, orders })
    }

    /// Must be called in the order that the requests will enter the log. Also gives the
    /// answers that it expects, request by request, if it is `leading`.
    pub(crate) async fn line_up(
        &self,
        Reading { orders, read }: Reading,
        leading: impl FnOnce() -> Option<Leadership>,
    ) -> io::Result<(Lookup, Vec<Option<Value>>)> {
        if orders.is_empty() {
            return Ok(Default::default());
        }
        let (registration, forecasts) = self.forecast(&orders, read.as_ref(), leading()).await?;
        Ok((Lookup { read, _registration: Some(registration) }, forecasts))
    }

    async fn read_rows(&self, requests: &[Option<Order>]) -> io::Result<Option<Read>> {
        let (mut rows, mut unread, mut bytes) = (Vec::new(), Vec::new(), 0);
        let keys: Vec<_> = requests.iter().flatten().flat_map(keys_read).map(row_key).collect();
        let applier = self.applier.lock().await;
        applier.buffer.warm(&keys);
        for (place, key) in keys.into_iter().enumerate() {
            match applier.buffer.get(&key, 0) {
                Buffered::Whole(row) => {
                    bytes += row.len();
                    rows.push(row.into());
                }
                Buffered::Offers(offers) => {
                    bytes += offers[0].len() + offers[1].len();
                    unread.push(Unread { place, offers: offers.map(<[u8]>::to_vec), key });
                    rows.push(Value::default());
                }
            }
            if bytes > FOUND_BYTES_MAX {
                return Ok(None);
            }
        }
        let (table, next_index) = (applier.table.clone(), applier.applied.last_log_id.next_index());
        drop(applier);

        let is_few = unread.len() <= CACHED_KEYS_MAX;
        if is_few {
            for one in std::mem::take(&mut unread) {
                match table.get_cached(&one.key)? {
                    Some(Some(stored)) => {
                        rows[one.place] = one.row_over(&stored);
                        bytes += rows[one.place].len();
                    }
                    Some(None) => {}
                    None => unread.push(one),
                }
            }
        }
        // Neighbours are in the same files, so a batch of them opens fewer.
        unread.sort_unstable_by(|one, other| one.key.cmp(&other.key));
        let share_min = if is_few { READER_UNCACHED_KEYS_MIN } else { READER_KEYS_MIN };
        let share = unread.len().div_ceil(READERS_MAX).max(share_min);
        let shares = std::iter::from_fn(|| {
            (!unread.is_empty()).then(|| unread.split_off(unread.len().saturating_sub(share)))
        });
        let readers = shares.map(|share| read(table.clone(), share));
        for (place, row) in try_join_all(readers).await?.into_iter().flatten() {
            bytes += row.len();
            rows[place] = row;
        }
        Ok((bytes <= FOUND_BYTES_MAX).then_some(Read { next_index, rows, bytes }))
    }
}

/// Returns the rows that exist. Stops once they are too large to be used.
async fn read(table: Arc<dyn Table>, unread: Vec<Unread>) -> io::Result<Vec<(usize, Value)>> {
    blocking(move || {
        let (mut rows, mut bytes) = (Vec::new(), 0);
        for batch in unread.chunks(BATCH_KEYS) {
            let keys: Vec<&[u8]> = batch.iter().map(|one| &*one.key).collect();
            for (one, stored) in batch.iter().zip(table.get_many(&keys)?) {
                let Some(stored) = stored else { continue };
                let row = one.row_over(&stored);
                bytes += row.len();
                rows.push((one.place, row));
            }
            if bytes > FOUND_BYTES_MAX {
                break;
            }
        }
        Ok(rows)
    })
    .await
}
