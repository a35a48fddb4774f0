//! Judging each answer as it arrives.
//!
//! A promo's budget only falls, and a city's fees and the tariff's version only
//! rise. So whatever any client had been told before a request was first sent
//! bounds what that request may see. A stale read or write breaks those bounds.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};

use crate::job::{Account, DISCOUNT_CENTS, Kind, Population, fee_percent};
use crate::job::{Reply, Request, Ride, Settled, Statement};

pub(crate) struct Referee {
    population: Population,
    promos_left: Vec<AtomicI64>,
    fees_acknowledged: Vec<Apart>,
    tariff_seen: AtomicU64,
    tariff_issued: AtomicU64,
}

/// In a cache line of its own, since neighbouring cities have different senders.
#[repr(align(64))]
struct Apart(AtomicI64);

/// What was known when a request was first sent.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Bounds {
    promo_left_max: i64,
    fees_min: i64,
    tariff_version_min: u64,
}

type Verdict = Result<(), &'static str>;

fn require(holds: bool, otherwise: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err(otherwise) }
}

impl Referee {
    pub(crate) fn new(population: Population) -> Self {
        let openings = |kind: Kind| {
            let opening = |index| population.opening_cents(kind.account(index)).into();
            (0..population.count(kind)).map(opening).collect::<Vec<_>>()
        };
        Self {
            promos_left: openings(Kind::Promo),
            fees_acknowledged: openings(Kind::Fees).into_iter().map(Apart).collect(),
            tariff_seen: 0.into(),
            tariff_issued: 0.into(),
            population,
        }
    }

    pub(crate) fn next_tariff_version(&self) -> u64 {
        self.tariff_issued.fetch_add(1, SeqCst) + 1
    }

    /// To be taken before `request` is first sent.
    pub(crate) fn bounds(&self, request: &Request) -> Bounds {
        let tariff_version_min = self.tariff_seen.load(SeqCst);
        let mut bounds = Bounds { tariff_version_min, ..Bounds::default() };
        let mut note = |Account { kind, index }| match kind {
            Kind::Promo => bounds.promo_left_max = self.promos_left[index as usize].load(SeqCst),
            Kind::Fees => bounds.fees_min = self.fees_acknowledged[index as usize].0.load(SeqCst),
            _ => {}
        };
        match request {
            Request::Settle(Ride { promo: Some(promo), .. }) => note(Kind::Promo.account(*promo)),
            Request::Statement { accounts, .. } => accounts.iter().copied().for_each(note),
            _ => {}
        }
        bounds
    }

    /// Judges a reply, and learns from it. A write must be judged only once.
    pub(crate) fn judge(&self, request: &Request, bounds: Bounds, reply: &Reply) -> Verdict {
        match (request, reply) {
            (Request::Settle(ride), Reply::Settled(settled)) => self.settled(ride, bounds, settled),
            // The audit checks it, once the wallets' last balances are known.
            (Request::Settle(_), Reply::Short) => Ok(()),
            (Request::Statement { accounts, reads_tariff }, Reply::Statement(statement)) => {
                let Statement { balances, tariff_version } = statement;
                require(balances.len() == accounts.len(), "balances are missing")?;
                self.tariff(*reads_tariff, bounds, *tariff_version)?;
                let mut pairs = accounts.iter().zip(balances);
                pairs.try_for_each(|(account, cents)| self.balance(*account, bounds, *cents))
            }
            (Request::Transfer(_) | Request::Order(_), Reply::Done) => Ok(()),
            (Request::PublishTariff { version }, Reply::Done) => {
                self.tariff_seen.fetch_max(*version, SeqCst);
                Ok(())
            }
            _ => Err("the request cannot end that way"),
        }
    }

    fn settled(&self, ride: &Ride, bounds: Bounds, settled: &Settled) -> Verdict {
        let Settled { discount, fee, promo_left, tariff_version } = *settled;
        self.tariff(ride.reads_tariff, bounds, tariff_version)?;
        require(fee == ride.fare * fee_percent(tariff_version) / 100, "the fee is wrong")?;
        self.fees_acknowledged[ride.city as usize].0.fetch_add(fee.into(), SeqCst);
        match (ride.promo, promo_left) {
            (None, None) => require(discount == 0, "a ride with no promo had a discount"),
            (Some(promo), None) if self.population.is_counter(Kind::Promo) => {
                require(discount <= DISCOUNT_CENTS, "the discount is wrong")?;
                require(i64::from(discount) <= bounds.promo_left_max, "it drew on a stale budget")?;
                // Only a short discount says what is left.
                if discount < DISCOUNT_CENTS {
                    self.balance(Kind::Promo.account(promo), bounds, 0)?;
                }
                Ok(())
            }
            (Some(promo), Some(left)) => {
                let before = left.saturating_add(discount.into());
                let due = before.min(DISCOUNT_CENTS.into());
                require(i64::from(discount) == due, "the discount is wrong")?;
                require(before <= bounds.promo_left_max, "it drew on a stale budget")?;
                self.balance(Kind::Promo.account(promo), bounds, left)
            }
            _ => Err("the ride and the answer disagree on whether there was a promo"),
        }
    }

    fn balance(&self, account: Account, bounds: Bounds, cents: i64) -> Verdict {
        require(cents >= 0, "a balance is negative")?;
        match account.kind {
            Kind::Wallet => {
                require(cents <= self.population.opening_cents(account), "a wallet grew")
            }
            Kind::Fees => require(cents >= bounds.fees_min, "it read stale fees"),
            Kind::Promo => {
                self.promos_left[account.index as usize].fetch_min(cents, SeqCst);
                require(cents <= bounds.promo_left_max, "it read a stale budget")
            }
            Kind::Driver | Kind::Savings => Ok(()),
        }
    }

    fn tariff(&self, was_read: bool, bounds: Bounds, version: Option<u64>) -> Verdict {
        require(was_read == version.is_some(), "the tariff is missing, or was not asked for")?;
        let Some(version) = version else { return Ok(()) };
        require(version >= bounds.tariff_version_min, "it read a stale tariff")?;
        require(version <= self.tariff_issued.load(SeqCst), "it read a tariff that nobody wrote")?;
        self.tariff_seen.fetch_max(version, SeqCst);
        Ok(())
    }
}
