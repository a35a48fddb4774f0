//! Which nodes are slow or out of reach, and replacing the leaders that are.
//!
//! The [`detector`] judges, and [`failover`] acts. Neither affects what is correct.

pub(crate) mod detector;
pub(crate) mod failover;
pub(crate) mod reach;
