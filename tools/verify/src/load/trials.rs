//! Trial deploys, one after another, and jobs that tell which code ran them.
//!
//! A trial's module is the workload's, but for `verify_tried`. So all the other jobs are tried
//! too, and are checked as ever. These hold, and a breach is recorded as trouble:
//!
//! - No job is aborted, or gets two outcomes. Each is counted once.
//! - Code that throws or is only compared never commits. Nor does any once its stop has returned.
//! - No other workflow fails in a trial, or differs from itself.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use leaseflow_client::{Client, Credentials, Outcome};
use leaseflow_protocol::trial::TrialState;
use parking_lot::Mutex;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::{RETRY_PAUSE_MAX, STALL_TIMEOUT};
use crate::Feature;
use crate::deploy::Deployer;
use crate::history::Recorder;

const JOB_INTERVAL: Duration = Duration::from_millis(20);
const JOBS_MAX: usize = 256;
/// Each trial ends in a deployment, and an archive that falls eight behind has a gap.
const STAGE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Compared,
    Throwing,
    Stopped,
    Promoted,
}

pub(crate) struct Trials<'a> {
    /// `None` if the run has no trials.
    client: Option<Client>,
    deployer: &'a Deployer,
    recorder: &'a Recorder,
    prefix: String,
    /// By the stamp that its code returns. No job that is first sent later may get that.
    banned_since: Mutex<HashMap<u64, Instant>>,
    /// Of each job that has been sent, until it is known to be counted.
    sent: Mutex<Vec<(Instant, bool)>>,
}

impl<'a> Trials<'a> {
    pub(crate) async fn new(
        urls: &[String],
        credentials: Option<&Credentials>,
        deployer: &'a Deployer,
        recorder: &'a Recorder,
    ) -> Result<Self> {
        let client = match credentials {
            Some(credentials) => Some(Client::connect_with(urls, credentials).await?),
            None => None,
        };
        let prefix = format!("verify-{:08x}-", rand::random::<u32>());
        let (banned_since, sent) = Default::default();
        Ok(Self { client, deployer, recorder, prefix, banned_since, sent })
    }

    /// Goes on for as long as it is polled.
    pub(crate) async fn generate(&self, urls: &[String]) -> ! {
        let Some(client) = &self.client else { std::future::pending().await };
        let ticks = stream::repeat(()).then(|()| sleep(JOB_INTERVAL));
        let jobs = ticks.for_each_concurrent(JOBS_MAX, async |()| {
            let number = {
                let mut sent = self.sent.lock();
                sent.push((Instant::now(), false));
                sent.len() - 1
            };
            self.recorder.note(self.finish(client, number).await).await;
        });
        let trials = async {
            let kinds = [Kind::Compared, Kind::Stopped, Kind::Throwing, Kind::Promoted];
            for (stamp, kind) in (1..).zip(kinds.into_iter().cycle()) {
                let url = &urls[stamp as usize % urls.len()];
                self.recorder.note(self.hold(client, url, stamp, kind).await).await;
                sleep(STAGE).await;
            }
        };
        tokio::join!(jobs, trials);
        unreachable!("neither ends")
    }

    /// Fails unless every job that was sent is counted once.
    pub(crate) async fn check_count(&self) -> Result<()> {
        let Some(client) = &self.client else { return Ok(()) };
        let sent = self.sent.lock().clone();
        let counting = async {
            let unfinished = (0..sent.len()).filter(|number| !sent[*number].1);
            let finished = join_all(unfinished.map(|number| self.finish(client, number))).await;
            finished.into_iter().collect::<Result<()>>()?;
            let key = format!("{}tried", self.prefix);
            anyhow::Ok(insist(client, async |client| client.get(&key).await.ok()).await)
        };
        let count = timeout(STALL_TIMEOUT, counting).await.context("tried jobs do not end")??;
        let count = count.map_or(Ok(0), |count| serde_json::from_slice::<usize>(&count))?;
        ensure!(count == sent.len(), "{} tried jobs were counted {count} times", sent.len());
        Ok(())
    }

    async fn finish(&self, client: &Client, number: usize) -> Result<()> {
        let (id, arguments) = (format!("{}tried-{number}", self.prefix), json!(self.prefix));
        let run = async |client: Client| {
            client.run_with_id("verify_tried", arguments.to_string(), &*id).await.ok()
        };
        let outcome = insist(client, run).await;
        let Outcome::Committed { result } = &outcome else { bail!("{id} got {outcome:?}") };
        let stamp: u64 = serde_json::from_slice(result)?;
        let banned = self.banned_since.lock().get(&stamp).copied();
        let sent = self.sent.lock()[number].0;
        ensure!(banned.is_none_or(|it| sent < it), "{id} ran on trial code that may not commit");
        if number.is_multiple_of(4) {
            sleep(STAGE).await;
            ensure!(insist(client, run).await == outcome, "{id} has had two outcomes");
        }
        self.sent.lock()[number].1 = true;
        Ok(())
    }

    /// A step may fail in a fault, or before the upgrade. Whichever code then runs must keep the promises.
    async fn hold(&self, client: &Client, url: &str, stamp: u64, kind: Kind) -> Result<()> {
        let ban = || self.banned_since.lock().entry(stamp).or_insert_with(Instant::now).elapsed();
        if matches!(kind, Kind::Compared | Kind::Throwing) {
            ban();
        }
        let (throws, compare) = (kind == Kind::Throwing, kind == Kind::Compared);
        self.deployer.begin_trial(url, stamp, throws, compare).await.ok();
        let latest = async || insist(client, async |it| it.trial().await.ok()).await.trial;
        let Ok(Some(begun)) = client.trial().await.map(|latest| latest.trial) else {
            return Ok(());
        };
        let (number, is_ours) = (begun.trial.deployment, begun.note.message == stamp.to_string());
        sleep(STAGE).await;
        client.set_trial(number, rand::random_range(0..=100)).await.ok();
        sleep(STAGE).await;
        let ended = match kind {
            Kind::Promoted if is_ours => client.promote_trial(number).await,
            _ => client.stop_trial(number, "verify", "").await,
        };
        if ended.is_ok() && is_ours && kind != Kind::Promoted {
            ban();
        }
        let Some(status) = latest().await.filter(|it| is_ours && it.trial.deployment == number)
        else {
            return Ok(());
        };
        for (name, counts) in &status.findings.workflows {
            self.recorder.count(Feature::Trials, counts.new.committed + counts.failures);
            let is_sound = name == "verify_tried" || counts.differences + counts.failures == 0;
            ensure!(is_sound, "{name} failed or differed on trial against itself: {status:?}");
        }
        let has_failed = status.findings.failures() >= status.trial.stop_after;
        ensure!(!has_failed || status.state != TrialState::Open, "a failed trial is still open");
        Ok(())
    }
}

async fn insist<T>(client: &Client, ask: impl AsyncFn(Client) -> Option<T>) -> T {
    loop {
        match ask(client.shifted(rand::random_range(0..64))).await {
            Some(answer) => return answer,
            None => sleep(RETRY_PAUSE_MAX).await,
        }
    }
}
