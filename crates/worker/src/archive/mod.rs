//! A worker's part in the [archive](leaseflow_archive), beside [its uploads](crate::uploads).
//!
//! | Module | Is |
//! |---|---|
//! | `keeper` | What the oldest worker does for all: writing cuts, and having bases made |
//! | `bases` | Having a base scanned, and dropping what is too old |
//! | `scans` | Each worker's share of that scan |
//! | `feed` | Reading the change feed for a client |
//! | `setting` | Turning the archive on and off |
//! | `progress` | Asking the store how it stands |

mod bases;
pub(crate) mod feed;
pub(crate) mod keeper;
pub(crate) mod progress;
pub(crate) mod scans;
pub(crate) mod setting;
