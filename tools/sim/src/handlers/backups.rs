//! Readers of consistent snapshots, which do as the server does, but dawdle and sometimes die.
//!
//! They reach the store with no network between, since only the order of
//! requests matters to a snapshot. What they read is judged in `check::snapshots`.

use std::collections::BTreeMap;

use leaseflow_engine::{Redo, Split};
use leaseflow_protocol::membership::SnapshotStatus;
use leaseflow_protocol::store::{MetaRequest, RecordRequest, Reply, Request};
use leaseflow_protocol::{AfterImage, Key, SnapshotEpoch, Space, Value};

use crate::agenda::MS;
use crate::backups::Backup;
use crate::history::Snapshot;
use crate::shelves;
use crate::violation::Checked;
use crate::world::{Event, World};

impl World {
    pub(crate) fn plan_backup(&mut self, delay_us: u64) {
        let shards = self.store.layout().shards();
        let backup = Backup {
            nonce: self.dice.seed(),
            pause_us_max: self.dice.magnitude(MS..=500 * MS),
            opened: None,
            unsettled: None,
            unread: shards
                .flat_map(|shard| {
                    [Space::User, Space::Id, Space::Page].map(|space| (shard, space, None))
                })
                .filter(|(_, space, _)| {
                    *space != Space::Page || self.clients.workload.has_shelves()
                })
                .collect(),
            values: BTreeMap::new(),
        };
        self.agenda.after(delay_us, Event::Backup(Box::new(backup)));
    }

    /// Takes one step, and plans the next.
    pub(crate) fn back_up(&mut self, mut backup: Box<Backup>) -> Checked {
        let (nonce, is_stalled) = (backup.nonce, self.dice.chance(0.02));
        let standing =
            self.apply(Request::Meta(MetaRequest::HoldSnapshot { nonce, is_stalled }))?;
        let held = match standing {
            Reply::Snapshot(SnapshotStatus::Entering(epoch) | SnapshotStatus::Entered(epoch)) => {
                Some(epoch)
            }
            _ => None,
        };
        if backup.opened.is_none() && self.faults.are_on && self.dice.chance(0.5) {
            self.leave_stragglers(backup.pause_us_max);
        }
        backup.opened =
            backup.opened.or_else(|| Some((held?, self.history.next_moment(), self.unix_ms())));
        if backup.opened.map(|(epoch, ..)| epoch) != held {
            self.tally.add("cuts_lost", 1);
            return Ok(());
        }
        if let (Reply::Snapshot(SnapshotStatus::Entered(_)), Some((epoch, began, began_ms))) =
            (standing, backup.opened)
        {
            if backup.unread.is_empty() {
                self.tally.add("cuts_read", 1);
                self.history.snapshots.push(Snapshot { began, began_ms, values: backup.values });
                self.queue_log.iter().for_each(|log| log.borrow_mut().notice_snapshot());
                return self.apply(Request::Meta(MetaRequest::EndSnapshot { nonce })).map(drop);
            }
            self.read_on(&mut backup, epoch)?;
        }
        if !self.dice.chance(0.002) {
            let pause_us = self.dice.within(MS..=backup.pause_us_max);
            self.agenda.after(pause_us, Event::Backup(backup));
        }
        Ok(())
    }

    /// Has a worker's runs end at about the time that the snapshot would be read, were they not
    /// awaited.
    fn leave_stragglers(&mut self, pause_us_max: u64) {
        let until_us = self.now_us() + self.dice.within(0..=400 * MS + 8 * pause_us_max);
        let victim = self.dice.below(self.workers.len());
        let stuck_until_us = &mut self.workers[victim].executors_stuck_until_us;
        *stuck_until_us = until_us.max(*stuck_until_us);
        self.faults.over_us = self.faults.over_us.max(until_us);
    }

    fn read_on(&mut self, backup: &mut Backup, epoch: SnapshotEpoch) -> Checked {
        let unsettled = backup.unsettled.get_or_insert_with(|| {
            // There may have been no queues when it was planned, or even when it was opened.
            let shards = self.store.layout().shards().filter(|_| self.queue_log.is_some());
            backup.unread.extend(shards.map(|shard| (shard, Space::Queue, None)));
            let members = self.store.meta().view().members.into_iter();
            members.map(|member| Redo::new(member.tenure, self.store.layout().clone())).collect()
        });
        for redo in unsettled.iter_mut() {
            if let Some((call, request)) = redo.poll(0) {
                redo.handle(0, call, Ok(self.apply(request)?));
            }
        }
        if let Some((shard, space, cursor)) =
            backup.unread.pop_if(|_| unsettled.iter().all(Redo::is_done))
        {
            let scan = Request::Records(
                shard,
                RecordRequest::Scan { space, prefix: String::new(), cursor },
            );
            let Reply::Page { images, cursor } = self.apply(scan)? else {
                unreachable!("a scan gives a page")
            };
            backup.unread.extend(cursor.map(|cursor| (shard, space, Some(cursor))));
            for AfterImage { key, record } in images {
                self.tally
                    .add("pasts_read", (record.value_at(epoch) != record.value.as_ref()).into());
                let value = record.value_at(epoch).map(|value| self.total(&key, value, epoch));
                self.tally.add("pages_read", (key.space() == Space::Page).into());
                backup.values.extend(value.iter().flat_map(|value| shelves::slots_in(&key, value)));
                backup.values.extend(value.map(|value| (key, value)));
            }
        }
        Ok(())
    }

    fn total(&mut self, key: &Key, value: &Value, epoch: SnapshotEpoch) -> Value {
        let Some(split) = Split::decode(value).filter(|_| key.space() == Space::User) else {
            return value.clone();
        };
        self.tally.add("splits_read", 1);
        let escrows = split.escrows(key.name()).into_iter();
        split.total(escrows.map(|escrow| self.record(&escrow)?.value_at(epoch).cloned()))
    }
}
