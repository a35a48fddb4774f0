//! Deciding when to expire a tenure: heartbeats with an adaptive timeout, and a vote on
//! reachability.
//!
//! Expiring a worker that is only slow makes more work for all, and so more slow workers. So, as in
//! Lifeguard, false alarms lengthen the timeout: renewals that came late, stalls that ended and
//! accusations that were withdrawn. Each earns an *allowance* of time, which wears off. With a lease of 2
//! s, a punctual worker is expired after 2 s of silence, and one whose last renewal took 1 s after
//! 4 s.
//!
//! A record group's new leader grants nothing while it awaits a tenure, so there are two shortcuts.
//! A few awaited tenures have a short lease. So has a whole zone whose store nodes are silent too,
//! and it gets no allowance: its loss makes the survivors late, which must not keep the dead alive.
//! Any other crowd of awaited tenures is probably looking for the leader, and keeps its lease.
//!
//! A *lease* here is the tenure's timeout, and not a key's lease.
//!
//! No decision here bears on safety.

use std::collections::BTreeMap;
use std::mem;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::{ExpiryReason, Stall, probers};
use leaseflow_protocol::version::ClusterVersion;

use super::{MemberState, Membership, RENEWAL_MISSED_MS};

/// The least time between two `Unreachable` expiries, in which reports can catch up with the first.
const UNREACHABLE_GAP_MS: u64 = 1000;
/// Two renewals missed.
const AWAITED_QUIET_MS_MAX: u64 = 500;
/// After this service's own election, a live zone may find the new leader this long after the others.
const IN_TOUCH_MS_MIN: u64 = 200;
/// TCP doubles its pause at each loss, so this outlasts two more.
const ALLOWANCE_PER_LATE_MS: u64 = 4;
const ALLOWANCE_LEASES_MAX: u64 = 4;
/// Everyone is given the allowance that more than one worker in this many has earned.
const WORKERS_PER_STRAGGLER: usize = 16;
/// So many tenures are a few, in a cluster of any size.
const FEW_TENURES: usize = 3;
/// A crowd's resends trail off, so the last are waited for 100 ms more for each so many tenures.
const TENURES_PER_PAUSE: u64 = 32;

impl MemberState {
    fn lease_ms(&self) -> u64 {
        self.member.profile.lease_timeout_ms.into()
    }

    fn is_in(&self, zone: &str) -> bool {
        self.member.profile.zone.as_deref() == Some(zone)
    }

    pub(super) fn hear(&mut self, clock_ms: u64, version: ClusterVersion) {
        let gap_ms = clock_ms - mem::replace(&mut self.renewed_ms, clock_ms);
        if gap_ms >= RENEWAL_MISSED_MS && version >= ClusterVersion::SILENT_ZONES {
            self.resumed_ms = clock_ms;
        }
        self.allowance_ms = self.allowance_ms.saturating_sub(gap_ms / 2);
        self.earn_allowance(gap_ms.saturating_sub(self.lease_ms() / 4));
    }

    pub(super) fn hear_stall(&mut self, stall: Option<Stall>, clock_ms: u64) {
        match (mem::replace(&mut self.stall, stall), stall) {
            (None, _) => self.stalled_ms = clock_ms,
            (Some(_), None) => self.earn_allowance(clock_ms - self.stalled_ms),
            (Some(_), Some(_)) => {}
        }
    }

    fn earn_allowance(&mut self, late_ms: u64) {
        let earned_ms =
            (ALLOWANCE_PER_LATE_MS * late_ms).min(ALLOWANCE_LEASES_MAX * self.lease_ms());
        self.allowance_ms = self.allowance_ms.max(earned_ms);
    }
}

impl Membership {
    /// Expires the tenures that are silent, stalled, or out of most of their probers' reach.
    pub(crate) fn judge(&mut self) {
        let allowance_ms = self.common_allowance_ms();
        self.give_up_on_all(ExpiryReason::Expired, |membership, state| {
            membership.quiet_ms(state) >= state.lease_ms() + state.allowance_ms.max(allowance_ms)
        });
        self.forgive_stalls_in_an_outage();
        self.give_up_on_all(ExpiryReason::Stalled, |membership, state| {
            let patience_ms = match state.stall {
                None => return false,
                Some(Stall::Failing) => state.lease_ms() * 3 / 4,
                // By now its journal's group is sick, and a new tenure may get another.
                Some(Stall::Waiting) => state.lease_ms() * 5 / 2,
            };
            membership.clock_ms
                >= state.stalled_ms + patience_ms + state.allowance_ms.max(allowance_ms)
        });
        if self.clock_ms >= self.next_unreachable_ms
            && let Some(tenure) = self.most_unreachable(allowance_ms)
        {
            self.give_up_on(tenure, ExpiryReason::Unreachable);
            self.next_unreachable_ms = self.clock_ms + UNREACHABLE_GAP_MS;
        }
    }

    /// A worker that could not reach `accused` has done so after all. The wait begins again only if
    /// most now can, or one flapping link would put the expiry off for ever.
    pub(super) fn hear_refutation(&mut self, accused: Tenure) {
        let is_unreachable = self.is_unreachable(accused);
        let Some(state) = self.members.get_mut(&accused) else { return };
        state.earn_allowance(state.lease_ms() / 4);
        if !is_unreachable {
            state.accused_ms = self.clock_ms;
        }
    }

    /// A record group grants nothing while it awaits these, so they are given less time.
    pub(crate) fn judge_awaited(&mut self, awaited: &[Tenure], waited_ms: u64) {
        let (common_allowance_ms, tenures) = (self.common_allowance_ms(), self.members.len());
        let pause_ms = RENEWAL_MISSED_MS.min(tenures as u64 / TENURES_PER_PAUSE * 100);
        let are_few = awaited.len() <= FEW_TENURES.max(tenures / WORKERS_PER_STRAGGLER);
        let is_shortened =
            are_few && waited_ms >= pause_ms || self.version < ClusterVersion::SILENT_ZONES;
        self.give_up_on_all(ExpiryReason::Awaited, |membership, state| {
            let allowance_ms = state.allowance_ms.max(common_allowance_ms);
            awaited.contains(&state.member.tenure)
                && (is_shortened
                    && membership.quiet_ms(state) >= AWAITED_QUIET_MS_MAX + allowance_ms
                    || waited_ms >= state.lease_ms() + allowance_ms)
        });
    }

    /// A record group awaits tenures, and hears no store node of `zone`. Its tenures end together,
    /// so that none of them is given another's recovery.
    pub(crate) fn judge_zone(&mut self, zone: &str) {
        let inside = || self.members.values().filter(|state| state.is_in(zone));
        let quiet = inside().filter(|state| self.quiet_ms(state) >= AWAITED_QUIET_MS_MAX).count();
        let tenures = inside().count();
        if tenures > FEW_TENURES && 4 * quiet >= 3 * tenures && self.hears_all_zones_but(zone) {
            self.give_up_on_all(ExpiryReason::Awaited, |membership, state| {
                state.is_in(zone) && membership.quiet_ms(state) >= RENEWAL_MISSED_MS
            });
        }
    }

    /// Whether most tenures of each other zone are in touch.
    fn hears_all_zones_but(&self, zone: &str) -> bool {
        let mut majorities = BTreeMap::new();
        for state in self.live().filter(|state| !state.is_in(zone)) {
            let is_heard = self.quiet_ms(state) < RENEWAL_MISSED_MS
                && self.clock_ms >= state.resumed_ms + IN_TOUCH_MS_MIN;
            *majorities.entry(&state.member.profile.zone).or_insert(0) +=
                if is_heard { 1 } else { -1 };
        }
        !majorities.is_empty() && majorities.values().all(|majority| *majority > 0)
    }

    /// One worker that is late says nothing about the others. Several do.
    fn common_allowance_ms(&self) -> u64 {
        let mut allowances_ms: Vec<_> = self.live().map(|state| state.allowance_ms).collect();
        let stragglers = allowances_ms.len().div_ceil(WORKERS_PER_STRAGGLER);
        allowances_ms.retain(|allowance_ms| *allowance_ms > 0);
        allowances_ms.sort_unstable();
        allowances_ms.into_iter().nth_back(stragglers).unwrap_or(0)
    }

    fn give_up_on_all(
        &mut self,
        expiry_reason: ExpiryReason,
        is_due: impl Fn(&Self, &MemberState) -> bool,
    ) {
        let due = self.live().filter(|state| is_due(self, state));
        for tenure in due.map(|state| state.member.tenure).collect::<Vec<_>>() {
            self.give_up_on(tenure, expiry_reason);
        }
    }

    /// A stalled tenure's keys are no use to anyone. But if most are stalled, the store has failed.
    fn forgive_stalls_in_an_outage(&mut self) {
        if 2 * self.live().filter(|state| state.stall.is_some()).count() > self.live().count() {
            self.members.values_mut().for_each(|state| state.stalled_ms = self.clock_ms);
        }
    }

    /// Ties go against the youngest, so a worker that keeps rejoining unseats nobody.
    fn most_unreachable(&self, allowance_ms: u64) -> Option<Tenure> {
        let is_unreachable = |state: &&MemberState| {
            self.quiet_ms(state) < RENEWAL_MISSED_MS
                && self.clock_ms >= state.accused_ms + state.allowance_ms.max(allowance_ms)
                && self.is_unreachable(state.member.tenure)
        };
        self.suspects().into_iter().find(is_unreachable).map(|state| state.member.tenure)
    }

    fn is_unreachable(&self, tenure: Tenure) -> bool {
        let probers = probers(tenure, self.live().map(|state| state.member.tenure));
        let accusers =
            probers.iter().filter(|prober| self.members[prober].silent.contains(&tenure));
        2 * accusers.count() > probers.len()
    }
}
