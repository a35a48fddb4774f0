//! What a run found. These types are the JSON report, and `text` and `plot` are
//! two more views of them.
//!
//! An infinite wait and a metric that no node gave are both `null` in JSON.

mod comparison;
mod plot;
mod text;

use serde::Serialize;

pub(crate) use self::comparison::Comparison;
pub(crate) use self::text::Ranges;
use crate::check::Books;
use crate::choices::Scenario;
use crate::finding::Finding;
use crate::floors::Floors;
use crate::load::Summary;
use crate::meter::{Metric, Reading};
use crate::system::Setting;
use crate::threads::ThreadCpu;
use crate::traffic::Class;
use crate::workload::Stretch;
use crate::zones;

/// Below this share of its requests answered in time, a cluster is falling behind.
const KEPT_UP_SHARE_MIN: f64 = 0.95;
/// Above this median wait, it is working off a queue.
const KEPT_UP_P50_MS_MAX: f64 = 200.0;

#[derive(Debug, Serialize)]
pub(crate) struct Report {
    pub(crate) scenario: Scenario,
    pub(crate) seed: u64,
    pub(crate) setting: Setting,
    pub(crate) floors: Floors,
    #[serde(flatten)]
    pub(crate) measured: Measured,
    pub(crate) books: Books,
}

#[derive(Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Measured {
    Load(Box<Figures>),
    Moves(Vec<Cost>),
    Findings(Vec<Finding>),
}

/// A stretch of load, after its warm-up.
#[derive(Debug, Serialize)]
pub(crate) struct Figures {
    warm_up_s: u32,
    pub(crate) seconds: u32,
    event_s: [u32; 2],
    /// Distinct settles committed.
    settles_per_second: f64,
    all: Summary,
    classes: Vec<ClassSummary>,
    /// For each committed workflow.
    cpu_us: Cpu,
    /// The mean, from entering a worker to being answered there.
    stages_ms: Stages,
    /// Of the processes on this machine.
    threads: Vec<ThreadCpu>,
    /// Commits for each second of CPU that workers and store nodes used.
    committed_per_core_second: f64,
    send_lag_p99_ms: f64,
    /// Requests that the generator had no room to send. They count as unanswered.
    unsent: u64,
    local_share: f64,
    lease_moves_per_second: f64,
    pub(crate) findings: Vec<Finding>,
    /// Every rate that a search tried, in order.
    curve: Vec<Point>,
    course: Vec<Moment>,
}

#[derive(Debug, Serialize)]
struct ClassSummary {
    class: Class,
    #[serde(flatten)]
    summary: Summary,
}

#[derive(Debug, Serialize)]
struct Cpu {
    workers: f64,
    stores: f64,
    generator: f64,
    /// For the delay between zones, which is neither the generator's nor the cluster's.
    zones: f64,
}

#[derive(Debug, Serialize)]
struct Stages {
    queue: f64,
    gather: f64,
    run: f64,
    commit: f64,
}

impl Stages {
    fn new(change: Reading) -> Self {
        let [gather, run, commit] =
            [Metric::GatherMicroseconds, Metric::RunMicroseconds, Metric::CommitMicroseconds]
                .map(|stage| change[stage] / 1e3 / change[Metric::Waits]);
        let whole = 1e3 * change[Metric::WaitSeconds] / change[Metric::Waits];
        Self { queue: whole - gather - run - commit, gather, run, commit }
    }
}

/// One second.
#[derive(Debug, Serialize)]
struct Moment {
    due: u64,
    committed: u64,
    p50_ms: f64,
    p99_ms: f64,
    lease_moves: f64,
    lease_requests: f64,
    forwards: f64,
    local_share: f64,
    store_calls: f64,
    claims: f64,
    worker_cores: f64,
    store_cores: f64,
    resident_bytes: f64,
    appends: f64,
    stages_ms: Stages,
}

impl Figures {
    pub(crate) fn new(stretch: &Stretch, curve: Vec<Point>, findings: Vec<Finding>) -> Self {
        let Stretch { plan, timeline, .. } = stretch;
        let summary = |classes: &[Class]| timeline.summary(classes, plan.measured());
        let (all, change) = (summary(&Class::ALL), stretch.change(plan.measured()));
        let classes = Class::ALL.map(|class| ClassSummary { class, summary: summary(&[class]) });
        let each_us = |metric| 1e6 * change[metric] / all.committed as f64;
        let threads = stretch.threads.summary(all.committed, plan.length_s);
        let delay = threads.iter().find(|thread| thread.name == zones::THREAD_NAME);
        let zones = delay.map_or(0.0, |thread| thread.cpu_us);
        let cpu_us = Cpu {
            workers: each_us(Metric::WorkerCpuSeconds),
            stores: each_us(Metric::StoreCpuSeconds),
            generator: each_us(Metric::GeneratorCpuSeconds) - zones,
            zones,
        };
        Self {
            warm_up_s: plan.warm_up_s,
            seconds: plan.length_s,
            event_s: [plan.event_s.start, plan.event_s.end],
            settles_per_second: summary(&Class::SETTLES).committed_per_second,
            all,
            classes: classes.into_iter().filter(|class| class.summary.due > 0).collect(),
            committed_per_core_second: 1e6 / (cpu_us.workers + cpu_us.stores),
            cpu_us,
            stages_ms: Stages::new(change),
            threads,
            send_lag_p99_ms: timeline.send_lags.quantile_ms(0.99),
            unsent: timeline.unsent,
            local_share: change.local_share(),
            lease_moves_per_second: change[Metric::LeaseMoves] / f64::from(plan.length_s),
            findings,
            curve,
            course: plan.measured().map(|second| Moment::new(stretch, second)).collect(),
        }
    }
}

impl Moment {
    fn new(stretch: &Stretch, second: usize) -> Self {
        let Summary { due, committed, p50_ms, p99_ms, .. } =
            stretch.timeline.summary(&Class::ALL, second..second + 1);
        let change = stretch.change(second..second + 1);
        Self {
            due,
            committed,
            p50_ms,
            p99_ms,
            lease_moves: change[Metric::LeaseMoves],
            lease_requests: change[Metric::LeaseRequests],
            forwards: change[Metric::Forwards],
            local_share: change.local_share(),
            store_calls: change[Metric::StoreCalls],
            claims: change[Metric::Claims],
            appends: change[Metric::Appends],
            stages_ms: Stages::new(change),
            worker_cores: change[Metric::WorkerCpuSeconds],
            store_cores: change[Metric::StoreCpuSeconds],
            resident_bytes: stretch.readings[second + 1][Metric::ResidentBytes],
        }
    }
}

/// One rate that a search tried.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Point {
    pub(crate) offered_per_second: f64,
    pub(crate) seconds: u32,
    /// The limit that the search was given.
    pub(crate) p99_ms_max: f64,
    #[serde(flatten)]
    pub(crate) all: Summary,
}

impl Point {
    pub(crate) fn keeps_up(&self) -> bool {
        let answered = self.all.committed + self.all.aborted;
        answered as f64 >= KEPT_UP_SHARE_MIN * self.all.due as f64
            && self.all.p50_ms <= KEPT_UP_P50_MS_MAX
    }

    pub(crate) fn holds(&self) -> bool {
        self.all.p99_ms.max(self.all.worst_ten_seconds_p99_ms) <= self.p99_ms_max && self.keeps_up()
    }
}

/// What one workflow costs in one of `transfer`'s cases, beyond what an idle cluster spends.
#[derive(Debug, Serialize)]
pub(crate) struct Cost {
    pub(crate) case: &'static str,
    pub(crate) clients: u32,
    pub(crate) p50_ms: f64,
    pub(crate) p99_ms: f64,
    pub(crate) worker_cpu_us: f64,
    pub(crate) store_cpu_us: f64,
    pub(crate) lease_moves: f64,
    pub(crate) claims: f64,
    pub(crate) forwards: f64,
    pub(crate) appends: f64,
    pub(crate) store_calls: f64,
    pub(crate) peer_messages: f64,
    pub(crate) peer_bytes: f64,
}
