//! `leaseflow import`: JSON lines into keys, in bounded memory.
//!
//! Lines are partitioned by key. Partitions run in parallel, spread over the workers, and each
//! commits one batch before it sends the next, so of two lines with one key the later wins. At a
//! bad line, every line before it is imported and none after it.
//!
//! The entries of collections are [sorted](sorter) first. Their batches then share no entry, so
//! several of one partition are in flight.
//!
//! It may end at any moment, or be killed. A batch takes effect only while its client is there to
//! confirm it, so none can land on top of what is written afterwards.

mod lines;
mod sorter;

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read};
use std::mem;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use futures::TryStreamExt;
use futures::stream::FuturesUnordered;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use leaseflow_client::{Client, Operation, Value, new_id, unix_ms};
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_net::text;
use leaseflow_protocol::Key;
use leaseflow_protocol::collection::is_collection;
use leaseflow_protocol::expiry::is_unexpired;
use leaseflow_protocol::limits::{
    IMPORT_BYTES_MAX, IMPORT_KEYS_MAX, VALUE_BYTES_CEILING, VALUE_BYTES_MAX,
};
use tokio::sync::{Semaphore, mpsc, oneshot};

use self::lines::Lines;
use self::sorter::{Pair, Sorter, order};
use crate::data::window::Window;
use crate::process::stop_requested;
use crate::remote::Remote;

/// Each batch takes two round trips.
const PARTITIONS_PER_WORKER: usize = 16;
const PARTITIONS_MAX: usize = 256;
/// They take turns at a collection's root, but not at the disks.
const SORTED_BATCHES_AT_ONCE: usize = 4;
const PARTITION_QUEUED_BATCHES_MAX: usize = 2;
/// With its lengths and its id it is still within 1 MiB, where many proxies end a body by default.
const BATCH_BYTES_MAX: usize = IMPORT_BYTES_MAX - 16 * IMPORT_KEYS_MAX;
/// So many keep ahead of the one thread that sends.
const PARSERS: usize = 4;
const INCOMPLETE: &str = "the import is incomplete; run it again from the start";

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// JSON lines of {"key", "value"}, with "sortKey" for an entry of a collection, or - for standard input.
    file: PathBuf,
    /// How many batches to have in flight at most. [default: 16 for each URL]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=PARTITIONS_MAX as i64))]
    parallel: Option<u16>,
    /// The largest value to accept, for workflows that have raised their own limit.
    #[arg(long, value_name = "BYTES", default_value_t = VALUE_BYTES_MAX as u32)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=VALUE_BYTES_CEILING as i64))]
    value_bytes: u32,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Default)]
struct Batch {
    pairs: Vec<Pair>,
    /// Whether it may be sent while earlier batches of its partition are in flight.
    may_overtake: bool,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let (input, progress) = open(&args.file)?;
    let client = args.remote.connect().await?;
    let first = new_id();
    let empty = Operation::Import { id: first.clone(), pairs: Vec::new() };
    client.load(empty).await.context("nothing was imported")?;
    let incarnation = async || client.deployments().await.map(|it| it.store_incarnation);
    let first_incarnation = incarnation().await.context("nothing was imported")?;
    let partition_count =
        args.parallel.map_or(PARTITIONS_PER_WORKER * args.remote.urls.len(), usize::from);

    let (partitions, queues): (Vec<_>, Vec<_>) =
        (0..partition_count.min(PARTITIONS_MAX)).map(|_| Partition::new()).unzip();
    let (dealt_sender, dealt) = oneshot::channel();
    let mut lines = Lines::new(input);
    lines.value_bytes_max = args.value_bytes as usize;
    // Not joined: after a failure it may be waiting on a terminal for ever.
    let parsers = rayon::ThreadPoolBuilder::new().num_threads(PARSERS).build()?;
    parsers.spawn(move || _ = dealt_sender.send(deal(lines, partitions)));
    let (imported, expired) = (Cell::new(0), Cell::new(0));
    let report = |batch: &[Pair]| {
        let now_ms = unix_ms();
        let live = batch.iter().filter(|(_, value)| is_unexpired(value, now_ms)).count();
        imported.update(|imported| imported + live as u64);
        expired.update(|expired| expired + batch.len() - live);
        progress.set_message(HumanCount(imported.get()).to_string());
    };
    let each = (0..args.remote.urls.len()).map(|place| client.shifted(place)).collect();
    let (window, interrupted) = (Window::through(each, args.remote.timeout()), stop_requested()?);
    let turns = Semaphore::new(queues.len());
    let sends = (queues.into_iter().enumerate())
        .map(|(place, queue)| send(client.shifted(place), queue, (&turns, &window), report));
    let sent = tokio::select! {
        sent = all_or_first_error(sends) => sent,
        () = interrupted => Err(anyhow!("it was interrupted")),
    };
    progress.finish_and_clear();

    sent.context(INCOMPLETE)?;
    let is_same_cluster = client.outcome(first).await != Ok(None);
    ensure!(is_same_cluster, "{INCOMPLETE}: another cluster now answers there");
    ensure!(
        incarnation().await.context(INCOMPLETE)? == first_incarnation,
        "{INCOMPLETE}: the store was restarted or restored meanwhile, and may have lost some of it"
    );
    dealt.await??;
    eprintln!("imported {} keys in {:.1?}", imported.get(), progress.elapsed());
    if let expired @ 1.. = expired.get() {
        eprintln!("{expired} more had deadlines that have passed, so those keys now have no value");
    }
    Ok(())
}

/// The bar follows the bytes that are read, which are never far ahead of those imported.
fn open(path: &Path) -> Result<(impl Read + Send + use<>, ProgressBar)> {
    let (input, bytes): (Box<dyn Read + Send>, u64) = if path == "-" {
        (Box::new(io::stdin()), 0)
    } else {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        let bytes = file.metadata()?.len();
        (Box::new(file), bytes)
    };
    let template = match bytes {
        0 => "{spinner} {msg} keys, {bytes_per_sec}, {elapsed}",
        _ => "{bar} {msg} keys, {bytes_per_sec}, {eta} left",
    };
    let style = ProgressStyle::with_template(template)?;
    let progress = ProgressBar::new(bytes).with_style(style).with_message("0");
    Ok((text::decoded(progress.wrap_read(input)), progress))
}

fn deal(mut lines: Lines<impl Read>, mut partitions: Vec<Partition>) -> Result<()> {
    let mut sorter = Sorter::new(partitions.len());
    let ended = loop {
        let (key, value) = match lines.next() {
            Some(Ok(pair)) => pair,
            end => break end.transpose(),
        };
        // By slot, so that a batch touches few of the store's shards.
        let partition = Key::user(&key).slot() % partitions.len();
        if !is_collection(&value) {
            partitions[partition].push(key, value);
        } else if !sorter.push(partition, (key, value)) {
            deal_sorted(&mut sorter, &mut partitions)?;
        }
    };
    deal_sorted(&mut sorter, &mut partitions)?;
    Ok(ended.map(drop)?)
}

/// Sends all that the partitions have, and then all that `sorter` has.
fn deal_sorted(sorter: &mut Sorter, partitions: &mut [Partition]) -> Result<()> {
    partitions.iter_mut().for_each(Partition::flush);
    let mut piles = Vec::from_iter(partitions.iter_mut().zip(sorter.take()));
    // A batch for each in turn, so that all are kept busy.
    while let Some((partition, mut pairs)) = piles.pop() {
        for pair in pairs.by_ref() {
            let context = || format!("{INCOMPLETE}: its temporary file cannot be read");
            if partition.push_sorted(pair.with_context(context)?) {
                piles.insert(0, (partition, pairs));
                break;
            }
        }
    }
    partitions.iter_mut().for_each(Partition::flush);
    Ok(())
}

async fn send(
    client: Client,
    mut queue: mpsc::Receiver<Batch>,
    (turns, window): (&Semaphore, &Window),
    report: impl Fn(&[Pair]),
) -> Result<()> {
    let commit = async |pairs: Vec<Pair>| {
        let (mut id, _turn) = (None, turns.acquire().await?);
        let attempt = async || {
            let id = id.get_or_insert_with(new_id).clone();
            client.load(Operation::Import { id, pairs: pairs.clone() }).await
        };
        window.send(&pairs, attempt).await?;
        report(&pairs);
        anyhow::Ok(())
    };
    let mut in_flight = FuturesUnordered::new();
    loop {
        tokio::select! {
            ended = in_flight.try_next(), if !in_flight.is_empty() => { ended?; }
            batch = queue.recv(), if in_flight.len() < SORTED_BATCHES_AT_ONCE => {
                if !batch.as_ref().is_some_and(|batch| batch.may_overtake) {
                    while in_flight.try_next().await?.is_some() {}
                }
                let Some(batch) = batch else { return Ok(()) };
                in_flight.push(commit(batch.pairs));
            }
        }
    }
}

/// The batch that is filling, and the way to the task that sends it.
struct Partition {
    batch: Batch,
    batch_bytes: usize,
    queue: mpsc::Sender<Batch>,
}

impl Partition {
    fn new() -> (Self, mpsc::Receiver<Batch>) {
        let (queue, receiver) = mpsc::channel(PARTITION_QUEUED_BATCHES_MAX);
        (Self { batch: Batch::default(), batch_bytes: 0, queue }, receiver)
    }

    /// Says whether that began another batch.
    fn push(&mut self, key: String, value: Value) -> bool {
        let bytes = key.len() + value.len();
        let is_full =
            self.batch.pairs.len() == IMPORT_KEYS_MAX || self.batch_bytes + bytes > BATCH_BYTES_MAX;
        if is_full {
            self.flush();
        }
        self.batch_bytes += bytes;
        self.batch.pairs.push((key, value));
        is_full
    }

    /// The same, for an entry that comes before none that was pushed since the last flush.
    fn push_sorted(&mut self, pair: Pair) -> bool {
        let is_later = self.batch.pairs.last().is_some_and(|last| order(last, &pair).is_lt());
        let has_begun_another = self.push(pair.0, pair.1);
        self.batch.may_overtake |= has_begun_another && is_later;
        has_begun_another
    }

    fn flush(&mut self) {
        if self.batch.pairs.is_empty() {
            return;
        }
        self.batch_bytes = 0;
        // The queue closes only when the import is stopping.
        let _ = self.queue.blocking_send(mem::take(&mut self.batch));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_overtakes_none_that_has_one_of_its_entries_or_a_plain_value() {
        let entry = |it| format!("{{\"key\":\"c\",\"sortKey\":[{it}],\"value\":0}}\n");
        // The second batch's last entry is also the third's first.
        let numbers = (0..4 * IMPORT_KEYS_MAX - 1).rev().chain([2 * IMPORT_KEYS_MAX - 1]);
        let input = String::from_iter(numbers.map(entry)) + r#"{"key":"plain","value":1}"#;
        let (queue, mut batches) = mpsc::channel(8);
        let partition = Partition { queue, ..Partition::new().0 };
        deal(Lines::new(input.as_bytes()), vec![partition]).unwrap();
        let overtakes = std::iter::from_fn(|| Some(batches.try_recv().ok()?.may_overtake));
        assert_eq!(Vec::from_iter(overtakes), [false, false, true, false, true]);
    }
}
