//! What `/metrics` says. The engine's and the driver's plain counters are copied at each scrape.

use std::fmt;
use std::sync::atomic::AtomicU64;

use axum::response::Response;
use leaseflow_engine::Counter as EngineCounter;
use leaseflow_protocol::admin::HotKey;
use leaseflow_protocol::failure::FAILURE_CODES;
use leaseflow_protocol::overview::{Backlog, WorkflowCounts};
use leaseflow_protocol::traces::TraceStats;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::exponential_buckets;
use prometheus_client::registry::Registry;

use super::call::Call;
use crate::clock::steady_ms;
use crate::inbox::Report;
use crate::shell::Shell;
use crate::stats::metrics::{Latencies, Metrics};
use crate::stats::tally::Tally;
use crate::threads::offload::Stage;

/// Each is a series in Prometheus, and they come and go.
const HOT_KEYS_MAX: usize = 5;

/// A metric with two labels.
type Pairs<M> = Family<[(&'static str, String); 2], M>;

pub(super) async fn metrics(call: Call) -> Response {
    let (shell, report) = (&call.shell, &call.shell.report_for(&call.caller).await);
    let mut registry = Registry::default();
    let ours = registry.sub_registry_with_prefix("leaseflow");
    register_worker(ours, shell, report);
    register_workflows(ours, &report.tally.counts());
    register_traces(ours, &shell.sandboxes.trace_stats());
    register_trial(ours, shell);
    register_latencies(ours, &report.tally);
    register_hot_keys(ours, &report.hot_keys);
    shell.queued.lock().iter().for_each(|backlog| register_backlog(ours, backlog));
    register_archive(ours, shell, report);
    leaseflow_net::access::scrape(registry, &shell.config.transport)
}

fn register_worker(registry: &mut Registry, shell: &Shell, Report { stats, gauges, .. }: &Report) {
    for &counter in EngineCounter::ALL {
        registry.register(counter.name(), counter.help(), ConstCounter::new(stats.get(counter)));
    }
    let Metrics { answers, peer_bytes, peer_messages_dropped, .. } = &shell.metrics;
    registry.register("answers", "Answers given to clients", answers.clone());
    registry.register("peer_bytes", "Bytes queued for other workers", peer_bytes.clone());
    let help = "Messages that did not fit in another worker's queue";
    registry.register("peer_messages_dropped", help, peer_messages_dropped.clone());
    let late = ConstGauge::new(shell.queues.timers_late_ms(steady_ms()) as f64 / 1000.0);
    registry.register(
        "timers_late_seconds",
        "The most that a timer it lately tried was late",
        late,
    );
    let is_offloaded = shell.offload.is_on(Stage::Engine);
    let live_workers = shell.standing.borrow().view.live().count();
    for (name, help, value) in [
        ("ready", "Whether it can serve", shell.reason_not_ready().is_none().into()),
        ("offloaded", "Whether it has more work than one thread", is_offloaded.into()),
        ("deployment", "The deployment that it serves", shell.deployment.borrow().id.0 as usize),
        ("live_workers", "Live tenures in its view", live_workers),
        ("admitted_bytes", "What admitted requests are charged", shell.memory.used_bytes()),
        ("jobs", "Requests in progress", gauges.jobs),
        ("watches", "Watches that are waiting", gauges.watches),
        ("watch_bytes", "What they take, with their results and keys", gauges.watch_bytes),
        ("cached_keys", "Keys in memory", gauges.cached_keys),
        ("cached_bytes", "What the cached keys take", gauges.cached_bytes),
        ("journal_bytes", "The journal that is not yet written back", gauges.journal_bytes),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
}

fn register_archive(registry: &mut Registry, shell: &Shell, report: &Report) {
    let (registry, uploads) = (registry.sub_registry_with_prefix("archive"), &shell.uploads);
    registry.register("failures", "Its uses of the archive that failed", uploads.failures.clone());
    registry.register("gaps_found", "Losses that its checks found", uploads.gaps_found.clone());
    let mut gauge = |name, help, value: f64| registry.register(name, help, ConstGauge::new(value));
    gauge(
        "backlog_bytes",
        "Its commits that wait to be uploaded",
        report.gauges.archive_bytes as f64,
    );
    gauge(
        "lease_age_seconds",
        "With a standby, how long ago it last read the archive. At 30 it stops serving",
        shell.lease_age_ms().unwrap_or(0) as f64 / 1000.0,
    );
    let status = uploads.status.lock().clone().unwrap_or_default();
    let lag_seconds = status.lag_ms.unwrap_or(0) as f64 / 1000.0;
    gauge("lag_seconds", "At the oldest worker, the age of the latest cut", lag_seconds);
    let gap_seconds = status.gaps.last().map_or(0, |gap| gap.from_ms / 1000) as f64;
    gauge(
        "last_gap_timestamp_seconds",
        "At the oldest worker, when the latest gap began",
        gap_seconds,
    );
}

fn register_workflows(registry: &mut Registry, workflows: &[WorkflowCounts]) {
    let (answers, aborts) = (Pairs::<Counter>::default(), Pairs::<Counter>::default());
    for WorkflowCounts { name, committed, aborted, replayed, undecided, .. } in workflows {
        let labels = |label, value: &str| [("workflow", name.clone()), (label, value.to_owned())];
        for (status, count) in [
            ("committed", *committed),
            ("aborted", aborted.values().sum()),
            ("replayed", *replayed),
            ("undecided", *undecided),
        ] {
            answers.get_or_create(&labels("status", status)).inc_by(count);
        }
        // An alert on a rise would miss the first fault, if its series began with it.
        let faults = FAILURE_CODES.map(|code| (code, 0));
        for (code, count) in aborted.iter().map(|(code, count)| (&**code, *count)).chain(faults) {
            aborts.get_or_create(&labels("code", code)).inc_by(count);
        }
    }
    registry.register("workflow_answers", "Answers to each deployed workflow's requests", answers);
    registry.register("workflow_aborts", "Its aborts, by their code", aborts);
}

fn register_traces(registry: &mut Registry, workflows: &[TraceStats]) {
    let runs = Pairs::<Counter>::default();
    for TraceStats { workflow, traced, checked, interpreted, .. } in workflows {
        for (way, count) in [("traced", traced), ("checked", checked), ("interpreted", interpreted)]
        {
            runs.get_or_create(&[("workflow", workflow.clone()), ("way", way.into())])
                .inc_by(*count);
        }
    }
    registry.register("workflow_runs", "Runs of this deployment here, by how they were made", runs);
    let differences: u64 = workflows.iter().map(|it| it.differences).sum();
    let help = "Times that a trace of this deployment was not as the interpreter";
    registry.register("trace_differences", help, ConstCounter::new(differences));
}

fn register_trial(registry: &mut Registry, shell: &Shell) {
    let (registry, totals) =
        (registry.sub_registry_with_prefix("trial"), &shell.sandboxes.trial_totals);
    let trial = shell.standing.borrow().view.trial.clone();
    let (number, percent) =
        trial.map_or((0, 0), |it| (it.deployment.0 as i64, i64::from(it.percent)));
    registry.register("deployment", "The open trial's number, or 0", ConstGauge::new(number));
    registry.register("percent", "Its share of the runs", ConstGauge::new(percent));
    registry.register("runs", "Runs of trials' code here", totals.runs.clone());
    registry.register("failures", "Those that failed", totals.failures.clone());
    let help = "Those that differed from the current code's";
    registry.register("differences", help, totals.differences.clone());
}

fn register_latencies(registry: &mut Registry, tally: &Tally) {
    let all = Histograms(vec![(None, tally.latencies())]);
    registry.register("wait_seconds", "From admitting a request to answering it", all);
    let named = tally.latencies_by_workflow().into_iter().map(|(name, it)| (Some(name), it));
    let help = "The same, for each deployed workflow";
    registry.register("workflow_latency_seconds", help, Histograms(named.collect()));
}

/// Each may be labelled with a workflow.
#[derive(Debug)]
struct Histograms(Vec<(Option<String>, Latencies)>);

impl EncodeMetric for Histograms {
    fn encode(&self, mut encoder: MetricEncoder<'_>) -> fmt::Result {
        for (workflow, latencies) in &self.0 {
            // From 250 µs to 16 s.
            let bounds = exponential_buckets(0.000_25, 2.0, 17).chain([f64::INFINITY]);
            let mut buckets: Vec<_> = bounds.map(|bound| (bound, 0)).collect();
            let (mut sum, mut total) = (0.0, 0);
            for (latency_us, count) in latencies.counts() {
                let seconds = latency_us as f64 / 1e6;
                let place = buckets.partition_point(|(bound, _)| *bound < seconds);
                buckets[place].1 += count;
                (sum, total) = (sum + seconds * count as f64, total + count);
            }
            match workflow {
                Some(name) => (encoder.encode_family(&[("workflow", name.as_str())])?)
                    .encode_histogram::<NoLabelSet>(sum, total, &buckets, None)?,
                None => encoder.encode_histogram::<NoLabelSet>(sum, total, &buckets, None)?,
            }
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

fn register_backlog(registry: &mut Registry, backlog: &Backlog) {
    let topics = Family::<[(&str, String); 1], Gauge>::default();
    for (topic, count) in &backlog.topics {
        topics.get_or_create(&[("topic", topic.clone())]).set(*count as i64);
    }
    registry.register("backlog_events", "The cluster's events that are not acknowledged", topics);
    let ages = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
    for (topic, age_ms) in &backlog.oldest_event_ms {
        ages.get_or_create(&[("topic", topic.clone())]).set(*age_ms as f64 / 1000.0);
    }
    registry.register("oldest_event_seconds", "How long a topic's oldest event has waited", ages);
    let help = "The cluster's timers that have not run";
    registry.register("backlog_timers", help, ConstGauge::new(backlog.timers as i64));
}

fn register_hot_keys(registry: &mut Registry, hot_keys: &[HotKey]) {
    let uses = Pairs::<Gauge>::default();
    for hot in hot_keys.iter().take(HOT_KEYS_MAX) {
        let labels = [("key", hot.key.clone()), ("reason", hot.reason.clone())];
        uses.get_or_create(&labels).set(hot.uses_per_second.round() as i64);
    }
    let help = "The hottest keys that this worker holds, and why they are here";
    registry.register("hot_key_uses_per_second", help, uses);
}
