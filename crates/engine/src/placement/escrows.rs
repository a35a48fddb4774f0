//! When to split a counter, who gets an escrow, and which escrows this worker has.
//!
//! An escrow saves a hop on each use, and costs a handoff each time that the whole
//! count is wanted. So only regular users get one, and only while merges are rare.
//!
//! The counter never goes round its users, for all their work would wait on its tour. It
//! stays where it is, and serves that work until each sender has been told of its escrow.
//! A worker with no escrow may still borrow it, for work that a hotter key keeps there. So the home of a
//! plain value has an escrow too, and goes on with that meanwhile.

use leaseflow_protocol::membership::View;
use leaseflow_protocol::{Key, Space, Tag, Tenure};

use super::directory::{Escrow, Notice, Placement, Resident};
use super::heat::{Heat, per_second};
use super::load::Loads;
use super::usage::Usage;
use crate::layers::counters::Owner;

/// A key is contended when it has this spread over workers.
const CONTENDED_WORKERS_MIN: f32 = 1.5;
/// A worker is a regular user from this count, which is about five uses a second.
const REGULAR_USES_MIN: f32 = 16.0;
/// A key is often lent from this count, which is about three loans in two seconds.
const OFTEN_LENT_MIN: f32 = 4.0;
/// An escrow that is unused for this long is forgotten, and found again through its counter.
const ESCROW_IDLE_MS_MAX: u64 = 60_000;

impl Resident {
    /// Whether it has more work than one worker should, and that work can be done apart.
    pub(super) fn is_crowd(&self, key: &Key, loads: &Loads, now_ms: u64) -> bool {
        match self.is_dense() {
            true => loads.is_crowd(0.0),
            false => loads.is_crowd_at(key, self.usage.uses_per_second(), now_ms),
        }
    }

    fn is_split_value(&self) -> bool {
        self.usage.is_split() && self.splitting.is_added_to
    }
}

impl Placement {
    /// What to gather for a declared key: our escrow, if it is a split counter that is elsewhere.
    #[inline]
    pub(crate) fn stand_in<'a>(&'a self, key: &'a Key) -> &'a Key {
        if self.escrows.is_empty() { key } else { self.escrow_or(key) }
    }

    fn escrow_or<'a>(&'a self, key: &'a Key) -> &'a Key {
        let is_away = |it: &Resident| it.is_lent && it.is_split_value();
        let escrow = self.escrows.get(key).filter(|_| self.residents.get(key).is_none_or(is_away));
        escrow.map_or(key, |escrow| &escrow.key)
    }

    /// Whether `key` is an escrow, or a split key whose home is here.
    pub(crate) fn is_split(&self, key: &Key) -> bool {
        key.space() == Space::Escrow
            || self.residents.get(key).is_some_and(|it| it.usage.is_split())
    }

    /// Whether its regular users should have escrows, if it is a counter. And whether it is
    /// *crowded*, so that the same goes for a plain value.
    pub(crate) fn contention(&self, key: &Key, now_ms: u64) -> (bool, bool) {
        let Some(resident @ Resident { usage, splitting, .. }) = self.residents.get(key) else {
            return (false, false);
        };
        let is_lent = self.is_often_lent(usage);
        let is_shared = is_lent || usage.spread() >= CONTENDED_WORKERS_MIN;
        let is_crowded =
            is_lent || splitting.is_spread_out() || resident.is_crowd(key, &self.loads, now_ms);
        (usage.is_split() || is_shared && splitting.may_split(now_ms), is_crowded)
    }

    /// Each loan holds up all the key's other work, and an escrow at the borrower would not.
    fn is_often_lent(&self, usage: &Usage) -> bool {
        usage.loans() >= OFTEN_LENT_MIN && self.loads.is_crowd(f32::INFINITY)
    }

    /// One of `keys` that would be spread out, if clients had not learned to send all its work here.
    pub(crate) fn funnelled<'a>(&self, keys: &'a [Key], now_ms: u64) -> Option<&'a Key> {
        let rate_here = |key: &Key| match self.residents.get(key) {
            Some(Resident { usage, splitting, .. }) => {
                splitting.is_spread_out().then(|| per_second(usage.uses_at(self.tenure)))
            }
            // Their routes outlast the key's stay here.
            None => {
                let escrow = self.escrows.get(key).filter(|it| it.is_portion)?;
                Some(escrow.heat.uses_per_second(now_ms))
            }
        };
        keys.iter()
            .find(|key| rate_here(key).is_some_and(|it| self.loads.is_crowd_at(key, it, now_ms)))
    }

    /// Whether another worker keeps sending work for a key whose home is here.
    pub(crate) fn is_regular(&self, key: &Key, worker: Tenure) -> bool {
        let resident = self.residents.get(key).filter(|_| worker != self.tenure);
        resident.is_some_and(|resident| resident.usage.uses_at(worker) >= REGULAR_USES_MIN)
    }

    /// Whether this worker should open an escrow of a plain value whose home is here, since that is
    /// lent. If it is whole, that splits it, and its borrowers then open their own.
    pub(crate) fn needs_own_escrow(&self, key: &Key) -> bool {
        self.residents.get(key).is_some_and(|Resident { usage, splitting, .. }| {
            splitting.is_added_to
                && match usage.is_split() {
                    true => usage.loans() > 0.0 && !self.escrows.contains_key(key),
                    false => self.is_often_lent(usage),
                }
        })
    }

    /// Whether this worker has a share of the work of a plain value that is split.
    pub(super) fn has_spread_out(&self, now_ms: u64) -> bool {
        self.residents.values().any(|it| it.usage.is_split() && it.usage.is_spread_out)
            || self.escrows.values().any(|it| it.is_portion && it.heat.is_hot(now_ms))
    }

    /// If `key` is another worker's escrow, which has been filled here, what to tell that worker.
    /// If that is lost, a review repeats it.
    pub(crate) fn offer(&self, key: &Key, view: &View) -> Option<(Tenure, Notice)> {
        let (owner, counter) = Owner::of(key).filter(|(owner, _)| *owner != self.owner)?;
        let escrow_owner = view.live().find(|member| Owner::of_member(member, view) == owner)?;
        Some((escrow_owner.tenure, Notice::Escrow(Key::user(counter))))
    }

    /// Notes that this worker has an escrow of `counter`, wherever that now is.
    pub(super) fn handle_escrow(&mut self, counter: Key, now_ms: u64) {
        if let Some(escrow) = self.escrows.get_mut(&counter) {
            escrow.used_ms = now_ms;
        } else if self.escrows.len() < self.hot_keys_max {
            let key = Key::new(Space::Escrow, &self.owner.escrow_of(counter.name()));
            let heat = Heat::new(0.0, now_ms);
            self.escrows.insert(
                counter,
                Escrow { key, used_ms: now_ms, since_ms: now_ms, heat, is_portion: false },
            );
        }
    }

    pub(super) fn record_if_escrow(
        &mut self,
        key: &Key,
        value: Option<&[u8]>,
        writes: u32,
        now_ms: u64,
    ) {
        match Owner::of(key).filter(|(owner, _)| *owner == self.owner) {
            Some((_, counter)) if value.is_some() => {
                let counter = Key::user(counter);
                if let Some(escrow) = self.escrows.get_mut(&counter) {
                    escrow.heat.add(writes as f32, now_ms);
                    escrow.is_portion = value.is_some_and(Tag::begins);
                }
                self.handle_escrow(counter, now_ms);
            }
            Some((_, counter)) => drop(self.escrows.remove(&Key::user(counter))),
            None => {}
        }
    }

    pub(super) fn forget_idle_escrows(&mut self, now_ms: u64) {
        self.escrows.retain(|_, escrow| now_ms < escrow.used_ms + ESCROW_IDLE_MS_MAX);
    }

    /// For those who have an escrow and still send work here, as they do after a restart.
    pub(super) fn reminders(&self, view: &View) -> impl Iterator<Item = (Tenure, Notice)> {
        self.residents.iter().flat_map(move |(key, resident)| {
            let owners = resident.splitting.owners.as_deref().unwrap_or_default();
            let is_listed = move |worker| {
                view.member(worker).is_some_and(|it| owners.contains(&Owner::of_member(it, view)))
            };
            let workers = resident.usage.by_entry().map(|(worker, _)| worker);
            workers
                .filter(move |worker| {
                    !owners.is_empty() && self.is_regular(key, *worker) && is_listed(*worker)
                })
                .map(|worker| (worker, Notice::Escrow(key.clone())))
        })
    }
}
