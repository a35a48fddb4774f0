//! `leaseflow failures`: the exceptions and passed limits that workers have lately logged.

use std::collections::HashSet;
use std::io::Write;
use std::time::Duration;

use anyhow::{Result, ensure};
use leaseflow_protocol::failure::{FAILURE_CODES, Failure};
use leaseflow_protocol::id::unquoted;
use leaseflow_protocol::overview::Overview;

use crate::output;
use crate::remote::Remote;
use crate::terminal::{printable, time};

/// Workers take their samples this often.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Far more than an overview has, so that a worker that was silent for a while repeats nothing.
const REMEMBERED_MAX: usize = 10_000;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Go on printing new ones.
    #[arg(long, short)]
    follow: bool,
    #[command(flatten)]
    filter: Filter,
    /// Print each as a line of JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

/// Which failures a command is about.
#[derive(Debug, clap::Args)]
pub(crate) struct Filter {
    /// Only those of this workflow.
    #[arg(long, value_name = "NAME")]
    workflow: Option<String>,
    /// Only those of this deployment.
    #[arg(long, value_name = "NUMBER")]
    pub deployment: Option<u64>,
    /// Only that of the request with this id.
    #[arg(long)]
    id: Option<String>,
}

impl Filter {
    pub(crate) fn admits(&self, failure: &Failure) -> bool {
        self.workflow.as_ref().is_none_or(|name| *name == failure.workflow)
            && self.deployment.is_none_or(|number| number == failure.deployment.0)
            && self
                .id
                .as_deref()
                .is_none_or(|id| failure.id.as_deref().map(unquoted) == Some(unquoted(id)))
    }

    /// How many it would admit, at least, of all since the workers started.
    fn count(&self, overview: &Overview) -> u64 {
        let is_known = self.deployment.is_none() && self.id.is_none();
        let is_wanted = |name| is_known && self.workflow.as_ref().is_none_or(|it| it == name);
        let workflows = overview.workflows.iter().filter(|it| is_wanted(&it.name));
        workflows.flat_map(|it| FAILURE_CODES.map(|code| it.aborted.get(code))).flatten().sum()
    }
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let (client, mut shown) = (args.remote.connect_to_follow().await?, HashSet::new());
    // Whatever failed before this command began is then in some worker's sample.
    tokio::time::sleep(POLL_INTERVAL).await;
    loop {
        let overview = client.overview().await?;
        ensure!(!overview.is_data_withheld, "failures are data; use a token with the read scope");
        let wanted = || overview.failures.iter().rev().filter(|it| args.filter.admits(it));
        for failure in wanted().filter(|failure| !shown.contains(*failure)) {
            let text = if args.json { serde_json::to_string(failure)? } else { describe(failure) };
            writeln!(output::stdout()?, "{text}")?;
        }
        if shown.len() > REMEMBERED_MAX {
            shown.clear();
        }
        shown.extend(wanted().cloned());
        if !args.follow {
            for worker in overview.workers.iter().filter(|worker| worker.vitals.is_none()) {
                eprintln!("{} did not answer; see its log", printable(&worker.name));
            }
            let aborted = shown.iter().filter(|failure| !failure.trial).count();
            let left_out = args.filter.count(&overview).saturating_sub(aborted as u64);
            if left_out > 0 {
                eprintln!(
                    "{left_out} more are left out; `leaseflow dead-letters` has all with ids"
                );
            } else if shown.is_empty() {
                eprintln!("no such failure is recent; `leaseflow dead-letters` has all with ids");
            }
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn describe(failure: &Failure) -> String {
    let Failure { unix_ms, id, workflow, deployment, code, message, .. } = failure;
    let id = id.as_ref().map_or("no id".to_owned(), |id| format!("id {id}"));
    let kind = if failure.trial { "trial" } else { "deployment" };
    let mut lines = vec![
        format!("{}  {workflow}  {kind} {}  {id}", time(*unix_ms), deployment.0),
        format!("  {code}: {message}"),
    ];
    lines.extend(failure.stack.iter().map(|frame| format!("    at {frame}")));
    lines.extend(failure.traceparent.iter().map(|parent| format!("  traceparent {parent}")));
    lines.iter().map(|line| printable(line) + "\n").collect()
}
