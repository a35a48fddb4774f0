//! `leaseflow each`: one workflow for every key with a prefix, each at most once.
//!
//! A key's run has an id made of the job's and the key's name, and that alone keeps it from
//! taking effect twice. The checkpoint remembers the job's id. A job that is taken up again starts
//! from a [`bookmark`] that the cluster bears out, or else from its first key.
//!
//! A job with a name is run again to do new keys, and its bookmark may be from a pass that somebody
//! has finished elsewhere. If so, it ends only once it has seen that no earlier key is new.

mod bookmark;
mod checkpoint;
mod jobs;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use leaseflow_client::{Client, Code, Error, Id, KeyPage, Outcome, Problem, new_id};
use leaseflow_protocol::id::is_id;
use serde_json::{Map, Value, json};
use xxhash_rust::xxh3::xxh3_128;

use self::bookmark::{Bookmark, digest_with, find_witness, query_from, shorten};
use self::checkpoint::Checkpoint;
use self::jobs::{Cluster, Job};
use crate::data::run::EXIT_ABORTED;
use crate::remote::Remote;
use crate::terminal::time;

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
    /// When the job was first run, the same on each repeat. Needed if there is an id window.
    #[arg(long, value_name = "UNIX_MS", requires = "id")]
    first_sent: Option<u64>,
    /// How many workflows to have in flight.
    #[arg(long, value_name = "N", default_value_t = 256)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    parallel: u16,
    /// Where to note the job, so that the same command goes on with it.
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
    // The quotes would end up inside each key's id, where they make it another.
    ensure!(leaseflow_protocol::id::unquoted(text) == text, "leave its quotes out");
    Ok(text.to_owned())
}

pub(crate) async fn run(args: Args) -> Result<ExitCode> {
    let client = args.remote.connect().await?;
    // A cluster that is being loaded lists only what it has so far. A read waits until it is open.
    client.get(&new_id().name).await.context("no key was run")?;
    let command = [&args.prefix, &args.run, &args.args];
    let path = checkpoint::path_of(&args.dir, &command, args.id.as_deref())?;
    let cluster = Cluster::of(&client, &args.remote.urls, &checkpoint::read(&path)?).await?;
    let id = args.id.clone().map(|name| Id { name, first_sent_ms: args.first_sent });
    let checkpoint = Checkpoint::open(path, id, cluster)?;
    let Job { id, began_ms, .. } = &checkpoint.job;
    let start = start_of(&client, &checkpoint).await;
    let may_be_stale = args.id.is_some() && start.witness.is_none();
    if checkpoint.is_resumed {
        let Bookmark { key, keys, .. } = &start;
        eprintln!("job {id} of {} resumes at {key:?}, after {keys} keys", time(*began_ms));
    } else {
        eprintln!("job {id} begins");
    }
    let style = ProgressStyle::with_template("{spinner} {human_pos} keys, {per_sec}, at {msg}")?;
    let progress = ProgressBar::no_length().with_style(style).with_position(start.keys);
    progress.reset_eta();
    let ended = async {
        let mut counts = run_pages(&client, &args, &checkpoint, &start, &progress).await?;
        if may_be_stale && !start.is_past_every_earlier_key(&client, &args.prefix).await? {
            let news =
                "earlier keys have come or gone since it stopped, so it goes over them again";
            progress.suspend(|| eprintln!("{news}"));
            progress.set_position(0);
            let first = Bookmark::default();
            counts = run_pages(&client, &args, &checkpoint, &first, &progress).await?;
        }
        // Retries could have carried it over to a cluster that took this one's place.
        let cluster = Cluster::of(&client, &args.remote.urls, &[]).await?;
        ensure!(
            checkpoint.is_on(&cluster),
            "the cluster was replaced meanwhile, or may have gone back"
        );
        Ok(counts)
    };
    let ended = ended.await;
    progress.finish_and_clear();
    let (keys, aborted) = ended.map_err(|error| with_advice(error, &checkpoint))?;

    eprintln!("job {id} is done: {} committed, {aborted} aborted", keys - aborted);
    let code = if aborted > 0 { ExitCode::from(EXIT_ABORTED) } else { ExitCode::SUCCESS };
    // Without one, a later command that needed it asks the operator.
    let receipt = new_id();
    let has_receipt = checkpoint.needs_receipt() && client.cancel(receipt.clone()).await.is_ok();
    checkpoint.finish(has_receipt.then_some(receipt)).map(|()| code)
}

fn with_advice(error: anyhow::Error, checkpoint: &Checkpoint) -> anyhow::Error {
    let advice = match error.downcast_ref() {
        Some(Error::Refused(Problem { code: Code::IdExpired, .. })) => format!(
            "the job is older than the id window, and cannot go on; only if every key may be \
             done again, begin another: give it a new --id, or if it had none, delete {}",
            checkpoint.path.display()
        ),
        Some(Error::Refused(Problem { message, .. })) if message.contains("--first-sent") => {
            let began_ms = checkpoint.job.began_ms;
            format!(
                "the job needs --first-sent, the same wherever it is repeated; that is \
                 {began_ms} only if it has never been run from another folder"
            )
        }
        _ => "the job is incomplete; the same command goes on with it".to_owned(),
    };
    error.context(advice)
}

async fn start_of(client: &Client, checkpoint: &Checkpoint) -> Bookmark {
    for bookmark in checkpoint.bookmarks() {
        // Not every token may look an id up, and the first key is always a safe start.
        if let Ok(Some(_)) = client.outcome(id_of(checkpoint, &bookmark.key)).await {
            let mut start = bookmark.clone();
            if let Some(key) = start.witness.take() {
                start.witness = is_undone(client, checkpoint, &key).await.then_some(key);
            }
            return start;
        }
    }
    Bookmark::default()
}

async fn is_undone(client: &Client, checkpoint: &Checkpoint, key: &str) -> bool {
    matches!(client.outcome(id_of(checkpoint, key)).await, Ok(None))
        && matches!(client.get(key).await, Ok(Some(_)))
}

fn id_of(checkpoint: &Checkpoint, key: &str) -> Id {
    let job = &checkpoint.job;
    let readable = Some(format!("{}:{key}", job.id)).filter(|name| is_id(name));
    let name = readable.unwrap_or_else(|| format!("{}#{:032x}", job.id, xxh3_128(key.as_bytes())));
    Id { name, first_sent_ms: checkpoint.first_sent_ms() }
}

/// Gives how many keys there were, and how many of them aborted.
async fn run_pages(
    client: &Client,
    args: &Args,
    checkpoint: &Checkpoint,
    start: &Bookmark,
    progress: &ProgressBar,
) -> Result<(u64, u64)> {
    let clients: Vec<Client> = (0..args.remote.urls.len()).map(|it| client.shifted(it)).collect();
    // Only a listing that begins with its first page has every write that was acknowledged.
    let mut query = query_from(&args.prefix, "");
    let (mut page, _) = client.list_and_advance(&mut query).await?;
    if !start.key.is_empty() {
        query = query_from(&args.prefix, &start.key);
        (page, _) = client.list_and_advance(&mut query).await?;
    }
    let (mut done, mut aborted) = (start.keys, start.aborted);
    let (mut digest, mut witness) = (start.digest, start.witness.clone());
    if args.id.is_some() && start.key.is_empty() && page.next.is_some() {
        witness = find_witness(client, &args.prefix).await?;
    }
    loop {
        let KeyPage { keys, next } = &page;
        // The very last key is the witness, and must be undone for as long as any other is.
        let (together, last) = keys.split_at(keys.len().saturating_sub(next.is_none().into()));
        let run = async |(key, client)| run_one(client, args, checkpoint, key, progress).await;
        let runs = stream::iter(together.iter().zip(clients.iter().cycle())).map(run);
        let outcomes = runs.buffer_unordered(args.parallel.into()).try_collect::<Vec<bool>>();
        shorten(&mut query, done - start.keys + keys.len() as u64);
        let listing = async {
            let Some(_) = next else { return Ok(None) };
            client.list_and_advance(&mut query).await.map(|(page, _)| Some(page))
        };
        let (outcomes, following) = tokio::join!(outcomes, listing);
        let done_before = done;
        aborted += outcomes?.iter().filter(|committed| !**committed).count() as u64;
        for key in last {
            aborted += u64::from(!run_one(client, args, checkpoint, key, progress).await?);
        }
        done += keys.len() as u64;
        digest = digest_with(digest, keys);
        let (Some(next), Some(following)) = (next, following?) else { return Ok((done, aborted)) };
        if let Some(key) = following.keys.first().cloned() {
            let later = following.next.as_ref().or(following.keys.last());
            // Keys may have been made after it since.
            let witness = witness.as_ref().and_then(|witness| later.max(Some(witness))).cloned();
            checkpoint.save(Bookmark { key, keys: done, aborted, digest, witness })?;
        }
        if progress.is_hidden() && done_before / KEYS_PER_LINE < done / KEYS_PER_LINE {
            eprintln!("{done} keys, at {next:?}");
        }
        progress.set_message(format!("{next:?}"));
        page = following;
    }
}

/// Says whether it committed. An abort is printed, and does not stop the job.
async fn run_one(
    client: &Client,
    args: &Args,
    checkpoint: &Checkpoint,
    key: &String,
    progress: &ProgressBar,
) -> Result<bool> {
    let id = id_of(checkpoint, key);
    let arguments = format!(r#"{{"key":{}{}"#, json!(key), args.args);
    let outcome = client.run_with_id(&args.run, arguments, id.clone()).await;
    progress.inc(1);
    let Outcome::Aborted { code, message } = outcome.with_context(|| format!("at {key:?}"))? else {
        return Ok(true);
    };
    let line = json!({"key": key, "id": id.name, "code": code, "message": message});
    progress.suspend(|| writeln!(io::stdout(), "{line}"))?;
    Ok(false)
}
