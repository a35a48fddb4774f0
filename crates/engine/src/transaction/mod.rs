//! One run's view of its keys, which is all that a [layer](crate::layers) sees.
//!
//! Its writes stay private until it commits. A run that touches a key which was not gathered has no
//! effects, and says what it wanted. What the values mean is no concern of this module's.
//!
//! | Module | Is |
//! |---|---|
//! | `cell` | A copy of one key |
//! | `keys` | Reads and writes |
//! | `changes` | What the writes mean to a user, for the change feed |
//! | `ending` | For the executor: committing a run, or learning from its miss |

mod cell;
mod changes;
mod ending;
mod keys;

pub(crate) use self::cell::{Cell, Counting, IMAGE_OVERHEAD_BYTES, SequenceHint, Want};
pub(crate) use self::keys::{PlainKey, Transaction};
