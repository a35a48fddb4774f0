//! `leaseflow import`: JSON lines into keys, in bounded memory.
//!
//! Lines are partitioned by key. Partitions run in parallel, spread over the workers, and each
//! commits one batch before it sends the next, so of two lines with one key the later wins. At a
//! bad line, every line before it is imported and none after it.
//!
//! It may end at any moment, or be killed. A batch takes effect only while its client is there to
//! confirm it, so none can land on top of what is written afterwards.

mod lines;

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read};
use std::mem;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use leaseflow_client::{Client, Operation, Value, new_id, unix_ms};
use leaseflow_net::fan_out::all_or_first_error;
use leaseflow_net::text;
use leaseflow_protocol::Key;
use leaseflow_protocol::expiry::is_unexpired;
use leaseflow_protocol::limits::{
    IMPORT_BYTES_MAX, IMPORT_KEYS_MAX, VALUE_BYTES_CEILING, VALUE_BYTES_MAX,
};
use tokio::sync::{mpsc, oneshot};

use self::lines::{BadLine, Lines};
use crate::data::window::Window;
use crate::process::stop_requested;
use crate::remote::Remote;

/// Each batch takes two round trips.
const PARTITIONS_PER_WORKER: usize = 16;
const PARTITIONS_MAX: usize = 256;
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

type Batch = Vec<(String, Value)>;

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
    let report = |batch: &Batch| {
        let now_ms = unix_ms();
        let live = batch.iter().filter(|(_, value)| is_unexpired(value, now_ms)).count();
        imported.update(|imported| imported + live as u64);
        expired.update(|expired| expired + batch.len() - live);
        progress.set_message(HumanCount(imported.get()).to_string());
    };
    let each = (0..args.remote.urls.len()).map(|place| client.shifted(place)).collect();
    let (window, interrupted) = (Window::through(each, args.remote.timeout()), stop_requested()?);
    let sends = (queues.into_iter().enumerate())
        .map(|(partition, queue)| send(client.shifted(partition), queue, &window, report));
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

fn deal(mut lines: Lines<impl Read>, mut partitions: Vec<Partition>) -> Result<(), BadLine> {
    let dealt = lines.try_for_each(|line| {
        let (key, value) = line?;
        // By slot, so that a batch touches few of the store's shards.
        let partition = Key::user(&key).slot() % partitions.len();
        partitions[partition].push(key, value);
        Ok(())
    });
    partitions.iter_mut().for_each(Partition::flush);
    dealt
}

async fn send(
    client: Client,
    mut queue: mpsc::Receiver<Batch>,
    window: &Window,
    report: impl Fn(&Batch),
) -> Result<()> {
    while let Some(pairs) = queue.recv().await {
        let mut id = None;
        let attempt = async || {
            let id = id.get_or_insert_with(new_id).clone();
            client.load(Operation::Import { id, pairs: pairs.clone() }).await
        };
        window.send(&pairs, attempt).await?;
        report(&pairs);
    }
    Ok(())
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
        (Self { batch: Vec::new(), batch_bytes: 0, queue }, receiver)
    }

    fn push(&mut self, key: String, value: Value) {
        let bytes = key.len() + value.len();
        if self.batch.len() == IMPORT_KEYS_MAX || self.batch_bytes + bytes > BATCH_BYTES_MAX {
            self.flush();
        }
        self.batch_bytes += bytes;
        self.batch.push((key, value));
    }

    fn flush(&mut self) {
        if self.batch.is_empty() {
            return;
        }
        self.batch_bytes = 0;
        // The queue closes only when the import is stopping.
        let _ = self.queue.blocking_send(mem::take(&mut self.batch));
    }
}
