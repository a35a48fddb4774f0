//! Which requests start, which wait, and which are refused. This is the worker's only flow control.
//!
//! It is fair queueing with CoDel on each queue, as in FQ-CoDel (RFC 8290):
//!
//! - Each request belongs to a *flow*: that of its hottest key, or else that of its workflow.
//! - Only a window of jobs gather and run at once, and none starts while the store is behind. The
//!   others wait in their flows' queues, which take turns. There they hold no keys, and cost nothing.
//! - The [`window`] narrows while jobs are slow to commit, as when the store or the network is full.
//! - A flow also waits while the [`values`] that its jobs fetch take too much memory.
//! - A flow whose delay stands above the target is given a limit by [`codel`], and its excess is
//!   refused. So a flood on one key costs only that key's work.
//! - The window and the bound in bytes are shared by dynamic thresholds (Choudhury and Hahne): a
//!   flow may have no more than is still free, so there is always room for a small one.
//!
//! None of this is needed for a right answer.

mod codel;
mod flows;
mod quotas;
mod values;
mod window;

pub(crate) use self::flows::{Admission, Arrival, Seat};
pub use self::quotas::Quotas;
pub(crate) use self::quotas::TOO_SLOW;
