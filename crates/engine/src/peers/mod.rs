//! Talking to other workers, and keeping track of who answers.
//!
//! A worker that ignores a ping is also pinged through a third, as in SWIM. If it answers that
//! way, then only the link is broken, and all messages take the detour until a direct ping is
//! answered again. A worker that is merely slow answers neither, and so gets no more traffic. One on a
//! slow link answers both late, and either may come first. So the direct link is given several times
//! as long as the way through the third took.
//!
//! A detour doubles its messages, and congestion makes links look broken. So, as with a retry
//! budget, only a small share of a worker's links may have one at the first sign. A link that has
//! carried no answer for a whole second gets one however many there are, as when a zone is cut off.

mod message;

use std::mem;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::membership::View;

pub use self::message::Envelope;
pub(crate) use self::message::{Grant, LeaseReply, LeaseRequest, Message, Task};
use crate::health::Reach;
use crate::ids::Map;

/// Messages that may wait for the membership service to tell us where their receivers are.
const PARKED_MAX: usize = 4096;
/// One link in so many may have a detour. That covers the link between two machines of eight.
const LINKS_PER_DETOUR: usize = 8;
/// A small cluster may have this many, since it cannot make a storm.
const DETOURS_MIN: usize = 16;
/// A link that has owed an answer for this long may have a detour beyond the budget.
const DEAD_LINK_MS: u64 = 1000;
/// Trying a relay may open four connections. So all workers together try 500 new ones a second at most.
const NEW_RELAY_PAUSE_MS_PER_WORKER: u64 = 2;
/// A worker may owe so many of those pauses, so that it soon finds its way round a cut.
const NEW_RELAYS_AT_ONCE_MAX: u64 = 4;
/// The golden ratio's part of 2^32. Its multiples spread evenly over a list of any length.
const GOLDEN_STRIDE: u32 = 0x9E37_79B9;

pub(crate) struct Peers {
    tenure: Tenure,
    reach: Reach,
    outbox: Vec<(Tenure, Message)>,
    parked: Vec<(Tenure, Message)>,
    /// A worker that was fenced may still be cut off. If it took keys again,
    /// it would hold everyone up again, so it first shows that it is in touch.
    on_probation: bool,
    /// The suspects that this tenure is a prober of.
    probed: Vec<Tenure>,
    /// As of the last tick.
    is_any_quiet: bool,
    /// When the pauses that it owes for trying new relays will have passed.
    new_relays_paid_ms: u64,
    forwards_sent: u64,
    /// The highest number that each tenure has put on a forward to us.
    forwards_seen: Map<Tenure, u64>,
}

fn name_of(tenure: Tenure, view: &View) -> &str {
    view.member(tenure).map_or("a new worker", |member| &member.profile.name)
}

impl Peers {
    pub(crate) fn new(tenure: Tenure, on_probation: bool) -> Self {
        let (reach, outbox, parked, probed, forwards_seen) = Default::default();
        Self {
            tenure,
            reach,
            outbox,
            parked,
            on_probation,
            probed,
            is_any_quiet: false,
            new_relays_paid_ms: 0,
            forwards_sent: 0,
            forwards_seen,
        }
    }

    pub(crate) fn is_on_probation(&self) -> bool {
        self.on_probation
    }

    /// Whether news from the membership service is expected.
    pub(crate) fn awaits_view(&self) -> bool {
        !self.parked.is_empty() || self.reach.gone().next().is_some()
    }

    /// The tenures that do not answer us directly.
    pub(crate) fn silent(&self) -> Vec<Tenure> {
        self.reach.silent().filter(|_| !self.on_probation).collect()
    }

    pub(crate) fn gone(&self) -> Vec<Tenure> {
        self.reach.gone().collect()
    }

    /// Whether `tenure` does not answer by any path.
    pub(crate) fn is_silent(&self, tenure: Tenure) -> bool {
        self.reach.relay_to(tenure).is_none() && self.reach.silent().any(|silent| silent == tenure)
    }

    /// Whether to send `tenure` more work. None goes while it ignores pings by every path.
    pub(crate) fn has_room(&self, tenure: Tenure) -> bool {
        !self.reach.is_quiet(tenure) || self.is_relayed(tenure)
    }

    /// How much longer than usual to wait for `tenure`, since it has lately been late.
    pub(crate) fn patience_ms(&self, tenure: Tenure, now_ms: u64) -> u64 {
        self.reach.patience_ms(tenure, now_ms)
    }

    /// Whether some worker may have no room.
    pub(crate) fn is_any_full(&self) -> bool {
        self.is_any_quiet
    }

    /// Whether the link to `tenure` is broken, so that messages go through a third.
    pub(crate) fn is_relayed(&self, tenure: Tenure) -> bool {
        self.reach.relay_to(tenure).is_some()
    }

    /// The names of the workers that answer only through a third.
    pub(crate) fn broken_links(&self, view: &View) -> Vec<String> {
        self.reach.relayed().map(|tenure| name_of(tenure, view).to_owned()).collect()
    }

    pub(crate) fn next_forward(&mut self) -> u64 {
        self.forwards_sent += 1;
        self.forwards_sent
    }

    /// Whether a forward is new. One that was overtaken looks like a repeat, and is as good as lost.
    pub(crate) fn accept_forward(&mut self, from: Tenure, number: u64) -> bool {
        let seen = self.forwards_seen.entry(from).or_default();
        number > mem::replace(seen, number.max(*seen))
    }

    pub(crate) fn send(&mut self, to: Tenure, message: Message, view: &View, now_ms: u64) {
        if message.is_question() && view.member(to).is_some_and(|it| it.expiry_reason.is_none()) {
            self.reach.expect(to, now_ms);
        }
        self.send_by(self.reach.relay_to(to), to, message, view);
    }

    fn send_by(&mut self, relay: Option<Tenure>, to: Tenure, message: Message, view: &View) {
        if let Some(relay) = relay {
            self.send_by(None, relay, message.relayed(self.tenure, to), view);
        } else if view.member(to).is_some() {
            self.outbox.push((to, message));
        } else if !view.is_retired(to) && self.parked.len() < PARKED_MAX {
            self.parked.push((to, message));
        }
    }

    pub(crate) fn drain(&mut self) -> impl Iterator<Item = (Tenure, Message)> {
        self.outbox.drain(..)
    }

    /// Deals with pings and relaying. Gives any other message, and who first sent it.
    pub(crate) fn receive(
        &mut self,
        sender: Tenure,
        message: Message,
        view: &View,
        now_ms: u64,
    ) -> Option<(Tenure, Message)> {
        let (from, relay, message) = match message {
            Message::Relayed { to, .. } if to != self.tenure => {
                self.send_by(None, to, message, view);
                return None;
            }
            Message::Relayed { from, message, .. } => {
                (from, Some(sender), postcard::from_bytes(&message).ok()?)
            }
            message => (sender, None, message),
        };
        let had_detour = self.reach.relay_to(from).is_some();
        match (relay, &message) {
            _ if from == self.tenure => return None,
            (Some(_), Message::Pong(_)) if !had_detour && !self.may_detour(from, view, now_ms) => {}
            (Some(relay), Message::Pong(sent_ms)) => {
                self.reach.handle_relayed_pong(from, relay, *sent_ms, now_ms)
            }
            // It cannot reach us, so perhaps we cannot reach it.
            (Some(_), _) if !view.has_ended(from) => self.reach.expect(from, now_ms),
            // With a detour, a response may be to a question that took it.
            (None, _)
                if message.is_response() && !had_detour || matches!(message, Message::Pong(_)) =>
            {
                self.reach.handle_response(from);
                // Any response ends the pings, so a pong may never come.
                self.review_probation(view);
            }
            _ => {}
        }
        match (had_detour, self.reach.relay_to(from)) {
            (false, Some(relay)) => {
                let [own, other, relay] = [self.tenure, from, relay].map(|it| name_of(it, view));
                tracing::warn!(
                    "the link between {own} and {other} is broken; going through {relay}"
                );
            }
            (true, None) => tracing::info!("the link to {} works again", name_of(from, view)),
            _ => {}
        }
        match message {
            Message::Ping(sent_ms) => self.send_by(relay, from, Message::Pong(sent_ms), view),
            Message::Pong(sent_ms) if relay.is_none() => {
                self.reach.record_round_trip(from, now_ms.saturating_sub(sent_ms), now_ms)
            }
            Message::Pong(_) => {}
            message => return Some((from, message)),
        }
        None
    }

    pub(crate) fn handle_progress(&mut self, tenure: Tenure, now_ms: u64) {
        self.reach.handle_progress(tenure, now_ms);
    }

    pub(crate) fn handle_refusal(&mut self, tenure: Tenure, view: &View, now_ms: u64) {
        if tenure != self.tenure && !view.has_ended(tenure) {
            self.reach.handle_refusal(tenure, now_ms);
        }
    }

    pub(crate) fn handle_view(&mut self, view: &View, now_ms: u64) {
        for (to, message) in mem::take(&mut self.parked) {
            self.send(to, message, view, now_ms);
        }
        self.reach.forget_ended(view);
        let suspects = view.suspects.iter().copied();
        self.probed =
            suspects.filter(|suspect| view.probers(*suspect).contains(&self.tenure)).collect();
        self.review_probation(view);
        if self.on_probation {
            for prober in view.probers(self.tenure) {
                if !self.reach.has_tried(prober) {
                    self.send(prober, Message::Ping(now_ms), view, now_ms);
                }
            }
        }
    }

    fn review_probation(&mut self, view: &View) {
        if self.on_probation {
            let probers = view.probers(self.tenure);
            let reached = probers.iter().filter(|prober| self.reach.has_reached(**prober));
            self.on_probation = reached.count() < probers.len() / 2;
        }
    }

    pub(crate) fn next_ping_ms(&self, overdue_ms: u64) -> Option<u64> {
        self.reach.next_ping_ms(overdue_ms)
    }

    /// Just now, an answer that takes less than `overdue_ms` is nothing unusual.
    pub(crate) fn tick(&mut self, view: &View, overdue_ms: u64, now_ms: u64) {
        self.is_any_quiet = self.reach.is_any_quiet();
        for suspect in &self.probed {
            self.reach.expect(*suspect, now_ms);
        }
        let Some((to, pings_ignored)) = self.reach.poll_ping(overdue_ms, now_ms) else { return };
        self.send_by(None, to, Message::Ping(now_ms), view);
        if pings_ignored > 0
            && let Some(relay) =
                self.reach.relay_to(to).or_else(|| self.try_relay(to, pings_ignored, view, now_ms))
        {
            self.send_by(Some(relay), to, Message::Ping(now_ms), view);
        }
    }

    fn may_detour(&self, to: Tenure, view: &View, now_ms: u64) -> bool {
        self.reach.owed_ms(to, now_ms) >= DEAD_LINK_MS
            || self.reach.relayed().count() < DETOURS_MIN.max(view.members.len() / LINKS_PER_DETOUR)
    }

    /// Another worker at each try. Links often break together, so every other try is of a relay
    /// that is in use. Neighbours in a view often share a machine or a zone, so it strides.
    fn try_relay(&mut self, to: Tenure, tries: u32, view: &View, now_ms: u64) -> Option<Tenure> {
        if !self.may_detour(to, view, now_ms) {
            return None;
        }
        let is_fit = |it: &Tenure| ![self.tenure, to].contains(it) && !self.reach.is_quiet(*it);
        let mut relays: Vec<_> = self.reach.relays().filter(is_fit).collect();
        let pause_ms = view.members.len() as u64 * NEW_RELAY_PAUSE_MS_PER_WORKER;
        let may_try_new = self.new_relays_paid_ms < now_ms + NEW_RELAYS_AT_ONCE_MAX * pause_ms;
        if may_try_new && (relays.is_empty() || tries.is_multiple_of(2)) {
            self.new_relays_paid_ms = self.new_relays_paid_ms.max(now_ms) + pause_ms;
            relays = view.live().map(|member| member.tenure).filter(is_fit).collect();
        }
        let turn = self.tenure.0.wrapping_add(to.0).wrapping_add(tries);
        let place = (u64::from(turn.wrapping_mul(GOLDEN_STRIDE)) * relays.len() as u64) >> 32;
        relays.get(place as usize).copied()
    }
}

#[cfg(test)]
mod tests {
    use leaseflow_protocol::membership::{Member, Profile};

    use super::*;
    use crate::config::TICK_MS;

    const WORKERS: u32 = 300;

    fn view() -> View {
        let member = |number| {
            let (name, url, peer_address, expiry_reason, serving) = Default::default();
            let profile = Profile {
                name,
                url,
                peer_address,
                lease_timeout_ms: 2000,
                program: Default::default(),
                zone: None,
            };
            Member { tenure: Tenure(number), profile, expiry_reason, serving }
        };
        let members = (1..=WORKERS).map(member).collect();
        View { members, tenures_begun: WORKERS, ..View::default() }
    }

    #[test]
    fn relays_within_relays_take_no_stack() {
        // The tag of a relayed message, and its two tenures.
        let nested = [7, 2, 1].repeat(1_000_000);
        let message = postcard::from_bytes(&nested).unwrap();
        assert!(matches!(message, Message::Relayed { .. }));
        assert!(Peers::new(Tenure(1), false).receive(Tenure(3), message, &view(), 0).is_none());
    }

    /// Has worker 1 ask `others`, whose answers come only through a relay that `is_relay` picks.
    /// Gives how many have detours after `duration_ms`.
    fn detours_after(
        duration_ms: u64,
        tick_ms: u64,
        others: impl Iterator<Item = u32>,
        is_relay: impl Fn(u32) -> bool,
    ) -> usize {
        let (view, mut peers) = (view(), Peers::new(Tenure(1), false));
        others.for_each(|other| peers.send(Tenure(other), Message::Ping(0), &view, 0));
        for now_ms in (0..duration_ms).step_by(tick_ms as usize) {
            peers.tick(&view, 0, now_ms);
            for (relay, message) in Vec::from_iter(peers.drain()) {
                if let Message::Relayed { from, to, .. } = message
                    && is_relay(relay.0)
                {
                    peers.receive(relay, Message::Pong(now_ms).relayed(to, from), &view, now_ms);
                }
            }
        }
        peers.broken_links(&view).len()
    }

    #[test]
    fn few_links_take_detours_at_first_however_many_seem_broken() {
        let detours = detours_after(DEAD_LINK_MS, 1, 2..200, |_| true);
        assert_eq!(detours, WORKERS as usize / LINKS_PER_DETOUR);
    }

    #[test]
    fn few_links_take_detours_however_long_they_are_congested() {
        let (view, mut peers, mut most) = (view(), Peers::new(Tenure(1), false), 0);
        for now_ms in 0..20_000 {
            for other in (2..200).map(Tenure).filter(|_| now_ms % (DEAD_LINK_MS - 100) == 0) {
                peers.receive(other, Message::Pong(0), &view, now_ms);
                peers.send(other, Message::Ping(now_ms), &view, now_ms);
            }
            peers.tick(&view, 0, now_ms);
            for (relay, message) in Vec::from_iter(peers.drain()) {
                if let Message::Relayed { from, to, .. } = message {
                    peers.receive(relay, Message::Pong(now_ms).relayed(to, from), &view, now_ms);
                }
            }
            most = most.max(peers.broken_links(&view).len());
        }
        assert_eq!(most, WORKERS as usize / LINKS_PER_DETOUR);
    }

    #[test]
    fn a_lost_zone_is_sought_through_few_relays() {
        let (view, mut peers) = (view(), Peers::new(Tenure(1), false));
        (101..=200).for_each(|other| peers.send(Tenure(other), Message::Ping(0), &view, 0));
        (0..6000).step_by(TICK_MS as usize).for_each(|now_ms| peers.tick(&view, 0, now_ms));
        let tries = peers.drain().filter(|(_, it)| matches!(it, Message::Relayed { .. })).count();
        assert!((5..=15).contains(&tries), "{tries}");
    }

    #[test]
    fn every_link_to_a_large_zone_that_is_cut_off_takes_a_detour() {
        assert_eq!(detours_after(5000, TICK_MS, 101..=200, |relay| relay > 200), 100);
        let zone = (1..=WORKERS).filter(|it| it % 3 == 2);
        assert_eq!(detours_after(5000, TICK_MS, zone, |relay| relay % 3 == 0), 100);
    }
}
