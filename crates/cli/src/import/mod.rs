//! `leaseflow import`: JSON lines into keys, in bounded memory.
//!
//! Lines are partitioned by key. Partitions run in parallel, spread over the workers, and each
//! commits one batch before it sends the next, so of two lines with one key the later wins. At a
//! bad line, every line before it is imported and none after it.
//!
//! An import that fails or is interrupted sends no more, and ends only when each batch in flight
//! has committed or run out of time. So none can land on top of what is written afterwards. A
//! worker's clock may stand still, so it then also fences off those that were not answered. One that
//! is killed can do neither, so each begins by fencing off what earlier ones have left on the way.

mod lines;

use std::cell::Cell;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::{mem, thread};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use leaseflow_client::{Client, Error, Value, new_id};
use leaseflow_protocol::Key;
use leaseflow_protocol::limits::{
    IMPORT_BYTES_MAX, IMPORT_KEYS_MAX, VALUE_BYTES_CEILING, VALUE_BYTES_MAX,
};
use tokio::sync::{mpsc, oneshot, watch};

use self::lines::{BadLine, Lines};
use crate::process::stop_requested;
use crate::remote::Remote;
use crate::window::Window;

const PARTITIONS_PER_WORKER: usize = 8;
const PARTITIONS_MAX: usize = 1 << u8::BITS;
const PARTITION_QUEUED_BATCHES_MAX: usize = 2;
const READ_BUFFER_BYTES: usize = 256 << 10;
const INCOMPLETE: &str = "the import is incomplete; run it again from the start";
const UNFENCED: &str =
    "a worker that has been suspended may yet write a batch, until an import is run again";

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// JSON lines of {"key", "value"}, or - for standard input.
    file: PathBuf,
    /// How many batches to have in flight at most. [default: 8 for each URL]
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
    let epoch = client.fence_imports().await.context("nothing was imported")?;
    let partition_count =
        args.parallel.map_or(PARTITIONS_PER_WORKER * args.remote.urls.len(), usize::from);

    let (partitions, queues): (Vec<_>, Vec<_>) =
        (0..partition_count.min(PARTITIONS_MAX)).map(|_| Partition::new()).unzip();
    let (dealt_sender, dealt) = oneshot::channel();
    let mut lines = Lines::new(input);
    lines.value_bytes_max = args.value_bytes as usize;
    // Not joined: after a failure it may be waiting on a terminal for ever.
    thread::spawn(move || dealt_sender.send(deal(lines, partitions)));
    let imported = Cell::new(0);
    let report = |keys: u64| {
        imported.update(|imported| imported + keys);
        progress.set_message(HumanCount(imported.get()).to_string());
    };
    let (is_stopping, interrupted) = (watch::Sender::new(false), stop_requested()?);
    let window = Window::new(args.remote.timeout());
    let is_in_doubt = Cell::new(false);
    let sends = queues.into_iter().zip(0..=u8::MAX).map(|(queue, partition)| {
        let client = client.shifted(partition.into());
        send(client, (epoch.clone(), partition), queue, &window, &is_stopping, &is_in_doubt, report)
    });
    let send_all = async {
        let sent = join_all(sends).await.into_iter().collect::<Result<()>>();
        if *is_stopping.borrow()
            && is_in_doubt.get()
            && let Err(error) = fence(&args.remote).await
        {
            progress.suspend(|| eprintln!("{UNFENCED}: {error:#}"));
        }
        sent
    };
    let sent = tokio::select! {
        sent = send_all => sent,
        impatient = stop_when(interrupted, &is_stopping) => impatient,
    };
    progress.finish_and_clear();

    sent.context(INCOMPLETE)?;
    ensure!(!*is_stopping.borrow(), INCOMPLETE);
    dealt.await??;
    eprintln!("imported {} keys in {:.1?}", imported.get(), progress.elapsed());
    Ok(())
}

/// On new connections, since whatever holds up a batch would hold up what is sent behind it.
async fn fence(remote: &Remote) -> Result<()> {
    Ok(remote.connect().await?.fence_imports().await.map(drop)?)
}

/// The bar follows the bytes that are read, which are never far ahead of those imported.
fn open(path: &Path) -> Result<(impl BufRead + Send + use<>, ProgressBar)> {
    let (input, bytes): (Box<dyn io::Read + Send>, u64) = if path == "-" {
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
    Ok((BufReader::with_capacity(READ_BUFFER_BYTES, progress.wrap_read(input)), progress))
}

fn deal(mut lines: Lines<impl BufRead>, mut partitions: Vec<Partition>) -> Result<(), BadLine> {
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
    (mut epoch, partition): (Value, u8),
    mut queue: mpsc::Receiver<Batch>,
    window: &Window,
    is_stopping: &watch::Sender<bool>,
    is_in_doubt: &Cell<bool>,
    report: impl Fn(u64),
) -> Result<()> {
    let mut watcher = is_stopping.subscribe();
    loop {
        let next = tokio::select! {
            biased;
            _ = watcher.wait_for(|is_stopping| *is_stopping) => None,
            next = queue.recv() => next,
        };
        let Some(batch) = next else { return Ok(()) };
        let mut id = None;
        let attempt = async || {
            if !*is_stopping.borrow() {
                let id = id.get_or_insert_with(new_id).clone();
                let sent = client.import_fenced(id, batch.clone(), &mut epoch, partition).await;
                is_in_doubt.update(|was| was || matches!(sent, Err(Error::Unknown(_))));
                sent?;
                report(batch.len() as u64);
            }
            Ok(())
        };
        window.send(&batch, attempt).await.inspect_err(|_| _ = is_stopping.send_replace(true))?;
    }
}

/// Ends only at a second interruption.
async fn stop_when(
    interrupted: impl Future<Output = ()>,
    is_stopping: &watch::Sender<bool>,
) -> Result<()> {
    interrupted.await;
    let again = stop_requested()?;
    is_stopping.send_replace(true);
    eprintln!("stopping, once the batches in flight have committed or timed out");
    again.await;
    bail!("batches that are in flight may yet be written, until it is run again")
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
        if self.batch.len() == IMPORT_KEYS_MAX || self.batch_bytes + bytes > IMPORT_BYTES_MAX {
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
