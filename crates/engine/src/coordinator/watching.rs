//! Telling [`health`](crate::health) what the other parts have seen, and asking its questions.

use leaseflow_protocol::store::{Groups, RecordGroup, RecordRequest, Reply, Request, Unavailable};
use leaseflow_protocol::{Key, Space, Tenure};
use xxhash_rust::xxh3::xxh3_64;

use super::state::Coordinator;
use crate::action::OwnPurpose;
use crate::commit::Waiter;
use crate::context::Context;
use crate::health::LATE_CLAIM_MS;
use crate::ids::JobId;
use crate::membership::Renewing;
use crate::peers::Message;

/// One after another, since one alone may be lucky with a store that goes in fits and starts.
const TIMED_COMMITS: u64 = 3;

impl Coordinator {
    pub(crate) fn begin_trial(&mut self, ends_ms: u64) {
        self.cx.health.trials.begin(ends_ms, self.cx.now_ms);
    }

    pub(crate) fn accuse_if_silent(&mut self, tenure: Tenure) {
        self.cx.health.trials.accuse_if_among(tenure, &self.cx.peers.silent());
    }

    /// An append has got no reply. Renewals have had theirs since `in_touch_since_ms`.
    pub(crate) fn resign_if_unable_to_commit(&mut self, in_touch_since_ms: u64) {
        let Context { health, commit, config, now_ms, .. } = &self.cx;
        let (journal_ms, lease_ms) =
            (commit.journal.stalled_since_ms(), config.profile.lease_timeout_ms.into());
        let resigns_ms = health.trials.resigns_ms(journal_ms, in_touch_since_ms, lease_ms);
        if !self.is_sealed && resigns_ms.is_some_and(|it| *now_ms >= it) {
            tracing::warn!("the store takes renewals but no journal entry; starting a new tenure");
            self.is_sealed = true;
        }
    }

    pub(super) fn handle_trial(&mut self, reply: Result<Reply, Unavailable>) {
        let Context { health, peers, now_ms, .. } = &mut self.cx;
        let Ok(Reply::Journal { sealed, .. }) = reply else {
            return health.trials.handle_failure(*now_ms);
        };
        self.is_sealed |= sealed;
        health.trials.handle_answer(peers.silent(), *now_ms);
    }

    pub(crate) fn regroup(&mut self, groups: &Groups) {
        self.leases.regroup(groups);
        let cx = &mut self.cx;
        cx.commit.write_back.regroup(groups);
        cx.groups = groups.clone();
        cx.health.suspects.regroup(groups, |group| cx.commit.write_back.is_stuck(group));
    }

    /// A leader with no majority answers claims of a dead worker's keys at once, and never frees them.
    pub(super) fn suspect_recovery(&mut self, id: JobId) {
        let Context { health, groups, view, now_ms, .. } = &mut self.cx;
        if *now_ms >= self.leases.round(id).0 + LATE_CLAIM_MS
            && view.members.iter().any(|member| member.expiry_reason.is_some())
        {
            for key in self.leases.missing_keys(id).filter(|key| key.space() == Space::Queue) {
                health.suspects.suspect(groups.group_of(key), || Some(key.clone()), *now_ms);
            }
        }
    }

    pub(super) fn review_groups(&mut self) {
        let (now_ms, cx) = (self.cx.now_ms, &mut self.cx);
        for group in cx.groups.all() {
            let draw = || {
                let keys = self.leases.unanswered_keys(group);
                keys.get(xxh3_64(&now_ms.to_le_bytes()) as usize % keys.len().max(1)).cloned()
            };
            if self.leases.oldest_claim_ms(group).is_some_and(|it| now_ms >= it + LATE_CLAIM_MS) {
                cx.health.suspects.suspect(group, draw, now_ms);
            }
        }
        for (group, key) in cx.health.suspects.tick(|it| cx.commit.write_back.is_stuck(it), now_ms)
        {
            self.read(group, vec![key], OwnPurpose::Recheck(group));
        }
    }

    fn read(&mut self, group: RecordGroup, keys: Vec<Key>, purpose: OwnPurpose) {
        let read = Request::Records(self.cx.groups.shard_of(group), RecordRequest::Read(keys));
        self.answers.push(purpose.call(self.cx.tenure, read));
    }

    pub(super) fn ask_for_probes(&mut self, others: &[Tenure]) {
        for group in self.cx.health.cuts.groups.clone() {
            let mut keys = self.leases.unanswered_keys(group);
            if keys.is_empty() {
                let lacked = self.cx.commit.write_back.lacked_by(group).next();
                keys.extend(lacked.map(|image| image.key));
            }
            for other in others.iter().filter(|_| !keys.is_empty()) {
                self.cx.send(*other, Message::Probe(group, keys.clone()));
            }
        }
    }

    /// The question waits for an append, so that a worker with no work left still learns when it is well.
    pub(super) fn ask_for_timings(&mut self, others: &[Tenure]) {
        for other in others {
            self.cx.commit.journal.hold(Waiter::Send(*other, Box::new(Message::Time)));
        }
    }

    pub(super) fn begin_timing(&mut self, asker: Tenure) {
        if self.is_serving() && self.stall().is_none() && !self.cx.commit.is_behind() {
            self.go_on_timing(asker, self.cx.now_ms, 0);
        }
    }

    pub(super) fn go_on_timing(&mut self, asker: Tenure, asked_ms: u64, commits: u64) {
        if commits < TIMED_COMMITS {
            self.cx.commit.journal.hold(Waiter::Timing { asker, asked_ms, commits: commits + 1 });
        } else {
            self.cx.send(asker, Message::Timed((self.cx.now_ms - asked_ms) / commits));
        }
    }

    /// One at a time for each group. Whoever is passed over asks again.
    pub(super) fn handle_probe(&mut self, asker: Tenure, group: RecordGroup, keys: Vec<Key>) {
        let shard = self.cx.groups.shard_of(group);
        let is_sound =
            !keys.is_empty() && keys.iter().all(|key| self.cx.layout.shard_of(key) == shard);
        if is_sound && self.cx.health.cuts.probing.insert(group) {
            self.read(group, keys, OwnPurpose::Probe(asker, group));
        }
    }

    pub(super) fn handle_probed(&mut self, asker: Tenure, group: RecordGroup, was_answered: bool) {
        self.cx.health.cuts.probing.remove(&group);
        if was_answered {
            self.cx.send(asker, Message::Reached(group));
        }
    }
}
