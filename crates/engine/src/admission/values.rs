//! Room in bytes: the values that started jobs fetch and write.
//!
//! One job may fetch megabytes, which cannot be evicted until it has run, and are journaled when they
//! are. It may write as much. So each is charged for what it has, for what it still expects, and for
//! what its flow's jobs write. A flow starts no more while its charges pass what is free. A job that
//! has started is never held back for this, so none waits for another while it has keys.
//!
//! The charge of a job that is kept waiting moves to the party that it waits for. There it holds
//! back only those jobs of its flow that need the same party.

use super::door::Party;
use crate::ids::Map;
use crate::leases::Fetch;

/// What an account may be charged whatever the others have, as a part of the whole.
const SPARSE_SHARE: usize = 32;
/// A job may find out whom it waits for only once it has started. So when the charges come to this
/// many times the whole, those that are kept waiting go back to the door.
const PARTIES_MULTIPLE: usize = 4;
/// A value is taken to be this large until its flow has fetched some.
const UNSEEN_VALUE_BYTES: usize = 8 << 10;
/// So is each of a job's beyond this many, at least, since a wrong guess about those costs most.
const USUAL_KEYS_MAX: usize = 8;
/// Until one of a flow's jobs has run, each is taken to write this much to each of those keys.
const UNSEEN_WRITE_BYTES: usize = 32 << 10;
/// A flow's usual size is an average over about this many jobs.
const JOBS_AVERAGED: usize = 8;

/// One job's.
#[derive(Debug, Default)]
pub(super) struct Charge {
    pub bytes: usize,
    pub party: Option<Party>,
}

/// One flow's.
#[derive(Default)]
pub(super) struct Account {
    bytes: usize,
    /// Besides those. None is zero.
    by_party: Map<Party, usize>,
    usual_value_bytes: Option<usize>,
    /// By one job. It rises at once, and falls by degrees.
    usual_written_bytes: Option<usize>,
}

impl Account {
    /// Learns from what a job has fetched, and gives what it will probably have in the end. Less
    /// is presumed of one that `is_late`, since many of those may gather.
    pub(super) fn expect(&mut self, Fetch { keys, bytes, awaited }: Fetch, is_late: bool) -> usize {
        if let Some(seen) = bytes.checked_div(keys) {
            let usual = self.usual_value_bytes.unwrap_or(seen);
            self.usual_value_bytes = Some((usual * (JOBS_AVERAGED - 1) + seen) / JOBS_AVERAGED);
        }
        let if_wide = awaited.saturating_sub(USUAL_KEYS_MAX) * UNSEEN_VALUE_BYTES;
        let if_unseen = || (keys + awaited).saturating_sub(USUAL_KEYS_MAX) * UNSEEN_WRITE_BYTES;
        let written = if is_late { 0 } else { self.usual_written_bytes.unwrap_or_else(if_unseen) };
        bytes
            + written
            + match (self.usual_value_bytes, is_late) {
                (Some(usual), true) => awaited * usual,
                (Some(usual), false) => if_wide.max(awaited * usual),
                (None, true) => if_wide,
                (None, false) => awaited * UNSEEN_VALUE_BYTES,
            }
    }

    pub(super) fn record_written(&mut self, bytes: usize) {
        let faded = self.usual_written_bytes.unwrap_or(0) * (JOBS_AVERAGED - 1) / JOBS_AVERAGED;
        self.usual_written_bytes = Some(faded.max(bytes));
    }

    fn change(&mut self, party: Option<Party>, change: impl Fn(usize) -> usize) {
        let Some(party) = party else { return self.bytes = change(self.bytes) };
        let bytes = change(self.by_party.remove(&party).unwrap_or(0));
        self.by_party.extend((bytes > 0).then_some((party, bytes)));
    }
}

/// All flows'.
#[derive(Default)]
pub(crate) struct Values {
    bytes_max: usize,
    bytes: usize,
    /// What is not written back. It counts too, or evictions would fill the journal for everybody.
    pub journal_bytes: usize,
}

impl Values {
    pub(super) fn new(bytes_max: usize) -> Self {
        Self { bytes_max, ..Self::default() }
    }

    fn fits(&self, bytes: usize, own_bytes: usize) -> bool {
        let free = self.bytes_max.saturating_sub(self.bytes - own_bytes + self.journal_bytes);
        bytes <= free.max(self.bytes_max / SPARSE_SHARE)
    }

    /// For a job that is charged `own` already.
    pub(super) fn has_room(&self, account: &Account, own: &Charge) -> bool {
        let own_bytes = if own.party.is_none() { own.bytes } else { 0 };
        self.fits(account.bytes - own_bytes, own_bytes)
    }

    pub(super) fn has_room_at(&self, account: &Account, party: Party) -> bool {
        account.by_party.get(&party).is_none_or(|bytes| self.fits(*bytes, 0))
    }

    pub(super) fn is_overdrawn_at(&self, account: &Account, party: Party) -> bool {
        self.bytes > PARTIES_MULTIPLE * self.bytes_max && !self.has_room_at(account, party)
    }

    pub(super) fn is_in_the_way(&self, account: &Account, charge: &Charge) -> bool {
        charge.bytes > 0 && !self.has_room(account, &Charge::default())
    }

    pub(super) fn recharge(&mut self, account: &mut Account, charge: &mut Charge, new: Charge) {
        account.change(charge.party, |bytes| bytes - charge.bytes);
        account.change(new.party, |bytes| bytes + new.bytes);
        self.bytes = self.bytes + new.bytes - charge.bytes;
        *charge = new;
    }
}
