//! One sender's connections, used in either of two ways.
//!
//! Ordinarily a ride borrows a connection, and its commit waits for a standby, holding
//! its row locks. In a pipeline, whichever connection is free takes all the rides that
//! are due. Their commits do not wait, but a last one does, and none is answered before
//! that. The log is replicated in order, so an answer is as durable either way.

use std::sync::Arc;

use anyhow::Result;
use deadpool_postgres::{Manager, Pool, QueueMode};
use futures::future::join_all;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::timeout;
use tokio_postgres::{Config, NoTls};

use super::order::{ATTEMPT_TIMEOUT, Order, STATEMENTS_TIMEOUT};
use crate::job::{Call, Names};
use crate::load::{Attempt, Gateway};
use crate::peers::id_and_ride;

const PIPELINE_ORDERS_MAX: usize = 64;
const QUEUED_ORDERS_MAX: usize = 16 << 10;
/// A commit waits only if its transaction has logged something.
const AWAIT_STANDBY: &str = "select set_config('synchronous_commit', 'on', true), \
                             pg_logical_emit_message(true, '', '')";

type Queued = (Order, oneshot::Sender<Attempt>);

/// They must be opened within the runtime that will use them.
pub(crate) struct Sessions {
    route: Route,
    names: Names,
}

enum Route {
    Pool(Pool),
    Pipelines(mpsc::Sender<Queued>),
}

impl Sessions {
    pub(super) fn pooled(config: Config, count: usize, names: Names) -> Result<Self> {
        let pool = new_pool(config, count)?;
        // All at once, so that no ride waits for a process to start just when there is a burst.
        let opener = pool.clone();
        tokio::spawn(async move { drop(join_all((0..count).map(|_| opener.get())).await) });
        Ok(Self { route: Route::Pool(pool), names })
    }

    pub(super) fn pipelined(config: Config, count: usize, names: Names) -> Result<Self> {
        let (orders, queue) = mpsc::channel(QUEUED_ORDERS_MAX);
        let (pool, queue) = (new_pool(config, count)?, Arc::new(Mutex::new(queue)));
        for _ in 0..count {
            let (pool, queue) = (pool.clone(), queue.clone());
            tokio::spawn(async move {
                if let Err(error) = serve(&pool, &queue).await {
                    eprintln!("a connection to PostgreSQL failed: {error:#}");
                }
            });
        }
        Ok(Self { route: Route::Pipelines(orders), names })
    }

    async fn submit(&self, order: Order) -> Attempt {
        match &self.route {
            Route::Pool(pool) => match timeout(ATTEMPT_TIMEOUT, pool.get()).await {
                Ok(Ok(session)) => order.run(&session).await,
                Ok(Err(_)) => Attempt::Lost,
                Err(_) => Attempt::Busy,
            },
            Route::Pipelines(orders) => {
                let (asker, answer) = oneshot::channel();
                if orders.try_send((order, asker)).is_err() {
                    return Attempt::Busy;
                }
                let answer = timeout(ATTEMPT_TIMEOUT, answer).await;
                answer.ok().and_then(Result::ok).unwrap_or(Attempt::Lost)
            }
        }
    }
}

impl Gateway for Sessions {
    async fn send(&self, _entry: usize, call: &Call) -> Attempt {
        let (id, ride) = id_and_ride(self.names, call);
        self.submit(Order::settle(id, ride, self.names)).await
    }

    async fn cancel(&self, _entry: usize, call: &Call) -> Attempt {
        self.submit(Order::Cancel { id: id_and_ride(self.names, call).0 }).await
    }
}

/// The connection that was used last has the warmest caches.
fn new_pool(config: Config, count: usize) -> Result<Pool> {
    let builder = Pool::builder(Manager::new(config, NoTls));
    Ok(builder.queue_mode(QueueMode::Lifo).max_size(count).build()?)
}

async fn serve(pool: &Pool, queue: &Mutex<mpsc::Receiver<Queued>>) -> Result<()> {
    let (session, mut queued) = (pool.get().await?, Vec::new());
    session.batch_execute("set synchronous_commit = off").await?;
    let await_standby = session.prepare(AWAIT_STANDBY).await?;
    while queue.lock().await.recv_many(&mut queued, PIPELINE_ORDERS_MAX).await > 0 {
        queued.retain(|(_, asker)| !asker.is_closed());
        let attempts = join_all(queued.iter().map(|(order, _)| order.run(&session))).await;
        timeout(STATEMENTS_TIMEOUT, session.execute(&await_standby, &[])).await??;
        queued.drain(..).zip(attempts).for_each(|((_, asker), attempt)| drop(asker.send(attempt)));
    }
    Ok(())
}
