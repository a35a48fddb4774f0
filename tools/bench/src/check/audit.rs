//! Holding a system's books against what its clients were told.
//!
//! The books are read once, in any order, and not kept. An account costs nine
//! bytes here, and a ride five with its line in the ledger.

use super::ledger::{NO_RECEIPT, digest};
use super::totals::Checksum;
use super::{Books, Page, Totals, Violations};
use crate::job::{Account, DISCOUNT_CENTS, Kind, Population, Receipt, Ticket};
use crate::traffic::{FARE_CENTS, Share};

pub(crate) struct Audit<'a> {
    pub(crate) population: &'a Population,
    ledger: &'a [Page],
    /// By kind and index: how much of each account's change no receipt explains yet.
    unexplained_cents: [Vec<i64>; Kind::ALL.len()],
    has_balance: [Vec<bool>; Kind::ALL.len()],
    /// By page and line.
    has_receipt: Vec<Vec<bool>>,
    has_old_receipt: Vec<bool>,
    /// The rides that are filed, less those that should be.
    filings: Checksum,
    /// By page, if only a share of the books is read. Receipts then go here, and not to the ledger.
    shared_receipts: Option<Vec<Checksum>>,
    totals: Totals,
}

impl<'a> Audit<'a> {
    /// Every id in `ledger` must have its final outcome, and each page be at its number.
    pub(crate) fn new(population: &'a Population, ledger: &'a [Page]) -> Self {
        let count = |kind| population.count(kind) as usize;
        let mut audit = Self {
            population,
            ledger,
            unexplained_cents: Kind::ALL.map(|kind| vec![0; count(kind)]),
            has_balance: Kind::ALL.map(|kind| vec![false; count(kind)]),
            has_receipt: ledger.iter().map(|page| vec![false; page.lines.len()]).collect(),
            has_old_receipt: vec![false; population.old_ride_count() as usize],
            filings: Checksum::default(),
            shared_receipts: None,
            totals: Totals {
                books: Books { were_read: true, ..Books::unread(ledger) },
                short_rides: ledger.iter().flat_map(|page| page.short.clone()).collect(),
                ..Totals::default()
            },
        };
        for page in ledger {
            page.transfers.iter().for_each(|transfer| audit.explain(transfer.postings()));
        }
        audit
    }

    /// For one of the generators of a run, which reads only a share of the books.
    pub(crate) fn of_share(population: &'a Population, own_pages: &'a [Page]) -> Self {
        Self { shared_receipts: Some(Vec::new()), ..Self::new(population, own_pages) }
    }

    /// Notes something in the books that should not be there.
    pub(crate) fn object(&mut self, description: String) {
        self.totals.books.violations.add(description);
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
        self.totals.created_cents += i128::from(change);
        self.totals.books.accounts += 1;
        if account.kind == Kind::Wallet && cents < FARE_CENTS.end.into() {
            self.totals.low_wallets.insert(account.index, cents);
        } else if account.kind == Kind::Promo && cents > 0 {
            self.totals.unspent_promos.insert(account.index);
        }
    }

    pub(crate) fn receipt(&mut self, ticket: Ticket, receipt: &Receipt) {
        let (page, line) = (ticket.page as usize, ticket.line as usize);
        if let Some(pages) = &mut self.shared_receipts {
            pages.resize(pages.len().max(page + 1), Checksum::default());
            pages[page].add((line, digest(receipt)), 1);
            return self.accept(ticket, receipt);
        }
        let expected = self.ledger.get(page).and_then(|page| page.lines.get(line));
        let fault = match expected.copied() {
            None | Some(NO_RECEIPT) => "did not commit, yet has a receipt",
            Some(_) if std::mem::replace(&mut self.has_receipt[page][line], true) => {
                "has a second receipt"
            }
            Some(expected) if expected != digest(receipt) => {
                "has a receipt that differs from its answer"
            }
            Some(_) => return self.accept(ticket, receipt),
        };
        self.object(format!("{ticket:?} {fault}: {receipt:?}"));
    }

    fn accept(&mut self, ticket: Ticket, receipt: &Receipt) {
        self.totals.books.receipts += 1;
        if self.population.files_rides {
            let facts = [receipt.riders[0], receipt.driver, receipt.fare, receipt.discount];
            self.filings.add((ticket, facts), -1);
        }
        self.totals
            .short_promos
            .extend(receipt.promo.filter(|_| receipt.discount < DISCOUNT_CENTS));
        self.explain(receipt.postings());
    }

    /// Notes an entry of a rider's collection: the rider, the driver, the fare and the discount.
    pub(crate) fn filed(&mut self, ticket: Ticket, facts: [u32; 4]) {
        self.filings.add((ticket, facts), 1);
    }

    /// Notes that an old ride's receipt is there, just as it was loaded.
    pub(crate) fn old_receipt(&mut self, number: u32) {
        match self.has_old_receipt.get_mut(number as usize) {
            Some(seen @ false) => {
                (*seen, self.totals.books.old_receipts) = (true, self.totals.books.old_receipts + 1)
            }
            _ => self.object(format!("old ride {number} has a receipt too many")),
        }
    }

    /// Takes on trust a receipt of an earlier run, whose global promo this run's has replaced.
    pub(crate) fn receipt_of_other_run(&mut self, mut receipt: Receipt) {
        if receipt.promo.take_if(|promo| *promo == self.population.global_promo()).is_some() {
            self.totals.created_cents -= i128::from(receipt.discount);
        }
        self.totals.books.earlier_receipts += 1;
        self.explain(receipt.postings());
    }

    /// What `share` adds to the totals. The first takes away the accounts and old rides.
    pub(crate) fn finish_share(self, share: Share) -> Totals {
        let (mut sums, due) = (Totals::default(), i64::from(share.index == 0));
        let of_page = |page| format!("the receipts of page {page} differ from its answers");
        for (page, found) in self.shared_receipts.iter().flatten().enumerate() {
            *sums.checksum(of_page(page)) = *found;
        }
        for page in self.ledger {
            let sum = sums.checksum(of_page(page.number.into()));
            let lines = page.lines.iter().copied().enumerate();
            lines.filter(|(_, digest)| *digest != NO_RECEIPT).for_each(|line| sum.add(line, -1));
        }
        let mut count = |fault: String, found: &[bool]| {
            let sum = sums.checksum(fault);
            found.iter().enumerate().for_each(|(index, it)| sum.add(index, i64::from(*it) - due));
        };
        count("old receipts are missing or there twice".to_owned(), &self.has_old_receipt);
        for (kind, found) in Kind::ALL.iter().zip(&self.has_balance) {
            count(format!("{kind:?} accounts are missing or there twice"), found);
        }
        for (kind, unexplained) in Kind::ALL.iter().zip(&self.unexplained_cents) {
            let sum = sums.checksum(format!("{kind:?} accounts differ from their receipts"));
            unexplained.iter().enumerate().for_each(|(index, cents)| sum.add(index, *cents));
        }
        let mut totals = self.into_totals();
        totals.merge(sums);
        totals
    }

    pub(crate) fn finish(self) -> Books {
        let mut violations = Violations::default();
        for (number, _) in self.has_old_receipt.iter().enumerate().filter(|(_, seen)| !**seen) {
            violations.add(format!("old ride {number} has lost its receipt"));
        }
        for (page, has_receipt) in self.ledger.iter().zip(&self.has_receipt) {
            for (line, (digest, found)) in (0..).zip(page.lines.iter().zip(has_receipt)) {
                if *digest != NO_RECEIPT && !found {
                    let ticket = Ticket { page: page.number, line };
                    violations.add(format!("{ticket:?} committed, yet has no receipt"));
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
        let mut books = self.into_totals().judge();
        books.violations.merge(&violations);
        books
    }

    fn into_totals(mut self) -> Totals {
        *self.totals.checksum("the riders' collections differ from the receipts") = self.filings;
        self.totals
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
