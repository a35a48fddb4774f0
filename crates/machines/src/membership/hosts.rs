//! Not believing one machine's clock by itself, in a cluster that has run on several.
//!
//! Say that host A has a worker and the whole store, and B has another worker. Both lose power, and
//! A boots first, an hour ahead. All the clocks that are left agree, and to them it looks as if the
//! cluster had been down for an hour. So after any break in the store's clock, that clock is *in
//! doubt*, and a worker that has only its own to compare is told that the time is unknown.
//!
//! - While workers on two hosts are heard, their clocks bound the time as usual.
//! - The doubt ends when both agree with the store, or when one does that has more than its own
//!   clock to go by. So a failover costs nothing if any worker has run through it.
//! - A cluster that has lately run on only one host is never in doubt.
//! - A host is heard only while its worker is live, and so has a say in both bounds.
//!
//! Hosts are told apart by their boot ids, once two of those have been heard at the same time. Until
//! then their addresses do, since machines that were cloned while running have one boot id.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_protocol::expiry::CLOCK_TOLERANCE_MS;
use leaseflow_protocol::store::{Basis, Clocks, MachineId};
use serde::{Deserialize, Serialize};

/// No machine boots faster, and several renewals come in this time.
const BREAK_MS_MIN: u64 = 1000;
/// By the logical clock, so it outlasts any outage, and the stopping of one machine after another.
const HOST_LIFETIME_MS: u64 = 600_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Hosts {
    /// When each last had a worker running while another host had one too.
    paired_ms: BTreeMap<String, u64>,
    doubt: Option<Doubt>,
    /// When two machines with different boot ids last did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    apart_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Doubt {
    /// The hosts that have lately been heard, all since the break, by [`Source::name`].
    heard: BTreeMap<String, Hearing>,
    /// Once a worker has been told that the time is unknown, the hosts that it waits for.
    awaited: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Hearing {
    clock_ms: u64,
    agrees_with_store: bool,
    #[serde(default, skip_serializing_if = "leaseflow_protocol::is_default")]
    machine: MachineId,
}

/// Where a worker's time comes from.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    pub host: &'a str,
    pub machine: MachineId,
}

impl Source<'_> {
    fn name(self) -> String {
        let Self { host, machine: MachineId(id) } = self;
        if id == 0 { host.to_owned() } else { format!("{host} {id:x}") }
    }
}

/// How many clocks these stand for.
fn count<'a>(heard: impl Iterator<Item = &'a Hearing>, is_by_boot_id: bool) -> usize {
    let machines = heard.map(|it| it.machine);
    if is_by_boot_id { BTreeSet::from_iter(machines).len() } else { machines.count() }
}

/// The machine that a worker is on, as far as its address tells.
pub(super) fn host_of(peer_address: &str) -> &str {
    peer_address.rsplit_once(':').map_or(peer_address, |(host, _)| host)
}

/// Whether the store may have restarted, or its clock have been set, between these two requests.
pub(super) fn is_break(last_wall_ms: u64, wall_ms: u64) -> bool {
    wall_ms.saturating_sub(last_wall_ms) > BREAK_MS_MIN
        || last_wall_ms.saturating_sub(wall_ms) > CLOCK_TOLERANCE_MS
}

impl Hosts {
    pub(super) fn doubt(&mut self) {
        if self.paired_ms.len() > 1 || self.apart_ms.is_some() {
            self.doubt.get_or_insert_default().heard.clear();
        }
    }

    /// `others` have been heard between two words of a worker at `one`. It is not enough that one has
    /// taken over from another, as when a worker comes back at a new address or its machine reboots.
    pub(super) fn pair<'a>(
        &mut self,
        one: Source<'_>,
        others: impl Iterator<Item = Source<'a>> + Clone,
        clock_ms: u64,
    ) {
        let apart = others.clone().find(|it| it.machine.is_apart_from(one.machine));
        self.apart_ms = apart.map(|_| clock_ms).or(self.apart_ms);
        if let Some(other) = apart.or_else(|| others.clone().find(|it| it.host != one.host)) {
            self.paired_ms.extend([one, other].map(|it| (it.host.to_owned(), clock_ms)));
        }
    }

    /// No host but these is heard any longer.
    pub(super) fn keep_heard<'a>(&mut self, sources: impl Iterator<Item = Source<'a>>) {
        if let Some(doubt) = &mut self.doubt {
            let names = BTreeSet::from_iter(sources.map(Source::name));
            doubt.heard.retain(|name, _| names.contains(name));
        }
    }

    pub(super) fn hear(
        &mut self,
        source: Source<'_>,
        clock_ms: u64,
        agrees_with_store: bool,
        basis: Basis,
    ) {
        let is_within = |then_ms: u64, lifetime_ms| clock_ms - then_ms < lifetime_ms;
        let Some(Doubt { heard, awaited }) = &mut self.doubt else {
            self.apart_ms.take_if(|it| !is_within(*it, HOST_LIFETIME_MS));
            return self.paired_ms.retain(|_, it| is_within(*it, HOST_LIFETIME_MS));
        };
        let is_by_boot_id = self.apart_ms.is_some();
        heard.retain(|_, it| is_within(it.clock_ms, Clocks::TESTIMONY_LIFETIME_MS));
        heard.insert(
            source.name(),
            Hearing { clock_ms, agrees_with_store, machine: source.machine },
        );
        if count(heard.values(), is_by_boot_id) > 1 {
            awaited.clear();
        } else if basis == Basis::OwnClock {
            let is_here = |host: &str| heard.contains_key(&Source { host, ..source }.name());
            *awaited = self.paired_ms.keys().filter(|it| !is_here(it)).cloned().collect();
        }
        let agreeing = count(heard.values().filter(|it| it.agrees_with_store), is_by_boot_id);
        if agreeing > 1 || agrees_with_store && basis != Basis::OwnClock {
            self.doubt = None;
            if basis == Basis::Trusted {
                self.paired_ms.clear();
                self.apart_ms = None;
            }
        }
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// Whether all that its workers have said is from before the break.
    pub(super) fn is_unheard(&self, source: Source<'_>) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| !doubt.heard.contains_key(&source.name()))
    }

    /// Whether the time rests on one host's clock.
    pub(super) fn is_lone(&self) -> bool {
        self.doubt
            .as_ref()
            .is_some_and(|doubt| count(doubt.heard.values(), self.apart_ms.is_some()) < 2)
    }

    pub(super) fn awaited(&self) -> &[String] {
        self.doubt.as_ref().map_or(&[], |doubt| &doubt.awaited)
    }
}
