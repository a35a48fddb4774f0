//! The scenarios, and the course that every run of one takes.

mod findings;
mod plans;
mod promo;
mod search;
mod transfer;

use std::fmt;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde::Serialize;

use self::plans::Plans;
pub(crate) use self::search::P99_MS_MAX;
use self::search::Search;
use crate::args::{Args, LoadArgs, core_count};
use crate::report::{Figures, Measured, Report, Setting};
use crate::testbed::Testbed;
use crate::workload::Workload;

/// Below this, an event and the calm on each side of it do not fit in whole seconds.
const EVENTFUL_SECONDS_MIN: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Scenario {
    /// Rides settle, and each city's enter at its own workers
    Steady,
    /// Every ride enters at a random worker
    Scattered,
    /// 30% only read, and all read a tariff that is rewritten each second
    Mixed,
    /// More rides draw on one global promo, which runs out
    HotPromo,
    /// As hot-promo, and the promo's holder is stopped for 3 s
    PausedOwner,
    /// storm-wake, then storm-reroute
    Storm,
    /// Idle cities become the busiest, on cold keys
    StormWake,
    /// Every city's entry worker changes
    StormReroute,
    /// Each worker wants thousands of other workers' keys a second
    StormFlood,
    /// Twice the sustainable rate, then half of it
    Overload,
    /// Transfers between random accounts at random workers, with no locality at all
    Uniform,
    /// The cost of a lease move, beside a local hit and a store read
    Transfer,
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("no scenario is hidden").get_name())
    }
}

impl Scenario {
    /// What is run when this is asked for.
    pub(crate) fn runs(&self) -> Vec<Self> {
        match self {
            Self::Storm => vec![Self::StormWake, Self::StormReroute],
            single => vec![*single],
        }
    }

    /// Fails if the command line cannot serve this scenario.
    pub(crate) fn check_fit(self, args: &Args) -> Result<()> {
        let has_event = self.is_storm() || matches!(self, Self::PausedOwner | Self::Overload);
        ensure!(
            !has_event || args.load.seconds.is_none_or(|seconds| seconds >= EVENTFUL_SECONDS_MIN),
            "{self} does not fit in under {EVENTFUL_SECONDS_MIN} s; pass more --seconds"
        );
        ensure!(
            self != Self::PausedOwner || args.cluster.url.is_none(),
            "{self} stops a worker's process, so it must start its own cluster; leave out --url"
        );
        Ok(())
    }

    pub(crate) async fn run(self, args: &LoadArgs, testbed: &Testbed) -> Result<Report> {
        let needs_two = [Self::PausedOwner, Self::StormReroute, Self::StormFlood, Self::Transfer];
        ensure!(
            testbed.workers() > 1 || !needs_two.contains(&self),
            "{self} moves leases between workers; run it on at least two"
        );
        // Small enough for any reader of JSON to keep exact.
        let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
        eprintln!("{self}, with --seed {seed}");
        let floors = testbed.floors().await?;
        let plans = Plans::new(self, args, testbed.workers());
        let mut workload = Workload::set_up(testbed, plans.population(), args, seed).await?;
        let measured = match self {
            Self::Transfer => Measured::Moves(transfer::measure(&mut workload).await?),
            _ => Measured::Load(Box::new(self.measure(&mut workload, &plans, args.rate).await?)),
        };
        let books = workload.check().await?;
        let setting = Setting {
            cores: core_count(),
            workers: testbed.workers(),
            stores: testbed.stores(),
            accounts: plans.population().account_count(),
            protocol: args.protocol().name(),
        };
        Ok(Report { scenario: self, seed, setting, floors, measured, books })
    }

    fn is_storm(self) -> bool {
        matches!(self, Self::StormWake | Self::StormReroute | Self::StormFlood)
    }

    async fn measure(
        self,
        workload: &mut Workload<'_>,
        plans: &Plans<'_>,
        rate: Option<u32>,
    ) -> Result<Figures> {
        let mut search = Search::new(plans);
        let (stretch, findings) = match self {
            Self::Steady | Self::Scattered | Self::Mixed | Self::Uniform => match rate {
                Some(rate) => (workload.run(plans.full(rate.into())).await?, Vec::new()),
                None => search.confirm_highest(workload).await?,
            },
            Self::Overload => {
                let sustainable = search.given_or_share_of_highest(rate, 1.0, workload).await?;
                let stretch = workload.run(plans.full(sustainable)).await?;
                let findings = findings::overload(&stretch, sustainable);
                (stretch, findings)
            }
            _ => {
                let plan = plans.full(search.given_or_share_of_highest(rate, 0.5, workload).await?);
                match self {
                    Self::HotPromo => promo::hot(workload, plan).await?,
                    Self::PausedOwner => promo::paused(workload, plan).await?,
                    _ => {
                        let stretch = workload.run(plan).await?;
                        let findings = findings::storm(&stretch);
                        (stretch, findings)
                    }
                }
            }
        };
        Ok(Figures::new(&stretch, search.curve, findings))
    }
}
