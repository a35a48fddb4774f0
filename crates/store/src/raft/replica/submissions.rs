//! The queues in which requests wait to be [proposed](super::proposer).

use std::collections::VecDeque;
use std::iter;
use std::sync::Arc;

use leaseflow_protocol::Value;
use leaseflow_protocol::version::ClusterVersion;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

use crate::net::{Call, Priority};

/// In each queue, for all of a group's clients together. Beyond it, their connections are not read.
pub(super) const SUBMITTED_BYTES_MAX: usize = 32 << 20;
/// One this large is from a recovery or an import, whose next is waiting for it.
const SMALL_CLEANUP_BYTES_MAX: usize = 64 << 10;

/// Requests that arrived together on one connection.
pub(super) struct Submission {
    pub calls: Vec<Call>,
    /// The first that has them all. A client may hear of an upgrade before this node does.
    pub version: ClusterVersion,
    /// Dropped if they fail.
    pub answers: oneshot::Sender<Vec<Value>>,
    /// Their size, out of [`SUBMITTED_BYTES_MAX`].
    pub room: OwnedSemaphorePermit,
}

impl Submission {
    /// A client that has hung up will send the same again.
    pub(crate) fn is_awaited(&self) -> bool {
        !self.answers.is_closed()
    }

    pub(crate) fn can_wait(&self) -> bool {
        let is_small = |call: &Call| call.command.len() <= SMALL_CLEANUP_BYTES_MAX;
        self.calls.iter().all(|call| call.priority == Priority::Cleanup && is_small(call))
    }
}

/// Where submissions of one priority wait.
pub(super) struct Queue {
    /// For requests that Raft has not finished with, in bytes.
    pub room: Arc<Semaphore>,
    pub submissions: mpsc::UnboundedSender<Submission>,
}

/// The other ends of a replica's two queues.
pub(super) struct Submitted {
    queues: [mpsc::UnboundedReceiver<Submission>; 2],
    /// The front of each, which a sweep has taken out.
    swept: [VecDeque<Submission>; 2],
}

impl Submitted {
    /// With the queue for resends, and the one for all else.
    pub(super) fn new() -> (Self, Queue, Queue) {
        let [(resends, first), (others, second)] = [(); 2].map(|()| {
            let (submissions, submitted) = mpsc::unbounded_channel();
            (Queue { room: Arc::new(Semaphore::new(SUBMITTED_BYTES_MAX)), submissions }, submitted)
        });
        (Self { queues: [first, second], swept: Default::default() }, resends, others)
    }

    pub(crate) async fn recv(&mut self) -> Option<Submission> {
        if let Some(submission) = self.try_recv() {
            return Some(submission);
        }
        let [resends, others] = &mut self.queues;
        tokio::select! {
            biased;
            resend = resends.recv() => resend,
            other = others.recv() => other,
        }
    }

    pub(crate) fn try_recv(&mut self) -> Option<Submission> {
        let mut queues = self.swept.iter_mut().zip(&mut self.queues);
        queues.find_map(|(swept, queue)| swept.pop_front().or_else(|| queue.try_recv().ok()))
    }

    /// Gives back the room of those whose clients have hung up.
    pub(crate) fn sweep(&mut self) {
        for (swept, queue) in self.swept.iter_mut().zip(&mut self.queues) {
            swept.extend(iter::from_fn(|| queue.try_recv().ok()));
            swept.retain(Submission::is_awaited);
        }
    }
}
