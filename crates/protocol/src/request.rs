//! What a client asks of a worker, and what it hears back.
//!
//! HTTP and the batched protocol are two spellings of these types.

use serde::{Deserialize, Serialize};

use crate::limits::{IMPORT_BYTES_MAX, IMPORT_KEYS_MAX};
pub use crate::problem::{Code, Problem};
use crate::restore::{Batch, RestoreStep};
use crate::{Id, Tenure, Value};

/// One strictly serializable transaction, of all the kinds that a client may send.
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
    /// From an earlier release's `restore`. It is refused.
    RestoreStep(RestoreStep),
    /// Only keeps the numbers of those after it, which are on the wire.
    Unused(Never),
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

/// It has no values, so none can be made or decoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Never {}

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
    /// It is a query, and is answered once the digest of its result is not this one, or its time is
    /// over. A result comes as [`Answer::Found`], with the JSON of `{status, result, digest}`.
    Watch(String),
}

impl Mode {
    /// What it adds to its operation.
    pub fn size_bytes(&self) -> usize {
        let (Self::Traced(text) | Self::Watch(text)) = self;
        text.len()
    }
}

impl Operation {
    /// What [`Self::size_bytes`] allows for each operation, and for each pair.
    pub const OVERHEAD_BYTES: usize = 64;

    /// The client's id, if the operation has one.
    pub fn id(&self) -> Option<&str> {
        self.dated_id().map(|id| id.name.as_str())
    }

    /// The client's id, with when it was first sent.
    pub fn dated_id(&self) -> Option<&Id> {
        match self {
            Self::Run { id, .. } | Self::RunWith { id, .. } => id.as_ref(),
            Self::Get { .. } | Self::Unused(_) | Self::RestoreStep(_) | Self::Confirm(_) => None,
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
        !matches!(self, Self::Run { id: None, .. } | Self::RunWith { id: None, .. })
            || self.is_watch()
    }

    /// Whether it waits for a query's result to change.
    pub fn is_watch(&self) -> bool {
        matches!(self, Self::RunWith { mode: Mode::Watch(_), .. })
    }

    /// Whether it is a batch of an import or a restore. Nobody can look one up or cancel it once its
    /// command has ended, so it is first answered by [`Answer::Held`].
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Import { .. } | Self::Restore { .. } | Self::RestoreStep(_))
    }

    /// About what it takes up in a queue, and no less than it takes up in a frame.
    pub fn size_bytes(&self) -> usize {
        let bytes_of = |pairs: &[(String, Value)]| -> usize {
            pairs.iter().map(|(key, value)| Self::OVERHEAD_BYTES + key.len() + value.len()).sum()
        };
        let contents = match self {
            Self::RunWith { workflow, arguments, mode, .. } => {
                workflow.len() + arguments.len() + mode.size_bytes()
            }
            Self::Run { workflow, arguments, .. } => workflow.len() + arguments.len(),
            Self::Get { key } => key.len(),
            Self::Outcome { .. } | Self::Cancel { .. } => 0,
            Self::Import { pairs, .. }
            | Self::Restore { pairs, .. }
            | Self::RestoreStep(RestoreStep::Load { batch: Batch { pairs, .. }, .. }) => {
                bytes_of(pairs)
            }
            Self::RestoreStep(_) | Self::Confirm(_) => 0,
            Self::Unused(never) => match *never {},
        };
        Self::OVERHEAD_BYTES + contents + self.id().map_or(0, str::len)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operations_keep_their_numbers_and_the_unused_ones_do_not_decode() {
        let decode = |bytes| postcard::from_bytes::<Operation>(bytes).ok();
        let (workflow, arguments, mode) = ("w".into(), "1".into(), Mode::Traced("t".into()));
        let traced = Operation::RunWith { workflow, arguments, id: None, mode };
        assert_eq!(decode(b"\x08\x01w\x011\x00\x00\x01t"), Some(traced));
        let nonce = Nonce { tenure: Tenure(1), number: 2, seed: 3 };
        assert_eq!(decode(b"\x09\x01\x02\x03"), Some(Operation::Confirm(nonce)));
        for bytes in [&b"\x07\x00"[..], b"\x08\x01w\x011\x00\x01", b"\x08\x01w\x011\x00\x02"] {
            assert_eq!(decode(bytes), None);
        }
    }
}
