//! Whether a primary's settings and standbys let a commit mean what Leaseflow promises.

use std::collections::BTreeSet;

use tokio_postgres::Row;
use tokio_postgres::types::PgLsn;

use crate::Error;

/// Gives the row for [`Durability::has_reached`].
/// A server that allows no standbys waits for none, whichever it names.
///
/// A copy of a server has its name, and PostgreSQL counts both, though no failover asks the copy.
/// So a name counts once, for the least that any standby of that name has, and the primary's never.
pub(crate) const STANDING: &str = "select current_setting('fsync')::boolean as fsync, \
    case when current_setting('max_wal_senders') = '0' then '' \
    else current_setting('synchronous_standby_names') end as standbys, \
    current_setting('cluster_name') as own_name, \
    pg_has_role('pg_read_all_stats', 'usage') as sees_standbys, \
    array(select min(flush_lsn) \
        from pg_stat_get_wal_senders() sender, pg_stat_get_activity(sender.pid), \
            lower(application_name collate \"C\") name \
        where sync_priority > 0 and flush_lsn is not null \
            and name <> lower(current_setting('cluster_name') collate \"C\") \
        group by name) as flushed";

/// What the database must promise of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// That it is on the disks of a majority of the primary and its standbys.
    Majority,
    /// Whatever its settings give. A crash or a failover may then break every promise.
    AsConfigured,
}

impl Durability {
    /// Whether the log is durable up to `barrier`, by what [`STANDING`] gave after it.
    /// Fails if the settings are too weak.
    ///
    /// That the barrier returned proves nothing. Commits wait only while a flag is up, which the
    /// checkpointer raises when it gets round to a reload, however long sessions have had the setting.
    pub(crate) fn has_reached(self, barrier: PgLsn, standing: &Row) -> Result<bool, Error> {
        if self == Self::AsConfigured {
            return Ok(true);
        }
        let (standbys, own_name) = (standing.try_get("standbys")?, standing.try_get("own_name")?);
        let awaited = awaited_standbys(standing.try_get("fsync")?, standbys, own_name)?;
        if !standing.try_get::<_, bool>("sees_standbys")? {
            return Err(too_weak(
                "this user cannot see what the standbys have; run `grant pg_read_all_stats to USER`",
            ));
        }
        let flushed: Vec<PgLsn> = standing.try_get("flushed")?;
        Ok(flushed.into_iter().filter(|flushed| *flushed >= barrier).count() >= awaited)
    }
}

/// How many standbys a commit must reach, if the settings are strong enough.
fn awaited_standbys(fsync: bool, standbys: &str, own_name: &str) -> Result<usize, Error> {
    if !fsync {
        return Err(too_weak("fsync is off; turn it on"));
    }
    awaited_majority(standbys, own_name).ok_or_else(|| {
        too_weak(&format!(
            "a commit waits for the standbys '{standbys}', which may be no majority; give each \
             server a name of its own, and list them in synchronous_standby_names, as in \
             'ANY 1 (first, second)'"
        ))
    })
}

fn too_weak(fault: &str) -> Error {
    Error::Refused(format!(
        "{fault}, or pass --accept-weaker-durability and risk losing acknowledged commits"
    ))
}

/// The setting is `ANY n (names)`, `FIRST n (names)`, `n (names)`, or just names.
/// Servers often share one list, so the primary's own name does not count.
/// A `*` may stand for any number, even of standbys that are not connected now.
/// A name counts once, so a commit that awaits more standbys than are named would wait for ever.
fn awaited_majority(standbys: &str, own_name: &str) -> Option<usize> {
    let (awaited, names) = match standbys.split_once('(') {
        Some((method, names)) => {
            let count = method.trim_matches(|letter: char| !letter.is_ascii_digit());
            (count.parse().unwrap_or(0), names.trim_end().trim_end_matches(')'))
        }
        None => (usize::from(!standbys.trim().is_empty()), standbys),
    };
    let names = names.split(',').map(|name| name.trim().trim_matches('"'));
    let has_wildcard = names.clone().any(|name| name == "*");
    let others = names.filter(|name| !name.eq_ignore_ascii_case(own_name));
    let distinct: BTreeSet<_> = others.clone().map(str::to_ascii_lowercase).collect();
    let enough = others.count().div_ceil(2).max(1)..=distinct.len();
    (!has_wildcard && enough.contains(&awaited)).then_some(awaited)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn awaits_majority(standbys: &str, own_name: &str) -> bool {
        awaited_majority(standbys, own_name).is_some()
    }

    #[test]
    fn a_commit_must_reach_a_majority_of_the_servers_named() {
        let enough = ["a", "a, b", "ANY 1 (a, b)", "any 1(\"Me\",a,b) ", "FIRST 2 (a, b, c, d)"];
        for standbys in enough {
            assert!(awaits_majority(standbys, "me"), "{standbys}");
        }
        for standbys in ["", " ", "a, b, c", "ANY 1 (a, b, c, d)", "1 (a, b, c)", "(a)"] {
            assert!(!awaits_majority(standbys, "me"), "{standbys}");
        }
        assert!(!awaits_majority("", ""));
    }

    #[test]
    fn a_wildcard_may_stand_for_any_number_of_standbys() {
        for standbys in ["*", "ANY 1 (*)", "ANY 2 (a, \"*\")"] {
            assert!(!awaits_majority(standbys, "me"), "{standbys}");
        }
    }

    #[test]
    fn a_commit_cannot_await_more_standbys_than_have_names() {
        for standbys in ["me", "ANY 2 (me, a)", "ANY 2 (a, A)", "FIRST 3 (a, b)"] {
            assert!(!awaits_majority(standbys, "me"), "{standbys}");
        }
    }

    #[test]
    fn fsync_must_be_on() {
        assert_eq!(awaited_standbys(true, "ANY 2 (a, b)", ""), Ok(2));
        assert!(awaited_standbys(false, "ANY 1 (a, b)", "").is_err());
    }
}
