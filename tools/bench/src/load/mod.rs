//! Putting traffic on a system, in an open loop.
//!
//! Every wait is timed from when its request was due, so a slow system or a slow
//! generator can only make the figures worse. The system is reached through a
//! [`Gateway`], and nothing here knows which system it is.

mod exchange;
mod pacer;
mod sender;
mod timeline;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use leaseflow_net::fan_out::all_or_first_error;
use rustix::process::setpriority_process;
use rustix::thread::gettid;
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use self::exchange::{Attempt, Gateway};
pub(crate) use self::pacer::packets_per_request;
pub(crate) use self::timeline::{Summary, Timeline, Waits};
use crate::check::{Page, Referee};
use crate::traffic::{Schedule, Share, Traffic};

/// Time for the senders to start before anything is due.
pub(crate) const START_DELAY: Duration = Duration::from_millis(200);
const NICENESS: i32 = -19;

/// What becomes of an id that its client has given up on. If the books will be read, each id needs
/// a final outcome, and a cancel gives it one.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum GivenUp {
    Dropped,
    /// After an overload that takes long, but it adds nothing to the load that is measured.
    CancelledAtTheEnd,
    /// This long after it was due, or at the end if that is sooner, since the system forgets ids.
    CancelledAfter(Duration),
}

/// One stretch of load, as all its senders share it.
pub(crate) struct Load {
    pub(crate) traffic: Arc<Traffic>,
    referee: Arc<Referee>,
    given_up: GivenUp,
    /// When the warm-up starts.
    pub(crate) start: Instant,
    /// So far, for showing progress.
    pub(crate) committed: AtomicU64,
}

impl Load {
    /// A load that starts in a moment.
    pub(crate) fn new(traffic: Traffic, referee: Arc<Referee>, given_up: GivenUp) -> Arc<Self> {
        let start = Instant::now() + START_DELAY;
        Arc::new(Self { traffic: Arc::new(traffic), referee, given_up, start, committed: 0.into() })
    }

    /// Runs `part` of it on `sender_count` threads, each with its own gateway, and adds their
    /// pages to `ledger`. Dropping the future stops them.
    pub(crate) async fn drive<G: Gateway>(
        self: &Arc<Self>,
        part: Share,
        sender_count: usize,
        seed: u64,
        ledger: &mut Vec<Page>,
        connect: impl Fn() -> Result<G> + Clone + Send + 'static,
    ) -> Result<Timeline> {
        let count = sender_count.min(self.traffic.worker_count);
        let senders = (0..count).map(|index| {
            let page_number = (ledger.len() + index) * part.count + part.index;
            let seed = xxh3_64_with_seed(&page_number.to_le_bytes(), seed);
            let schedule = Schedule::new(self.traffic.clone(), part.divided(index, count), seed);
            let page = Page::new(page_number as u16, self.requests_max());
            let (load, connect) = (self.clone(), connect.clone());
            on_own_thread(async move || {
                let gateway = connect()?;
                let pacer = pacer::Pacer::new(schedule, load.start, load.traffic.worker_count)?;
                sender::Sender::new(&load, page).run(&gateway, pacer).await
            })
        });
        let mut whole = Timeline::default();
        for (page, timeline) in all_or_first_error(senders).await? {
            ledger.push(page);
            whole.merge(&timeline);
        }
        Ok(whole)
    }

    fn requests_max(&self) -> usize {
        let plan = &self.traffic.plan;
        (1.1 * plan.peak_per_second()) as usize * plan.measured().end
    }
}

/// For a thread that stands for other machines, which would not queue for the cluster's cores.
/// Without the right to do this, it is only later, and the report says by how much.
pub(crate) fn go_ahead_of_the_nodes() {
    _ = setpriority_process(Some(gettid()), NICENESS);
}

pub(crate) async fn on_own_thread<T: Send + 'static>(
    work: impl AsyncFnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (mut sender, receiver) = oneshot::channel();
    thread::Builder::new().name("sender".to_owned()).spawn(move || {
        go_ahead_of_the_nodes();
        runtime.block_on(async {
            tokio::select! {
                result = work() => drop(sender.send(result)),
                () = sender.closed() => {}
            }
        });
    })?;
    receiver.await.context("a thread of the generator panicked")?
}
