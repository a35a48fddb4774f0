//! Consumers of the event that each settle emits under `--events`, one at each worker.
//!
//! An event's delay runs from its `tx.now`, which is when its request arrived. So it includes the
//! commit, and is only as good as the machines' clocks agree.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use hdrhistogram::Histogram;
use leaseflow_client::unix_ms;
use serde::Deserialize;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{ADMIN_TIMEOUT, Testbed};
use crate::finding::Finding;
use crate::finding::Goal::AtMost;

const P99_MS_MAX: f64 = 100.0;
const RECEIVE: &str = r#"{"max": 5000, "waitMs": 1000}"#;
/// With no event for this long, the last has come.
const QUIET: Duration = Duration::from_secs(1);

/// In milliseconds, by the Unix second of the settle.
type Delays = Mutex<BTreeMap<u64, Histogram<u64>>>;

/// They stop when this is dropped.
pub(crate) struct Consumers {
    delays: Arc<Delays>,
    _tasks: JoinSet<()>,
}

#[derive(Deserialize)]
struct Received<'a> {
    #[serde(borrow)]
    events: Vec<Event<'a>>,
}

#[derive(Deserialize)]
struct Event<'a> {
    id: &'a str,
    value: Settled,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Settled {
    at_ms: u64,
}

impl Consumers {
    pub(crate) fn start(testbed: &Testbed) -> Result<Self> {
        let http = testbed.http()?.timeout(ADMIN_TIMEOUT).build()?;
        let (delays, mut tasks) = (Arc::<Delays>::default(), JoinSet::new());
        for url in &testbed.worker_urls {
            let (http, delays) = (http.clone(), delays.clone());
            let topic = format!("{url}/v1/topics/settled");
            tasks.spawn(async move {
                loop {
                    if consume(&http, &topic, &delays).await.is_err() {
                        sleep(QUIET / 20).await;
                    }
                }
            });
        }
        Ok(Self { delays, _tasks: tasks })
    }

    /// Waits for the last event, and reports on the last `seconds` of them.
    pub(crate) async fn finish(self, seconds: u32) -> Vec<Finding> {
        let delays = || self.delays.lock().expect("recording does not panic");
        let count = || delays().values().map(Histogram::len).sum::<u64>();
        let mut counted = None;
        while counted.replace(count()) != counted {
            sleep(QUIET).await;
        }
        let mut all = new_histogram();
        // The very last second is only part of one.
        delays().values().rev().skip(1).take(seconds as usize).for_each(|second| all += second);
        let quantile_ms = |quantile| all.value_at_quantile(quantile) as f64;
        vec![
            Finding::plain("events delivered", all.len() as f64 / f64::from(seconds), "a second"),
            Finding::plain("  p50 from request to consumer", quantile_ms(0.5), "ms"),
            Finding::new("  p99", quantile_ms(0.99), "ms", AtMost(P99_MS_MAX)),
        ]
    }
}

fn new_histogram() -> Histogram<u64> {
    Histogram::new(2).expect("two digits are allowed")
}

async fn consume(http: &reqwest::Client, topic: &str, delays: &Delays) -> Result<()> {
    let response = http.post(format!("{topic}/receive")).body(RECEIVE).send().await?;
    let (body, now_ms) = (response.error_for_status()?.bytes().await?, unix_ms());
    let Received { events } = serde_json::from_slice(&body)?;
    {
        let mut delays = delays.lock().expect("recording does not panic");
        for Settled { at_ms } in events.iter().map(|event| &event.value) {
            *delays.entry(at_ms / 1000).or_insert_with(new_histogram) +=
                now_ms.saturating_sub(*at_ms);
        }
    }
    let ids: Vec<_> = events.iter().map(|event| event.id).collect();
    let body = json!({ "ids": ids }).to_string();
    http.post(format!("{topic}/ack")).body(body).send().await?.error_for_status()?;
    Ok(())
}
