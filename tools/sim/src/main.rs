//! Runs many seeds of the simulation, or tells the story of one.

use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Instant;

use clap::Parser;
use indicatif::ProgressBar;
use leaseflow_sim::{Tally, simulate, simulate_with_archive};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates Leaseflow clusters under faults, and checks the five promises.
#[derive(Parser)]
struct Options {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1000)]
    seeds: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Turn the archive on, and check each cut
    #[arg(long)]
    archive: bool,
    /// Stop once this many seeds have failed
    #[arg(long, default_value_t = 10)]
    failures_max: u64,
    /// Run only this seed, and print every event with its time in microseconds
    #[arg(long, value_name = "SEED", conflicts_with_all = ["first", "seeds"])]
    trace: Option<u64>,
}

#[derive(Default)]
struct Totals {
    passed: u64,
    failed: u64,
    tally: Tally,
}

fn main() -> ExitCode {
    let mut options = Options::parse();
    if let Some(seed) = options.trace {
        (options.first, options.seeds) = (seed, 1);
        let format = tracing_subscriber::fmt().without_time().with_level(false).with_target(false);
        format.with_max_level(tracing::Level::DEBUG).log_internal_errors(false).init();
    }
    let started = Instant::now();
    let Totals { passed, failed, tally } = run(&options);
    for (name, count) in tally.0 {
        println!("{count:>14} {name}");
    }
    println!("{passed} seeds passed and {failed} failed in {:.1?}", started.elapsed());
    if failed > 0 && options.trace.is_none() {
        println!("to see what happened in one, run again with --trace SEED");
    }
    ExitCode::from(u8::from(failed > 0))
}

fn run(options: &Options) -> Totals {
    let progress = match options.trace {
        Some(_) => ProgressBar::hidden(),
        None => ProgressBar::new(options.seeds),
    };
    let (begun, totals) = (AtomicU64::new(0), Mutex::new(Totals::default()));
    let work = || {
        while let offset = begun.fetch_add(1, Ordering::Relaxed)
            && offset < options.seeds
        {
            let seed = options.first.wrapping_add(offset);
            let result = if options.archive { simulate_with_archive(seed) } else { simulate(seed) };
            progress.inc(1);
            let mut totals = totals.lock().expect("counting does not panic");
            match result {
                Ok(tally) => {
                    totals.passed += 1;
                    totals.tally.merge(&tally);
                }
                Err(violation) => {
                    totals.failed += 1;
                    progress.suspend(|| println!("seed {seed} broke {violation}"));
                }
            }
            if totals.failed >= options.failures_max {
                break;
            }
        }
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    thread::scope(|scope| {
        for _ in 0..options.threads.unwrap_or(cores).max(1) {
            scope.spawn(work);
        }
    });
    progress.finish_and_clear();
    totals.into_inner().expect("counting does not panic")
}
