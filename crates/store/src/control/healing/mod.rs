//! A store that makes a dead node's replicas again, gives a new node its share, and splits large groups.
//!
//! The node that leads the meta group runs a [`controller`]. That takes a [`survey`], has a pure
//! function [`decide`] on one action, and takes it by the same steps as an operator's command. These always hold:
//!
//! - No data is given up. A group with no leader waits for its nodes, or for a person.
//! - A move adds a copy before it takes a vote away, so a wrong verdict of death costs only that copy.
//! - Each step names the membership that it was chosen for, so two controllers at once do no harm.
//! - The desired placement is never raised, so an operator's command is never cancelled.

pub(crate) mod controller;
pub(crate) mod decide;
mod pause;
pub(crate) mod state;
pub(crate) mod survey;
#[cfg(test)]
mod tests;
