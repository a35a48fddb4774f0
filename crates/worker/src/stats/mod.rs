//! What a worker counts and remembers, for `/metrics` and the overview.

pub(crate) mod failures;
pub(crate) mod metrics;
pub(crate) mod sample;
pub(crate) mod tally;
pub(crate) mod timing;
pub(crate) mod trial;
