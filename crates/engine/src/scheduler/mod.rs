//! Which of the ready jobs run next, and on which executor.
//!
//! Flows take turns, as [`queue`] says. A job that needs a key which an executor still has is passed
//! over, and so is every later job that it shares a key with, so that each key sees its jobs in order.
//! There is no barrier between batches: a slow workflow delays only its own part and its own keys.
//!
//! An executor with jobs waiting for its keys is given a second part, so that a hot key's chain never
//! idles. Only those jobs join it, so no other work queues in front of the chain.
//!
//! A batch of an import or a restore is dispatched to no executor at first. Its part is [`held`], with
//! its keys, until its client has confirmed it.
//!
//! - An executor has at most two parts, and their results are taken in order.
//! - The moment at which a job is dispatched is its place in the serial order.

mod dispatch;
mod executors;
mod graph;
mod held;
mod job;
mod queue;
mod runaways;

pub(crate) use self::dispatch::Scheduler;
pub(crate) use self::held::HeldPart;
pub(crate) use self::job::{Job, Jobs, Origin, Phase};
