//! The optional moves: those made for affinity or to spread load, not for any one workflow.
//!
//! A key moves by invitation: the invited worker is told that it no longer pulls, and so asks for it.

use std::collections::BTreeMap;

use leaseflow_protocol::membership::View;
use leaseflow_protocol::{Key, Tenure};

use super::directory::{Notice, Placement, Resident};
use super::heat::decay_factor;
use super::load::Loads;
use super::usage::{Reason, Weight};
use crate::config::Config;
use crate::health::{Health, SPELL_MS_MIN};

const REVIEW_INTERVAL_MS: u64 = 500;
/// A route that its holder has not repeated for this long is dropped.
const ROUTE_LIFETIME_MS: u64 = 10_000;
/// A worker that shed keys counts as busy for this long, or they would come straight back.
const SHED_MEMORY_MS: u64 = 30_000;

impl Resident {
    /// Says whether the key is still hot.
    fn decay(&mut self, elapsed_ms: u64) -> bool {
        let factor = decay_factor(elapsed_ms);
        (self.uses_here, self.coupled_uses) = (self.uses_here * factor, self.coupled_uses * factor);
        (self.following_uses, self.dense_uses) =
            (self.following_uses * factor, self.dense_uses * factor);
        self.usage.decay(elapsed_ms)
    }

    /// Keeps to the worker that it has invited, whose request may be on its way.
    fn shed(&mut self, key: &Key, successors: &[Tenure]) {
        let stranger =
            successors.get(key.stable_hash() as usize % successors.len().max(1)).copied();
        let invited = self.invited.filter(|successor| successors.contains(successor));
        self.invited = invited.or(self.usage.busiest_of(successors)).or(stranger);
        self.is_shed = self.invited.is_some();
    }
}

impl Placement {
    /// Now and then, ages the statistics and chooses the keys that should move.
    /// Gives the routes to send, to those workers alone that use the keys.
    pub(crate) fn review(
        &mut self,
        now_ms: u64,
        config: &Config,
        view: &View,
        health: &mut Health,
    ) -> Option<Vec<(Tenure, Notice)>> {
        let elapsed_ms = now_ms - self.reviewed_ms;
        if elapsed_ms < REVIEW_INTERVAL_MS {
            return None;
        }
        self.reviewed_ms = now_ms;
        self.routes.retain(|_, route| now_ms < route.heard_ms + ROUTE_LIFETIME_MS);
        self.forget_idle_escrows(now_ms);
        self.residents.retain(|_, resident| resident.decay(elapsed_ms));
        self.loads.has_spread_out = self.has_spread_out(now_ms);
        self.loads.review(elapsed_ms, |tenure| view.has_ended(tenure));
        health.slowness.review(now_ms);
        if self.loads.is_leaving || health.cuts.is_cut_off() {
            self.shed_all(view, health);
        } else if config.rebalances {
            self.invite(now_ms, config, view, health);
        }
        if let Some(line) = self.loads.debug(now_ms) {
            let mut top: Vec<_> = self.residents.iter().collect();
            top.sort_by(|a, b| b.1.usage.uses_per_second().total_cmp(&a.1.usage.uses_per_second()));
            let flag = |on: bool, name: &'static str| if on { name } else { "" };
            let keys: Vec<_> = top.iter().take(4).map(|(key, it)| format!("{}:{:.0}/w{:.1}/l{:.0}/{}s/{:?}/{}{}{}{}{}{}{}{}", key.name().chars().take(9).collect::<String>(), it.usage.uses_per_second(), it.usage.spread(), it.usage.loans(), (now_ms - it.since_ms) / 1000, it.reason, flag(it.usage.is_split(), "S"), flag(it.usage.is_spread_out, "O"), flag(it.is_dense(), "D"), flag(it.is_coupled(), "C"), flag(it.usage.is_hottest(), "H"), flag(it.invited.is_some(), "I"), flag(it.is_shed, "X"), flag(it.usage.may_be_astray, "A"))).collect();
            let escrow = self.escrows.values().map(|it| it.heat.uses_per_second(now_ms)).fold(0.0, f32::max);
            let unix = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
            eprintln!("LAB {unix:.1} {} {line} n={} esc={escrow:.0} {}", config.profile.name, top.len(), keys.join(" "));
        }
        self.review_strays(config, view);
        Some(self.routes_to_send().chain(self.reminders(view)).collect())
    }

    /// From now on every hot key is shed, and none is offered here. Gives the routes to send.
    pub(crate) fn leave(&mut self, view: &View, health: &Health) -> Vec<(Tenure, Notice)> {
        self.loads.is_leaving = true;
        self.shed_all(view, health);
        self.routes_to_send().collect()
    }

    /// Whether it has hot keys that it would shed to a worker which can reach more of the store.
    pub(crate) fn seeks_successors(&self, health: &Health) -> bool {
        health.cuts.is_cut_off() && !self.residents.is_empty()
    }

    /// Whether it has hot keys that it would shed to a faster worker, or must keep them from coming back.
    pub(crate) fn seeks_timings(&self, health: &Health) -> bool {
        let slowness = &health.slowness;
        slowness.spell_ms() >= SPELL_MS_MIN
            && (!self.residents.is_empty() || slowness.is_outpaced())
    }

    fn shed_all(&mut self, view: &View, health: &Health) {
        let others = view
            .live()
            .map(|member| member.tenure)
            .filter(|other| *other != self.tenure && self.loads.can_run(*other, self.reviewed_ms))
            .filter(|other| {
                self.loads.is_leaving || health.cuts.is_better_connected(*other, self.reviewed_ms)
            });
        // A whole worker's load would swamp the few that are not busy.
        let is_full = if self.loads.is_leaving { Loads::is_leaving } else { Loads::is_busy };
        let (full, roomy): (Vec<_>, Vec<_>) = others.partition(|it| is_full(&self.loads, *it));
        let successors = if roomy.is_empty() { full } else { roomy };
        if self.loads.is_leaving {
            self.deal_out(&successors);
        }
        self.residents.iter_mut().for_each(|(key, resident)| resident.shed(key, &successors));
        self.keep_company();
    }

    /// Sends each key that a hotter one leads after that. Anywhere else, it would have to be borrowed.
    fn keep_company(&mut self) {
        let heirs =
            self.residents.iter().filter_map(|(key, it)| Some((key.stable_hash(), it.invited?)));
        let heirs = BTreeMap::from_iter(heirs);
        for follower in self.residents.values_mut().filter(|it| !it.usage.is_hottest()) {
            follower.invited = heirs.get(&follower.leader).copied().or(follower.invited);
        }
    }

    /// Gives each key that brings work with it, the hottest first, to whoever then has least to do.
    fn deal_out(&mut self, successors: &[Tenure]) {
        let mut loads = self.loads.expected_of(successors);
        let is_open = |it: &&mut Resident| it.usage.is_hottest() && !it.is_shed;
        let mut open: Vec<_> = self.residents.values_mut().filter(is_open).collect();
        open.sort_by(|one, other| {
            other.usage.uses_per_second().total_cmp(&one.usage.uses_per_second())
        });
        for Resident { usage, invited, .. } in open {
            let least = loads.iter().min_by(|(one, its), (other, theirs)| {
                its.total_cmp(theirs).then(usage.uses_at(**other).total_cmp(&usage.uses_at(**one)))
            });
            let favourite = usage.favourite(self.tenure).filter(|it| successors.contains(it));
            *invited = favourite.or(least.map(|(worker, _)| *worker));
            if let Some(load) = invited.and_then(|worker| loads.get_mut(&worker)) {
                *load += usage.uses_per_second();
            }
        }
    }

    /// One for all keys. Work that needs two would otherwise go to and fro over the slow link while
    /// they move, and end by fetching them back.
    fn faster_successor(&self, now_ms: u64, view: &View, health: &Health) -> Option<Tenure> {
        let is_fit = |it: &Tenure| !view.has_ended(*it) && self.loads.can_run(*it, now_ms);
        let is_invited =
            |other| self.residents.values().any(|it| it.is_shed && it.invited == Some(other));
        let faster = health.slowness.faster().filter(is_fit);
        faster.min_by_key(|other| (!is_invited(*other), self.loads.is_busy(*other)))
    }

    fn invite(&mut self, now_ms: u64, config: &Config, view: &View, health: &Health) {
        let mut hottest_keys = Vec::new();
        let faster = self.faster_successor(now_ms, view, health);
        for (key, resident) in &mut self.residents {
            if faster.is_some() && health.slowness.spell_ms() >= resident.usage.patience_ms() {
                resident.shed(key, faster.as_slice());
                continue;
            }
            (resident.invited, resident.is_shed) = (None, false);
            if resident.usage.is_hottest() {
                hottest_keys.push((resident.usage.uses_per_second(), key, resident));
            }
        }
        hottest_keys.sort_by(|one, other| other.0.total_cmp(&one.0));
        for (rank, (rate, key, resident)) in hottest_keys.into_iter().enumerate() {
            // A key that is here by chance need not stay, for its work may all be coming too.
            let was_sent = matches!(resident.reason, Reason::Affinity | Reason::Shed);
            if was_sent && now_ms < resident.since_ms + config.least_stay_ms {
                continue;
            }
            let is_coupled = resident.is_coupled();
            let welcomes =
                |it: &Tenure| !view.has_ended(*it) && self.loads.welcomes(*it, is_coupled);
            resident.invited = resident.usage.favourite(self.tenure).filter(welcomes);
            // The hottest key would only overload somebody else. It is the others that make way.
            if resident.invited.is_none() && rank > 0 && (!is_coupled || super::load::lab(16)) && self.loads.seeks_relief() {
                let takers = self.loads.takers(rate, now_ms);
                let stranger =
                    takers.get(key.stable_hash() as usize % takers.len().max(1)).copied();
                // Those that send it work are likely to have escrows already.
                let idlest = takers.iter().filter(|_| self.loads.has_spread_out || super::load::lab(1)).min_by_key(|it| {
                    (resident.usage.uses_at(**it) == 0.0, self.loads.runs_per_second_at(**it))
                });
                if let Some(taker) =
                    idlest.copied().or(resident.usage.busiest_of(&takers)).or(stranger)
                {
                    (resident.invited, resident.is_shed) = (Some(taker), true);
                    self.loads.busy_until_ms = now_ms + SHED_MEMORY_MS;
                }
            }
            if resident.invited.is_none() && rank == 0 && self.loads.is_weak() && u64::from(self.loads.full_reviews) * REVIEW_INTERVAL_MS >= resident.usage.patience_ms() && let Some(taker) = self.loads.idlest(now_ms) {
                (resident.invited, resident.is_shed) = (Some(taker), true);
                self.loads.busy_until_ms = now_ms + SHED_MEMORY_MS;
            }
            if let Some(taker) = resident.invited {
                self.loads.record_move(taker, rate);
            }
        }
    }

    /// A worker that has used a key only once is not told. In a large cluster most have, and
    /// every worker would be writing to every other.
    fn routes_to_send(&self) -> impl Iterator<Item = (Tenure, Notice)> + use<> {
        let mut routes = BTreeMap::<_, Vec<_>>::new();
        for (key, Resident { usage, invited, .. }) in &self.residents {
            let is_told = |(worker, uses): &(Tenure, f32)| {
                *worker != self.tenure && (*uses > 1.0 || self.loads.is_leaving)
            };
            for (worker, _) in usage.by_entry().filter(is_told) {
                // A worker with no route asks for the key, which is how it accepts an invitation.
                let weight = if *invited == Some(worker) { Weight::COLD } else { usage.weight() };
                routes.entry(worker).or_default().push((key.clone(), weight));
            }
        }
        routes.into_iter().map(|(worker, routes)| (worker, Notice::Routes(routes)))
    }
}
