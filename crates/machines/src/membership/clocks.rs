//! The clocks that workers ask for: each other's, and the one that events' leases go by.

use std::collections::BTreeMap;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::expiry::{CLOCK_TOLERANCE_MS, LEAD_MS_MAX};
use leaseflow_protocol::store::{Basis, Clocks, Reply};
use leaseflow_protocol::version::ClusterVersion;
use serde::{Deserialize, Serialize};

use super::hosts::{Hearing, host_of};
use super::{CLOCK_STEP_MS_MAX, Membership};

/// One that has denied a leap of the store's clock is waited for so long.
const DENIAL_LIFETIME_MS: u64 = 600_000;
/// Fewer may only be requests that waited out a pause.
const FIRM_DENIALS_MIN: u8 = 5;
/// A gap in the log is taken for an outage once the service has run for this long after it.
const GAP_LIFETIME_MS: u64 = 10_000;

/// The time as a worker last gave it. It is counted on by the logical clock, which does not jump.
/// It outlasts its tenure, or the first worker to join after an outage would have the only clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Testimony {
    tenure: Tenure,
    peer_address: String,
    unix_ms: u64,
    /// The store's own clock then.
    store_ms: u64,
    clock_ms: u64,
    /// How many times in a row it has disagreed with the store's clock, since that leapt away.
    denials: u8,
}

impl Testimony {
    /// The worker's clock and the store's, if neither has leapt and there has been no outage.
    fn counted_on(&self, clock_ms: u64) -> [u64; 2] {
        [self.unix_ms, self.store_ms].map(|it| it.saturating_add(clock_ms - self.clock_ms))
    }

    /// Whether it still denies the store's clock, which may have been put right.
    fn denies(&self, wall_ms: u64, clock_ms: u64) -> bool {
        let [own_ms, store_ms] = self.counted_on(clock_ms);
        self.denials > 0 && wall_ms.abs_diff(store_ms) < wall_ms.abs_diff(own_ms)
    }

    /// Whether the store's clock has since leapt back, or ahead by more than `lead_ms`.
    fn predates_a_leap(&self, wall_ms: u64, clock_ms: u64, lead_ms: u64) -> bool {
        let [_, store_ms] = self.counted_on(clock_ms);
        store_ms.saturating_sub(wall_ms) > CLOCK_TOLERANCE_MS
            || wall_ms.saturating_sub(store_ms) > lead_ms
    }
}

/// How far the clock of events' leases is ahead of the logical one.
///
/// If this shard goes back, others still have leases from the time that it has lost. So it is never
/// behind what a worker has read of it. And if other shards know of tenures that this one does not,
/// the gap before the new incarnation was no mere outage, and counts after all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LeaseClock {
    lead_ms: u64,
    /// The wall time that the logical clock has lately left out.
    gap_ms: u64,
    /// When it last did so, by itself.
    gap_ended_ms: u64,
}

impl LeaseClock {
    pub(super) fn follow(&mut self, [last_wall_ms, wall_ms]: [u64; 2], clock_ms: u64) {
        if clock_ms - self.gap_ended_ms > GAP_LIFETIME_MS {
            self.gap_ms = 0;
        }
        self.gap_ms = self.gap_ms.saturating_sub(last_wall_ms.saturating_sub(wall_ms));
        if let Some(left_out_ms) =
            wall_ms.saturating_sub(last_wall_ms).checked_sub(CLOCK_STEP_MS_MAX)
        {
            // Small ones come all the time, and must not keep an old outage alive.
            if left_out_ms > self.gap_ms {
                self.gap_ended_ms = clock_ms;
            }
            self.gap_ms = self.gap_ms.saturating_add(left_out_ms);
        }
    }

    pub(super) fn succeed(&mut self, has_gone_back: bool) {
        let gap_ms = std::mem::take(&mut self.gap_ms);
        self.lead_ms += if has_gone_back { gap_ms } else { 0 };
    }
}

impl Membership {
    pub(crate) fn lease_clock_ms(&self) -> u64 {
        self.clock_ms + self.lease_clock.lead_ms
    }

    pub(crate) fn testify(&mut self, given: Option<(Tenure, u64, u64)>, basis: Basis) -> Reply {
        let clocks = self.exchange_clocks(given, basis);
        match basis {
            Basis::OwnClock if self.hosts.is_lone() => {
                Reply::LoneClock { uptime_ms: clocks.uptime_ms }
            }
            _ => Reply::Clocks(clocks),
        }
    }

    pub(crate) fn exchange_clocks(
        &mut self,
        given: Option<(Tenure, u64, u64)>,
        basis: Basis,
    ) -> Clocks {
        let (wall_ms, clock_ms) = (self.last_wall_ms, self.clock_ms);
        if let Some((tenure, unix_ms, uptime_ms)) = given {
            self.lease_clock.lead_ms += uptime_ms.saturating_sub(self.lease_clock_ms());
            self.hear_host(tenure, unix_ms, basis);
            self.hear_testimony(tenure, unix_ms);
        }
        let denies = |it: &Testimony| it.denies(wall_ms, clock_ms);
        self.testimonies.retain(|it| {
            let is_firm = denies(it) && it.denials >= FIRM_DENIALS_MIN;
            let lifetime_ms =
                if is_firm { DENIAL_LIFETIME_MS } else { Clocks::TESTIMONY_LIFETIME_MS };
            clock_ms - it.clock_ms < lifetime_ms
        });
        let is_current = |it: &&Testimony| {
            denies(it)
                || wall_ms < it.store_ms
                || self.members.get(&it.tenure).is_some_and(|state| state.is_live())
        };
        // The others may have missed an outage, so they can only hold the lower bound back.
        let is_heard = |it: &&Testimony| !self.hosts.is_unheard(host_of(&it.peer_address));
        let current = self.medians(self.testimonies.iter().filter(is_current).filter(is_heard));
        let both = current.zip(self.medians(self.testimonies.iter()));
        // An election looks like a short leap, and gives no say to a clock that was further off.
        let errors_ms = self.testimonies.iter().map(|it| it.unix_ms.abs_diff(it.store_ms));
        let lead_ms = errors_ms.fold(CLOCK_TOLERANCE_MS, u64::max).min(LEAD_MS_MAX);
        let disputes =
            |it: &Testimony| denies(it) || it.predates_a_leap(wall_ms, clock_ms, lead_ms);
        Clocks {
            unix_ms: wall_ms,
            uptime_ms: self.lease_clock_ms(),
            workers_ms: both.map(|([lower_ms, upper_ms], all)| [lower_ms.min(all[0]), upper_ms]),
            nodes_ms: None,
            is_disputed: self.hosts.is_in_doubt() || self.testimonies.iter().any(disputes),
        }
    }

    /// The lower median of the workers' clocks.
    pub(super) fn workers_ms(&self) -> Option<u64> {
        self.medians(self.testimonies.iter()).map(|[lower_ms, _]| lower_ms)
    }

    /// The lower and the upper one. A host counts once, however many workers it has.
    fn medians<'a>(&self, of: impl Iterator<Item = &'a Testimony>) -> Option<[u64; 2]> {
        let is_by_host = self.version >= ClusterVersion::SECOND_CLOCKS;
        let mut by_host = BTreeMap::<_, Vec<_>>::new();
        for testimony in of {
            let host = is_by_host.then(|| host_of(&testimony.peer_address));
            by_host.entry(host).or_default().push(testimony.counted_on(self.clock_ms)[0]);
        }
        let of_hosts = by_host.into_values().filter_map(medians);
        let (lower, upper) = of_hosts.map(|[lower_ms, upper_ms]| (lower_ms, upper_ms)).unzip();
        Some([medians(lower)?[0], medians(upper)?[1]])
    }

    /// Call it before the tenure's last testimony is replaced.
    fn hear_host(&mut self, tenure: Tenure, unix_ms: u64, basis: Basis) {
        let Some(state) = self.members.get(&tenure).filter(|it| it.is_live()) else { return };
        if self.version < ClusterVersion::SECOND_CLOCKS {
            return;
        }
        let (host, clock_ms) = (host_of(&state.member.profile.peer_address), self.clock_ms);
        let heard_since = self.testimonies.iter().skip_while(|it| it.tenure != tenure);
        if let Some(other) = heard_since.map(|it| host_of(&it.peer_address)).find(|it| *it != host)
        {
            self.hosts.pair([host, other], clock_ms);
        }
        let awaited = self.hosts.awaited().to_vec();
        let agrees_with_store = unix_ms.abs_diff(self.last_wall_ms) <= CLOCK_TOLERANCE_MS;
        self.hosts.hear(host, Hearing { clock_ms, agrees_with_store }, basis);
        self.revision += u64::from(self.hosts.awaited() != awaited);
    }

    fn hear_testimony(&mut self, tenure: Tenure, unix_ms: u64) {
        let Some(state) = self.members.get(&tenure).filter(|it| it.is_live()) else { return };
        let (store_ms, clock_ms) = (self.last_wall_ms, self.clock_ms);
        let peer_address = state.member.profile.peer_address.clone();
        let last = self.testimonies.extract_if(.., |it| it.peer_address == peer_address).last();
        let has_store_moved = |last: &Testimony| {
            let [own_then_ms, store_then_ms] = last.counted_on(clock_ms);
            let own_leap_ms = unix_ms.abs_diff(own_then_ms);
            last.denials > 0
                || store_ms.abs_diff(store_then_ms).saturating_sub(own_leap_ms) > CLOCK_TOLERANCE_MS
        };
        let denials = (last.filter(has_store_moved))
            .filter(|_| unix_ms.abs_diff(store_ms) > CLOCK_TOLERANCE_MS)
            .map_or(0, |last| last.denials.saturating_add(1));
        let testimony = Testimony { tenure, peer_address, unix_ms, store_ms, clock_ms, denials };
        self.testimonies.push(testimony);
    }
}

/// The lower and the upper one.
fn medians(mut all: Vec<u64>) -> Option<[u64; 2]> {
    all.sort_unstable();
    let last = all.len().checked_sub(1)?;
    Some([all[last / 2], all[last.div_ceil(2)]])
}
