//! The jobs that the load is made of, and the accounts that they give.
//!
//! These types mirror `workflows.ts`. Which jobs are sent is up to `mix`.

mod mix;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Numbers jobs from 1. It is what a job appends to lists, and the id that it is sent under.
pub(crate) type Number = u32;

pub(crate) use self::mix::{Manner, Mix, Task};

pub(crate) const SOURCE: &str = include_str!("workflows.ts");
pub(crate) const WATCHED_SOURCE: &str = include_str!("watched.ts");
pub(crate) const TRIED_SOURCE: &str = include_str!("tried.ts");

/// The keys that most jobs fight over, and whose holder faults aim at.
pub(crate) const HOT_KEYS: [&str; 2] = ["hot/0", "hot/1"];

/// Only ever added to.
pub(crate) const FEES: &str = "counter/fees";
/// Taken from until it is empty, and now and then topped up.
pub(crate) const BUDGET: &str = "counter/budget";
/// A plain value that is only added to, with `get` and `put`.
pub(crate) const TAKINGS: &str = "counter/takings";

pub(crate) const BANK_COUNT: u32 = 32;
pub(crate) const ACCOUNTS_PER_BANK: u32 = 8;
pub(crate) const BANK_CENTS: i64 = 100 * ACCOUNTS_PER_BANK as i64;

/// The code of every abort that a job asks for. Its message is a [`Testimony`].
pub(crate) const ON_PURPOSE: &str = "on_purpose";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "workflow", rename_all = "snake_case")]
pub(crate) enum Job {
    Lists {
        steps: Vec<Step>,
        #[serde(default, skip_serializing_if = "is_false")]
        abort: bool,
    },
    Open {
        bank: u32,
    },
    Transfer {
        from: String,
        to: String,
        /// Without it, everything moves, and `from` is deleted.
        cents: Option<u32>,
    },
    Audit {
        bank: u32,
    },
    Count {
        /// What to add to each counter, or take if it is negative. Zero reads it.
        changes: BTreeMap<String, i64>,
        #[serde(default, skip_serializing_if = "is_false")]
        abort: bool,
    },
}

impl Job {
    pub(crate) fn lists(steps: impl IntoIterator<Item = Step>) -> Self {
        Self::Lists { steps: steps.into_iter().collect(), abort: false }
    }

    pub(crate) fn read_counters() -> Self {
        Self::Count {
            changes: [FEES, BUDGET, TAKINGS].map(|key| (key.into(), 0)).into(),
            abort: false,
        }
    }

    pub(crate) fn workflow(&self) -> &'static str {
        match self {
            Self::Lists { .. } => "verify_lists",
            Self::Open { .. } => "verify_open",
            Self::Transfer { .. } => "verify_transfer",
            Self::Audit { .. } => "verify_audit",
            Self::Count { .. } => "verify_count",
        }
    }

    pub(crate) fn arguments(&self, prefix: &str, number: Number) -> String {
        #[derive(Serialize)]
        struct Arguments<'a> {
            prefix: &'a str,
            number: Number,
            #[serde(flatten)]
            job: &'a Job,
        }
        serde_json::to_string(&Arguments { prefix, number, job: self }).expect("a job is JSON")
    }

    pub(crate) fn is_on_collections(&self) -> bool {
        matches!(self, Self::Lists { steps, .. } if steps.iter().any(|it| it.key.starts_with("sorted/")))
    }

    /// How many list elements it writes if it commits.
    pub(crate) fn append_count(&self) -> usize {
        match self {
            Self::Lists { steps, .. } => steps.iter().filter(|step| step.append).count(),
            _ => 0,
        }
    }
}

/// Reads a list, and perhaps appends the job's number to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Step {
    pub key: String,
    #[serde(default, skip_serializing_if = "is_false")]
    pub append: bool,
    /// Left out of the hint, for the engine to discover.
    #[serde(default, skip_serializing_if = "is_false")]
    pub hidden: bool,
    /// Used in place of `key` when the list before this one has an odd length.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub or: Option<String>,
}

impl Step {
    pub(crate) fn read(key: impl Into<String>) -> Self {
        Self { key: key.into(), append: false, hidden: false, or: None }
    }

    pub(crate) fn append(key: impl Into<String>) -> Self {
        Self { append: true, ..Self::read(key) }
    }
}

fn is_false(flag: &bool) -> bool {
    !flag
}

/// What a job says that it saw and did.
#[derive(Debug, Default, Deserialize)]
pub(crate) struct Testimony {
    pub number: Number,
    /// Each list as it was before the job touched it.
    #[serde(default)]
    pub lists: BTreeMap<String, ListTail>,
    /// Cents added to each account.
    #[serde(default)]
    pub changes: BTreeMap<String, i32>,
    /// Every account that exists in one bank.
    pub balances: Option<BTreeMap<String, i32>>,
    #[serde(default)]
    pub counts: BTreeMap<String, Count>,
}

impl Testimony {
    /// Whether the job wrote anything, if it committed.
    pub(crate) fn has_writes(&self) -> bool {
        !self.changes.is_empty()
            || self.lists.values().any(|list| list.appended > 0)
            || self.counts.values().any(|count| count.change != 0)
    }
}

/// What a job did to a counter.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Count {
    pub change: i64,
    /// The count before that, if it was read, or a take came up short.
    pub found: Option<i64>,
}

/// The end of a list.
#[derive(Debug, Default, Deserialize)]
pub(crate) struct ListTail {
    pub length: u32,
    pub tail: Vec<Number>,
    /// How often the job then appended to it.
    #[serde(default)]
    pub appended: u8,
}
