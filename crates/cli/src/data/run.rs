//! `leaseflow run`: one workflow, at most once.
//!
//! It always runs under an id, so that an unknown outcome can be asked for again. One that it makes
//! up is printed before anything is sent, since the command may be killed at any moment.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Result, bail};
use leaseflow_client::{Code, Error, Id, Outcome, Problem, new_id};
use serde::de::IgnoredAny;

use crate::process::stop_requested;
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
    let is_id_made_up = args.id.is_none();
    let id = args.id.map_or_else(new_id, |name| Id { name, first_sent_ms: args.first_sent });
    let client = args.remote.connect().await?;
    if args.dry_run {
        let effects = client.dry_run(&args.name, args.arguments).await?;
        writeln!(io::stdout(), "{effects}")?;
        let commits = serde_json::from_str::<DryRun>(&effects)?.would == "commit";
        return Ok(if commits { ExitCode::SUCCESS } else { ExitCode::from(EXIT_ABORTED) });
    }
    let time = id.first_sent_ms.map(|unix_ms| format!(" --first-sent {unix_ms}"));
    let flags = format!("--id {}{}", id.name, time.unwrap_or_default());
    let interrupted = stop_requested()?;
    if is_id_made_up {
        say(format_args!("running with {flags}"));
    }
    let answer = tokio::select! {
        answer = client.run_with_id(&args.name, args.arguments, id) => answer,
        () = interrupted => Err(Error::Unknown(Problem::new(Code::Timeout, "it was interrupted"))),
    };
    let outcome = match answer {
        Ok(outcome) => outcome,
        Err(Error::Unknown(problem)) => {
            say(format_args!("error: {}", problem.message));
            say(format_args!(
                "It may have taken effect, or may yet. To find out, repeat with {flags}"
            ));
            return Ok(ExitCode::from(EXIT_UNKNOWN));
        }
        Err(ref error @ Error::IdReused { ref original }) => {
            bail!("id_reused: {error}. The first outcome was {}", to_json(original))
        }
        Err(error) => return Err(error.into()),
    };
    let printed = writeln!(io::stdout(), "{}", to_json(&outcome));
    Ok(match (outcome, printed) {
        (Outcome::Committed { .. }, Ok(())) => ExitCode::SUCCESS,
        (Outcome::Committed { .. }, Err(error)) => {
            say(format_args!("error: cannot print the outcome: {error}"));
            say(format_args!("It has committed. For its result, repeat with {flags}"));
            ExitCode::from(EXIT_UNKNOWN)
        }
        (Outcome::Aborted { code, message }, _) => {
            let reason = printable(&format!("{code}: {message}"));
            say(format_args!("error: {} aborted with no effects: {reason}", args.name));
            ExitCode::from(EXIT_ABORTED)
        }
    })
}

/// Standard error may be on a full disk too, and the exit code must still be true.
fn say(line: impl Display) {
    _ = writeln!(io::stderr(), "{line}");
}

fn to_json(outcome: &Outcome) -> String {
    String::from_utf8_lossy(&outcome.to_json()).into_owned()
}
