//! Telling one [`Incarnation`] of a PostgreSQL store from the next.
//!
//! A database cannot know that it was restored: to itself, recovery to an earlier moment looks like
//! a failover, and an old copy of its folder like a restart. So a shard's *life* is one run of one
//! server over one copy of the tables, and the incarnation is a digest of all the shards' lives.
//! A connection is checked when it is made. Tables can be restored beneath it, so each call checks
//! again before it writes, in `sql/shard.sql`, and before its reply is believed.

use leaseflow_protocol::store::Incarnation;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_128;

use crate::Error;
use crate::database::Database;
use crate::identity::in_shard;
use crate::session::Session;

/// A dump has neither the ids of its database and tables, nor those of the transactions that wrote it.
pub(crate) const LIFE: &str = "select concat_ws(' ', extract(epoch from pg_postmaster_start_time()), \
    (select oid from pg_database where datname = current_database()), tableoid, xmin) \
    from leaseflow.shard";
/// A restore adds the primary keys last.
const IS_WHOLE: &str = "select bool_and(to_regclass('leaseflow.' || name || '_pkey') is not null) \
    from unnest(array['meta_log', 'code', 'journals', 'entries', 'records', 'retired']) name";

/// Ties one shard's connections to an incarnation.
#[derive(Clone)]
pub(crate) struct Binding {
    pub incarnation: Incarnation,
    life: String,
    /// All the shards share it.
    pub is_superseded: watch::Sender<bool>,
}

impl Binding {
    /// One for each shard, as they are now.
    pub(crate) async fn to_all(databases: &[Database]) -> Result<Vec<Self>, Error> {
        let mut lives = Vec::new();
        for (index, database) in (0..).zip(databases) {
            lives.push(life_of(database).await.map_err(in_shard(index))?);
        }
        let incarnation = Incarnation(xxh3_128(lives.join(",").as_bytes()));
        let is_superseded = watch::Sender::new(false);
        let bind = |life| Self { incarnation, life, is_superseded: is_superseded.clone() };
        Ok(lives.into_iter().map(bind).collect())
    }

    /// Fails unless `session` is to the shard's same life, and makes its later calls do so too.
    pub(crate) async fn bind(&self, session: &mut Session) -> Result<(), Error> {
        session.binding = Some(self.clone());
        let sql = "select set_config('leaseflow.incarnation', $1, false), \
            set_config('leaseflow.copy', name, false) from leaseflow.this_copy";
        session.call(sql, &[&self.incarnation.to_string()]).await.map(drop)
    }

    pub(crate) fn check(&self, life: &str) -> Result<(), Error> {
        if life != self.life {
            self.is_superseded.send_replace(true);
        }
        if *self.is_superseded.borrow() {
            let reason = "the store has failed over, restarted or been restored";
            return Err(Error::Unavailable(reason.to_owned()));
        }
        Ok(())
    }
}

async fn life_of(database: &Database) -> Result<String, Error> {
    let mut session = database.connect().await?;
    // First, so that the tables of this very life are known to be whole.
    let life = session.call_for_row(LIFE, &[]).await?.try_get(0)?;
    if !session.call_for_row(IS_WHOLE, &[]).await?.try_get(0)? {
        let reason = "its tables lack their primary keys; let its restore finish";
        return Err(Error::Unavailable(reason.to_owned()));
    }
    Ok(life)
}
