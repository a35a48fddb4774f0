//! Which hot keys are at home here, and where the others are.

use leaseflow_protocol::{Key, Space, Tenure};
use serde::{Deserialize, Serialize};

use super::clues::Clues;
use super::habits::Habits;
use super::heat::{HOT_USES, Heat};
use super::load::Loads;
use super::retention::Retention;
use super::splitting::Splitting;
use super::usage::{Reason, Terms, Usage, Weight};
use crate::config::Config;
use crate::health::Health;
use crate::ids::Map;
use crate::layers::counters::{Owner, Split};
use crate::transaction::Counting;

/// What one worker's placement tells another's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// Where to send work: these keys of mine have this weight, or are no longer hot.
    Routes(Vec<(Key, Weight)>),
    /// You have an escrow of this counter, so work that only counts with it need not come here.
    Escrow(Key),
}

/// The hot key that decides where a workflow runs.
pub(crate) struct HottestKey {
    pub key: Key,
    pub home: Tenure,
    pub weight: Weight,
}

/// What to do about another worker's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Disposition {
    Stay(Weight),
    ReadLease,
    Lend,
    Give,
    /// Give it to the worker that was invited to ask.
    Move,
}

pub(super) struct Escrow {
    pub(super) key: Key,
    pub(super) used_ms: u64,
    pub(super) since_ms: u64,
    /// The counter's home does not see these uses.
    pub(super) heat: Heat,
    /// It is of a plain value.
    pub(super) is_portion: bool,
}

pub(super) struct Resident {
    pub(super) usage: Usage,
    pub(super) since_ms: u64,
    pub(super) splitting: Splitting,
    /// The worker that it should move to.
    pub(super) invited: Option<Tenure>,
    /// That is to relieve this worker, so even our own workflows go there.
    pub(super) is_shed: bool,
    pub(super) is_lent: bool,
    pub(super) reason: Reason,
    /// The hash of the key that last [led](super::coupling) it, which may be its own.
    pub(super) leader: u64,
    /// That of the key that would have led it, had its leader been split.
    pub(super) deputy: Option<u64>,
    /// Its recent uses since it came, and those of them that show it to be coupled, or dense.
    pub(super) uses_here: f32,
    pub(super) coupled_uses: f32,
    pub(super) dense_uses: f32,
    /// Those that a hotter key led.
    pub(super) following_uses: f32,
}

pub(super) struct Route {
    pub(super) holder: Tenure,
    pub(super) weight: Weight,
    pub(super) heard_ms: u64,
}

pub(crate) struct Placement {
    pub retention: Retention,
    pub habits: Habits,
    pub clues: Clues,
    pub(super) tenure: Tenure,
    pub(super) hot_keys_max: usize,
    pub(super) uses_per_write_min: f32,
    /// The hot keys whose home is here, even while they are on loan.
    pub(super) residents: Map<Key, Resident>,
    /// The hot keys whose home is elsewhere.
    pub(super) routes: Map<Key, Route>,
    pub(super) owner: Owner,
    /// This worker's escrows of split counters, by counter.
    pub(super) escrows: Map<Key, Escrow>,
    pub loads: Loads,
    pub(super) reviewed_ms: u64,
}

impl Placement {
    pub(crate) fn new(tenure: Tenure, config: &Config, salt: u32, now_ms: u64) -> Self {
        let (residents, routes, escrows) = Default::default();
        let (hot_keys_max, owner) = (config.hot_keys_max, Owner::named(&config.profile.name, salt));
        Self {
            retention: Retention::new(config),
            habits: Habits::default(),
            clues: Clues::default(),
            tenure,
            hot_keys_max,
            uses_per_write_min: config.uses_per_write_min as f32,
            residents,
            routes,
            owner,
            escrows,
            loads: Loads::new(config.split_runs_per_second_min),
            reviewed_ms: now_ms,
        }
    }

    /// The hot key with the most weight, if there is one.
    pub(crate) fn hottest<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> Option<HottestKey> {
        let mut hottest: Option<(_, _, Weight)> = None;
        keys.filter(|key| key.space() != Space::Id).for_each(|key| {
            let (home, weight) = match self.residents.get(key) {
                Some(Resident { usage, invited, is_shed, .. }) => {
                    (invited.filter(|_| *is_shed).unwrap_or(self.tenure), usage.weight())
                }
                None => match self.routes.get(key) {
                    Some(route) => (route.holder, route.weight),
                    None => return,
                },
            };
            if hottest.is_none_or(|(.., most)| weight >= most) {
                hottest = Some((key, home, weight));
            }
        });
        let (key, home, weight) = hottest?;
        (weight > Weight::COLD).then(|| HottestKey { key: key.clone(), home, weight })
    }

    /// Whether `key` is hot, has its home here, and is not read-mostly.
    pub(crate) fn draws_work(&self, key: &Key) -> bool {
        self.residents.get(key).is_some_and(|it| !it.usage.is_read_mostly())
    }

    /// Starts keeping counts for a held key, which may not have been used yet.
    fn make_hot(&mut self, key: &Key, now_ms: u64) -> Option<&mut Usage> {
        if !self.residents.contains_key(key) {
            self.settle_in(key, Usage::new(self.tenure), Reason::BecameHot, now_ms);
        }
        self.residents.get_mut(key).map(|resident| &mut resident.usage)
    }

    /// Notes that there is a queue for a held key, with so many other workers in it.
    pub(crate) fn record_waiters(
        &mut self,
        key: &Key,
        workers: usize,
        has_writers: bool,
        now_ms: u64,
    ) {
        if let Some(usage) = self.make_hot(key, now_ms) {
            usage.record_waiters(workers, has_writers);
        }
    }

    /// Notes that a held key has read leases out. It may have no other use here.
    pub(crate) fn record_sharers(&mut self, key: &Key, sharers: usize, now_ms: u64) {
        let tenure = self.tenure;
        if let Some(usage) = self.make_hot(key, now_ms) {
            usage.record_sharers(tenure, sharers);
        }
    }

    /// Notes that a key has come from the store. If it was hot at a worker that has
    /// died, it has that weight here at once, or it would bounce just when most wait for it.
    pub(crate) fn handle_claim(&mut self, key: &Key, now_ms: u64) {
        if let Some(route) = self.routes.remove(key) {
            self.settle_in(
                key,
                Usage::new(self.tenure).inheriting(route.weight),
                Reason::Inherited,
                now_ms,
            );
        }
    }

    /// Notes that a workflow from `entry` ran here on a held key. `hottest` is
    /// the weight of whichever key brought it here. Gives its own, if it draws work and is whole.
    pub(crate) fn record_use(
        &mut self,
        key: &Key,
        heat: &Heat,
        entry: Tenure,
        hottest: Weight,
        now_ms: u64,
    ) -> Option<Weight> {
        if let Some(resident) = self.residents.get_mut(key) {
            resident.usage.record_use(entry, hottest);
            (resident.uses_here, resident.is_lent) = (resident.uses_here + 1.0, false);
            resident.settle_if_used_at(self.tenure);
            let weight = resident.usage.weight();
            return (weight.is_of_hot_key() && !resident.usage.is_split()).then_some(weight);
        }
        if heat.is_hot(now_ms) {
            self.settle_in(key, Usage::new(entry), Reason::BecameHot, now_ms);
            if hottest.is_of_hot_key()
                && let Some(resident) = self.residents.get_mut(key)
            {
                resident.record_following(HOT_USES, self.reviewed_ms);
            }
        }
        None
    }

    /// Notes how a part left a held key.
    pub(crate) fn record_value(
        &mut self,
        key: &Key,
        value: Option<&[u8]>,
        writes: u32,
        counting: Counting,
        now_ms: u64,
    ) {
        let split = value.filter(|_| key.space() == Space::User).and_then(Split::decode);
        // An escrow outlasts the memory of it, and is never opened twice.
        if split.as_ref().is_some_and(|split| split.owners.contains(&self.owner)) {
            self.handle_escrow(key.clone(), now_ms);
        }
        if let Some(resident) = self.residents.get_mut(key) {
            resident.usage.record_writes(writes as f32 * self.uses_per_write_min, split.is_some());
            if counting.is_counted {
                resident.usage.record_count();
            }
            let is_crowd = resident.is_crowd(key, &self.loads, now_ms);
            resident.splitting.record(split, counting, is_crowd, now_ms);
            resident.usage.is_spread_out = resident.splitting.is_spread_out();
        } else {
            self.record_if_escrow(key, value, writes, now_ms);
        }
    }

    fn settle_in(&mut self, key: &Key, mut usage: Usage, reason: Reason, now_ms: u64) {
        usage.is_new = matches!(reason, Reason::BecameHot);
        if self.residents.len() < self.hot_keys_max {
            let resident = Resident {
                usage,
                since_ms: now_ms,
                splitting: Splitting::new(now_ms),
                invited: None,
                is_shed: false,
                is_lent: false,
                reason,
                leader: 0,
                deputy: None,
                uses_here: 0.0,
                coupled_uses: 0.0,
                dense_uses: 0.0,
                following_uses: 0.0,
            };
            self.residents.entry(key.clone()).or_insert(resident);
        }
    }

    /// Notes that a key, or a read lease on it, has come here.
    pub(crate) fn handle_arrival(
        &mut self,
        key: &Key,
        usage: Option<(Usage, Reason)>,
        now_ms: u64,
    ) {
        self.routes.remove(key);
        if let Some(resident) = self.residents.get_mut(key) {
            resident.is_lent = false;
        }
        if let Some((mut usage, reason)) = usage {
            usage.may_be_astray = false;
            self.settle_in(key, usage, reason, now_ms);
        }
    }

    /// Notes that a key has left for good, and gives what its next holder should know.
    pub(crate) fn handle_departure(
        &mut self,
        key: &Key,
        asker: Option<(Tenure, Terms)>,
        health: &Health,
        now_ms: u64,
    ) -> Option<(Usage, Reason)> {
        let Resident { mut usage, invited, is_shed, .. } = self.residents.remove(key)?;
        if is_shed && health.slowness.is_outpaced() {
            usage.record_slow_move();
        }
        let (to, terms) = asker?;
        usage.may_be_astray = invited != Some(to) && terms.hottest.is_of_hot_key();
        self.handle_route(key.clone(), to, usage.weight(), now_ms);
        let reason = match (invited == Some(to), is_shed) {
            (true, true) => Reason::Shed,
            (true, false) => Reason::Affinity,
            (false, _) => Reason::Demand,
        };
        Some((usage, reason))
    }

    pub(crate) fn handle_loan(&mut self, key: &Key) {
        if let Some(resident) = self.residents.get_mut(key) {
            resident.usage.record_loan();
            resident.is_lent = true;
        }
    }

    pub(crate) fn handle_notice(&mut self, from: Tenure, notice: Notice, now_ms: u64) {
        match notice {
            Notice::Routes(routes) => routes
                .into_iter()
                .for_each(|(key, weight)| self.handle_route(key, from, weight, now_ms)),
            Notice::Escrow(counter) => self.handle_escrow(counter, now_ms),
        }
    }

    pub(crate) fn handle_route(&mut self, key: Key, holder: Tenure, weight: Weight, now_ms: u64) {
        if weight <= Weight::COLD {
            self.routes.remove(&key);
        } else if self.routes.len() < self.hot_keys_max || self.routes.contains_key(&key) {
            self.routes.insert(key, Route { holder, weight, heard_ms: now_ms });
        }
    }

    /// Says whether there was one.
    pub(crate) fn forget_route(&mut self, key: &Key) -> bool {
        self.routes.remove(key).is_some()
    }

    pub(crate) fn decide(&self, key: &Key, asker: Tenure, terms: Terms) -> Disposition {
        let resident = self.residents.get(key).filter(|_| !terms.is_lender);
        let Some(Resident { usage, invited, .. }) = resident else {
            return if terms.only_watches() {
                Disposition::ReadLease
            } else if Weight::COLD > terms.hottest {
                Disposition::Stay(Weight::COLD)
            } else {
                Disposition::Give
            };
        };
        if usage.is_read_mostly() && !terms.exclusive {
            Disposition::ReadLease
        } else if *invited == Some(asker) {
            Disposition::Move
        } else if usage.weight().beats(self.tenure, terms.hottest, asker) {
            Disposition::Stay(usage.weight())
        } else if usage.is_worth_returning(self.tenure) || usage.is_split() {
            Disposition::Lend
        } else {
            Disposition::Give
        }
    }
}
