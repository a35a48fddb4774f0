//! Getting one key's lease: by a *claim* on the store, or a request to its holder.
//!
//! The store's record may lag, so an *attempt* follows forwarding pointers, as in Li and Hudak's
//! shared memory. Say that the store names B, which has handed the key to C. We ask B, which
//! replies with the record that it journaled. We ask C, which grants it. If the trail ends, we
//! claim again, and pass the store the last record known, so as never to wait for somebody else's
//! write-back.
//!
//! - Attempts are numbered, and a reply counts only for the one in progress (rule 6).
//! - A lease is adopted only under a higher fencing token than any seen here before (rule 7).
//! - Only a durable record is passed on (rule 5), or an early release (rule 23).

use leaseflow_protocol::{Key, Record, Stamp, Tenure};

use super::line::{Acquisition, AttemptState, Lease};
use super::table::{Event, Leases};
use crate::commit::Waiter;
use crate::context::Context;
use crate::ids::{Attempt, LineId};
use crate::peers::{Grant, LeaseReply, LeaseRequest, Message};
use crate::placement::{Terms, Weight};
use crate::stats::Counter;

/// The wait for a lease request's reply doubles this often, so that asking again does not swamp a
/// slow holder.
const BACKOFFS_MAX: u32 = 2;

impl Leases {
    /// Starts an attempt on a key that is not held, or adds to the terms of the one in progress.
    pub(super) fn want(&mut self, cx: &mut Context, line: LineId, terms: Terms) {
        let cached = &self.cache[line];
        if cached.record.stamp() == Stamp::default() && cached.acquisition().is_none() {
            return self.claim_unknown(cx, line);
        }
        let acquisition = self.begin_attempt(cx, line);
        acquisition.terms = Some(acquisition.terms.map_or(terms, |others| others.merge(terms)));
        self.mark_dirty(line);
    }

    pub(super) fn begin_attempt(&mut self, cx: &mut Context, line: LineId) -> &mut Acquisition {
        if self.cache[line].acquisition().is_none() {
            // Our own handoff must be durable before we pass it on (rule 5).
            if !self.is_durable(cx, line) {
                cx.commit.journal.hold(Waiter::Key(line));
            }
            self.attempts += 1;
            let cached = &mut self.cache[line];
            assert_ne!(cached.lease, Lease::Held, "a held key has no attempt");
            cached.contention_mut().acquisition = Some(Box::new(Acquisition {
                attempt: Attempt(self.attempts),
                last_known: cached.record.clone(),
                hint: None,
                terms: None,
                backoffs: 0,
                state: if cached.awaits_first_claim {
                    AttemptState::Claiming
                } else {
                    AttemptState::ToAsk
                },
                revoked: Stamp::default(),
            }));
        }
        self.acquisition(line)
    }

    /// Starts the attempt that gets a lent key back, whose request goes with the grant.
    pub(super) fn begin_return(
        &mut self,
        cx: &mut Context,
        line: LineId,
        terms: Terms,
    ) -> LeaseRequest {
        let until_ms = cx.now_ms + cx.config.peer_timeout_ms;
        self.wake_at(cx, until_ms, line);
        let acquisition = self.begin_attempt(cx, line);
        (acquisition.terms, acquisition.state) =
            (Some(terms), AttemptState::Asking { sent: terms, until_ms });
        LeaseRequest {
            from: cx.tenure,
            attempt: acquisition.attempt,
            token: acquisition.last_known.token,
            terms,
        }
    }

    pub(super) fn acquisition(&mut self, line: LineId) -> &mut Acquisition {
        self.cache[line].contention_mut().acquisition.as_mut().expect("an attempt is in progress")
    }

    pub(super) fn is_in_progress(&self, line: LineId, attempt: Attempt) -> bool {
        let current = self.cache.get(line).and_then(|cached| cached.acquisition());
        current.is_some_and(|current| current.attempt == attempt)
    }

    /// Whether a reply is to the attempt in progress, the only kind that counts (rule 6).
    pub(super) fn is_current(&self, cx: &mut Context, line: LineId, attempt: Attempt) -> bool {
        let is_current = self.is_in_progress(line, attempt);
        cx.stats.add(Counter::StaleGrants, usize::from(!is_current));
        is_current
    }

    /// Takes an attempt's next step: asks a live holder, waits for an ended one to be retired, or
    /// else claims.
    pub(super) fn reconcile_acquisition(&mut self, cx: &mut Context, line: LineId) {
        // Nothing is sent until our own handoff of the key, if any, is durable (rule 5).
        let Some(acquisition) =
            self.cache[line].acquisition().filter(|_| self.is_durable(cx, line))
        else {
            return;
        };
        let holder = acquisition.hint.map(|(holder, _)| holder).or(acquisition.last_known.holder);
        let holder = holder.filter(|holder| *holder != cx.tenure);
        let live_holder = holder.filter(|holder| !cx.view.has_ended(*holder));
        let is_recovering =
            live_holder.is_none() && holder.is_some_and(|holder| !cx.view.is_retired(holder));
        match (acquisition.state, live_holder.zip(acquisition.terms)) {
            (AttemptState::Claiming, _) => {}
            (AttemptState::Asking { until_ms, .. }, Some(_)) if cx.now_ms >= until_ms => {
                cx.stats.count(Counter::LeaseRequestsTimedOut);
                self.acquisition(line).backoffs = BACKOFFS_MAX.min(acquisition.backoffs + 1);
                self.claim(cx, line);
            }
            (AttemptState::Asking { sent, until_ms }, Some((_, terms))) if sent == terms => {
                self.wake_at(cx, until_ms, line)
            }
            (AttemptState::ToAsk | AttemptState::Asking { .. }, Some((holder, terms))) => {
                self.send_request(cx, line, holder, terms)
            }
            (AttemptState::ToAsk | AttemptState::Asking { .. }, None) if is_recovering => {
                let until_ms = cx.now_ms + cx.config.peer_timeout_ms;
                let acquisition = self.acquisition(line);
                // The next holder has not been slow.
                (acquisition.state, acquisition.backoffs) =
                    (AttemptState::AwaitingRetirement { until_ms }, 0);
                self.wake_at(cx, until_ms, line);
            }
            (AttemptState::AwaitingRetirement { until_ms }, _)
                if is_recovering && cx.now_ms < until_ms =>
            {
                self.wake_at(cx, until_ms, line);
            }
            (AttemptState::ToClaim { at_ms }, _) if cx.now_ms < at_ms => {
                self.wake_at(cx, at_ms, line)
            }
            _ => self.claim(cx, line),
        }
    }

    fn send_request(&mut self, cx: &mut Context, line: LineId, holder: Tenure, terms: Terms) {
        let acquisition = self.acquisition(line);
        let until_ms = match acquisition.state {
            AttemptState::Asking { until_ms, .. } => until_ms,
            _ => {
                let usual_ms = cx.config.peer_timeout_ms << acquisition.backoffs;
                cx.now_ms + usual_ms + cx.peers.patience_ms(holder, cx.now_ms)
            }
        };
        acquisition.state = AttemptState::Asking { sent: terms, until_ms };
        let token = acquisition.hint.map_or(acquisition.last_known.token, |(_, token)| token);
        let request = LeaseRequest { from: cx.tenure, attempt: acquisition.attempt, token, terms };
        cx.stats.count(Counter::LeaseRequests);
        cx.send(holder, Message::LeaseRequest(self.cache[line].key.clone(), request));
        self.wake_at(cx, until_ms, line);
    }

    pub(crate) fn handle_lease_reply(
        &mut self,
        cx: &mut Context,
        from: Tenure,
        key: &Key,
        attempt: Attempt,
        mut reply: LeaseReply,
    ) {
        // A grant brings the other requests that were queued for the key. They are taken even if
        // it is stale, or their senders would wait until they timed out.
        if let LeaseReply::Grant(grant) = &mut reply {
            grant
                .requests
                .drain(..)
                .for_each(|request| self.handle_lease_request(cx, key, request));
        }
        let Some(line) = self.cache.find(key) else {
            return cx.stats.count(Counter::StaleGrants);
        };
        if !self.is_current(cx, line, attempt) {
            return;
        }
        match reply {
            LeaseReply::Grant(grant) if self.may_adopt(cx, line, &grant.record) => {
                self.handle_grant(cx, line, grant)
            }
            LeaseReply::Grant(_) => cx.stats.count(Counter::StaleGrants),
            LeaseReply::ReadLease(record) => self.handle_read_lease(cx, line, record),
            LeaseReply::Moved(record) => {
                self.acquisition(line).hint = None;
                let state = if self.follow(line, record) {
                    AttemptState::ToAsk
                } else {
                    AttemptState::ToClaim { at_ms: 0 }
                };
                self.resume(line, state);
            }
            LeaseReply::Stay(weight) => self.handle_stay(cx, line, from, weight),
            LeaseReply::Free { record, heat } => self.handle_free(cx, line, record, heat),
        }
        self.mark_dirty(line);
    }

    /// Moves on after a lease request's reply, unless the attempt has already done so.
    pub(super) fn resume(&mut self, line: LineId, state: AttemptState) {
        let acquisition = self.acquisition(line);
        if matches!(acquisition.state, AttemptState::Asking { .. }) {
            acquisition.state = state;
        }
    }

    fn handle_grant(&mut self, cx: &mut Context, line: LineId, grant: Grant) {
        let Grant { record, heat, usage, .. } = grant;
        let cached = &mut self.cache[line];
        assert!(cached.acquisition().is_some(), "rule 6: a grant counts only during an attempt");
        cached.heat.add(heat, cx.now_ms);
        if cached.contention().is_some_and(|it| it.lent_ms.is_none()) {
            cached.is_shared_cold = usage.is_none();
        }
        if !cached.is_borrowed() {
            cx.placement.handle_arrival(&cached.key, usage, cx.now_ms);
        }
        self.adopt(cx, line, record, true);
    }

    /// Sends the holder those jobs that would rather travel. Any others ask again.
    fn handle_stay(&mut self, cx: &mut Context, line: LineId, holder: Tenure, weight: Weight) {
        let cached = &self.cache[line];
        if weight.is_escalated() {
            cx.stats.count(Counter::Escalations);
        } else {
            cx.placement.handle_route(cached.key.clone(), holder, weight, cx.now_ms);
        }
        let travels = |hottest: Weight| {
            weight.beats(holder, hottest, cx.tenure)
                && hottest.is_escalated() == weight.is_escalated()
        };
        let waiting = cached.users().filter(|user| user.awaiting).map(|user| user.job);
        for job in waiting.filter(|job| travels(self.jobs[*job].hottest)).collect::<Vec<_>>() {
            let inertia = self.inertia(job);
            if inertia > weight {
                self.jobs[job].hottest = inertia;
                continue;
            }
            self.let_go(job);
            self.events.push_back(Event::Redirected(job, holder));
        }
        self.acquisition(line).terms = self.awaited_terms(line);
        self.resume(line, AttemptState::ToAsk);
    }

    /// Takes `record` as the last known if it is newer, and says whether the key has moved.
    pub(super) fn follow(&mut self, line: LineId, record: Record) -> bool {
        let last_known = &mut self.acquisition(line).last_known;
        let has_moved = record.token > last_known.token;
        if record.stamp() > last_known.stamp() {
            *last_known = record;
        }
        has_moved
    }

    /// A token that we have handed away is never adopted again (rule 7).
    pub(super) fn may_adopt(&self, cx: &Context, line: LineId, record: &Record) -> bool {
        record.holder == Some(cx.tenure) && record.token > self.cache[line].record.token
    }

    /// `has_asked` if the record is from a handoff, and not from a claim.
    pub(super) fn adopt(
        &mut self,
        cx: &mut Context,
        line: LineId,
        record: Record,
        has_asked: bool,
    ) {
        let cached = &self.cache[line];
        assert_ne!(cached.lease, Lease::Held, "a held key is not adopted again");
        assert!(record.token > cached.record.token, "rule 7: a token is adopted once");
        cx.commit.journal.recorder.observe(&record);
        cx.snapshots.enter_that_of(&record, &mut cx.commit.journal);
        let cached = self.cache.update(line, |cached| *cached = record);
        cached.is_token_journaled = has_asked;
        cached.end_attempt();
        let is_writable = cached.is_writable();
        self.announce(cx, line, has_asked);
        if !is_writable && self.cache[line].users().any(|user| user.awaiting) {
            self.begin_revocation(cx, line);
        }
    }
}
