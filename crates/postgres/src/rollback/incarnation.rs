//! Telling one [`Incarnation`] of a PostgreSQL store from the next.
//!
//! A database cannot know that it was restored: to itself, recovery to an earlier moment looks like
//! a failover, and an old copy of its folder like a restart. So a shard's *life* is one run of one
//! server over one copy of the tables, and the incarnation is a digest of all the shards' lives.

use leaseflow_protocol::store::Incarnation;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_128;

use crate::Error;
use crate::binding::{Binding, LIFE, Life};
use crate::database::Database;
use crate::error::in_shard;

/// A restore adds the primary keys last.
const IS_WHOLE: &str = "select bool_and(to_regclass('leaseflow.' || name || '_pkey') is not null) \
    from unnest(array['meta_log', 'code', 'journals', 'entries', 'records', 'retired']) name";

/// The keys say nothing if the tables were made first, or a load has failed. So each table has a
/// row that is never deleted, as `sql/shard.sql` says. [`LIFE`] has read those of two.
const IS_LOADED: &str = "select exists (select from leaseflow.token_floor, leaseflow.meta_checkpoint, leaseflow.heartbeat) \
    and exists (select from leaseflow.meta_end \
        where last = 0 or exists (select from leaseflow.meta_log where number = last)) \
    and exists (select from leaseflow.topologies where generation = -1) \
    and exists (select from leaseflow.code where key = 0) \
    and exists (select from leaseflow.journals where tenure = -1) \
    and exists (select from leaseflow.entries where tenure = -1) \
    and exists (select from leaseflow.records where key = '') \
    and exists (select from leaseflow.retired where tenure = -1)";

/// A pooler may add its client's address to a worker's name.
const IS_BEING_LOADED: &str = "select exists (select from pg_locks join pg_stat_activity using (pid) \
        where database = datid and datname = current_database() and mode = 'RowExclusiveLock' \
        and split_part(application_name, ' ', 1) <> 'leaseflow' \
        and relation in (select oid from pg_class \
            where relnamespace = 'leaseflow'::regnamespace and relkind = 'r'))";

/// No standby has such a table's rows, and a crash empties it.
const FIND_UNLOGGED: &str = "select relname::text from pg_class \
    where relnamespace = 'leaseflow'::regnamespace and relkind = 'r' and relpersistence <> 'p'";

/// A binding for each shard, as they are now.
pub(crate) async fn bindings(databases: &[Database]) -> Result<Vec<Binding>, Error> {
    let mut lives = Vec::new();
    for (index, database) in (0..).zip(databases) {
        lives.push(life_of(database).await.map_err(in_shard(index))?);
    }
    let names: Vec<_> = lives.iter().map(|life| life.name.as_str()).collect();
    let incarnation = Incarnation(xxh3_128(names.join(",").as_bytes()));
    let is_superseded = watch::Sender::new(false);
    let bind = |life| Binding { incarnation, life, is_superseded: is_superseded.clone() };
    Ok(lives.into_iter().map(bind).collect())
}

async fn life_of(database: &Database) -> Result<Life, Error> {
    let mut session = database.connect().await?;
    // First, so that the tables of this very life are known to be whole.
    let life = Life::decode(&session.call(LIFE, &[]).await?.pop().ok_or_else(Error::not_loaded)?)?;
    if !session.call_for_row(IS_WHOLE, &[]).await?.try_get(0)? {
        let reason = "its tables lack their primary keys; let its restore finish";
        return Err(Error::Unavailable(reason.to_owned()));
    }
    if !session.call_for_row(IS_LOADED, &[]).await?.try_get(0)? {
        return Err(Error::not_loaded());
    }
    if session.call_for_row(IS_BEING_LOADED, &[]).await?.try_get(0)? {
        let reason = "its tables are being loaded by another program; let its restore finish";
        return Err(Error::Unavailable(reason.to_owned()));
    }
    if let Some(row) = session.call(FIND_UNLOGGED, &[]).await?.pop() {
        let table: &str = row.try_get(0)?;
        return Err(Error::Refused(format!(
            "a crash or a failover would empty its unlogged table; run `alter table leaseflow.{table} set logged`"
        )));
    }
    Ok(life)
}
