//! The public contract, checked on real processes through HTTP and the commands.
//!
//! Each test has a cluster of its own. The promises under faults are checked in
//! `promises.rs`.

mod archive;
mod backup;
mod bad_input;
mod bench;
mod commands;
mod definitions;
mod deploys;
mod dev;
mod expiry;
mod failures;
mod fixtures;
mod full_disks;
mod giving_up;
mod going_back;
mod harness;
mod healing;
mod id_window;
mod ids;
mod late;
mod lifecycle;
mod logs;
mod many_keys;
mod memory;
mod nginx;
mod operations;
mod proxy;
mod readme;
mod restore;
mod security;
mod settings;
mod shortages;
mod timing;
mod transactions;
mod transfer;
mod upgrade;
