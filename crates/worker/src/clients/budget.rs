//! The one way in which whatever clients can make a worker hold is counted.
//!
//! A [`Reservation`] is given back when the worker is done with it. A [`Loan`] is given back only
//! when its client has sent or read enough, which may be never. So whoever finds a budget full
//! *recalls* loans: those that have stalled, and those of another client that has over half of it.
//! While there is room, nobody is hurried.
//!
//! Each asker names the *ceiling* up to which it may fill the budget, so what matters less leaves
//! room for what matters more.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::clients::connection::{Client, Connection};
use crate::clock::steady_ms;

/// A loan has stalled unless this much has moved within its budget's patience.
const STRIDE_BYTES: usize = 16 << 10;
/// A recall frees this share of the ceiling more than is needed, so that searches are rare.
const SLACK_SHARE: usize = 32;
/// A search that has found too little is not worth repeating sooner.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Counts bytes, or connections.
pub(crate) struct Budget {
    used: AtomicUsize,
    patience_ms: u64,
    loans: Mutex<Loans>,
    is_closed: AtomicBool,
    emptied: Notify,
}

#[derive(Default)]
struct Loans {
    /// Those that are not empty, with their amounts, by the address of their terms.
    open: HashMap<usize, (Arc<Terms>, usize)>,
    /// For whom and which ceiling a search last found too little, and when.
    fruitless: Option<((Option<Client>, usize), u64)>,
}

/// What a loan is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The connection itself, which a recall closes.
    Place,
    /// A streamed answer, which is recalled only if it lies unread. Otherwise two readers of one
    /// huge line could break each other off for ever. A recall closes the connection.
    Stream,
    /// What is to be written. A recall closes the connection.
    Sending,
    /// A request that is not whole. After a recall, its reader drops it and turns it away.
    Receiving,
}

struct Terms {
    connection: Arc<Connection>,
    purpose: Purpose,
    moved_ms: AtomicU64,
    recalled: CancellationToken,
}

impl Terms {
    fn moved_ms(&self) -> u64 {
        let moved_ms = self.moved_ms.load(Relaxed);
        match self.purpose {
            Purpose::Place => moved_ms.max(self.connection.active_ms()),
            Purpose::Stream => self.connection.unread_since_ms(),
            Purpose::Sending | Purpose::Receiving => moved_ms,
        }
    }
}

impl Budget {
    pub(crate) fn new(patience: Duration) -> Arc<Self> {
        let (used, loans, is_closed, emptied) = Default::default();
        Arc::new(Self { used, patience_ms: patience.as_millis() as u64, loans, is_closed, emptied })
    }

    pub(crate) fn used(&self) -> usize {
        self.used.load(SeqCst)
    }

    pub(crate) fn reserve(
        self: &Arc<Self>,
        amount: usize,
        ceiling: usize,
        asker: Option<&Connection>,
    ) -> Option<Reservation> {
        let is_taken = self.take(amount, ceiling)
            || self.take_by_recall(&mut self.loans.lock(), amount, ceiling, asker);
        is_taken.then(|| Reservation { budget: self.clone(), amount })
    }

    /// An empty loan.
    pub(crate) fn lend(self: &Arc<Self>, connection: &Arc<Connection>, purpose: Purpose) -> Loan {
        let (connection, (moved_ms, recalled)) = (connection.clone(), Default::default());
        let terms = Arc::new(Terms { connection, purpose, moved_ms, recalled });
        Loan { budget: self.clone(), terms, amount: 0, moved_bytes: 0 }
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.is_closed.load(SeqCst)
    }

    /// Marks it as closed, and waits until it has been empty.
    pub(crate) async fn close(&self) {
        self.is_closed.store(true, SeqCst);
        if self.used() > 0 {
            self.emptied.notified().await;
        }
    }

    fn take(&self, amount: usize, ceiling: usize) -> bool {
        let add = |used: usize| used.checked_add(amount).filter(|sum| *sum <= ceiling);
        self.used.fetch_update(SeqCst, SeqCst, add).is_ok()
    }

    fn give_back(&self, amount: usize) {
        if self.used.fetch_sub(amount, SeqCst) == amount && self.is_closed() {
            self.emptied.notify_one();
        }
    }

    /// Recalls nothing unless that makes room.
    fn take_by_recall(
        &self,
        loans: &mut Loans,
        amount: usize,
        ceiling: usize,
        asker: Option<&Connection>,
    ) -> bool {
        let (search, now_ms) = ((asker.map(Connection::client), ceiling), steady_ms());
        let retry_ms = RETRY_INTERVAL.as_millis() as u64;
        if loans.fruitless.is_some_and(|(last, at_ms)| last == search && now_ms < at_ms + retry_ms)
        {
            return false;
        }
        let recallable = loans.recallable(asker, ceiling, now_ms.saturating_sub(self.patience_ms));
        let lacking = self.used().saturating_add(amount).saturating_sub(ceiling);
        if recallable.iter().map(|key| loans.open[key].1).sum::<usize>() < lacking {
            loans.fruitless = Some((search, now_ms));
            return false;
        }
        // First, or others might take the room that is made.
        self.used.fetch_add(amount, SeqCst);
        let (mut freed, mut recallable) = (0, recallable.iter());
        while freed < lacking + ceiling / SLACK_SHARE
            && let Some((terms, lent)) = recallable.next().and_then(|key| loans.open.remove(key))
        {
            terms.recalled.cancel();
            if terms.purpose != Purpose::Receiving {
                terms.connection.close();
            }
            freed += lent;
        }
        self.give_back(freed);
        true
    }
}

impl Loans {
    /// Strangers' first, and then those that have been still for longest. While one client has over
    /// half, no other pays for that.
    fn recallable(
        &self,
        asker: Option<&Connection>,
        ceiling: usize,
        stalled_ms: u64,
    ) -> Vec<usize> {
        let mut held = HashMap::<Client, usize>::default();
        for (terms, amount) in self.open.values() {
            *held.entry(terms.connection.client()).or_default() += amount;
        }
        let greedy = held.into_iter().find(|(_, amount)| *amount > ceiling / 2).map(|it| it.0);
        let mut found = Vec::new();
        for (key, (terms, _)) in &self.open {
            let (client, moved_ms) = (terms.connection.client(), terms.moved_ms());
            let (is_known, has_stalled) = (client != Client::STRANGER, moved_ms <= stalled_ms);
            let may_recall = if greedy == Some(client) {
                let is_anothers = asker.is_some_and(|asker| asker.is_apart_from(&terms.connection));
                has_stalled || is_anothers && terms.purpose != Purpose::Stream
            } else {
                has_stalled && !(is_known && greedy.is_some())
            };
            found.extend(may_recall.then_some((is_known, moved_ms, *key)));
        }
        found.sort_unstable();
        found.into_iter().map(|(.., key)| key).collect()
    }
}

/// A share of a budget that cannot be recalled. It is given back when it is dropped.
pub(crate) struct Reservation {
    budget: Arc<Budget>,
    amount: usize,
}

impl Reservation {
    /// For a watch, which the engine bounds by itself, so that watches leave room for commits.
    pub(crate) fn give_back(&mut self) {
        self.budget.give_back(std::mem::take(&mut self.amount));
    }

    pub(crate) fn is_given_back(&self) -> bool {
        self.amount == 0
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.give_back();
    }
}

/// A share that lasts until it is dropped or recalled.
pub(crate) struct Loan {
    budget: Arc<Budget>,
    terms: Arc<Terms>,
    amount: usize,
    /// Since the last whole stride.
    moved_bytes: usize,
}

impl Loan {
    /// Says whether it now has `amount`. It can always shrink, unless it has been recalled.
    pub(crate) fn resize(&mut self, amount: usize, ceiling: usize) -> bool {
        let Self { budget, terms, .. } = &*self;
        if amount == self.amount {
            return true;
        }
        let (mut loans, key) = (budget.loans.lock(), Arc::as_ptr(terms).addr());
        if terms.recalled.is_cancelled() {
            return false;
        } else if self.amount == 0 {
            terms.moved_ms.store(steady_ms(), Relaxed);
        }
        // So that it does not recall itself.
        loans.open.remove(&key);
        let is_granted = match amount.checked_sub(self.amount) {
            Some(more) => {
                budget.take(more, ceiling)
                    || budget.take_by_recall(&mut loans, more, ceiling, Some(&terms.connection))
            }
            None => {
                budget.give_back(self.amount - amount);
                true
            }
        };
        let amount = if is_granted { amount } else { self.amount };
        if amount > 0 {
            loans.open.insert(key, (terms.clone(), amount));
        }
        drop(loans);
        self.amount = amount;
        is_granted
    }

    /// Notes that the client has sent or taken so much more.
    pub(crate) fn advance(&mut self, bytes: usize) {
        self.moved_bytes += bytes;
        if self.moved_bytes >= STRIDE_BYTES {
            self.moved_bytes = 0;
            self.terms.moved_ms.store(steady_ms(), Relaxed);
            self.terms.connection.note_activity();
        }
    }

    pub(crate) async fn recalled(&self) {
        self.terms.recalled.cancelled().await;
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.resize(0, 0);
    }
}

#[cfg(test)]
mod tests;
