//! `leaseflow bench`: Kestrel's job, measured and checked from outside.
//!
//! From the bottom up:
//!
//! - `job` is Kestrel's accounts and requests, and `traffic` says when each is due.
//! - `load` sends them in an open loop, and `check` judges the answers and the books.
//! - `testbed` is the cluster under test. Nothing above in this list knows of Leaseflow.
//! - `zones` puts a distance between its nodes.
//! - `peers` do the same job on PostgreSQL and Redis. Each, like it, is a `system`.
//! - A `workload` joins those into set-up, run and check.
//! - `shapes` are other applications than Kestrel's.
//! - Each `scenario` says what to run and what to look for, and ends in a `report`.
//!
//! Reports go to standard output, and progress to standard error.

mod args;
mod busy_host;
mod check;
mod choices;
mod finding;
mod floors;
mod job;
mod load;
mod meter;
mod peers;
mod postgres_tuning;
mod report;
mod scenario;
mod shapes;
mod system;
mod testbed;
#[cfg(test)]
mod tests;
mod threads;
mod timer;
mod traffic;
mod usage;
mod workload;
mod zones;

use anyhow::{Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};

pub use args::Args;
use choices::{Scenario, System};
use peers::{Postgres, Redis};
use report::{Comparison, Ranges, Report};
use testbed::Testbed;

/// Runs the scenarios and prints their reports. Fails on a wrong answer or on books
/// that do not balance, and never on a figure.
///
/// Nodes are started from the running program, which must be `leaseflow`.
pub async fn run(mut args: Args) -> Result<()> {
    args.thin_out_a_crowd();
    if args.scenarios.iter().any(|scenario| scenario.loses_a_zone()) {
        args.cluster.zones.get_or_insert(scenario::ZONES_MIN);
    }
    let is_cut = |it: &_| matches!(it, Scenario::LostZone | Scenario::LostZoneSilent);
    args.cluster.may_cut_a_zone = args.scenarios.iter().any(is_cut);
    let mut interrupted = signal(SignalKind::interrupt())?;
    let mut terminated = signal(SignalKind::terminate())?;
    // Dropping a run stops its cluster and removes its folder.
    tokio::select! {
        biased;
        _ = interrupted.recv() => bail!("interrupted"),
        _ = terminated.recv() => bail!("terminated"),
        result = run_alternately(&args) => result,
    }
}

async fn run_alternately(args: &Args) -> Result<()> {
    let scenarios: Vec<Scenario> = args.scenarios.iter().flat_map(Scenario::runs).collect();
    scenarios.iter().try_for_each(|scenario| scenario.check_fit(args))?;
    peers::check_installed(args.systems())?;
    let (mut reports, mut kept) = (Vec::new(), None);
    for _ in 0..args.runs {
        for scenario in &scenarios {
            for system in args.systems() {
                reports.push(run_once(*scenario, *system, args, &mut kept).await?);
            }
        }
    }
    match args.systems() {
        _ if args.json => {}
        [_, _, ..] => print!("{}", Comparison(&reports)),
        _ if args.runs > 1 => print!("{}", Ranges(&reports)),
        _ => {}
    }
    Ok(())
}

/// A cluster is `kept` from one run to the next if it has named books.
async fn run_once(
    scenario: Scenario,
    system: System,
    args: &Args,
    kept: &mut Option<Testbed>,
) -> Result<Report> {
    let Args { load, cluster, .. } = args;
    let report = match system {
        System::Leaseflow => {
            let testbed = match kept.take() {
                Some(testbed) => testbed,
                None => {
                    let release = testbed::first_release(scenario, cluster).await?;
                    Testbed::open(cluster, &release, load.part, args.image()).await?
                }
            };
            let report = scenario.run(load, &testbed).await.and_then(|it| publish(it, args));
            if let Err(error) = report {
                return Err(testbed.keep_logs(error));
            }
            *kept = load.books.is_some().then_some(testbed);
            return report;
        }
        System::PostgresSerializable
        | System::PostgresReadCommitted
        | System::PostgresPipelined => {
            scenario.run_on_peer(load, &Postgres::start(cluster, system).await?).await?
        }
        System::Redis => scenario.run_on_peer(load, &Redis::start(cluster).await?).await?,
    };
    publish(report, args)
}

fn publish(report: Report, args: &Args) -> Result<Report> {
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{report}");
    }
    if let Some(folder) = &args.plots {
        report.plot(folder)?;
    }
    let count = report.books.violations.count;
    ensure!(count == 0, "{count} answers or entries in the books are wrong; the report has some");
    Ok(report)
}
