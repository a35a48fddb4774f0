//! Jobs that look at keys which expire, and give some another life.
//!
//! Half go to a few keys, and so come close to each deadline. The rest go to so many that the store
//! may drop one before it is next looked at. All is checked as it arrives.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures::{StreamExt, stream};
use leaseflow_client::{Answer, Connection, Credentials, Operation, Outcome};
use leaseflow_judge::expiry::{Lives, Sighting, TOLERANCE_MS};
use leaseflow_judge::{Anomaly, Findings, Number};
use parking_lot::Mutex;
use serde_json::json;
use tokio::time::sleep;

use super::CALL_TIMEOUT;
use crate::Feature;
use crate::history::{Event, Recorder};

const PAUSE: Duration = Duration::from_millis(10);
const LOOKS_MAX: usize = 1024;
const KEY_COUNTS: [u32; 2] = [2, 4096];

pub(crate) struct Deadlines {
    prefix: String,
    workers: Vec<Connection>,
    /// Only those of a cluster that somebody else has started can be.
    may_have_wrong_clocks: bool,
    judged: Mutex<(Lives, Findings)>,
}

impl Deadlines {
    pub(crate) fn new(
        urls: &[String],
        credentials: &Credentials,
        may_have_wrong_clocks: bool,
    ) -> Result<Self> {
        let connect = |url: &String| Ok(Connection::new_with(url, credentials)?);
        Ok(Self {
            prefix: format!("verify-{:08x}-", rand::random::<u32>()),
            workers: urls.iter().map(connect).collect::<Result<_>>()?,
            may_have_wrong_clocks,
            judged: Mutex::default(),
        })
    }

    /// Looks for as long as it is polled.
    pub(crate) async fn generate(&self, recorder: &Recorder) -> ! {
        let numbers = stream::iter(0..).then(async |number| (sleep(PAUSE).await, number).1);
        numbers.for_each_concurrent(LOOKS_MAX, |number| self.look(number, recorder)).await;
        unreachable!("the numbers never end")
    }

    pub(crate) async fn record_findings(&self, recorder: &Recorder) {
        let findings = std::mem::take(&mut self.judged.lock().1);
        recorder.record(Event::BulkFindings(findings)).await;
    }

    async fn look(&self, number: Number, recorder: &Recorder) {
        let arguments = json!({
            "prefix": self.prefix,
            "number": number,
            "key": rand::random_range(0..KEY_COUNTS[number as usize % 2]),
            "ttlMs": rand::random_ratio(2, 5).then(|| rand::random_range(20..1000)),
            "abort": rand::random_ratio(2, 5),
        });
        let (workflow, arguments) = ("verify_look".into(), arguments.to_string().into());
        let worker = &self.workers[rand::random_range(0..self.workers.len())];
        let (sent_us, sent_ms) = (recorder.now_us(), unix_ms());
        let answer = worker.call(Operation::Run { workflow, arguments, id: None }, CALL_TIMEOUT);
        let Answer::Decided { outcome, .. } = answer.await else { return };
        let testimony = match &outcome {
            Outcome::Committed { result } => &result[..],
            Outcome::Aborted { message, .. } => message.as_bytes(),
        };
        let passed_ms = unix_ms() + TOLERANCE_MS;
        let (lives, findings) = &mut *self.judged.lock();
        match serde_json::from_slice::<Option<Sighting>>(testimony) {
            Ok(Some(mut seen)) => {
                recorder.count(Feature::Expiry, seen.found.is_none().into());
                if self.may_have_wrong_clocks {
                    seen.now_ms = reached_ms(seen.now_ms, sent_ms, passed_ms);
                }
                lives.observe(seen, [sent_us, recorder.now_us()], passed_ms, findings);
            }
            Ok(None) => {}
            Err(_) => findings.add(Anomaly::Garbage, &[], format!("a look gave {outcome:?}")),
        }
    }
}

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// A time that had come when a job ran. A `tx.now` after the job's answer shows that its worker's
/// clock is ahead, and one clock must end no key's life. That job is judged by when it was sent.
fn reached_ms(tx_now_ms: u64, sent_ms: u64, passed_ms: u64) -> u64 {
    if tx_now_ms > passed_ms { sent_ms } else { tx_now_ms }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_job_that_is_dated_after_its_answer_is_judged_by_when_it_was_sent() {
        let reached = [900, 1500, 2000, 2001].map(|tx_now_ms| reached_ms(tx_now_ms, 1000, 2000));
        assert_eq!(reached, [900, 1500, 2000, 1000]);
    }
}
