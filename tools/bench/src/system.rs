//! The systems that can be given Kestrel's job, and what a workload needs of each.

use std::fmt;

use anyhow::Result;
use clap::ValueEnum;
use indicatif::ProgressBar;
use serde::Serialize;

use crate::args::LoadArgs;
use crate::check::{Audit, Books, Page};
use crate::job::{Names, Population};
use crate::load::Gateway;
use crate::report::Setting;
use crate::testbed::{Floors, Meter};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum System {
    /// A workflow in TypeScript
    Leaseflow,
    /// A stored function, retried when it fails to serialize
    PostgresSerializable,
    /// The same function, relying on row locks
    PostgresReadCommitted,
    /// The same again, but many rides share one wait for a standby, and hold no locks in it
    PostgresPipelined,
    /// A Lua script, which can lose acknowledged rides in a failover
    Redis,
}

impl fmt::Display for System {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("no system is hidden").get_name())
    }
}

/// A system that is running, and can be put under load.
pub(crate) trait Subject {
    type Gateway: Gateway;

    /// How many places requests enter at, which is part of the traffic.
    fn entries(&self) -> usize;

    fn setting(&self, args: &LoadArgs, accounts: u64) -> Setting;

    async fn floors(&self) -> Result<Floors>;

    fn meter(&self) -> Result<Meter>;

    /// The role and id of each process on this machine whose threads are worth telling apart.
    fn processes(&self) -> Vec<(&'static str, u32)> {
        Vec::new()
    }

    /// Installs the job's code, and opens the accounts.
    async fn set_up(
        &self,
        names: Names,
        population: &Population,
        args: &LoadArgs,
        progress: &ProgressBar,
    ) -> Result<()>;

    /// The rate that leaves one thread of the generator about half idle.
    fn sender_per_second(&self, args: &LoadArgs) -> f64;

    /// Makes the connections of one of `senders` threads, on whichever thread it is called.
    fn connector(
        &self,
        names: Names,
        args: &LoadArgs,
        senders: usize,
    ) -> impl Fn() -> Result<Self::Gateway> + Clone + Send + 'static;

    /// Has `audit` made, over this generator's ledger and those of any that shared the run.
    async fn check(
        &self,
        _names: Names,
        ledger: Vec<Page>,
        audit: impl AsyncFnOnce(Vec<Page>) -> Result<Books>,
    ) -> Result<Books> {
        audit(ledger).await
    }

    /// Enters every balance and every receipt in `audit`.
    async fn read_books(
        &self,
        names: Names,
        audit: &mut Audit<'_>,
        progress: &ProgressBar,
    ) -> Result<()>;
}
