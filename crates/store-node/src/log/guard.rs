//! What stands around every call to raft-engine that may touch a file.
//!
//! It makes a [`Fault`] of any error or panic, and keeps one log's entries from passing for another's.

use std::any::Any;
use std::cell::{Cell, OnceCell};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};

use leaseflow_store::parts::{DiskPart, Fault, Suspects, Tier};
use raft_engine::Error;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::fail_stop::FailStop;

/// So that a read does not wait for a rewrite.
const READERS: usize = 2;

thread_local! {
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
    /// The only opening of a log whose entries this thread reads.
    static READS_FROM: OnceCell<u64> = const { OnceCell::new() };
}

/// Whether a panic on this thread, now, is a fault of the log, from which the node
/// recovers. A panic hook that aborts the process must let those unwind.
pub fn handles_panic() -> bool {
    // raft-engine replays its files on a pool, which passes a panic on to the guarded thread.
    IS_GUARDED.get() || rayon::current_thread_index().is_some()
}

/// For one opening of one log.
pub(super) struct Guard {
    pub files: FailStop,
    tier: Tier,
    suspects: Suspects,
    opening: u64,
    /// They read no other log.
    readers: ThreadPool,
}

impl Guard {
    pub(super) fn new(files: FailStop, tier: Tier, suspects: Suspects) -> io::Result<Self> {
        static OPENINGS: AtomicU64 = AtomicU64::new(0);
        let opening = OPENINGS.fetch_add(1, Ordering::Relaxed);
        let readers = ThreadPoolBuilder::new().num_threads(READERS);
        let readers = readers.thread_name(|_| "log-reader".into()).build();
        Ok(Self { files, tier, suspects, opening, readers: readers.map_err(io::Error::other)? })
    }

    /// For `work` that reads entries. raft-engine keeps the last batch that a thread read, under its
    /// place alone. It would give that for the batch that any other log has in the same place.
    pub(super) fn read<T: Send>(
        &self,
        work: impl FnOnce() -> Result<T, Error> + Send,
    ) -> io::Result<T> {
        let is_own = READS_FROM.with(|only| *only.get_or_init(|| self.opening) == self.opening);
        if is_own { self.run(work) } else { self.read_elsewhere(work) }
    }

    /// Like [`Self::read`], but leaves this thread free for whichever log it usually reads.
    pub(super) fn read_elsewhere<T: Send>(
        &self,
        work: impl FnOnce() -> Result<T, Error> + Send,
    ) -> io::Result<T> {
        self.readers.install(|| self.run(work))
    }

    /// For `work` that reads no entry.
    pub(super) fn run<T>(&self, work: impl FnOnce() -> Result<T, Error>) -> io::Result<T> {
        let was_guarded = IS_GUARDED.replace(true);
        let ended = catch_unwind(AssertUnwindSafe(work));
        IS_GUARDED.set(was_guarded);
        match (ended, self.files.fault()) {
            (_, Some(fault)) => Err(self.fail(fault.clone())),
            (Ok(Ok(value)), None) => Ok(value),
            // Raft may ask for entries while they are being purged, and that harms no file.
            (Ok(Err(error @ (Error::EntryCompacted | Error::EntryNotFound))), None) => {
                Err(io::Error::other(error))
            }
            (Ok(Err(error)), None) => Err(self.fail(fault_of_error(&error))),
            (Err(panic), None) => Err(self.fail(fault_of_panic(panic.as_ref()))),
        }
    }

    pub(super) fn fail(&self, fault: Fault) -> io::Error {
        self.suspects.report(DiskPart::Log(self.tier), self.files.stop(fault))
    }
}

fn fault_of_error(error: &Error) -> Fault {
    let is_cut_short = matches!(error, Error::Io(io) if io.kind() == io::ErrorKind::UnexpectedEof);
    if is_cut_short || matches!(error, Error::Corruption(_) | Error::Codec(_) | Error::Protobuf(_))
    {
        Fault::Corrupt(format!("the log is corrupt: {error}"))
    } else {
        Fault::Passing(format!("cannot use the log: {error}"))
    }
}

/// raft-engine panics over entries that do not fit together. It also unwraps the system's
/// errors when it syncs its folder and starts its threads.
fn fault_of_panic(panic: &(dyn Any + Send)) -> Fault {
    let message = panic.downcast_ref::<String>().map_or("", String::as_str);
    if message.contains("Os { code") {
        Fault::Passing(format!("cannot use the log: {message}"))
    } else {
        Fault::Corrupt(format!("the log cannot be understood: {message}"))
    }
}
