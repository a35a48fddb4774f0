//! Keeping a drill's workers and the live shards apart.
//!
//! A copy has all its source's bytes, so only an operator can say that it is one. The mark is a comment
//! on the schema. Every connection looks for it before it does anything else.

use tokio_postgres::Client;

use crate::Error;

const FIND_MARK: &str = "select from pg_namespace \
    where nspname = 'leaseflow' and obj_description(oid, 'pg_namespace') = 'drill'";

/// Fails unless the database is marked just if this worker is a drill's.
pub(crate) async fn check(client: &Client, is_drill: bool) -> Result<(), Error> {
    let is_marked = !client.query_typed(FIND_MARK, &[]).await?.is_empty();
    let reason = match (is_drill, is_marked) {
        (true, false) => {
            "it is not marked as a drill's copy, so it may be live; check the URL, and as each copy \
             is made, run `comment on schema leaseflow is 'drill'` in it"
        }
        (false, true) => {
            "it is marked as a drill's copy; pass --drill, or if it is to be live from now on, run \
             `comment on schema leaseflow is null` in it"
        }
        _ => return Ok(()),
    };
    Err(Error::Refused(reason.to_owned()))
}
