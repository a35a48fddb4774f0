//! `leaseflow mirror`, which is killed again and again while it follows the load into PostgreSQL.
//!
//! Whenever its tables are looked at, every bank must balance. In the end they must equal an export.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use leaseflow_client::{Client, Credentials};
use leaseflow_cluster::{Cluster, Guard, Spec};
use leaseflow_harness::{Ports, Shard};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

use super::follower::ensure_banks_balance;
use super::values::{self, Values};
use super::{Load, RETRY_PAUSE_MAX, STALL_TIMEOUT};
use crate::history::Recorder;
use crate::{Args, Feature};

const LIFE_MS_MAX: u64 = 8000;
/// A job that nobody waited for may still commit between the mirror's end and the export.
const COMPARISONS_MAX: usize = 3;

/// Does nothing without `--mirror`.
#[derive(Default)]
pub(super) struct Warehouse(Option<Tables>);

struct Tables {
    client: Client,
    program: PathBuf,
    urls: String,
    credentials: Credentials,
    log: PathBuf,
    prefix: String,
    servers: Guard,
    _ports: Ports,
}

impl Warehouse {
    pub(super) async fn new(
        args: &Args,
        (urls, credentials): (&[String], &Credentials),
        [program, dir]: [&Path; 2],
        load: &Load,
    ) -> Result<Self> {
        if !args.mirrors() {
            return Ok(Self(None));
        }
        let ports = Ports::reserve(6)?;
        let mut spec =
            Spec::new(program, dir.join("mirror"), 0, 0, ports.base()).on_postgres(Some(1));
        spec.store_flags = vec!["--shared_buffers=32MB".to_owned()];
        Ok(Self(Some(Tables {
            client: Client::connect_with(urls, credentials).await?,
            program: program.to_owned(),
            urls: urls.join(","),
            credentials: credentials.clone(),
            log: dir.join("mirror.log"),
            prefix: load.full_name(""),
            servers: Cluster::up(&spec).await?.down_on_drop(),
            _ports: ports,
        })))
    }

    /// Goes on until something is wrong.
    pub(super) async fn follow(&self, recorder: &Recorder) {
        if let Some(tables) = &self.0 {
            while recorder.note(tables.live_and_die().await.context("in the mirror")).await {}
        }
    }

    /// Has it catch up, and fails unless its tables are then what the cluster has.
    pub(super) async fn compare(&self, recorder: &Recorder) -> Result<()> {
        let Some(tables) = &self.0 else { return Ok(()) };
        let mut compared = Ok(());
        for _ in 0..COMPARISONS_MAX {
            let (rows, exported) = tables.catch_up().await.context("the mirror is stuck")?;
            compared = values::ensure_same(&rows, &exported);
            if compared.is_ok() {
                recorder.count(Feature::Mirror, rows.len() as u64);
                break;
            }
        }
        compared.context("in the mirror")
    }
}

impl Tables {
    fn shard(&self) -> Result<Shard<'_>> {
        Shard::all(&self.servers).next().context("PostgreSQL has no server")
    }

    fn start(&self, flags: &[&str]) -> Result<Child> {
        let mut command = Command::new(&self.program);
        command.args([
            "mirror",
            &self.shard()?.url(),
            "--prefix",
            &self.prefix,
            "--url",
            &self.urls,
        ]);
        command.args(flags).envs(self.credentials.environment()).kill_on_drop(true);
        Ok(command.stderr(File::options().append(true).create(true).open(&self.log)?).spawn()?)
    }

    async fn rows(&self) -> Result<Values> {
        let sql = "select json_agg(json_build_array(json_build_array(key, \
                   coalesce(nullif(sort_key, ''), 'null')), value)) from mirror.rows";
        let rows = self.shard()?.primary().context("it has no primary")?.sql(sql).await?;
        let rows: Vec<_> = serde_json::from_str(rows.as_deref().unwrap_or("[]"))?;
        Ok(rows.into_iter().collect())
    }

    async fn live_and_die(&self) -> Result<()> {
        let mut mirror = self.start(&[])?;
        sleep(Duration::from_millis(rand::random_range(0..LIFE_MS_MAX))).await;
        // It has no tables or no rows until its first load.
        let rows = self.rows().await.unwrap_or_default();
        mirror.kill().await?;
        if rows.is_empty() { Ok(()) } else { ensure_banks_balance(&rows, &self.prefix) }
    }

    /// Gives its rows, and then an export.
    async fn catch_up(&self) -> Result<(Values, Values)> {
        let deadline = Instant::now() + STALL_TIMEOUT;
        loop {
            let attempt = async {
                let status = self.start(&["--once"])?.wait().await?;
                ensure!(status.success(), "it failed; see {}", self.log.display());
                let rows = self.rows().await?;
                Ok((rows, values::read(self.client.export(&self.prefix).await?).await?))
            };
            match timeout(STALL_TIMEOUT, attempt).await? {
                Err(_) if Instant::now() < deadline => sleep(RETRY_PAUSE_MAX).await,
                ended => return ended,
            }
        }
    }
}
