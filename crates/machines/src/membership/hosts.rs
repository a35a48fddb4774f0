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

use std::collections::BTreeMap;

use leaseflow_protocol::expiry::CLOCK_TOLERANCE_MS;
use leaseflow_protocol::store::{Basis, Clocks};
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
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Doubt {
    /// The hosts that have lately been heard, all since the break.
    heard: BTreeMap<String, Hearing>,
    /// Once a worker has been told that the time is unknown, the hosts that it waits for.
    awaited: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Hearing {
    pub clock_ms: u64,
    pub agrees_with_store: bool,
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
        if self.paired_ms.len() > 1 {
            self.doubt.get_or_insert_default().heard.clear();
        }
    }

    /// These two have both had a worker running just now. It is not enough that one has taken over
    /// from the other, as when a single worker comes back at a new address.
    pub(super) fn pair(&mut self, hosts: [&str; 2], clock_ms: u64) {
        self.paired_ms.extend(hosts.map(|host| (host.to_owned(), clock_ms)));
    }

    pub(super) fn hear(&mut self, host: &str, hearing: Hearing, basis: Basis) {
        let is_within = |then_ms: u64, lifetime_ms| hearing.clock_ms - then_ms < lifetime_ms;
        let Some(Doubt { heard, awaited }) = &mut self.doubt else {
            return self.paired_ms.retain(|_, it| is_within(*it, HOST_LIFETIME_MS));
        };
        heard.retain(|_, it| is_within(it.clock_ms, Clocks::TESTIMONY_LIFETIME_MS));
        heard.insert(host.to_owned(), hearing);
        if heard.len() > 1 {
            awaited.clear();
        } else if basis == Basis::OwnClock {
            *awaited = self.paired_ms.keys().filter(|it| *it != host).cloned().collect();
        }
        let agreeing = heard.values().filter(|it| it.agrees_with_store).count();
        if agreeing > 1 || hearing.agrees_with_store && basis != Basis::OwnClock {
            self.doubt = None;
            if basis == Basis::Trusted {
                self.paired_ms.clear();
            }
        }
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.doubt.is_some()
    }

    /// Whether all that its workers have said is from before the break.
    pub(super) fn is_unheard(&self, host: &str) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| !doubt.heard.contains_key(host))
    }

    /// Whether the time rests on one host's clock.
    pub(super) fn is_lone(&self) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| doubt.heard.len() < 2)
    }

    pub(super) fn awaited(&self) -> &[String] {
        self.doubt.as_ref().map_or(&[], |doubt| &doubt.awaited)
    }
}
