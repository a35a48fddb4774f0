//! What the nodes say of themselves at `/metrics`, summed over the cluster.
//!
//! A node that does not answer in time counts as unchanged. A metric that no node
//! has given is not a number, so that it can never be taken for zero.

use std::ops::{Add, Index, Sub};
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use leaseflow_cluster::Role;
use rustix::time::{ClockId, clock_gettime};

use crate::usage::UsageWatch;

/// Short enough for a reading each second while a node is paused.
const SCRAPE_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Metric {
    GeneratorCpuSeconds,
    WorkerCpuSeconds,
    StoreCpuSeconds,
    ResidentBytes,
    Workflows,
    /// Workflows that needed no hop and no lease from another worker.
    LocalWorkflows,
    Forwards,
    LeaseMoves,
    /// Keys taken or read from the store.
    Claims,
    StoreCalls,
    Appends,
    /// Requests that the workers have timed, and the sums of their waits and stages.
    Waits,
    WaitSeconds,
    GatherMicroseconds,
    RunMicroseconds,
    CommitMicroseconds,
    LeaseRequests,
    PeerMessages,
    PeerBytes,
}

const METRIC_COUNT: usize = Metric::PeerBytes as usize + 1;

impl Metric {
    fn named(name: &str, role: Role) -> Option<Self> {
        Some(match (role, name) {
            (_, "process_resident_memory_bytes") => Self::ResidentBytes,
            (Role::Store, "process_cpu_seconds_total") => Self::StoreCpuSeconds,
            (Role::Store, _) => return None,
            (_, "process_cpu_seconds_total") => Self::WorkerCpuSeconds,
            (_, "leaseflow_finished_total") => Self::Workflows,
            (_, "leaseflow_finished_locally_total") => Self::LocalWorkflows,
            (_, "leaseflow_forwards_total") => Self::Forwards,
            (_, "leaseflow_handoffs_total") => Self::LeaseMoves,
            (_, "leaseflow_claims_total") => Self::Claims,
            (_, "leaseflow_store_calls_total") => Self::StoreCalls,
            (_, "leaseflow_appends_total") => Self::Appends,
            (_, "leaseflow_wait_seconds_count") => Self::Waits,
            (_, "leaseflow_wait_seconds_sum") => Self::WaitSeconds,
            (_, "leaseflow_gather_microseconds_total") => Self::GatherMicroseconds,
            (_, "leaseflow_run_microseconds_total") => Self::RunMicroseconds,
            (_, "leaseflow_commit_microseconds_total") => Self::CommitMicroseconds,
            (_, "leaseflow_lease_requests_total") => Self::LeaseRequests,
            (_, "leaseflow_peer_messages_total") => Self::PeerMessages,
            (_, "leaseflow_peer_bytes_total") => Self::PeerBytes,
            _ => return None,
        })
    }
}

/// Every metric at one moment, or its change between two.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reading([f64; METRIC_COUNT]);

impl Reading {
    pub(crate) const NONE: Self = Self([f64::NAN; METRIC_COUNT]);

    /// Reads Prometheus's text format, summing over labels.
    fn parse(text: &str, role: Role) -> Self {
        let mut reading = Self::NONE;
        for (series, value) in text.lines().filter_map(|line| line.rsplit_once(' ')) {
            let name = series.split_once('{').map_or(series, |(name, _labels)| name);
            if let (Some(metric), Ok(value)) = (Metric::named(name, role), value.parse()) {
                reading.0[metric as usize] = sum_of_known(reading[metric], value);
            }
        }
        reading
    }

    pub(crate) fn local_share(&self) -> f64 {
        self[Metric::LocalWorkflows] / self[Metric::Workflows]
    }
}

fn sum_of_known(first: f64, second: f64) -> f64 {
    [first, second].into_iter().filter(|value| !value.is_nan()).reduce(f64::add).unwrap_or(f64::NAN)
}

impl Index<Metric> for Reading {
    type Output = f64;

    fn index(&self, metric: Metric) -> &f64 {
        &self.0[metric as usize]
    }
}

impl Add for Reading {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| sum_of_known(self.0[index], other.0[index])))
    }
}

impl Sub for Reading {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] - earlier.0[index]))
    }
}

pub(crate) struct Meter {
    http: reqwest::Client,
    nodes: Vec<Watched>,
    /// Servers that have no metrics of their own. They count as the store.
    others: Option<UsageWatch>,
}

struct Watched {
    url: String,
    role: Role,
    last: Reading,
    /// What its earlier processes had counted, if it was restarted.
    earlier: Reading,
}

impl Watched {
    fn record(&mut self, reading: Reading) {
        let mut before = std::mem::replace(&mut self.last, reading);
        // All the rest are counters, which fall only at a restart.
        before.0[Metric::ResidentBytes as usize] = f64::NAN;
        if (reading - before).0.iter().any(|change| *change < 0.0) {
            self.earlier = self.earlier + before;
        }
    }
}

impl Meter {
    pub(super) fn new(
        http: reqwest::ClientBuilder,
        worker_urls: &[String],
        store_urls: &[String],
        others: Option<UsageWatch>,
    ) -> Result<Self> {
        let http = http.timeout(SCRAPE_TIMEOUT).build()?;
        let watch = |role| {
            move |url| Watched {
                url: format!("{url}/metrics"),
                role,
                last: Reading::NONE,
                earlier: Reading::NONE,
            }
        };
        let workers = worker_urls.iter().map(watch(Role::Worker));
        let nodes = workers.chain(store_urls.iter().map(watch(Role::Store))).collect();
        Ok(Self { http, nodes, others })
    }

    /// For a peer, which has no workers.
    pub(crate) fn of_servers(pids: impl IntoIterator<Item = u32>) -> Result<Self> {
        Self::new(reqwest::Client::builder(), &[], &[], Some(UsageWatch::new(pids)))
    }

    pub(crate) async fn read(&mut self) -> Reading {
        let mut own = Reading::NONE;
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        own.0[Metric::GeneratorCpuSeconds as usize] = cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9;
        if let Some(usage) = self.others.as_mut().map(UsageWatch::read) {
            own.0[Metric::StoreCpuSeconds as usize] = usage.cpu_seconds;
            own.0[Metric::ResidentBytes as usize] = usage.resident_bytes as f64;
        }
        if self.nodes.is_empty() {
            own.0[Metric::WorkerCpuSeconds as usize] = 0.0;
        }
        let http = &self.http;
        let scrapes = self.nodes.iter_mut().map(|node| async move {
            let scrape =
                async { http.get(&node.url).send().await?.error_for_status()?.text().await };
            if let Ok(text) = scrape.await {
                node.record(Reading::parse(&text, node.role));
            }
            node.earlier + node.last
        });
        join_all(scrapes).await.into_iter().fold(own, Reading::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_and_nodes_are_summed_and_what_nobody_gave_is_not_zero() {
        let text = "# TYPE leaseflow_finished counter\n\
                    leaseflow_finished_total{outcome=\"committed\"} 5\n\
                    leaseflow_finished_total{outcome=\"gave up\"} 2\n\
                    process_cpu_seconds_total 1.5\n";
        let worker = Reading::parse(text, Role::Worker);
        let cluster = worker + worker + Reading::parse(text, Role::Store);
        assert_eq!(cluster[Metric::Workflows], 14.0);
        assert_eq!(
            (cluster[Metric::WorkerCpuSeconds], cluster[Metric::StoreCpuSeconds]),
            (3.0, 1.5)
        );
        assert!(cluster[Metric::LeaseMoves].is_nan());
    }
}
