//! Reading the store directly, with no lease: one record, a listing or a snapshot.

pub(crate) mod listing;
pub(crate) mod outage;
pub(crate) mod records;
pub(crate) mod scan_range;
pub(crate) mod snapshot;
