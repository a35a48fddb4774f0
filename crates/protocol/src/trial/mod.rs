//! A *trial*: new code that gets a share of the runs, beside the current code.
//!
//! A trial has the number after the current deployment's, but [the view's
//! deployment](crate::membership::View::deployment) stays. Backups, the archive and standbys go by
//! that, so none of them knows of a trial. **Every end of a trial is a deployment**, of the new code
//! or of the current code again. So the wait that ends a deploy also shows that a trial is over.

mod effects;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::effects::Effects;
use crate::access::TokenHash;
use crate::failure::Failure;
use crate::membership::{DeploymentId, Note};
use crate::problem::{Code, Problem};
use crate::request::Outcome;
use crate::version::ClusterVersion;
use crate::{Tenure, Value};

/// How many failures stop a trial, unless its maker says otherwise.
pub const STOP_AFTER_DEFAULT: u64 = 10;
/// How many of the latest differences are kept.
pub const DIFFERENCES_MAX: usize = 16;
/// Why a trial is refused, if the code that it was to run beside is no longer current.
pub const OVERTAKEN: &str =
    "another deployment was made meanwhile, so no trial began; see `leaseflow deployments`";
/// Past this many, a workflow's further codes are counted as one.
const CODES_MAX: usize = 16;

/// What workers need to know of an open trial.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trial {
    /// The number of the new code.
    pub deployment: DeploymentId,
    /// Its share of the runs.
    pub percent: u8,
    /// Whether it only runs beside the current code, and never commits.
    pub compare: bool,
    /// How many failures stop it.
    pub stop_after: u64,
}

impl Trial {
    /// Whether the run with this name is in the share. A larger share has all of a smaller one.
    pub fn takes(&self, name: &[u8]) -> bool {
        xxh3_64_with_seed(name, self.deployment.0) % 100 < self.percent.into()
    }

    /// What another deploy is told.
    pub fn refusal(&self) -> Problem {
        let advice = "end it with `leaseflow trial promote` or `leaseflow trial stop`";
        let message = format!("trial {} is open, so nothing was deployed", self.deployment.0);
        Problem::new(Code::TrialOpen, format!("{message}; {advice}"))
    }
}

/// How far a trial has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TrialState {
    /// It gets its share.
    Open,
    /// Its code was made current.
    Promoted,
    /// Somebody stopped it, or rolled back.
    Stopped,
    /// It stopped itself.
    Failed,
}

/// All that the store knows of the latest trial.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct TrialStatus {
    /// Its settings.
    #[serde(flatten)]
    pub trial: Trial,
    /// Whether it has ended, and how.
    pub state: TrialState,
    /// By the store's clock.
    pub began_unix_ms: u64,
    /// Who began it, and why.
    pub note: Note,
    /// The deployment that ended it.
    pub ended_by: Option<DeploymentId>,
    /// While it is open, the live workers that have yet to load it.
    pub loading: Vec<String>,
    /// What its runs have shown.
    #[serde(flatten)]
    pub findings: Findings,
}

crate::self_describing!(TrialStatus);

/// The answer to `GET /v1/trial`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestTrial {
    /// `None` if there has never been one.
    pub trial: Option<Box<TrialStatus>>,
    /// Whether the latest differences are left out, as the caller may not read.
    pub is_data_withheld: bool,
}

/// The query of `POST /v1/trials`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrialOptions {
    /// See [`Trial::percent`].
    pub percent: u8,
    /// See [`Trial::compare`].
    #[serde(default)]
    pub compare: bool,
    /// See [`Trial::stop_after`].
    pub stop_after: Option<u64>,
    /// Whether it may lack workflows that are served now.
    #[serde(default)]
    pub allow_removing: bool,
    /// Who is deploying.
    #[serde(default)]
    pub author: String,
    /// Why.
    #[serde(default)]
    pub message: String,
}

/// What some of a trial's runs have shown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Findings {
    /// By name.
    pub workflows: BTreeMap<String, Counts>,
    /// Newest first.
    pub latest_differences: Vec<Difference>,
}

crate::self_describing!(Findings);

/// The runs of one workflow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// By the current code. In a comparison these are only the runs in the share.
    pub old: Endings,
    /// By the new code, without its failures.
    pub new: Endings,
    /// The new code threw, passed a limit or refused the arguments.
    pub failures: u64,
    /// Both ran, and did something else.
    pub differences: u64,
    /// It was in the share, but was left to the current code.
    pub skipped: u64,
}

/// How some runs ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endings {
    /// Commits.
    pub committed: u64,
    /// Aborts by their code. Past a bound, further codes are `(other)`.
    pub aborted: BTreeMap<String, u64>,
}

/// One run on which the two versions disagreed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// Its `tx.now`.
    pub unix_ms: u64,
    /// The id of its request.
    pub id: Option<String>,
    /// The workflow.
    pub workflow: String,
    /// The first few things that differ.
    pub items: Vec<Item>,
    /// Both saw only one portion of a split value, so its numbers are not the whole ones.
    pub is_partial: bool,
}

/// One effect, as each version had it. Long texts are cut short.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    /// Such as `result`, `key wallet:17` or `event 1`.
    pub what: String,
    /// `None` if the current code had no such effect.
    pub old: Option<String>,
    /// The same for the new code.
    pub new: Option<String>,
}

/// What one run adds to the [`Findings`].
#[derive(Debug)]
pub enum Finding<'a> {
    /// The current code ended so.
    Old(&'a Outcome),
    /// The new code did.
    New(&'a Outcome),
    /// See [`Counts::failures`].
    Failed(Box<Failure>),
    /// See [`Counts::differences`].
    Differed(Difference),
    /// See [`Counts::skipped`].
    Skipped,
}

impl Findings {
    /// Of all workflows.
    pub fn failures(&self) -> u64 {
        self.workflows.values().map(|it| it.failures).fold(0, u64::saturating_add)
    }

    /// Of all workflows.
    pub fn differences(&self) -> u64 {
        self.workflows.values().map(|it| it.differences).fold(0, u64::saturating_add)
    }

    /// Of all workflows.
    pub fn skipped(&self) -> u64 {
        self.workflows.values().map(|it| it.skipped).fold(0, u64::saturating_add)
    }

    /// Whether any run of the new code has committed, or would have.
    pub fn has_commits(&self) -> bool {
        self.workflows.values().any(|it| it.new.committed > 0)
    }

    /// Counts one run.
    pub fn count(&mut self, workflow: &str, finding: Finding<'_>) {
        let counts = match self.workflows.get_mut(workflow) {
            Some(counts) => counts,
            None => self.workflows.entry(workflow.to_owned()).or_default(),
        };
        match finding {
            Finding::Old(outcome) => counts.old.count(outcome),
            Finding::New(outcome) => counts.new.count(outcome),
            Finding::Failed(_) => counts.failures += 1,
            Finding::Skipped => counts.skipped += 1,
            Finding::Differed(difference) => {
                counts.differences += 1;
                self.latest_differences.truncate(DIFFERENCES_MAX - 1);
                self.latest_differences.insert(0, difference);
            }
        }
    }

    /// They may come from another process, so no sum may overflow.
    pub fn add(&mut self, more: Self) {
        for (name, more) in more.workflows {
            let sum = self.workflows.entry(name).or_default();
            sum.old.add(more.old);
            sum.new.add(more.new);
            sum.failures = sum.failures.saturating_add(more.failures);
            sum.differences = sum.differences.saturating_add(more.differences);
            sum.skipped = sum.skipped.saturating_add(more.skipped);
        }
        self.latest_differences.splice(..0, more.latest_differences);
        self.latest_differences.sort_by_key(|it| std::cmp::Reverse(it.unix_ms));
        self.latest_differences.truncate(DIFFERENCES_MAX);
    }
}

impl Endings {
    fn count(&mut self, outcome: &Outcome) {
        match outcome {
            Outcome::Committed { .. } => self.committed += 1,
            Outcome::Aborted { code, .. } => self.add_aborts(code, 1),
        }
    }

    fn add(&mut self, more: Self) {
        self.committed = self.committed.saturating_add(more.committed);
        more.aborted.iter().for_each(|(code, count)| self.add_aborts(code, *count));
    }

    fn add_aborts(&mut self, code: &str, count: u64) {
        let has_room = self.aborted.len() < CODES_MAX || self.aborted.contains_key(code);
        let sum = self.aborted.entry(if has_room { code } else { "(other)" }.into()).or_default();
        *sum = sum.saturating_add(count);
    }
}

/// A request about the trial. Each gets [`Reply::Trial`](crate::store::Reply::Trial), with the
/// latest trial as it then is, unless it says otherwise. One that names another trial changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrialRequest {
    /// Changes nothing.
    Status,
    /// Opens a trial. → [`Reply::Deployed`](crate::store::Reply::Deployed), or
    /// [`Reply::Refused`](crate::store::Reply::Refused)
    Begin {
        /// Opaque to the store.
        code: Value,
        /// Drawn at random. A repeat gets the same number, and changes nothing.
        nonce: u64,
        /// Who began it, and why.
        note: Note,
        /// It is refused unless its number is the one after the current deployment's.
        trial: Trial,
        /// The token that asked.
        by: Option<TokenHash>,
    },
    /// Changes an open trial's share.
    Set {
        /// Its number.
        deployment: DeploymentId,
        /// The new share.
        percent: u8,
        /// Of a view that the caller has seen. If the share was set since, nothing changes.
        revision: u64,
        /// The token that asked.
        by: Option<TokenHash>,
    },
    /// Ends an open trial, with a deployment.
    End {
        /// Its number.
        deployment: DeploymentId,
        /// Whether that is of the new code. Otherwise it is of the current code again.
        promotes: bool,
        /// Who ended it, and why.
        note: Note,
        /// The token that asked.
        by: Option<TokenHash>,
    },
    /// Says that a worker has loaded the trial, and adds to its findings. That may stop it.
    /// → [`Reply::Done`](crate::store::Reply::Done)
    Report {
        /// Its number.
        deployment: DeploymentId,
        /// The worker's.
        tenure: Tenure,
        /// Rises with each of that worker's reports, so that a repeat counts once.
        sequence: u64,
        /// Those since its last.
        findings: Findings,
    },
    /// As [`MetaRequest::Deploy`](crate::store::MetaRequest::Deploy), but an open trial stays open.
    /// → [`Reply::Refused`](crate::store::Reply::Refused) if there is one
    DeployUnlessOpen {
        /// Opaque to the store.
        code: Value,
        /// Drawn at random. A repeat gets the same number, and changes nothing.
        nonce: u64,
        /// Who deployed it, and why.
        note: Note,
        /// If another is current, nothing changes.
        replaces: Option<DeploymentId>,
        /// The token that asked.
        by: Option<TokenHash>,
    },
}

impl TrialRequest {
    /// The first cluster version that has this request.
    pub fn version(&self) -> ClusterVersion {
        match self {
            Self::DeployUnlessOpen { .. } => ClusterVersion::CHECKED_TRIALS,
            _ => ClusterVersion::TRIALS,
        }
    }
}
