//! The answer to `GET /v1/overview`: the whole cluster, for people.
//!
//! Each worker measures its own last second, and the one that is asked adds them
//! up. Totals run from each worker's start, so they fall when one leaves.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Tenure;
use crate::admin::HotKey;
use crate::failure::Failure;
use crate::membership::{DeploymentId, ExpiryReason};
use crate::traces::TraceStats;
use crate::version::{ClusterVersion, Program};

/// The cluster, as one worker last gathered it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overview {
    /// The name of that worker.
    pub gathered_by: String,
    /// When, by its clock.
    pub gathered_unix_ms: u64,
    /// The code that every worker should serve.
    pub deployment: DeploymentId,
    /// The cluster's.
    #[serde(default)]
    pub version: ClusterVersion,
    /// Of all the workers that answered.
    pub traffic: Traffic,
    /// Every member of the cluster.
    pub workers: Vec<WorkerHealth>,
    /// As in that worker's [status](crate::admin::Status::departed).
    #[serde(default)]
    pub departed: Vec<String>,
    /// Empty if the store is not Leaseflow's own.
    pub stores: Vec<StoreHealth>,
    /// The hottest keys, hottest first.
    pub hot_keys: Vec<HeldKey>,
    /// The deployed workflows, by name.
    pub workflows: Vec<WorkflowCounts>,
    /// How those that have run were run, by name.
    #[serde(default)]
    pub traces: Vec<TraceStats>,
    /// The last abort of each kind, newest first.
    pub latest_aborts: Vec<LatestAbort>,
    /// The latest failures that workers have logged, newest first.
    pub failures: Vec<Failure>,
    /// `None` if the worker that watches the queues, or the store, did not answer.
    pub backlog: Option<Backlog>,
    /// Whether the hot keys, aborts and failures are left out, as the caller may not read.
    pub is_data_withheld: bool,
}

impl Overview {
    /// Leaves out keys' names and aborts' messages, which are users' data.
    pub fn withhold_data(&mut self) {
        self.hot_keys.clear();
        self.latest_aborts.clear();
        self.failures.clear();
        self.is_data_withheld = true;
    }
}

/// About how many events and timers are waiting. What has lately been acknowledged may still count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backlog {
    /// Events that are not acknowledged, for each topic, or for the worst 256.
    pub topics: BTreeMap<String, u64>,
    /// Timers that have not run, whether or not they are due.
    pub timers: u64,
    /// For each of those topics, about how long its oldest event has waited.
    #[serde(default)]
    pub oldest_event_ms: BTreeMap<String, u64>,
}

/// What happened in the last second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// Answers by their status, and the engine's counters by their names. Zeros are left out.
    /// A query's result counts as `read`.
    pub per_second: BTreeMap<String, f64>,
    /// From admitting a request to answering it. `None` if none was answered.
    pub wait_p50_ms: Option<f64>,
    /// The same, for the slowest 1%.
    pub wait_p99_ms: Option<f64>,
}

/// One worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerHealth {
    /// For people, such as `worker-0`.
    pub name: String,
    /// Where clients reach it.
    pub url: String,
    /// `None` for the gathering worker, while it has no tenure.
    pub tenure: Option<Tenure>,
    /// Why its tenure was expired, if it was.
    #[serde(rename = "verdict")]
    pub expiry_reason: Option<ExpiryReason>,
    /// `None` if it did not answer.
    pub vitals: Option<Vitals>,
    /// What it runs.
    #[serde(default = "Program::unversioned")]
    pub program: Program,
}

/// What a worker says of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Vitals {
    /// `None` if it can serve.
    pub reason_not_ready: Option<String>,
    /// Under a [guard](crate::guard), how long ago it renewed its lease.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub lease_age_ms: Option<u64>,
    /// The deployment that it has loaded.
    pub serving: DeploymentId,
    /// Answers to the requests that entered there.
    pub answers_per_second: f64,
    /// The wait of the slowest 1% of those.
    pub wait_p99_ms: Option<f64>,
    /// Requests that ran there, wherever they entered.
    pub runs_per_second: f64,
    /// How many cores its process keeps busy.
    pub cpu_cores: f64,
    /// Its process's memory.
    pub resident_bytes: u64,
    /// Keys in its memory.
    pub cached_keys: u64,
    /// The part of its journal that is not written back.
    pub journal_bytes: u64,
    /// The workers that it reaches only through a third, by name.
    pub broken_links: Vec<String>,
    /// Why the deployed code cannot run a due timer, if it has lately met one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stuck_timer: Option<String>,
}

/// One store node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreHealth {
    /// For people, such as `store-0`.
    pub name: String,
    /// Where the gathering worker reaches it.
    pub address: String,
    /// Whether each of its replicas votes, and is in touch with a leader.
    pub is_ready: bool,
    /// For people, such as `ready, leads 3 of 9 groups`. `None` if it did not answer.
    pub state: Option<String>,
    /// Whether some replica cannot go on without it.
    pub is_awaited: bool,
    /// Why it is waiting, and what an operator can do.
    pub advice: Vec<String>,
    /// What it runs. `None` if it did not answer.
    pub program: Option<Program>,
    /// Whether it is ready but for any groups that it is still copying.
    #[serde(default)]
    pub is_sound: bool,
    /// Whether it is in a group of which no majority is running and answers.
    #[serde(default)]
    pub lacks_majority: bool,
    /// Whether under a quarter of its disk is free, or all will be used within four hours.
    #[serde(default)]
    pub is_filling: bool,
    /// What the store is doing by itself. Only the node that decides that has it.
    #[serde(default)]
    pub healing: Option<Healing>,
}

/// What a store is doing to keep its groups whole and even.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Healing {
    /// For programs.
    pub activity: HealingActivity,
    /// For people, such as `moving meta from store node 0 to node 3`.
    pub note: String,
}

/// The kinds of [`Healing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HealingActivity {
    /// There is nothing to do.
    Idle,
    /// It is turned off, or an upgrade is not finalized.
    Off,
    /// An operator has paused it.
    Paused,
    /// For a node that is not yet taken for dead, or for an operator's command.
    Waiting,
    /// A dead node's replicas are being made again.
    Healing,
    /// Replicas are being evened out.
    Balancing,
    /// A group is being split.
    Splitting,
    /// A dead node has replicas that cannot be made again.
    Stuck,
}

impl HealingActivity {
    /// Each of them.
    pub const ALL: [Self; 8] = {
        use HealingActivity::*;
        [Idle, Off, Paused, Waiting, Healing, Balancing, Splitting, Stuck]
    };
}

/// A hot key, and where it is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldKey {
    /// The name of the worker that is its home, even while it is lent to another.
    pub holder: String,
    /// What that worker knows of it.
    #[serde(flatten)]
    pub hot: HotKey,
}

/// How one workflow's requests were answered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkflowCounts {
    /// The name that it is exported under.
    pub name: String,
    /// Commits, without replays.
    pub committed: u64,
    /// Aborts by their code, without replays. Past a bound, further codes are `(other)`.
    pub aborted: BTreeMap<String, u64>,
    /// Repeats of an id that was already decided.
    pub replayed: u64,
    /// Requests that were refused, or whose outcome is unknown.
    pub undecided: u64,
    /// Commits in the last second.
    pub committed_per_second: f64,
    /// Aborts in the last second.
    pub aborted_per_second: f64,
}

/// The last time that one workflow aborted with one code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestAbort {
    /// Which workflow.
    pub workflow: String,
    /// Which code.
    pub code: String,
    /// The start of its message.
    pub message: String,
    /// When, by its entry worker's clock.
    pub unix_ms: u64,
}
