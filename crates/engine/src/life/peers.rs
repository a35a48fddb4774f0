//! Talking to other workers, and keeping track of who answers.

use std::mem;

use leaseflow_protocol::Tenure;

use super::Life;
use crate::job::JobId;
use crate::message::Message;
use crate::reach::Reach;
use crate::{Action, Counter, Envelope, Map, Set};

/// Messages that may wait for the roster to tell us where their receivers are.
const PARKED_MAX: usize = 4096;

pub(super) struct Peers {
    reach: Reach,
    parked: Vec<(Tenure, Message)>,
    /// A worker that was fenced may still be cut off. If it took keys again,
    /// it would hold everyone up again, so it first shows that it is in touch.
    on_probation: bool,
    /// The suspects on whose juries this tenure sits.
    on_trial: Vec<Tenure>,
    forwards_sent: u64,
    /// The highest number that each tenure has put on a forward to us.
    forwards_seen: Map<Tenure, u64>,
    /// The forwarded jobs that we have yet to answer. Their senders repeat them
    /// when we are slow, which is just when more copies would do most harm.
    pub(super) forwards_open: Set<(Tenure, JobId)>,
}

impl Peers {
    pub(super) fn new(on_probation: bool) -> Self {
        let (reach, parked, on_trial, forwards_seen, forwards_open) = Default::default();
        Self {
            reach,
            parked,
            on_probation,
            on_trial,
            forwards_sent: 0,
            forwards_seen,
            forwards_open,
        }
    }

    pub(super) fn next_forward(&mut self) -> u64 {
        self.forwards_sent += 1;
        self.forwards_sent
    }
}

impl Life {
    pub(crate) fn is_serving(&self) -> bool {
        !self.peers.on_probation
    }

    /// Whether news from the roster is expected.
    pub(crate) fn awaits_view(&self) -> bool {
        !self.peers.parked.is_empty() || self.peers.reach.gone().next().is_some()
    }

    /// The tenures that are silent, and those that are gone.
    pub(crate) fn complaints(&self) -> (Vec<Tenure>, Vec<Tenure>) {
        let Peers { reach, on_probation, .. } = &self.peers;
        (reach.silent().filter(|_| !on_probation).collect(), reach.gone().collect())
    }

    pub(super) fn is_silent(&self, tenure: Tenure) -> bool {
        self.peers.reach.silent().any(|silent| silent == tenure)
    }

    /// Whether some worker is slow to answer pings, or has ended and still has its keys.
    pub(super) fn is_anyone_missing(&self) -> bool {
        self.peers.reach.quiet().next().is_some()
            || self.view.live().count() < self.view.members.len()
    }

    pub(super) fn send(&mut self, to: Tenure, message: Message) {
        if self.view.member(to).is_some() {
            if message.is_question() && !self.view.has_ended(to) {
                self.peers.reach.expect(to, self.now_ms);
            }
            self.stats.count(Counter::PeerMessages);
            let (from, is_busy) = (self.tenure, self.placement.is_busy(self.now_ms));
            let cut = self.cuts.entered;
            self.actions.push(Action::Send(Envelope { from, to, is_busy, cut, message }));
        } else if !self.view.is_retired(to) && self.peers.parked.len() < PARKED_MAX {
            self.peers.parked.push((to, message));
        }
    }

    pub(crate) fn handle_peer(&mut self, envelope: Envelope) {
        let Envelope { from, is_busy, cut, message, .. } = envelope;
        self.enter_cut(cut);
        self.placement.handle_load(from, is_busy);
        if message.is_response() {
            self.peers.reach.handle_response(from);
            // Any response ends the pings, so a pong may never come.
            self.review_probation();
        }
        match message {
            Message::Ask(key, ask) => self.handle_ask(&key, ask),
            Message::Reply(key, attempt, reply) => {
                self.handle_ask_reply(from, &key, attempt, *reply)
            }
            Message::Recall(key, stamp) => self.handle_recall(from, key, stamp),
            Message::Released(key, stamp) => self.handle_released(from, &key, stamp),
            Message::Forward { number, job, timeout_ms, task } => {
                // One that was overtaken looks like a repeat, and is as good as lost.
                let seen = self.peers.forwards_seen.entry(from).or_default();
                if number > *seen {
                    *seen = number;
                    self.handle_forward(from, job, timeout_ms, task);
                }
            }
            Message::Answer(job, answer) => self.handle_answer(job, answer),
            Message::Hints(hints) => {
                for (key, pull) in hints {
                    self.placement.handle_hint(key, from, pull, self.now_ms);
                }
            }
            Message::Portion(counter) => self.placement.handle_portion(counter, self.now_ms),
            Message::Ping => self.send(from, Message::Pong),
            Message::Pong => {}
        }
    }

    pub(crate) fn handle_peer_gone(&mut self, tenure: Tenure) {
        if tenure != self.tenure && !self.view.has_ended(tenure) {
            self.peers.reach.handle_refusal(tenure, self.now_ms);
        }
    }

    pub(super) fn review_peers(&mut self) {
        for (to, message) in mem::take(&mut self.peers.parked) {
            self.send(to, message);
        }
        self.peers.reach.forget_ended(&self.view);
        let suspects = self.view.suspects.iter().copied();
        self.peers.on_trial =
            suspects.filter(|suspect| self.view.jury(*suspect).contains(&self.tenure)).collect();
        self.review_probation();
        if self.peers.on_probation {
            for juror in self.view.jury(self.tenure) {
                if !self.peers.reach.has_tried(juror) {
                    self.send(juror, Message::Ping);
                }
            }
        }
    }

    fn review_probation(&mut self) {
        if self.peers.on_probation {
            let jury = self.view.jury(self.tenure);
            let reached = jury.iter().filter(|juror| self.peers.reach.has_reached(**juror));
            self.peers.on_probation = reached.count() < jury.len() / 2;
        }
    }

    pub(super) fn ping(&mut self) {
        for suspect in &self.peers.on_trial {
            self.peers.reach.expect(*suspect, self.now_ms);
        }
        if let Some(tenure) = self.peers.reach.poll_ping(self.now_ms) {
            self.send(tenure, Message::Ping);
        }
    }

    pub(crate) fn leave(&mut self) {
        self.placement.leave(&self.view);
        for (worker, message) in self.placement.hints_to_send() {
            self.send(worker, message);
        }
    }

    pub(super) fn review_placement(&mut self) {
        let deepest = &mut self.placement.strain().shard_backlog;
        *deepest = self.claims.backlogs().fold(*deepest, usize::max);
        for (worker, message) in self.placement.review(self.now_ms, &self.config, &self.view) {
            self.send(worker, message);
        }
    }
}
