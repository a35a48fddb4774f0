//! A run that failed, as the log, the overview and the dead letters describe it.
//!
//! A *failure* is an abort that the workflow did not choose: an exception, or a limit. If its
//! request has an id, the commit that aborts the id also puts it in the topic [`DEAD_LETTERS`].
//! So every id that a bug has used up can be listed, and none that it has not.

use serde::{Deserialize, Serialize};

use crate::Value;
use crate::limits::VALUE_BYTES_MAX;
use crate::membership::DeploymentId;
use crate::request::Outcome;

/// The codes of failures. A workflow may abort with one by choice too, so only a [`Fault`] shows a failure.
pub const FAILURE_CODES: [&str; 2] = [Fault::Exception.code(), Fault::Limit.code()];
/// A topic that consumers read like any other, and that no workflow may emit to.
pub const DEAD_LETTERS: &str = "leaseflow.dead-letters";

/// Why a run was aborted, though it did not call `abort`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// It threw, or did what workflows cannot do.
    Exception,
    /// It passed a limit, and so may have taken very long.
    Limit,
    /// Its schema did not take the arguments, but might take another copy's. That is the caller's
    /// mistake, so it leaves no dead letter.
    Arguments,
}

impl Fault {
    /// The code of its abort.
    pub const fn code(self) -> &'static str {
        match self {
            Self::Exception => "exception",
            Self::Limit => "limit_exceeded",
            Self::Arguments => "invalid_arguments",
        }
    }

    /// What the caller is told.
    pub fn outcome(self, message: String) -> Outcome {
        Outcome::Aborted { code: self.code().to_owned(), message }
    }
}

/// One failed run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Failure {
    /// Its `tx.now`.
    pub unix_ms: u64,
    /// The id of its request.
    pub id: Option<String>,
    /// The workflow.
    pub workflow: String,
    /// The code that ran.
    pub deployment: DeploymentId,
    /// One of [`FAILURE_CODES`]. A trial's may also be that of a refusal of the arguments.
    pub code: String,
    /// What the client was told.
    pub message: String,
    /// Where it threw, innermost frame first, in the lines of the source files.
    pub stack: Vec<String>,
    /// The caller's W3C trace context.
    pub traceparent: Option<String>,
    /// JSON text. Only a dead letter has it, and only if it fits in an event.
    pub arguments: Option<String>,
    /// It was a trial's code that failed. The current code ran instead, so no client saw this.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub trial: bool,
}

impl Failure {
    /// The JSON of its dead letter.
    pub fn to_event(&self, arguments: &[u8]) -> Value {
        let encode = |failure| serde_json::to_vec(failure).expect("a failure is plain data");
        let arguments = Some(String::from_utf8_lossy(arguments).into_owned());
        let whole = Self { arguments, ..self.clone() };
        let event = Some(encode(&whole)).filter(|event| event.len() <= VALUE_BYTES_MAX);
        event.unwrap_or_else(|| encode(self)).into()
    }
}

/// One line of `GET /v1/dead-letters`, in the shape that a consumer would receive it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeadLetter {
    /// The event's id, which acknowledges it.
    pub id: String,
    /// The request, and why it failed.
    pub value: Failure,
}

/// The four fields that begin a valid `traceparent`. A later version than 00 may have more, which
/// are left out. Nothing else that a caller sends is logged as one.
pub fn valid_traceparent(text: &str) -> Option<&str> {
    let (known, more) = text.split_at_checked(55)?;
    let is_hex = |part: &str| part.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    let is_zero = |part: &str| part.bytes().all(|byte| byte == b'0');
    let is_valid = known.split('-').map(str::len).eq([2, 32, 16, 2])
        && known.split('-').all(is_hex)
        && !known.split('-').skip(1).take(2).any(is_zero)
        && !known.starts_with("ff")
        && (more.is_empty() || more.starts_with('-') && !known.starts_with("00"));
    is_valid.then_some(known)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_traceparent_is_judged_as_its_standard_says() {
        let of = |version: &str, trace: &str, parent: &str| {
            format!("{version}-{}-{}-01", trace.repeat(32), parent.repeat(16))
        };
        let (first, later) = (of("00", "a", "b"), of("01", "a", "b"));
        assert_eq!(valid_traceparent(&first), Some(&*first));
        assert_eq!(valid_traceparent(&format!("{later}-more")), Some(&*later));
        let too_long = [first + "-more", later + "0"];
        let others =
            [of("ff", "a", "b"), of("00", "0", "b"), of("00", "a", "0"), of("00", "é", "b")];
        for wrong in too_long.iter().chain(&others) {
            assert_eq!(valid_traceparent(wrong), None, "{wrong}");
        }
    }
}
