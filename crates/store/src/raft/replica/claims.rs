//! Answering a claim from memory, and registering its taker if that is all that it lacks.
//!
//! After a handover no tenure is registered (S10). If each had to send a claim to the log itself, the
//! group would grant it nothing until it had dialled the new leader, at the same moment as all the rest.

use std::io;
use std::time::Duration;

use leaseflow_machines::{Claim, SoftAnswer};
use leaseflow_protocol::Tenure;
use leaseflow_protocol::store::{RecordRequest, Request};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::Replica;
use super::submissions::Submission;
use crate::codec::encode;
use crate::command::{ClaimOutcome, Command};
use crate::consensus::request_bytes;
use crate::net::{Call, Priority};
use crate::shape::Group;

/// Then it is left to the client, which can also find out that this leader has been deposed.
const REGISTRATION_TIMEOUT: Duration = Duration::from_millis(100);

impl Replica {
    pub(crate) async fn claim(&self, claim: &Claim) -> io::Result<ClaimOutcome> {
        let outcome = self.machine.claim(claim, self.context.now_ms()).await?;
        let ClaimOutcome::Answered(reply) = &outcome else { return Ok(outcome) };
        if reply.answers.contains(&SoftAnswer::NotYet) {
            // The table may be full.
            self.upkeep_wanted.notify_one();
        }
        // A reply with a grant must reach its taker.
        if !reply.answers.iter().any(|answer| matches!(answer, SoftAnswer::Granted(_)))
            && reply.answers.contains(&SoftAnswer::NeedsLog)
            && Box::pin(self.register(claim.tenure)).await.is_some()
        {
            return self.machine.claim(claim, self.context.now_ms()).await;
        }
        Ok(outcome)
    }

    /// Logs a claim of no keys, just as if `tenure` had sent it, unless that is registered.
    async fn register(&self, tenure: Tenure) -> Option<()> {
        let Group::Records(shard) = self.context.identity.shape.root_of(self.group) else {
            return None;
        };
        if self.machine.with_grants(|_, records| records.registered().contains(&tenure))? {
            return None;
        }
        let claim = RecordRequest::claim(tenure, Vec::new(), Vec::new());
        let command = encode(&Command::Serve(Request::Records(shard, claim))).into();
        // Not behind a backlog of write-backs.
        let queue = &self.resends;
        let room =
            queue.room.clone().try_acquire_many_owned(request_bytes(&command) as u32).ok()?;
        let (answers, applied) = oneshot::channel();
        let calls = vec![Call { priority: Priority::Usual, command }];
        let submission = Submission { calls, version: Default::default(), answers, room };
        queue.submissions.send(submission).ok()?;
        timeout(REGISTRATION_TIMEOUT, applied).await.ok()?.ok().map(drop)
    }
}
