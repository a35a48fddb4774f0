//! Which requests start, which wait, and which are refused. This is the worker's only flow control.
//!
//! **A job starts only when every party that it needs has room. Until then it holds no key, and
//! sends nothing. Only an answer gives room back.**
//!
//! | Party | Is needed for | Has room while |
//! |---|---|---|
//! | A record group | Each key of its own | Its unanswered claims and write-backs fit their [`room`] |
//! | Another worker | A forward, or a key that it holds | It answers pings |
//! | The journal | Every job | The commits that wait for it fit their [`room`] |
//! | This worker | Every job | Few jobs are ready and only wait to run, and their [`values`] fit in memory |
//!
//! The rest is fair queueing with CoDel on each queue, as in FQ-CoDel (RFC 8290):
//!
//! - Each request belongs to a *flow*: that of its hottest key, or else that of its workflow.
//! - Jobs wait at the [`door`], where a flow has a queue for each party. So a lost group or worker
//!   holds up only the jobs that need it.
//! - A flow or a queue whose delay stands above the target is given a limit by [`codel`], and its
//!   excess is refused. So a flood on one key costs only that key's work.
//! - This worker's room and its bounds in bytes are shared by dynamic thresholds (Choudhury and
//!   Hahne): a flow may have no more than is still free, so there is always room for a small one.
//!
//! None of this is needed for a right answer.

mod codel;
mod door;
mod flows;
mod quotas;
mod room;
mod values;

pub(crate) use self::door::Party;
pub(crate) use self::flows::{Admission, Arrival, Seat};
pub use self::quotas::Quotas;
pub(crate) use self::quotas::TOO_SLOW;
pub(crate) use self::room::{Bounds, Room, Sent};
