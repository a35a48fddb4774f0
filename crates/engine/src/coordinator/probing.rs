//! Telling a cut between this worker and a shard from a shard that is down for all.
//!
//! A worker whose claims go unanswered has others read the same keys, as in SWIM's indirect probes.
//! It sheds its hot keys only to one that could. In an outage nobody else would do better, and a key
//! whose own record is there would serve nobody for as long as it was on offer.

use leaseflow_protocol::store::{RecordRequest, Request, Shard};
use leaseflow_protocol::{Key, Tenure};

use super::state::Coordinator;
use crate::action::{Action, Call, OwnPurpose, Purpose};
use crate::message::Message;

impl Coordinator {
    pub(super) fn ask_for_probes(&mut self, others: &[Tenure]) {
        for shard in self.cx.placement.loads.cut_off_from.clone() {
            let keys = self.leases.unanswered_keys(shard);
            for other in others.iter().filter(|_| !keys.is_empty()) {
                self.cx.send(*other, Message::Probe(shard, keys.clone()));
            }
        }
    }

    /// One at a time for each shard. Whoever is passed over asks again.
    pub(super) fn handle_probe(&mut self, asker: Tenure, shard: Shard, keys: Vec<Key>) {
        let is_sound =
            !keys.is_empty() && keys.iter().all(|key| self.cx.layout.shard_of(key) == shard);
        if is_sound && self.probing.insert(shard) {
            let call = Call(Purpose::Own(self.cx.tenure, OwnPurpose::Probe(asker, shard)));
            let read = Request::Records(shard, RecordRequest::Read(keys));
            self.answers.push(Action::Store(call, read));
        }
    }

    pub(super) fn handle_probed(&mut self, asker: Tenure, shard: Shard, was_answered: bool) {
        self.probing.remove(&shard);
        if was_answered {
            self.cx.send(asker, Message::Reached(shard));
        }
    }
}
