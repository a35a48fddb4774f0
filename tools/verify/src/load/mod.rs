//! The clients: an open loop of tasks, the probes between them, and the final reads.
//!
//! Tasks go to every worker alike, however sick, since a paused or cut-off
//! holder can only give a wrong answer if it is asked. Every call is awaited to
//! its end, so that no request is missing from the history.

mod bulk;
mod caller;
mod deadlines;
mod follower;
mod guests;
mod posts;
mod readout;
mod rotation;
mod trails;
mod trials;
pub(crate) mod values;
mod visitors;
mod warehouse;
mod watchers;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{FutureExt, join_all};
use futures::stream::{FuturesUnordered, StreamExt};
use leaseflow_client::Credentials;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout};

pub(crate) use self::bulk::Bulk;
use self::caller::{Caller, Envelope};
pub(crate) use self::deadlines::Deadlines;
pub(crate) use self::follower::Follower;
pub(crate) use self::guests::Guests;
pub(crate) use self::posts::Posts;
pub(crate) use self::rotation::keep_rotating;
pub(crate) use self::trials::Trials;
pub(crate) use self::visitors::Visitors;
pub(crate) use self::watchers::Watchers;
use crate::history::{Mirror, Purpose, Recorder, Request};
use crate::workload::{BANK_COUNT, HOT_KEYS, Job, Manner, Mix, Number, Step, Task};

/// Tasks under way. At the bound the load waits, and so stops being an open loop.
const TASKS_MAX: u32 = 8192;
/// Longer than a short pause, so that a holder which wakes still has requests to answer.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// After this, a request with an id is also sent to another worker.
const HEDGE_DELAY: Duration = Duration::from_millis(250);
const COPIES_MAX: usize = 3;
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(20);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);
/// Racing requests start within about one commit of each other.
const RACE_WINDOW: Duration = Duration::from_millis(8);
/// A healed cluster that finishes no task for this long is stuck.
const STALL_TIMEOUT: Duration = Duration::from_secs(100);
const LISTS_PER_FINAL_READ: usize = 32;
const FINAL_CALLS_MAX: usize = 256;

pub(crate) struct Load {
    caller: Caller,
    tasks: Arc<Semaphore>,
    last_number: AtomicU32,
    ids: Mutex<Vec<Number>>,
    has_given_up: AtomicBool,
}

impl Load {
    pub(crate) fn new(
        urls: &[String],
        credentials: &Credentials,
        recorder: Recorder,
    ) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            caller: Caller::new(urls, credentials, recorder)?,
            tasks: Arc::new(Semaphore::new(TASKS_MAX as usize)),
            last_number: AtomicU32::new(0),
            ids: Mutex::default(),
            has_given_up: AtomicBool::new(false),
        }))
    }

    /// The same load, for the final reads of a copy of the cluster.
    pub(crate) fn at(
        &self,
        mirror: Mirror,
        urls: &[String],
        credentials: &Credentials,
    ) -> Result<Self> {
        let mut caller = Caller::new(urls, credentials, self.caller.recorder.clone())?;
        (caller.prefix, caller.mirror) = (self.full_name(""), Some(mirror));
        Ok(Self {
            caller,
            tasks: self.tasks.clone(),
            last_number: self.last_number.load(Ordering::Relaxed).into(),
            ids: self.ids.lock().clone().into(),
            has_given_up: AtomicBool::new(false),
        })
    }

    /// The cluster's name for one of the workload's keys.
    pub(crate) fn full_name(&self, key: &str) -> String {
        format!("{}{key}", self.caller.prefix)
    }

    pub(crate) async fn open_banks(&self) -> Result<()> {
        let open = |bank| self.run_with_id(self.envelope(Purpose::Probe, 0), Job::Open { bank });
        let opened = timeout(STALL_TIMEOUT, join_all((0..BANK_COUNT).map(open))).await;
        ensure!(opened.is_ok(), "the cluster ran no workflow for {STALL_TIMEOUT:?}");
        Ok(())
    }

    /// Starts `rate` tasks a second, for as long as it is polled.
    pub(crate) async fn generate(self: &Arc<Self>, mix: &mut Mix, rate: u32) -> ! {
        let mut ticks = interval(Duration::from_secs(1) / rate);
        // Catching up after the bound was reached would add an overload to the fault.
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            let (load, task) = (self.clone(), mix.next_task());
            self.start(async move { load.perform(task).await }).await;
        }
    }

    /// Whether the hot keys take a write by way of `worker`, within `patience`.
    pub(crate) async fn probe(self: &Arc<Self>, worker: usize, patience: Duration) -> bool {
        let (load, job) = (self.clone(), Job::lists(HOT_KEYS.map(Step::append)));
        let envelope = self.envelope(Purpose::Probe, worker);
        let probe = async move { load.run_with_id(envelope, job).await };
        timeout(patience, async { self.start(probe).await.await }).await.is_ok()
    }

    /// Waits for every task. Fails if they stopped finishing, and were given up.
    pub(crate) async fn drain(&self) -> Result<()> {
        let mut free = self.tasks.available_permits();
        let mut progress = Instant::now();
        while free < TASKS_MAX as usize {
            sleep(RETRY_PAUSE_MIN).await;
            if std::mem::replace(&mut free, self.tasks.available_permits()) != free {
                progress = Instant::now();
            } else if progress.elapsed() > STALL_TIMEOUT {
                self.give_up();
            }
        }
        self.ensure_patience_lasted()
    }

    /// Reads every list and counter, audits every bank, and looks up every id ever sent.
    pub(crate) async fn read_everything(&self, mixes: [&Mix; 2]) -> Result<()> {
        let lookups = self.ids.lock().clone().into_iter().map(|id| {
            let envelope = self.envelope(Purpose::Final, id as usize);
            (Envelope { number: id, ..envelope }, Request::Outcome { id })
        });
        let lists = mixes.map(Mix::lists).concat();
        let reads = lists.chunks(LISTS_PER_FINAL_READ).map(|keys| keys.iter().map(Step::read));
        let audits = (0..BANK_COUNT).map(|bank| Job::Audit { bank });
        let jobs =
            reads.map(Job::lists).chain(audits).chain([Job::read_counters()]).enumerate().map(
                |(index, job)| {
                    let envelope = self.envelope(Purpose::Final, index);
                    (envelope, Request::Run { id: Some(envelope.number), job })
                },
            );
        let calls = jobs.chain(lookups).take_while(|_| !self.has_given_up());
        let mut calls = futures::stream::iter(calls)
            .map(async |(envelope, request)| self.insist(envelope, &request).await)
            .buffer_unordered(FINAL_CALLS_MAX);
        loop {
            match timeout(STALL_TIMEOUT, calls.next()).await {
                Ok(Some(())) => {}
                Ok(None) => return self.ensure_patience_lasted(),
                Err(_) => self.give_up(),
            }
        }
    }

    /// Stops retrying. Calls already made still run to their end.
    pub(crate) fn give_up(&self) {
        self.has_given_up.store(true, Ordering::Relaxed);
    }

    /// Also restores it, so that the final reads may still show what was lost.
    fn ensure_patience_lasted(&self) -> Result<()> {
        ensure!(!self.has_given_up.swap(false, Ordering::Relaxed), "requests were given up");
        Ok(())
    }

    fn has_given_up(&self) -> bool {
        self.has_given_up.load(Ordering::Relaxed)
    }

    async fn start(&self, task: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        let permit = self.tasks.clone().acquire_owned().await.expect("it is never closed");
        tokio::spawn(async move {
            task.await;
            drop(permit);
        })
    }

    async fn perform(&self, Task { worker, manner }: Task) {
        let first = self.envelope(Purpose::Shared, worker);
        let (id, elsewhere) = (first.number, self.at_another_worker(first));
        match manner {
            Manner::Get(key) => _ = self.caller.call(first, &Request::Get { key }).await,
            Manner::Once(job) => _ = self.caller.call(first, &Request::Run { id: None, job }).await,
            Manner::Hasty(job) => {
                self.caller.call(hasty(first), &Request::Run { id: None, job }).await;
            }
            Manner::Impatient(job) => {
                let request = Request::Run { id: Some(id), job: job.clone() };
                self.caller.call(hasty(first), &request).await;
                self.run_with_id(elsewhere, job).await;
            }
            Manner::Retried(job) => self.run_with_id(first, job).await,
            Manner::Private(job) => {
                self.run_with_id(Envelope { purpose: Purpose::Private, ..first }, job).await;
            }
            Manner::Copied(job) => {
                let copy = Request::Run { id: Some(id), job: job.clone() };
                let third = self.at_another_worker(elsewhere);
                let copies = [elsewhere, third].map(|to| self.caller.call(to, &copy));
                tokio::join!(self.run_with_id(first, job), join_all(copies));
            }
            Manner::Cancelled(job) => {
                let cancel = Request::Cancel { id };
                race(self.run_with_id(first, job), self.insist(elsewhere, &cancel)).await;
            }
            Manner::Watched(job) => {
                let lookup = Request::Outcome { id };
                race(self.run_with_id(first, job), self.insist(elsewhere, &lookup)).await;
                self.insist(elsewhere, &lookup).await;
            }
            Manner::Contested(job, rival) => {
                let second = self.envelope(Purpose::Shared, elsewhere.worker);
                let rival = Request::Run { id: Some(id), job: rival };
                race(self.run_with_id(first, job), self.insist(second, &rival)).await;
            }
        }
    }

    async fn run_with_id(&self, envelope: Envelope, job: Job) {
        self.ids.lock().push(envelope.number);
        self.insist(envelope, &Request::Run { id: Some(envelope.number), job }).await;
    }

    /// Sends copies of `request` until one has a final answer, as a careful client would.
    async fn insist(&self, mut envelope: Envelope, request: &Request) {
        let began = Instant::now();
        // In proportion, so that retrying adds at most a quarter to a long wait.
        let pause = || (began.elapsed() / 4).clamp(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
        let mut copies = FuturesUnordered::from_iter([self.caller.call(envelope, request)]);
        let mut next_copy = began + HEDGE_DELAY;
        while !self.has_given_up() {
            tokio::select! {
                Some(is_final) = copies.next() => {
                    if is_final {
                        break;
                    }
                    next_copy = next_copy.min(Instant::now() + pause());
                }
                () = sleep_until(next_copy), if copies.len() < COPIES_MAX => {
                    if matches!(envelope.purpose, Purpose::Shared | Purpose::Final) {
                        envelope = self.at_another_worker(envelope);
                    }
                    copies.push(self.caller.call(envelope, request));
                    next_copy = Instant::now() + HEDGE_DELAY.max(pause());
                }
            }
        }
        copies.count().await;
    }

    fn envelope(&self, purpose: Purpose, worker: usize) -> Envelope {
        let number = self.last_number.fetch_add(1, Ordering::Relaxed) + 1;
        let worker = worker % self.caller.worker_count();
        Envelope { number, purpose, worker, timeout: CALL_TIMEOUT }
    }

    fn at_another_worker(&self, envelope: Envelope) -> Envelope {
        let count = self.caller.worker_count();
        let worker = (envelope.worker + rand::random_range(1..count.max(2))) % count;
        Envelope { worker, ..envelope }
    }
}

fn hasty(envelope: Envelope) -> Envelope {
    let timeout = race_delay().max(Duration::from_millis(1));
    Envelope { purpose: Purpose::Probe, timeout, ..envelope }
}

fn race_delay() -> Duration {
    RACE_WINDOW.mul_f64(rand::random())
}

/// Runs both, with either a little ahead.
async fn race(one: impl Future<Output = ()>, other: impl Future<Output = ()>) {
    tokio::join!(sleep(race_delay()).then(|()| one), sleep(race_delay()).then(|()| other));
}
