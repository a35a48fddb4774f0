//! Whether a shard's tables are whole, and would outlast a failover.
//!
//! Any of them can be changed beneath a running worker, so each of its calls ends with [`SOUNDNESS`].

use tokio_postgres::Row;

use crate::Error;

/// Gives the row for [`check`].
///
/// - No standby has an unlogged table's rows, and a crash empties it. The names let an index find them.
/// - A restore adds the primary keys last.
/// - The keys say nothing if the tables were made first, or a load has failed. So each table has a row
///   that is never deleted, as `sql/shard.sql` says. [`LIFE`](crate::binding::LIFE) reads those of two.
pub(crate) const SOUNDNESS: &str = "select \
    (select min(relname::text) from pg_class \
        where relname = any('{code, entries, heartbeat, journals, meta_checkpoint, meta_end, meta_log, \
            records, retired, shard, succession, token_floor, topologies}'::name[]) \
        and relnamespace = 'leaseflow'::regnamespace and relpersistence <> 'p') as unlogged, \
    (select bool_and(to_regclass('leaseflow.' || name || '_pkey') is not null) \
        from unnest(array['meta_log', 'code', 'journals', 'entries', 'records', 'retired']) name) \
        as has_keys, \
    exists (select from leaseflow.token_floor, leaseflow.meta_checkpoint, leaseflow.heartbeat) \
    and exists (select from leaseflow.meta_end \
        where last = 0 or exists (select from leaseflow.meta_log where number = last)) \
    and exists (select from leaseflow.topologies where generation = -1) \
    and exists (select from leaseflow.code where key = 0) \
    and exists (select from leaseflow.journals where tenure = -1) \
    and exists (select from leaseflow.entries where tenure = -1) \
    and exists (select from leaseflow.records where key = '') \
    and exists (select from leaseflow.retired where tenure = -1) as is_loaded";

pub(crate) fn check(row: &Row) -> Result<(), Error> {
    if !row.try_get("has_keys")? {
        let reason = "its tables lack their primary keys; let its restore finish";
        return Err(Error::Unavailable(reason.to_owned()));
    }
    if !row.try_get("is_loaded")? {
        return Err(Error::not_loaded());
    }
    match row.try_get::<_, Option<&str>>("unlogged")? {
        Some(table) => Err(Error::Refused(format!(
            "a crash or a failover would empty its unlogged table; run `alter table leaseflow.{table} set logged`"
        ))),
        None => Ok(()),
    }
}
