//! The PostgreSQL store, against real servers: a primary and two standbys for each test.

mod code;
mod concurrency;
mod durability;
mod going_back;
mod late_seals;
mod loads;
mod moves;
mod one_shard;
mod opening;
mod servers;
mod slow_links;
mod standbys;
mod tls;
mod upgrades;

mod contract {
    leaseflow_contract::tests!(crate::servers::open_two_shards);
}
