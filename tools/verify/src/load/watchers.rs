//! Clients that watch counts which only rise, some seldom and some all the time.
//!
//! No watcher may be told less than was acknowledged before it asked. Once every fault is healed,
//! each must be told the last count, and its waits are too long for a timeout to bring that about.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use leaseflow_client::{Answer, Connection, Credentials, Operation, Outcome, Value};
use leaseflow_protocol::request::Mode;
use serde::Deserialize;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{CALL_TIMEOUT, STALL_TIMEOUT};
use crate::Feature;
use crate::history::Recorder;

const KEY_COUNT: usize = 16;
const WATCHER_COUNT: usize = 3 * KEY_COUNT;
const PAUSE: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const RAISES_MAX: usize = 256;
const WAIT: Duration = Duration::from_secs(3600);

pub(crate) struct Watchers {
    prefix: String,
    workers: Vec<Connection>,
    /// The highest count of each key that anybody has been told.
    known: [AtomicU64; KEY_COUNT],
    /// What each watcher was last told.
    told: [AtomicU64; WATCHER_COUNT],
}

#[derive(Deserialize)]
struct Told {
    result: u64,
    digest: String,
}

impl Watchers {
    pub(crate) fn new(urls: &[String], credentials: &Credentials) -> Result<Arc<Self>> {
        let connect = |url: &String| Ok(Connection::new_with(url, credentials)?);
        Ok(Arc::new(Self {
            prefix: format!("verify-{:08x}-watched/", rand::random::<u32>()),
            workers: urls.iter().map(connect).collect::<Result<_>>()?,
            known: Default::default(),
            told: [const { AtomicU64::new(0) }; WATCHER_COUNT],
        }))
    }

    /// They watch until this is dropped.
    pub(crate) fn start(self: &Arc<Self>, recorder: &Recorder) -> JoinSet<bool> {
        JoinSet::from_iter((0..WATCHER_COUNT).map(|watcher| {
            let (watchers, recorder) = (self.clone(), recorder.clone());
            async move { recorder.note(watchers.watch(watcher, &recorder).await).await }
        }))
    }

    /// Raises counts for as long as it is polled, those of the first keys most often.
    pub(crate) async fn generate(&self) -> ! {
        let keys = stream::repeat(()).then(async |()| {
            sleep(PAUSE).await;
            (rand::random::<f64>().powi(3) * KEY_COUNT as f64) as usize
        });
        keys.for_each_concurrent(RAISES_MAX, async |key| _ = self.raise(key).await).await;
        unreachable!("the keys never end")
    }

    /// Raises each count once more, and waits until every watcher has been told.
    pub(crate) async fn drain(&self) -> Result<()> {
        let catch_up = async |key: usize| {
            while !self.raise(key).await {
                sleep(RETRY_PAUSE).await;
            }
            let own = || self.told.iter().skip(key).step_by(KEY_COUNT);
            while own().any(|told| told.load(SeqCst) < self.known[key].load(SeqCst)) {
                sleep(PAUSE).await;
            }
        };
        let (all, Self { known, told, .. }) = (join_all((0..KEY_COUNT).map(catch_up)), self);
        let missed = || format!("the counts are {known:?}, but their watchers have {told:?}");
        timeout(STALL_TIMEOUT, all).await.map(drop).with_context(missed)
    }

    async fn watch(&self, watcher: usize, recorder: &Recorder) -> Result<()> {
        let (key, mut seen) = (watcher % KEY_COUNT, String::new());
        loop {
            let (workflow, arguments) = ("verify_watched".into(), self.arguments(key));
            let mode = Mode::Watch(seen.clone());
            let watch = Operation::RunWith { workflow, arguments, id: None, mode };
            let known = self.known[key].load(SeqCst);
            match self.any_worker().call(watch, WAIT).await {
                Answer::Found(Some(json)) => {
                    let Told { result, digest } = serde_json::from_slice(&json)?;
                    ensure!(result >= known, "a watch of {key} went back from {known} to {result}");
                    self.known[key].fetch_max(result, SeqCst);
                    self.told[watcher].store(result, SeqCst);
                    recorder.count(Feature::Watches, 1);
                    seen = digest;
                }
                Answer::Refused(_) | Answer::Unknown(_) => sleep(RETRY_PAUSE).await,
                // A pause can use up any run's time.
                Answer::Decided { outcome: Outcome::Aborted { code, .. }, .. }
                    if code == "limit_exceeded" => {}
                other => bail!("a watch of {key} gave {other:?}"),
            }
        }
    }

    /// Says whether that was acknowledged.
    async fn raise(&self, key: usize) -> bool {
        let (workflow, arguments) = ("verify_raise".into(), self.arguments(key));
        let raise = Operation::Run { workflow, arguments, id: None };
        let answer = self.any_worker().call(raise, CALL_TIMEOUT).await;
        let Answer::Decided { outcome: Outcome::Committed { result }, .. } = answer else {
            return false;
        };
        serde_json::from_slice(&result)
            .map(|count| self.known[key].fetch_max(count, SeqCst))
            .is_ok()
    }

    fn arguments(&self, key: usize) -> Value {
        json!({"prefix": self.prefix, "key": key}).to_string().into()
    }

    fn any_worker(&self) -> &Connection {
        &self.workers[rand::random_range(0..self.workers.len())]
    }
}
