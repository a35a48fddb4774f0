//! The handshake by which a [standby](leaseflow_protocol::standby) takes its primary's place.
//!
//! The two share nothing but the archive:
//!
//! 1. The primary keeps writing a *pulse* there, which no backlog delays.
//! 2. The standby loads all that the primary had when the promotion was asked for, checks the rest,
//!    and *claims* the archive. Only one can.
//! 3. The primary stops taking work, uploads everything, ends its tenures, and names its last cut.
//! 4. The standby opens at that cut. It goes on without it only if the pulse stops, an operator has
//!    accepted the loss, and the primary's *lease* has ended or the operator says that it is stopped.
//!
//! Nothing here does I/O or reads a clock. Nor does it keep anything that the next worker could not
//! find out again, so whoever drives it may die at any step, and two may drive it at once.
//!
//! | Module | Is |
//! |---|---|
//! | `yielding` | The primary's side |
//! | `lookout` | Whether one of its workers may serve |
//! | `guardian` | Whether they need a lease for that |
//! | `prospect` | Whether a planned promotion could end |
//! | `takeover` | The standby's side |
//! | `ending` | Ending its load, and loading a shard again that has gone back to before that |
//! | `seat` | Telling a standby from a copy of it |
//! | `flush` | Waiting until the archive has every commit, which a clean stop does too |
//! | `silence` | For how long another cluster has shown no sign of life |

mod ending;
mod flush;
mod guardian;
mod lookout;
mod prospect;
mod seat;
mod silence;
mod takeover;
mod yielding;

pub use self::ending::{after_going_back, ending, lacks_opening};
pub use self::flush::Flush;
pub use self::guardian::{GUARD_REQUEST_INTERVAL_MS, Guardian, Ward};
pub use self::lookout::{Lookout, Service};
pub use self::prospect::{Prospect, Showing};
pub use self::seat::{Seat, Seating};
pub use self::silence::{SILENCE_MS_MAX, Silence};
pub use self::takeover::{Sight, Signs, Step, Takeover, consent_needed};
pub use self::yielding::{PULSE_INTERVAL_MS, Yielding};
