//! One short script for each rule and each race, on real engines and the
//! store's real state machines. A script decides what is held up, and for how long.
//!
//! To add one, start from `world::World`. The workflows that it can run, such as "add", are in
//! `workflows`.

mod backlogs;
mod beats;
mod cold_start;
mod collections;
mod contention;
mod counters;
mod deploys;
mod detours;
mod early_releases;
mod events;
mod expiry;
mod gathering;
mod going_back;
mod hints;
mod host;
mod hot_keys;
mod id_window;
mod idling;
mod imports;
mod learned_routes;
mod limits;
mod links;
mod lost_queues;
mod lost_shard;
mod overload;
mod packet;
mod parking;
mod pipeline;
mod placement;
mod queries;
mod quoted_ids;
mod rejoining;
mod restarts;
mod restoring;
mod retention;
mod revoking;
mod room;
mod rules;
mod shapes;
mod sharing;
mod snapshots;
mod split_values;
mod standstills;
mod timers;
mod trials;
mod watches;
mod wide_reads;
mod workflows;
mod world;
mod write_back;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// Long enough for a paused worker to expire and be recovered.
const FAILOVER_MS: u64 = 3000;
