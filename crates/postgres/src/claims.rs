//! Claims, their forecasts and their audits, as calls to `sql/claims.sql`.
//!
//! A claim's rows come back once the primary has committed it, a quorum write ahead of its
//! barrier. They are its forecast, and are wrong only if that primary is lost.
//!
//! A worker passes on what it hears of other holders as durable facts, and another's claim
//! may be as unreplicated as this one. So a forecast names only those that were written back.

use std::collections::HashSet;
use std::mem;

use leaseflow_protocol::forecast::{ClaimNumber, Forecast, Premise, Serial};
use leaseflow_protocol::store::Reply;
use leaseflow_protocol::{Fact, Key, Record, Stamp, Tenure, Token, Version};
use postgres_types::{FromSql, ToSql};
use tokio::sync::oneshot;
use tokio_postgres::Row;

use crate::Error;
use crate::error::{bigint, unsigned};
use crate::records::{Stored, decode_key, in_order_of, newest_by_key, sorted};
use crate::session::Session;

/// A call takes no more claims once it has this many keys.
const CALL_KEYS_MAX: usize = 512;

/// One tenure's claims, which are made as one.
pub(crate) struct Claims {
    tenure: Tenure,
    keys: Vec<Key>,
    known: Vec<Fact>,
    /// In the order of `keys`.
    parts: Vec<Part>,
}

struct Part {
    serial: Serial,
    key_count: usize,
    forecast: Option<oneshot::Sender<Forecast>>,
}

impl Claims {
    pub(crate) fn new(tenure: Tenure, keys: Vec<Key>, known: Vec<Fact>, serial: Serial) -> Self {
        let parts = vec![Part { serial, key_count: keys.len(), forecast: None }];
        Self { tenure, keys, known, parts }
    }

    /// Asks for a forecast of the last claim.
    pub(crate) fn forecast(&mut self) -> Option<oneshot::Receiver<Forecast>> {
        let (sender, receiver) = oneshot::channel();
        self.parts.last_mut()?.forecast = Some(sender);
        Some(receiver)
    }

    pub(crate) fn has_room_for(&self, more: &Self) -> bool {
        self.tenure == more.tenure && self.keys.len() < CALL_KEYS_MAX
    }

    pub(crate) fn extend(&mut self, more: Self) {
        self.keys.extend(more.keys);
        self.known.extend(more.known);
        self.parts.extend(more.parts);
    }

    /// Gives a reply to each claim, in order.
    pub(crate) async fn run(mut self, session: &mut Session) -> Result<Vec<Reply>, Error> {
        let serials = || self.parts.iter().map(|part| part.serial);
        let numbers = serials().map(|serial| bigint(serial.number.0));
        let mut numbers = numbers.collect::<Result<Vec<_>, _>>()?;
        numbers.sort_unstable();
        let vouched = bigint(serials().map(|serial| serial.vouched.0).max().unwrap_or(0))?;
        let (taker, known) = (i64::from(self.tenure.0), newest_by_key(mem::take(&mut self.known))?);

        let keys = sorted(&self.keys);
        let read = |rows: Vec<Row>| {
            let row = rows.first().ok_or_else(|| Error::malformed("a reply"))?;
            let found: Vec<Stored> = row.try_get(0)?;
            let is_in_doubt = |stored: &&Stored| !stored.is_fact && stored.holder != Some(taker);
            let in_doubt = found.iter().filter(is_in_doubt).map(|stored| stored.key.clone());
            let in_doubt = in_doubt.collect();
            let mut told = self.keys.iter().zip(in_order_of(&self.keys, found)?);
            let answer = |part: Part| part.answer(&mut told, &in_doubt);
            Ok(self.parts.into_iter().map(answer).collect())
        };
        let sql = "call leaseflow.claim($1, $2, $3, $4, $5, null)";
        session.call_and_peek(sql, &[&taker, &numbers, &vouched, &keys, &known], read).await
    }
}

impl Part {
    /// Takes its own share of `told`, sends the forecast, and gives what the reply will be.
    fn answer<'a>(
        self,
        told: impl Iterator<Item = (&'a Key, Record)>,
        in_doubt: &HashSet<Vec<u8>>,
    ) -> Reply {
        let foresee = |(key, record): (&Key, Record)| {
            let is_told = !in_doubt.contains(key.encoded());
            (if is_told { record.clone() } else { Record::default() }, record)
        };
        let (forecast, records): (Forecast, _) = told.take(self.key_count).map(foresee).unzip();
        let says_anything = forecast.iter().any(|record| record.holder.is_some());
        if let Some(listener) = self.forecast.filter(|_| says_anything) {
            // It may have lost interest.
            _ = listener.send(forecast);
        }
        Reply::Records(records)
    }
}

/// Two calls, so that a tenure's claims are all replicated before any is seen to be retired.
/// Every forecast then starts from a durable state of its key, and a stamp still names one state.
pub(crate) async fn retire(session: &mut Session, tenure: Tenure) -> Result<(), Error> {
    close(session, tenure).await?;
    session.call("call leaseflow.retire($1)", &[&i64::from(tenure.0)]).await.map(drop)
}

pub(crate) async fn close(session: &mut Session, tenure: Tenure) -> Result<(), Error> {
    session.call("call leaseflow.close($1)", &[&i64::from(tenure.0)]).await.map(drop)
}

/// Those of `premises` that are not met.
pub(crate) async fn audit(
    session: &mut Session,
    tenure: Tenure,
    premises: &[Premise],
) -> Result<Vec<Premise>, Error> {
    let premises = premises.iter().map(StoredPremise::new).collect::<Result<Vec<_>, _>>()?;
    let sql = "select premise from leaseflow.unmet($1, $2) premise";
    let rows = session.call(sql, &[&i64::from(tenure.0), &premises]).await?;
    rows.iter().map(|row| row.try_get::<_, StoredPremise>(0)?.into_premise()).collect()
}

#[derive(Debug, FromSql, ToSql)]
#[postgres(name = "premise")]
struct StoredPremise {
    claim: i64,
    key: Vec<u8>,
    token: i64,
    version: i64,
}

impl StoredPremise {
    fn new(Premise { claim, key, stamp: Stamp(token, version) }: &Premise) -> Result<Self, Error> {
        Ok(Self {
            claim: bigint(claim.0)?,
            key: key.encoded().to_vec(),
            token: bigint(token.0)?,
            version: bigint(version.0)?,
        })
    }

    fn into_premise(self) -> Result<Premise, Error> {
        Ok(Premise {
            claim: ClaimNumber(unsigned(self.claim)?),
            key: decode_key(self.key)?,
            stamp: Stamp(Token(unsigned(self.token)?), Version(unsigned(self.version)?)),
        })
    }
}
