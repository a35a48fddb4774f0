//! Shared read leases.
//!
//! A sharer reads from its cache, and commits by an append to its own journal.
//! While it may still do so, every record of the key from its read lease onwards
//! lists it, and nobody writes the key.

use super::Rule;
use super::network::{Answer, Attempt, Message, Revocation};
use super::state::{Lease, Revoking, Role, World};
use crate::record::{Key, Record, Tenure, Tenures};
use crate::step::{require, spend, tell};

impl World {
    /// Answers any request ever made. To do so, the holder gives up any revocation in progress.
    pub(crate) fn read_lease(&mut self, holder: Tenure, ask: Attempt) -> Option<()> {
        let Attempt { tenure: sharer, key, number } = ask;
        require(self.holds(holder, key))?;
        spend(&mut self.left.read_leases)?;
        if self.follows(Rule::NoReadLeaseDuringRevocation) {
            self.leases[holder][key].revoking = None;
        }
        let mut record = self.leases[holder][key].record;
        if !record.sharers.contains(sharer) || self.follows(Rule::EveryReadLeaseRaisesVersion) {
            record.sharers.insert(sharer);
            record.stamp.version += 1;
        }
        self.leases[holder][key].record = record;
        tell!(self, "{holder} shares {key} with {sharer}, for {sharer}'s attempt {number}.");
        self.append_image(holder, key, record);
        let read_lease = Message::Answer(Answer::ReadLease, ask, record);
        self.send_once_durable(holder, key, read_lease, Rule::ReadLeaseAfterDurable);
        Some(())
    }

    /// The attempt goes on, since the sharer may want to hold the key as well.
    pub(crate) fn on_read_lease(&mut self, attempt: Attempt, record: Record) -> Option<()> {
        let Attempt { tenure, key, number } = attempt;
        require(self.awaits(Answer::ReadLease, attempt))?;
        let was_revoked = Some(record.stamp) <= self.leases[tenure][key].revoked;
        require(!was_revoked || self.lacks(Rule::RevokedReadLeaseIsIgnored))?;
        let lease = &mut self.leases[tenure][key];
        lease.keep_if_newer(record);
        lease.role = Role::Sharer;
        tell!(self, "{tenure} accepts the read lease of {key} = {record} for attempt {number}.");
        Some(())
    }

    /// Always allowed, because it keeps the record and the revoked stamp.
    pub(crate) fn drop_read_lease(&mut self, sharer: Tenure, key: Key) -> Option<()> {
        require(self.leases[sharer][key].role == Role::Sharer)?;
        spend(&mut self.left.evictions)?;
        self.leases[sharer][key].role = Role::Bystander;
        tell!(self, "{sharer} drops its read lease of {key}.");
        Some(())
    }

    /// The stamp need not be durable yet.
    pub(crate) fn revocation(&mut self, holder: Tenure, key: Key) -> Option<()> {
        let Lease { record: Record { stamp, sharers, .. }, revoking, .. } =
            self.leases[holder][key];
        require(self.holds(holder, key) && sharers != Tenures::NONE && revoking.is_none())?;
        spend(&mut self.left.revocations)?;
        let mut awaited = sharers;
        awaited.remove(holder);
        for sharer in awaited.iter() {
            self.network.insert(Message::Revocation(Revocation { holder, sharer, key, stamp }));
        }
        self.leases[holder][key].revoking = Some(Revoking { stamp, awaited });
        tell!(self, "{holder} revokes {key} at {stamp}.");
        Some(())
    }

    /// Answers at once. Reads whose appends are still in flight have already taken effect.
    pub(crate) fn on_revocation(&mut self, revocation: Revocation) -> Option<()> {
        let Revocation { sharer, key, stamp, .. } = revocation;
        let mut lease = self.leases[sharer][key];
        if lease.role == Role::Sharer && self.follows(Rule::RevocationEndsReadLease) {
            lease.role = Role::Bystander;
        }
        let is_highest = Some(stamp) > lease.revoked;
        if lease.attempting && (is_highest || self.lacks(Rule::HighestRevocationIsKept)) {
            lease.revoked = Some(stamp);
        }
        self.leases[sharer][key] = lease;
        self.network.insert(Message::Released(revocation));
        tell!(self, "{sharer} gets the revocation of {key} at {stamp}, and answers it.");
        Some(())
    }

    pub(crate) fn on_released(&mut self, revocation: Revocation) -> Option<()> {
        let Revocation { holder, sharer, key, stamp } = revocation;
        let mut revoking = self.leases[holder][key].revoking?;
        require(stamp == revoking.stamp || self.lacks(Rule::ReleaseMatchesStamp))?;
        revoking.awaited.remove(sharer);
        self.leases[holder][key].revoking = Some(revoking);
        tell!(self, "{holder} hears that {sharer} let go of {key} at {stamp}.");
        Some(())
    }

    /// Journals nothing: the holder's next after-image about the key carries the change.
    pub(crate) fn clear_sharers(&mut self, holder: Tenure, key: Key) -> Option<()> {
        let Revoking { awaited, .. } = self.leases[holder][key].revoking?;
        let are_sealed = awaited.iter().all(|sharer| self.journals[sharer].sealed);
        require(are_sealed || self.lacks(Rule::SilentSharerIsAwaited))?;
        let lease = &mut self.leases[holder][key];
        lease.record.sharers = Tenures::NONE;
        lease.revoking = None;
        tell!(self, "{holder} clears the sharers of {key}.");
        Some(())
    }
}
