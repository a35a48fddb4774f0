//! Kestrel's job done in memory, honestly or with one vice.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::job::{Account, Call, DISCOUNT_CENTS, Kind, Population, Receipt, Reply, Request, Ride};
use crate::job::{Settled, Statement, Ticket, fee_percent};
use crate::load::{Attempt, Gateway};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Vice {
    None,
    /// Still honest: some requests and some answers never arrive.
    LosesMessages,
    /// Honest too, but some answers come only once an id has been cancelled.
    AwaitsACancel,
    ForgetsIds,
    ChangesReplays,
    OverchargesFees,
    AbortsGoodRides,
    DrawsOnStaleBudget,
    /// It says that nothing is left of a budget when a little is.
    StrandsBudget,
    ReadsStaleFees,
    ReadsStaleTariff,
    CommitsAfterCancel,
}

#[derive(Clone)]
pub(super) struct Bank(pub(super) Arc<Mutex<Vault>>);

#[derive(Clone)]
pub(super) struct Vault {
    vice: Vice,
    has_counters: bool,
    pub(super) balances: HashMap<Account, i64>,
    pub(super) receipts: Vec<(Ticket, Receipt)>,
    outcomes: HashMap<Ticket, Reply>,
    tariff_version: u64,
}

impl Bank {
    pub(super) fn new(population: &Population, vice: Vice) -> Self {
        let opening = |account| (account, population.opening_cents(account));
        let balances = population.accounts().map(opening).collect();
        let (receipts, outcomes) = Default::default();
        let has_counters = population.is_counter(Kind::Promo);
        Self(Arc::new(Mutex::new(Vault {
            vice,
            has_counters,
            balances,
            receipts,
            outcomes,
            tariff_version: 0,
        })))
    }
}

impl Gateway for Bank {
    async fn send(&self, _entry: usize, call: &Call) -> Attempt {
        while self.0.lock().unwrap().holds_back(call) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let mut vault = self.0.lock().unwrap();
        let is_lossy = matches!(
            vault.vice,
            Vice::LosesMessages | Vice::AwaitsACancel | Vice::CommitsAfterCancel
        );
        let line = call.ticket.filter(|_| is_lossy).map(|ticket| ticket.line % 100);
        match line {
            Some(0) => Attempt::Busy,
            Some(1) => {
                vault.decide(call);
                Attempt::Lost
            }
            Some(2..20) if !vault.outcomes.contains_key(&call.ticket.unwrap()) => {
                vault.decide(call);
                Attempt::Lost
            }
            _ => vault.decide(call),
        }
    }

    async fn cancel(&self, _entry: usize, call: &Call) -> Attempt {
        let mut vault = self.0.lock().unwrap();
        let reply = vault.outcomes.entry(call.ticket.unwrap()).or_insert(Reply::Cancelled).clone();
        if vault.vice == Vice::CommitsAfterCancel && reply == Reply::Cancelled {
            vault.execute(call);
        }
        Attempt::Decided { reply, replayed: true }
    }
}

impl Vault {
    pub(super) fn post(&mut self, postings: impl IntoIterator<Item = (Account, i64)>) {
        for (account, cents) in postings {
            *self.balances.get_mut(&account).unwrap() += cents;
        }
    }

    fn holds_back(&self, call: &Call) -> bool {
        self.vice == Vice::AwaitsACancel
            && call.ticket.is_some_and(|ticket| ticket.line == 50)
            && !self.outcomes.values().any(|reply| *reply == Reply::Cancelled)
    }

    fn decide(&mut self, call: &Call) -> Attempt {
        match (call.ticket.and_then(|ticket| self.outcomes.get(&ticket)), self.vice) {
            (None, _) | (_, Vice::ForgetsIds) => {
                let reply = self.execute(call);
                self.outcomes.extend(call.ticket.map(|ticket| (ticket, reply.clone())));
                Attempt::Decided { reply, replayed: false }
            }
            (_, Vice::ChangesReplays) => Attempt::Decided { reply: Reply::Short, replayed: true },
            (Some(reply), _) => Attempt::Decided { reply: reply.clone(), replayed: true },
        }
    }

    fn execute(&mut self, call: &Call) -> Reply {
        match &call.request {
            Request::Settle(ride) => return self.settle(call.ticket.unwrap(), ride),
            Request::Statement { accounts, reads_tariff } => {
                let read = |account: &Account| match (self.vice, account.kind) {
                    (Vice::ReadsStaleFees, Kind::Fees) => self.balances[account] / 2,
                    _ => self.balances[account],
                };
                let balances = accounts.iter().map(read).collect();
                let tariff_version = reads_tariff.then_some(self.tariff_version);
                return Reply::Statement(Statement { balances, tariff_version });
            }
            Request::Transfer(transfer) => self.post(transfer.postings()),
            Request::Order(order) => self.post(order.transfers().flat_map(|it| it.postings())),
            Request::PublishTariff { .. } if self.vice == Vice::ReadsStaleTariff => {}
            Request::PublishTariff { version } => {
                self.tariff_version = self.tariff_version.max(*version);
            }
        }
        Reply::Done
    }

    fn settle(&mut self, ticket: Ticket, ride: &Ride) -> Reply {
        let tariff_version = ride.reads_tariff.then_some(self.tariff_version);
        let fee = ride.fare * fee_percent(tariff_version) / 100
            + u32::from(self.vice == Vice::OverchargesFees);
        let budget = ride.promo.map(|promo| self.balances[&Kind::Promo.account(promo)]);
        let discount = budget.unwrap_or(0).min(DISCOUNT_CENTS.into());
        let is_stranded = self.vice == Vice::StrandsBudget && discount < DISCOUNT_CENTS.into();
        let discount = if is_stranded { 0 } else { discount };
        let promo_left = budget.filter(|_| !self.has_counters).map(|budget| budget - discount);
        let settled = Settled { discount: discount as u32, fee, promo_left, tariff_version };
        let receipt = ride.receipt(&settled);
        let overdraws = receipt.postings().any(|(account, cents)| self.balances[&account] < -cents);
        if overdraws || (self.vice == Vice::AbortsGoodRides && ticket.line % 100 == 7) {
            return Reply::Short;
        }
        let is_stale = self.vice == Vice::DrawsOnStaleBudget;
        self.post(receipt.postings().filter(|(at, _)| !(is_stale && at.kind == Kind::Promo)));
        self.receipts.push((ticket, receipt));
        Reply::Settled(settled)
    }
}
