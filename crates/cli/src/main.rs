//! `leaseflow`: the one program that runs nodes, uses a cluster and checks it.
//!
//! Each command is a module with its flags and a `run`. Results go to standard
//! output, and everything else to standard error. A failure exits non-zero.

mod cluster;
mod export;
mod get;
mod import;
mod process;
mod remote;
mod run;

use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Short TypeScript workflows over shared keys, each one strictly serializable transaction.
#[derive(Debug, Parser)]
#[command(name = "leaseflow", version)]
enum Command {
    /// Start or stop a cluster on this machine.
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Run a workflow, and print its outcome.
    Run(run::Args),
    /// Print a key's value.
    Get(get::Args),
    /// Write keys from JSON lines.
    Import(import::Args),
    /// Print every key as JSON lines.
    Export(export::Args),
    /// Measure a ride-settling job on a real cluster, and check its books.
    Bench(Box<leaseflow_bench::Args>),
    /// Check the promises on a real cluster, under faults.
    Verify(leaseflow_verify::Args),
}

fn main() -> ExitCode {
    process::abort_on_panic();
    run(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> Result<ExitCode> {
    process::start_logging("warn")?;
    process::raise_open_file_limit();
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    runtime.block_on(async {
        match command {
            Command::Run(args) => return run::run(args).await,
            Command::Cluster(command) => cluster::run(command).await?,
            Command::Get(args) => get::run(args).await?,
            Command::Import(args) => import::run(args).await?,
            Command::Export(args) => export::run(args).await?,
            Command::Bench(args) => leaseflow_bench::run(*args).await?,
            Command::Verify(args) => leaseflow_verify::run(args).await?,
        }
        Ok(ExitCode::SUCCESS)
    })
}
