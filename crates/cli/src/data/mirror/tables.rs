//! The statements that keep a mirror's tables.
//!
//! Each transaction first locks the row of `progress`, and goes on only if that has the cursor which
//! this process last saw. So no change is applied twice, even by two mirrors at once.
//!
//! No setting or prepared statement outlasts a transaction, since a pooler may give the next one to another session.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use leaseflow_client::unix_ms;
use leaseflow_postgres::{Error, PlainConnection};
use tokio::time::timeout;
use tokio_postgres::types::ToSql;

use super::batch::{Batch, Effect, storable};

/// For a statement about one batch. A server that is silent for so long is dialled again.
const PATIENCE: Duration = Duration::from_secs(120);

/// The server ends the transaction of a mirror whose machine has gone, and so frees its locks.
const SETTINGS: &str = "set local tcp_keepalives_idle = 20; set local tcp_keepalives_interval = 5;
    set local tcp_keepalives_count = 4";
const PUT: &str = "insert into rows
    select key, sort_key, value::json, expires_at_ms
    from unnest($1::text[], $2::text[], $3::text[], $4::bigint[]) as put(key, sort_key, value, expires_at_ms)
    on conflict (key, sort_key) do update set value = excluded.value, expires_at_ms = excluded.expires_at_ms";
/// The feed adds to a key with a deadline only once that has passed.
const ADD: &str = "insert into rows
    select key, '', amount::json, null from unnest($1::text[], $2::text[]) as addition(key, amount)
    on conflict (key, sort_key) do update set expires_at_ms = null, value = to_json(
        excluded.value::text::numeric
        + case when rows.expires_at_ms is null then trunc(rows.value::text::numeric) else 0 end)";
const DELETE: &str = "delete from rows using unnest($1::text[], $2::text[]) as gone(key, sort_key)
    where (rows.key, rows.sort_key) = (gone.key, gone.sort_key)";
const LOG: &str = "insert into changes
    (cursor, at, workflow, id, deployment, caller, key, sort_key, value, expires_at_ms, added)
    select cursor, at::timestamptz, workflow, id, deployment::bigint, caller, key, sort_key, value::json,
        expires_at_ms::bigint, added::numeric
    from unnest($1::text[], $2::text[], $3::text[], $4::text[], $5::text[], $6::text[], $7::text[],
        $8::text[], $9::text[], $10::text[], $11::text[])
    as change(cursor, at, workflow, id, deployment, caller, key, sort_key, value, expires_at_ms, added)";
/// By both clocks, so that one which is ahead deletes nothing.
const EXPIRE: &str = "delete from rows
    where expires_at_ms <= least((extract(epoch from $1::text::timestamptz) * 1000)::bigint, $2)";
const NOTE_GAP: &str = "insert into gaps
    select resolved, $1::text::timestamptz, $2 from progress where resolved is not null";

pub(super) struct Tables {
    connection: PlainConnection,
    /// The statements that begin a transaction in its schema.
    beginning: String,
    prefixes: Vec<String>,
    /// As it was last committed. `None` until an export has been loaded.
    pub cursor: Option<String>,
    is_in_transaction: bool,
}

impl Tables {
    /// Makes whichever are missing.
    pub(super) async fn open(url: &str, schema: &str, prefixes: &[String]) -> Result<Self> {
        let connection = PlainConnection::open(url).await.context("cannot reach PostgreSQL")?;
        let (schema, tables) = (schema.replace('"', "\"\""), include_str!("tables.sql"));
        let beginning = format!(
            r#"begin isolation level read committed; {SETTINGS}; set local search_path = "{schema}""#
        );
        connection.batch_execute(&beginning).await.map_err(Error::from)?;
        let sql = "select current_setting('server_encoding'), current_schema() is not null,
                   (select count(to_regclass(name)) = 4 from unnest('{rows,changes,gaps,progress}'::text[]) name),
                   to_regclass('rows') is not null";
        let row = connection.query_typed_one(sql, &[]).await.map_err(Error::from)?;
        if row.try_get::<_, &str>(0)? != "UTF8" {
            return Err(Error::Refused("the database's encoding must be UTF8".to_owned()).into());
        }
        // A role that may not make them can use those that another has made.
        if !row.try_get::<_, bool>(2)? {
            let create = format!(r#"create schema if not exists "{schema}";"#);
            let script = if row.try_get(1)? { tables.to_owned() } else { create + tables };
            connection.batch_execute(&script).await.map_err(Error::from)?;
        }
        let prefixes = Vec::from_iter(prefixes.iter().cloned().map(storable));
        let tables =
            Self { connection, beginning, prefixes, cursor: None, is_in_transaction: false };
        let first = "insert into progress (prefixes) select $1 where not exists (select from progress) on conflict do nothing";
        tables.run(first, &[&tables.prefixes]).await?;
        // Until the first load has committed, the prefixes may be put right.
        let unloaded =
            "update progress set prefixes = $1 where resolved is null and prefixes <> $1";
        tables.run(unloaded, &[&tables.prefixes]).await?;
        if !row.try_get::<_, bool>(3)? {
            tables.run("update progress set cursor = null", &[]).await?;
        }
        let row =
            tables.connection.query_typed_one("select prefixes, cursor from progress", &[]).await;
        let row = row.map_err(Error::from)?;
        let kept: Vec<String> = row.try_get(0)?;
        if kept != tables.prefixes {
            let advice = "give those, or another --schema, or drop this one";
            return Err(
                Error::Refused(format!("it mirrors the prefixes {kept:?}; {advice}")).into()
            );
        }
        tables.script("commit").await?;
        Ok(Self { cursor: row.try_get(1)?, ..tables })
    }

    async fn run(&self, sql: &str, parameters: &[&(dyn ToSql + Sync)]) -> Result<u64, Error> {
        patiently(self.connection.execute(sql, parameters)).await
    }

    /// It prepares no statement, so it may begin or end a transaction.
    async fn script(&self, sql: &str) -> Result<(), Error> {
        patiently(self.connection.batch_execute(sql)).await
    }

    async fn begin(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.is_in_transaction, true) {
            self.script(&self.beginning).await?;
            let lock = "select from progress where cursor is not distinct from $1 and prefixes = $2 for update";
            let is_own = self.run(lock, &[&self.cursor, &self.prefixes]).await? == 1;
            ensure!(is_own, "another mirror has written these tables; one is enough");
        }
        Ok(())
    }

    /// Drops what is not committed, and begins a transaction in which there are no rows.
    pub(super) async fn clear(&mut self) -> Result<()> {
        if std::mem::take(&mut self.is_in_transaction) {
            self.script("rollback").await?;
        }
        self.begin().await?;
        // Unlike `truncate`, this lets readers go on with the old rows. It takes as long as it must.
        Ok(self.connection.batch_execute("delete from rows").await.map_err(Error::from)?)
    }

    /// Nobody sees it until [`Self::commit`].
    pub(super) async fn write(&mut self, Batch { effects, log, .. }: Batch) -> Result<()> {
        self.begin().await?;
        let mut puts: (Vec<_>, Vec<_>, Vec<_>, Vec<_>) = Default::default();
        let mut adds: (Vec<&str>, Vec<String>) = Default::default();
        let mut deletes: (Vec<&str>, Vec<&str>) = Default::default();
        for ([key, sort_key], effect) in &effects {
            match effect {
                Effect::Put(value, end_ms) => {
                    puts.extend([(&**key, &**sort_key, &**value, *end_ms)])
                }
                Effect::Add(amount) => adds.extend([(&**key, amount.to_string())]),
                Effect::Delete => deletes.extend([(&**key, &**sort_key)]),
            }
        }
        let columns: [Vec<Option<&str>>; 11] =
            std::array::from_fn(|column| log.iter().map(|row| row[column].as_deref()).collect());
        let logged = columns.each_ref().map(|column| column as &(dyn ToSql + Sync));
        let statements: [(_, _, &[&(dyn ToSql + Sync)]); 4] = [
            (puts.0.len(), PUT, &[&puts.0, &puts.1, &puts.2, &puts.3]),
            (adds.0.len(), ADD, &[&adds.0, &adds.1]),
            (deletes.0.len(), DELETE, &[&deletes.0, &deletes.1]),
            (log.len(), LOG, &logged),
        ];
        for (_, sql, parameters) in statements.into_iter().filter(|(rows, ..)| *rows > 0) {
            self.run(sql, parameters).await?;
        }
        Ok(())
    }

    /// Shows all that has been written as the state at a cut. `gap` says why it was loaded again.
    pub(super) async fn commit(
        &mut self,
        (cursor, resolved): (String, &str),
        gap: Option<String>,
    ) -> Result<()> {
        self.begin().await?;
        self.run(EXPIRE, &[&resolved, &(unix_ms() as i64)]).await?;
        if let Some(reason) = gap {
            self.run(NOTE_GAP, &[&resolved, &storable(reason)]).await?;
        }
        let advance = "update progress set cursor = $1, resolved = $2::text::timestamptz";
        self.run(advance, &[&cursor, &resolved]).await?;
        self.script("commit").await?;
        (self.cursor, self.is_in_transaction) = (Some(cursor), false);
        Ok(())
    }
}

async fn patiently<T>(
    statement: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T, Error> {
    let silent = |_| Error::Unavailable("PostgreSQL did not answer in time".to_owned());
    Ok(timeout(PATIENCE, statement).await.map_err(silent)??)
}
