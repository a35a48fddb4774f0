//! Shared read leases.
//!
//! A sharer reads from its cache, and commits by an append to its own journal.
//! While it may still do so, every record of the key from its share onwards
//! lists it, and nobody writes the key.

use super::Rule;
use super::custody::{Lease, Role};
use super::network::{Answer, Attempt, Message, Recall};
use super::world::World;
use crate::record::{Key, Record, Stamp, Tenure, Tenures};
use crate::step::{require, spend, tell};

/// A recall in progress, as the holder sees it.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Recalling {
    stamp: Stamp,
    awaited: Tenures,
}

impl World {
    /// Answers any ask ever made. To do so, the holder gives up any recall in progress.
    pub(crate) fn share(&mut self, holder: Tenure, ask: Attempt) -> Option<()> {
        let Attempt { tenure: sharer, key, number } = ask;
        require(self.holds(holder, key))?;
        spend(&mut self.left.shares)?;
        if self.follows(Rule::NoShareDuringRecall) {
            self.leases[holder][key].recalling = None;
        }
        let mut record = self.leases[holder][key].record;
        if !record.sharers.contains(sharer) || self.follows(Rule::EveryShareRaisesVersion) {
            record.sharers.insert(sharer);
            record.stamp.version += 1;
        }
        self.leases[holder][key].record = record;
        tell!(self, "{holder} shares {key} with {sharer}, for {sharer}'s attempt {number}.");
        self.append_fact(holder, key, record);
        let share = Message::Answer(Answer::Share, ask, record);
        self.send_once_durable(holder, key, share, Rule::ShareAfterDurable);
        Some(())
    }

    /// The attempt goes on, since the sharer may want to hold the key as well.
    pub(crate) fn on_share(&mut self, attempt: Attempt, record: Record) -> Option<()> {
        let Attempt { tenure, key, number } = attempt;
        require(self.awaits(Answer::Share, attempt))?;
        let was_recalled = Some(record.stamp) <= self.leases[tenure][key].recalled;
        require(!was_recalled || self.lacks(Rule::RecalledShareIsIgnored))?;
        let lease = &mut self.leases[tenure][key];
        lease.keep_if_newer(record);
        lease.role = Role::Sharer;
        tell!(self, "{tenure} accepts the share of {key} = {record} for attempt {number}.");
        Some(())
    }

    /// Always allowed, because it keeps the record and the recalled stamp.
    pub(crate) fn drop_share(&mut self, sharer: Tenure, key: Key) -> Option<()> {
        require(self.leases[sharer][key].role == Role::Sharer)?;
        spend(&mut self.left.evictions)?;
        self.leases[sharer][key].role = Role::Bystander;
        tell!(self, "{sharer} drops its share of {key}.");
        Some(())
    }

    /// The stamp need not be durable yet.
    pub(crate) fn recall(&mut self, holder: Tenure, key: Key) -> Option<()> {
        let Lease { record: Record { stamp, sharers, .. }, recalling, .. } =
            self.leases[holder][key];
        require(self.holds(holder, key) && sharers != Tenures::NONE && recalling.is_none())?;
        spend(&mut self.left.recalls)?;
        let mut awaited = sharers;
        awaited.remove(holder);
        for sharer in awaited.iter() {
            self.network.insert(Message::Recall(Recall { holder, sharer, key, stamp }));
        }
        self.leases[holder][key].recalling = Some(Recalling { stamp, awaited });
        tell!(self, "{holder} recalls {key} at {stamp}.");
        Some(())
    }

    /// Answers at once. Reads whose appends are still in flight have already taken effect.
    pub(crate) fn on_recall(&mut self, recall: Recall) -> Option<()> {
        let Recall { sharer, key, stamp, .. } = recall;
        let mut lease = self.leases[sharer][key];
        if lease.role == Role::Sharer && self.follows(Rule::RecallEndsShare) {
            lease.role = Role::Bystander;
        }
        let is_highest = Some(stamp) > lease.recalled;
        if lease.attempting && (is_highest || self.lacks(Rule::HighestRecallIsKept)) {
            lease.recalled = Some(stamp);
        }
        self.leases[sharer][key] = lease;
        self.network.insert(Message::Released(recall));
        tell!(self, "{sharer} gets the recall of {key} at {stamp}, and answers it.");
        Some(())
    }

    pub(crate) fn on_released(&mut self, recall: Recall) -> Option<()> {
        let Recall { holder, sharer, key, stamp } = recall;
        let mut recalling = self.leases[holder][key].recalling?;
        require(stamp == recalling.stamp || self.lacks(Rule::ReleaseMatchesStamp))?;
        recalling.awaited.remove(sharer);
        self.leases[holder][key].recalling = Some(recalling);
        tell!(self, "{holder} hears that {sharer} let go of {key} at {stamp}.");
        Some(())
    }

    /// Journals nothing: the holder's next fact about the key carries the change.
    pub(crate) fn clear_sharers(&mut self, holder: Tenure, key: Key) -> Option<()> {
        let Recalling { awaited, .. } = self.leases[holder][key].recalling?;
        let are_retired = awaited.iter().all(|sharer| self.is_retired_somewhere(sharer));
        require(are_retired || self.lacks(Rule::SilentSharerIsAwaited))?;
        let lease = &mut self.leases[holder][key];
        lease.record.sharers = Tenures::NONE;
        lease.recalling = None;
        tell!(self, "{holder} clears the sharers of {key}.");
        Some(())
    }
}
