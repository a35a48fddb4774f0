//! The archive: a cluster's continuous backup, and its change feed, in a folder or in S3.
//!
//! Workers write it as [`leaseflow_protocol::archive`] describes. All that it takes to read it is
//! in it. An object is written before any that names it, so whatever is named and missing was lost.
//!
//! | Module | Is |
//! |---|---|
//! | [`feed`] | A cut's transactions as JSON lines, and the cursors between them |
//! | `history` | What can be restored, and dropping what is too old |
//! | `totals` | What the feed needs at each cut, to add up values that are split |
//! | `layout` | Each kind of object, and its name |
//! | `objects` | Putting and getting them, on threads of the archive's own |
//! | `location` | Which folder or bucket a URL stands for |
//! | `packing` | An object's bytes |
//! | `parts` | A page or a cut, as the batches of a load |
//! | `promotion` | The objects by which a standby takes its primary's place |

mod error;
pub mod feed;
#[cfg(test)]
mod golden;
mod history;
mod layout;
mod location;
mod objects;
mod packing;
mod parts;
mod promotion;
mod totals;

pub use self::error::Error;
pub use self::history::Moment;
pub use self::layout::{Base, Name, Pair, Scan, Start, StoredCut};
pub use self::location::is_archive_url;
pub use self::objects::Archive;
pub use self::parts::Part;
