//! Telling one [`Incarnation`] of a PostgreSQL store from the next.
//!
//! A database cannot know that it was restored: to itself, recovery to an earlier moment looks like
//! a failover, and an old copy of its folder like a restart. So a shard's *life* is one run of one
//! server over one copy of the tables, and the incarnation is a digest of all the shards' lives.
//! A connection is checked when it is made. Tables can be restored beneath it, so each call checks
//! again before it writes, in `sql/shard.sql`, and before its reply is believed.
//!
//! A shard that was not restored keeps its life, and so would go on serving the old incarnation.
//! There it is the next one's succession that ends the binding.

use leaseflow_protocol::store::Incarnation;
use tokio::sync::watch;
use tokio_postgres::Row;
use xxhash_rust::xxh3::xxh3_128;

use crate::Error;
use crate::database::Database;
use crate::identity::in_shard;
use crate::session::Session;

/// A dump has neither the ids of its database and tables, nor those of the transactions that wrote it.
pub(crate) const LIFE: &str = "select concat_ws(' ', extract(epoch from pg_postmaster_start_time()), \
    (select oid from pg_database where datname = current_database()), shard.tableoid, shard.xmin) \
    as name, incarnation, life, sealed_through, retired_through \
    from leaseflow.shard, leaseflow.succession";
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

/// A shard's life, and how far the last succession has got there.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Life {
    pub name: String,
    sealed_by: Option<String>,
    /// The name that it had when `sealed_through` last rose.
    pub sealed_as: Option<String>,
    pub sealed_through: i64,
    pub retired_through: i64,
}

impl Life {
    fn decode(row: &Row) -> Result<Self, Error> {
        Ok(Self {
            name: row.try_get("name")?,
            sealed_by: row.try_get("incarnation")?,
            sealed_as: row.try_get("life")?,
            sealed_through: row.try_get("sealed_through")?,
            retired_through: row.try_get("retired_through")?,
        })
    }

    fn is_sealed_by(&self, incarnation: Incarnation) -> bool {
        self.sealed_by.as_ref().is_some_and(|name| *name == incarnation.to_string())
    }
}

/// Ties one shard's connections to an incarnation.
#[derive(Clone)]
pub(crate) struct Binding {
    pub incarnation: Incarnation,
    /// As it was found.
    pub life: Life,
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
        let names: Vec<_> = lives.iter().map(|life| life.name.as_str()).collect();
        let incarnation = Incarnation(xxh3_128(names.join(",").as_bytes()));
        let is_superseded = watch::Sender::new(false);
        let bind = |life| Self { incarnation, life, is_superseded: is_superseded.clone() };
        Ok(lives.into_iter().map(bind).collect())
    }

    /// A new connection, which is bound.
    pub(crate) async fn connect(&self, database: &Database) -> Result<Session, Error> {
        let mut session = database.connect().await?;
        self.bind(&mut session).await?;
        Ok(session)
    }

    /// Fails unless `session` is to the shard's same life, and makes its later calls do so too.
    pub(crate) async fn bind(&self, session: &mut Session) -> Result<(), Error> {
        session.binding = Some(self.clone());
        let sql = "select set_config('leaseflow.incarnation', $1, false), \
            set_config('leaseflow.life', $2, false), \
            set_config('leaseflow.found_incarnation', $3, false), \
            set_config('leaseflow.copy', name, false) from leaseflow.this_copy";
        let found = self.life.sealed_by.as_deref().unwrap_or_default();
        session.call(sql, &[&self.incarnation.to_string(), &self.life.name, &found]).await.map(drop)
    }

    /// Takes what [`LIFE`] gave. Only this incarnation's own succession may have changed that.
    pub(crate) fn check(&self, row: &Row) -> Result<(), Error> {
        let life = Life::decode(row)?;
        if life.name != self.life.name || life != self.life && !life.is_sealed_by(self.incarnation)
        {
            self.is_superseded.send_replace(true);
        }
        self.check_is_current()
    }

    /// Fails once any shard has shown another incarnation.
    pub(crate) fn check_is_current(&self) -> Result<(), Error> {
        if *self.is_superseded.borrow() {
            let reason = "the store has failed over, restarted or been restored";
            return Err(Error::Unavailable(reason.to_owned()));
        }
        Ok(())
    }
}

/// The part of a life's name that stands for its server's run.
pub(crate) fn start_in(life: &str) -> Option<&str> {
    life.split_once(' ').map(|(started_at, _tables)| started_at)
}

/// The part of a life's name that stands for its copy of the tables.
pub(crate) fn tables_in(life: &str) -> Option<&str> {
    life.split_once(' ').map(|(_started_at, tables)| tables)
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
    Ok(life)
}
