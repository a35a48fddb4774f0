//! `leaseflow dead-letters`: every id that a failure has aborted, and doing that work after all.
//!
//! An aborted id stays aborted. A redo is a new request, whose id and time of first sending follow
//! from the dead letter alone. So however often, and by however many operators, it is redone, it
//! takes effect at most once. A letter is removed only once its redo has an outcome, and a redo
//! that fails leaves a letter of its own in the same commit.

use std::io::{self, BufRead, BufReader, Seek, Write};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use leaseflow_client::{Client, Error, Id, Outcome};
use leaseflow_protocol::failure::{DEAD_LETTERS, DeadLetter};
use leaseflow_protocol::id::is_id;

use crate::admin::failures::Filter;
use crate::remote::Remote;
use crate::terminal::{confirm, printable};

const BATCH_LETTERS_MAX: usize = 1000;
const REDOS_AT_ONCE_MAX: usize = 64;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    filter: Filter,
    /// Run each again on the current code, at most once, under the id redo:ID, and remove it.
    #[arg(long)]
    redo: bool,
    /// Remove them, and run nothing.
    #[arg(long, conflicts_with = "redo")]
    discard: bool,
    /// Do not ask first.
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    remote: Remote,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let client = args.remote.connect().await?;
    // They may not fit in memory, and the snapshot should not wait for whatever is done to them.
    let mut file = tempfile::tempfile().context("cannot make a temporary file")?;
    let mut chunks = client.dead_letters().await?;
    while let Some(chunk) = chunks.try_next().await? {
        file.write_all(&chunk).context("cannot write a temporary file")?;
    }
    let matching = || {
        (&file).rewind()?;
        let parse = |line: io::Result<String>| Ok(serde_json::from_str::<DeadLetter>(&line?)?);
        let is_wanted =
            |it: &Result<DeadLetter>| it.as_ref().map_or(true, |it| args.filter.admits(&it.value));
        anyhow::Ok(BufReader::new(&file).lines().map(parse).filter(is_wanted))
    };
    let since_ms = numbered_since_ms(&client, args.filter.deployment).await?;
    let is_earlier =
        |it: &Result<DeadLetter>| it.as_ref().is_ok_and(|it| it.value.unix_ms < since_ms);
    if since_ms > 0
        && let earlier @ 1.. = matching()?.filter(is_earlier).count()
    {
        eprintln!(
            "{earlier} letters are left out, since they are of the deployment that had this number \
             before a restore or a promotion; to reach them, leave out --deployment"
        );
    }
    let letters = || matching().map(|letters| letters.filter(|it| !is_earlier(it)));
    if !args.redo && !args.discard {
        let mut output = crate::output::stdout()?.lock();
        return letters()?
            .try_for_each(|it| Ok(writeln!(output, "{}", serde_json::to_string(&it?.value)?)?));
    }
    let warning = match (letters()?.count(), args.redo) {
        (0, _) => None,
        (count, true) => Some(format!(
            "This runs {count} requests again. Their clients were told that they aborted, so any \
             that a client has since repeated under a new id would happen twice."
        )),
        (count, false) => Some(format!("This removes {count} dead letters for good.")),
    };
    warning.map_or(Ok(()), |warning| confirm(&warning, args.yes))?;
    let (mut batches, mut counts) =
        (stream::iter(letters()?).try_chunks(BATCH_LETTERS_MAX), [0; 4]);
    while let Some(batch) = batches.try_next().await.map_err(|error| error.1)? {
        let settle = async |letter: DeadLetter| {
            let fate = if args.redo { redo(&client, &letter).await? } else { Fate::Discarded };
            anyhow::Ok((letter.id, fate))
        };
        let settling = stream::iter(batch).map(settle).buffer_unordered(REDOS_AT_ONCE_MAX);
        let fates: Vec<_> = settling.try_collect().await.context("run this again to go on")?;
        fates.iter().for_each(|(_, fate)| counts[*fate as usize] += 1);
        let done = fates.into_iter().filter(|(_, fate)| *fate != Fate::Kept).map(|(id, _)| id);
        let done: Vec<_> = done.collect();
        client.acknowledge(DEAD_LETTERS, &done).await.context("run this again to go on")?;
    }
    let [committed, aborted, discarded, kept] = counts;
    eprintln!("{committed} committed, {aborted} aborted, {discarded} discarded");
    (&file).rewind()?;
    let left = BufReader::new(&file).lines().count() - committed - aborted - discarded;
    tidy(&client, left).await?;
    ensure!(kept == 0, "{kept} could not be run, and are still listed");
    Ok(())
}

/// A cluster that was loaded from another numbers its deployments afresh, and has the other's
/// letters too. Those from before this time cannot be of its own deployment of that `number`.
async fn numbered_since_ms(client: &Client, number: Option<u64>) -> Result<u64> {
    let Some(number) = number else { return Ok(0) };
    if client.view().await?.load.is_none() {
        return Ok(0);
    }
    let deployments = client.deployments().await?.deployments;
    let time_of =
        |number| deployments.iter().find(|it| it.id.0 == number).map(|it| it.deployed_unix_ms);
    // That of the one before leaves room for a worker's clock to be behind the store's.
    Ok(time_of(number).map_or(0, |own_ms| time_of(number - 1).unwrap_or(own_ms)))
}

/// Only receiving clears acknowledged events out of a long topic's index, and so out of its
/// backlog gauge. Nobody else may ever do that here, so this goes once round those that are `left`.
async fn tidy(client: &Client, left: usize) -> Result<()> {
    let mut passed = 0;
    while passed <= left
        && let count @ 1.. = client.touch_events(DEAD_LETTERS).await?
    {
        passed += count;
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Committed,
    Aborted,
    Discarded,
    Kept,
}

async fn redo(client: &Client, letter: &DeadLetter) -> Result<Fate> {
    let failure = &letter.value;
    let first = failure.id.as_ref().context("a dead letter has no id")?;
    let name = Some(format!("redo:{first}")).filter(|name| is_id(name));
    let name = name.unwrap_or_else(|| format!("redo:{}", letter.id));
    let id = Id { name: name.clone(), first_sent_ms: Some(failure.unix_ms) };
    let (fate, news) = match &failure.arguments {
        None => (Fate::Kept, "its arguments were too long to keep".to_owned()),
        Some(json) => match client.run_with_id(&failure.workflow, json.clone(), id).await {
            Ok(Outcome::Committed { .. }) => (Fate::Committed, "committed".to_owned()),
            Ok(Outcome::Aborted { code, message }) => {
                (Fate::Aborted, format!("aborted: {code}: {message}"))
            }
            Err(error @ (Error::Refused(_) | Error::IdReused { .. })) => {
                (Fate::Kept, format!("refused: {error}"))
            }
            Err(error) => return Err(error.into()),
        },
    };
    writeln!(io::stdout(), "{}", printable(&format!("{name} {news}")))?;
    Ok(fate)
}
