//! Kestrel's job on the systems that it would otherwise run on.
//!
//! Each has three copies that sync every write, and answers once two have it. They
//! get the traffic and the checks that Leaseflow gets. Where there is a choice of how
//! to write the job, it is made in their favour. They only settle rides.

mod postgres;
mod redis;

use anyhow::{Result, ensure};

pub(crate) use self::postgres::Postgres;
pub(crate) use self::redis::Redis;
use crate::args::core_count;
use crate::choices::System;
use crate::job::{Call, Names, Request, Ride};
use crate::system::Setting;

const REPLICAS: usize = 3;

/// Names all that is missing, before minutes are spent on what is not.
pub(crate) fn check_installed(systems: &[System]) -> Result<()> {
    let check = |system: &System| match system {
        System::Leaseflow => Ok(()),
        System::PostgresSerializable
        | System::PostgresReadCommitted
        | System::PostgresPipelined => postgres::check_installed(),
        System::Redis => redis::check_installed(),
    };
    let complaints = systems.iter().filter_map(|system| check(system).err());
    let mut complaints: Vec<String> = complaints.map(|error| error.to_string()).collect();
    complaints.dedup();
    ensure!(complaints.is_empty(), "{}\nOr choose others, with --systems.", complaints.join("\n"));
    Ok(())
}

/// A peer has one primary, so its entries only divide the traffic among senders.
fn entry_count() -> usize {
    core_count().div_ceil(4).max(2)
}

fn setting(system: System, accounts: u64) -> Setting {
    Setting {
        system,
        cores: core_count(),
        workers: 0,
        stores: REPLICAS,
        accounts,
        protocol: "own",
        secured: false,
        zones: None,
        sync_stretch: None,
    }
}

fn id_and_ride(names: Names, call: &Call) -> (uuid::Uuid, &Ride) {
    let Call { ticket: Some(ticket), request: Request::Settle(ride), .. } = call else {
        unreachable!("peers run only `steady`, which is all rides");
    };
    (names.id(*ticket), ride)
}
