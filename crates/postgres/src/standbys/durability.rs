//! Whether a primary's settings and standbys let a commit mean what Leaseflow promises.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_postgres::Row;
use tokio_postgres::types::{FromSql, PgLsn};

use crate::Error;
use crate::connection::login::{Endpoint, Login};
use crate::connection::transfer::in_time;
use crate::standbys::roll_call;
use crate::standbys::roster::{Contact, Roster, Sender, Start};
use crate::standbys::settings::{self, unsafe_settings};
use crate::standbys::standby_list::StandbyList;

/// Gives the row for [`Standbys::lack`].
/// A server that allows no standbys waits for none, whichever it names.
/// A copy of the primary has its name, which never counts.
pub(crate) const STANDING: &str = concat!(
    "select ",
    unsafe_settings!(),
    " as unsafe_settings, \
    case when current_setting('max_wal_senders') = '0' then '' \
    else current_setting('synchronous_standby_names') end as standbys, \
    current_setting('cluster_name') as own_name, pg_postmaster_start_time() as start, \
    pg_has_role('pg_read_all_stats', 'usage') as sees_standbys, \
    array_agg(name) as names, array_agg(backend_start) as starts, \
    array_agg(flush_lsn) as flushed \
    from pg_stat_get_wal_senders() sender, pg_stat_get_activity(sender.pid), \
        lower(application_name collate \"C\") name \
    where sync_priority > 0 and flush_lsn is not null \
        and name <> lower(current_setting('cluster_name') collate \"C\")"
);

/// A roll call takes about twenty round trips, and no call waits for all of it.
const ROLL_CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// Each starts a process on two servers.
const ROLL_CALL_PAUSE: Duration = Duration::from_millis(100);
/// A server logs each login that it refuses.
const REFUSED_PAUSE: Duration = Duration::from_secs(2);
/// After this a call looks for other standbys too, since those that it has asked may be silent.
const ANSWER_WAIT: Duration = Duration::from_millis(100);

/// What one call has asked the standbys about its barrier.
#[derive(Default)]
pub(crate) struct Inquiry {
    /// The names of those that have confirmed it, or have yet to answer.
    asked: BTreeSet<String>,
    answers: FuturesUnordered<JoinHandle<(String, bool)>>,
    confirmed: usize,
}

/// What the database must promise of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// That it is on the disks of a majority of the primary and its standbys.
    Majority,
    /// Whatever its settings give. A crash or a failover may then break every promise.
    AsConfigured,
}

/// One shard's standbys, of which a majority needs some.
pub(crate) struct Standbys {
    pub login: Arc<Login>,
    pub is_primary_listed: bool,
    pub trusts_names: bool,
    pub roster: Arc<Mutex<Roster>>,
}

impl Standbys {
    /// Whether too few have `barrier`, by what [`STANDING`] gave after it at `primary`.
    /// Fails if the settings are too weak.
    ///
    /// That the barrier returned proves nothing. Commits wait only while a flag is up, which the
    /// checkpointer raises when it gets round to a reload, however long sessions have had the setting.
    pub(crate) async fn lack(
        &self,
        barrier: PgLsn,
        standing: &Row,
        primary: Endpoint,
        inquiry: &mut Inquiry,
    ) -> Result<bool, Error> {
        let is_late = !inquiry.asked.is_empty();
        let (missing, contacts) = self.shortfall(barrier, standing, primary, is_late)?;
        if missing == 0 {
            return Ok(false);
        }
        let (start, Inquiry { asked, answers, confirmed }) = (standing.try_get("start")?, inquiry);
        // Each is a task, so that one which is silent is forgotten though another has answered.
        for (name, standby) in contacts.into_iter().filter(|(name, _)| asked.insert(name.clone())) {
            let roster = self.roster.clone();
            answers.push(tokio::spawn(async move {
                let answer = in_time(standby.1.has_flushed(barrier)).await;
                (name, answer.inspect_err(|_| roster.lock().forget(start, &standby)) == Ok(true))
            }));
        }
        while *confirmed < missing
            && let Ok(Some(Ok((name, has_it)))) = timeout(ANSWER_WAIT, answers.next()).await
        {
            match has_it {
                true => *confirmed += 1,
                false => drop(asked.remove(&name)),
            }
        }
        Ok(*confirmed < missing)
    }

    /// How many standbys must say themselves that they have `barrier`, and those that may, by name.
    fn shortfall(
        &self,
        barrier: PgLsn,
        standing: &Row,
        primary: Endpoint,
        is_late: bool,
    ) -> Result<(usize, BTreeMap<String, Contact>), Error> {
        if let Some(fault) = settings::fault(standing.try_get("unsafe_settings")?) {
            return Err(too_weak(&fault));
        }
        let (start, senders) = (standing.try_get("start")?, senders_in(standing)?);
        let setting = standing.try_get("standbys")?;
        let list = StandbyList::parse(setting, standing.try_get("own_name")?);
        let mut roster = self.roster.lock();
        let named = roster.servers_named(start);
        // A URL that names all the servers shows whether there is a name for each.
        let quorum = list.quorum().or_else(|| {
            let following = BTreeSet::from_iter(senders.iter().map(|sender| sender.name)).len();
            let quorum = list.quorum_with_primary(following);
            quorum.filter(|quorum| self.is_primary_listed || quorum.servers == named)
        });
        let quorum = quorum.ok_or_else(|| no_majority(setting))?;
        if !standing.try_get::<_, bool>("sees_standbys")? {
            return Err(too_weak(
                "this user cannot see what the standbys have; run `grant pg_read_all_stats to USER`",
            ));
        }
        let names_all = named >= quorum.servers;
        if !names_all && !self.trusts_names {
            return Err(too_few_named(named, quorum.servers));
        }
        // The spare name of a list that has the primary's is no standby's.
        let is_outside = |name| list.quorum().is_some() && roster.is_outside(start, name);
        let is_trusted = |name| self.trusts_names && (!names_all || is_outside(name));
        let trusted = Vec::from_iter(senders.iter().filter(|sender| is_trusted(sender.name)));
        let contacts = if names_all {
            roster.likely_to_have(start, &senders, barrier)
        } else {
            BTreeMap::new()
        };
        let missing = quorum.awaited.saturating_sub(count_by_name(&trusted, barrier));
        if (missing > contacts.len() || missing > 0 && is_late) && trusted.len() < senders.len() {
            for server in roster.unaccounted(start, &senders) {
                if let Some(turn) = roster.turn(start, server) {
                    self.begin_roll_call(server, primary, start, turn);
                }
            }
        }
        Ok((missing, contacts))
    }

    /// For a call that has waited long enough.
    pub(crate) fn complaint(&self, standing: &Row) -> Result<Error, Error> {
        let reason = "a commit ended before enough standbys had it; check that they follow, each under \
                      a name of its own, and that the URL names them, and let a checkpoint that is \
                      under way finish";
        let mut reasons = vec![reason.to_owned()];
        reasons.extend(self.roster.lock().doubts(standing.try_get("start")?));
        Ok(Error::Unavailable(reasons.join("; ")))
    }

    fn begin_roll_call(
        &self,
        server: usize,
        primary: Endpoint,
        start: Start,
        turn: OwnedMutexGuard<()>,
    ) {
        let (login, roster) = (self.login.clone(), self.roster.clone());
        tokio::spawn(async move {
            let ask = |endpoint| {
                let login = &login;
                async move {
                    let asked = in_time(login.open(endpoint)).await?;
                    roll_call::ask(asked, login.open(primary), start).await.map(Some)
                }
            };
            let late = Error::Unavailable("it is silent, or far behind".to_owned());
            let answer = timeout(ROLL_CALL_TIMEOUT, login.at_any_address(server, ask)).await;
            let place = format!("no sound standby is known at {}", login.label(server));
            let role = answer.ok().and_then(Result::transpose).unwrap_or(Err(late));
            let is_refused = matches!(role, Err(Error::Refused(_)));
            roster.lock().record(start, server, role.map_err(|error| error.at(&place)));
            sleep(if is_refused { REFUSED_PAUSE } else { ROLL_CALL_PAUSE }).await;
            drop(turn);
        });
    }
}

/// How many names have `barrier` at every one of their `senders`, since any of those may be a copy's.
fn count_by_name(senders: &[&Sender], barrier: PgLsn) -> usize {
    let mut names = BTreeSet::from_iter(senders.iter().map(|sender| sender.name));
    for behind in senders.iter().filter(|sender| sender.flushed < barrier) {
        names.remove(behind.name);
    }
    names.len()
}

fn senders_in(standing: &Row) -> Result<Vec<Sender<'_>>, Error> {
    fn column<'a, T: FromSql<'a>>(row: &'a Row, name: &str) -> Result<Vec<T>, Error> {
        Ok(row.try_get::<_, Option<_>>(name)?.unwrap_or_default())
    }
    let (names, starts) =
        (column(standing, "names")?, column::<Option<Start>>(standing, "starts")?);
    let flushed = column::<PgLsn>(standing, "flushed")?;
    let rows = names.into_iter().zip(starts).zip(flushed);
    let senders =
        rows.filter_map(|((name, start), flushed)| Some(Sender { name, start: start?, flushed }));
    Ok(senders.collect())
}

fn no_majority(standbys: &str) -> Error {
    too_weak(&format!(
        "a commit waits for the standbys '{standbys}', which may be no majority. If one of those is the \
         primary itself, name every server in the URL, or pass --primary-is-listed. If not, give each \
         server a name of its own, and list them in synchronous_standby_names, as in \
         'ANY 1 (first, second)'"
    ))
}

fn too_few_named(named: usize, servers: usize) -> Error {
    Error::Refused(format!(
        "the URL names {named} of the {servers} servers that synchronous_standby_names implies, so a \
         copy of a standby could confirm commits that a failover loses. Name every server in the URL. \
         If workers cannot reach the standbys, see that each has fsync on and that no other server \
         follows under its name, and pass --trust-standby-names"
    ))
}

fn too_weak(fault: &str) -> Error {
    Error::Refused(format!(
        "{fault}, or pass --accept-weaker-durability and risk losing acknowledged commits"
    ))
}
