//! Set-up, run and check: one population on one testbed.
//!
//! Any number of stretches may be run between the set-up and the check, which
//! covers them all, warm-ups included.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use crate::args::LoadArgs;
use crate::busy_host::take_half_the_cores;
use crate::check::{Audit, Books, Page, Referee};
use crate::job::{Names, Population};
use crate::load::{Load, Timeline};
use crate::meter::Reading;
use crate::system::Subject;
use crate::testbed::Testbed;
use crate::threads::ThreadWatch;
use crate::traffic::{Plan, Traffic};

pub(crate) struct Workload<'a, S = Testbed> {
    pub(crate) testbed: &'a S,
    pub(crate) names: Names,
    pub(crate) population: Population,
    pub(crate) ledger: Vec<Page>,
    args: &'a LoadArgs,
    seed: u64,
    referee: Arc<Referee>,
}

/// A plan, and what came of it.
pub(crate) struct Stretch {
    pub(crate) plan: Plan,
    pub(crate) timeline: Timeline,
    /// The nodes' metrics at each whole second from the start of the warm-up.
    pub(crate) readings: Vec<Reading>,
    /// Over the seconds that count.
    pub(crate) threads: ThreadWatch,
}

impl Stretch {
    /// How the nodes' metrics changed over `seconds` from the start of the warm-up.
    pub(crate) fn change(&self, seconds: Range<usize>) -> Reading {
        self.readings[seconds.end] - self.readings[seconds.start]
    }
}

impl<'a, S: Subject> Workload<'a, S> {
    pub(crate) async fn set_up(
        testbed: &'a S,
        population: Population,
        args: &'a LoadArgs,
        seed: u64,
    ) -> Result<Self> {
        let (count, started) = (population.account_count(), Instant::now());
        let names = args.accounts_name().map_or_else(Names::fresh, |name| {
            // The seed is all that the parts of a run have in common.
            let run = if args.part.count > 1 { seed } else { rand::random() };
            Names::lasting(&name, run, args.books.is_some())
        });
        let population = population
            .with_counters(args.counters)
            .with_filing(args.filed)
            .with_old_rides(args.old_receipts);
        testbed
            .set_up(
                names,
                &population,
                args,
                &progress("loading keys", count + 2 * u64::from(args.old_receipts)),
            )
            .await?;
        let [count, old] = [count, args.old_receipts.into()].map(HumanCount);
        eprintln!("opened {count} accounts, with {old} old receipts, in {:.1?}", started.elapsed());
        let referee = Arc::new(Referee::new(population.clone()));
        Ok(Self { testbed, names, population, ledger: Vec::new(), args, seed, referee })
    }

    /// Connections for this thread, apart from any load.
    pub(crate) fn connect(&self) -> Result<S::Gateway> {
        self.testbed.connector(self.names, self.args, 1)()
    }

    pub(crate) async fn run(&mut self, plan: Plan) -> Result<Stretch> {
        Ok(self.run_beside(plan, async |_| Ok(())).await?.0)
    }

    /// Runs `plan`, and at the same time `action`, which is told when the warm-up starts.
    pub(crate) async fn run_beside<T>(
        &mut self,
        plan: Plan,
        action: impl AsyncFnOnce(Instant) -> Result<T>,
    ) -> Result<(Stretch, T)> {
        let traffic = Traffic::new(plan.clone(), self.population.clone(), self.testbed.entries());
        let each = self.testbed.sender_per_second(self.args, plan.peak_per_second());
        let senders_max = traffic.worker_count / self.args.part.count;
        let sender_count = self.args.sender_count(plan.effort_per_second(), each).min(senders_max);
        // The busiest has as many workers with these, so more would only add wake-ups.
        let sender_count = senders_max.div_ceil(senders_max.div_ceil(sender_count));
        let connect = self.testbed.connector(self.names, self.args, sender_count);
        let load = Load::new(traffic, self.referee.clone(), !self.args.answers_only);
        let (timeline, (readings, threads), acted, ()) = tokio::try_join!(
            load.drive(self.args.part, sender_count, self.seed, &mut self.ledger, connect),
            watch(self.testbed, &load),
            action(load.start),
            take_half_the_cores(load.start, plan.window(plan.busy_s.clone())),
        )?;
        Ok((Stretch { plan, timeline, readings, threads }, acted))
    }

    pub(crate) async fn check(self) -> Result<Books> {
        let Self { testbed, names, population, ledger, args, .. } = self;
        if args.answers_only {
            return Ok(Books::unread(&ledger));
        }
        let (is_shared, started) = (args.part.count > 1, Instant::now());
        let mut audit = if is_shared { Audit::of_share } else { Audit::new }(&population, &ledger);
        let opened = population.account_count() + u64::from(args.old_receipts);
        let expected =
            opened / args.part.count as u64 + ledger.iter().map(Page::receipt_count).sum::<u64>();
        testbed.read_books(names, &mut audit, &progress("checking the books", expected)).await?;
        eprintln!("read the books in {:.1?}", started.elapsed());
        if is_shared {
            return testbed.judge(names, audit.finish_share(args.part)).await;
        }
        Ok(audit.finish())
    }
}

/// Reads the nodes' metrics each second, and shows how the load is going.
async fn watch(testbed: &impl Subject, load: &Load) -> Result<(Vec<Reading>, ThreadWatch)> {
    let measured = load.traffic.plan.measured();
    let progress = progress("warming up", measured.end as u64);
    let mut meter = testbed.meter()?;
    let (mut readings, mut committed_before) = (Vec::new(), 0);
    let mut threads = ThreadWatch::default();
    for second in 0..=measured.end {
        sleep_until_second(load.start, second).await;
        leaseflow_net::lab::enter(second);
        let committed = load.committed.load(Relaxed);
        let phase = if second < measured.start { "warming up" } else { "measuring" };
        progress
            .set_message(format!("{phase}: {} a second", HumanCount(committed - committed_before)));
        progress.set_position(second as u64);
        committed_before = committed;
        if second >= measured.start {
            threads.sample(testbed.processes().into_iter().chain([("bench", std::process::id())]));
        }
        readings.push(meter.read().await);
    }
    Ok((readings, threads))
}

pub(crate) async fn sleep_until_second(start: Instant, second: usize) {
    tokio::time::sleep_until((start + Duration::from_secs(second as u64)).into()).await;
}

/// A bar that shows only on a terminal, and is cleared when dropped.
pub(crate) fn progress(message: &'static str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:30} {human_pos}/{human_len}  {msg}");
    ProgressBar::new(length).with_style(style.expect("the template is sound")).with_message(message)
}
