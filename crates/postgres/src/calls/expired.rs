//! Removing idle keys whose deadlines are behind the expiry horizon.
//!
//! An index on deadlines would slow every write-back, so this goes over all the users' keys, a page
//! at a time. It begins only if a sample of the table has such a key, so it costs next to nothing
//! where few keys expire.

use leaseflow_protocol::Value;
use leaseflow_protocol::expiry::with_deadline;

use crate::Error;
use crate::session::Session;

/// It reads about 4 MiB, or the whole of a smaller table.
const SAMPLE: &str = r"select exists (
    select from leaseflow.records
    tablesample system (least(100, 4e8 / greatest(1, pg_relation_size('leaseflow.records'))))
    where key >= 'u' and key < 'v' and substr(value, 1, 9) > '\x01' and substr(value, 1, 9) < $1
)";

const REMOVE: &str = r"with last as (
    select key from (
        select key from leaseflow.records where key >= $1 and key < 'v' order by key limit 2048
    ) page order by key desc limit 1
), idle as (
    select key, token from leaseflow.records
    where key between $1 and (select key from last)
        and substr(value, 1, 9) > '\x01' and substr(value, 1, 9) < $2
        and not exists (
            select from unnest(sharers || holder) named (tenure)
            where named.tenure > (select retired_through from leaseflow.succession)
                and not exists (select from leaseflow.retired where tenure = named.tenure)
        )
    order by key for update
)
select (select key from last), leaseflow.check_copy()::text,
    (select leaseflow.remove(array_agg(key), max(token))::text from idle)";

/// An expired value sorts before this.
fn bound(before_ms: u64) -> Value {
    with_deadline(Value::default(), Some(before_ms))
}

pub(super) async fn are_likely(session: &mut Session, before_ms: u64) -> Result<bool, Error> {
    Ok(session.call_for_row(SAMPLE, &[&&bound(before_ms)[..]]).await?.try_get(0)?)
}

/// Looks at the page that starts at `first`, and gives its last key.
pub(super) async fn remove(
    session: &mut Session,
    first: &[u8],
    before_ms: u64,
) -> Result<Option<Value>, Error> {
    let row = session.call_for_row(REMOVE, &[&first, &&bound(before_ms)[..]]).await?;
    Ok(row.try_get::<_, Option<&[u8]>>(0)?.map(Value::from))
}
