//! Explores the models from the command line.

use std::process::ExitCode;

use clap::{Parser, Subcommand, ValueEnum};
use leaseflow_model::{Model, Verdict, cuts, deposits, leases, soft};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Checks the protocol exhaustively. RAYON_NUM_THREADS limits the threads.
#[derive(Parser)]
enum Command {
    /// Handoffs, journals, shares and recovery.
    #[command(subcommand)]
    Leases(Search<leases::Scenario>),
    /// Claims answered from a leader's memory.
    #[command(subcommand)]
    Soft(Search<soft::Scenario>),
    /// Peers that vouch for the disk of a replica which stopped cleanly.
    #[command(subcommand)]
    Deposits(Search<deposits::Scenario>),
    /// Commit times, cuts and bases.
    #[command(subcommand)]
    Cuts(Search<cuts::Scenario>),
}

#[derive(Subcommand)]
enum Search<M: Model> {
    /// Checks that the whole protocol holds in each standard scenario.
    Hold,
    /// Shows what goes wrong without each of these rules, or without each there is.
    Break {
        #[arg(value_enum)]
        rules: Vec<M::Rule>,
    },
    /// Explores bounds of your own. One more of anything can mean ten times the states.
    Explore {
        #[command(flatten)]
        scenario: M,
        /// A rule to leave out.
        #[arg(long, value_enum)]
        without: Option<M::Rule>,
    },
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Leases(search) => run(search),
        Command::Soft(search) => run(search),
        Command::Deposits(search) => run(search),
        Command::Cuts(search) => run(search),
    }
}

fn run<M: Model>(search: Search<M>) -> ExitCode {
    let searches: Vec<(String, M, _)> = match search {
        Search::Hold => M::SCENARIOS.iter().map(|&(name, it)| (name.into(), it, None)).collect(),
        Search::Break { rules } => {
            let rules = if rules.is_empty() { M::Rule::value_variants() } else { &rules };
            let search = |&rule| (format!("without {rule:?}"), M::witness(rule), Some(rule));
            rules.iter().map(search).collect()
        }
        Search::Explore { scenario, without } => vec![("these bounds".into(), scenario, without)],
    };
    let mut exit_code = ExitCode::SUCCESS;
    for (name, scenario, without) in searches {
        let Verdict { states, depth, counterexample } = scenario.explore(without);
        match &counterexample {
            None => println!("{name}: holds in all {states} states, {depth} steps deep"),
            Some(story) => println!("{name}: breaks after {states} states\n{story}\n"),
        }
        if counterexample.is_some() != without.is_some() {
            exit_code = ExitCode::FAILURE;
        }
    }
    exit_code
}
