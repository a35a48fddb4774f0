//! The bulk load: any number of small jobs on cold keys, beside the recorded ones.
//!
//! An hour of 200,000 jobs a second would be a history of 700 GB. So these are
//! [checked as they are answered](crate::check::BulkLedger), and the history gets only how many
//! committed, and what was wrong. Each claims a new id and two accounts, as a payment does.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use leaseflow_client::{Answer, Connection, Credentials, Operation, Outcome};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, timeout};

use super::{FINAL_CALLS_MAX, RETRY_PAUSE_MAX, RETRY_PAUSE_MIN, STALL_TIMEOUT};
use crate::check::{Anomaly, BulkLedger};
use crate::history::{Event, Recorder};

/// What one task, and its connection to each worker, can send with ease.
const RATE_PER_SENDER_MAX: u32 = 25_000;
/// In seconds of jobs. About one claim in fifty then meets a grant that is not written back.
const ACCOUNTS_PER_RATE: u32 = 5;
const TICK: Duration = Duration::from_millis(1);
/// A sender that falls further behind skips jobs, rather than add an overload to a fault.
const LAG_MAX: Duration = Duration::from_millis(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// One job in this many is sent again at once, and a sample of those after the last restart.
const REPEAT_RATIO: u64 = 64;
const SAMPLE_JOBS: u64 = 16 << 10;
const ACCOUNTS_PER_FINAL_READ: u32 = 32;

pub(crate) struct Bulk {
    prefix: String,
    rate: u32,
    /// For each sender, one to each worker.
    connections: Vec<Vec<Connection>>,
    ledger: Mutex<BulkLedger>,
    sample: Mutex<Vec<(Job, Outcome)>>,
    /// A second's worth of jobs may be under way.
    room: Arc<Semaphore>,
    last_number: AtomicU64,
    committed: AtomicU64,
    has_given_up: AtomicBool,
}

#[derive(Clone)]
struct Job {
    number: u64,
    accounts: Vec<u32>,
    writes: bool,
}

impl Bulk {
    pub(crate) fn new(urls: &[String], credentials: &Credentials, rate: u32) -> Result<Arc<Self>> {
        let connect = |_| urls.iter().map(|url| Connection::new_with(url, credentials)).collect();
        let senders = 0..rate.div_ceil(RATE_PER_SENDER_MAX);
        Ok(Arc::new(Self {
            prefix: format!("verify-{:08x}-", rand::random::<u32>()),
            rate,
            connections: senders.map(connect).collect::<Result<_, _>>()?,
            ledger: Mutex::new(BulkLedger::new(rate * ACCOUNTS_PER_RATE)),
            sample: Mutex::default(),
            room: Arc::new(Semaphore::new(rate as usize)),
            last_number: AtomicU64::new(0),
            committed: AtomicU64::new(0),
            has_given_up: AtomicBool::new(false),
        }))
    }

    /// Starts jobs for as long as it is polled.
    pub(crate) async fn generate(self: &Arc<Self>, recorder: &Recorder) -> ! {
        let _senders: JoinSet<_> = self.connections.iter().map(|_| self.clone().send()).collect();
        let mut seconds = interval(Duration::from_secs(1));
        loop {
            let from_us = recorder.now_us();
            seconds.tick().await;
            let committed = self.committed.swap(0, Ordering::Relaxed);
            if committed > 0 {
                recorder.record(Event::Bulk { from_us, committed }).await;
            }
        }
    }

    async fn send(self: Arc<Self>) {
        let gap = Duration::from_secs(self.connections.len() as u64) / self.rate;
        let mut due = Instant::now();
        loop {
            sleep(TICK).await;
            let now = Instant::now();
            due = due.max(now - LAG_MAX);
            while due <= now {
                due += gap;
                let permit = self.room.clone().acquire_owned().await.expect("it is never closed");
                let bulk = self.clone();
                tokio::spawn(async move {
                    bulk.write().await;
                    drop(permit);
                });
            }
        }
    }

    async fn write(&self) -> Option<()> {
        let count = self.rate * ACCOUNTS_PER_RATE;
        let from = rand::random_range(0..count);
        let accounts = [from, (from + rand::random_range(1..count)) % count];
        let job = self.job(accounts.into(), true);
        let ledger = || self.ledger.lock();
        let first_places = accounts.map(|account| ledger().first_place(account));
        let (outcome, _) = self.insist(&job).await?;
        if let Some(places) = self.counts_in(&job, &outcome) {
            self.committed.fetch_add(1, Ordering::Relaxed);
            for (index, place) in places.into_iter().enumerate() {
                ledger().observe(job.number, accounts[index], first_places[index], place);
            }
        }
        if job.number.is_multiple_of(REPEAT_RATIO) {
            self.repeat(&job, &outcome).await;
            // A reservoir sample, so that early jobs are as likely to be in it as late ones.
            let (place, mut sample) =
                (rand::random_range(0..job.number / REPEAT_RATIO), self.sample.lock());
            if (sample.len() as u64) < SAMPLE_JOBS {
                sample.push((job, outcome));
            } else if let Some(sampled) = sample.get_mut(place as usize) {
                *sampled = (job, outcome);
            }
        }
        Some(())
    }

    async fn repeat(&self, job: &Job, outcome: &Outcome) {
        if let Some((again, replayed)) = self.insist(job).await
            && (again != *outcome || !replayed)
        {
            self.object(Anomaly::ChangedOutcome, job, format_args!("{outcome:?}, then {again:?}"));
        }
    }

    /// Waits for every job's outcome.
    pub(crate) async fn drain(&self) -> Result<()> {
        let drained = timeout(STALL_TIMEOUT, self.room.acquire_many(self.rate)).await;
        self.has_given_up.store(drained.is_err(), Ordering::Relaxed);
        drained.map(drop).context("bulk jobs were given up")
    }

    /// Reads every account, and sends the sample again. If jobs were given up, it does neither.
    pub(crate) async fn read_everything(&self) -> Result<()> {
        let count = self.rate * ACCOUNTS_PER_RATE;
        let firsts = (0..count).step_by(ACCOUNTS_PER_FINAL_READ as usize);
        let reads = futures::stream::iter(firsts).map(|first| {
            let accounts = first..count.min(first + ACCOUNTS_PER_FINAL_READ);
            timeout(STALL_TIMEOUT, self.read(accounts.collect()))
        });
        let stuck = "a final read of the bulk load got no answer";
        reads.buffer_unordered(FINAL_CALLS_MAX).try_collect::<()>().await.context(stuck)?;
        let sample = std::mem::take(&mut *self.sample.lock());
        let repeats = futures::stream::iter(sample)
            .map(async |(job, outcome)| timeout(STALL_TIMEOUT, self.repeat(&job, &outcome)).await);
        repeats.buffer_unordered(FINAL_CALLS_MAX).try_collect().await.context(stuck)
    }

    async fn read(&self, accounts: Vec<u32>) {
        while let job = self.job(accounts.clone(), false)
            && let Some((outcome, _)) = self.insist(&job).await
        {
            if let Some(counts) = self.counts_in(&job, &outcome) {
                let mut ledger = self.ledger.lock();
                return (job.accounts.into_iter().zip(counts))
                    .for_each(|(account, count)| ledger.observe_final(account, count));
            }
        }
    }

    pub(crate) async fn record_findings(&self, recorder: &Recorder) {
        let findings = std::mem::take(&mut self.ledger.lock().findings);
        recorder.record(Event::BulkFindings(findings)).await;
    }

    fn job(&self, accounts: Vec<u32>, writes: bool) -> Job {
        Job { number: self.last_number.fetch_add(1, Ordering::Relaxed) + 1, accounts, writes }
    }

    /// Tries one worker after another. Returns the outcome, and whether it was a replay.
    async fn insist(&self, job: &Job) -> Option<(Outcome, bool)> {
        let (Job { number, accounts, writes }, prefix) = (job, &self.prefix);
        let arguments =
            format!(r#"{{"prefix":"{prefix}","accounts":{accounts:?},"writes":{writes}}}"#);
        let operation = Operation::Run {
            workflow: "verify_bulk".into(),
            arguments: arguments.into(),
            id: Some(format!("{prefix}{number}").into()),
        };
        let (workers, began) =
            (&self.connections[*number as usize % self.connections.len()], Instant::now());
        while !self.has_given_up.load(Ordering::Relaxed) {
            let worker = &workers[rand::random_range(0..workers.len())];
            match worker.call(operation.clone(), CALL_TIMEOUT).await {
                Answer::Decided { outcome, replayed } => return Some((outcome, replayed)),
                Answer::Unknown(_) => {}
                Answer::Refused(problem) => {
                    self.object(Anomaly::RefusedWithId, job, format_args!("{problem:?}"))
                }
                answer => self.object(Anomaly::MistakenIdentity, job, format_args!("{answer:?}")),
            }
            sleep((began.elapsed() / 4).clamp(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX)).await;
        }
        None
    }

    /// What each account's count was before the job. `None` if that had no effects.
    fn counts_in(&self, job: &Job, outcome: &Outcome) -> Option<Vec<u32>> {
        let counts = match outcome {
            Outcome::Committed { result } => serde_json::from_slice::<Vec<u32>>(result).ok(),
            Outcome::Aborted { code, .. } if code == "limit_exceeded" => return None,
            Outcome::Aborted { .. } => None,
        };
        let counts = counts.filter(|counts| counts.len() == job.accounts.len());
        if counts.is_none() {
            self.object(Anomaly::Garbage, job, format_args!("{outcome:?}"));
        }
        counts
    }

    fn object(&self, anomaly: Anomaly, job: &Job, answer: impl std::fmt::Display) {
        let explanation = format!("bulk job {} got {answer}", job.number);
        self.ledger.lock().findings.add(anomaly, &[], explanation);
    }
}
