//! The log, which goes to standard error.
//!
//! Its reader may stop, as a container runtime or journald may, and a write then blocks for ever.
//! So a node's lines go through a bounded queue to a thread of their own, and those that do not fit
//! are dropped and counted. A command's lines are written at once, in order with its other output.

use std::io::{self, IsTerminal};
use std::sync::Mutex;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

use crate::node::{self, LogFormat};

const LOG_VARIABLE: &str = "LEASEFLOW_LOG";
const QUEUED_LINES_MAX: usize = 8192;
/// How long a process that must end waits for standard error.
const LAST_WORDS_TIMEOUT: Duration = Duration::from_secs(2);

/// Dropping it writes out the queue.
static QUEUE: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// A node's flags, or `LEASEFLOW_LOG`, override `default_filter`.
pub(crate) fn start(default_filter: &str, node: Option<&node::Args>, serves: bool) -> Result<()> {
    let filter = node.and_then(|node| node.log.clone()).or(std::env::var(LOG_VARIABLE).ok());
    let filter =
        EnvFilter::try_new(filter.as_deref().unwrap_or(default_filter)).with_context(|| {
            format!(
                "--log or {LOG_VARIABLE} is malformed; try `debug` or `info,leaseflow_store=debug`"
            )
        })?;
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(if serves { queue() } else { BoxMakeWriter::new(io::stderr) })
        .with_ansi(io::stderr().is_terminal())
        // A log on a full disk or a closed pipe must not stop the node.
        .log_internal_errors(false);
    match node.map_or(LogFormat::Text, |node| node.log_format) {
        LogFormat::Text => logs.init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
    Ok(())
}

fn queue() -> BoxMakeWriter {
    let builder = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(QUEUED_LINES_MAX);
    let (writer, guard) = builder.thread_name("log").finish(io::stderr());
    let dropped = writer.error_counter();
    leaseflow_net::access::count_dropped_log_lines(move || dropped.dropped_lines() as u64);
    *QUEUE.lock().expect("a panic stops the process") = Some(guard);
    BoxMakeWriter::new(writer)
}

/// Writes out the queue, for a process that is about to `end`. Unless it has ended soon, as when
/// that or its last message is blocked, another thread does that.
pub(crate) fn finish(end: impl FnOnce() + Send + 'static) {
    // A thread that comes second waits here for the first.
    if let Ok(mut queue) = QUEUE.lock()
        && let Some(guard) = queue.take()
    {
        let watch = || {
            thread::sleep(LAST_WORDS_TIMEOUT);
            end();
        };
        thread::Builder::new().name("last-words".into()).spawn(watch).ok();
        drop(guard);
    }
}
