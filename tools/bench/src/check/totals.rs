//! What an audit can judge only once all of the books have been read.
//!
//! Generators that share a run each read a share of the books, and know only their own answers.
//! Their ledgers are too large to exchange, so they add up [`Totals`], whose checksums must cancel.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash};

use serde::{Deserialize, Serialize};

use super::{Page, Violations};
use crate::job::Ride;

/// What an audit found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Books {
    /// If not, only answers were checked.
    pub(crate) were_read: bool,
    pub(crate) accounts: u64,
    pub(crate) receipts: u64,
    /// Those that were loaded beforehand.
    pub(crate) old_receipts: u64,
    /// Those of earlier runs on the same accounts.
    pub(crate) earlier_receipts: u64,
    /// Wrong answers during the run, and then faults in the books.
    pub(crate) violations: Violations,
}

impl Books {
    /// Holds only the wrong answers in `ledger`.
    pub(crate) fn unread(ledger: &[Page]) -> Self {
        let mut books = Self::default();
        ledger.iter().for_each(|page| books.violations.merge(&page.violations));
        books
    }
}

/// Of a multiset. It is the default once all that was added has been taken away, in any order.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Checksum {
    count: i64,
    hashes: u64,
}

impl Checksum {
    pub(super) fn add(&mut self, item: impl Hash, times: i64) {
        let hash = foldhash::quality::FixedState::default().hash_one(item) | 1;
        self.merge(Self { count: times, hashes: hash.wrapping_mul(times as u64) });
    }

    fn merge(&mut self, other: Self) {
        self.count = self.count.wrapping_add(other.count);
        self.hashes = self.hashes.wrapping_add(other.hashes);
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub(super) books: Books,
    pub(super) created_cents: i128,
    /// Rides that aborted for lack of funds, and the wallets that may be short of a fare.
    pub(super) short_rides: Vec<Ride>,
    pub(super) low_wallets: BTreeMap<u32, i64>,
    /// The promos that have something left, and those that gave less than a full discount.
    pub(super) unspent_promos: BTreeSet<u32>,
    pub(super) short_promos: BTreeSet<u32>,
    /// What was found less what should be there, by what is wrong unless those cancel.
    pub(super) checksums: BTreeMap<String, Checksum>,
}

impl Totals {
    pub(crate) fn merge(&mut self, other: Self) {
        self.books.accounts += other.books.accounts;
        self.books.receipts += other.books.receipts;
        self.books.old_receipts += other.books.old_receipts;
        self.books.earlier_receipts += other.books.earlier_receipts;
        self.books.violations.merge(&other.books.violations);
        self.created_cents += other.created_cents;
        self.short_rides.extend(other.short_rides);
        self.low_wallets.extend(other.low_wallets);
        self.unspent_promos.extend(other.unspent_promos);
        self.short_promos.extend(other.short_promos);
        other.checksums.into_iter().for_each(|(fault, sum)| self.checksum(fault).merge(sum));
    }

    pub(super) fn checksum(&mut self, fault: impl Into<String>) -> &mut Checksum {
        self.checksums.entry(fault.into()).or_default()
    }

    /// These must be of all the books, and of every ledger.
    pub(crate) fn judge(mut self) -> Books {
        let violations = &mut self.books.violations;
        for (fault, sum) in self.checksums.iter().filter(|(_, sum)| **sum != Checksum::default()) {
            violations.add(format!("{fault}, by {:+} in all", sum.count));
        }
        if self.created_cents != 0 {
            violations.add(format!("money is not conserved: {:+} cents", self.created_cents));
        }
        for promo in self.short_promos.intersection(&self.unspent_promos) {
            violations.add(format!("promo {promo} gave a short discount, yet is not empty"));
        }
        // Wallets only fall, so one that was short then is short still.
        let is_short = |(rider, share): (&u32, u32)| {
            self.low_wallets.get(rider).is_some_and(|cents| *cents < i64::from(share))
        };
        for ride in &self.short_rides {
            if !ride.riders.iter().zip(ride.shares(0)).any(is_short) {
                violations.add(format!("{ride:?} aborted, yet its riders can pay"));
            }
        }
        self.books
    }
}
