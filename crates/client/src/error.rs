//! The ways in which a call fails, which differ in what may have happened.

use leaseflow_protocol::request::{Outcome, Problem};

/// Why a call gave no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// No worker is at the address given. Nothing was sent.
    #[error("{0}")]
    Address(String),
    /// The request had no effects, and never will.
    #[error("{}", .0.message)]
    Refused(Problem),
    /// The request may have taken effect, or may yet.
    #[error("{}", .0.message)]
    Unknown(Problem),
    /// Nothing ran, because the id already belongs to another request.
    #[error("{}; use a new id", Problem::id_reused().message)]
    IdReused {
        /// The outcome of that first use.
        original: Outcome,
    },
}
