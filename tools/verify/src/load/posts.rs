//! Jobs that emit events and schedule timers, and a consumer at each worker.
//!
//! Consumers let one event in ten go unacknowledged, so that it must be offered again. All is
//! checked as it arrives, by [`PostLedger`], and only the findings are recorded.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use leaseflow_client::{Answer, Connection, Credentials, Operation, Outcome};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::Semaphore;
use tokio::time::{MissedTickBehavior, interval, sleep};

use super::{CALL_TIMEOUT, RETRY_PAUSE_MAX, RETRY_PAUSE_MIN, STALL_TIMEOUT};
use crate::check::{Notice, PostLedger};
use crate::history::{Event, Recorder};

const POSTS_MAX: usize = 4096;
const LEASE_MS: u64 = 1000;
const TIMER_DELAY_MS_MAX: u64 = 3000;

pub(crate) struct Posts {
    prefix: String,
    rate: u32,
    workers: Vec<Connection>,
    http: reqwest::Client,
    room: Arc<Semaphore>,
    has_given_up: AtomicBool,
    ledger: Mutex<PostLedger>,
}

#[derive(Deserialize)]
struct Received {
    events: Vec<Delivery>,
}

#[derive(Deserialize)]
struct Delivery {
    id: String,
    value: Notice,
}

impl Posts {
    pub(crate) fn new(urls: &[String], credentials: &Credentials, rate: u32) -> Result<Arc<Self>> {
        let connect = |url: &String| Ok(Connection::new_with(url, credentials)?);
        Ok(Arc::new(Self {
            prefix: format!("verify-{:08x}-", rand::random::<u32>()),
            rate,
            workers: urls.iter().map(connect).collect::<Result<_>>()?,
            http: credentials.http(&urls[0])?.timeout(CALL_TIMEOUT).build()?,
            room: Arc::new(Semaphore::new(POSTS_MAX)),
            has_given_up: AtomicBool::new(false),
            ledger: Mutex::default(),
        }))
    }

    /// Posts and consumes, for as long as it is polled.
    pub(crate) async fn generate(self: &Arc<Self>) -> ! {
        let posting = async {
            let mut ticks = interval(Duration::from_secs(1) / self.rate.max(1));
            ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
            for number in 0.. {
                ticks.tick().await;
                let permit = self.room.clone().acquire_owned().await;
                let posts = self.clone();
                tokio::spawn(async move { (posts.post(number).await, drop(permit)) });
            }
        };
        if self.rate > 0 {
            tokio::join!(posting, self.consume_everywhere());
        }
        std::future::pending().await
    }

    /// Consumes until every post has its outcome, and every event has come or seems lost.
    pub(crate) async fn drain(&self) -> Result<()> {
        let waiting = async {
            let (mut least, mut progress) = (usize::MAX, Instant::now());
            while least > 0 && progress.elapsed() < STALL_TIMEOUT {
                sleep(RETRY_PAUSE_MAX / 4).await;
                // A post that commits is owed two events.
                let open = POSTS_MAX - self.room.available_permits();
                let left = 3 * open + self.ledger.lock().owed().count();
                if left < least {
                    (least, progress) = (left, Instant::now());
                }
            }
            // Anything that should not come would do so by now.
            sleep(Duration::from_millis(LEASE_MS)).await;
        };
        if self.rate > 0 {
            tokio::select! {
                () = waiting => {}
                () = self.consume_everywhere() => {}
            }
        }
        self.has_given_up.store(true, Ordering::Relaxed);
        self.ledger.lock().finish();
        ensure!(self.room.available_permits() == POSTS_MAX, "posts were given up");
        Ok(())
    }

    pub(crate) async fn record_findings(&self, recorder: &Recorder) {
        self.has_given_up.store(true, Ordering::Relaxed);
        let findings = std::mem::take(&mut self.ledger.lock().findings);
        recorder.record(Event::BulkFindings(findings)).await;
    }

    async fn post(&self, number: u64) {
        let (prefix, began) = (&self.prefix, Instant::now());
        let after_ms = rand::random_range(0..=TIMER_DELAY_MS_MAX);
        let arguments = json!({"prefix": prefix, "number": number, "afterMs": after_ms});
        let operation = Operation::Run {
            workflow: "verify_post".into(),
            arguments: arguments.to_string().into(),
            id: Some(format!("{prefix}{number}").into()),
        };
        while !self.has_given_up.load(Ordering::Relaxed) {
            let worker = &self.workers[rand::random_range(0..self.workers.len())];
            if let Answer::Decided { outcome, .. } =
                worker.call(operation.clone(), CALL_TIMEOUT).await
            {
                let has_committed = matches!(outcome, Outcome::Committed { .. });
                return self.ledger.lock().observe_outcome(number, has_committed);
            }
            sleep((began.elapsed() / 4).clamp(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX)).await;
        }
    }

    async fn consume_everywhere(&self) {
        let consume = async |worker| {
            loop {
                if self.consume(worker).await.is_err() {
                    sleep(RETRY_PAUSE_MAX / 4).await;
                }
            }
        };
        join_all(self.workers.iter().map(consume)).await;
    }

    /// Receives at `worker`, and acknowledges at any.
    async fn consume(&self, worker: &Connection) -> Result<()> {
        let call = async |worker: &Connection, verb, body: serde_json::Value| {
            let url = format!("{}/v1/topics/{}events/{verb}", worker.url(), self.prefix);
            self.http
                .post(url)
                .body(body.to_string())
                .send()
                .await?
                .error_for_status()?
                .bytes()
                .await
        };
        let (asked, max) = (Instant::now(), [3, 1000][rand::random_range(0..2)]);
        let ask = json!({"max": max, "waitMs": 500, "leaseMs": LEASE_MS});
        let Received { mut events } = serde_json::from_slice(&call(worker, "receive", ask).await?)?;
        for Delivery { id, value } in &events {
            self.ledger.lock().observe_delivery(id, *value, asked);
        }
        events.retain(|_| rand::random_ratio(9, 10));
        let release = |acknowledged| {
            let mut ledger = self.ledger.lock();
            events.iter().for_each(|event| ledger.observe_release(event.value, acknowledged));
        };
        release(None);
        let ids: Vec<_> = events.iter().map(|event| &event.id).collect();
        let other = &self.workers[rand::random_range(0..self.workers.len())];
        call(other, "ack", json!({"ids": ids})).await?;
        release(Some(Instant::now()));
        Ok(())
    }
}
