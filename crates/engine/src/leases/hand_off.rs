//! Answering other workers' lease requests, most often by a *handoff*.
//!
//! A holds `k` under fencing token 4, and B asks for it. A journals (`k`, holder B, token 5), and
//! from then on cannot use it. Once that is durable it sends B the *grant*, with the value. The
//! handoff rides in an ordinary append, and costs the store nothing else. Choosing which keys to
//! give away is `placement`'s job.
//!
//! - The handoff is durable before the grant is sent (rule 3). So B never sees a write that is
//!   later lost, and whoever recovers A learns where the key went.
//! - A lost grant loses nothing: the record names B, which gets it by its next claim.
//! - Requests are served oldest workflow first, as in wound-wait, and never while an executor has
//!   the key.

use std::mem;

use leaseflow_protocol::{Key, Record};

use super::line::{Line, QueuedRequest};
use super::table::{Leases, Stage};
use crate::commit::Waiter;
use crate::context::Context;
use crate::ids::{LineId, Priority};
use crate::peers::{Grant, LeaseReply, LeaseRequest, Message};
use crate::placement::{Disposition, Heat, Reason, Terms, Weight};
use crate::stats::Counter;

/// About how long a release takes to reach its record under load.
const KEPT_MS_MIN: u32 = 50;

impl Leases {
    pub(crate) fn handle_lease_request(
        &mut self,
        cx: &mut Context,
        key: &Key,
        request: LeaseRequest,
    ) {
        let line = self.cache.find_or_insert(key, cx.now_ms);
        self.queue_request(cx, line, request);
        self.mark_dirty(line);
    }

    /// Keeps the latest request from each tenure.
    fn queue_request(&mut self, cx: &Context, line: LineId, request: LeaseRequest) {
        let mut quantum = self.quantum(cx);
        let requests = &mut self.cache[line].contention_mut().requests;
        if let Some(place) = requests.iter().position(|queued| queued.request.from == request.from)
        {
            if requests[place].request.attempt.0 > request.attempt.0 {
                return;
            }
            quantum = requests.remove(place).quantum;
        }
        if request.from != cx.tenure {
            let place = requests.partition_point(|queued| queued.request.rank() <= request.rank());
            requests.insert(place, QueuedRequest { request, quantum });
        }
    }

    /// Answers the requests for a held key, as far as local jobs allow.
    pub(super) fn serve_requests(&mut self, cx: &mut Context, line: LineId) {
        if self.cache[line].requests().is_empty() {
            return;
        }
        self.count_waiters(cx, line);
        self.count_sharers(cx, line);
        let mut requests = mem::take(&mut self.cache[line].contention_mut().requests).into_iter();
        let mut waiting = Vec::new();
        while let Some(queued @ QueuedRequest { request, .. }) = requests.next() {
            match self.decide(cx, line, &request) {
                _ if cx.view.has_ended(request.from) => {}
                Disposition::Stay(weight) => {
                    cx.stats.count(Counter::Stays);
                    let reply = self.reply_to(line, request, LeaseReply::Stay(weight));
                    cx.send(request.from, reply);
                }
                disposition
                    if !waiting.is_empty() || self.is_pinned(cx, line, queued, disposition) =>
                {
                    waiting.push(queued)
                }
                Disposition::ReadLease => self.grant_read_lease(cx, line, request),
                disposition => {
                    let mut requests: Vec<LeaseRequest> =
                        requests.map(|queued| queued.request).collect();
                    // A borrowed key goes by way of its home, which may share it or keep it.
                    // From here it could only go to each asker in turn.
                    let (request, disposition) =
                        match requests.iter_mut().find(|it| Self::is_owed(cx, it)) {
                            Some(lender) => (mem::replace(lender, request), Disposition::Give),
                            None => (request, disposition),
                        };
                    return self.hand_off(cx, line, request, disposition, requests);
                }
            }
        }
        self.cache[line].contention_mut().requests = waiting;
    }

    /// Whether this is the request by which a key's home gets back what it lent us.
    fn is_owed(cx: &Context, request: &LeaseRequest) -> bool {
        request.terms.is_lender && !cx.view.has_ended(request.from)
    }

    /// Whether a local job comes before the request. If so, the key will be marked dirty when it
    /// no longer does.
    fn is_pinned(
        &mut self,
        cx: &Context,
        line: LineId,
        queued: QueuedRequest,
        disposition: Disposition,
    ) -> bool {
        let cached = &self.cache[line];
        let is_read_lease = disposition == Disposition::ReadLease;
        if cached.running > 0
            || is_read_lease && cached.contention().is_some_and(|it| it.revocation.is_some())
        {
            return true;
        }
        let mut pinned_until_ms = 0;
        // A job is known to write only once it has run, and a watch is most often woken by a writer.
        let passes_readers = is_read_lease && !queued.request.terms.only_watches();
        for user in cached.users().filter(|user| user.exclusive || !passes_readers) {
            let request = &self.jobs[user.job];
            let is_older = (request.priority, cx.tenure) < queued.request.rank();
            match request.stage {
                Stage::Ready { .. } if is_older => return true,
                Stage::Ready { turn, .. } if turn <= queued.quantum.turn => {
                    pinned_until_ms = pinned_until_ms.max(queued.quantum.until_ms);
                }
                // It awaits a revocation, which needs no other key and would start over elsewhere.
                Stage::Gathering { .. } if is_older && user.awaiting => return true,
                Stage::Gathering { pins_until_ms, .. } if is_older => {
                    pinned_until_ms = pinned_until_ms.max(pins_until_ms);
                }
                _ => {}
            }
        }
        let is_pinned = pinned_until_ms > cx.now_ms;
        if is_pinned {
            self.wake_at(cx, pinned_until_ms, line);
        }
        is_pinned
    }

    /// Gives the key up now. The grant leaves when that is durable, and takes
    /// the other requests with it, so that none loses its place in line.
    fn hand_off(
        &mut self,
        cx: &mut Context,
        line: LineId,
        request: LeaseRequest,
        disposition: Disposition,
        mut requests: Vec<LeaseRequest>,
    ) {
        cx.stats.count(Counter::Handoffs);
        let cached = &self.cache[line];
        if Self::was_kept(cx, cached) && !request.terms.is_lender {
            cx.placement.retention.record_loss(cached.role, self.cache.circumference());
            if requests.is_empty()
                && disposition == Disposition::Give
                && self.may_release_early(cx, line)
            {
                return self.release_early(cx, line, request);
            }
        }
        self.pass(cx, line, Some(request.from));
        let cached = &mut self.cache[line];
        let (mut heat, mut usage) = (0.0, None);
        if disposition == Disposition::Lend {
            cx.stats.count(Counter::Loans);
            cached.contention_mut().lent_ms = Some(cx.now_ms);
            cx.placement.handle_loan(&cached.key);
            // The borrower's workflows come first, and no later ones.
            let unix_ms = self.youngest.unix_ms.max(request.terms.priority.unix_ms);
            let priority = Priority { unix_ms, seed: u64::MAX };
            let terms =
                Terms { priority, hottest: Weight::FIXED, exclusive: true, is_lender: true };
            requests.push(self.begin_return(cx, line, terms));
        } else {
            heat = mem::replace(&mut cached.heat, Heat::new(0.0, cx.now_ms)).uses(cx.now_ms);
            usage = cx.placement.handle_departure(
                &cached.key,
                Some((request.from, request.terms)),
                &cx.health,
                cx.now_ms,
            );
            match usage {
                Some((_, Reason::Affinity)) => cx.stats.count(Counter::AffinityMoves),
                Some((_, Reason::Shed)) => cx.stats.count(Counter::Sheds),
                _ => {}
            }
        }
        // Those that waited for a revocation now wait for the key.
        if let Some(terms) = self.awaited_terms(line) {
            self.want(cx, line, terms);
        }
        let grant = Grant { record: self.cache[line].record.clone(), requests, heat, usage };
        assert!(!self.is_durable(cx, line), "rule 3: a grant waits for its own handoff");
        self.cache[line].contention_mut().grant = Some(Box::new((request, grant)));
        cx.commit.journal.hold(Waiter::Key(line));
        cx.commit.journal.boundary();
    }

    /// Sends the grant that waits for its handoff, once that is durable. Says whether none is left.
    ///
    /// The requests that came meanwhile go with it. Redirected, they would reach the next holder
    /// just behind the key, and a crowd could chase it for ever with no holder ever seeing a queue.
    pub(super) fn reconcile_grant(&mut self, cx: &mut Context, line: LineId) -> bool {
        let is_durable = self.is_durable(cx, line);
        let contention = self.cache[line].contention_mut();
        let Some(waiting) = contention.grant.take_if(|_| is_durable) else {
            return contention.grant.is_none();
        };
        let (request, mut grant) = *waiting;
        grant.requests.extend(contention.requests.drain(..).map(|queued| queued.request));
        cx.send(request.from, self.reply_to(line, request, LeaseReply::Grant(grant)));
        true
    }

    /// Whether a key is here only because it was kept. One that is asked for sooner was wanted in
    /// two places at once, and would have had to be asked for even if it had been let go.
    fn was_kept(cx: &Context, cached: &Line) -> bool {
        cached.credit > 0
            && !cached.heat.is_hot(cx.now_ms)
            && cached.heat.idle_ms(cx.now_ms) > KEPT_MS_MIN
    }

    /// Answers the requests for a key that is not held. An asker who knows of a
    /// later token than we do may be right that it names us: a grant may be on
    /// its way, or lost. That request waits until we have found out.
    pub(super) fn redirect_requests(&mut self, cx: &mut Context, line: LineId) {
        let known = self.last_known(line).token;
        let requests = &mut self.cache[line].contention_mut().requests;
        let behind: Vec<_> =
            requests.extract_if(.., |queued| queued.request.token <= known).collect();
        if !requests.is_empty() {
            self.begin_attempt(cx, line);
        }
        behind.into_iter().for_each(|queued| self.redirect(cx, line, queued.request));
    }

    /// For when the store has just said that the key is not ours.
    pub(super) fn redirect_all_requests(&mut self, cx: &mut Context, line: LineId) {
        for queued in mem::take(&mut self.cache[line].contention_mut().requests) {
            self.redirect(cx, line, queued.request);
        }
    }

    fn redirect(&mut self, cx: &mut Context, line: LineId, request: LeaseRequest) {
        cx.stats.count(Counter::LeaseRequestsRedirected);
        let moved = self.reply_to(line, request, LeaseReply::Moved(self.last_known(line).clone()));
        self.send_once_durable(cx, line, request.from, moved);
    }

    fn last_known(&self, line: LineId) -> &Record {
        let cached = &self.cache[line];
        cached.acquisition().map_or(&cached.record, |acquisition| &acquisition.last_known)
    }

    pub(super) fn reply_to(
        &self,
        line: LineId,
        request: LeaseRequest,
        reply: LeaseReply,
    ) -> Message {
        Message::Reply(self.cache[line].key.clone(), request.attempt, Box::new(reply))
    }
}
