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
use crate::schema::soundness::{self, SOUNDNESS};

/// A pooler may add its client's address to a worker's name.
const IS_BEING_LOADED: &str = "select exists (select from pg_locks join pg_stat_activity using (pid) \
        where database = datid and datname = current_database() and mode = 'RowExclusiveLock' \
        and split_part(application_name, ' ', 1) <> 'leaseflow' \
        and relation in (select oid from pg_class \
            where relnamespace = 'leaseflow'::regnamespace and relkind = 'r'))";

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
    soundness::check(&session.call_for_row(SOUNDNESS, &[]).await?)?;
    if session.call_for_row(IS_BEING_LOADED, &[]).await?.try_get(0)? {
        let reason = "its tables are being loaded by another program; let its restore finish";
        return Err(Error::Unavailable(reason.to_owned()));
    }
    Ok(life)
}
