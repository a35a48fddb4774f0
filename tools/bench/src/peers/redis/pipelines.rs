//! One sender's connections to the primary.
//!
//! `WAIT` blocks its connection. So whichever connection is free takes all the rides
//! that are due, and sends them with a single `WAIT`. None is answered before that.

use std::sync::Arc;
use std::time::Duration;

use redis::{Client, Cmd, FromRedisValue, Value};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::timeout;

use super::{connect, record};
use crate::job::{Call, DISCOUNT_CENTS, Kind, Names, fee_percent};
use crate::load::{Attempt, Gateway};
use crate::peers::id_and_ride;

const CONNECTIONS: usize = 8;
const PIPELINE_COMMANDS_MAX: usize = 256;
const QUEUED_COMMANDS_MAX: usize = 16 << 10;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// With the primary, a majority.
const REPLICAS_AWAITED: i64 = 1;

type Order = (Cmd, oneshot::Sender<Value>);

pub(crate) struct Pipelines {
    orders: mpsc::Sender<Order>,
    script_digest: String,
    names: Names,
}

impl Pipelines {
    /// Must be called within the runtime that will use them.
    pub(super) fn open(primary: &Client, script_digest: String, names: Names) -> Self {
        let (orders, queue) = mpsc::channel(QUEUED_COMMANDS_MAX);
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..CONNECTIONS {
            let (primary, queue) = (primary.clone(), queue.clone());
            tokio::spawn(async move {
                if let Err(error) = serve(&primary, &queue).await {
                    eprintln!("a connection to Redis failed: {error}");
                }
            });
        }
        Self { orders, script_digest, names }
    }

    /// `read` finds the record in the command's result, and whether it was there already.
    async fn decide<T: FromRedisValue>(
        &self,
        command: Cmd,
        read: impl FnOnce(T) -> (String, bool),
    ) -> Attempt {
        let (sender, receiver) = oneshot::channel();
        if self.orders.try_send((command, sender)).is_err() {
            return Attempt::Busy;
        }
        let Ok(Ok(value)) = timeout(ATTEMPT_TIMEOUT, receiver).await else { return Attempt::Lost };
        let (text, replayed) = match T::from_redis_value(value) {
            Ok(result) => read(result),
            Err(error) => return Attempt::Wrong(format!("its answer is unreadable: {error}")),
        };
        match record::parse(&text, self.names) {
            Some((reply, _)) => Attempt::Decided { reply, replayed },
            None => Attempt::Wrong(format!("it was answered with {text:?}")),
        }
    }
}

impl Gateway for Pipelines {
    async fn send(&self, _entry: usize, call: &Call) -> Attempt {
        let (id, ride) = id_and_ride(self.names, call);
        let accounts = [Kind::Driver.account(ride.driver), Kind::Fees.account(ride.city)];
        let accounts = (accounts.into_iter())
            .chain(ride.riders.iter().map(|rider| Kind::Wallet.account(*rider)))
            .chain(ride.promo.map(|promo| Kind::Promo.account(promo)));
        let keys: Vec<String> = accounts.map(|account| self.names.key(account)).collect();
        let mut command = redis::cmd("EVALSHA");
        command.arg(&self.script_digest).arg(1 + keys.len()).arg(record::key_of(id)).arg(keys);
        command.arg(ride.fare).arg(ride.riders.len()).arg(fee_percent(None)).arg(DISCOUNT_CENTS);
        self.decide(command, |result| result).await
    }

    async fn cancel(&self, _entry: usize, call: &Call) -> Attempt {
        let (id, _) = id_and_ride(self.names, call);
        let mut command = redis::cmd("SET");
        command.arg(record::key_of(id)).arg(record::CANCELLED).arg("NX").arg("GET");
        let read =
            |old: Option<_>| old.map_or((record::CANCELLED.into(), false), |old| (old, true));
        self.decide(command, read).await
    }
}

async fn serve(primary: &Client, queue: &Mutex<mpsc::Receiver<Order>>) -> redis::RedisResult<()> {
    let (mut connection, mut orders) = (connect(primary).await?, Vec::new());
    while queue.lock().await.recv_many(&mut orders, PIPELINE_COMMANDS_MAX).await > 0 {
        let (mut pipeline, mut askers) = (redis::pipe(), Vec::with_capacity(orders.len()));
        for (command, asker) in orders.drain(..).filter(|(_, asker)| !asker.is_closed()) {
            pipeline.add_command(command);
            askers.push(asker);
        }
        pipeline.cmd("WAIT").arg(REPLICAS_AWAITED).arg(ATTEMPT_TIMEOUT.as_millis() as u64);
        let mut values: Vec<Value> = pipeline.query_async(&mut connection).await?;
        if matches!(values.pop(), Some(Value::Int(REPLICAS_AWAITED..))) {
            askers.into_iter().zip(values).for_each(|(asker, value)| drop(asker.send(value)));
        }
    }
    Ok(())
}
