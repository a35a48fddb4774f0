//! Beginning, writing and ending a shard's one load. These are no procedures, since a
//! [migration](crate::schema::migrations) may add none.

use leaseflow_protocol::store::Reply;
use leaseflow_protocol::{AfterImage, FencingToken, Value};

use crate::Error;
use crate::calls::rows::newest_by_key;
use crate::error::{bigint, unsigned};
use crate::session::Session;

const BEGIN: &str = "
    with begun as (update leaseflow.succession set load_stage = 1 where load_stage < 1)
    select leaseflow.check_copy()";

/// It locks the floor, which [`END`] raises to the load's token. So either that waits for this to
/// commit, or this sees the new floor.
const WRITE: &str = "
    with standing as (
            select load_stage,
                (current_setting('leaseflow.incarnation', true) <> incarnation) is not true as is_own
            from leaseflow.succession
        ),
        written as (
            insert into leaseflow.records as stored select * from unnest($1::leaseflow.records[])
            where (select is_own and load_stage = 1 from standing)
                and token > (select token from leaseflow.token_floor for share)
            on conflict (key) do update
            set token = excluded.token, version = excluded.version, holder = excluded.holder,
                value = excluded.value, sharers = excluded.sharers,
                past_cut = excluded.past_cut, past_value = excluded.past_value
            where (stored.token, stored.version) < (excluded.token, excluded.version)
        )
    select is_own, leaseflow.check_copy() from standing";

const FIRST_TOKEN: &str = "
    select 1 + greatest(token, (select max(token) from leaseflow.records where value is null)),
        (select load_stage = 2 from leaseflow.succession)
    from leaseflow.token_floor";

/// An earlier incarnation's worker must not end a load that has begun again.
const END: &str = "
    with ended as (
            update leaseflow.succession set load_stage = 2
            where load_stage < 2
                and (current_setting('leaseflow.incarnation', true) <> incarnation) is not true
            returning 1
        ),
        raised as (
            update leaseflow.token_floor set token = $1
            where token < $1
                and (exists (select from ended) or (select load_stage = 2 from leaseflow.succession))
        )
    select leaseflow.check_copy()";

const HAS_ENDED: &str = "select load_stage = 2 from leaseflow.succession";

/// Removes the vacant records of one page, and gives its last key.
const SWEEP: &str = "
    with page as (select key from leaseflow.records where key > $2 order by key limit 16384),
        last as (select key from page order by key desc limit 1),
        removed as (
            delete from leaseflow.records where key in (
                select key from leaseflow.records
                where key > $2 and key <= (select key from last) and token <= $1
                    and num_nonnulls(value, holder, sharers, past_cut) = 0
                order by key for update
            )
        )
    select (select key from last), leaseflow.check_copy()";

pub(super) async fn begin(session: &mut Session) -> Result<Reply, Error> {
    session.call(BEGIN, &[]).await?;
    let row = session.call_for_row(FIRST_TOKEN, &[]).await?;
    let (token, has_ended) = (FencingToken(unsigned(row.try_get(0)?)?), row.try_get(1)?);
    Ok(if has_ended { Reply::Done } else { Reply::Token(token) })
}

pub(super) async fn write(session: &mut Session, images: Vec<AfterImage>) -> Result<Reply, Error> {
    let row = session.call_for_row(WRITE, &[&newest_by_key(images)?]).await?;
    match row.try_get(0)? {
        true => Ok(Reply::Done),
        false => Err(Error::Unavailable("the store is another incarnation".to_owned())),
    }
}

pub(super) async fn end(
    session: &mut Session,
    token: FencingToken,
    cursor: Option<Value>,
) -> Result<Reply, Error> {
    let (token, after) = (bigint(token.0)?, cursor.unwrap_or_default());
    session.call(END, &[&token]).await?;
    if !session.call_for_row(HAS_ENDED, &[]).await?.try_get::<_, bool>(0)? {
        return Err(Error::Unavailable("the store is another incarnation".to_owned()));
    }
    let row = session.call_for_row(SWEEP, &[&token, &&after[..]]).await?;
    let last: Option<&[u8]> = row.try_get(0)?;
    Ok(Reply::Page { images: Vec::new(), cursor: last.map(Value::from) })
}
