//! What the engine asks its shell to do.

use std::sync::Arc;

use leaseflow_protocol::Tenure;
use leaseflow_protocol::advice::Advice;
use leaseflow_protocol::request::Answer;
use leaseflow_protocol::store::{RecordGroup, Request};
use leaseflow_protocol::time::Timeline;

use crate::archive::SalvageCall;
use crate::calls::CallId;
use crate::commit::Append;
use crate::execute::Part;
use crate::ids::Ticket;
use crate::leases::ClaimCall;
use crate::peers::Envelope;
use crate::stages::Stages;
use crate::submission::Submission;

/// One thing for the shell to do.
#[derive(Debug)]
pub enum Action {
    /// Answer a client. Every request is answered exactly once.
    Answer(Ticket, Answer),
    /// Pass this on with the answer that follows, if the client can use it.
    Advise(Ticket, Advice),
    /// Where the time of a [timed](Submission::timed) request went. Its answer follows.
    Time(Ticket, Stages, Arc<Submission>),
    /// Call the store, and give `Engine::handle_store` the reply or the failure. One of the two
    /// must come, and only once.
    Store(Call, Request),
    /// Send a message to another worker. It may be lost, repeated or overtaken.
    Send(Envelope),
    /// Run [`Part::execute`], and give the result to `Engine::handle_executed`.
    Execute(Part),
}

/// Reminds the engine why it called the store.
#[derive(Clone, Debug)]
pub struct Call(pub(crate) Purpose);

#[derive(Clone, Debug)]
pub(crate) enum Purpose {
    Begin {
        nonce: u64,
    },
    Renew {
        sent_ms: u64,
    },
    Forget(CallId),
    Recover(Tenure, CallId),
    Salvage(SalvageCall),
    /// Made under this tenure of our own, and meaningless to any later one.
    Own(Tenure, OwnPurpose),
}

#[derive(Clone, Debug)]
pub(crate) enum OwnPurpose {
    Append(Append),
    Trial,
    Archive(Timeline),
    Claim(ClaimCall),
    WriteBack(CallId),
    /// For that other worker, which cannot reach the shard.
    Probe(Tenure, RecordGroup),
    /// To see whether a shard that is late with a claim answers.
    Recheck(RecordGroup),
    /// Of an ended sharer's journal.
    Seal(Tenure),
}

impl OwnPurpose {
    pub(crate) fn call(self, tenure: Tenure, request: Request) -> Action {
        Action::Store(Call(Purpose::Own(tenure, self)), request)
    }
}
