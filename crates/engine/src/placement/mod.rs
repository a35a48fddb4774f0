//! Deciding where keys and work should meet.
//!
//! Cold keys follow the workflows that need them. Hot keys stay, and work comes
//! to them. When two hot keys meet, the one with less [`Weight`] is lent. A hot key
//! moves for good only to a worker that clearly uses it most, or that has clearly less to do.
//!
//! All of this is advice, learned from traffic alone and kept in bounded
//! memory. Wrong advice costs a hop or a handoff, never a right answer.

mod clues;
mod coupling;
mod directory;
mod escrows;
mod habits;
mod heat;
mod load;
mod report;
mod retention;
mod review;
mod splitting;
mod strays;
mod usage;

pub(crate) use self::directory::{Disposition, HottestKey, Notice, Placement};
pub(crate) use self::heat::Heat;
pub(crate) use self::load::{Load, lab, note};
pub(crate) use self::retention::Role;
pub(crate) use self::usage::{Reason, Terms, Usage, Weight};
