//! `leaseflow import`: JSON lines into keys, in bounded memory.
//!
//! Lines are dealt into lanes by key. Lanes run in parallel, and each commits
//! one batch before it sends the next, so of two lines with one key the later
//! wins. At a bad line, every line before it is imported and none after it.

mod lines;

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::{mem, thread};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use indicatif::{ProgressBar, ProgressStyle};
use leaseflow_client::{Client, Value};
use leaseflow_protocol::Key;
use leaseflow_protocol::limits::{IMPORT_BYTES_MAX, IMPORT_KEYS_MAX};
use tokio::sync::{mpsc, oneshot};

use crate::remote::Remote;
use lines::{BadLine, Lines};

const LANE_QUEUED_BATCHES_MAX: usize = 2;
const READ_BUFFER_BYTES: usize = 256 << 10;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// JSON lines of {"key", "value"}, or - for standard input.
    file: PathBuf,
    /// How many batches to have in flight.
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..=256))]
    parallel: u16,
    #[command(flatten)]
    remote: Remote,
}

type Batch = Vec<(String, Value)>;

pub(crate) async fn run(args: Args) -> Result<()> {
    let input = open(&args.file)?;
    let client = args.remote.connect().await?;
    let style = ProgressStyle::with_template("{spinner} {human_pos} keys, {per_sec:0}, {elapsed}")?;
    let progress = ProgressBar::no_length().with_style(style);

    let (lanes, queues): (Vec<_>, Vec<_>) = (0..args.parallel).map(|_| Lane::new()).unzip();
    let (dealt_sender, dealt) = oneshot::channel();
    // Not joined: after a failure it may be waiting on a terminal for ever.
    thread::spawn(move || dealt_sender.send(deal(Lines::new(input), lanes)));
    let sent = try_join_all(queues.into_iter().map(|queue| send(&client, queue, &progress))).await;
    progress.finish_and_clear();

    sent.context("the import is incomplete; run it again from the start")?;
    dealt.await??;
    eprintln!("imported {} keys in {:.1?}", progress.position(), progress.elapsed());
    Ok(())
}

fn open(path: &Path) -> Result<impl BufRead + Send + use<>> {
    let input: Box<dyn io::Read + Send> = if path == "-" {
        Box::new(io::stdin())
    } else {
        Box::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?)
    };
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, input))
}

fn deal(mut lines: Lines<impl BufRead>, mut lanes: Vec<Lane>) -> Result<(), BadLine> {
    let dealt = lines.try_for_each(|line| {
        let (key, value) = line?;
        // By slot, so that a batch touches few of the store's shards.
        let lane = Key::user(&key).slot() % lanes.len();
        lanes[lane].push(key, value);
        Ok(())
    });
    lanes.iter_mut().for_each(Lane::flush);
    dealt
}

async fn send(
    client: &Client,
    mut queue: mpsc::Receiver<Batch>,
    progress: &ProgressBar,
) -> Result<()> {
    while let Some(batch) = queue.recv().await {
        let keys = batch.len() as u64;
        client.import(batch).await?;
        progress.inc(keys);
    }
    Ok(())
}

/// The batch that is filling, and the way to the task that sends it.
struct Lane {
    batch: Batch,
    batch_bytes: usize,
    queue: mpsc::Sender<Batch>,
}

impl Lane {
    fn new() -> (Self, mpsc::Receiver<Batch>) {
        let (queue, receiver) = mpsc::channel(LANE_QUEUED_BATCHES_MAX);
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
        self.batch_bytes = 0;
        // The queue closes only when a batch has failed, and then the process is ending.
        let _ = self.queue.blocking_send(mem::take(&mut self.batch));
    }
}
