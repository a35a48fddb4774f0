//! A worker's part in the [archive](leaseflow_archive), beside [its uploads](crate::uploads).
//!
//! | Module | Is |
//! |---|---|
//! | `keeper` | What the oldest worker does for all, which is the next five |
//! | `holding` | Seeing that the archive is there, and that no copy of the cluster writes it |
//! | `cuts` | Writing cuts |
//! | `audits` | Checking that it can restore what its status says |
//! | `mending` | Writing again what the store still has |
//! | `bases` | Having a base scanned, and dropping what is too old |
//! | `scans` | Each worker's share of that scan |
//! | `feed` | Reading the change feed for a client |
//! | `history` | Reading one key's history, and its past values |
//! | `replaced` | Where those two end, once a standby has been promoted |
//! | `indexing` | Each worker's share of making the index for histories |
//! | `revocations` | Waiting until it has a revocation |
//! | `setting` | Turning the archive on and off |
//! | `progress` | Asking the store how it stands |

mod audits;
mod bases;
mod cuts;
pub(crate) mod feed;
pub(crate) mod history;
pub(crate) mod holding;
pub(crate) mod indexing;
pub(crate) mod keeper;
mod mending;
pub(crate) mod progress;
mod replaced;
pub(crate) mod revocations;
pub(crate) mod scans;
pub(crate) mod setting;
