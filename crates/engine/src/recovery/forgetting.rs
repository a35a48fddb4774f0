//! Telling each record shard which ids it may forget.
//!
//! The membership service says when, and the oldest live worker passes it on. Two doing so
//! at once is harmless, and so is none for a while.

use leaseflow_protocol::membership::View;
use leaseflow_protocol::store::{Layout, RecordRequest, Reply, Request, Shard, Unavailable};
use leaseflow_protocol::{Tenure, Value};

use crate::calls::{CallId, RetriedCalls};

pub(crate) struct Forgetting {
    /// What the latest pass over the shards forgets.
    before_ms: u64,
    calls: RetriedCalls,
}

impl Forgetting {
    pub(crate) fn new() -> Self {
        Self { before_ms: 0, calls: RetriedCalls::new(1) }
    }

    pub(crate) fn handle_view(&mut self, view: &View, own: Option<Tenure>, layout: &Layout) {
        let is_oldest = view.live().next().is_some_and(|oldest| Some(oldest.tenure) == own);
        if is_oldest && view.forget_ids_before_ms > self.before_ms && self.calls.is_empty() {
            self.before_ms = view.forget_ids_before_ms;
            layout.shards().for_each(|shard| self.go_on(shard, None));
        }
    }

    pub(crate) fn handle_store(
        &mut self,
        now_ms: u64,
        call: CallId,
        reply: Result<Reply, Unavailable>,
    ) {
        self.calls.finish(call, reply.is_ok(), now_ms);
        let shard = call.group.map(|founder| Shard(founder.0));
        if let (Some(shard), Ok(Reply::Page { cursor: Some(cursor), .. })) = (shard, reply) {
            self.go_on(shard, Some(cursor));
        }
    }

    fn go_on(&mut self, shard: Shard, cursor: Option<Value>) {
        let request = RecordRequest::ForgetIds { before_ms: self.before_ms, cursor };
        self.calls.push(Request::Records(shard, request));
    }

    pub(crate) fn poll(&mut self, now_ms: u64) -> Option<(CallId, Request)> {
        self.calls.poll(now_ms)
    }
}
