//! Why a request has no outcome.

use serde::{Deserialize, Serialize};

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

    /// What [`IdReused`](crate::request::Answer::IdReused) says, without the first outcome.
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
    /// The token is missing, wrong, revoked or expired.
    Unauthenticated,
    /// The caller may not do this.
    Forbidden,
    /// What [`IdReused`](crate::request::Answer::IdReused) says, to a caller that may not read the first outcome.
    IdReused,
    /// The workflow's schema does not accept the arguments.
    InvalidArguments,
    /// It needs a later [cluster version](crate::version), or that cannot be raised yet.
    UpgradePending,
    /// What follows a cursor of the change feed is no longer kept. Only HTTP has it.
    CursorExpired,
    /// A [trial](crate::trial) is open, and must end first. Only HTTP has it.
    TrialOpen,
}
