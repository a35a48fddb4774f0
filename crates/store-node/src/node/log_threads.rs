//! The threads that write and sync a node's logs.

use std::io;
use std::thread::JoinHandle;

use futures::executor;
use leaseflow_net::scheduling::be_prompt;
use leaseflow_store::parts::{Committer, Tier, spawn};
use tokio::sync::mpsc;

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
                    be_prompt();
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
