//! The systems that can be given Kestrel's job, and what a workload needs of each.

use anyhow::Result;
use indicatif::ProgressBar;
use leaseflow_cluster::SyncStretch;
use serde::Serialize;

use crate::args::LoadArgs;
use crate::check::{Audit, Books, Totals};
use crate::choices::System;
use crate::floors::Floors;
use crate::job::{Names, Population};
use crate::load::Gateway;
use crate::meter::Meter;
use crate::zones::Distance;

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

    /// The rate that leaves one thread of the generator about half idle, if all send `per_second`.
    fn sender_per_second(&self, args: &LoadArgs, per_second: f64) -> f64;

    /// Makes the connections of one of `senders` threads, on whichever thread it is called.
    fn connector(
        &self,
        names: Names,
        args: &LoadArgs,
        senders: usize,
    ) -> impl Fn() -> Result<Self::Gateway> + Clone + Send + 'static;

    /// Judges this generator's totals together with those of the others that shared the run.
    async fn judge(&self, _names: Names, totals: Totals) -> Result<Books> {
        Ok(totals.judge())
    }

    /// Enters every balance and every receipt in `audit`, or this generator's share of them.
    async fn read_books(
        &self,
        names: Names,
        audit: &mut Audit<'_>,
        progress: &ProgressBar,
    ) -> Result<()>;
}

#[derive(Debug, Serialize)]
pub(crate) struct Setting {
    pub(crate) system: System,
    /// Of the generator's machine.
    pub(crate) cores: usize,
    pub(crate) workers: usize,
    /// Those whose metrics were read.
    pub(crate) stores: usize,
    pub(crate) accounts: u64,
    pub(crate) protocol: &'static str,
    pub(crate) secured: bool,
    pub(crate) zones: Option<Distance>,
    pub(crate) sync_stretch: Option<SyncStretch>,
}
