//! Holding a system's books against what its clients were told.
//!
//! The books are read once, in any order, and not kept. An account costs nine
//! bytes here, and a ride five with its line in the ledger.

use std::collections::{BTreeSet, HashMap};
use std::hash::BuildHasher;

use super::ledger::{NO_RECEIPT, digest};
use super::{Page, Violations};
use crate::job::{Account, DISCOUNT_CENTS, Kind, Population, Receipt, Ticket};

/// What an audit found.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct Books {
    /// If not, only answers were checked.
    pub(crate) were_read: bool,
    pub(crate) accounts: u64,
    pub(crate) receipts: u64,
    /// Those that were loaded beforehand.
    pub(crate) old_receipts: u64,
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

pub(crate) struct Audit<'a> {
    pub(crate) population: &'a Population,
    ledger: &'a [Page],
    /// By kind and index: how much of each account's change no receipt explains yet.
    unexplained_cents: [Vec<i64>; Kind::ALL.len()],
    has_balance: [Vec<bool>; Kind::ALL.len()],
    /// By page and line.
    has_receipt: Vec<Vec<bool>>,
    has_old_receipt: Vec<bool>,
    /// The last balances of the riders whose rides aborted.
    short_wallets: HashMap<u32, i64, foldhash::fast::RandomState>,
    /// The promos that have something left, and those that gave less than a full discount.
    unspent_promos: BTreeSet<u32>,
    short_promos: BTreeSet<u32>,
    created_cents: i128,
    /// The sum of the digests of the rides that should be filed, less those that are.
    unfiled: u64,
    books: Books,
}

impl<'a> Audit<'a> {
    /// Every id in `ledger` must have its final outcome, and each page be at its number.
    pub(crate) fn new(population: &'a Population, ledger: &'a [Page]) -> Self {
        let count = |kind| population.count(kind) as usize;
        let short_riders = ledger.iter().flat_map(|page| &page.short).flat_map(|ride| &ride.riders);
        let mut audit = Self {
            population,
            ledger,
            unexplained_cents: Kind::ALL.map(|kind| vec![0; count(kind)]),
            has_balance: Kind::ALL.map(|kind| vec![false; count(kind)]),
            has_receipt: ledger.iter().map(|page| vec![false; page.lines.len()]).collect(),
            has_old_receipt: vec![false; population.old_ride_count() as usize],
            short_wallets: short_riders.map(|rider| (*rider, 0)).collect(),
            unspent_promos: BTreeSet::new(),
            short_promos: BTreeSet::new(),
            created_cents: 0,
            unfiled: 0,
            books: Books { were_read: true, ..Books::unread(ledger) },
        };
        for page in ledger {
            page.transfers.iter().for_each(|transfer| audit.explain(transfer.postings()));
        }
        audit
    }

    /// Notes something in the books that should not be there.
    pub(crate) fn object(&mut self, description: String) {
        self.books.violations.add(description);
    }

    pub(crate) fn balance(&mut self, account: Account, cents: i64) {
        let (kind, index) = (account.kind as usize, account.index as usize);
        match self.has_balance[kind].get_mut(index) {
            None => return self.object(format!("{account:?} was never opened")),
            Some(true) => return self.object(format!("{account:?} is in the books twice")),
            Some(seen) => *seen = true,
        }
        if cents < 0 {
            self.object(format!("{account:?} is negative, at {cents} cents"));
        }
        let change = cents.saturating_sub(self.population.opening_cents(account));
        let unexplained = &mut self.unexplained_cents[kind][index];
        *unexplained = unexplained.saturating_add(change);
        self.created_cents += i128::from(change);
        self.books.accounts += 1;
        if account.kind == Kind::Wallet {
            self.short_wallets.entry(account.index).and_modify(|last| *last = cents);
        } else if account.kind == Kind::Promo && cents > 0 {
            self.unspent_promos.insert(account.index);
        }
    }

    pub(crate) fn receipt(&mut self, ticket: Ticket, receipt: &Receipt) {
        let (page, line) = (ticket.page as usize, ticket.line as usize);
        let expected = self.ledger.get(page).and_then(|page| page.lines.get(line));
        let fault = match expected.copied() {
            None | Some(NO_RECEIPT) => "did not commit, yet has a receipt",
            Some(_) if std::mem::replace(&mut self.has_receipt[page][line], true) => {
                "has a second receipt"
            }
            Some(expected) if expected != digest(receipt) => {
                "has a receipt that differs from its answer"
            }
            Some(_) => {
                self.books.receipts += 1;
                if self.population.files_rides {
                    let facts = [receipt.riders[0], receipt.driver, receipt.fare, receipt.discount];
                    self.unfiled = self.unfiled.wrapping_add(filing_digest(ticket, facts));
                }
                self.short_promos
                    .extend(receipt.promo.filter(|_| receipt.discount < DISCOUNT_CENTS));
                return self.explain(receipt.postings());
            }
        };
        self.object(format!("{ticket:?} {fault}: {receipt:?}"));
    }

    /// Notes an entry of a rider's collection: the rider, the driver, the fare and the discount.
    pub(crate) fn filed(&mut self, ticket: Ticket, facts: [u32; 4]) {
        self.unfiled = self.unfiled.wrapping_sub(filing_digest(ticket, facts));
    }

    /// Notes that an old ride's receipt is there, just as it was loaded.
    pub(crate) fn old_receipt(&mut self, number: u32) {
        match self.has_old_receipt.get_mut(number as usize) {
            Some(seen @ false) => {
                (*seen, self.books.old_receipts) = (true, self.books.old_receipts + 1)
            }
            _ => self.object(format!("old ride {number} has a receipt too many")),
        }
    }

    /// Takes on trust a receipt of an earlier run, whose global promo this run's has replaced.
    pub(crate) fn receipt_of_other_run(&mut self, mut receipt: Receipt) {
        if receipt.promo.take_if(|promo| *promo == self.population.global_promo()).is_some() {
            self.created_cents -= i128::from(receipt.discount);
        }
        self.explain(receipt.postings());
    }

    pub(crate) fn finish(mut self) -> Books {
        let violations = &mut self.books.violations;
        if self.unfiled != 0 {
            violations.add("the riders' collections differ from the receipts".to_owned());
        }
        if self.created_cents != 0 {
            violations.add(format!("money is not conserved: {:+} cents", self.created_cents));
        }
        for (number, _) in self.has_old_receipt.iter().enumerate().filter(|(_, seen)| !**seen) {
            violations.add(format!("old ride {number} has lost its receipt"));
        }
        for promo in self.short_promos.intersection(&self.unspent_promos) {
            violations.add(format!("promo {promo} gave a short discount, yet is not empty"));
        }
        for (page, has_receipt) in self.ledger.iter().zip(&self.has_receipt) {
            for (line, (digest, found)) in (0..).zip(page.lines.iter().zip(has_receipt)) {
                if *digest != NO_RECEIPT && !found {
                    let ticket = Ticket { page: page.number, line };
                    violations.add(format!("{ticket:?} committed, yet has no receipt"));
                }
            }
            // Wallets only fall, so one that was short then is short still.
            for ride in &page.short {
                let is_short = |(rider, share)| self.short_wallets[rider] < i64::from(share);
                if !ride.riders.iter().zip(ride.shares(0)).any(is_short) {
                    violations.add(format!("{ride:?} aborted, yet its riders can pay"));
                }
            }
        }
        for account in self.population.accounts() {
            let (kind, index) = (account.kind as usize, account.index as usize);
            let cents = self.unexplained_cents[kind][index];
            if !self.has_balance[kind][index] {
                violations.add(format!("{account:?} is missing"));
            } else if cents != 0 {
                violations.add(format!("{account:?} differs from its receipts by {cents:+} cents"));
            }
        }
        self.books
    }

    fn explain(&mut self, postings: impl IntoIterator<Item = (Account, i64)>) {
        for (Account { kind, index }, cents) in postings {
            if let Some(unexplained) = self.unexplained_cents[kind as usize].get_mut(index as usize)
            {
                *unexplained = unexplained.saturating_sub(cents);
            }
        }
    }
}

fn filing_digest(Ticket { page, line }: Ticket, facts: [u32; 4]) -> u64 {
    foldhash::quality::FixedState::default().hash_one((page, line, facts))
}
