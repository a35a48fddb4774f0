//! What a client asks of a worker, and what it hears back.
//!
//! HTTP and the batched protocol are two spellings of these types.

use serde::{Deserialize, Serialize};

use crate::limits::{IMPORT_BYTES_MAX, IMPORT_KEYS_MAX};
use crate::{Id, Tenure, Value, restore};

/// One strictly serializable transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Runs a deployed workflow.
    Run {
        /// The name that it is exported under.
        workflow: String,
        /// JSON text.
        arguments: Value,
        /// With an id, it takes effect at most once however often it is sent.
        id: Option<Id>,
    },
    /// Reads one key. Answered by [`Answer::Found`].
    Get {
        /// The key's name.
        key: String,
    },
    /// Reads an id's outcome. Answered by [`Answer::Decided`] or [`Answer::Undecided`].
    Outcome {
        /// The client's id.
        id: Id,
    },
    /// Aborts an id for good, unless it already has an outcome.
    Cancel {
        /// The client's id.
        id: Id,
    },
    /// Writes a batch of keys, and commits with the result `null`.
    Import {
        /// Keeps a late copy of the batch from overwriting newer writes.
        id: Id,
        /// Names and JSON values. Of two with one name, the last wins.
        pairs: Vec<(String, Value)>,
    },
    /// Does for ids what [`Operation::Import`] does for keys.
    Restore {
        /// The batch's own id.
        id: Id,
        /// Ids and their values, from a backup.
        pairs: Vec<(String, Value)>,
    },
    /// One step in the restore of a backup. Answered by [`Answer::Found`].
    RestoreStep(restore::Step),
    /// One step in the delivery of events and timers, which only a worker itself asks for.
    /// Answered by [`Answer::Found`].
    Queue(Value),
    /// [`Operation::Run`], in a way that few requests need.
    RunWith {
        /// The name that it is exported under.
        workflow: String,
        /// JSON text.
        arguments: Value,
        /// With an id, it takes effect at most once however often it is sent.
        id: Option<Id>,
        /// What is different.
        mode: Mode,
    },
    /// Lets a batch run that was answered by [`Answer::Held`], and is answered as that batch is.
    /// Any worker takes it.
    Confirm(Nonce),
}

/// Names one time that a batch has held its keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonce {
    /// Where.
    pub tenure: Tenure,
    /// Counts that tenure's nonces.
    pub number: u64,
    /// Random, since another cluster has the same tenures.
    pub seed: u64,
}

/// What sets an [`Operation::RunWith`] apart. It is no part of what an id stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// If it fails, this W3C `traceparent` is logged with it. One that is malformed is ignored.
    Traced(String),
    /// It is a timer that has come due, which only a worker itself may say.
    Timer,
    /// It has no effects and no id. Answered by [`Answer::Found`], with JSON that says what it
    /// would have done. Only HTTP offers it, since that may be longer than a frame.
    DryRun,
}

impl Operation {
    /// The client's id, if the operation has one.
    pub fn id(&self) -> Option<&str> {
        self.dated_id().map(|id| id.name.as_str())
    }

    /// The client's id, with when it was first sent.
    pub fn dated_id(&self) -> Option<&Id> {
        match self {
            Self::Run { id, .. } | Self::RunWith { id, .. } => id.as_ref(),
            Self::Get { .. } | Self::Queue(_) | Self::RestoreStep(_) | Self::Confirm(_) => None,
            Self::Outcome { id }
            | Self::Cancel { id }
            | Self::Import { id, .. }
            | Self::Restore { id, .. } => Some(id),
        }
    }

    /// The same, to change.
    pub fn dated_id_mut(&mut self) -> Option<&mut Id> {
        match self {
            Self::Run { id, .. } | Self::RunWith { id, .. } => id.as_mut(),
            Self::Outcome { id }
            | Self::Cancel { id }
            | Self::Import { id, .. }
            | Self::Restore { id, .. } => Some(id),
            _ => None,
        }
    }

    /// Whether running it twice is as good as running it once.
    pub fn is_repeatable(&self) -> bool {
        !matches!(
            self,
            Self::Run { id: None, .. } | Self::RunWith { id: None, .. } | Self::Queue(_)
        )
    }

    /// Whether it is a batch of an import or a restore. Nobody can look one up or cancel it once its
    /// command has ended, so it is first answered by [`Answer::Held`].
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Import { .. } | Self::Restore { .. } | Self::RestoreStep(_))
    }

    /// Whether it is of a kind that no client may put in a batch.
    pub fn is_internal(&self) -> bool {
        matches!(self, Self::Queue(_) | Self::RunWith { mode: Mode::Timer | Mode::DryRun, .. })
    }

    /// About what it takes up in a queue, and no less than it takes up in a frame.
    pub fn size_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 64;
        let bytes_of = |pairs: &[(String, Value)]| -> usize {
            pairs.iter().map(|(key, value)| OVERHEAD_BYTES + key.len() + value.len()).sum()
        };
        let contents = match self {
            Self::RunWith { workflow, arguments, mode: Mode::Traced(parent), .. } => {
                workflow.len() + arguments.len() + parent.len()
            }
            Self::Run { workflow, arguments, .. } | Self::RunWith { workflow, arguments, .. } => {
                workflow.len() + arguments.len()
            }
            Self::Get { key } => key.len(),
            Self::Queue(step) => step.len(),
            Self::Outcome { .. } | Self::Cancel { .. } => 0,
            Self::Import { pairs, .. }
            | Self::Restore { pairs, .. }
            | Self::RestoreStep(restore::Step::Load {
                batch: restore::Batch { pairs, .. }, ..
            }) => bytes_of(pairs),
            Self::RestoreStep(_) | Self::Confirm(_) => 0,
        };
        OVERHEAD_BYTES + contents + self.id().map_or(0, str::len)
    }
}

/// Cuts names and values into as few batches as the limits on an [`Operation::Import`] allow.
pub fn import_batches(
    pairs: impl IntoIterator<Item = (String, Value)>,
) -> impl Iterator<Item = Vec<(String, Value)>> {
    let (mut pairs, size) =
        (pairs.into_iter().peekable(), |it: &(String, Value)| it.0.len() + it.1.len());
    std::iter::from_fn(move || {
        let mut batch = vec![pairs.next()?];
        let mut bytes = size(&batch[0]);
        while batch.len() < IMPORT_KEYS_MAX
            && let Some(pair) = pairs.next_if(|pair| bytes + size(pair) <= IMPORT_BYTES_MAX)
        {
            bytes += size(&pair);
            batch.push(pair);
        }
        Some(batch)
    })
}

/// How a workflow ended, for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Its writes are durable on a majority of the store.
    Committed {
        /// What it returned, as JSON text.
        result: Value,
    },
    /// It had no effects.
    Aborted {
        /// The workflow's own code, or `exception`, `limit_exceeded` or `cancelled`.
        code: String,
        /// For people.
        message: String,
    },
}

impl Outcome {
    /// As HTTP spells it. This depends on the outcome alone, so a replay is the same to the byte.
    pub fn to_json(&self) -> Vec<u8> {
        match self {
            Self::Committed { result } => {
                [br#"{"status":"committed","result":"#, &result[..], b"}"].concat()
            }
            Self::Aborted { code, message } => explained("aborted", code, message),
        }
    }
}

/// The JSON of any answer but a commit.
pub fn explained(status: &str, code: impl Serialize, message: &str) -> Vec<u8> {
    let (code, message) = (serde_json::json!(code), serde_json::json!(message));
    format!(r#"{{"status":"{status}","code":{code},"message":{message}}}"#).into_bytes()
}

/// The reply to an [`Operation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The final outcome.
    Decided {
        /// How it ended.
        outcome: Outcome,
        /// Whether an earlier request with this id decided it.
        replayed: bool,
    },
    /// The id that was looked up has no outcome yet.
    Undecided,
    /// The value of the key that was read, if it has one.
    Found(Option<Value>),
    /// Nothing ran: the id was first used with another workflow or other arguments.
    IdReused {
        /// The outcome of that first use.
        original: Outcome,
    },
    /// This request had no effects and never will.
    Refused(Problem),
    /// The request, or another copy of it, may have taken effect or may yet.
    Unknown(Problem),
    /// A batch has its keys, and runs only if [`Operation::Confirm`] comes within its timeout. That
    /// shows that its client was still there after the last write to them.
    Held(Nonce),
}

impl Answer {
    /// Whether it says that there was no room for the request.
    pub fn is_overloaded(&self) -> bool {
        matches!(self, Self::Refused(why) | Self::Unknown(why) if why.code == Code::Overloaded)
    }

    /// The answer to a request that is dropped before it could run. With an id
    /// it cannot be refused, since another copy of it may have committed.
    pub fn turned_away(has_id: bool, problem: Problem) -> Self {
        if has_id { Self::Unknown(problem) } else { Self::Refused(problem) }
    }
}

/// Why a request has no outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    /// For programs.
    pub code: Code,
    /// For people: what happened, and what to do.
    pub message: String,
}

impl Problem {
    /// A problem of kind `code`.
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    /// What [`Answer::IdReused`] says, without the first outcome.
    pub fn id_reused() -> Self {
        Self::new(Code::IdReused, "the id was first used with another workflow or other arguments")
    }
}

/// The kinds of [`Problem`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request is malformed.
    BadRequest,
    /// The request is larger than the limits allow.
    TooLarge,
    /// The deployment exports no such workflow.
    UnknownWorkflow,
    /// The worker has more work than it can finish in time.
    Overloaded,
    /// The worker, the store or a key's holder cannot be reached.
    Unavailable,
    /// The request's time ran out.
    Timeout,
    /// The id was first sent before the id window. Whether it once took effect is no longer known.
    IdExpired,
    /// The token is missing, wrong or revoked.
    Unauthenticated,
    /// The caller may not do this.
    Forbidden,
    /// What [`Answer::IdReused`] says, to a caller that may not read the first outcome.
    IdReused,
    /// The workflow's schema does not accept the arguments.
    InvalidArguments,
    /// It needs a later [cluster version](crate::version), or that cannot be raised yet.
    UpgradePending,
}
