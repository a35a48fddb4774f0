//! The clocks that workers ask for: each other's, and the one that events' leases go by.

use std::collections::BTreeMap;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::expiry::{CLOCK_TOLERANCE_MS, LEAD_MS_MAX};
use leaseflow_protocol::store::{Basis, Clocks, MachineId, Reply};
use leaseflow_protocol::version::ClusterVersion;
use serde::{Deserialize, Serialize};

use super::hosts::{Source, host_of};
use super::{CLOCK_STEP_MS_MAX, MemberState, Membership};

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
    /// How many times in a row a time that was borne out has been ahead of the store's clock. That is
    /// all that shows of a standstill of the store's machine.
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    leads: u8,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    machine: MachineId,
}

impl Testimony {
    /// The worker's clock and the store's, if neither has leapt and there has been no outage.
    fn counted_on(&self, clock_ms: u64) -> [u64; 2] {
        [self.unix_ms, self.store_ms].map(|it| it.saturating_add(clock_ms - self.clock_ms))
    }

    /// Whether it still denies the store's clock, which may have been put right.
    fn denies(&self, wall_ms: u64, clock_ms: u64) -> bool {
        self.denials > 0 && self.dissents(wall_ms, clock_ms) > 0
    }

    /// How many times in a row it has denied or led the store's clock, unless that has come round.
    fn dissents(&self, wall_ms: u64, clock_ms: u64) -> u8 {
        let [own_ms, store_ms] = self.counted_on(clock_ms);
        let stands = wall_ms.abs_diff(store_ms) < wall_ms.abs_diff(own_ms);
        if stands { self.denials.max(self.leads) } else { 0 }
    }

    fn source(&self) -> Source<'_> {
        Source { host: host_of(&self.peer_address), machine: self.machine }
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

    pub(crate) fn testify(
        &mut self,
        machine: MachineId,
        given: Option<(Tenure, u64, u64)>,
        basis: Basis,
    ) -> Reply {
        let clocks = self.exchange_clocks(machine, given, basis);
        match basis {
            Basis::OwnClock if self.hosts.is_lone() => {
                Reply::LoneClock { uptime_ms: clocks.uptime_ms }
            }
            _ => Reply::Clocks(clocks),
        }
    }

    pub(crate) fn exchange_clocks(
        &mut self,
        machine: MachineId,
        given: Option<(Tenure, u64, u64)>,
        basis: Basis,
    ) -> Clocks {
        let (wall_ms, clock_ms) = (self.last_wall_ms, self.clock_ms);
        let is_by_machine = self.version >= ClusterVersion::MACHINE_VOTES;
        let machine = if is_by_machine { machine } else { MachineId::default() };
        let is_live = |members: &BTreeMap<Tenure, MemberState>, it: &Testimony| {
            members.get(&it.tenure).is_some_and(MemberState::is_live)
        };
        if is_by_machine {
            // Any other word is not in both bounds, so it checks no clock.
            let counts = |it: &&Testimony| {
                is_live(&self.members, it) && clock_ms - it.clock_ms < Clocks::TESTIMONY_LIFETIME_MS
            };
            self.hosts.keep_heard(self.testimonies.iter().filter(counts).map(Testimony::source));
        }
        if let Some((tenure, unix_ms, uptime_ms)) = given {
            self.lease_clock.lead_ms += uptime_ms.saturating_sub(self.lease_clock_ms());
            self.hear_host((tenure, machine), unix_ms, basis);
            self.hear_testimony((tenure, machine), unix_ms, basis);
        }
        let denies = |it: &Testimony| it.denies(wall_ms, clock_ms);
        self.testimonies.retain(|it| {
            let is_firm = it.dissents(wall_ms, clock_ms) >= FIRM_DENIALS_MIN;
            let lifetime_ms =
                if is_firm { DENIAL_LIFETIME_MS } else { Clocks::TESTIMONY_LIFETIME_MS };
            clock_ms - it.clock_ms < lifetime_ms
        });
        let is_current = |it: &&Testimony| {
            it.dissents(wall_ms, clock_ms) > 0
                || wall_ms < it.store_ms
                || is_live(&self.members, it)
        };
        // The others may have missed an outage, so they can only hold the lower bound back.
        let is_heard = |it: &&Testimony| !self.hosts.is_unheard(it.source());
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
            are_nodes_apart: false,
            is_disputed: self.hosts.is_in_doubt() || self.testimonies.iter().any(disputes),
        }
    }

    /// The lower median of the workers' clocks.
    pub(super) fn workers_ms(&self) -> Option<u64> {
        self.medians(self.testimonies.iter()).map(|[lower_ms, _]| lower_ms)
    }

    /// A time that has surely come, by the store's clock and the workers'. It is 0 if that is unknown.
    pub(super) fn passed_ms(&self) -> u64 {
        let reached_ms = self.workers_ms().map(|it| it.saturating_add(CLOCK_TOLERANCE_MS));
        if self.hosts.is_lone() { 0 } else { self.last_wall_ms.min(reached_ms.unwrap_or(u64::MAX)) }
    }

    /// The lower and the upper one. A machine counts once, however many workers and addresses it has.
    fn medians<'a>(&self, of: impl Iterator<Item = &'a Testimony>) -> Option<[u64; 2]> {
        let machines = || self.testimonies.iter().map(|it| it.machine);
        let is_by_host =
            self.version >= ClusterVersion::SECOND_CLOCKS && machines().min() == machines().max();
        let mut by_host = BTreeMap::<_, Vec<_>>::new();
        for testimony in of {
            let host = (testimony.machine, is_by_host.then(|| host_of(&testimony.peer_address)));
            by_host.entry(host).or_default().push(testimony.counted_on(self.clock_ms)[0]);
        }
        let of_hosts = by_host.into_values().filter_map(medians);
        let (lower, upper) = of_hosts.map(|[lower_ms, upper_ms]| (lower_ms, upper_ms)).unzip();
        Some([medians(lower)?[0], medians(upper)?[1]])
    }

    /// Call it before the tenure's last testimony is replaced.
    fn hear_host(&mut self, (tenure, machine): (Tenure, MachineId), unix_ms: u64, basis: Basis) {
        let Some(state) = self.members.get(&tenure).filter(|it| it.is_live()) else { return };
        if self.version < ClusterVersion::SECOND_CLOCKS {
            return;
        }
        let source = Source { host: host_of(&state.member.profile.peer_address), machine };
        let heard_since = self.testimonies.iter().skip_while(|it| it.tenure != tenure);
        self.hosts.pair(source, heard_since.map(Testimony::source), self.clock_ms);
        let awaited = self.hosts.awaited().to_vec();
        let agrees_with_store = unix_ms.abs_diff(self.last_wall_ms) <= CLOCK_TOLERANCE_MS;
        self.hosts.hear(source, self.clock_ms, agrees_with_store, basis);
        self.revision += u64::from(self.hosts.awaited() != awaited);
    }

    fn hear_testimony(
        &mut self,
        (tenure, machine): (Tenure, MachineId),
        unix_ms: u64,
        basis: Basis,
    ) {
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
        let is_leading = self.version >= ClusterVersion::MACHINE_VOTES
            && basis == Basis::Corroborated
            && unix_ms.saturating_sub(store_ms) > CLOCK_TOLERANCE_MS;
        let led = last.as_ref().map_or(0, |last| last.leads);
        let leads = if is_leading { led.saturating_add(1) } else { 0 };
        let denials = (last.filter(has_store_moved))
            .filter(|_| unix_ms.abs_diff(store_ms) > CLOCK_TOLERANCE_MS)
            .map_or(0, |last| last.denials.saturating_add(1));
        let testimony = Testimony {
            tenure,
            peer_address,
            unix_ms,
            store_ms,
            clock_ms,
            denials,
            leads,
            machine,
        };
        self.testimonies.push(testimony);
    }
}

/// The lower and the upper one.
fn medians(mut all: Vec<u64>) -> Option<[u64; 2]> {
    all.sort_unstable();
    let last = all.len().checked_sub(1)?;
    Some([all[last / 2], all[last.div_ceil(2)]])
}
