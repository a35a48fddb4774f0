//! Telling a cut between this worker and a group from a group that is down for all.
//!
//! A worker whose claims go unanswered has others read the same keys, as in SWIM's indirect probes.
//! So does one that turns work away because its write-backs do.
//! It sheds its hot keys only to one that could. In an outage nobody else would do better, and a key
//! whose own record is there would serve nobody for as long as it was on offer.
//!
//! Likewise, one whose commits are slow has others time theirs.

use leaseflow_protocol::store::{RecordGroup, RecordRequest, Request};
use leaseflow_protocol::{Key, Tenure};

use super::state::Coordinator;
use crate::action::{Action, Call, OwnPurpose, Purpose};
use crate::commit::Waiter;
use crate::membership::Renewing;
use crate::message::Message;

/// One after another, since one alone may be lucky with a store that goes in fits and starts.
const TIMED_COMMITS: u64 = 3;

impl Coordinator {
    pub(super) fn ask_for_probes(&mut self, others: &[Tenure]) {
        for group in self.cx.placement.loads.cut_off_from.clone() {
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
        if is_sound && self.probing.insert(group) {
            let call = Call(Purpose::Own(self.cx.tenure, OwnPurpose::Probe(asker, group)));
            let read = Request::Records(shard, RecordRequest::Read(keys));
            self.answers.push(Action::Store(call, read));
        }
    }

    pub(super) fn handle_probed(&mut self, asker: Tenure, group: RecordGroup, was_answered: bool) {
        self.probing.remove(&group);
        if was_answered {
            self.cx.send(asker, Message::Reached(group));
        }
    }
}
