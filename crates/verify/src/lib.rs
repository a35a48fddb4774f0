//! Checks a real cluster's five promises from outside, under load and faults.

/// The command line of `leaseflow verify`.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// How long to keep up the load and the faults.
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
}

/// Runs the check, prints its report, and fails if a promise was broken.
pub async fn run(args: Args) -> anyhow::Result<()> {
    anyhow::bail!("this build has no workloads to run for {} s", args.seconds)
}
