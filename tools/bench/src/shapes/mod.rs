//! Applications that are not Kestrel's: other shapes of work, each in an open loop of its own.
//!
//! Requests enter at random workers, and are sent once. One that is refused is infinitely late.
//! Each [`shape`] has keys that count their writes, by which [`counts`] judges every answer.

mod counts;
mod shape;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use leaseflow_client::{Answer, Operation, Outcome, Pool, new_id};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::counts::Counts;
use self::shape::Request;
pub(crate) use self::shape::Shape;
use crate::args::LoadArgs;
use crate::check::Books;
use crate::finding::Finding;
use crate::finding::Goal::AtMost;
use crate::load::{Waits, on_own_thread};
use crate::meter::{Metric, Reading};
use crate::system::Subject;
use crate::testbed::Testbed;
use crate::timer::Timer;

const P99_MS_MAX: f64 = 25.0;
const USUAL_RATE: u32 = 5_000;
const USUAL_SECONDS: u32 = 60;
const TIMEOUT: Duration = Duration::from_secs(2);
/// Keys that are loaded, or read back, in one request.
const BATCH_KEYS: usize = 64;
const BATCHES_AT_ONCE: usize = 16;

#[derive(Clone, Copy)]
struct Run {
    shape: Shape,
    seed: u64,
    rate: f64,
    warm_up: Duration,
    length: Duration,
}

/// Of the requests that were due after the warm-up.
#[derive(Default)]
struct Tally {
    reads: Waits,
    writes: Waits,
    undecided: u64,
}

pub(crate) async fn run(
    shape: Shape,
    seed: u64,
    args: &LoadArgs,
    testbed: &Testbed,
) -> Result<(Vec<Finding>, Books)> {
    let [warm_up, length] = [args.warm_up, args.seconds.unwrap_or(USUAL_SECONDS)]
        .map(|seconds| Duration::from_secs(seconds.into()));
    let run = Run { shape, seed, rate: args.rate.unwrap_or(USUAL_RATE).into(), warm_up, length };
    testbed.deploy_sources(&[("shapes.ts", include_str!("shapes.ts"))], "shapes.ts").await?;
    run.open(testbed).await?;

    let (connect, mut meter) = (testbed.pool_connector(), testbed.meter()?);
    let metering = async {
        tokio::time::sleep(warm_up).await;
        let before = meter.read().await;
        tokio::time::sleep(length).await;
        Ok(meter.read().await - before)
    };
    let sending = on_own_thread(async move || run.send(&connect()?).await);
    let ((tally, mut counts), change) = tokio::try_join!(sending, metering)?;
    if !args.answers_only {
        run.audit(testbed, &mut counts).await?;
    }
    let (were_read, accounts) = (!args.answers_only, shape.key_count().into());
    let books = Books { were_read, accounts, violations: counts.violations, ..Books::default() };
    Ok((tally.findings(change, length), books))
}

impl Run {
    fn name(self, key: u32) -> String {
        format!("item:{:016x}", xxh3_64_with_seed(&key.to_le_bytes(), self.seed))
    }

    fn batches(self) -> impl Iterator<Item = Vec<u32>> {
        let count = self.shape.key_count();
        (0..count).step_by(BATCH_KEYS).map(move |first| (first..count).take(BATCH_KEYS).collect())
    }

    fn operation(self, request: &Request) -> Operation {
        let keys: Vec<_> = request.named.iter().map(|key| self.name(*key)).collect();
        Operation::Run {
            workflow: if request.is_write { "write" } else { "read" }.into(),
            arguments: json!({ "keys": keys }).to_string().into(),
            id: request.is_write.then(new_id),
        }
    }

    async fn open(self, testbed: &Testbed) -> Result<()> {
        let mut random = SmallRng::seed_from_u64(self.seed);
        let imports = self.batches().map(|keys| {
            let mut value = |key| self.shape.opening_value(key, |it| self.name(it), &mut random);
            let pairs: Vec<_> =
                keys.iter().map(|key| (self.name(*key), value(*key).into())).collect();
            testbed.client().import(pairs)
        });
        Ok(stream::iter(imports).buffer_unordered(BATCHES_AT_ONCE).try_collect().await?)
    }

    /// There is a pool for each zone.
    async fn send(self, pools: &[Pool]) -> Result<(Tally, Counts)> {
        let (mut random, mut timer) = (SmallRng::seed_from_u64(self.seed), Timer::new()?);
        let (mut tally, mut counts) = (Tally::default(), Counts::new(self.shape));
        let (start, mut due, mut open) = (Instant::now(), Duration::ZERO, FuturesUnordered::new());
        loop {
            tokio::select! {
                Some((due, request, floors, answer)) = open.next() => {
                    let (floors, wait): (Vec<u32>, _) = (floors, start.elapsed().saturating_sub(due));
                    let is_decided = judge(&mut counts, &request, &floors, answer);
                    if due >= self.warm_up {
                        tally.record(&request, is_decided.then_some(wait));
                    }
                }
                woken = timer.sleep_until(start + due), if due < self.warm_up + self.length => {
                    woken?;
                    let now = start.elapsed();
                    while due <= now {
                        let request = self.shape.draw(&mut random);
                        let (floors, operation) = (counts.record_sent(&request), self.operation(&request));
                        let entry = random.random_range(0..pools[0].connections().len());
                        let answer = pools[entry % pools.len()].call(entry, operation, TIMEOUT);
                        open.push(async move { (due, request, floors, answer.await) });
                        due += Duration::from_secs_f64(random.sample::<f64, _>(Exp1) / self.rate_at(due));
                    }
                }
                else => return Ok((tally, counts)),
            }
        }
    }

    /// It rises over the first half of the warm-up.
    fn rate_at(self, time: Duration) -> f64 {
        let share =
            if time < self.warm_up { 2.0 * time.div_duration_f64(self.warm_up) } else { 1.0 };
        self.rate * share.clamp(0.1, 1.0)
    }

    async fn audit(self, testbed: &Testbed, counts: &mut Counts) -> Result<()> {
        let reads = self.batches().map(async |keys| {
            let request = Request { is_write: false, named: keys.clone(), reached: keys };
            (testbed.client().submit(self.operation(&request)).await, request)
        });
        let mut reads = stream::iter(reads).buffer_unordered(BATCHES_AT_ONCE);
        while let Some((answer, request)) = reads.next().await {
            ensure!(matches!(answer, Answer::Decided { .. }), "cannot read the books: {answer:?}");
            let floors = counts.record_sent(&request);
            judge(counts, &request, &floors, answer);
        }
        Ok(())
    }
}

/// Says whether the request has an outcome.
fn judge(counts: &mut Counts, request: &Request, floors: &[u32], answer: Answer) -> bool {
    let Answer::Decided { outcome, .. } = answer else { return false };
    match outcome {
        Outcome::Committed { result } => counts.record_answer(request, floors, &result),
        aborted => counts.violations.add(format!("{request:?} ended as {aborted:?}")),
    }
    true
}

impl Tally {
    fn record(&mut self, request: &Request, wait: Option<Duration>) {
        if request.is_write { &mut self.writes } else { &mut self.reads }.record(wait);
        self.undecided += u64::from(wait.is_none());
    }

    fn findings(&self, change: Reading, length: Duration) -> Vec<Finding> {
        let due = (self.reads.count() + self.writes.count()) as f64;
        let mut findings = vec![Finding::plain("requests", due / length.as_secs_f64(), "a second")];
        let kinds = [("writes", &self.writes), ("reads", &self.reads)];
        for (kind, waits) in kinds.into_iter().filter(|(_, waits)| waits.count() > 0) {
            findings.extend([
                Finding::plain(format!("p50 of {kind}"), waits.quantile_ms(0.5), "ms"),
                Finding::new(
                    format!("p99 of {kind}"),
                    waits.quantile_ms(0.99),
                    "ms",
                    AtMost(P99_MS_MAX),
                ),
            ]);
        }
        findings.extend([
            Finding::new(
                "refused, or not answered",
                self.undecided as f64,
                "requests",
                AtMost(0.0),
            ),
            Finding::plain("lease moves", change[Metric::LeaseMoves] / due, "each"),
            Finding::plain("forwards", change[Metric::Forwards] / due, "each"),
            Finding::plain(
                "CPU in workers",
                1e6 * change[Metric::WorkerCpuSeconds] / due,
                "µs each",
            ),
            Finding::plain(
                "CPU in the store",
                1e6 * change[Metric::StoreCpuSeconds] / due,
                "µs each",
            ),
        ]);
        findings
    }
}
