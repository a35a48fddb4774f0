//! What `/metrics` says.
//!
//! The engine keeps its own plain counters, which are copied at each scrape.
//! Only what the shell alone can see is counted here.

use std::time::Duration;

use leaseflow_engine::Counter as EngineCounter;
use leaseflow_protocol::request::{Answer, Outcome};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::driver::Report;
use crate::shell::Shell;

pub(crate) struct Metrics {
    answers: Family<[(&'static str, &'static str); 1], Counter>,
    /// Members of `answers`, looked up once.
    committed: Counter,
    aborted: Counter,
    read: Counter,
    refused: Counter,
    unknown: Counter,
    waits: Histogram,
    peer_bytes: Counter,
    peer_messages_dropped: Counter,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let answers = Family::<_, Counter>::default();
        let with = |status| answers.get_or_create(&[("status", status)]).clone();
        let [committed, aborted, read, refused, unknown] =
            ["committed", "aborted", "read", "refused", "unknown"].map(with);
        Self {
            answers,
            committed,
            aborted,
            read,
            refused,
            unknown,
            waits: Histogram::new(exponential_buckets(0.000_25, 2.0, 16)),
            peer_bytes: Counter::default(),
            peer_messages_dropped: Counter::default(),
        }
    }

    pub(crate) fn answered(&self, answer: &Answer) {
        let counter = match answer {
            Answer::Decided { outcome: Outcome::Committed { .. }, .. } => &self.committed,
            Answer::Decided { outcome: Outcome::Aborted { .. }, .. } => &self.aborted,
            Answer::Found(_) | Answer::Undecided => &self.read,
            Answer::Refused(_) | Answer::IdReused { .. } => &self.refused,
            Answer::Unknown(_) => &self.unknown,
        };
        counter.inc();
    }

    pub(crate) fn waited(&self, wait: Duration) {
        self.waits.observe(wait.as_secs_f64());
    }

    pub(crate) fn sent_to_peer(&self, bytes: usize) {
        self.peer_bytes.inc_by(bytes as u64);
    }

    pub(crate) fn dropped_for_peer(&self) {
        self.peer_messages_dropped.inc();
    }
}

pub(crate) async fn render(shell: &Shell) -> String {
    let report = shell.report().await;
    let mut registry = Registry::default();
    register_worker(registry.sub_registry_with_prefix("leaseflow"), shell, &report);
    register_process(&mut registry);
    let mut text = String::new();
    encode(&mut text, &registry).expect("a string takes any text");
    text
}

fn register_worker(registry: &mut Registry, shell: &Shell, Report { stats, gauges, .. }: &Report) {
    for &counter in EngineCounter::ALL {
        registry.register(counter.name(), counter.help(), ConstCounter::new(stats.get(counter)));
    }
    let Metrics { answers, waits, peer_bytes, peer_messages_dropped, .. } = &shell.metrics;
    registry.register("answers", "Answers given to clients", answers.clone());
    registry.register("wait_seconds", "From admitting a request to answering it", waits.clone());
    registry.register("peer_bytes", "Bytes queued for other workers", peer_bytes.clone());
    let help = "Messages that did not fit in another worker's queue";
    registry.register("peer_messages_dropped", help, peer_messages_dropped.clone());
    let live_workers = shell.standing.borrow().view.live().count();
    for (name, help, value) in [
        ("ready", "Whether it can serve", shell.reason_not_ready().is_none().into()),
        ("live_workers", "Live tenures in its view", live_workers),
        ("admitted_bytes", "What admitted requests are charged", shell.admission.used_bytes()),
        ("jobs", "Requests in progress", gauges.jobs),
        ("cached_keys", "Keys in memory", gauges.cached_keys),
        ("cached_bytes", "What the cached keys take", gauges.cached_bytes),
        ("journal_bytes", "The journal that is not yet written back", gauges.journal_bytes),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}

/// Adds this process's CPU time and memory under Prometheus's usual names, if `/proc` has them.
fn register_process(registry: &mut Registry) {
    let Ok(stat) = procfs::process::Process::myself().and_then(|process| process.stat()) else {
        return;
    };
    let cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
    let resident = ConstGauge::new((stat.rss * procfs::page_size()) as i64);
    registry.register("process_cpu_seconds", "CPU time used", ConstCounter::new(cpu_seconds));
    registry.register("process_resident_memory_bytes", "Resident memory", resident);
}
