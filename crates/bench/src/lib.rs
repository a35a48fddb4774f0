//! `leaseflow bench`: Kestrel's job, measured and checked from outside.
//!
//! From the bottom up:
//!
//! - `job` is Kestrel's accounts and requests, and `traffic` says when each is due.
//! - `load` sends them in an open loop, and `check` judges the answers and the books.
//! - `testbed` is the cluster under test. Nothing above in this list knows of Leaseflow.
//! - A `workload` joins those into set-up, run and check.
//! - Each `scenario` says what to run and what to look for, and ends in a `report`.
//!
//! Reports go to standard output, and progress to standard error.

mod args;
mod check;
mod job;
mod load;
mod report;
mod scenario;
mod testbed;
#[cfg(test)]
mod tests;
mod traffic;
mod workload;

use anyhow::{Result, bail, ensure};
pub use args::Args;
use report::{Ranges, Report};
use scenario::Scenario;
use testbed::Testbed;
use tokio::signal::unix::{SignalKind, signal};

/// Runs the scenarios and prints their reports. Fails on a wrong answer or on books
/// that do not balance, and never on a figure.
///
/// Nodes are started from the running program, which must be `leaseflow`.
pub async fn run(args: Args) -> Result<()> {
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
    let mut reports = Vec::new();
    for _ in 0..args.runs {
        for scenario in &scenarios {
            let testbed = Testbed::open(&args.cluster).await?;
            match run_once(*scenario, args, &testbed).await {
                Ok(report) => reports.push(report),
                Err(error) => return Err(testbed.keep_logs(error)),
            }
        }
    }
    if args.runs > 1 && !args.json {
        print!("{}", Ranges(&reports));
    }
    Ok(())
}

async fn run_once(scenario: Scenario, args: &Args, testbed: &Testbed) -> Result<Report> {
    let report = scenario.run(&args.load, testbed).await?;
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
