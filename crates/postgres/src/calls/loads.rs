//! Beginning and ending a shard's one load. These are no procedures, since a
//! [migration](crate::schema::migrations) may add none.

use leaseflow_protocol::store::Reply;
use leaseflow_protocol::{FencingToken, Value};

use crate::Error;
use crate::error::{bigint, unsigned};
use crate::session::Session;

const BEGIN: &str = "
    with begun as (update leaseflow.succession set load_stage = 1 where load_stage < 1)
    select leaseflow.check_copy()";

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
