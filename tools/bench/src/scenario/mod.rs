//! The scenarios, and the course that every run of one takes.

mod faults;
mod findings;
mod hot_key;
mod lost_zone;
mod plans;
mod promo;
mod search;
mod transfer;
mod upgrade;

use anyhow::{Result, ensure};

use self::lost_zone::Loss;
pub(crate) use self::lost_zone::ZONES_MIN;
use self::plans::Plans;
use self::search::Search;
use crate::args::{Args, ClusterArgs, LoadArgs};
use crate::choices::{Protocol, Scenario, System};
use crate::finding::Finding;
use crate::finding::Goal::AtMost;
use crate::report::{Figures, Measured, Report};
use crate::shapes::{self, Shape};
use crate::system::Subject;
use crate::testbed::{Consumers, Testbed};
use crate::traffic::Class;
use crate::workload::Workload;

/// Below this, an event and the calm on each side of it do not fit in whole seconds.
const EVENTFUL_SECONDS_MIN: u32 = 6;
const SHAPES: [(Scenario, Shape); 5] = [
    (Scenario::HotSets, Shape::HotSets),
    (Scenario::Indirect, Shape::Indirect),
    (Scenario::WideReads, Shape::WideReads),
    (Scenario::ScatteredReads, Shape::ScatteredReads),
    (Scenario::LargeValues, Shape::LargeValues),
];

impl Scenario {
    /// What is run when this is asked for.
    pub(crate) fn runs(&self) -> Vec<Self> {
        match self {
            Self::Storm => vec![Self::StormWake, Self::StormReroute],
            Self::LostZone => vec![Self::LostZoneKilled, Self::LostZoneSilent],
            Self::Shapes => SHAPES.map(|(scenario, _)| scenario).into(),
            single => vec![*single],
        }
    }

    /// Fails if the command line cannot serve this scenario.
    pub(crate) fn check_fit(self, args: &Args) -> Result<()> {
        let has_event = self.is_storm()
            || self.hurts_the_store()
            || self.loses_a_zone()
            || matches!(
                self,
                Self::PausedOwner
                    | Self::Overload
                    | Self::HotKey
                    | Self::RollingUpgrade
                    | Self::BusyHost
            );
        ensure!(
            has_event || !args.load.busy_host,
            "{self} has no event for --busy-host to go with; run the scenario busy-host"
        );
        ensure!(
            !has_event || args.load.seconds.is_none_or(|seconds| seconds >= EVENTFUL_SECONDS_MIN),
            "{self} does not fit in under {EVENTFUL_SECONDS_MIN} s; pass more --seconds"
        );
        ensure!(
            args.load.start_at.is_none() || args.scenarios == [self],
            "--start-at is the time of one run; give one scenario"
        );
        let ClusterArgs { url, postgres, stores, previous, zones, .. } = &args.cluster;
        ensure!(
            !self.loses_a_zone() || postgres.is_none() && *stores >= 3 && *zones >= Some(ZONES_MIN),
            "{self} needs store nodes in three zones or more; leave out --postgres"
        );
        ensure!(
            !self.hurts_the_store() || url.is_none() && postgres.is_none() && *stores >= 3,
            "{self} must start three store nodes or more; leave out --url and --postgres"
        );
        ensure!(
            self != Self::RollingUpgrade || url.is_none() && args.load.accounts_name().is_none(),
            "{self} needs a new cluster for each run; leave out --url, --books and --images"
        );
        ensure!(
            previous.is_none() || args.scenarios.contains(&Self::RollingUpgrade),
            "only rolling-upgrade has a use for --previous; leave it out"
        );
        ensure!(
            !self.has_transfers() || args.load.accounts_name().is_none(),
            "{self} has accounts of its own, and no receipts; leave out --books and --images"
        );
        ensure!(
            args.load.part.count == 1 || self != Self::Mixed && args.scenarios == [self],
            "a run in parts is of one scenario, and not of mixed or of both storms"
        );
        ensure!(
            self.shape().is_none()
                || args.load.accounts_name().is_none() && args.load.protocol() == Protocol::Routed,
            "{self} has keys and a client of its own; leave out --books, --images, --http and --no-learned-routes"
        );
        let has_peers = args.systems().iter().any(|system| *system != System::Leaseflow);
        ensure!(
            !has_peers || self == Self::Steady,
            "PostgreSQL and Redis run only steady; for a hot key, add --global-promo 0.2"
        );
        ensure!(
            !has_peers
                || !args.load.counters && args.load.books.is_none() && args.load.old_receipts == 0,
            "PostgreSQL and Redis do only the plain job, on new books; run the rest apart"
        );
        Ok(())
    }

    pub(crate) async fn run(self, args: &LoadArgs, testbed: &Testbed) -> Result<Report> {
        if let Some(shape) = self.shape() {
            let (seed, floors) = (self.choose_seed(args), testbed.floors().await?);
            let (findings, books) = shapes::run(shape, seed, args, testbed).await?;
            let (setting, measured) =
                (testbed.setting(args, books.accounts), Measured::Findings(findings));
            return Ok(Report { scenario: self, seed, setting, floors, measured, books });
        }
        let needs_two = [
            Self::PausedOwner,
            Self::StormReroute,
            Self::StormFlood,
            Self::Transfer,
            Self::KilledLeaderAndWorker,
            Self::RollingUpgrade,
            Self::LostZoneKilled,
            Self::LostZoneSilent,
            Self::LostZoneFrozen,
        ];
        ensure!(
            testbed.workers() > 1 || !needs_two.contains(&self),
            "{self} moves leases between workers; run it on at least two"
        );
        let measure = async |workload: &mut Workload<'_>, plans: &Plans<'_>| match self {
            Self::Transfer => Ok(Measured::Moves(transfer::measure(workload).await?)),
            _ => {
                let consumers = args.events.then(|| Consumers::start(testbed)).transpose()?;
                let lag = args.archive.is_some().then(|| testbed.watch_archive()).flatten();
                let mut figures = self.measure(workload, plans, args.rate).await?;
                figures.findings.extend(lag.iter().flat_map(|lag| lag.findings()));
                if let Some(consumers) = consumers {
                    figures.findings.extend(consumers.finish(figures.seconds).await);
                }
                Ok(Measured::Load(Box::new(figures)))
            }
        };
        self.take_course(args, testbed, measure).await
    }

    /// For a scenario that [`Scenario::check_fit`] has found fit for a peer.
    pub(crate) async fn run_on_peer<S: Subject>(self, args: &LoadArgs, peer: &S) -> Result<Report> {
        let measure = async |workload: &mut Workload<'_, S>, plans: &Plans<'_>| {
            Ok(Measured::Load(Box::new(measure_calm(workload, plans, args.rate).await?)))
        };
        self.take_course(args, peer, measure).await
    }

    async fn take_course<S: Subject>(
        self,
        args: &LoadArgs,
        subject: &S,
        measure: impl AsyncFnOnce(&mut Workload<'_, S>, &Plans<'_>) -> Result<Measured>,
    ) -> Result<Report> {
        let seed = self.choose_seed(args);
        let floors = subject.floors().await?;
        let plans = Plans::new(self, args, subject.entries());
        let mut workload = Workload::set_up(subject, plans.population(), args, seed).await?;
        let measured = measure(&mut workload, &plans).await?;
        if !args.answers_only {
            // Reading the books can take far longer than the run, and may be cut short.
            eprintln!("{}; checking the books", measured.headline());
        }
        let setting = subject.setting(args, plans.population().account_count());
        let books = workload.check().await?;
        Ok(Report { scenario: self, seed, setting, floors, measured, books })
    }

    fn choose_seed(self, args: &LoadArgs) -> u64 {
        // Small enough for any reader of JSON to keep exact.
        let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
        eprintln!("{self}, with --seed {seed}");
        seed
    }

    fn shape(self) -> Option<Shape> {
        SHAPES.into_iter().find_map(|(scenario, shape)| (scenario == self).then_some(shape))
    }

    fn has_transfers(self) -> bool {
        use Scenario::{HotKey, Skewed, Spikes, StormFlood, Transfer, Uniform};
        matches!(self, StormFlood | Uniform | Skewed | Transfer | HotKey | Spikes)
    }

    fn is_storm(self) -> bool {
        matches!(self, Self::StormWake | Self::StormReroute | Self::StormFlood)
    }

    pub(crate) fn loses_a_zone(self) -> bool {
        matches!(
            self,
            Self::LostZone | Self::LostZoneKilled | Self::LostZoneSilent | Self::LostZoneFrozen
        )
    }

    fn hurts_the_store(self) -> bool {
        use Scenario::{
            KilledLeader, KilledLeaderAndWorker, RestartedStore, SlowStore, StalledStores,
        };
        matches!(
            self,
            KilledLeader | KilledLeaderAndWorker | RestartedStore | StalledStores | SlowStore
        )
    }

    async fn measure(
        self,
        workload: &mut Workload<'_>,
        plans: &Plans<'_>,
        rate: Option<u32>,
    ) -> Result<Figures> {
        let mut search = Search::new(plans);
        let (stretch, mut findings) = match self {
            Self::Steady | Self::Scattered | Self::Mixed | Self::Uniform | Self::Skewed => {
                return measure_calm(workload, plans, rate).await;
            }
            Self::Overload => {
                let sustainable = search.given_or_share_of_highest(rate, 1.0, workload).await?;
                let stretch = workload.run(plans.full(sustainable)).await?;
                let findings = findings::overload(&stretch, sustainable, plans.multiple());
                (stretch, findings)
            }
            _ => {
                let plan = plans.full(search.given_or_share_of_highest(rate, 0.5, workload).await?);
                match self {
                    Self::HotPromo => promo::hot(workload, plan).await?,
                    Self::PausedOwner => promo::paused(workload, plan).await?,
                    Self::HotKey => hot_key::overload(workload, plans, plan).await?,
                    Self::KilledLeader | Self::KilledLeaderAndWorker => {
                        faults::kill(workload, plan).await?
                    }
                    Self::RestartedStore => faults::restart(workload, plan).await?,
                    Self::StalledStores => faults::stall(workload, plan).await?,
                    Self::SlowStore => faults::slow_down(workload, plan).await?,
                    Self::BusyHost => (workload.run(plan).await?, Vec::new()),
                    Self::LostZoneKilled => lost_zone::lose(workload, plan, Loss::Killed).await?,
                    Self::LostZoneSilent => lost_zone::lose(workload, plan, Loss::CutOff).await?,
                    Self::LostZoneFrozen => lost_zone::lose(workload, plan, Loss::Frozen).await?,
                    Self::RollingUpgrade => upgrade::roll(workload, plan).await?,
                    Self::Spikes => {
                        let stretch = workload.run(plan).await?;
                        let findings = hot_key::spikes(&stretch);
                        (stretch, findings)
                    }
                    _ => {
                        let stretch = workload.run(plan).await?;
                        let mut findings = findings::storm(&stretch);
                        if self == Self::StormFlood {
                            findings.extend(findings::flood(&stretch, workload.testbed.workers()));
                        }
                        (stretch, findings)
                    }
                }
            }
        };
        if !stretch.plan.busy_s.is_empty() {
            findings.extend(findings::busy_host(&stretch));
        }
        Ok(Figures::new(&stretch, search.curve, findings))
    }
}

/// Traffic with no event, at the given rate or else the highest that holds.
async fn measure_calm(
    workload: &mut Workload<'_, impl Subject>,
    plans: &Plans<'_>,
    rate: Option<u32>,
) -> Result<Figures> {
    let mut search = Search::new(plans);
    let (stretch, mut findings) = match rate {
        Some(rate) => (workload.run(plans.full(rate.into())).await?, Vec::new()),
        None => search.confirm_highest(workload).await?,
    };
    let worst_ms =
        stretch.timeline.summary(&Class::ALL, stretch.plan.measured()).worst_ten_seconds_p99_ms;
    findings.push(Finding::new(
        "p99 of the worst ten seconds",
        worst_ms,
        "ms",
        AtMost(plans.p99_ms_max()),
    ));
    Ok(Figures::new(&stretch, search.curve, findings))
}
