//! What a lease move costs, beside a local hit and a store read.
//!
//! The same small workflow runs in a closed loop, paying one cent from an anchor
//! into a key. Each client has an anchor at each of two workers, and uses it so
//! often that the work stays there and the key has to come. A round takes unused
//! keys three times: to the first worker from the store, there again from its
//! cache, and to the second worker from the first.
//!
//! Requests have no id, which would put a store read into every one. What really
//! happened is counted from the workers' metrics, and reported with the costs.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use leaseflow_net::fan_out::all_or_first_error;

use crate::check::Page;
use crate::job::{Call, Reply, Request, Transfer};
use crate::load::{Attempt, Gateway, Waits};
use crate::meter::{Meter, Metric, Reading};
use crate::report::Cost;
use crate::system::Subject;
use crate::testbed::Clients;
use crate::workload::{Workload, progress};

/// Clients, and the keys that each takes in a round. One client shows latency and
/// round trips, and many show CPU and bytes once requests share batches.
const CROWDS: [(u32, u32); 2] = [(1, 500), (CLIENTS_MAX, 200)];
const CLIENTS_MAX: u32 = 32;
const ROUNDS: u32 = 3;
/// Each case's name, and the worker that it runs at.
const CASES: [(&str, u32); 3] = [("store read", 0), ("local hit", 0), ("lease move", 1)];
const ANCHOR_COUNT: u32 = 2 * CLIENTS_MAX;
const WARM_UP_KEYS: u32 = 50;
pub(super) const ACCOUNT_COUNT: u32 = ANCHOR_COUNT
    + 2 * CLIENTS_MAX * WARM_UP_KEYS
    + ROUNDS * (CROWDS[0].0 * CROWDS[0].1 + CROWDS[1].0 * CROWDS[1].1);
/// Lets write-back finish, so that a pass is charged for it.
const SETTLING_TIME: Duration = Duration::from_millis(500);
const IDLE_TIME: Duration = Duration::from_secs(3);

struct Bench {
    clients: Clients,
    meter: Meter,
    page: Page,
    unused: Range<u32>,
}

/// One case, summed over the rounds.
struct Tally {
    waits: Waits,
    change: Reading,
    elapsed: Duration,
}

pub(super) async fn measure(workload: &mut Workload<'_>) -> Result<Vec<Cost>> {
    let mut bench = Bench {
        clients: workload.connect()?,
        meter: workload.testbed.meter()?,
        page: Page::new(workload.ledger.len() as u16, 0),
        unused: ANCHOR_COUNT..ACCOUNT_COUNT,
    };
    let progress = progress("moving leases", u64::from(ROUNDS) * CROWDS.len() as u64);
    for worker in 0..2 {
        let keys = bench.take_keys(CLIENTS_MAX * WARM_UP_KEYS);
        bench.pass(worker, CLIENTS_MAX, keys, &mut Tally::new()).await?;
    }
    let before = bench.meter.read().await;
    tokio::time::sleep(IDLE_TIME).await;
    let idle = bench.meter.read().await - before;

    let mut costs = Vec::new();
    for (client_count, keys_each) in CROWDS {
        let mut tallies = CASES.map(|_| Tally::new());
        for _ in 0..ROUNDS {
            let keys = bench.take_keys(client_count * keys_each);
            for ((_, worker), tally) in CASES.iter().zip(&mut tallies) {
                bench.pass(*worker, client_count, keys.clone(), tally).await?;
            }
            progress.inc(1);
        }
        let cases = CASES.iter().zip(tallies);
        costs.extend(cases.map(|((case, _), tally)| tally.cost(case, client_count, idle)));
    }
    workload.ledger.push(bench.page);
    Ok(costs)
}

impl Bench {
    fn take_keys(&mut self, count: u32) -> Range<u32> {
        self.unused.start += count;
        self.unused.start - count..self.unused.start
    }

    /// Pays into each of `keys` once, at `worker`.
    async fn pass(
        &mut self,
        worker: u32,
        client_count: u32,
        keys: Range<u32>,
        tally: &mut Tally,
    ) -> Result<()> {
        let (before, started) = (self.meter.read().await, Instant::now());
        let clients = (0..client_count).map(|client| {
            let keys = keys.clone().skip(client as usize).step_by(client_count as usize);
            pay_each(&self.clients, worker, 2 * client + worker, keys)
        });
        for (call, wait) in all_or_first_error(clients).await?.into_iter().flatten() {
            self.page.record(&call, &Reply::Done);
            tally.waits.record(Some(wait));
        }
        tokio::time::sleep(SETTLING_TIME).await;
        tally.change = tally.change + (self.meter.read().await - before);
        tally.elapsed += started.elapsed();
        Ok(())
    }
}

async fn pay_each(
    clients: &Clients,
    worker: u32,
    anchor: u32,
    keys: impl Iterator<Item = u32>,
) -> Result<Vec<(Call, Duration)>> {
    let mut done = Vec::new();
    for key in keys {
        let request = Request::Transfer(Transfer { from: anchor, to: key, cents: 1 });
        let (call, sent) = (Call { ticket: None, first_sent_ms: 0, request }, Instant::now());
        match clients.send(worker as usize, &call).await {
            Attempt::Decided { reply: Reply::Done, .. } => done.push((call, sent.elapsed())),
            other => bail!("{call:?} ended as {other:?}, and with no id it cannot be sent again"),
        }
    }
    Ok(done)
}

impl Tally {
    fn new() -> Self {
        Self { waits: Waits::default(), change: Reading::NONE, elapsed: Duration::ZERO }
    }

    /// Leaves out what the cluster would have spent in the same time if `idle`.
    fn cost(&self, case: &'static str, clients: u32, idle: Reading) -> Cost {
        let idle_spans = self.elapsed.div_duration_f64(IDLE_TIME);
        let each =
            |metric| (self.change[metric] - idle_spans * idle[metric]) / self.waits.count() as f64;
        Cost {
            case,
            clients,
            p50_ms: self.waits.quantile_ms(0.5),
            p99_ms: self.waits.quantile_ms(0.99),
            worker_cpu_us: 1e6 * each(Metric::WorkerCpuSeconds),
            store_cpu_us: 1e6 * each(Metric::StoreCpuSeconds),
            lease_moves: each(Metric::LeaseMoves),
            claims: each(Metric::Claims),
            forwards: each(Metric::Forwards),
            appends: each(Metric::Appends),
            store_calls: each(Metric::StoreCalls),
            peer_messages: each(Metric::PeerMessages),
            peer_bytes: each(Metric::PeerBytes),
        }
    }
}
