//! The store contract's requests, each as a call to its procedure in `sql/`.

pub(crate) mod batch;
pub(crate) mod claims;
pub(crate) mod code;
mod expired;
pub(crate) mod journals;
mod loads;
pub(crate) mod meta;
pub(crate) mod records;
pub(crate) mod rows;
