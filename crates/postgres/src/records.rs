//! Record requests, as calls to `sql/records.sql`.
//!
//! Keys are sent in order and once each, which is what keeps batches from deadlocking.

use std::cmp::Reverse;
use std::collections::HashMap;

use leaseflow_machines::PAGE_BYTES;
use leaseflow_protocol::admin::KeyPage;
use leaseflow_protocol::id::encode_date;
use leaseflow_protocol::limits::LISTING_KEYS_MAX;
use leaseflow_protocol::store::{Listing, RecordRequest, Reply};
use leaseflow_protocol::{
    AfterImage, BeforeImage, Extras, FencingToken, Key, Record, SnapshotEpoch, Space, Tenure,
    Value, Version,
};
use postgres_types::{FromSql, ToSql};

use crate::Error;
use crate::claims::Claims;
use crate::error::{bigint, unsigned};
use crate::session::Session;

/// A row of `leaseflow.records`.
#[derive(Debug, FromSql, ToSql)]
#[postgres(name = "records")]
pub(crate) struct Stored {
    token: i64,
    version: i64,
    holder: Option<i64>,
    key: Vec<u8>,
    value: Option<Vec<u8>>,
    /// Never empty.
    sharers: Option<Vec<i64>>,
    past_cut: Option<i64>,
    past_value: Option<Vec<u8>>,
}

impl Stored {
    fn new(AfterImage { key, record }: &AfterImage) -> Result<Self, Error> {
        let sharers = record.sharers().iter().map(|sharer| sharer.0.into());
        Ok(Self {
            token: bigint(record.token.0)?,
            version: bigint(record.version.0)?,
            holder: record.holder.map(|holder| holder.0.into()),
            key: key.encoded().to_vec(),
            value: record.value.as_deref().map(Vec::from),
            sharers: (!record.sharers().is_empty()).then(|| sharers.collect()),
            past_cut: record
                .before_image()
                .map(|before_image| bigint(before_image.snapshot.0))
                .transpose()?,
            past_value: record
                .before_image()
                .and_then(|before_image| before_image.value.as_deref())
                .map(Vec::from),
        })
    }

    fn into_image(self) -> Result<AfterImage, Error> {
        let tenure = |id| unsigned(id).map(Tenure);
        let mut record = Record {
            value: self.value.map(Value::from),
            holder: self.holder.map(tenure).transpose()?,
            token: FencingToken(unsigned(self.token)?),
            version: Version(unsigned(self.version)?),
            extras: Extras::default(),
        };
        if let Some(sharers) = self.sharers {
            record.set_sharers(sharers.into_iter().map(tenure).collect::<Result<_, _>>()?);
        }
        if let Some(snapshot) = self.past_cut {
            let value = self.past_value.map(Value::from);
            record.set_before_image(Some(BeforeImage {
                snapshot: SnapshotEpoch(unsigned(snapshot)?),
                value,
            }));
        }
        Ok(AfterImage { key: decode_key(self.key)?, record })
    }
}

pub(crate) async fn call(session: &mut Session, request: RecordRequest) -> Result<Reply, Error> {
    match request {
        RecordRequest::Claim { tenure, keys, known, .. } => {
            let mut replies = Claims::new(tenure, keys, known).run(session).await?;
            replies.pop().ok_or_else(|| Error::malformed("a reply"))
        }
        RecordRequest::WriteBack(images) => {
            session.call("call leaseflow.write_back($1)", &[&newest_by_key(images)?]).await?;
            Ok(Reply::Done)
        }
        RecordRequest::Retire(tenure) => {
            session.call("call leaseflow.retire($1)", &[&i64::from(tenure.0)]).await?;
            Ok(Reply::Done)
        }
        RecordRequest::Read(keys) => {
            let sql = "select array(select row(r.*)::leaseflow.records \
                       from leaseflow.standing_records r where key = any ($1))";
            let row = session.call_for_row(sql, &[&sorted(&keys)]).await?;
            in_order_of(&keys, row.try_get(0)?).map(Reply::Records)
        }
        RecordRequest::Scan { space, cursor } => scan(session, space, cursor).await,
        RecordRequest::List(listing) => list(session, &listing).await.map(Reply::Keys),
        RecordRequest::ForgetIds { before_ms, cursor } => {
            let (first, beyond) = rest_of(Space::Id, cursor);
            let sql = "call leaseflow.forget_ids($1, $2, $3, null)";
            let before = encode_date(before_ms);
            let row = session.call_for_row(sql, &[&first, &beyond, &before.as_slice()]).await?;
            let last: Option<&[u8]> = row.try_get(0)?;
            Ok(Reply::Page { images: Vec::new(), cursor: last.map(Value::from) })
        }
    }
}

/// The first key to look at, and the first not to. A cursor is the last key looked at.
fn rest_of(space: Space, cursor: Option<Value>) -> (Vec<u8>, Vec<u8>) {
    let next = cursor.map(|last| [&last[..], &[0]].concat()).unwrap_or_default();
    (next.max(vec![space as u8]), vec![space as u8 + 1])
}

async fn scan(session: &mut Session, space: Space, cursor: Option<Value>) -> Result<Reply, Error> {
    let (first, beyond) = rest_of(space, cursor);
    let sql = "select page from leaseflow.scan($1, $2, $3) page";
    let rows = session.call(sql, &[&first, &beyond, &(PAGE_BYTES as i64)]).await?;
    let images = rows.iter().map(|row| row.try_get::<_, Stored>(0)?.into_image());
    let mut images = images.collect::<Result<Vec<_>, _>>()?;
    let cursor = images.last().map(|last| last.key.encoded().into());
    images.retain(|image| image.record.has_any_value());
    Ok(Reply::Page { images, cursor })
}

async fn list(session: &mut Session, listing: &Listing) -> Result<KeyPage, Error> {
    // No UTF-8 has this byte, so it comes after every name with the prefix.
    let beyond = [Key::user(&listing.prefix).encoded(), &[0xff]].concat();
    let (first, limit) = (listing.first(), listing.limit.min(LISTING_KEYS_MAX));
    let sql = "select key, value is not null from leaseflow.records \
               where key >= $1 and key < $2 order by key limit $3";
    let rows = session.call(sql, &[&first.encoded(), &beyond, &(i64::from(limit) + 1)]).await?;
    let mut page = KeyPage::default();
    for (index, row) in rows.iter().enumerate() {
        let name = decode_key(row.try_get(0)?)?.name().to_owned();
        if index == usize::from(limit) {
            page.next = Some(name);
        } else if row.try_get(1)? {
            page.keys.push(name);
        }
    }
    Ok(page)
}

fn decode_key(stored: Vec<u8>) -> Result<Key, Error> {
    Key::decode(stored.into()).ok_or_else(|| Error::malformed("a stored key"))
}

pub(crate) fn sorted(keys: &[Key]) -> Vec<&[u8]> {
    let mut keys: Vec<_> = keys.iter().map(Key::encoded).collect();
    keys.sort_unstable();
    keys.dedup();
    keys
}

pub(crate) fn newest_by_key(mut images: Vec<AfterImage>) -> Result<Vec<Stored>, Error> {
    let newest_first = |image: &AfterImage| Reverse(image.record.stamp());
    images.sort_unstable_by(|one, other| {
        (&one.key, newest_first(one)).cmp(&(&other.key, newest_first(other)))
    });
    images.dedup_by(|older, newer| older.key == newer.key);
    images.iter().map(Stored::new).collect()
}

pub(crate) fn in_order_of(keys: &[Key], found: Vec<Stored>) -> Result<Vec<Record>, Error> {
    let pair = |stored: Stored| stored.into_image().map(|image| (image.key, image.record));
    let found = found.into_iter().map(pair).collect::<Result<HashMap<_, _>, _>>()?;
    Ok(keys.iter().map(|key| found.get(key).cloned().unwrap_or_default()).collect())
}
