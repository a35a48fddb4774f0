//! Seeded simulation of the real engine and the real store state machines.
//!
//! One seed decides everything: the cluster's size and limits, the workload,
//! the faults and the timing of every message. So a seed replays exactly, and
//! `leaseflow-sim --trace SEED` tells the story of one that fails.
//!
//! | Module | Does |
//! |---|---|
//! | `phases` | A simulation from start to end: faults, healing, a full restart |
//! | `handlers` | The loop, and what each event does: a request, a poll, a fault, a failover |
//! | `world` | The whole cluster, made of the parts below |
//! | `worker`, `network`, `faults` | Its machines, and all that goes wrong with them |
//! | `group`, `store_client` | Soft claims: leaders that grant from memory, and clients that resend |
//! | `clients`, `workload`, `workflows`, `counting`, `shelves` | Who asks for what |
//! | `backups`, `id_window` | What operators do meanwhile |
//! | `expiry`, `deadlines` | Keys that expire, with their own workflow and checks |
//! | `clocks` | How workers bound the time, while a clock is wrong or machines are paused |
//! | `archive` | Uploads, and a reader that judges each cut |
//! | `queues` | Events and timers, with their own clients and checks |
//! | `history`, `check` | What clients saw, read to `leaseflow_judge` |
//! | `ledger` | What the store saw, judged as it happens |
//!
//! Raft is left out. Each shard's log is taken to be linearizable and durable, though it may be
//! slow, unreachable or repetitive, and a record group's leader may be deposed without knowing it.

mod agenda;
mod archive;
mod backups;
mod check;
mod clients;
mod clocks;
mod counting;
mod deadlines;
mod dice;
mod expiry;
mod faults;
mod group;
mod handlers;
mod history;
mod id_window;
mod ledger;
mod network;
mod phases;
mod queues;
mod shelves;
mod splits;
mod store_client;
mod tally;
#[cfg(test)]
mod tests;
mod violation;
mod watches;
mod worker;
mod workflows;
mod workload;
mod world;

use std::panic;

pub use tally::Tally;
pub use violation::{Property, Violation};
use workload::Workload;

/// Runs one seed. One in eight is then run again, with work on sorted collections mixed in, another
/// with keys that expire, and two with plain values that are split. One in sixteen has keys that
/// expire beside its usual work, and another spends such keys during exports.
/// Every event is logged through `tracing`, at the debug level.
pub fn simulate(seed: u64) -> Result<Tally, Violation> {
    let mut tally = judge_twice(seed, world::World::new)?;
    if seed % 8 == 5 {
        judge(|| clocks::Cluster::new(seed).run().map(|()| Tally::default()))?;
        let mut second =
            judge(|| world::World::new(seed).run_with_expiry(Workload::dwell_on_deadlines))?;
        second.0.retain(|name, _| *name == "claims_of_expired_keys");
        tally.merge(&second);
    }
    if seed % 16 == 6 {
        judge(|| world::World::new(seed).run_with_expiry(Workload::mix_in_deadlines))?;
    }
    if seed % 16 == 14 {
        judge(|| world::World::new(seed).run_with_expiry(Workload::dwell_on_spending))?;
    }
    Ok(tally)
}

/// The same, with the archive on.
pub fn simulate_with_archive(seed: u64) -> Result<Tally, Violation> {
    judge_twice(seed, |seed| world::World::new(seed).with_archive())
}

/// The second run counts for nothing else, so every other branch must be reached by a first.
fn judge_twice(seed: u64, world: fn(u64) -> world::World) -> Result<Tally, Violation> {
    let mut tally = judge(|| Ok(world(seed).run()?.1))?;
    if seed % 8 == 1 {
        let mut second = judge(|| Ok(world(seed).with_shelves().run()?.1))?;
        second.0.retain(|name, _| *name == "pages_read");
        tally.merge(&second);
    }
    if seed % 4 == 3 {
        let mut second = judge(|| Ok(world(seed).with_credits().run()?.1))?;
        second.0.retain(|name, _| ["portions_fed", "value_splits"].contains(name));
        tally.merge(&second);
    }
    Ok(tally)
}

fn judge(
    run: impl FnOnce() -> Result<Tally, Violation> + panic::UnwindSafe,
) -> Result<Tally, Violation> {
    panic::catch_unwind(run).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        violation::violated!(Invariant, "panicked: {message}")
    })
}
