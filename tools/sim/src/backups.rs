//! How far a backup has got.

use std::collections::BTreeMap;

use leaseflow_engine::Redo;
use leaseflow_protocol::store::Shard;
use leaseflow_protocol::{Key, SnapshotEpoch, Space, Value};

use crate::history::Moment;

pub(crate) struct Backup {
    pub(crate) nonce: u64,
    pub(crate) pause_us_max: u64,
    /// Its snapshot, and when that was opened, also in Unix milliseconds.
    pub(crate) opened: Option<(SnapshotEpoch, Moment, u64)>,
    /// `None` until every member has entered the snapshot.
    pub(crate) unsettled: Option<Vec<Redo>>,
    /// Each scan, and its cursor.
    pub(crate) unread: Vec<(Shard, Space, Option<Value>)>,
    pub(crate) values: BTreeMap<Key, Value>,
}
