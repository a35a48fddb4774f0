//! Starting and stopping a worker's tasks and threads.
//!
//! A panic in any of them is a broken invariant, and stops the process: a
//! worker that limped on would keep its leases and serve none of them.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, process};

use futures::FutureExt;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

/// Frees the place of a client whose machine has vanished.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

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
                ended = AssertUnwindSafe(task).catch_unwind() => ended.unwrap_or_else(|_| process::abort()),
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

/// A port that keeps a bounded number of connections open. Others wait in the kernel.
pub(crate) struct Door {
    listener: TcpListener,
    places: Arc<Semaphore>,
}

impl Door {
    pub(crate) fn new(listener: TcpListener, connections_max: usize) -> Self {
        Self { listener, places: Arc::new(Semaphore::new(connections_max)) }
    }

    /// The next connection, and the place that it holds until it closes.
    pub(crate) async fn accept(&self) -> (TcpStream, OwnedSemaphorePermit) {
        let place = self.places.clone().acquire_owned().await.expect("it is never closed");
        loop {
            match self.listener.accept().await {
                Ok((stream, _)) if tune(&stream).is_ok() => return (stream, place),
                Ok(_) => {}
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}; check `ulimit -n`");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }
}

fn tune(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_TIME))
}
