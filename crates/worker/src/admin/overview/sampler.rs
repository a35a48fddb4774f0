//! Taking a [`Sample`] of this worker every second.
//!
//! Rates are worked out here, from two readings on one clock. So whoever adds
//! samples up needs no memory, and is not misled by a worker that restarts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use leaseflow_engine::Counter;
use leaseflow_net::access::Usage;
use leaseflow_protocol::overview::{Vitals, WorkflowCounts};
use tokio::time::{sleep, timeout};

use crate::inbox::Report;
use crate::shell::Shell;
use crate::stats::sample::Sample;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// An engine that takes longer is stuck, and its last sample would hide that.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Every total, at one moment.
struct Reading {
    taken: Instant,
    report: Report,
    answers: [(&'static str, u64); 5],
    usage: Usage,
}

pub(crate) async fn keep_sampling(shell: Arc<Shell>) {
    let mut earlier = None;
    loop {
        let reading = timeout(REPORT_TIMEOUT, Reading::take(&shell)).await.ok();
        let sample = reading.as_ref().map(|now| now.since(earlier.as_ref().unwrap_or(now), &shell));
        shell.sample.send_replace(sample.map(Arc::new));
        earlier = reading.or(earlier);
        sleep(SAMPLE_INTERVAL).await;
    }
}

impl Reading {
    async fn take(shell: &Shell) -> Self {
        let report = shell.report().await;
        let answers = shell.metrics.answer_counts();
        Self { taken: Instant::now(), report, answers, usage: Usage::read().unwrap_or_default() }
    }

    fn totals(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let total = |counter: &Counter| (counter.name(), self.report.stats.get(*counter));
        self.answers.into_iter().chain(Counter::ALL.iter().map(total))
    }

    fn since(&self, earlier: &Self, shell: &Shell) -> Sample {
        let seconds = (self.taken - earlier.taken).max(SAMPLE_INTERVAL).as_secs_f64();
        let rate = |now: u64, then: u64| now.saturating_sub(then) as f64 / seconds;
        let per_second: BTreeMap<String, f64> = (self.totals().zip(earlier.totals()))
            .filter(|((_, now), (_, then))| now > then)
            .map(|((name, now), (_, then))| (name.to_owned(), rate(now, then)))
            .collect();
        let rate_of = |name: &str| per_second.get(name).copied().unwrap_or(0.0);

        let Report { gauges, hot_keys, tally, .. } = &self.report;
        let (mut workflows, before) = (tally.counts(), earlier.report.tally.counts());
        let aborts = |counts: &WorkflowCounts| counts.aborted.values().sum();
        for now in &mut workflows {
            if let Some(then) = before.iter().find(|then| then.name == now.name) {
                now.committed_per_second = rate(now.committed, then.committed);
                now.aborted_per_second = rate(aborts(now), aborts(then));
            }
        }

        let latencies = tally.latencies().since(&earlier.report.tally.latencies());
        let vitals = Vitals {
            reason_not_ready: shell.reason_not_ready().map(String::from),
            lease_age_ms: shell.lease_age_ms(),
            serving: shell.deployment.borrow().id,
            answers_per_second: self.answers.iter().map(|(status, _)| rate_of(status)).sum(),
            wait_p99_ms: latencies.quantile_ms(0.99),
            runs_per_second: rate_of(Counter::Finished.name()),
            cpu_cores: (self.usage.cpu_seconds - earlier.usage.cpu_seconds).max(0.0) / seconds,
            resident_bytes: self.usage.resident_bytes,
            cached_keys: gauges.cached_keys as u64,
            journal_bytes: gauges.journal_bytes as u64,
            broken_links: self.report.broken_links.clone(),
            stuck_timer: shell.queues.stuck_timer(crate::clock::steady_ms()),
        };
        Sample {
            vitals,
            per_second,
            latencies: latencies.counts(),
            hot_keys: hot_keys.clone(),
            workflows,
            traces: shell.sandboxes.trace_stats(),
            latest_aborts: tally.latest_aborts(),
            failures: shell.sandboxes.failures.latest(),
            backlog: shell.queued.lock().clone(),
        }
    }
}
