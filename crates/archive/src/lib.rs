//! The archive: a cluster's continuous backup, and its change feed, in a folder or in S3.
//!
//! Workers write it as [`leaseflow_protocol::archive`] describes. All that it takes to read it is
//! in it. An object is written before any that names it, so whatever is named and missing was lost.
//!
//! | Module | Is |
//! |---|---|
//! | [`feed`] | A cut's transactions as JSON lines, and the cursors between them |
//! | [`index`] | Finding one key's transactions, and what it held at a cut |
//! | `callers` | Naming who asked for a transaction |
//! | `cuts` | Writing several cuts at once, and finding where they end |
//! | `history` | Which cut and base a restore takes |
//! | `survey` | Which times can be restored, and looking for what they lack |
//! | `pruning` | Dropping what is too old |
//! | `identity` | `archive.json`, which says whose it is |
//! | `head` | Who writes it, and where it ends |
//! | `totals` | What the feed needs at each cut, to add up values that are split |
//! | `layout` | Each kind of object, and its name |
//! | `objects` | Putting and getting them |
//! | `threads` | The archive's own, which do that |
//! | `spare_time` | Packing segments on cores that commits do not want |
//! | `location` | Which folder or bucket a URL stands for |
//! | `place` | Moving bytes to and from that, however slow the link |
//! | `hedging` | Sending a request again while it is late |
//! | `packing` | An object's bytes |
//! | `blocks` | Reading a segment a block at a time |
//! | `parts` | A page or a cut, as the batches of a load |
//! | `promotion` | The objects by which a standby takes its primary's place |

mod blocks;
mod callers;
mod cuts;
mod error;
pub mod feed;
#[cfg(test)]
mod golden;
mod head;
mod hedging;
mod history;
mod identity;
pub mod index;
mod layout;
mod location;
mod objects;
mod packing;
mod parts;
mod place;
mod promotion;
mod pruning;
mod spare_time;
mod survey;
mod threads;
mod totals;

pub use self::error::{Error, unless_lost};
pub use self::history::Moment;
pub use self::history::wholeness::{Dating, NotedCut};
pub use self::identity::Identity;
pub use self::layout::{Base, Name, PERIOD_TICKS, Pair, Scan, Start, StoredCut};
pub use self::location::is_archive_url;
pub use self::objects::Archive;
pub use self::parts::Part;
pub use self::survey::{Depth, Flaw, Stretch, Survey};
