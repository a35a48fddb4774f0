//! A worker's part in a [standby](leaseflow_protocol::standby), and in its
//! [promotion](leaseflow_promotion).
//!
//! | Module | Is |
//! |---|---|
//! | `orders` | What an operator asks: to follow, how it stands, and to promote it |
//! | `duties` | Which of the rest this worker does |
//! | `lanes` | Loading its share of the parts |
//! | `leading` | What the oldest does for all: releasing parts, and tidying behind them |
//! | `crossing` | Getting past a gap or a lost object, by a later base |
//! | `takeover` | Driving the standby's side of a promotion |
//! | `seat` | Showing that this is the standby, and no copy of it |
//! | `opening` | Making the queues and the settings, once every part is loaded |
//! | `reopening` | Opening again, once some shards have gone back to before the promotion |
//! | `source` | What those have in common |
//! | `yielding` | Driving the primary's side |
//! | `guarding` | Raising and lifting the primary's guard |
//! | `asking` | Asking the primary for that |
//! | `looking` | Each worker's looks for a claim |

mod asking;
mod crossing;
pub(crate) mod duties;
pub(crate) mod guarding;
mod lanes;
mod leading;
pub(crate) mod looking;
mod opening;
pub(crate) mod orders;
mod reopening;
mod seat;
mod source;
mod takeover;
pub(crate) mod yielding;
