//! Seeded simulation of the real engine and the real store state machines.
//!
//! One seed decides everything: the cluster's size and limits, the workload,
//! the faults and the timing of every message. So a seed replays exactly, and
//! `leaseflow-sim --trace SEED` tells the story of one that fails.
//!
//! | Module | Does |
//! |---|---|
//! | `phases` | A simulation from start to end: faults, healing, a full restart |
//! | `world`, `worker`, `network`, `faults` | The cluster, and all that goes wrong with it |
//! | `group`, `failovers`, `store_client` | Soft claims: leaders that grant from memory, and clients that replay |
//! | `clients`, `workload`, `workflows`, `counting` | Who asks for what |
//! | `backups`, `id_window` | What operators do meanwhile |
//! | `queues` | Events and timers, with their own clients and checks |
//! | `history`, `check` | What clients saw, judged against the five promises |
//! | `ledger` | What the store saw, judged as it happens |
//!
//! Raft is left out. Each shard's log is taken to be linearizable and durable, though it may be
//! slow, unreachable or repetitive, and a record group's leader may be deposed without knowing it.

mod agenda;
mod backups;
mod check;
mod clients;
mod counting;
mod dice;
mod failovers;
mod faults;
mod group;
mod history;
mod id_window;
mod ledger;
mod network;
mod phases;
mod queues;
mod splits;
mod store_client;
#[cfg(test)]
mod tests;
mod violation;
mod worker;
mod workflows;
mod workload;
mod world;

use std::collections::BTreeMap;
use std::panic;

pub use violation::{Property, Violation};

/// How often each kind of thing happened: the engine's counters, and the simulator's own.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally(pub BTreeMap<&'static str, u64>);

impl Tally {
    /// Adds all of `other`'s counts to these.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(name, count)| self.add(name, *count));
    }

    fn add(&mut self, name: &'static str, count: u64) {
        *self.0.entry(name).or_default() += count;
    }
}

/// Runs one seed. Every event is logged through `tracing`, at the debug level.
pub fn simulate(seed: u64) -> Result<Tally, Violation> {
    let run = || world::World::new(seed).run().map(|(_, tally)| tally);
    panic::catch_unwind(run).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        violation::violated!(Invariant, "panicked: {message}")
    })
}
