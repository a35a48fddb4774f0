//! Noticing which other workers do not answer.
//!
//! Silence is counted in pings rather than in time, so that a worker that was
//! itself paused accuses nobody when it wakes. What to do about silence is the
//! roster's decision.
//!
//! Only one ping leaves at each tick. So a congested network gets no more of them than a calm
//! one, and the more workers seem slow at once, the longer it takes to accuse any.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_protocol::Tenure;
use leaseflow_protocol::roster::View;

const PING_INTERVAL_MS: u64 = 100;
/// A worker that has ignored this many pings is reported as silent.
const PINGS_IGNORED_MAX: u32 = 5;

struct Probe {
    next_ping_ms: u64,
    pings: u32,
    refused: bool,
}

#[derive(Default)]
pub(crate) struct Reach {
    /// The tenures that owe us a response.
    probes: BTreeMap<Tenure, Probe>,
    /// The tenures that have ever given one.
    reached: BTreeSet<Tenure>,
}

impl Reach {
    /// Starts pinging `tenure`, unless it responds soon.
    pub(crate) fn expect(&mut self, tenure: Tenure, now_ms: u64) {
        let next_ping_ms = now_ms + PING_INTERVAL_MS;
        self.probes.entry(tenure).or_insert(Probe { next_ping_ms, pings: 0, refused: false });
    }

    pub(crate) fn handle_response(&mut self, tenure: Tenure) {
        if self.probes.remove(&tenure).is_some() {
            self.reached.insert(tenure);
        }
    }

    pub(crate) fn handle_refusal(&mut self, tenure: Tenure, now_ms: u64) {
        self.expect(tenure, now_ms);
        self.probes.entry(tenure).and_modify(|probe| probe.refused = true);
    }

    /// Whether `tenure` has responded, or is being pinged until it does.
    pub(crate) fn has_tried(&self, tenure: Tenure) -> bool {
        self.has_reached(tenure) || self.probes.contains_key(&tenure)
    }

    pub(crate) fn has_reached(&self, tenure: Tenure) -> bool {
        self.reached.contains(&tenure)
    }

    pub(crate) fn forget_ended(&mut self, view: &View) {
        self.probes.retain(|tenure, _| !view.has_ended(*tenure));
        self.reached.retain(|tenure| !view.has_ended(*tenure));
    }

    /// The tenure to ping at this tick.
    pub(crate) fn poll_ping(&mut self, now_ms: u64) -> Option<Tenure> {
        let due = self.probes.iter_mut().filter(|(_, probe)| probe.next_ping_ms <= now_ms);
        let (tenure, probe) = due.min_by_key(|(_, probe)| probe.next_ping_ms)?;
        probe.next_ping_ms = now_ms + PING_INTERVAL_MS;
        probe.pings = probe.pings.saturating_add(1);
        Some(*tenure)
    }

    /// Those that have ignored a ping, which is too little to complain of.
    pub(crate) fn quiet(&self) -> impl Iterator<Item = Tenure> {
        self.those(|probe| probe.pings > 1)
    }

    pub(crate) fn silent(&self) -> impl Iterator<Item = Tenure> {
        self.those(|probe| probe.pings > PINGS_IGNORED_MAX)
    }

    pub(crate) fn gone(&self) -> impl Iterator<Item = Tenure> {
        self.those(|probe| probe.refused)
    }

    fn those(&self, test: impl Fn(&Probe) -> bool) -> impl Iterator<Item = Tenure> {
        self.probes.iter().filter(move |(_, probe)| test(probe)).map(|(tenure, _)| *tenure)
    }
}
