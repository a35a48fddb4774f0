//! A connection pool for one shard, with one queue of calls that its connections share.
//!
//! A connection that is free takes all that has queued up and fits in one batch, so
//! batches are small at light load and large at heavy load. Connections are made
//! when first needed, and each is checked as the first one was. After a failure all
//! that is queued fails too, and every connection is made anew, so no call waits behind
//! a string of timeouts.
//!
//! Appends run in order: the next starts once the last has committed on the primary. Only
//! their waits for standbys overlap. Other calls keep their order only on one connection.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use leaseflow_protocol::store::{PendingReply, Reply, Unavailable};
use tokio::sync::{Mutex, OwnedMutexGuard, mpsc, oneshot};
use tokio::time::sleep;

use crate::Error;
use crate::binding::Binding;
use crate::calls::batch::Batch;
use crate::calls::meta::Replay;
use crate::database::Database;
use crate::error::in_shard;
use crate::rollback::restore_check::RestoreCheck;
use crate::schema::identity::Identity;
use crate::schema::version::Versioning;
use crate::session::Session;

const QUEUED_CALLS_MAX: usize = 8192;
/// Each attempt to connect starts a process on every server.
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);

type Caller = oneshot::Sender<Result<Reply, Unavailable>>;
/// No other connection takes a call while this is held.
type Turn = OwnedMutexGuard<Queue>;

/// Its connections close once it is dropped.
pub(crate) struct Pool(mpsc::Sender<(Batch, Caller)>);

impl Pool {
    /// Each batch first waits for the `restore_checks`.
    pub(crate) fn start(
        database: &Database,
        identity: Identity,
        binding: Option<&Binding>,
        restore_checks: &[RestoreCheck],
        versioning: &Arc<Versioning>,
        connections: usize,
    ) -> Self {
        let (sender, calls) = mpsc::channel(QUEUED_CALLS_MAX);
        let queue = Arc::new(Mutex::new(Queue { calls, next: None }));
        let generation = Arc::new(AtomicU64::new(0));
        for _ in 0..connections {
            let (database, generation) = (database.clone(), generation.clone());
            let connection = Connection {
                database,
                identity,
                binding: binding.cloned(),
                restore_checks: restore_checks.to_vec(),
                versioning: versioning.clone(),
                generation,
                open: None,
            };
            tokio::spawn(connection.serve(queue.clone()));
        }
        Self(sender)
    }

    pub(crate) fn call(&self, batch: Batch) -> PendingReply {
        let (caller, reply) = oneshot::channel();
        let queued = self.0.try_send((batch, caller)).is_ok();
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
    binding: Option<Binding>,
    restore_checks: Vec<RestoreCheck>,
    versioning: Arc<Versioning>,
    /// The pool's. It rises when a connection fails, and the older ones are then dropped.
    generation: Arc<AtomicU64>,
    open: Option<Open>,
}

struct Open {
    session: Session,
    replay: Replay,
    generation: u64,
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
            // If another connection has the queue, it is empty, or is that one's to fail.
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
    async fn run(&mut self, batch: Batch, turn: Option<Turn>) -> Result<Vec<Reply>, Error> {
        if let Some(halt) = self.versioning.halt.get() {
            return Err(halt.clone());
        }
        RestoreCheck::consult(&self.restore_checks).await?;
        let generation = self.generation.load(Relaxed);
        let mut open = match self.open.take().filter(|open| open.generation == generation) {
            Some(open) => open,
            None => {
                let mut session = self.database.connect().await?;
                self.identity.confirm(&mut session).await?;
                if let Some(binding) = &self.binding {
                    session.bind(binding).await?;
                }
                Open { session, replay: Replay::new(self.versioning.clone()), generation }
            }
        };
        if let Some(turn) = turn {
            open.session.hold_for_one_statement(turn);
        }
        let replies = batch.run(&mut open.session, &mut open.replay).await;
        match replies {
            Ok(_) => self.open = Some(open),
            Err(_) => _ = self.generation.fetch_max(generation + 1, Relaxed),
        }
        replies
    }
}
