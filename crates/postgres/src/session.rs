//! One connection to a primary, whose every reply is known to be replicated.
//!
//! PostgreSQL shows other sessions a commit that no standby has, if its wait was
//! cancelled or its server restarted, and a deposed primary answers reads for
//! ever. So nothing that a statement returns is trusted by itself. Each is
//! followed, in the same round trip, by:
//!
//! 1. A *barrier*: a commit that waits for the standbys. The log is replicated in
//!    order, so they then have all that the statement wrote or saw (rule 11).
//! 2. A look at the settings and at how far the standbys have flushed, since a commit
//!    silently skips its wait while replication is off, and for a while after.
//!    A copy of a server can also end that wait, so the look is repeated until they have.
//! 3. For a worker's calls, a look at the shard's [life](crate::binding) and [tables](soundness).
//!
//! The standbys that have the barrier are then asked themselves, since their settings can change too.
//! A cancelled wait reports success, with only a warning, so any warning fails the
//! call. The statements' own commits wait for nothing, which keeps locks brief.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use tokio::time::sleep;
use tokio_postgres::types::{PgLsn, ToSql, Type};
use tokio_postgres::{Row, Statement};

use crate::Error;
use crate::binding::{Binding, LIFE};
use crate::connection::drill;
use crate::connection::login::{Connection, Endpoint};
use crate::connection::transfer::{REPLY_TIMEOUT, in_time};
use crate::schema::soundness::{self, SOUNDNESS};
use crate::standbys::durability::{Inquiry, STANDING, Standbys};

/// The timeouts end the backends of workers that have given up or vanished. The
/// planner's settings keep every plan on an index, and so its locks in key order.
const SET_UP: &str = "
    set synchronous_commit = off;
    set client_min_messages = warning; set standard_conforming_strings = on;
    set default_transaction_isolation = 'read committed';
    set tcp_keepalives_idle = 10; set tcp_keepalives_interval = 5; set tcp_user_timeout = '30s';
    set enable_seqscan = off; set enable_bitmapscan = off;
    set enable_hashjoin = off; set enable_mergejoin = off;
    set plan_cache_mode = force_generic_plan; set jit = off;
    set max_parallel_workers_per_gather = 0";

/// A wait for standbys heeds no timeout, and does not notice that its caller has gone. So
/// while they are away, attempts to connect would fill the server with processes.
const END_ABANDONED_WAITS: &str = "select pg_terminate_backend(pid) from pg_stat_activity \
    where usename = current_user and application_name = current_setting('application_name') \
    and wait_event = 'SyncRep' and query_start < now() - make_interval(secs => $1)";

/// A commit waits only if its transaction has logged something. A message takes no lock.
const BARRIER: &str = "select set_config('synchronous_commit', 'on', true), \
    pg_logical_emit_message(true, 'leaseflow', '') as position";

/// Between looks at standbys that lack a barrier. It doubles, so they have about two seconds.
const LOOK_PAUSE_MIN: Duration = Duration::from_millis(1);
const LOOK_PAUSE_MAX: Duration = Duration::from_millis(1024);

/// After an error it may be in any state, and should be dropped.
pub(crate) struct Session {
    connection: Connection,
    pub endpoint: Endpoint,
    /// `None` if the barrier is to be believed.
    standbys: Option<Arc<Standbys>>,
    /// If there is one, every call ends by checking it.
    pub binding: Option<Binding>,
    prepared: HashMap<&'static str, Statement>,
    turn: Option<Box<dyn Send + Sync>>,
}

impl Session {
    /// `None` if the server is a standby. Only its first call shows whether it can get a commit confirmed.
    pub(crate) async fn begin(
        connection: Connection,
        endpoint: Endpoint,
        standbys: Option<Arc<Standbys>>,
        is_drill: bool,
    ) -> Result<Option<Self>, Error> {
        let Connection { client, meter, .. } = &connection;
        // First, since a standby refuses every query while the isolation is serializable.
        let timeout_ms = meter.statement_timeout().as_millis();
        client.batch_execute(&format!("{SET_UP}; set statement_timeout = {timeout_ms}")).await?;
        let (recovery, mark) = futures::join!(
            client.query_typed_one("select pg_is_in_recovery()", &[]),
            drill::check(client, is_drill)
        );
        if recovery?.try_get(0)? {
            return Ok(None);
        }
        mark?;
        let patience = REPLY_TIMEOUT.as_secs_f64();
        client.query_typed(END_ABANDONED_WAITS, &[(&patience, Type::FLOAT8)]).await?;
        let prepared = HashMap::new();
        Ok(Some(Self { connection, endpoint, standbys, binding: None, prepared, turn: None }))
    }

    /// Fails unless this is the same life of the shard, and makes later calls do so too.
    pub(crate) async fn bind(&mut self, binding: &Binding) -> Result<(), Error> {
        self.binding = Some(binding.clone());
        let sql = "select set_config('leaseflow.incarnation', $1, false), \
            set_config('leaseflow.life', $2, false), \
            set_config('leaseflow.found_incarnation', $3, false), \
            set_config('leaseflow.copy', name, false) from leaseflow.this_copy";
        let Binding { incarnation, life, .. } = binding;
        let found = life.sealed_by.as_deref().unwrap_or_default();
        self.call(sql, &[&incarnation.to_string(), &life.name, &found]).await.map(drop)
    }

    /// Keeps `turn` until the next statement has run, but not while its barrier waits.
    pub(crate) fn hold_for_one_statement(&mut self, turn: impl Send + Sync + 'static) {
        self.turn = Some(Box::new(turn));
    }

    /// Runs one statement, and returns its rows once all that they rest on is replicated.
    pub(crate) async fn call(
        &mut self,
        sql: &'static str,
        arguments: &[&(dyn ToSql + Sync)],
    ) -> Result<Vec<Row>, Error> {
        let statement = self.prepare(sql).await?;
        let barrier = self.prepare(BARRIER).await?;
        let standing = self.prepare(STANDING).await?;
        let (life, tables) = match self.binding {
            Some(_) => (Some(self.prepare(LIFE).await?), Some(self.prepare(SOUNDNESS).await?)),
            None => (None, None),
        };
        self.connection.warning.lock().take();
        let turn = self.turn.take();
        let is_append = turn.is_some();
        let client = &self.connection.client;
        let ask = async |check: Option<Statement>| match check {
            Some(check) => client.query_one(&check, &[]).await.map(Some),
            None => Ok(None),
        };
        // A prepared statement is sent when first polled, and this macro polls in order.
        let call = async {
            Ok(futures::try_join!(
                client.query(&statement, arguments).inspect_ok(|_| drop(turn)),
                client.query_one(&barrier, &[]),
                client.query_one(&standing, &[]),
                ask(life),
                ask(tables),
            )?)
        };
        let (rows, barrier, standing, life, tables) =
            self.connection.meter.watch(is_append, call).await?;
        if let Some(warning) = self.connection.warning.lock().take() {
            return Err(Error::Unavailable(format!("{warning}; check the standbys")));
        }
        self.wait_for_standbys(barrier.try_get("position")?, standing).await?;
        if let Some((binding, life)) = self.binding.as_ref().zip(life) {
            binding.check(&life)?;
        }
        tables.iter().try_for_each(soundness::check)?;
        Ok(rows)
    }

    async fn wait_for_standbys(&mut self, barrier: PgLsn, mut standing: Row) -> Result<(), Error> {
        let Some(standbys) = self.standbys.clone() else { return Ok(()) };
        let (mut pause, mut inquiry) = (LOOK_PAUSE_MIN, Inquiry::default());
        while standbys.lack(barrier, &standing, self.endpoint, &mut inquiry).await? {
            if pause > LOOK_PAUSE_MAX {
                return Err(standbys.complaint(&standing)?);
            }
            sleep(pause).await;
            pause *= 2;
            let look = self.prepare(STANDING).await?;
            standing = in_time(self.connection.client.query_one(&look, &[]).err_into()).await?;
        }
        Ok(())
    }

    /// Like [`Session::call`], for a statement that returns one row.
    pub(crate) async fn call_for_row(
        &mut self,
        sql: &'static str,
        arguments: &[&(dyn ToSql + Sync)],
    ) -> Result<Row, Error> {
        self.call(sql, arguments).await?.pop().ok_or_else(|| Error::malformed("a reply"))
    }

    /// Only the last step of a call, which costs no commit. A deposed primary passes it.
    pub(crate) async fn check_binding(&mut self) -> Result<(), Error> {
        let life = self.prepare(LIFE).await?;
        let life = in_time(self.connection.client.query_one(&life, &[]).err_into()).await?;
        self.binding.iter().try_for_each(|binding| binding.check(&life))
    }

    /// Runs statements as one transaction. Only a later call shows whether it lasted.
    pub(crate) async fn run_script(&mut self, script: &str) -> Result<(), Error> {
        in_time(self.connection.client.batch_execute(script).err_into()).await
    }

    async fn prepare(&mut self, sql: &'static str) -> Result<Statement, Error> {
        if let Some(statement) = self.prepared.get(sql) {
            return Ok(statement.clone());
        }
        let statement = in_time(self.connection.client.prepare(sql).err_into()).await?;
        self.prepared.insert(sql, statement.clone());
        Ok(statement)
    }
}
