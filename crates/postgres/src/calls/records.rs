//! Record requests, as calls to `sql/records.sql`.

use leaseflow_machines::PAGE_BYTES;
use leaseflow_protocol::admin::KeyPage;
use leaseflow_protocol::expiry::is_unexpired;
use leaseflow_protocol::id::{encode_date, split_date};
use leaseflow_protocol::limits::LONG_PAGE_KEYS_MAX;
use leaseflow_protocol::store::{Listing, RecordRequest, Reply, Traces};
use leaseflow_protocol::{Key, Tenure, Value};

use crate::Error;
use crate::calls::claims::Claims;
use crate::calls::expired;
use crate::calls::loads;
use crate::calls::rows::{Stored, decode_key, in_order_of, newest_by_key, sorted};
use crate::error::unsigned;
use crate::session::Session;

pub(crate) async fn call(session: &mut Session, request: RecordRequest) -> Result<Reply, Error> {
    match request {
        RecordRequest::Claim { tenure, keys, known, .. } => {
            let mut replies = Claims::new(tenure, keys, known).run(session).await?;
            replies.pop().ok_or_else(|| Error::malformed("a reply"))
        }
        RecordRequest::WriteBack(images) => {
            let images = images.iter().collect();
            session.call("call leaseflow.write_back($1)", &[&newest_by_key(images)?]).await?;
            Ok(Reply::Done)
        }
        RecordRequest::Retire(tenure) => {
            session.call("call leaseflow.retire($1)", &[&i64::from(tenure.0)]).await?;
            Ok(Reply::Done)
        }
        // A shard is never split, so it is out as a whole or not at all.
        RecordRequest::RetireSlots { .. } => Ok(Reply::Done),
        RecordRequest::RetireThrough(tenure) => {
            let sql = "call leaseflow.retire_through($1, null, null)";
            let row = session.call_for_row(sql, &[&i64::from(tenure.0)]).await?;
            Ok(Reply::Traces(Traces {
                last_tenure: Some(Tenure(unsigned(row.try_get(0)?)?)),
                ids_forgotten_before_ms: split_date(row.try_get(1)?)
                    .map_or(0, |(date_ms, _)| date_ms),
                ..Traces::default()
            }))
        }
        RecordRequest::AdvanceLoad(_) => Ok(Reply::Done),
        RecordRequest::BeginLoad => loads::begin(session).await,
        RecordRequest::Load(images) => loads::write(session, images.iter().collect()).await,
        RecordRequest::EndLoad { token, cursor } => loads::end(session, token, cursor).await,
        RecordRequest::Read(keys) => {
            let sql = "select array(select row(r.*)::leaseflow.records \
                       from leaseflow.standing_records r where key = any ($1))";
            let row = session.call_for_row(sql, &[&sorted(&keys)]).await?;
            in_order_of(&keys, row.try_get(0)?).map(Reply::Records)
        }
        RecordRequest::Scan { space, prefix, cursor } => {
            scan(session, &Key::new(space, &prefix), cursor).await
        }
        RecordRequest::List(listing) => list(session, &listing, false, 0).await,
        RecordRequest::ListReverse(listing) => list(session, &listing, true, 0).await,
        RecordRequest::ListUnexpired { listing, reverse, now_ms } => {
            list(session, &listing, reverse, now_ms).await
        }
        RecordRequest::ForgetExpired { before_ms, mut cursor } => {
            if cursor.is_some() || expired::are_likely(session, before_ms).await? {
                let (first, _) = rest_of(&Key::user(""), cursor);
                cursor = expired::remove(session, &first, before_ms).await?;
            }
            Ok(Reply::Page { images: Vec::new(), cursor })
        }
        RecordRequest::ForgetIds { before_ms, cursor } => {
            let (first, beyond) = rest_of(&Key::id(""), cursor);
            let sql = "call leaseflow.forget_ids($1, $2, $3, null)";
            let before = encode_date(before_ms);
            let row = session.call_for_row(sql, &[&first, &beyond, &before.as_slice()]).await?;
            let last: Option<&[u8]> = row.try_get(0)?;
            Ok(Reply::Page { images: Vec::new(), cursor: last.map(Value::from) })
        }
    }
}

/// The first key to look at, and the first not to. A cursor is the last key looked at.
fn rest_of(prefix: &Key, cursor: Option<Value>) -> (Vec<u8>, Vec<u8>) {
    let next = cursor.map(|last| [&last[..], &[0]].concat()).unwrap_or_default();
    // No name has the byte 255, which is not UTF-8.
    (next.max(prefix.encoded().to_vec()), [prefix.encoded(), &[u8::MAX]].concat())
}

async fn scan(session: &mut Session, prefix: &Key, cursor: Option<Value>) -> Result<Reply, Error> {
    let (first, beyond) = rest_of(prefix, cursor);
    let sql = "select page from leaseflow.scan($1, $2, $3) page";
    let rows = session.call(sql, &[&first, &beyond, &(PAGE_BYTES as i64)]).await?;
    let images = rows.iter().map(|row| row.try_get::<_, Stored>(0)?.into_image());
    let mut images = images.collect::<Result<Vec<_>, _>>()?;
    let cursor = images.last().map(|last| last.key.encoded().into());
    images.retain(|image| image.record.has_any_value());
    Ok(Reply::Page { images, cursor })
}

async fn list(
    session: &mut Session,
    listing: &Listing,
    reverse: bool,
    now_ms: u64,
) -> Result<Reply, Error> {
    let (first, last, sql) = if reverse {
        let sql = "select key, substr(value, 1, 18) from leaseflow.records \
                   where key between $1 and $2 order by key desc limit $3";
        (Key::user(&listing.prefix), listing.last(), sql)
    } else {
        let sql = "select key, substr(value, 1, 18) from leaseflow.records \
                   where key between $1 and $2 order by key limit $3";
        (listing.first(), Key::user(&Listing::end_of(&listing.prefix)), sql)
    };
    let limit = listing.limit.min(LONG_PAGE_KEYS_MAX);
    let rows =
        session.call(sql, &[&first.encoded(), &last.encoded(), &(i64::from(limit) + 1)]).await?;
    let mut page = KeyPage::default();
    for (index, row) in rows.iter().enumerate() {
        let name = decode_key(row.try_get(0)?)?.name().to_owned();
        if index == usize::from(limit) {
            page.next = Some(name);
        } else if row.try_get::<_, Option<&[u8]>>(1)?.is_some_and(|it| is_unexpired(it, now_ms)) {
            page.keys.push(name);
        }
    }
    Ok(Reply::Keys(page))
}
