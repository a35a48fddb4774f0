//! A worker's part in the [archive](leaseflow_archive), beside [its uploads](crate::uploads).
//!
//! | Module | Is |
//! |---|---|
//! | `keeper` | What the oldest worker does for all: writing cuts, and having bases made |
//! | `bases` | Scanning a base, and dropping what is too old |
//! | `feed` | Reading the change feed for a client |
//! | `setting` | Turning the archive on and off |
//! | `progress` | Asking the store how it stands |

mod bases;
pub(crate) mod feed;
pub(crate) mod keeper;
pub(crate) mod progress;
pub(crate) mod setting;
