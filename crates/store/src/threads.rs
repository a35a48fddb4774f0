//! A node's threads, and which of them get a core first.
//!
//! A commit waits for the claims' threads, and for the journals' Raft and log. Those ask
//! the scheduler for short turns, which lets them cut in when they wake. Checkpoints yield
//! to everything. Neither needs any privilege, and where the system refuses or ignores
//! that, a thread runs as any other does.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};

use futures::executor;
use tokio::runtime::{self, Runtime};
use tokio::sync::mpsc;

use crate::log::commit::Committer;
use crate::shape::Tier;

pub(crate) fn knob(n: &str, d: u64) -> u64 {
    std::env::var(n).ok().and_then(|v| v.parse().ok()).unwrap_or(d)
}

pub(crate) fn set(policy: u64, nice: u64, slice_us: u64) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: nice as i32,
        sched_priority: 0,
        sched_runtime: slice_us * 1000,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the call only reads `attributes`, whose size it is told.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) };
}

pub(crate) fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    thread::Builder::new().name(name.into()).spawn(work)
}

/// Several of these waste less than one with several threads, which keep waking each other.
pub(crate) fn runtime_of_one_thread(name: &'static str) -> io::Result<Runtime> {
    let is_first = AtomicBool::new(true);
    let name = move || if is_first.swap(false, Ordering::Relaxed) { name } else { "store-table" };
    runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name_fn(move || name().into())
        .on_thread_start(|| match thread::current().name().unwrap() {
            "journals-raft" | "store-claims" => set(0, 0, knob("URGENT", 0)),
            "records-raft" => set(knob("RPOLICY", 0), 0, knob("RSLICE", 0)),
            _ => set(0, 0, 0),
        })
        .enable_all()
        .build()
}

/// Does `work` on a thread of its own, since none may raise its priority again.
pub(crate) fn in_background<T: Send>(work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
    thread::scope(|scope| {
        let thread =
            thread::Builder::new().name("checkpoint".into()).spawn_scoped(scope, || {
                set(knob("POLICY", 0), knob("NICE", 0), knob("SLICE", 0));
                work()
            })?;
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// One for each tier's committer.
pub(crate) struct LogThreads {
    threads: Vec<JoinHandle<io::Result<()>>>,
    report_end: mpsc::Sender<()>,
}

impl LogThreads {
    /// The receiver hears when any has ended.
    pub(crate) fn new() -> (Self, mpsc::Receiver<()>) {
        let (report_end, ended) = mpsc::channel(1);
        (Self { threads: Vec::new(), report_end }, ended)
    }

    pub(crate) fn start(&mut self, committers: Vec<Committer>) -> io::Result<()> {
        for (tier, committer) in Tier::ALL.into_iter().zip(committers) {
            let report_end = self.report_end.clone();
            self.threads.push(spawn(&format!("{}-log", tier.name()), move || {
                if tier == Tier::Journals {
                    set(0, 0, knob("URGENT", 0));
                }
                let ended = executor::block_on(committer.run());
                report_end.try_send(()).ok();
                ended
            })?);
        }
        Ok(())
    }

    /// They end when the host has been dropped.
    pub(crate) fn join(self) -> io::Result<()> {
        let join = |thread: JoinHandle<_>| {
            thread.join().unwrap_or_else(|_| Err(io::Error::other("the log panicked")))
        };
        self.threads.into_iter().map(join).fold(Ok(()), Result::and)
    }
}
