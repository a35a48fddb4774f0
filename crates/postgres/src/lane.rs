//! A queue of calls to one shard, and the connections that serve it.
//!
//! A connection that is free takes all that has queued up and fits in one batch, so
//! batches are small at light load and large at heavy load. Connections are made
//! when first needed, and each is checked as the first one was. After a failure all
//! that is queued fails too, so no call waits behind a string of timeouts.

use std::sync::Arc;
use std::time::Duration;

use leaseflow_protocol::store::{PendingReply, Reply, Request, Unavailable};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::sleep;

use crate::Error;
use crate::batch::Batch;
use crate::database::Database;
use crate::identity::{Identity, in_shard};
use crate::meta::Replay;
use crate::session::Session;

const QUEUED_CALLS_MAX: usize = 8192;
/// Each attempt to connect starts a process on every server.
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

type Caller = oneshot::Sender<Result<Reply, Unavailable>>;

/// Its connections close once it is dropped.
pub(crate) struct Lane(mpsc::Sender<(Batch, Caller)>);

impl Lane {
    /// Calls keep their order only if there is one connection.
    pub(crate) fn start(database: &Database, identity: Identity, connections: usize) -> Self {
        let (sender, calls) = mpsc::channel(QUEUED_CALLS_MAX);
        let queue = Arc::new(Mutex::new(Queue { calls, next: None }));
        for _ in 0..connections {
            let connection = Connection { database: database.clone(), identity, open: None };
            tokio::spawn(connection.serve(queue.clone()));
        }
        Self(sender)
    }

    pub(crate) fn call(&self, request: Request) -> PendingReply {
        let (caller, reply) = oneshot::channel();
        let queued = self.0.try_send((Batch::new(request), caller)).is_ok();
        Box::pin(async move {
            let reason = if queued { "the call was dropped" } else { "too many calls are waiting" };
            reply.await.unwrap_or_else(|_| Err(Unavailable(reason.to_owned())))
        })
    }
}

struct Queue {
    calls: mpsc::Receiver<(Batch, Caller)>,
    /// Taken from `calls`, but it did not fit in the last batch.
    next: Option<(Batch, Caller)>,
}

impl Queue {
    async fn take_batch(&mut self) -> Option<(Batch, Vec<Caller>)> {
        let (mut batch, caller) = match self.next.take() {
            Some(call) => call,
            None => self.calls.recv().await?,
        };
        let mut callers = vec![caller];
        while self.next.is_none()
            && let Ok((next, caller)) = self.calls.try_recv()
        {
            match batch.absorb(next) {
                None => callers.push(caller),
                Some(next) => self.next = Some((next, caller)),
            }
        }
        Some((batch, callers))
    }

    fn take_callers(&mut self) -> impl Iterator<Item = Caller> {
        let queued = std::iter::from_fn(|| self.calls.try_recv().ok());
        self.next.take().into_iter().chain(queued).map(|(_, caller)| caller)
    }
}

struct Connection {
    database: Database,
    identity: Identity,
    open: Option<(Session, Replay)>,
}

impl Connection {
    async fn serve(mut self, queue: Arc<Mutex<Queue>>) {
        let mut reported = None;
        loop {
            let mut turn = queue.clone().lock_owned().await;
            let Some((batch, mut callers)) = turn.take_batch().await else { return };
            let turn = matches!(batch, Batch::Appends { .. }).then_some(turn);
            let error = match self.run(batch, turn).await {
                Ok(replies) => {
                    // A caller may have lost interest.
                    callers.into_iter().zip(replies).for_each(|(to, reply)| _ = to.send(Ok(reply)));
                    reported = None;
                    continue;
                }
                Err(error) => in_shard(self.identity.index)(error).to_string(),
            };
            // If another connection has the queue, it is waiting for calls, and there are none.
            if let Ok(mut queue) = queue.try_lock() {
                callers.extend(queue.take_callers());
            }
            callers.into_iter().for_each(|to| _ = to.send(Err(Unavailable(error.clone()))));
            if reported.as_ref() != Some(&error) {
                tracing::warn!("{error}");
                reported = Some(error);
            }
            sleep(RECONNECT_PAUSE).await;
        }
    }

    /// Keeps the connection only if all goes well.
    async fn run(
        &mut self,
        batch: Batch,
        turn: Option<tokio::sync::OwnedMutexGuard<Queue>>,
    ) -> Result<Vec<Reply>, Error> {
        let (mut session, mut replay) = match self.open.take() {
            Some(open) => open,
            None => {
                let mut session = self.database.connect().await?;
                self.identity.confirm(&mut session).await?;
                (session, Replay::default())
            }
        };
        session.turn = turn.map(|turn| Box::new(turn) as _);
        let replies = batch.run(&mut session, &mut replay).await?;
        self.open = Some((session, replay));
        Ok(replies)
    }
}
