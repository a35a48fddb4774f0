//! The PostgreSQL store, against real servers: a primary and two standbys for each test.

mod concurrency;
mod durability;
mod forecasts;
mod opening;
mod servers;

mod contract {
    leaseflow_contract::tests!(crate::servers::open_two_shards);
    leaseflow_contract::forecast_tests!(crate::servers::open_two_shards);
}
