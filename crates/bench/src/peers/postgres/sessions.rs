//! One sender's pool of connections. A ride is one prepared statement, and its own transaction.

use std::time::{Duration, Instant};

use anyhow::Result;
use arrayvec::ArrayVec;
use deadpool_postgres::{Manager, Object, Pool, QueueMode};
use futures::future::join_all;
use tokio::time::timeout;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Config, Error, NoTls, Row};
use uuid::Uuid;

use crate::job::{Call, DISCOUNT_CENTS, Names, Reply, Ride, Settled, fee_percent};
use crate::load::{Attempt, Gateway};
use crate::peers::id_and_ride;

/// For getting a connection, and then again for retrying on it.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// Only a server that hangs takes this long.
const STATEMENTS_TIMEOUT: Duration = Duration::from_secs(30);

const SETTLE: &str = "select * from settle($1, $2, $3, $4, $5, $6, $7, $8)";
const CANCEL: &str = "insert into rides values ($1, 'cancelled') \
                      returning outcome, discount, fee, promo_left";
const OUTCOME: &str = "select outcome, discount, fee, promo_left from rides where id = $1";

type Parameters<'a> = &'a [&'a (dyn ToSql + Sync)];

pub(crate) struct Sessions {
    pool: Pool,
    names: Names,
}

impl Sessions {
    /// Must be called within the runtime that will use them.
    pub(super) fn open(config: Config, count: usize, names: Names) -> Result<Self> {
        // The connection that was used last has the warmest caches.
        let pool = Pool::builder(Manager::new(config, NoTls)).queue_mode(QueueMode::Lifo);
        let pool = pool.max_size(count).build()?;
        // All at once, so that no ride waits for a process to start just when there is a burst.
        let opener = pool.clone();
        tokio::spawn(async move { drop(join_all((0..count).map(|_| opener.get())).await) });
        Ok(Self { pool, names })
    }

    /// Runs a statement that gives `id` an outcome, or else finds the one that it has.
    async fn decide(&self, id: Uuid, statement: &str, parameters: Parameters<'_>) -> Attempt {
        let session = match timeout(ATTEMPT_TIMEOUT, self.pool.get()).await {
            Ok(Ok(session)) => session,
            Ok(Err(_)) => return Attempt::Lost,
            Err(_) => return Attempt::Busy,
        };
        let deciding = async {
            match retry(&session, statement, parameters).await {
                Err(error) if error.code() == Some(&SqlState::UNIQUE_VIOLATION) => {
                    Ok((retry(&session, OUTCOME, &[&id]).await?, true))
                }
                ran => Ok::<_, Error>((ran?, false)),
            }
        };
        match timeout(STATEMENTS_TIMEOUT, deciding).await {
            Ok(Ok((row, replayed))) => match reply(&row) {
                Some(reply) => Attempt::Decided { reply, replayed },
                None => Attempt::Wrong(format!("it was answered with {row:?}")),
            },
            Ok(Err(error)) if is_conflict(&error) => Attempt::Busy,
            Ok(Err(error)) if !error.is_closed() => Attempt::Wrong(format!("it failed: {error:?}")),
            Ok(Err(_)) | Err(_) => Attempt::Lost,
        }
    }
}

impl Gateway for Sessions {
    async fn send(&self, _entry: usize, call: &Call) -> Attempt {
        let (id, Ride { riders, driver, city, promo, fare, .. }) = id_and_ride(self.names, call);
        let name = |index: &u32| self.names.number(*index).cast_signed();
        let riders: ArrayVec<i64, 4> = riders.iter().map(name).collect();
        let (driver, city, promo) = (name(driver), name(city), promo.as_ref().map(name));
        let [fare, percent, discount] =
            [*fare, fee_percent(None), DISCOUNT_CENTS].map(u32::cast_signed);
        let parameters: Parameters<'_> =
            &[&id, &&riders[..], &driver, &city, &promo, &fare, &percent, &discount];
        self.decide(id, SETTLE, parameters).await
    }

    async fn cancel(&self, _entry: usize, call: &Call) -> Attempt {
        let (id, _) = id_and_ride(self.names, call);
        self.decide(id, CANCEL, &[&id]).await
    }
}

/// With no pause, since a conflict is reported only once its winner has committed.
async fn retry(session: &Object, text: &str, parameters: Parameters<'_>) -> Result<Row, Error> {
    let (statement, started) = (session.prepare_cached(text).await?, Instant::now());
    loop {
        match session.query_one(&statement, parameters).await {
            Err(error) if is_conflict(&error) && started.elapsed() < ATTEMPT_TIMEOUT => {}
            ended => return ended,
        }
    }
}

fn is_conflict(error: &Error) -> bool {
    let conflicts = [SqlState::T_R_SERIALIZATION_FAILURE, SqlState::T_R_DEADLOCK_DETECTED];
    error.code().is_some_and(|code| conflicts.contains(code))
}

fn reply(row: &Row) -> Option<Reply> {
    let cents = |column| u32::try_from(row.try_get::<_, i32>(column).ok()?).ok();
    match row.try_get("outcome").ok()? {
        "committed" => Some(Reply::Settled(Settled {
            discount: cents("discount")?,
            fee: cents("fee")?,
            promo_left: row.try_get("promo_left").ok()?,
            tariff_version: None,
        })),
        "short" => Some(Reply::Short),
        "cancelled" => Some(Reply::Cancelled),
        _ => None,
    }
}
