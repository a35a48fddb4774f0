//! The two clusters that are made from the archive: a standby, and a restore.
//!
//! Each gets the same final reads as the primary, which are judged against the same history. Its
//! export must also equal the primary's, which covers the jobs that are not recorded.

use std::cell::Cell;
use std::path::{self, Path};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use leaseflow_client::{Client, Outcome};
use leaseflow_cluster::Spec;
use leaseflow_protocol::standby::Stage;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tokio::process::Command;
use tokio::time::{Instant, sleep, timeout};

use crate::faults::{Testbed, harm};
use crate::history::{Mirror, Recorder};
use crate::load::Load;
use crate::load::values::{self, Values};
use crate::workload::Mix;
use crate::{Args, Feature};

const WORKERS: usize = 2;
const STORES: usize = 3;
/// Between two faults of the standby, so that it gets on.
const CALM: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PATIENCE_MIN: Duration = Duration::from_secs(120);
/// About as long as a promotion takes, so that a fault may land in any step of it.
const PROMOTION_WINDOW: Duration = Duration::from_secs(2);
const LOAD_PREFIX: &str = "verify-";
/// Of the one key that is written during the promotion, and so is in no comparison of exports.
const LAST_WRITES_PREFIX: &str = "last-writes/";

pub(crate) fn archive_url(dir: &Path) -> Result<String> {
    Ok(format!("file://{}", path::absolute(dir.join("archive"))?.display()))
}

pub(crate) struct Copies<'a> {
    primary: &'a Testbed,
    standby: Testbed,
    /// It is started only at the end.
    restored: Spec,
    archive: String,
    recorder: &'a Recorder,
    random: StdRng,
}

impl<'a> Copies<'a> {
    /// Returns once the standby follows the archive, if the run has one.
    pub(crate) async fn start(
        args: &Args,
        primary: Option<&'a Testbed>,
        dir: &Path,
        recorder: &'a Recorder,
        seed: u64,
    ) -> Result<Option<Self>> {
        let Some(primary) = primary.filter(|_| args.archives()) else { return Ok(None) };
        let spec = |name, after: &Testbed| {
            let base_port = args.base_port.map_or(0, |_| after.next_port);
            let spec = Spec::new(primary.binary(), dir.join(name), WORKERS, STORES, base_port);
            Spec { secured: args.tls, ..spec }.on_postgres(args.postgres.map(|_| 1))
        };
        let standby = Testbed::start(spec("standby", primary)).await?;
        let (restored, archive) = (spec("restored", &standby), archive_url(dir)?);
        let random = StdRng::seed_from_u64(seed);
        let copies = Self { primary, standby, restored, archive, recorder, random };
        copies.await_base().await?;
        let client = copies.standby.client().await?;
        copies.insist(async || Ok(client.follow(&copies.archive).await?)).await?;
        Ok(Some(copies))
    }

    /// Harms the standby until the primary's `faults` have ended, and leaves it healed.
    pub(crate) async fn harm_during<T>(&mut self, faults: impl Future<Output = T>) -> T {
        let (is_over, recorder) = (Cell::new(false), self.recorder);
        let own_faults = async {
            while !is_over.get() && recorder.note(self.harm().await).await {
                sleep(CALM).await;
            }
        };
        tokio::join!(faults.inspect(|_| is_over.set(true)), own_faults).0
    }

    async fn harm(&mut self) -> Result<()> {
        self.standby.ensure_no_crash().context(Mirror::Standby)?;
        harm(&self.standby, &mut self.random, self.recorder).await.context(Mirror::Standby)
    }

    /// Every write must have ended, and be in the archive. This stops the primary for good.
    pub(crate) async fn compare(mut self, load: &Load, mixes: [&Mix; 2]) -> Result<()> {
        self.await_base().await?;
        let original = self.export(self.primary).await?;
        let restored = async {
            let restored = self.restore().await?;
            self.read(&restored, Mirror::Restore, load, mixes, &original).await
        };
        let restored = restored.await.map(|count| self.recorder.count(Feature::Archive, count));
        self.recorder.note(restored.context(Mirror::Restore)).await;

        self.promote_amid_writes().await.context(Mirror::Standby)?;
        let count = self.read(&self.standby, Mirror::Standby, load, mixes, &original).await;
        self.recorder.count(Feature::Standby, count.context(Mirror::Standby)?);
        Ok(())
    }

    /// Returns how many values it has.
    async fn read(
        &self,
        copy: &Testbed,
        mirror: Mirror,
        load: &Load,
        mixes: [&Mix; 2],
        original: &Values,
    ) -> Result<u64> {
        load.at(mirror, &copy.worker_urls(), &copy.credentials())?.read_everything(mixes).await?;
        // By now a timer that has come back would have run again.
        let exported = self.export(copy).await?;
        values::ensure_same(&exported, original)?;
        copy.ensure_no_crash()?;
        Ok(exported.len() as u64)
    }

    async fn restore(&self) -> Result<Testbed> {
        eprintln!("{:7.1} s  restore the archive", self.recorder.now_us() as f64 / 1e6);
        let restored = Testbed::start(self.restored.clone()).await?;
        let mut command = Command::new(restored.binary());
        command.args(["restore", &self.archive, "--url", &restored.worker_urls().join(",")]);
        command.arg(format!("--timeout-ms={}", PATIENCE_MIN.as_millis()));
        command.envs(restored.credentials().environment()).kill_on_drop(true);
        let output = timeout(self.patience(), command.output()).await.context("it is stuck")??;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(restored)
    }

    async fn promote_amid_writes(&mut self) -> Result<()> {
        eprintln!("{:7.1} s  promote the standby", self.recorder.now_us() as f64 / 1e6);
        let (primary, mut acknowledged) = (self.primary.client().await?, 0);
        let writing = async {
            for worker in 0.. {
                match write(&primary.shifted(worker).with_timeout(CALM)).await {
                    Ok(count) => acknowledged = count,
                    Err(_) => sleep(POLL_INTERVAL).await,
                }
            }
        };
        let promoting = async {
            let has_every_commit = self.promote().await?;
            let standby = self.standby.client().await?;
            let key = format!("{LAST_WRITES_PREFIX}bulk/0");
            anyhow::Ok((
                has_every_commit,
                self.insist(async || Ok(standby.get(&key).await?)).await?,
            ))
        };
        let (has_every_commit, kept) = tokio::select! {
            promoted = promoting => promoted?,
            () = writing => unreachable!("the writes never end"),
        };
        let kept: u64 = kept.map_or(Ok(0), |json| serde_json::from_slice(&json))?;
        eprintln!(
            "it has {kept} of the primary's last writes, of which {acknowledged} were acknowledged"
        );
        ensure!(has_every_commit, "it went on without the primary, which nobody allowed");
        ensure!(kept >= acknowledged, "it has only {kept} of the last {acknowledged} writes");
        Ok(())
    }

    /// Returns whether it says that it has every commit.
    async fn promote(&mut self) -> Result<bool> {
        let client = self.standby.client().await?;
        self.insist(async || Ok(client.promote().await?)).await?;
        sleep(PROMOTION_WINDOW.mul_f64(self.random.random())).await;
        self.harm().await?;
        self.insist(async || {
            let status = client.promote().await?;
            ensure!(status.stage == Stage::Promoted, "its promotion is stuck: {status:?}");
            Ok(status.has_every_commit == Some(true))
        })
        .await
    }

    async fn await_base(&self) -> Result<()> {
        let client = self.primary.client().await?;
        let now_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        self.insist(async || {
            let status = client.archive().await?;
            let is_current = status.has_base() && status.latest_ms >= Some(now_ms);
            ensure!(is_current, "the archive is stuck: {status:?}");
            Ok(())
        })
        .await
    }

    async fn export(&self, cluster: &Testbed) -> Result<Values> {
        let client = cluster.client().await?;
        self.insist(async || values::read(client.export(LOAD_PREFIX).await?).await).await
    }

    async fn insist<T>(&self, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + self.patience();
        loop {
            match attempt().await {
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }

    /// A longer run leaves more to load.
    fn patience(&self) -> Duration {
        PATIENCE_MIN.max(Duration::from_micros(self.recorder.now_us() / 2))
    }
}

/// Returns how many such writes there have been.
async fn write(client: &Client) -> Result<u64> {
    let arguments = json!({"prefix": LAST_WRITES_PREFIX, "accounts": [0], "writes": true});
    match client.run("verify_bulk", arguments.to_string()).await? {
        Outcome::Committed { result } => Ok(serde_json::from_slice::<[u64; 1]>(&result)?[0] + 1),
        aborted @ Outcome::Aborted { .. } => bail!("{aborted:?}"),
    }
}
