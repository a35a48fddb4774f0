//! Creating the tables, and making sure that a database is the shard it is taken for.
//!
//! An emptied database looks just like a new one. So only an operator's order creates tables, and
//! only for a cluster that has never had a worker.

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
        self.check(read(session).await?.ok_or_else(no_tables)?)
    }

    fn check(self, Self { cluster_id, index, count }: Self) -> Result<(), Error> {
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

    /// Leaves tables that exist as they are, since commands may race. The identity that counts is the one read back.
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

/// Returns the id of the cluster in `databases`. It writes nothing.
pub(crate) async fn identify(databases: &[Database], expected: Option<u64>) -> Result<u64, Error> {
    let (count, mut known) = (shard_count(databases)?, expected);
    for (index, database) in (0..).zip(databases) {
        let confirming = async {
            let found = read(&mut database.connect().await?).await?.ok_or_else(no_tables)?;
            let cluster_id = *known.get_or_insert(found.cluster_id);
            Identity { cluster_id, index, count }.check(found)
        };
        confirming.await.map_err(in_shard(index))?;
    }
    known.ok_or_else(no_tables)
}

/// Makes a cluster of empty databases, or finishes one that no worker has used. Returns its id.
pub(crate) async fn create(databases: &[Database]) -> Result<u64, Error> {
    let count = shard_count(databases)?;
    let (mut sessions, mut found) = (Vec::new(), Vec::new());
    // The first shard is created first and read last, so a rival's work is never taken for a loss.
    for (index, database) in (0..count).zip(databases).rev() {
        let mut session = database.connect().await.map_err(in_shard(index))?;
        found.insert(0, read(&mut session).await.map_err(in_shard(index))?);
        sessions.insert(0, session);
    }
    let cluster_id = match (found[0], found.iter().flatten().next()) {
        (Some(first), _) => first.cluster_id,
        (None, Some(later)) => return Err(already_exists(later.cluster_id, &found)),
        (None, None) => {
            let proposed = Identity { cluster_id: rand::random(), index: 0, count };
            proposed.create(&mut sessions[0]).await.map_err(in_shard(0))?.cluster_id
        }
    };
    let identity = |index| Identity { cluster_id, index, count };
    for (index, found) in (0..).zip(&found) {
        found.map_or(Ok(()), |found| identity(index).check(found)).map_err(in_shard(index))?;
    }
    if !is_unused(&mut sessions[0]).await.map_err(in_shard(0))? {
        return Err(already_exists(cluster_id, &found));
    }
    for (index, session) in (0..).zip(&mut sessions) {
        let created = identity(index).create(session).await;
        created.and_then(|created| identity(index).check(created)).map_err(in_shard(index))?;
    }
    Ok(cluster_id)
}

fn shard_count(databases: &[Database]) -> Result<u16, Error> {
    let count = u16::try_from(databases.len()).ok().filter(|count| *count > 0);
    count.ok_or_else(|| Error::Refused("give one URL for each shard".to_owned()))
}

/// Whether no worker has ever called the membership service in this, the first shard.
pub(crate) async fn is_unused(session: &mut Session) -> Result<bool, Error> {
    let end = session.call("select last = 0 from leaseflow.meta_end", &[]).await?.pop();
    Ok(end.ok_or_else(Error::not_loaded)?.try_get(0)?)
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
    let reason = "it has no Leaseflow tables; check the URLs, or restore its data. Only for a new \
                  cluster, run the same command once with --create";
    Error::Refused(reason.to_owned())
}

fn already_exists(cluster_id: u64, found: &[Option<Identity>]) -> Error {
    let advice = match found.iter().position(Option::is_none) {
        Some(index) => format!(
            "shard {index} has no Leaseflow tables, so check the URLs, or restore that shard's data"
        ),
        None => "start workers without --create".to_owned(),
    };
    Error::Refused(format!("PostgreSQL already has cluster {cluster_id:016x}; {advice}"))
}
