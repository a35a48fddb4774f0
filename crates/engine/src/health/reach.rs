//! Noticing which other workers do not answer.
//!
//! Silence is counted in pings rather than in time, so that a worker that was
//! itself paused accuses nobody when it wakes. What to do about silence is the
//! membership service's decision.
//!
//! Pings are further apart while keys are slow to come, and only one leaves at each tick. So they do
//! not feed congestion, and the more workers seem slow at once, the longer it takes to accuse any.
//!
//! A pong that comes late earns its sender *patience*, as a late acknowledgement does in TCP. Hundreds
//! of workers would otherwise bury a slow machine in pings and detours, and then vote it out.

use std::collections::{BTreeMap, BTreeSet};

use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::View;

const PING_INTERVAL_MS_MIN: u64 = 100;
/// A worker that has ignored this many pings is reported as silent.
const PINGS_IGNORED_MAX: u32 = 5;

/// A worker that is known to be late is then accused after 3 s, and any other after 0.6.
const PATIENCE_MS_MAX: u64 = 500;
const PATIENCE_MEMORY_MS: u64 = 10_000;

/// A link is broken once it has been silent for this many of a relay's round trips. On a slow link
/// TCP may hold a message back for one more, or for two if it has lost a packet.
const RELAYED_TRIPS_MIN: u64 = 3;
/// A relay that has brought no answer to this many pings is given up.
const RELAYED_PINGS_IGNORED_MAX: u32 = 5;
/// How long bytes that move may stand in for a response. A link that only trickles is broken.
const EXCUSED_MS_MAX: u64 = 30_000;

struct Probe {
    owed_since_ms: u64,
    /// When it was last pinged, or else first asked.
    asked_ms: u64,
    patience_ms: u64,
    pings: u32,
    refused: bool,
    /// The worker through which it answers, and how many pings it had been sent when it last did.
    relay: Option<(Tenure, u32)>,
}

impl Probe {
    fn due_ms(&self, overdue_ms: u64) -> u64 {
        self.asked_ms + overdue_ms.max(self.patience_ms).max(PING_INTERVAL_MS_MIN)
    }
}

#[derive(Default)]
pub(crate) struct Reach {
    /// The tenures that owe us a response.
    probes: BTreeMap<Tenure, Probe>,
    /// The tenures that have ever given one.
    reached: BTreeSet<Tenure>,
    /// The most patience that each has lately earned, and until when it keeps that.
    patience: BTreeMap<Tenure, (u64, u64)>,
}

impl Reach {
    /// Starts pinging `tenure`, unless it responds soon.
    pub(crate) fn expect(&mut self, tenure: Tenure, now_ms: u64) {
        let patience_ms = self.patience_ms(tenure, now_ms);
        self.probes.entry(tenure).or_insert(Probe {
            owed_since_ms: now_ms,
            asked_ms: now_ms,
            patience_ms,
            pings: 0,
            refused: false,
            relay: None,
        });
    }

    pub(crate) fn handle_response(&mut self, tenure: Tenure) {
        if self.probes.remove(&tenure).is_some() {
            self.reached.insert(tenure);
        }
    }

    /// Of a direct pong.
    pub(crate) fn record_round_trip(&mut self, tenure: Tenure, took_ms: u64, now_ms: u64) {
        let earned_ms = PATIENCE_MS_MAX.min(2 * took_ms);
        if earned_ms >= self.patience_ms(tenure, now_ms).max(PING_INTERVAL_MS_MIN) {
            self.patience.insert(tenure, (earned_ms, now_ms + PATIENCE_MEMORY_MS));
        }
    }

    /// How late `tenure` may be with no cause for alarm. Zero for one that has been prompt.
    pub(crate) fn patience_ms(&self, tenure: Tenure, now_ms: u64) -> u64 {
        let kept = self.patience.get(&tenure).filter(|(_, until_ms)| now_ms < *until_ms);
        kept.map_or(0, |(patience_ms, _)| *patience_ms)
    }

    /// Its pings, or their answers, are only behind a long message.
    pub(crate) fn handle_progress(&mut self, tenure: Tenure, now_ms: u64) {
        if let Some(probe) = self.probes.get_mut(&tenure)
            && probe.relay.is_none()
            && now_ms <= probe.owed_since_ms + EXCUSED_MS_MAX
        {
            (probe.asked_ms, probe.pings) = (now_ms, 0);
        }
    }

    pub(crate) fn handle_relayed_pong(
        &mut self,
        tenure: Tenure,
        relay: Tenure,
        sent_ms: u64,
        now_ms: u64,
    ) {
        let patience_ms = RELAYED_TRIPS_MIN * now_ms.saturating_sub(sent_ms);
        if let Some(probe) = self.probes.get_mut(&tenure).filter(|probe| probe.pings > 1)
            && (probe.relay.is_some() || now_ms >= probe.owed_since_ms + patience_ms)
        {
            probe.relay = Some((relay, probe.pings));
        }
    }

    pub(crate) fn relay_to(&self, tenure: Tenure) -> Option<Tenure> {
        self.probes.get(&tenure)?.relay.map(|(relay, _)| relay)
    }

    /// The relay of each detour.
    pub(crate) fn relays(&self) -> impl Iterator<Item = Tenure> {
        self.probes.values().filter_map(|probe| Some(probe.relay?.0))
    }

    /// For how long `tenure` has owed us a direct response.
    pub(crate) fn owed_ms(&self, tenure: Tenure, now_ms: u64) -> u64 {
        self.probes.get(&tenure).map_or(0, |probe| now_ms.saturating_sub(probe.owed_since_ms))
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
        for probe in self.probes.values_mut() {
            probe.relay.take_if(|(relay, _)| view.has_ended(*relay));
        }
        self.reached.retain(|tenure| !view.has_ended(*tenure));
        self.patience.retain(|tenure, _| !view.has_ended(*tenure));
    }

    pub(crate) fn next_ping_ms(&self, overdue_ms: u64) -> Option<u64> {
        self.probes.values().map(|probe| probe.due_ms(overdue_ms)).min()
    }

    /// The tenure to ping at this tick, and how many pings it has ignored.
    pub(crate) fn poll_ping(&mut self, overdue_ms: u64, now_ms: u64) -> Option<(Tenure, u32)> {
        let due = self.probes.iter_mut().filter(|(_, probe)| probe.due_ms(overdue_ms) <= now_ms);
        let (tenure, probe) = due.min_by_key(|(_, probe)| probe.asked_ms)?;
        probe.asked_ms = now_ms;
        let ignored = probe.pings;
        probe.pings = ignored.saturating_add(1);
        probe.relay.take_if(|(_, answered)| ignored - *answered >= RELAYED_PINGS_IGNORED_MAX);
        Some((*tenure, ignored))
    }

    /// Whether it has ignored a ping, which is too little to complain of.
    pub(crate) fn is_quiet(&self, tenure: Tenure) -> bool {
        self.probes.get(&tenure).is_some_and(|probe| probe.pings > 1)
    }

    pub(crate) fn is_any_quiet(&self) -> bool {
        self.probes.keys().any(|tenure| self.is_quiet(*tenure))
    }

    pub(crate) fn silent(&self) -> impl Iterator<Item = Tenure> {
        self.those(|probe| probe.pings > PINGS_IGNORED_MAX)
    }

    /// Those that answer only through a relay.
    pub(crate) fn relayed(&self) -> impl Iterator<Item = Tenure> {
        self.those(|probe| probe.relay.is_some())
    }

    pub(crate) fn gone(&self) -> impl Iterator<Item = Tenure> {
        self.those(|probe| probe.refused)
    }

    fn those(&self, test: impl Fn(&Probe) -> bool) -> impl Iterator<Item = Tenure> {
        self.probes.iter().filter(move |(_, probe)| test(probe)).map(|(tenure, _)| *tenure)
    }
}
