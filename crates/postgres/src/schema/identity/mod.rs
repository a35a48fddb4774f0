//! Creating the tables, and making sure that a database is the shard it is taken for.
//!
//! Tables are created only for a cluster that has never had a worker, so a shard
//! that has lost its data is refused rather than started afresh.

#[cfg(test)]
mod tests;

use crate::Error;
use crate::database::Database;
use crate::error::{in_shard, unsigned};
use crate::schema::migrations::{FIRST_SCHEMA, VERSIONED_SCHEMA};
use crate::session::Session;

/// Never to change. See [`migrations`](crate::schema::migrations).
const SCHEMA: &str = concat!(
    include_str!("../../../sql/shard.sql"),
    include_str!("../../../sql/meta.sql"),
    include_str!("../../../sql/journals.sql"),
    include_str!("../../../sql/records.sql"),
    include_str!("../../../sql/claims.sql"),
);
const FIND_TABLES: &str =
    "select from pg_tables where schemaname = 'leaseflow' and tablename = 'shard'";

/// Which shard of which cluster a database is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Identity {
    pub cluster_id: u64,
    pub index: u16,
    pub count: u16,
}

impl Identity {
    /// Fails unless `session` is to this very shard.
    pub(crate) async fn confirm(self, session: &mut Session) -> Result<(), Error> {
        let Self { cluster_id, index, count } = read(session).await?.ok_or_else(no_tables)?;
        if cluster_id != self.cluster_id {
            return Err(Error::Refused(format!(
                "it belongs to another cluster, {cluster_id:016x}; check the URLs"
            )));
        }
        if (index, count) != (self.index, self.count) {
            return Err(Error::Refused(format!(
                "it is shard {index} of {count}; give every shard's URL, in their first order"
            )));
        }
        Ok(())
    }

    /// Workers may race to do this. The identity that counts is the one read back.
    async fn create(self, session: &mut Session) -> Result<Self, Error> {
        let (cluster_id, Self { index, count, .. }) = (self.cluster_id.cast_signed(), self);
        let script = format!(
            "select pg_advisory_xact_lock(hashtext('leaseflow'));
            do $once$ begin if not exists ({FIND_TABLES}) then
                execute $schema$ {SCHEMA} $schema$;
                insert into leaseflow.shard values ({FIRST_SCHEMA}, {cluster_id}, {index}, {count});
            end if; end $once$"
        );
        session.run_script(&script).await?;
        read(session).await?.ok_or_else(no_tables)
    }
}

/// Returns the id of the cluster in `databases`, which is created if they are all
/// new and no id is `expected`.
pub(crate) async fn establish(databases: &[Database], expected: Option<u64>) -> Result<u64, Error> {
    let count = u16::try_from(databases.len()).ok().filter(|count| *count > 0);
    let count = count.ok_or_else(|| Error::Refused("give one URL for each shard".to_owned()))?;
    let mut sessions = Vec::new();
    let mut is_new = expected.is_none();
    // The first shard is created first and read last, so a rival's work is never taken for a loss.
    for (index, database) in (0..count).zip(databases).rev() {
        let mut session = database.connect().await.map_err(in_shard(index))?;
        is_new &= read(&mut session).await.map_err(in_shard(index))?.is_none();
        sessions.insert(0, session);
    }

    let proposed = Identity { cluster_id: rand::random(), index: 0, count };
    let first = read_or_create(&mut sessions[0], is_new.then_some(proposed));
    let cluster_id = expected.unwrap_or(first.await.map_err(in_shard(0))?.cluster_id);
    let is_unused = is_unused(&mut sessions[0]).await.map_err(in_shard(0))?;
    for (index, session) in (0..).zip(&mut sessions) {
        let identity = Identity { cluster_id, index, count };
        read_or_create(session, is_unused.then_some(identity)).await.map_err(in_shard(index))?;
        identity.confirm(session).await.map_err(in_shard(index))?;
    }
    Ok(cluster_id)
}

/// Whether no worker has ever called the membership service in this, the first shard.
pub(crate) async fn is_unused(session: &mut Session) -> Result<bool, Error> {
    let end = session.call("select last = 0 from leaseflow.meta_end", &[]).await?.pop();
    Ok(end.ok_or_else(Error::not_loaded)?.try_get(0)?)
}

async fn read_or_create(session: &mut Session, new: Option<Identity>) -> Result<Identity, Error> {
    match read(session).await? {
        Some(identity) => Ok(identity),
        None => new.ok_or_else(no_tables)?.create(session).await,
    }
}

async fn read(session: &mut Session) -> Result<Option<Identity>, Error> {
    if session.call(FIND_TABLES, &[]).await?.is_empty() {
        return Ok(None);
    }
    let sql = "select schema_version, cluster_id, shard_index, shard_count from leaseflow.shard";
    let row = session.call(sql, &[]).await?.pop().ok_or_else(Error::not_loaded)?;
    let version: i32 = row.try_get(0)?;
    let advice = match version {
        ..FIRST_SCHEMA => Some("take a backup with the release that made them, and restore that"),
        FIRST_SCHEMA | VERSIONED_SCHEMA => None,
        _ => Some("run the release that they were upgraded to"),
    };
    if let Some(advice) = advice {
        return Err(Error::Refused(format!(
            "its tables are of version {version}, which this program cannot use; {advice}"
        )));
    }
    let small = |column| unsigned(row.try_get::<_, i32>(column)?.into());
    let cluster_id = row.try_get::<_, i64>(1)?.cast_unsigned();
    Ok(Some(Identity { cluster_id, index: small(2)?, count: small(3)? }))
}

fn no_tables() -> Error {
    let reason = "it has no Leaseflow tables, though the cluster is not new; check the URLs, \
                  or restore its data";
    Error::Refused(reason.to_owned())
}
