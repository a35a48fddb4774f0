//! Claiming keys from the store, and acting on what it says of each.
//!
//! A key is adopted, or its holder is asked for it, or it is claimed again after a pause. Whether
//! the store gave it from memory is hidden by the store's client. `claims` batches the calls.

use std::collections::BTreeSet;
use std::iter;

use leaseflow_protocol::store::{Claimed, RecordGroup, RecordRequest, Reply, Request, Unavailable};
use leaseflow_protocol::{AfterImage, Key, Stamp, prefetch};

use super::claims::{ClaimCall, Wanted};
use super::line::{AttemptState, Lease};
use super::table::Leases;
use crate::admission::{Bounds, Party};
use crate::calls::RETRY_PAUSE_MS;
use crate::context::Context;
use crate::ids::LineId;
use crate::stats::Counter;

/// A claim's reply carries values, and so may its request. This keeps both to a few megabytes.
const CLAIM_KEYS_MAX: usize = 128;
/// The cluster's floor of jobs is taken to claim this many keys each.
const KEYS_PER_JOB: usize = 4;
/// That floor is never divided further, among workers and groups. See [`crate::admission`].
const SHARES_MAX: usize = 128;

impl Leases {
    /// Claims a key that nothing is known about.
    pub(super) fn claim_unknown(&mut self, cx: &Context, line: LineId) {
        let cached = &mut self.cache[line];
        if !cached.awaits_first_claim {
            cached.awaits_first_claim = true;
            self.claims.push(cx.groups.group_of(&cached.key), (line, None));
        }
    }

    /// Makes a claim the next step of the attempt in progress.
    pub(super) fn claim(&mut self, cx: &Context, line: LineId) {
        let terms = self.awaited_terms(line);
        let acquisition = self.acquisition(line);
        (acquisition.terms, acquisition.state, acquisition.hint) =
            (terms, AttemptState::Claiming, None);
        let attempt = acquisition.attempt;
        self.claims.push(cx.groups.group_of(&self.cache[line].key), (line, Some(attempt)));
    }

    pub(super) fn tick_claims(&mut self, cx: &Context) {
        let shares = cx.view.members.len().max(1) * cx.groups.all().len();
        self.claims.bounds = Bounds {
            usual: cx.config.party_room,
            floor: KEYS_PER_JOB * cx.config.cluster_jobs_min / shares.min(SHARES_MAX),
            target_ms: cx.config.latency_target_ms,
        };
        self.claims.tick(cx.now_ms);
    }

    /// Whether `group` has room for more claims.
    pub(crate) fn has_room(&self, group: RecordGroup) -> bool {
        self.claims.has_room(group)
    }

    /// Who must answer next for `key` to come. `None` if it is here.
    pub(crate) fn source_of(&self, cx: &Context, key: &Key) -> Option<Party> {
        let cached = self.cache.find(key).map(|line| &self.cache[line]);
        if cached.is_some_and(|cached| cached.lease != Lease::None) {
            return None;
        }
        let holder = cached
            .and_then(|cached| cached.acquisition())
            .filter(|it| !matches!(it.state, AttemptState::Claiming | AttemptState::ToClaim { .. }))
            .and_then(|it| it.hint.map(|(holder, _)| holder).or(it.last_known.holder));
        Some(holder.map_or(Party::Group(cx.groups.group_of(key)), Party::Peer))
    }

    pub(crate) fn oldest_claim_ms(&self, group: RecordGroup) -> Option<u64> {
        self.claims.oldest_ms(group)
    }

    /// A call's worth of the keys that `group` has yet to answer for.
    pub(crate) fn unanswered_keys(&self, group: RecordGroup) -> Vec<Key> {
        let cached = self.claims.unanswered(group).filter_map(|line| self.cache.get(line));
        let keys: BTreeSet<_> = cached.take(CLAIM_KEYS_MAX).map(|cached| &cached.key).collect();
        keys.into_iter().cloned().collect()
    }

    pub(crate) fn poll_claims(
        &mut self,
        cx: &mut Context,
        mut send: impl FnMut(ClaimCall, Request),
    ) {
        let keys_max = cx.config.call_keys_max.min(CLAIM_KEYS_MAX);
        for group in cx.groups.all() {
            while let count @ 1.. = self.claims.due(group, keys_max, cx.pace, cx.now_ms) {
                if let Some((call, request)) = self.open_claim(cx, group, count) {
                    send(call, Request::Records(cx.groups.shard_of(group), request));
                }
            }
        }
    }

    fn open_claim(
        &mut self,
        cx: &mut Context,
        group: RecordGroup,
        count: usize,
    ) -> Option<(ClaimCall, RecordRequest)> {
        let (mut batch, mut keys, mut known) =
            (Vec::with_capacity(count), Vec::with_capacity(count), Vec::new());
        while batch.len() < count
            && let Some(wanted @ (line, _)) = self.claims.pop(group)
        {
            if !self.is_still_wanted(wanted) {
                continue;
            }
            let cached = &self.cache[line];
            if let Some(last_known) = cached
                .acquisition()
                .map(|it| &it.last_known)
                .filter(|it| it.stamp() > Stamp::default())
            {
                assert!(self.is_durable(cx, line), "rule 5: only a durable record is passed on");
                known.push(AfterImage { key: cached.key.clone(), record: last_known.clone() });
            }
            keys.push(cached.key.clone());
            batch.push(wanted);
        }
        cx.stats.add(Counter::Claims, keys.len());
        let call = (!batch.is_empty()).then(|| self.claims.open(group, batch, cx.now_ms))?;
        Some((call, RecordRequest::claim(cx.tenure, keys, known)))
    }

    /// Whether to send a claim that has been waiting. If nobody wants the key, its attempt ends.
    fn is_still_wanted(&mut self, (line, attempt): Wanted) -> bool {
        if attempt.is_some_and(|attempt| !self.is_in_progress(line, attempt)) {
            return false;
        }
        let cached = &mut self.cache[line];
        if cached.users().any(|user| user.awaiting) || !cached.requests().is_empty() {
            return true;
        }
        cached.end_attempt();
        self.mark_dirty(line);
        false
    }

    pub(crate) fn handle_claimed(
        &mut self,
        cx: &mut Context,
        call: ClaimCall,
        reply: Result<Reply, Unavailable>,
    ) {
        let answers = match reply {
            Ok(Reply::Claimed(answers)) => Some(answers),
            _ => None,
        };
        answers.as_deref().into_iter().for_each(prefetch);
        let batch = self.claims.finish(call, answers.is_some(), cx.now_ms);
        self.cache.prefetch(batch.iter().map(|(line, _)| *line));
        let users = batch.iter().filter_map(|(line, _)| self.cache.get(*line)?.users().next());
        users.filter_map(|user| self.jobs.get(user.job)).for_each(prefetch);
        let answers = answers.into_iter().flatten().map(Some).chain(iter::repeat(None));
        for ((line, attempt), answer) in batch.into_iter().zip(answers) {
            // Only its reply can end a first claim, so that is always for the attempt in progress.
            if attempt.is_none_or(|attempt| self.is_current(cx, line, attempt)) {
                self.handle_claimed_key(cx, line, answer);
            }
        }
    }

    fn handle_claimed_key(&mut self, cx: &mut Context, line: LineId, answer: Option<Claimed>) {
        let answer = match answer {
            Some(Claimed::Record(record)) if self.may_adopt(cx, line, &record) => {
                cx.placement.handle_claim(&self.cache[line].key, cx.now_ms);
                return self.adopt(cx, line, record, false);
            }
            answer => answer,
        };
        if self.cache[line].awaits_first_claim {
            self.begin_attempt(cx, line).terms = self.awaited_terms(line);
            self.cache[line].awaits_first_claim = false;
        }
        self.mark_dirty(line);
        let can_be_asked = |holder| holder != cx.tenure && !cx.view.is_retired(holder);
        let knows_whom_to_ask = match answer {
            Some(Claimed::Record(record)) if record.holder.is_some_and(can_be_asked) => {
                self.follow(line, record);
                // The answer may be older than a release that is known here.
                self.acquisition(line).last_known.holder.is_some_and(can_be_asked)
            }
            Some(Claimed::Hint { holder, token }) if can_be_asked(holder) => {
                self.acquisition(line).hint = Some((holder, token));
                true
            }
            // The store is granting nothing just now, or has not heard of a retirement, or shows
            // us under a token that we have handed away (rule 7).
            _ => false,
        };
        if !knows_whom_to_ask {
            self.acquisition(line).state =
                AttemptState::ToClaim { at_ms: cx.now_ms + RETRY_PAUSE_MS };
            return;
        }
        self.acquisition(line).state = AttemptState::ToAsk;
        self.redirect_all_requests(cx, line);
    }
}
