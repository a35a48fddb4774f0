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

impl Error {
    /// Whether an object is missing or damaged.
    pub fn is_loss(&self) -> bool {
        matches!(self, Self::Missing(_) | Self::Damaged(_))
    }
}

/// `None` for an object that is missing or damaged.
pub fn unless_lost<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    match read {
        Err(error) if error.is_loss() => Ok(None),
        read => read.map(Some),
    }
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
