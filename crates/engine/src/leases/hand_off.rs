//! Answering other workers' asks, most often by handing a lease over.
//!
//! The handoff is journaled before the grant is sent (rule 3), so whoever
//! recovers this tenure learns where the key went. It rides in an ordinary
//! append, and costs the store nothing else. Choosing which keys to give away
//! is `placement`'s job.

use std::mem;

use leaseflow_protocol::{Key, Record};

use super::entry::{Entry, QueuedAsk};
use super::table::{Leases, Stage};
use crate::context::Context;
use crate::heat::Heat;
use crate::ids::{Priority, Slot};
use crate::message::{Ask, AskReply, Grant, Message};
use crate::placement::{Pull, Reason, Ruling, Terms};
use crate::stats::Counter;

/// A key that this many local jobs need is hot, whatever its past.
const CROWD_JOBS_MIN: usize = 8;
/// About how long a release takes to reach its record under load.
const KEPT_MS_MIN: u32 = 50;

impl Leases {
    pub(crate) fn handle_ask(&mut self, cx: &mut Context, key: &Key, ask: Ask) {
        let slot = self.cache.find_or_insert(key, cx.now_ms);
        self.queue_ask(cx, slot, ask);
        self.mark_dirty(slot);
    }

    /// Keeps the latest ask from each tenure.
    fn queue_ask(&mut self, cx: &Context, slot: Slot, ask: Ask) {
        let mut courtesy = self.courtesy(cx);
        let asks = &mut self.cache[slot].contention_mut().asks;
        if let Some(place) = asks.iter().position(|queued| queued.ask.from == ask.from) {
            if asks[place].ask.attempt.0 > ask.attempt.0 {
                return;
            }
            courtesy = asks.remove(place).courtesy;
        }
        if ask.from != cx.tenure {
            let place = asks.partition_point(|queued| queued.ask.rank() <= ask.rank());
            asks.insert(place, QueuedAsk { ask, courtesy });
        }
    }

    /// Answers the asks for a held key, as far as local jobs allow.
    pub(super) fn serve_asks(&mut self, cx: &mut Context, slot: Slot) {
        let entry = &self.cache[slot];
        if entry.asks().is_empty() {
            return;
        }
        if entry.user_count() >= CROWD_JOBS_MIN && entry.is_at_home() {
            cx.placement.record_crowd(&entry.key, cx.now_ms);
        }
        self.count_sharers(cx, slot);
        let mut asks = mem::take(&mut self.cache[slot].contention_mut().asks).into_iter();
        let mut waiting = Vec::new();
        while let Some(queued @ QueuedAsk { ask, .. }) = asks.next() {
            match self.rule(cx, slot, &ask) {
                _ if cx.view.has_ended(ask.from) => {}
                Ruling::Stay(pull) => {
                    cx.stats.count(Counter::Stays);
                    let reply = self.reply_to(slot, ask, AskReply::Stay(pull));
                    cx.send(ask.from, reply);
                }
                ruling if !waiting.is_empty() || self.is_pinned(cx, slot, queued, ruling) => {
                    waiting.push(queued)
                }
                Ruling::Share => self.share(cx, slot, ask),
                ruling => {
                    let mut asks: Vec<Ask> = asks.map(|queued| queued.ask).collect();
                    // A borrowed key goes by way of its home, which may share it or keep it.
                    // From here it could only go to each asker in turn.
                    let (ask, ruling) = match asks.iter_mut().find(|it| Self::is_owed(cx, it)) {
                        Some(lender) => (mem::replace(lender, ask), Ruling::Give),
                        None => (ask, ruling),
                    };
                    return self.hand_off(cx, slot, ask, ruling, asks);
                }
            }
        }
        self.cache[slot].contention_mut().asks = waiting;
    }

    fn is_owed(cx: &Context, ask: &Ask) -> bool {
        ask.terms.is_lender && !cx.view.has_ended(ask.from)
    }

    /// Whether a local job comes before the ask. If so, the key will be marked dirty when it
    /// no longer does.
    fn is_pinned(&mut self, cx: &Context, slot: Slot, queued: QueuedAsk, ruling: Ruling) -> bool {
        let entry = &self.cache[slot];
        let is_share = ruling == Ruling::Share;
        if entry.running > 0 || is_share && entry.contention().is_some_and(|it| it.recall.is_some())
        {
            return true;
        }
        let mut pinned_until_ms = 0;
        for user in entry.users().filter(|user| user.exclusive || !is_share) {
            let request = &self.requests[user.job];
            let is_older = (request.priority, cx.tenure) < queued.ask.rank();
            match request.stage {
                Stage::Ready { .. } if is_older => return true,
                Stage::Ready { turn, .. } if turn <= queued.courtesy.turn => {
                    pinned_until_ms = pinned_until_ms.max(queued.courtesy.until_ms);
                }
                // It awaits a recall, which needs no other key and would start over elsewhere.
                Stage::Gathering { .. } if is_older && user.awaiting => return true,
                Stage::Gathering { pins_until_ms, .. } if is_older => {
                    pinned_until_ms = pinned_until_ms.max(pins_until_ms);
                }
                _ => {}
            }
        }
        let is_pinned = pinned_until_ms > cx.now_ms;
        if is_pinned {
            self.wake_at(cx, pinned_until_ms, slot);
        }
        is_pinned
    }

    /// Gives the key up now. The grant leaves when that is durable, and takes
    /// the other asks with it, so that none loses its place in line.
    fn hand_off(
        &mut self,
        cx: &mut Context,
        slot: Slot,
        ask: Ask,
        ruling: Ruling,
        mut asks: Vec<Ask>,
    ) {
        cx.stats.count(Counter::Handoffs);
        let entry = &self.cache[slot];
        if ruling == Ruling::Move {
            cx.placement.retention.record_departure(&entry.key, self.cache.circumference());
        } else if Self::was_kept(cx, entry) && !ask.terms.is_lender {
            cx.placement.retention.record_loss(entry.role);
        }
        self.pass(cx, slot, Some(ask.from));
        let entry = &mut self.cache[slot];
        let (mut heat, mut usage) = (0.0, None);
        if ruling == Ruling::Lend {
            cx.stats.count(Counter::Loans);
            entry.contention_mut().lent_ms = Some(cx.now_ms);
            cx.placement.handle_loan(&entry.key);
            // The borrower's workflows come first, and no later ones.
            let unix_ms = self.youngest.unix_ms.max(ask.terms.priority.unix_ms);
            let priority = Priority { unix_ms, seed: u64::MAX };
            let terms = Terms { priority, anchor: Pull::FIXED, exclusive: true, is_lender: true };
            asks.push(self.begin_return(cx, slot, terms));
        } else {
            heat = mem::replace(&mut entry.heat, Heat::new(0.0, cx.now_ms)).uses(cx.now_ms);
            usage = cx.placement.handle_departure(&entry.key, Some(ask.from), cx.now_ms);
            match usage {
                Some((_, Reason::Affinity)) => cx.stats.count(Counter::AffinityMoves),
                Some((_, Reason::Shed)) => cx.stats.count(Counter::Sheds),
                _ => {}
            }
        }
        // Those that waited for a recall now wait for the key.
        if let Some(terms) = self.awaited_terms(slot) {
            self.want(cx, slot, terms);
        }
        let grant = Grant { record: self.cache[slot].record.clone(), asks, heat, usage };
        let grant = self.reply_to(slot, ask, AskReply::Grant(grant));
        self.send_once_durable(cx, slot, ask.from, grant);
        cx.commit.journal.boundary();
    }

    /// Whether a key is here only because it was kept. One that is asked for sooner was wanted in
    /// two places at once, and would have had to be asked for even if it had been let go.
    fn was_kept(cx: &Context, entry: &Entry) -> bool {
        entry.credit > 0
            && !entry.heat.is_hot(cx.now_ms)
            && entry.heat.idle_ms(cx.now_ms) > KEPT_MS_MIN
    }

    /// Answers the asks for a key that is not held. An asker who knows of a
    /// later token than we do may be right that it names us: a grant may be on
    /// its way, or lost. That ask waits until we have found out.
    pub(super) fn redirect_asks(&mut self, cx: &mut Context, slot: Slot) {
        let known = self.last_known(slot).token;
        let asks = &mut self.cache[slot].contention_mut().asks;
        let behind: Vec<_> = asks.extract_if(.., |queued| queued.ask.token <= known).collect();
        if !asks.is_empty() {
            self.begin_attempt(cx, slot);
        }
        behind.into_iter().for_each(|queued| self.redirect(cx, slot, queued.ask));
    }

    /// For when the store has just said that the key is not ours.
    pub(super) fn redirect_all_asks(&mut self, cx: &mut Context, slot: Slot) {
        for queued in mem::take(&mut self.cache[slot].contention_mut().asks) {
            self.redirect(cx, slot, queued.ask);
        }
    }

    fn redirect(&mut self, cx: &mut Context, slot: Slot, ask: Ask) {
        cx.stats.count(Counter::AsksRedirected);
        let moved = self.reply_to(slot, ask, AskReply::Moved(self.last_known(slot).clone()));
        self.send_once_durable(cx, slot, ask.from, moved);
    }

    fn last_known(&self, slot: Slot) -> &Record {
        let entry = &self.cache[slot];
        entry.acquisition().map_or(&entry.record, |acquisition| &acquisition.lead)
    }

    pub(super) fn reply_to(&self, slot: Slot, ask: Ask, reply: AskReply) -> Message {
        Message::Reply(self.cache[slot].key.clone(), ask.attempt, Box::new(reply))
    }
}
