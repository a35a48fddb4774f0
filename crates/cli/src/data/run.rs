//! `leaseflow run`: one workflow, at most once.
//!
//! It always runs under an id, so that an unknown outcome can be asked for again.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Result, bail};
use leaseflow_client::{Error, Id, Outcome, new_id};
use serde::de::IgnoredAny;

use crate::remote::Remote;
use crate::terminal::printable;

pub(crate) const EXIT_ABORTED: u8 = 3;
const EXIT_UNKNOWN: u8 = 4;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// The name that the workflow is exported under.
    name: String,
    /// Its arguments.
    #[arg(value_name = "JSON", default_value = "{}", allow_negative_numbers = true)]
    #[arg(value_parser = json)]
    arguments: String,
    /// Run at most once for this id. A repeat prints the first outcome.
    #[arg(long)]
    id: Option<String>,
    /// When the id was first sent, the same on each repeat. Needed if there is an id window.
    #[arg(long, value_name = "UNIX_MS", requires = "id")]
    first_sent: Option<u64>,
    /// Change nothing, and print what it would return, write, emit and schedule.
    #[arg(long, conflicts_with = "id")]
    dry_run: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(serde::Deserialize)]
struct DryRun {
    would: String,
}

fn json(text: &str) -> Result<String, String> {
    serde_json::from_str::<IgnoredAny>(text).map(|_| text.to_owned()).map_err(|error| {
        format!(r#"the arguments are not JSON, such as '{{"cents": 5}}': {error}"#)
    })
}

pub(crate) async fn run(args: Args) -> Result<ExitCode> {
    let id = args.id.map_or_else(new_id, |name| Id { name, first_sent_ms: args.first_sent });
    let client = args.remote.connect().await?;
    if args.dry_run {
        let effects = client.dry_run(&args.name, args.arguments).await?;
        writeln!(io::stdout(), "{effects}")?;
        let commits = serde_json::from_str::<DryRun>(&effects)?.would == "commit";
        return Ok(if commits { ExitCode::SUCCESS } else { ExitCode::from(EXIT_ABORTED) });
    }
    let outcome = match client.run_with_id(&args.name, args.arguments, id.clone()).await {
        Ok(outcome) => outcome,
        Err(Error::Unknown(problem)) => {
            eprintln!("error: {}", problem.message);
            let time = id.first_sent_ms.map(|unix_ms| format!(" --first-sent {unix_ms}"));
            let flags = format!("--id {}{}", id.name, time.unwrap_or_default());
            eprintln!("It may have taken effect, or may yet. To find out, repeat with {flags}");
            return Ok(ExitCode::from(EXIT_UNKNOWN));
        }
        Err(ref error @ Error::IdReused { ref original }) => {
            bail!("id_reused: {error}. The first outcome was {}", to_json(original)?)
        }
        Err(error) => return Err(error.into()),
    };
    writeln!(io::stdout(), "{}", to_json(&outcome)?)?;
    Ok(match outcome {
        Outcome::Committed { .. } => ExitCode::SUCCESS,
        Outcome::Aborted { code, message } => {
            let reason = printable(&format!("{code}: {message}"));
            eprintln!("error: {} aborted with no effects: {reason}", args.name);
            ExitCode::from(EXIT_ABORTED)
        }
    })
}

fn to_json(outcome: &Outcome) -> Result<String> {
    Ok(String::from_utf8(outcome.to_json())?)
}
