//! `leaseflow each`: one workflow for every key with a prefix, each at most once.
//!
//! A key's run has an id made of the job's and the key's name, and that alone keeps it from
//! taking effect twice. The checkpoint remembers the job's id, and saves going over old ground.

mod checkpoint;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use leaseflow_client::{Client, Id, KeyPage, Outcome};
use leaseflow_protocol::id::is_id;
use serde_json::{Map, Value, json};
use xxhash_rust::xxh3::xxh3_128;

use self::checkpoint::Checkpoint;
use crate::remote::Remote;
use crate::run::EXIT_ABORTED;

const JOB_ID_BYTES_MAX: usize = 128;
/// With no terminal to draw on, a line is printed after about this many keys.
const KEYS_PER_LINE: u64 = 100_000;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// What the keys' names begin with.
    prefix: String,
    /// The workflow, whose arguments are {"key": NAME}.
    #[arg(long, value_name = "WORKFLOW")]
    run: String,
    /// An object with more arguments, the same for every key.
    #[arg(long, value_name = "JSON", default_value = "{}", value_parser = more_arguments)]
    args: String,
    /// Names the job. However often it is run, and from anywhere, it does each key at most once.
    #[arg(long, value_parser = job_id)]
    id: Option<String>,
    /// How many workflows to have in flight.
    #[arg(long, value_name = "N", default_value_t = 256)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    parallel: u16,
    /// Where to note how far it has got, so that the same command goes on from there.
    #[arg(long, default_value = ".leaseflow/each")]
    dir: PathBuf,
    #[command(flatten)]
    remote: Remote,
}

/// Gives what follows the key in the arguments. It stays text, so that no number is rounded.
fn more_arguments(text: &str) -> Result<String> {
    let members: Map<String, Value> = serde_json::from_str(text).context("it is not an object")?;
    ensure!(!members.contains_key("key"), "`key` is given by this command");
    Ok(if members.is_empty() { "}".to_owned() } else { format!(",{}", &text.trim_start()[1..]) })
}

fn job_id(text: &str) -> Result<String> {
    let is_good = is_id(text) && text.len() <= JOB_ID_BYTES_MAX;
    ensure!(is_good, "it must be 1 to {JOB_ID_BYTES_MAX} visible ASCII characters");
    Ok(text.to_owned())
}

pub(crate) async fn run(args: Args) -> Result<ExitCode> {
    let client = args.remote.connect().await?;
    let command = [&args.prefix, &args.run, &args.args];
    let mut job = Checkpoint::open(&args.dir, &command, args.id.as_deref(), &args.remote.urls)?;
    match job.next.as_str() {
        "" => eprintln!("job {} begins", job.id),
        next => eprintln!("job {} resumes at {next:?}, after {} keys", job.id, job.keys),
    }
    let style = ProgressStyle::with_template("{spinner} {human_pos} keys, {per_sec}, at {msg}")?;
    let progress = ProgressBar::no_length().with_style(style).with_position(job.keys);
    progress.reset_eta();
    let ended = run_pages(&client, &args, &mut job, &progress).await;
    progress.finish_and_clear();
    ended.context("the job is incomplete; the same command goes on with it")?;

    let Checkpoint { id, keys, aborted, .. } = &job;
    eprintln!("job {id} is done: {} committed, {aborted} aborted", keys - aborted);
    let code = if *aborted > 0 { ExitCode::from(EXIT_ABORTED) } else { ExitCode::SUCCESS };
    job.finish(args.id.is_some()).map(|()| code)
}

async fn run_pages(
    client: &Client,
    args: &Args,
    job: &mut Checkpoint,
    progress: &ProgressBar,
) -> Result<()> {
    let clients: Vec<Client> = (0..args.remote.urls.len()).map(|it| client.shifted(it)).collect();
    let mut page = client.keys(&args.prefix, &job.next).await?;
    loop {
        let KeyPage { keys, next } = &page;
        let run = async |(key, client)| run_one(client, args, job, key, progress).await;
        let runs = stream::iter(keys.iter().zip(clients.iter().cycle())).map(run);
        let outcomes = runs.buffer_unordered(args.parallel.into()).try_collect::<Vec<bool>>();
        let listing = async {
            let Some(next) = next else { return Ok(None) };
            client.keys(&args.prefix, next).await.map(Some)
        };
        let (outcomes, following) = tokio::join!(outcomes, listing);
        let keys_before = job.keys;
        job.aborted += outcomes?.iter().filter(|committed| !**committed).count() as u64;
        job.keys += keys.len() as u64;
        let (Some(next), Some(following)) = (next, following?) else { return Ok(()) };
        job.next.clone_from(next);
        job.save()?;
        if progress.is_hidden() && keys_before / KEYS_PER_LINE < job.keys / KEYS_PER_LINE {
            eprintln!("{} keys, at {:?}", job.keys, job.next);
        }
        progress.set_message(format!("{:?}", job.next));
        page = following;
    }
}

/// Says whether it committed. An abort is printed, and does not stop the job.
async fn run_one(
    client: &Client,
    args: &Args,
    job: &Checkpoint,
    key: &String,
    progress: &ProgressBar,
) -> Result<bool> {
    let readable = Some(format!("{}:{key}", job.id)).filter(|name| is_id(name));
    let name = readable.unwrap_or_else(|| format!("{}#{:032x}", job.id, xxh3_128(key.as_bytes())));
    let id = Id { name: name.clone(), first_sent_ms: Some(job.began_ms) };
    let arguments = format!(r#"{{"key":{}{}"#, json!(key), args.args);
    let outcome = client.run_with_id(&args.run, arguments, id).await;
    progress.inc(1);
    let Outcome::Aborted { code, message } = outcome.with_context(|| format!("at {key:?}"))? else {
        return Ok(true);
    };
    let line = json!({"key": key, "id": name, "code": code, "message": message});
    progress.suspend(|| writeln!(io::stdout(), "{line}"))?;
    Ok(false)
}
