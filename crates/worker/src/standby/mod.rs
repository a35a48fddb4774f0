//! A worker's part in a [standby](leaseflow_protocol::standby).
//!
//! | Module | Is |
//! |---|---|
//! | `orders` | What an operator asks: to follow, how it stands, and to promote it |
//! | `duties` | Which of the rest this worker does |
//! | `lanes` | Loading its share of the parts |
//! | `leading` | What the oldest does for all: releasing parts, and stopping the primary |
//! | `opening` | Making the queues and the settings, once every part is loaded |
//! | `source` | What those have in common |

pub(crate) mod duties;
mod lanes;
mod leading;
mod opening;
pub(crate) mod orders;
mod source;
