//! The index: which blocks of the log may have a key.
//!
//! It is made from the log, long after any commit, and is only ever a shortcut. A *span* indexes every
//! block of some cuts in one period, and its name says which. A reader that has no whole span for a
//! cut reads that cut's segments. So a span that is missing or damaged costs time, and hides nothing.
//!
//! | Module | Is |
//! |---|---|
//! | `marks` | What a transaction is indexed under |
//! | `span` | A span's bytes, and looking marks up in them |
//! | `building` | Making spans |
//! | `trail` | The transactions that have some marks, from spans or else from segments |
//! | `outlines` | Which pages of a base may have a key |
//! | `lookup` | What some keys held at a cut |

mod building;
mod lookup;
mod marks;
mod outlines;
mod span;
#[cfg(test)]
mod tests;
mod trail;

pub use self::building::Indexer;
pub use self::outlines::Outline;
#[cfg(test)]
pub(crate) use self::span::{Bucket, Site};
pub use self::trail::Visit;
