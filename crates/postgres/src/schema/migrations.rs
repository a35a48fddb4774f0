//! Bringing a shard's tables up to date, as a worker opens it.
//!
//! The files in `sql/` make the tables of schema 13, and never change. Each of `sql/migrations/` is then
//! applied once, in order. But for the first they only add, so workers of the previous release run
//! on beside them, and can be put back. They add no table or procedure: an earlier dump would not
//! drop that, and so could not be restored over these.

use leaseflow_protocol::version::ClusterVersion;

use crate::Error;
use crate::error::unsigned;
use crate::session::Session;

/// What `sql/` makes.
pub(crate) const FIRST_SCHEMA: i32 = 13;
/// From here on it is the cluster's version that shuts programs out.
pub(crate) const VERSIONED_SCHEMA: i32 = 14;
const MIGRATIONS: [(i32, &str); 3] = [
    (14, include_str!("../../sql/migrations/14.sql")),
    (15, include_str!("../../sql/migrations/15.sql")),
    (16, include_str!("../../sql/migrations/16.sql")),
];

/// By way of JSON, since the first schema lacks the columns.
const SURVEY: &str = "select coalesce((columns ->> 'cluster_version')::integer, 19) as version, \
    coalesce((columns ->> 'migrated_through')::integer, 13) as migrated_through \
    from leaseflow.meta_checkpoint saved, to_jsonb(saved) columns";

/// Every call queues behind a migration that waits for a lock, and a dump keeps its own for hours.
/// So the wait is brief, and far shorter than PostgreSQL takes to notice a deadlock.
const LOCK_TIMEOUT: &str = "100ms";
/// With no table locked, but with the migration's turn, so other workers do not try meanwhile.
const GIVE_WAY: &str = "perform pg_sleep(0.9);
    raise 'the tables cannot be migrated while others hold them: %', coalesce((
        select string_agg(distinct concat_ws(' ', application_name, 'with pid', pid), ', ')
        from pg_locks join pg_stat_activity using (pid)
        where datname = current_database() and application_name <> current_setting('application_name')
            and relation in (select oid from pg_class where relnamespace = 'leaseflow'::regnamespace)
    ), 'busy workers');";

/// Replacing the view resets these, such as `security_invoker`.
const VIEW_OPTIONS: &str = "select array_to_string(reloptions, ',') from pg_class \
    where oid = to_regclass('leaseflow.lagging_values')";

/// Workers may race to do this. A shard that had no cluster version is given the `first`.
pub(crate) async fn apply(session: &mut Session, first: ClusterVersion) -> Result<(), Error> {
    let steps = MIGRATIONS.map(|(number, sql)| {
        let version = if number == VERSIONED_SCHEMA { first } else { ClusterVersion::BASE };
        format!(
            "if (select migrated_through from ({SURVEY}) shard) < {number} then
                execute $migration$ {sql} $migration$;
                update leaseflow.meta_checkpoint
                set migrated_through = {number}, cluster_version = greatest(cluster_version, {version});
            end if;"
        )
    });
    let script = format!(
        "select pg_advisory_xact_lock(hashtext('leaseflow'));
        set local lock_timeout = '{LOCK_TIMEOUT}';
        do $once$ declare view_options text := ({VIEW_OPTIONS}); begin {}
            if view_options <> '' then
                execute format('alter view leaseflow.lagging_values set (%s)', view_options);
            end if;
        exception when lock_not_available then {GIVE_WAY} end $once$;",
        steps.concat()
    );
    session.run_script(&script).await
}

/// The shard's cluster version, and whether it has had every migration. It writes nothing.
pub(crate) async fn survey(session: &mut Session) -> Result<(ClusterVersion, bool), Error> {
    let row = session.call(SURVEY, &[]).await?.pop().ok_or_else(Error::not_loaded)?;
    let version = ClusterVersion(unsigned(row.try_get::<_, i32>(0)?.into())?);
    let migrated_through: i32 = row.try_get(1)?;
    Ok((version, MIGRATIONS.iter().all(|(number, _)| *number <= migrated_through)))
}
