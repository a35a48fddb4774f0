//! When to split a counter, who gets a portion, and which portions this worker has.
//!
//! A portion saves a hop on each use, and costs a handoff each time that the whole
//! count is wanted. So only regular users get one, and only while merges are rare.
//!
//! The counter never goes round its users, for all their work would wait on its tour. It
//! stays where it is, and serves that work until each sender has been told of its portion.

use leaseflow_protocol::roster::View;
use leaseflow_protocol::{Key, Space, Tenure};

use super::directory::{Notice, Placement, Portion};
use crate::execute::Owner;

/// A key is contended when it has this spread over workers.
const CONTENDED_WORKERS_MIN: f32 = 1.5;
/// A worker is a regular user from this count, which is about five uses a second.
const REGULAR_USES_MIN: f32 = 16.0;
/// A portion that is unused for this long is forgotten, and found again through its counter.
const PORTION_IDLE_MS_MAX: u64 = 60_000;

impl Placement {
    /// What to gather for a declared key: our portion, if it is a split counter from elsewhere.
    pub(crate) fn stand_in<'a>(&'a self, key: &'a Key) -> &'a Key {
        let portion = self.portions.get(key).filter(|_| !self.residents.contains_key(key));
        portion.map_or(key, |portion| &portion.key)
    }

    /// Whether its regular users should have portions, if it is a counter.
    pub(crate) fn is_contended(&self, key: &Key, now_ms: u64) -> bool {
        self.residents.get(key).is_some_and(|resident| {
            resident.usage.is_split()
                || resident.usage.spread() >= CONTENDED_WORKERS_MIN
                    && resident.splitting.may_split(now_ms)
        })
    }

    /// Whether another worker keeps sending work for a key whose home is here.
    pub(crate) fn is_regular(&self, key: &Key, worker: Tenure) -> bool {
        let resident = self.residents.get(key).filter(|_| worker != self.tenure);
        resident.is_some_and(|resident| resident.usage.uses_at(worker) >= REGULAR_USES_MIN)
    }

    /// If `key` is another worker's portion, which has been filled here, what to tell that worker.
    /// If that is lost, a review repeats it.
    pub(crate) fn offer(&self, key: &Key, view: &View) -> Option<(Tenure, Notice)> {
        let (owner, counter) = Owner::of(key).filter(|(owner, _)| *owner != self.owner)?;
        let guest = view.live().find(|member| Owner::from(*member) == owner)?;
        Some((guest.tenure, Notice::Portion(Key::user(counter))))
    }

    /// Notes that this worker has a portion of `counter`, wherever that now is.
    pub(super) fn handle_portion(&mut self, counter: Key, now_ms: u64) {
        if let Some(portion) = self.portions.get_mut(&counter) {
            portion.used_ms = now_ms;
        } else if self.portions.len() < self.hot_keys_max {
            let key = Key::new(Space::Portion, &self.owner.portion_of(counter.name()));
            self.portions.insert(counter, Portion { key, used_ms: now_ms });
        }
    }

    pub(super) fn record_if_portion(&mut self, key: &Key, has_value: bool, now_ms: u64) {
        match Owner::of(key).filter(|(owner, _)| *owner == self.owner) {
            Some((_, counter)) if has_value => self.handle_portion(Key::user(counter), now_ms),
            Some((_, counter)) => drop(self.portions.remove(&Key::user(counter))),
            None => {}
        }
    }

    pub(super) fn forget_idle_portions(&mut self, now_ms: u64) {
        self.portions.retain(|_, portion| now_ms < portion.used_ms + PORTION_IDLE_MS_MAX);
    }

    /// For those who have a portion and still send work here, as they do after a restart.
    pub(super) fn reminders(&self, view: &View) -> impl Iterator<Item = (Tenure, Notice)> {
        self.residents.iter().flat_map(move |(key, resident)| {
            let owners = resident.splitting.owners.as_deref().unwrap_or_default();
            let is_listed =
                move |worker| view.member(worker).is_some_and(|it| owners.contains(&it.into()));
            let workers = resident.usage.by_entry().map(|(worker, _)| worker);
            workers
                .filter(move |worker| {
                    !owners.is_empty() && self.is_regular(key, *worker) && is_listed(*worker)
                })
                .map(|worker| (worker, Notice::Portion(key.clone())))
        })
    }
}
