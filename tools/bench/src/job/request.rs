//! What Kestrel's clients ask, what they hear back, and what a ride should leave behind.

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use super::{Account, Kind, Ticket};

/// What a promo takes off a fare while its budget lasts.
pub(crate) const DISCOUNT_CENTS: u32 = 300;
const STANDARD_FEE_PERCENT: u32 = 20;

/// Differs from one version of the tariff to the next, so a fee shows which was read.
pub(crate) fn fee_percent(tariff_version: Option<u64>) -> u32 {
    tariff_version.map_or(STANDARD_FEE_PERCENT, |version| 15 + (version % 10) as u32)
}

/// A request, and the ticket that its id is made from if it has one.
#[derive(Clone, Debug)]
pub(crate) struct Call {
    pub(crate) ticket: Option<Ticket>,
    pub(crate) first_sent_ms: u64,
    pub(crate) request: Request,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Request {
    Settle(Ride),
    /// Reads balances, of at most one promo and one city among them.
    Statement {
        accounts: ArrayVec<Account, 8>,
        reads_tariff: bool,
    },
    Transfer(Transfer),
    Order(Order),
    PublishTariff {
        version: u64,
    },
}

impl Request {
    pub(crate) fn is_read_only(&self) -> bool {
        matches!(self, Self::Statement { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Ride {
    /// Whoever booked it, then anyone who splits the fare.
    pub(crate) riders: ArrayVec<u32, 4>,
    pub(crate) driver: u32,
    pub(crate) city: u32,
    pub(crate) promo: Option<u32>,
    pub(crate) fare: u32,
    pub(crate) reads_tariff: bool,
}

impl Ride {
    /// What each rider pays. The first takes the cents that do not divide.
    pub(crate) fn shares(&self, discount: u32) -> ArrayVec<u32, 4> {
        let (due, ways) = (self.fare.saturating_sub(discount), self.riders.len() as u32);
        (0..ways).map(|place| due / ways + if place == 0 { due % ways } else { 0 }).collect()
    }

    pub(crate) fn receipt(&self, &Settled { discount, fee, .. }: &Settled) -> Receipt {
        let Self { driver, city, promo, fare, .. } = *self;
        let (riders, shares) = (self.riders.clone(), self.shares(discount));
        Receipt { riders, shares, driver, city, promo, fare, discount, fee }
    }
}

/// Between two savings accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub(crate) from: u32,
    pub(crate) to: u32,
    pub(crate) cents: u32,
}

impl Transfer {
    pub(crate) fn postings(self) -> [(Account, i64); 2] {
        let cents = i64::from(self.cents);
        [(Kind::Savings.account(self.from), -cents), (Kind::Savings.account(self.to), cents)]
    }
}

/// One savings account pays the same to each of several others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Order {
    pub(crate) buyer: u32,
    pub(crate) sellers: ArrayVec<u32, 4>,
    pub(crate) cents: u32,
}

impl Order {
    pub(crate) fn transfers(&self) -> impl Iterator<Item = Transfer> {
        self.sellers.iter().map(|&to| Transfer { from: self.buyer, to, cents: self.cents })
    }
}

/// A final outcome.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Reply {
    Settled(Settled),
    Statement(Statement),
    /// A transfer, an order or a new tariff was committed.
    Done,
    /// A wallet could not pay.
    Short,
    Cancelled,
}

impl Reply {
    pub(crate) fn is_commit(&self) -> bool {
        !matches!(self, Self::Short | Self::Cancelled)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Settled {
    pub(crate) discount: u32,
    pub(crate) fee: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) promo_left: Option<i64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) tariff_version: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Statement {
    pub(crate) balances: Vec<i64>,
    pub(crate) tariff_version: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Receipt {
    pub(crate) riders: ArrayVec<u32, 4>,
    pub(crate) shares: ArrayVec<u32, 4>,
    pub(crate) driver: u32,
    pub(crate) city: u32,
    pub(crate) promo: Option<u32>,
    pub(crate) fare: u32,
    pub(crate) discount: u32,
    pub(crate) fee: u32,
}

impl Receipt {
    /// How it changed each account.
    pub(crate) fn postings(&self) -> impl Iterator<Item = (Account, i64)> {
        let (fare, fee) = (i64::from(self.fare), i64::from(self.fee));
        let charges = self.riders.iter().zip(&self.shares);
        charges
            .map(|(rider, share)| (Kind::Wallet.account(*rider), -i64::from(*share)))
            .chain(self.promo.map(|promo| (Kind::Promo.account(promo), -i64::from(self.discount))))
            .chain([(Kind::Driver.account(self.driver), fare - fee)])
            .chain([(Kind::Fees.account(self.city), fee)])
    }
}
