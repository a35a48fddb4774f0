//! `leaseflow upgrade`: the cluster's version, and raising it once every node can.

use std::io::Write;

use anyhow::Result;
use leaseflow_protocol::upgrade::{Node, Upgrade};

use crate::output;
use crate::remote::Remote;

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Command {
    /// Show the cluster's version, each node's, and whether it can be raised.
    Status {
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// Raise the cluster's version. The previous release can then never be put back.
    Finalize(Remote),
}

pub(crate) async fn run(command: Command) -> Result<()> {
    let mut out = output::stdout()?;
    match command {
        Command::Status { json, remote } => {
            let upgrade = remote.connect().await?.upgrade().await?;
            if json {
                writeln!(out, "{}", serde_json::to_string_pretty(&upgrade)?)?;
            } else {
                describe(&mut out, &upgrade)?;
            }
        }
        Command::Finalize(remote) => {
            let Upgrade { version, .. } = remote.connect().await?.finalize_upgrade().await?;
            writeln!(out, "the cluster is at version {version}")?;
        }
    }
    Ok(())
}

fn describe(out: &mut impl Write, upgrade: &Upgrade) -> Result<()> {
    let Upgrade { version, target, can_be_undone, nodes, obstacles } = upgrade;
    writeln!(out, "The cluster is at version {version}.\n")?;
    let mut nodes: Vec<_> = nodes.iter().collect();
    // Shorter first, so that worker-2 comes before worker-10.
    nodes.sort_by_key(|it| (it.name.trim_end_matches(char::is_numeric), it.name.len(), &it.name));
    for Node { name, program } in nodes {
        let program = program.as_ref().map_or("does not answer".to_owned(), ToString::to_string);
        writeln!(out, "  {name:<12} {program}")?;
    }
    if target == version {
        return Ok(writeln!(out, "\nThere is nothing to finalize.")?);
    } else if obstacles.is_empty() {
        writeln!(out, "\nIt can be raised to {target}: run `leaseflow upgrade finalize`.")?;
    } else {
        writeln!(out, "\nIt cannot be raised to {target} yet:")?;
        obstacles.iter().try_for_each(|obstacle| writeln!(out, "  {obstacle}"))?;
    }
    if !can_be_undone {
        writeln!(out, "Finalizing has begun, so the previous release cannot be put back.")?;
    }
    Ok(())
}
