//! Starting and stopping a worker's tasks and threads.
//!
//! A panic in any of them is a broken invariant, and stops the process: a
//! worker that limped on would keep its leases and serve none of them.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::{self, JoinHandle};
use std::{io, process};

use futures::FutureExt;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// All the tasks of one worker.
#[derive(Clone, Default)]
pub(crate) struct Tasks {
    stop: CancellationToken,
    tracker: TaskTracker,
}

impl Tasks {
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        // A token of its own keeps busy tasks from contending for one lock.
        let stop = self.stop.child_token();
        self.tracker.spawn(async move {
            tokio::select! {
                // A last poll lets a connection send the answers that it already has.
                biased;
                ended = AssertUnwindSafe(task).catch_unwind() => {
                    // That poll may find the runtime's timers gone. A stopped worker keeps no leases.
                    if ended.is_err() && !stop.is_cancelled() {
                        process::abort();
                    }
                }
                () = stop.cancelled() => {}
            }
        });
    }

    pub(crate) fn stop(&self) {
        self.stop.cancel();
        self.tracker.close();
    }

    /// Waits until every task has stopped, and so until every socket is closed.
    pub(crate) async fn stopped(&self) {
        self.tracker.wait().await;
    }
}

pub(crate) fn spawn_thread(
    name: &str,
    body: impl FnOnce() + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    let vital = || catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|_| process::abort());
    thread::Builder::new().name(name.to_owned()).spawn(vital)
}
