//! Claims, their forecasts and their audits, as calls to `sql/claims.sql`.
//!
//! A claim's rows come back once the primary has committed it, a quorum write ahead of its
//! barrier. They are its forecast, and are wrong only if that primary is lost.
//!
//! A worker passes on what it hears of other holders as durable facts, and another's claim
//! may be as unreplicated as this one. So a forecast names only those that were written back.

use std::collections::HashSet;

use leaseflow_protocol::forecast::{ClaimNumber, Forecast, Premise, Serial};
use leaseflow_protocol::{Fact, Key, Record, Stamp, Tenure, Token, Version};
use postgres_types::{FromSql, ToSql};
use tokio_postgres::Row;

use crate::Error;
use crate::error::{bigint, unsigned};
use crate::records::{Stored, decode_key, in_order_of, newest_by_key, sorted};
use crate::session::Session;

pub(crate) struct Claim {
    pub tenure: Tenure,
    pub keys: Vec<Key>,
    pub known: Vec<Fact>,
    pub serial: Serial,
}

impl Claim {
    pub(crate) async fn run(
        self,
        session: &mut Session,
        foretell: impl FnOnce(Forecast),
    ) -> Result<Vec<Record>, Error> {
        let (taker, keys) = (i64::from(self.tenure.0), sorted(&self.keys));
        let (number, vouched) = (bigint(self.serial.number.0)?, bigint(self.serial.vouched.0)?);
        let known = newest_by_key(self.known)?;
        let read = |rows: Vec<Row>| {
            let row = rows.first().ok_or_else(|| Error::malformed("a reply"))?;
            let found: Vec<Stored> = row.try_get(0)?;
            let in_doubt = |stored: &&Stored| !stored.is_fact && stored.holder != Some(taker);
            let withheld: HashSet<_> =
                found.iter().filter(in_doubt).map(|stored| stored.key.clone()).collect();
            let records = in_order_of(&self.keys, found)?;
            let tell = |(key, record): (&Key, &Record)| {
                if withheld.contains(key.encoded()) { Record::default() } else { record.clone() }
            };
            let forecast: Forecast = self.keys.iter().zip(&records).map(tell).collect();
            if forecast.iter().any(|record| record.holder.is_some()) {
                foretell(forecast);
            }
            Ok(records)
        };
        let sql = "call leaseflow.claim($1, $2, $3, $4, $5, null)";
        session.call_and_peek(sql, &[&taker, &number, &vouched, &keys, &known], read).await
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
