//! One worker's last second, as it is sent to whichever worker gathers an overview.

use std::collections::BTreeMap;

use leaseflow_protocol::admin::HotKey;
use leaseflow_protocol::failure::Failure;
use leaseflow_protocol::overview::{Backlog, LatestAbort, Vitals, WorkflowCounts};
use leaseflow_protocol::traces::TraceStats;
use serde::{Deserialize, Serialize};

use crate::stats::metrics::LatencyCounts;

#[derive(Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct Sample {
    pub(crate) vitals: Vitals,
    pub(crate) per_second: BTreeMap<String, f64>,
    pub(crate) latencies: LatencyCounts,
    pub(crate) hot_keys: Vec<HotKey>,
    pub(crate) workflows: Vec<WorkflowCounts>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) traces: Vec<TraceStats>,
    pub(crate) latest_aborts: Vec<LatestAbort>,
    pub(crate) failures: Vec<Failure>,
    /// Only one worker has it.
    pub(crate) backlog: Option<Backlog>,
}

leaseflow_protocol::self_describing!(Sample);
