//! `leaseflow trial`: judging and ending the trial that `deploy --trial` began.

use std::io::{self, Write};

use anyhow::{Context, Result, ensure};
use leaseflow_client::Client;
use leaseflow_protocol::membership::DeploymentId;
use leaseflow_protocol::trial::{Counts, Difference, Endings, Trial, TrialState, TrialStatus};

use super::deploy::Note;
use crate::output;
use crate::remote::Remote;
use crate::terminal::{printable, time};

const NO_TRIAL: &str = "there has been no trial; begin one with `leaseflow deploy --trial`";

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Show how the latest trial's runs have ended, old code beside new.
    Status {
        /// Print it as JSON.
        #[arg(long)]
        json: bool,
        /// Exit with 1 after any failure, difference or skipped run, or until a run of the new code commits.
        #[arg(long)]
        check: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// Change its share of the runs.
    Set {
        /// From 0 to 100.
        #[arg(value_parser = clap::value_parser!(u8).range(..=100))]
        percent: u8,
        #[command(flatten)]
        target: Target,
    },
    /// Make its code current.
    Promote(Target),
    /// End it, and keep the current code.
    Stop {
        #[command(flatten)]
        note: Note,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(Debug, clap::Args)]
pub(crate) struct Target {
    /// Go ahead only if the latest trial has this number.
    #[arg(long)]
    number: Option<u64>,
    #[command(flatten)]
    remote: Remote,
}

impl Target {
    async fn find(self) -> Result<(Client, DeploymentId)> {
        let client = self.remote.connect().await?;
        let number = match self.number {
            Some(number) => DeploymentId(number),
            None => client.trial().await?.trial.context(NO_TRIAL)?.trial.deployment,
        };
        Ok((client, number))
    }
}

pub(crate) async fn run(command: Command) -> Result<()> {
    let changed = match command {
        Command::Status { json, check, remote } => return status(json, check, remote).await,
        Command::Set { percent, target } => {
            let (client, number) = target.find().await?;
            client.set_trial(number, percent).await?
        }
        Command::Promote(target) => {
            let (client, number) = target.find().await?;
            client.promote_trial(number).await?
        }
        Command::Stop { note, target } => {
            let ((client, number), note) = (target.find().await?, note.options(false));
            client.stop_trial(number, &note.author, &note.message).await?
        }
    };
    Ok(writeln!(io::stdout(), "{}", headline(&*changed.trial.context(NO_TRIAL)?))?)
}

async fn status(json: bool, check: bool, remote: Remote) -> Result<()> {
    let client = remote.connect().await?;
    let latest = if check { client.current_trial().await? } else { client.trial().await? };
    let mut out = output::stdout()?;
    match &latest.trial {
        _ if json => writeln!(out, "{}", serde_json::to_string(&latest)?)?,
        None => writeln!(out, "{NO_TRIAL}")?,
        Some(status) => {
            for line in describe(status, latest.is_data_withheld) {
                writeln!(out, "{}", printable(&line))?;
            }
        }
    }
    if check {
        judge(&*latest.trial.context("there is no trial to check")?)?;
    }
    Ok(())
}

/// Passes only code that was tried on its whole share, and did no wrong.
fn judge(status: &TrialStatus) -> Result<()> {
    let (TrialStatus { findings, loading, .. }, number) = (status, status.trial.deployment.0);
    let is_clean = findings.failures() == 0 && findings.differences() == 0;
    ensure!(is_clean, "trial {number} has {}", totals(status));
    let skipped = findings.skipped();
    ensure!(
        skipped == 0,
        "trial {number} was skipped in {skipped} of its runs, so it is untried for those; begin it again, or promote it unchecked"
    );
    ensure!(
        loading.is_empty(),
        "trial {number} is not loaded by {}; see their logs",
        printable(&loading.join(", "))
    );
    ensure!(
        findings.has_commits(),
        "trial {number} has had no run yet that commits; wait for some, or raise its share"
    );
    Ok(())
}

/// What an open trial does.
pub(crate) fn summary(Trial { deployment, percent, compare, .. }: &Trial) -> String {
    let verb = if *compare { "is compared on" } else { "takes" };
    format!("trial {} {verb} {percent}% of runs", deployment.0)
}

fn headline(status: &TrialStatus) -> String {
    let (number, ended_by) = (status.trial.deployment.0, status.ended_by.unwrap_or_default().0);
    match status.state {
        TrialState::Open => summary(&status.trial),
        TrialState::Promoted => format!("trial {number} was promoted, as deployment {ended_by}"),
        TrialState::Stopped => format!("trial {number} was stopped by deployment {ended_by}"),
        TrialState::Failed => format!("trial {number} stopped itself, by deployment {ended_by}"),
    }
}

fn totals(TrialStatus { findings, trial, .. }: &TrialStatus) -> String {
    let counted = |count, noun| format!("{count} {noun}{}", if count == 1 { "" } else { "s" });
    let failures = counted(findings.failures(), "failure");
    let differences = counted(findings.differences(), "difference");
    if trial.compare { format!("{failures} and {differences}") } else { failures }
}

fn describe(status: &TrialStatus, is_data_withheld: bool) -> Vec<String> {
    let TrialStatus { trial, findings, loading, .. } = status;
    let began = time(status.began_unix_ms);
    let mut lines = vec![
        headline(status),
        format!("{} since {began}; its limit is {} failures", totals(status), trial.stop_after),
    ];
    lines.extend((!loading.is_empty()).then(|| format!("not loaded by {}", loading.join(", "))));
    let mut rows = vec![["WORKFLOW", "RUNS", "OLD", "NEW"].map(String::from)];
    rows.extend(findings.workflows.iter().flat_map(|(name, counts)| rows_of(name, counts)));
    let [first, second] = [0, 1].map(|it| rows.iter().map(|row| row[it].len()).max().unwrap_or(0));
    let spell = |[name, what, old, new]: &[String; 4]| {
        format!("{name:first$}  {what:second$}  {old:>10}  {new:>10}")
    };
    lines.extend([String::new()].into_iter().chain(rows.iter().map(spell)));
    lines.extend(findings.latest_differences.iter().flat_map(lines_of));
    if is_data_withheld && findings.differences() > 0 {
        lines.push("the differences are data; to see them, use a token with the read scope".into());
    }
    if findings.failures() > 0 {
        lines.push(format!("see `leaseflow failures --deployment {}`", trial.deployment.0));
    }
    lines
}

fn rows_of(name: &str, counts: &Counts) -> Vec<[String; 4]> {
    let Counts { old, new, failures, differences, skipped } = counts;
    let row = |what: &str, old: String, new: u64| [name.into(), what.into(), old, new.to_string()];
    let mut rows = vec![row("committed", old.committed.to_string(), new.committed)];
    for code in std::collections::BTreeSet::from_iter(old.aborted.keys().chain(new.aborted.keys()))
    {
        let count = |it: &Endings| it.aborted.get(code).copied().unwrap_or(0);
        rows.push(row(&format!("aborted: {code}"), count(old).to_string(), count(new)));
    }
    for (what, count) in [("failed", *failures), ("differed", *differences), ("skipped", *skipped)]
    {
        rows.extend((count > 0).then(|| row(what, String::new(), count)));
    }
    rows
}

fn lines_of(Difference { unix_ms, id, workflow, items, is_partial }: &Difference) -> Vec<String> {
    let id = id.as_ref().map_or("no id".to_owned(), |id| format!("id {id}"));
    let mut lines = vec![String::new(), format!("{}  {workflow}  {id}", time(*unix_ms))];
    for item in items {
        let [old, new] = [&item.old, &item.new].map(|text| text.as_deref().unwrap_or("(none)"));
        lines.extend([
            format!("  {}", item.what),
            format!("    old {old}"),
            format!("    new {new}"),
        ]);
    }
    let partial = "  a busy key was split, so its numbers are one portion's, and not the whole";
    lines.extend(is_partial.then(|| partial.to_owned()));
    lines
}
