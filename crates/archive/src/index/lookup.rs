//! What some keys held at a cut: each one's last write by then, or else what a base has. A restore to
//! that cut would store the same.

use std::collections::{BTreeMap, HashSet};

use futures::TryStreamExt;
use leaseflow_protocol::feed::Transaction;
use leaseflow_protocol::store::Shard;
use leaseflow_protocol::time::{Tick, Timeline};
use leaseflow_protocol::{Key, Value};

use super::marks;
use super::trail::{Trail, Visit};
use crate::error::{Error, unless_lost};
use crate::layout::{Base, Name, Start};
use crate::objects::Archive;

/// With `None` for a key that had no value.
type Stored = BTreeMap<Key, Option<Value>>;

impl Archive {
    /// What each of `keys` stored at the cut `tick`. They are users' keys, escrows or pages. `None` if
    /// one was not written since its timeline began, and no base is good by that cut.
    pub async fn stored_at(
        &self,
        (timeline, tick): (Timeline, Tick),
        shards: Vec<Shard>,
        mut keys: Vec<Key>,
    ) -> Result<Option<Stored>, Error> {
        let base = self.base_for(timeline, tick).await?;
        let after = match &base {
            Some(base) => base.after,
            None => self.get::<Start>(timeline, Name::Start).await?.first,
        };
        let (mut stored, mut last) = (Stored::new(), tick);
        // The search begins again with those that are left, or it would read each write of a busy key.
        while !keys.is_empty()
            && let Some((tick, written)) =
                self.last_writes_of(timeline, [after.next(), last], &keys).await?
        {
            keys.retain(|key| !written.contains_key(key));
            stored.extend(written);
            last = tick.previous();
        }
        if !keys.is_empty() {
            let Some(base) = base else { return Ok(None) };
            let found = self.in_base((timeline, &base), shards, &keys).await?;
            stored.extend(keys.into_iter().map(|key| (key.clone(), found.get(&key).cloned())));
        }
        Ok(Some(stored))
    }

    /// The latest that can restore a cut.
    async fn base_for(&self, timeline: Timeline, tick: Tick) -> Result<Option<Base>, Error> {
        for after in self.bases(timeline).await?.into_iter().rev().filter(|after| *after <= tick) {
            let base: Option<Base> = unless_lost(self.get(timeline, Name::Base(after)).await)?;
            if let Some(base) = base.filter(|base| base.good_from <= tick) {
                return Ok(Some(base));
            }
        }
        Ok(None)
    }

    /// The last of some cuts that wrote any of `keys`, and what it left in those.
    async fn last_writes_of(
        &self,
        timeline: Timeline,
        ticks: [Tick; 2],
        keys: &[Key],
    ) -> Result<Option<(Tick, Stored)>, Error> {
        let marks = keys.iter().map(marks::written).collect();
        let keys: HashSet<Key> = keys.iter().cloned().collect();
        let trim = Box::new(move |transaction: &mut Transaction| {
            transaction.writes.retain(|write| keys.contains(&write.key));
            transaction.explained = Vec::new();
        });
        let trail = Trail { archive: self.clone(), timeline, marks, trim, is_backwards: true };
        let mut visits = trail.follow(ticks);
        while let Some(Visit { tick, found }) = visits.try_next().await? {
            let writes = found?.1.into_iter().flat_map(|(_, transaction)| transaction.writes);
            let mut written = Stored::new();
            writes.for_each(|write| drop(written.insert(write.key, write.value)));
            if !written.is_empty() {
                return Ok(Some((tick, written)));
            }
        }
        Ok(None)
    }
}
