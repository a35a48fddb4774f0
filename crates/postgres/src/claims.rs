//! Claims, their forecasts and their audits, as calls to `sql/claims.sql`.
//!
//! A claim's rows come back once the primary has committed it, a quorum write ahead of its
//! barrier. They are its forecast, and are wrong only if that primary is lost.
//!
//! A worker passes on what it hears of other holders as durable facts, and another's claim
//! may be as unreplicated as this one. So a forecast names no holder but the taker.

use std::mem;

use leaseflow_protocol::forecast::{ClaimNumber, Forecast, Premise, Serial};
use leaseflow_protocol::store::Reply;
use leaseflow_protocol::{Fact, Key, Record, Stamp, Tenure, Token, Version};
use postgres_types::{FromSql, ToSql};
use tokio::sync::oneshot;
use tokio_postgres::Row;

use crate::Error;
use crate::error::{bigint, unsigned};
use crate::records::{decode_key, in_order_of, newest_by_key, sorted};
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

        let read = |rows: Vec<Row>| {
            let row = rows.first().ok_or_else(|| Error::malformed("a reply"))?;
            let mut records = in_order_of(&self.keys, row.try_get(0)?)?.into_iter();
            let reply = |part: Part| {
                let records: Vec<_> = records.by_ref().take(part.key_count).collect();
                if let Some((to, forecast)) = part.forecast.zip(taken_by(self.tenure, &records)) {
                    // The caller may have lost interest.
                    _ = to.send(forecast);
                }
                Reply::Records(records)
            };
            Ok(self.parts.into_iter().map(reply).collect())
        };
        let sql = "call leaseflow.claim($1, $2, $3, $4, $5, null)";
        let keys = sorted(&self.keys);
        session.call_and_peek(sql, &[&taker, &numbers, &vouched, &keys, &known], read).await
    }
}

fn taken_by(taker: Tenure, records: &[Record]) -> Option<Forecast> {
    let is_taken = |record: &&Record| record.holder == Some(taker);
    let told = |record| Some(record).filter(is_taken).cloned().unwrap_or_default();
    records.iter().find(is_taken).map(|_| records.iter().map(told).collect())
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
