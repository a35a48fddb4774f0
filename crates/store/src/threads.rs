//! A node's threads.
//!
//! A commit waits for `store-claims`, `journals-raft` and `journals-log`, which do nothing else.
//! Checkpoints and compactions run at a low priority. The records' Raft threads do not, since they
//! take the lock that claims read under. All that long work [gives way](crate::scheduling) as it goes.
//!
//! A process may be refused new threads for any length of time. So a node that is running needs
//! none: it uses more if it can have them, and otherwise those that it started with.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tokio::runtime::{self, Handle, Runtime, RuntimeFlavor};

/// A tenth of an ordinary thread's share, so that it still ends on a machine that is full.
const BACKGROUND_NICENESS: i32 = 10;

/// For each thread that answers claims. Any more reads queue, since each thread has its own heap.
pub const CLAIM_READERS_MAX: usize = 12;
/// So that a group's short work does not queue behind another's checkpoint.
pub const GROUP_HELPERS_MAX: usize = 512;

pub fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    thread::Builder::new().name(name.into()).spawn(work)
}

/// Several of these waste less than one with several threads, which keep waking each other.
pub fn runtime_of_one_thread(name: &'static str, helpers_max: usize) -> io::Result<Runtime> {
    let switch = match name { "journals-raft" => 12, "store-claims" => 13, _ => 0 };
    let is_first = AtomicBool::new(true);
    let name = move || if is_first.swap(false, Ordering::Relaxed) { name } else { "store-table" };
    let runtime = runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .max_blocking_threads(helpers_max)
        .thread_keep_alive(Duration::MAX)
        .thread_name_fn(move || name().into())
        .on_thread_park(move || {
            let us = match switch { 0 => 0, it => leaseflow_net::lab::get(it) };
            if us > 0 { thread::sleep(Duration::from_micros(us.into())) }
        })
        .enable_all()
        .build()?;
    // Tokio gives its own loop to whichever thread asks first, so there must be no other until then.
    let (started, has_started) = mpsc::channel();
    runtime.spawn(async move { started.send(()) });
    has_started.recv().map_err(io::Error::other)?;
    // If tokio can start no helper, it queues work for those that it has, but panics if it has none.
    // So it gets one now, and none ever ends.
    runtime.spawn_blocking(|| ());
    Ok(runtime)
}

/// On Linux this is for one thread, and needs no privilege.
pub(crate) fn lower_priority() {
    rustix::process::nice(BACKGROUND_NICENESS).ok();
}

/// Does `work` on a thread of its own, since none may raise its priority again. If there is none
/// to be had, does it here, at the usual priority.
pub(crate) fn in_background<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let mut work = Some(work);
    let mut run = || work.take().expect("it is run once")();
    let done = thread::scope(|scope| {
        let thread = thread::Builder::new().name("checkpoint".into()).spawn_scoped(scope, || {
            lower_priority();
            run()
        });
        Some(thread.ok()?.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    });
    done.unwrap_or_else(run)
}

/// Does work that may wait for a disk without holding up heartbeats. A simulation
/// has one thread and no such waits, so there it is done in place.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    match Handle::current().runtime_flavor() {
        #[cfg(test)]
        RuntimeFlavor::CurrentThread => crate::simulation::runtime::slowly(work()).await,
        #[cfg(not(test))]
        RuntimeFlavor::CurrentThread => work(),
        _ => tokio::task::spawn_blocking(work).await?,
    }
}

/// Returns once nothing else has `shared`. Fails if something keeps it, since the node's restart will end that.
pub(crate) async fn until_unshared<T: ?Sized>(shared: &Arc<T>) -> io::Result<()> {
    let waiting = async {
        while Arc::strong_count(shared) > 1 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let ended = tokio::time::timeout(Duration::from_secs(600), waiting).await;
    ended.map_err(|_| io::Error::other("a replica that has moved away could not be closed"))
}

/// Like [`blocking`], for long work that holds no lock and that nobody is waiting for yet.
pub(crate) async fn background<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::CurrentThread => blocking(work).await,
        _ => blocking(|| in_background(work)).await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_runtimes_own_thread_has_its_name() {
        for _ in 0..2000 {
            let runtime = runtime_of_one_thread("named", 1).unwrap();
            let name = runtime.spawn(async { thread::current().name().map(String::from) });
            assert_eq!(runtime.block_on(name).unwrap().as_deref(), Some("named"));
        }
    }
}
