//! Asking a server that the URL names which of the primary's replication connections is its own.
//!
//! Neither end knows the other's process. But a connection that a standby had before the primary
//! listed them, and that brings it what was logged afterwards, was in the list.
//!
//! That holds only if it follows the primary directly, and not a server which relays the log. So each
//! standby is also asked about each commit. Every answer gives the standby's [settings](crate::standbys::settings), and is a refusal if they are unsafe.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;
use tokio_postgres::types::{PgLsn, Type};
use tokio_postgres::{Client, Row, Statement};

use crate::Error;
use crate::connection::login::Connection;
use crate::connection::parameters::Parameters;
use crate::standbys::roster::{Role, Start};
use crate::standbys::settings::{self, has_recovery_target, unsafe_settings};

const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A standby refuses every query while the isolation is serializable.
const SET_UP: &str =
    "set default_transaction_isolation = 'read committed'; set synchronous_commit = local";
const START: &str = "select pg_postmaster_start_time() where not pg_is_in_recovery()";
/// `conninfo` lists every parameter unquoted, until a change of timeline leaves it as it was set.
const RECEIVER: &str = "select pid, conninfo, \
    substring(conninfo from ' application_name=(.*?) fallback_application_name=') as listed_name, \
    coalesce(nullif(current_setting('cluster_name'), ''), 'walreceiver') as usual_name \
    from pg_stat_wal_receiver where status = 'streaming'";
const SENDERS: &str = "select backend_start, name \
    from pg_stat_replication, lower(application_name collate \"C\") name \
    where name = lower($1::name::text collate \"C\") and state <> 'backup'";
/// A deposed primary's positions are also its heir's, on a later timeline.
const LOG: &str = "select position, ('x' || left(pg_walfile_name(position), 8))::bit(32)::integer \
    from pg_logical_emit_message(true, 'leaseflow', '') position";
const HAS_RECEIVED: &str = concat!(
    "select flushed_lsn >= $2 and received_tli = $3, ",
    unsafe_settings!(),
    ", ",
    has_recovery_target!(),
    " from pg_stat_wal_receiver where pid = $1 and received_tli <= $3"
);

/// A standby's end of one replication connection, on the timeline of the primary that it was found with.
pub(crate) struct Receiver {
    standby: Connection,
    pid: i32,
    timeline: i32,
    has_received: Statement,
}

impl Receiver {
    /// Fails once that connection has ended, or the standby's settings are unsafe.
    pub(crate) async fn has_flushed(&self, position: PgLsn) -> Result<bool, Error> {
        let Self { standby, pid, timeline, has_received } = self;
        let row = standby.client.query_opt(has_received, &[pid, &position, timeline]).await?;
        let row = row.ok_or_else(stray)?;
        if let Some(fault) = settings::fault(row.try_get(1)?) {
            return Err(Error::Refused(fault));
        }
        if row.try_get(2)? {
            let fault =
                "it has a recovery target, so its promotion would drop later commits; unset that";
            return Err(Error::Refused(fault.to_owned()));
        }
        Ok(row.try_get(0)?)
    }
}

/// What `server` is to the primary that began at `start`. It goes on for as long as a standby lags.
pub(crate) async fn ask(
    server: Connection,
    primary: impl Future<Output = Result<Connection, Error>>,
    start: Start,
) -> Result<Role, Error> {
    if let Some(own) = start_if_primary(&server.client).await? {
        return if own == start { Ok(Role::Primary) } else { Err(stray()) };
    }
    let receiver = server.client.query_typed(RECEIVER, &[]).await?.pop().ok_or_else(stray)?;
    let (pid, name): (i32, String) = (receiver.try_get("pid")?, name_of(&receiver)?);

    let connection = primary.await?;
    let primary = &connection.client;
    if start_if_primary(primary).await? != Some(start) {
        return Err(stray());
    }
    let senders = primary.query_typed(SENDERS, &[(&name, Type::TEXT)]).await?;
    let among: Vec<Start> = senders.iter().map(|row| row.try_get(0)).collect::<Result<_, _>>()?;
    let unseen = || Error::Unavailable(format!("nothing follows this primary as {name}"));
    let name = senders.first().ok_or_else(unseen)?.try_get("name")?;
    let logged = primary.query_typed_one(LOG, &[]).await?;
    let (position, timeline): (PgLsn, i32) = (logged.try_get(0)?, logged.try_get(1)?);
    let types = [Type::INT4, Type::PG_LSN, Type::INT4];
    let has_received = server.client.prepare_typed(HAS_RECEIVED, &types).await?;
    let receiver = Receiver { standby: server, pid, timeline, has_received };
    while !receiver.has_flushed(position).await? {
        sleep(POLL_INTERVAL).await;
    }
    Ok(Role::Standby { name, among, receiver: receiver.into() })
}

fn stray() -> Error {
    Error::Unavailable("it does not follow this primary".to_owned())
}

fn name_of(receiver: &Row) -> Result<String, Error> {
    let source = Parameters::parse(receiver.try_get("conninfo")?, &BTreeMap::new());
    let set = source.ok().and_then(|mut source| source.take("application_name"));
    let listed: Option<String> = receiver.try_get("listed_name")?;
    Ok(listed.or(set).unwrap_or(receiver.try_get("usual_name")?))
}

async fn start_if_primary(server: &Client) -> Result<Option<Start>, Error> {
    server.batch_execute(SET_UP).await?;
    Ok(server.query_typed(START, &[]).await?.pop().map(|row| row.try_get(0)).transpose()?)
}
