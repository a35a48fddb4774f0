//! What can be wrong with an archive.

use leaseflow_protocol::request::{Code, Problem};

/// Why an archive cannot be read or written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Asking again will not help.
    #[error("{0}")]
    Refused(String),
    /// It lacks the object at this URL.
    #[error("{0} is missing; put it back from a copy, or choose a time that does not need it")]
    Missing(String),
    /// That object is not as it was written.
    #[error("{0} is damaged; put it back from a copy, or choose a time that does not need it")]
    Damaged(String),
    /// It may be reached later.
    #[error("the archive cannot be used: {0}")]
    Unavailable(String),
}

impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        let is_passing = matches!(error, Error::Unavailable(_));
        Self::new(if is_passing { Code::Unavailable } else { Code::BadRequest }, error.to_string())
    }
}
