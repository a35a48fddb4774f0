//! Answering other workers' asks, most often by handing a lease over.
//!
//! The handoff is journaled before the grant is sent (rule 3), so whoever
//! recovers this tenure learns where the key went. It rides in an ordinary
//! append, and costs the store nothing else. Choosing which keys to give away
//! is `placement`'s job.

use std::mem;

use leaseflow_protocol::{Key, Record, Tenure};

use super::Life;
use super::commit::Waiter;
use crate::Counter;
use crate::cache::{Cached, Slot};
use crate::job::Phase;
use crate::message::{Ask, AskReply, Grant, Message, Terms};
use crate::placement::{Heat, Pull, Reason, Ruling};
use crate::submission::Priority;

/// A key that this many local jobs need is hot, whatever its past.
const CROWD_JOBS_MIN: usize = 8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct QueuedAsk {
    pub(super) ask: Ask,
    pub(super) courtesy: Courtesy,
}

impl QueuedAsk {
    pub(crate) fn is_lenders(&self) -> bool {
        self.ask.terms.is_lender
    }
}

/// Jobs that were ready by this turn run before an ask, whatever their age.
/// Without that, a contested key would do one workflow for each trip.
#[derive(Clone, Copy, Debug)]
pub(super) struct Courtesy {
    turn: u64,
    /// It must end, since such a job may be held back by one that waits for the asker.
    pub(super) until_ms: u64,
}

impl Life {
    pub(super) fn courtesy(&self) -> Courtesy {
        Courtesy { turn: self.turns, until_ms: self.now_ms + self.config.patience_ms }
    }

    pub(super) fn handle_ask(&mut self, key: &Key, ask: Ask) {
        let slot = self.cache.find_or_insert(key, self.now_ms);
        self.queue_ask(slot, ask);
        self.stir(slot);
    }

    /// Keeps the latest ask from each tenure.
    fn queue_ask(&mut self, slot: Slot, ask: Ask) {
        let mut courtesy = self.courtesy();
        let asks = &mut self.cache[slot].activity_mut().asks;
        if let Some(place) = asks.iter().position(|queued| queued.ask.from == ask.from) {
            if asks[place].ask.attempt.0 > ask.attempt.0 {
                return;
            }
            courtesy = asks.remove(place).courtesy;
        }
        if ask.from != self.tenure {
            let place = asks.partition_point(|queued| queued.ask.rank() <= ask.rank());
            asks.insert(place, QueuedAsk { ask, courtesy });
        }
    }

    /// Answers the asks for a held key, as far as local jobs allow.
    pub(super) fn serve_asks(&mut self, slot: Slot) {
        let entry = &self.cache[slot];
        let Some(activity) = entry.activity().filter(|activity| !activity.asks.is_empty()) else {
            return;
        };
        if activity.users.len() >= CROWD_JOBS_MIN && entry.is_at_home() {
            self.placement.record_crowd(&entry.key, self.now_ms);
        }
        self.count_sharers(slot);
        let mut asks = mem::take(&mut self.cache[slot].activity_mut().asks).into_iter();
        let mut waiting = Vec::new();
        while let Some(queued @ QueuedAsk { ask, .. }) = asks.next() {
            match self.rule(slot, &ask) {
                _ if self.view.has_ended(ask.from) => {}
                Ruling::Stay(pull) => {
                    self.stats.count(Counter::Stays);
                    let reply = self.reply_to(slot, ask, AskReply::Stay(pull));
                    self.send(ask.from, reply);
                }
                ruling if !waiting.is_empty() || self.is_pinned(slot, queued, ruling) => {
                    waiting.push(queued)
                }
                Ruling::Share => self.share(slot, ask),
                ruling => {
                    let mut asks: Vec<Ask> = asks.map(|queued| queued.ask).collect();
                    // A borrowed key goes by way of its home, which may share it or keep it.
                    // From here it could only go to each asker in turn.
                    let (ask, ruling) = match asks.iter_mut().find(|it| self.is_owed(it)) {
                        Some(lender) => (mem::replace(lender, ask), Ruling::Give),
                        None => (ask, ruling),
                    };
                    return self.hand_off(slot, ask, ruling, asks);
                }
            }
        }
        self.cache[slot].activity_mut().asks = waiting;
    }

    fn is_owed(&self, ask: &Ask) -> bool {
        ask.terms.is_lender && !self.view.has_ended(ask.from)
    }

    /// Whether a local job comes before the ask. If so, the key will be stirred when it
    /// no longer does.
    fn is_pinned(&mut self, slot: Slot, queued: QueuedAsk, ruling: Ruling) -> bool {
        let activity = self.cache[slot].activity_mut();
        let is_share = ruling == Ruling::Share;
        if activity.running || is_share && activity.recall.is_some() {
            return true;
        }
        let mut pinned_until_ms = 0;
        for user in activity.users.iter().filter(|user| user.exclusive || !is_share) {
            let job = &self.jobs[user.job];
            let is_older = (job.priority(), self.tenure) < queued.ask.rank();
            match job.phase {
                Phase::Ready { .. } if is_older => return true,
                Phase::Ready { turn, .. } if turn <= queued.courtesy.turn => {
                    pinned_until_ms = pinned_until_ms.max(queued.courtesy.until_ms);
                }
                // It awaits a recall, which needs no other key and would start over elsewhere.
                Phase::Gathering { .. } if is_older && user.awaiting => return true,
                Phase::Gathering { pins_until_ms, .. } if is_older => {
                    pinned_until_ms = pinned_until_ms.max(pins_until_ms);
                }
                _ => {}
            }
        }
        let is_pinned = pinned_until_ms > self.now_ms;
        if is_pinned {
            self.stir_at(pinned_until_ms, slot);
        }
        is_pinned
    }

    /// Gives the key up now. The grant leaves when that is durable, and takes
    /// the other asks with it, so that none loses its place in line.
    fn hand_off(&mut self, slot: Slot, ask: Ask, ruling: Ruling, mut asks: Vec<Ask>) {
        self.stats.count(Counter::Handoffs);
        let entry = &self.cache[slot];
        if ruling == Ruling::Move {
            self.placement.retention.record_departure(&entry.key, self.cache.circumference());
        } else if self.was_kept(entry) && !ask.terms.is_lender {
            self.placement.retention.record_loss(entry.role);
        }
        self.pass(slot, Some(ask.from));
        let entry = &mut self.cache[slot];
        let (mut heat, mut usage) = (0.0, None);
        if ruling == Ruling::Lend {
            self.stats.count(Counter::Loans);
            entry.activity_mut().lent_ms = Some(self.now_ms);
            self.placement.handle_loan(&entry.key);
            // The borrower's workflows come first, and no later ones.
            let unix_ms = self.youngest.unix_ms.max(ask.terms.priority.unix_ms);
            let priority = Priority { unix_ms, seed: u64::MAX };
            let terms = Terms { priority, anchor: Pull::FIXED, exclusive: true, is_lender: true };
            asks.push(self.begin_return(slot, terms));
        } else {
            self.placement.strain().handoffs += 1;
            heat = mem::replace(&mut entry.heat, Heat::new(0.0, self.now_ms)).uses(self.now_ms);
            usage = self.placement.handle_departure(&entry.key, Some(ask.from), self.now_ms);
            match usage {
                Some((_, Reason::Affinity)) => self.stats.count(Counter::AffinityMoves),
                Some((_, Reason::Shed)) => self.stats.count(Counter::Sheds),
                _ => {}
            }
        }
        // Those that waited for a recall now wait for the key.
        if let Some(terms) = self.awaited_terms(slot) {
            self.want(slot, terms);
        }
        let grant = Grant { record: self.cache[slot].record().clone(), asks, heat, usage };
        let grant = self.reply_to(slot, ask, AskReply::Grant(grant));
        self.journal.hold(Waiter::Send(ask.from, Box::new(grant)));
        self.journal.boundary(&self.config);
    }

    /// Whether a key is here only because it was kept. Until a round of write-back has passed,
    /// others would have had to ask for it even if it had been let go.
    fn was_kept(&self, entry: &Cached) -> bool {
        entry.credit > 0
            && !entry.heat.is_hot(self.now_ms)
            && u64::from(entry.heat.idle_ms(self.now_ms)) > self.config.write_back_interval_ms
    }

    /// Journals that a held key goes to `holder`, or to nobody.
    pub(super) fn pass(&mut self, slot: Slot, holder: Option<Tenure>) {
        let activity = self.cache[slot].activity_mut();
        assert!(!activity.running, "a key does not leave while an executor has it");
        activity.recall = None;
        self.cache[slot].credit = 0;
        self.journal_change(slot, |record| record.pass_to(holder));
        self.departed.push_back((self.cache[slot].journaled_at, slot));
    }

    /// Answers the asks for a key that is not held. An asker who knows of a
    /// later token than we do may be right that it names us: a grant may be on
    /// its way, or lost. That ask waits until we have found out.
    pub(super) fn redirect_asks(&mut self, slot: Slot) {
        let known = self.last_known(slot).token;
        let asks = &mut self.cache[slot].activity_mut().asks;
        let behind: Vec<_> = asks.extract_if(.., |queued| queued.ask.token <= known).collect();
        if !asks.is_empty() {
            self.begin_attempt(slot);
        }
        behind.into_iter().for_each(|queued| self.redirect(slot, queued.ask));
    }

    /// For when the store has just said that the key is not ours.
    pub(super) fn redirect_all_asks(&mut self, slot: Slot) {
        for queued in mem::take(&mut self.cache[slot].activity_mut().asks) {
            self.redirect(slot, queued.ask);
        }
    }

    fn redirect(&mut self, slot: Slot, ask: Ask) {
        self.stats.count(Counter::AsksRedirected);
        let moved = self.reply_to(slot, ask, AskReply::Moved(self.last_known(slot).clone()));
        self.send_once_durable(slot, ask.from, moved);
    }

    /// Sends a message behind all that has been journaled about the key.
    pub(super) fn send_once_durable(&mut self, slot: Slot, to: Tenure, message: Message) {
        if self.cache[slot].journaled_at <= self.journal.durable() {
            self.send(to, message);
        } else {
            self.journal.hold(Waiter::Send(to, Box::new(message)));
        }
    }

    fn last_known(&self, slot: Slot) -> &Record {
        let entry = &self.cache[slot];
        let acquisition = entry.activity().and_then(|activity| activity.acquisition.as_ref());
        acquisition.map_or(entry.record(), |acquisition| &acquisition.lead)
    }

    pub(super) fn reply_to(&self, slot: Slot, ask: Ask, reply: AskReply) -> Message {
        Message::Reply(self.cache[slot].key.clone(), ask.attempt, Box::new(reply))
    }
}
