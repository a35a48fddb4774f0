//! Explores the lease protocol from the command line.

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use leaseflow_model::{Rule, Scenario, Verdict, explore};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Checks the lease protocol exhaustively. RAYON_NUM_THREADS limits the threads.
#[derive(Parser)]
enum Command {
    /// Checks that the whole protocol holds in each standard scenario.
    Hold,
    /// Shows what goes wrong without each of these rules, or without each there is.
    Break { rules: Vec<Rule> },
    /// Explores bounds of your own. One more of anything can mean ten times the states.
    Explore {
        #[command(flatten)]
        scenario: Scenario,
        /// A rule to leave out.
        #[arg(long)]
        without: Option<Rule>,
    },
}

fn main() -> ExitCode {
    let searches = match Command::parse() {
        Command::Hold => Scenario::ALL.map(|(name, scenario)| (name.into(), scenario, None)).into(),
        Command::Break { rules } => {
            let rules = if rules.is_empty() { Rule::value_variants() } else { &rules };
            let search = |&rule: &Rule| (format!("without {rule:?}"), rule.witness(), Some(rule));
            rules.iter().map(search).collect()
        }
        Command::Explore { scenario, without } => vec![("these bounds".into(), scenario, without)],
    };
    let mut exit_code = ExitCode::SUCCESS;
    for (name, scenario, without) in searches {
        let Verdict { states, depth, counterexample } = explore(&scenario, without);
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
