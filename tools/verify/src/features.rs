//! The features that a run counts, since a pass says nothing of one that went unused.
//!
//! The clients count what they can see. The rest comes from the nodes' metrics.

use std::collections::HashMap;
use std::fmt;
use std::time::Duration;

use anyhow::anyhow;
use futures::future::join_all;
use leaseflow_cluster::Role;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::faults::Testbed;
use crate::history::Recorder;

const SCRAPE_INTERVAL: Duration = Duration::from_secs(1);

/// Something that the cluster does only if the load leads it to.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum Feature {
    /// Answers to watches.
    Watches,
    /// Runs by a learned trace.
    Traces,
    /// Splits of a plain value among workers.
    SplitValues,
    /// Handoffs that waited for no commit.
    EarlyReleases,
    /// Looks that found a key expired.
    Expiry,
    /// Commits on sorted collections.
    Collections,
    /// Rows that reached a store node's generations.
    Generations,
    /// Commits read from the change feed.
    Feed,
    /// Changes compared in keys' histories.
    History,
    /// Values compared in a mirror in PostgreSQL.
    Mirror,
    /// Values compared in a restore of the archive.
    Archive,
    /// Runs of a trial's code.
    Trials,
    /// Faults of the standby.
    StandbyFaults,
    /// Values compared in the promoted standby.
    Standby,
}

impl fmt::Display for Feature {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Watches => "answers to watches",
            Self::Traces => "runs by a trace",
            Self::SplitValues => "splits of a plain value",
            Self::EarlyReleases => "early releases",
            Self::Expiry => "looks at an expired key",
            Self::Collections => "commits on sorted collections",
            Self::Generations => "rows in generations",
            Self::Feed => "commits read from the feed",
            Self::History => "changes in keys' histories",
            Self::Mirror => "values in the mirror",
            Self::Archive => "values restored from the archive",
            Self::Trials => "runs on trial",
            Self::StandbyFaults => "faults of the standby",
            Self::Standby => "values in the promoted standby",
        })
    }
}

/// Counts what the nodes' metrics show, for as long as it is polled.
pub(crate) async fn scrape(testbed: Option<&Testbed>, recorder: &Recorder) -> ! {
    if let Some(testbed) = testbed {
        let nodes = [Role::Worker, Role::Store].map(|role| testbed.nodes(role)).concat();
        join_all(nodes.into_iter().filter(|node| !node.is_postgres()).map(async |node| {
            let (mut meter, mut has_differed) = (Meter::default(), false);
            loop {
                let metrics = testbed.metrics_of(node).await.unwrap_or_default();
                meter.read(&metrics, |feature, count| recorder.count(feature, count));
                if has_a_wrong_trace(&metrics) && !std::mem::replace(&mut has_differed, true) {
                    let wrong = anyhow!("a trace differed from the interpreter at {}", node.name);
                    recorder.note(Err(wrong)).await;
                }
                sleep(SCRAPE_INTERVAL).await;
            }
        }))
        .await;
    }
    std::future::pending().await
}

fn samples(metrics: &str) -> impl Iterator<Item = (&str, u64)> {
    metrics.lines().filter_map(|line| {
        let (series, value) = line.strip_prefix("leaseflow_")?.rsplit_once(' ')?;
        Some((series, value.parse().ok()?))
    })
}

fn has_a_wrong_trace(metrics: &str) -> bool {
    samples(metrics).any(|(series, value)| series == "trace_differences_total" && value > 0)
}

/// How far each of one node's series has been counted.
#[derive(Default)]
struct Meter(HashMap<String, u64>);

impl Meter {
    /// What a node did between its last scrape and its death goes uncounted.
    fn read(&mut self, metrics: &str, mut count: impl FnMut(Feature, u64)) {
        for (series, value) in samples(metrics) {
            let feature = match series {
                "value_splits_total" => Feature::SplitValues,
                "early_releases_total" => Feature::EarlyReleases,
                r#"store_filter_keys{part="generations"}"# => Feature::Generations,
                _ if series.ends_with(r#",way="traced"}"#) => Feature::Traces,
                _ => continue,
            };
            let counted = self.0.entry(series.to_owned()).or_default();
            // A counter falls only when it starts afresh. Rows are still there after a restart.
            if value < *counted && feature != Feature::Generations {
                *counted = 0;
            }
            count(feature, value.saturating_sub(*counted));
            *counted = value.max(*counted);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn total(series: &str, values: [u64; 4]) -> u64 {
        let (mut meter, mut total) = (Meter::default(), 0);
        for value in values {
            meter.read(&format!("leaseflow_{series} {value}\n"), |_, count| total += count);
        }
        total
    }

    #[test]
    fn nothing_is_counted_twice_across_scrapes_and_restarts() {
        assert_eq!(total("early_releases_total", [5, 5, 2, 3]), 8);
        assert_eq!(total(r#"store_filter_keys{part="generations"}"#, [5, 0, 5, 6]), 6);
        assert_eq!(total(r#"workflow_runs_total{workflow="a",way="traced"}"#, [1, 2, 3, 4]), 4);
        assert_eq!(total(r#"workflow_runs_total{workflow="a",way="checked"}"#, [1, 2, 3, 4]), 0);
    }

    #[test]
    fn a_trace_that_differed_is_noticed() {
        assert!(!has_a_wrong_trace("leaseflow_trace_differences_total 0\n"));
        assert!(has_a_wrong_trace("leaseflow_trace_differences_total 1\n"));
    }
}
