//! Telling each record shard which ids it may forget.
//!
//! The roster says when, and the oldest live worker passes it on. Two doing so
//! at once is harmless, and so is none for a while.

use leaseflow_protocol::roster::View;
use leaseflow_protocol::store::{Layout, RecordRequest, Reply, Request, Shard, Unavailable};
use leaseflow_protocol::{Tenure, Value};

use crate::action::Purpose;
use crate::errands::Errands;
use crate::{Action, Call, Errand};

#[derive(Default)]
pub(crate) struct Forgetting {
    /// What the latest pass over the shards forgets.
    before_ms: u64,
    errands: Errands,
}

impl Forgetting {
    pub(crate) fn handle_view(&mut self, view: &View, own: Option<Tenure>, layout: &Layout) {
        let is_oldest = view.live().next().is_some_and(|oldest| Some(oldest.tenure) == own);
        if is_oldest && view.forget_ids_before_ms > self.before_ms && self.errands.is_empty() {
            self.before_ms = view.forget_ids_before_ms;
            layout.shards().for_each(|shard| self.go_on(shard, None));
        }
    }

    pub(crate) fn handle_store(
        &mut self,
        now_ms: u64,
        errand: Errand,
        reply: Result<Reply, Unavailable>,
    ) {
        self.errands.finish(errand, reply.is_ok(), now_ms);
        if let (Some(shard), Ok(Reply::Page { cursor: Some(cursor), .. })) = (errand.lane, reply) {
            self.go_on(shard, Some(cursor));
        }
    }

    fn go_on(&mut self, shard: Shard, cursor: Option<Value>) {
        let request = RecordRequest::ForgetIds { before_ms: self.before_ms, cursor };
        self.errands.push(Request::Records(shard, request));
    }

    pub(crate) fn poll(&mut self, now_ms: u64, actions: &mut Vec<Action>) {
        while let Some((errand, request)) = self.errands.poll(now_ms) {
            actions.push(Action::Store(Call(Purpose::Forget(errand)), request));
        }
    }
}
