//! One tenure: all that belongs to it, and ends with it (rule 12).
//!
//! The coordinator owns the parts, and passes each one's news to the next. A request's path is:
//!
//! ```text
//!   admission ─▶ placement ─▶ leases ─▶ scheduler ─▶ executor ─▶ commit ─▶ answer
//!                 │   ▲       (gather)                  │
//!        forward ◀┘   └──────── it missed a key ────────┘
//! ```
//!
//! [`events`] takes what the shell reports, [`routing`] brings a job to its keys once [`starting`]
//! finds room, and [`finishing`] takes it from its run to its answer. [`watching`] keeps `health` informed.

mod access;
mod advising;
mod confirming;
mod deploying;
mod events;
mod finishing;
mod parking;
mod reading_time;
mod routing;
mod starting;
mod state;
mod subscribing;
mod watching;

pub(crate) use self::reading_time::TimeReadings;
pub use self::reading_time::TimeRequest;
pub(crate) use self::state::Coordinator;
