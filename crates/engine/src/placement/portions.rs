//! When to split a counter, who gets a portion, and which portions this worker has.
//!
//! A portion saves a hop on each use, and costs a handoff each time that the whole
//! count is wanted. So only regular users get one, and only while merges are rare.

use leaseflow_protocol::roster::View;
use leaseflow_protocol::{Key, Space, Tenure};

use super::Placement;
use crate::Split;
use crate::execute::Owner;
use crate::message::Message;

/// A key is contended when it has this spread over workers.
const CONTENDED_WORKERS_MIN: f32 = 1.5;
/// A worker is a regular user from this count, which is about five uses a second.
const REGULAR_USES_MIN: f32 = 16.0;
/// A counter stays whole for a while after its count was wanted, in case it is wanted again.
const WHOLE_MS_MIN: u64 = 100;
const WHOLE_MS_MAX: u64 = 60_000;
/// A split that is merged sooner than this was not worth making.
const SPLIT_MS_MIN: u64 = 1000;
/// A portion that is unused for this long is forgotten, and found again through its counter.
const PORTION_IDLE_MS_MAX: u64 = 60_000;

pub(super) struct Portion {
    key: Key,
    used_ms: u64,
}

/// How a hot key has fared as a counter, at its home.
pub(super) struct Splitting {
    /// Who has portions, while it is split.
    owners: Option<Vec<Owner>>,
    /// When it was split. While it is whole, when it was last merged or read.
    changed_ms: u64,
    whole_ms: u64,
}

impl Splitting {
    pub(super) fn new(now_ms: u64) -> Self {
        Self { owners: None, changed_ms: now_ms, whole_ms: WHOLE_MS_MIN }
    }

    pub(super) fn record(&mut self, split: Option<Split>, is_read: bool, now_ms: u64) {
        if self.owners.is_some() && split.is_none() {
            let was_brief = now_ms < self.changed_ms + SPLIT_MS_MIN;
            self.whole_ms =
                if was_brief { WHOLE_MS_MAX.min(4 * self.whole_ms) } else { WHOLE_MS_MIN };
        }
        if self.owners.is_some() != split.is_some() || is_read && split.is_none() {
            self.changed_ms = now_ms;
        }
        self.owners = split.map(|split| split.owners);
    }
}

impl Placement {
    pub(crate) fn owner(&self) -> Owner {
        self.owner
    }

    /// What to gather for a declared key: our portion, if it is a split counter from elsewhere.
    pub(crate) fn stand_in<'a>(&'a self, key: &'a Key) -> &'a Key {
        let portion = self.portions.get(key).filter(|_| !self.residents.contains_key(key));
        portion.map_or(key, |portion| &portion.key)
    }

    /// Whether its regular users should have portions, if it is a counter.
    pub(crate) fn is_contended(&self, key: &Key, now_ms: u64) -> bool {
        self.residents.get(key).is_some_and(|resident| {
            let Splitting { changed_ms, whole_ms, .. } = resident.splitting;
            resident.usage.is_split()
                || resident.usage.spread() >= CONTENDED_WORKERS_MIN
                    && now_ms >= changed_ms + whole_ms
        })
    }

    /// Whether another worker keeps sending work for a key whose home is here.
    pub(crate) fn is_regular(&self, key: &Key, worker: Tenure) -> bool {
        let resident = self.residents.get(key).filter(|_| worker != self.tenure);
        resident.is_some_and(|resident| resident.usage.uses_at(worker) >= REGULAR_USES_MIN)
    }

    /// Notes that this worker has a portion of `counter`, wherever that now is.
    pub(crate) fn handle_portion(&mut self, counter: Key, now_ms: u64) {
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
    pub(super) fn reminders(&self, view: &View) -> impl Iterator<Item = (Tenure, Message)> {
        self.residents.iter().flat_map(move |(key, resident)| {
            let owners = resident.splitting.owners.as_deref().unwrap_or_default();
            let is_listed =
                move |worker| view.member(worker).is_some_and(|it| owners.contains(&it.into()));
            let workers = resident.usage.by_entry().map(|(worker, _)| worker);
            workers
                .filter(move |worker| {
                    !owners.is_empty() && self.is_regular(key, *worker) && is_listed(*worker)
                })
                .map(|worker| (worker, Message::Portion(key.clone())))
        })
    }
}
