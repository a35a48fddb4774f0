//! The bytes of the values that started jobs fetch.
//!
//! The window counts jobs, but one job may fetch megabytes, which cannot be evicted until it has run,
//! and are journaled when they are. So each is charged for what it has and for what it still expects,
//! and a flow starts no more while its charges pass what is free. A job that has started is never
//! held back for this, so none waits for another while it has keys.
//!
//! A job is *stranded* while it waits for a lost group or a worker that does not answer. Those are
//! charged to an allowance of their own while it lasts, so that they hold up no others of their flow.

use crate::leases::Fetch;

/// What a flow may be charged whatever the others have, as a part of the whole.
const SPARSE_SHARE: usize = 32;
/// Stranded jobs may have this many times the whole, besides.
const STRANDED_MULTIPLE: usize = 4;
/// A value is taken to be this large until its flow has fetched some.
const UNSEEN_VALUE_BYTES: usize = 8 << 10;
/// So is each of a job's beyond this many, at least, since a wrong guess about those costs most.
const USUAL_KEYS_MAX: usize = 8;
/// A flow's usual size is an average over about this many jobs.
const JOBS_AVERAGED: usize = 8;

/// One job's.
#[derive(Debug, Default)]
pub(super) struct Charge {
    bytes: usize,
    stranded_bytes: usize,
}

/// One flow's.
#[derive(Default)]
pub(super) struct Account {
    bytes: usize,
    usual_value_bytes: Option<usize>,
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
        bytes
            + match (self.usual_value_bytes, is_late) {
                (Some(usual), true) => awaited * usual,
                (Some(usual), false) => if_wide.max(awaited * usual),
                (None, true) => if_wide,
                (None, false) => awaited * UNSEEN_VALUE_BYTES,
            }
    }
}

/// All flows'.
#[derive(Default)]
pub(crate) struct Values {
    bytes_max: usize,
    bytes: usize,
    stranded_bytes: usize,
    /// What is not written back. It counts too, or evictions would fill the journal for everybody.
    pub journal_bytes: usize,
}

impl Values {
    pub(super) fn new(bytes_max: usize) -> Self {
        Self { bytes_max, ..Self::default() }
    }

    /// For a job that is charged `own` already.
    pub(super) fn has_room(&self, account: &Account, own: &Charge) -> bool {
        let free = self.bytes_max.saturating_sub(self.bytes - own.bytes + self.journal_bytes);
        account.bytes - own.bytes <= free.max(self.bytes_max / SPARSE_SHARE)
    }

    pub(super) fn is_in_the_way(&self, account: &Account, charge: &Charge) -> bool {
        charge.bytes > 0 && !self.has_room(account, &Charge::default())
    }

    pub(super) fn recharge(&mut self, account: &mut Account, charge: &mut Charge, bytes: usize) {
        account.bytes = account.bytes + bytes - charge.bytes;
        self.bytes = self.bytes + bytes - charge.bytes;
        self.stranded_bytes -= charge.stranded_bytes;
        *charge = Charge { bytes, stranded_bytes: 0 };
    }

    /// Moves a charge from its flow to the stranded jobs' allowance. Says whether it fitted.
    pub(super) fn strand(&mut self, account: &mut Account, charge: &mut Charge) -> bool {
        let fits = self.stranded_bytes + charge.bytes <= STRANDED_MULTIPLE * self.bytes_max;
        if fits {
            let bytes = charge.bytes + charge.stranded_bytes;
            self.recharge(account, charge, 0);
            charge.stranded_bytes = bytes;
            self.stranded_bytes += bytes;
        }
        fits
    }
}
