//! Giving an id its outcome on one connection. A ride is one prepared statement, and its
//! own transaction.

use std::time::{Duration, Instant};

use deadpool_postgres::Object;
use tokio::time::timeout;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Error, Row};
use uuid::Uuid;

use crate::job::{DISCOUNT_CENTS, Names, Reply, Ride, Settled, fee_percent};
use crate::load::Attempt;

/// For getting a connection, and then again for retrying on it.
pub(super) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// Only a server that hangs takes this long.
pub(super) const STATEMENTS_TIMEOUT: Duration = Duration::from_secs(30);

const SETTLE: &str = "select * from settle($1, $2, $3, $4, $5, $6, $7, $8)";
const CANCEL: &str = "insert into rides values ($1, 'cancelled') \
                      returning outcome, discount, fee, promo_left";
const OUTCOME: &str = "select outcome, discount, fee, promo_left from rides where id = $1";

type Parameters<'a> = &'a [&'a (dyn ToSql + Sync)];

pub(super) enum Order {
    Settle { id: Uuid, riders: Vec<i64>, driver: i64, city: i64, promo: Option<i64>, fare: i32 },
    Cancel { id: Uuid },
}

impl Order {
    pub(super) fn settle(id: Uuid, ride: &Ride, names: Names) -> Self {
        let name = |index: &u32| names.number(*index).cast_signed();
        Self::Settle {
            id,
            riders: ride.riders.iter().map(name).collect(),
            driver: name(&ride.driver),
            city: name(&ride.city),
            promo: ride.promo.as_ref().map(name),
            fare: ride.fare.cast_signed(),
        }
    }

    pub(super) async fn run(&self, session: &Object) -> Attempt {
        match self {
            Self::Settle { id, riders, driver, city, promo, fare } => {
                let [percent, discount] = [fee_percent(None), DISCOUNT_CENTS].map(u32::cast_signed);
                let parameters: Parameters<'_> =
                    &[id, riders, driver, city, promo, fare, &percent, &discount];
                decide(session, *id, SETTLE, parameters).await
            }
            Self::Cancel { id } => decide(session, *id, CANCEL, &[id]).await,
        }
    }
}

/// Runs a statement that gives `id` an outcome, or else finds the one that it has.
async fn decide(session: &Object, id: Uuid, text: &str, parameters: Parameters<'_>) -> Attempt {
    let deciding = async {
        match retry(session, text, parameters).await {
            Err(error) if error.code() == Some(&SqlState::UNIQUE_VIOLATION) => {
                Ok((retry(session, OUTCOME, &[&id]).await?, true))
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
