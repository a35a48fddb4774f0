//! Checks a real cluster's five promises from outside, under load and faults.
//!
//! A run has two halves, which share nothing but a file:
//!
//! 1. `load` sends the jobs of `workload` through the public API while `faults`
//!    harms the nodes, and every request and answer goes into a `history`.
//! 2. `check` looks in that history for what no correct cluster could have
//!    done, and `report` tells the story.
//!
//! `docs/promises.md` says what is promised, and what would be seen if it failed.

mod check;
mod copies;
mod deploy;
mod faults;
mod features;
mod history;
mod load;
mod report;
mod run;
mod workload;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{ValueEnum, value_parser};
use leaseflow_cluster::StoreKind;

pub use check::Promise;
pub use faults::Fault;
pub use features::Feature;
pub use history::{Episode, Mirror};
pub use report::{Impact, Report, Usage};
pub use run::examine;

const DEFAULT_RATE: u32 = 1000;

/// The command line of `leaseflow verify`.
#[derive(Clone, Debug, clap::Parser)]
pub struct Args {
    /// How long to go on beginning faults. One happens at least, as does each that --faults names
    /// [default: until each has happened, and 60 at least]
    #[arg(long)]
    seconds: Option<u64>,
    /// The faults to inject, in shuffled rounds. With no value, none [default: all that
    /// suit the store]
    #[arg(long, value_delimiter = ',', num_args = 0..)]
    faults: Option<Vec<Fault>>,
    /// How long a fault lasts. Each draws one of these, as from 3,3,3,60
    #[arg(long, value_delimiter = ',', default_value = "3")]
    hold_seconds: Vec<u64>,
    /// Whether a killed store node also loses what its machine kept in memory
    #[arg(long, value_enum, default_value_t = Reboots::Sometimes)]
    reboots: Reboots,
    /// Chooses the jobs and the faults [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Jobs started each second
    #[arg(long, default_value_t = DEFAULT_RATE, value_parser = value_parser!(u32).range(1..=1_000_000))]
    rate: u32,
    /// Further jobs each second, on cold keys. They are checked as they are answered, and
    /// not recorded, so they may be many and go on for hours
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=10_000_000))]
    bulk_rate: u32,
    /// Further jobs each second that emit an event and schedule a timer
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(..=1000))]
    post_rate: u32,
    /// How many workers to start
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u8).range(2..))]
    workers: u8,
    /// How many store nodes to start
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u8).range(3..=5))]
    stores: u8,
    /// How many more to start with no replicas, for the faults that move them
    #[arg(long, default_value_t = 0, conflicts_with = "postgres")]
    spare_stores: u8,
    /// Start PostgreSQL as the store: this many shards, each a primary and two standbys
    #[arg(long, value_name = "SHARDS", conflicts_with = "stores")]
    postgres: Option<u8>,
    /// Secure the cluster, and keep making tokens and revoking them while they are in use
    #[arg(long, conflicts_with = "url")]
    tls: bool,
    /// Turn the archive on, and check its feed, a restore of it and a standby [default: on, unless
    /// --seconds or --faults is given]
    #[arg(long, conflicts_with = "url")]
    archive: bool,
    /// Also check a mirror in PostgreSQL, which is killed again and again [default: on, if the archive
    /// is by default and PostgreSQL is installed]
    #[arg(long, requires = "archive")]
    mirror: bool,
    /// Keep beginning and ending trial deploys [default: on, unless --seconds or --faults is given]
    #[arg(long, conflicts_with = "url")]
    trials: bool,
    /// Added to each worker's command, such as "--lease-timeout-ms 200 --cache-mib 1"
    #[arg(long, value_delimiter = ' ', allow_hyphen_values = true, value_name = "FLAGS")]
    worker_flags: Vec<String>,
    /// The first of the ports to use [default: any that are free]
    #[arg(long)]
    base_port: Option<u16>,
    /// Where to keep the history, the report and the nodes' logs [default: a
    /// temporary folder, which is kept only if the check fails]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The `leaseflow` program to test [default: this one]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Load these workers instead of starting any, and leave the faults to you
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["faults", "workers", "stores", "postgres"])]
    url: Vec<String>,
    #[command(flatten)]
    credentials: leaseflow_client::Credentials,
    /// Only check this saved history
    #[arg(long, conflicts_with_all = ["faults", "url"], value_name = "HISTORY")]
    check: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Reboots {
    Never,
    Sometimes,
    Always,
}

impl Args {
    fn duration(&self) -> Duration {
        Duration::from_secs(self.seconds.unwrap_or(60))
    }

    fn faults(&self) -> Vec<Fault> {
        let all = Fault::value_variants().iter().copied();
        self.faults.clone().unwrap_or_else(|| all.filter(|fault| self.allows(*fault)).collect())
    }

    /// Whether it goes through every fault, on a cluster of its own.
    fn is_full(&self) -> bool {
        self.seconds.is_none() && self.faults.is_none() && self.url.is_empty()
    }

    fn archives(&self) -> bool {
        self.archive || self.is_full()
    }

    fn mirrors(&self) -> bool {
        self.mirror || self.is_full() && leaseflow_cluster::postgres::find_program("initdb").is_ok()
    }

    fn has_trials(&self) -> bool {
        self.trials || self.is_full()
    }

    /// A shorter or lighter run may miss a feature by chance, and workers' flags may turn one off.
    fn demanded_features(&self) -> Vec<Feature> {
        if !self.is_full() || self.rate < DEFAULT_RATE || !self.worker_flags.is_empty() {
            return Vec::new();
        }
        let all = Feature::value_variants().iter().copied();
        let can_be_used = |feature: &Feature| match feature {
            Feature::Generations => self.postgres.is_none(),
            Feature::Mirror => self.mirrors(),
            _ => true,
        };
        all.filter(can_be_used).collect()
    }

    fn upgrades(&self) -> bool {
        self.faults().contains(&Fault::Upgrade)
    }

    fn allows(&self, fault: Fault) -> bool {
        fault.suits(if self.postgres.is_some() { StoreKind::Postgres } else { StoreKind::BuiltIn })
            && (self.spare_stores > 0 || !fault.needs_spares())
    }
}

/// Runs the check, prints its report, and fails unless all was well.
pub async fn run(args: Args) -> Result<()> {
    let report = match &args.check {
        Some(history) => Report::of(history)?,
        None => examine(&args).await?,
    };
    print!("{report}");
    ensure!(report.passed(), "the check failed; the report above says why");
    Ok(())
}
