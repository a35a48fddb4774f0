//! Doing long work on a core that nothing else wants, for as long as there is one.
//!
//! A thread in Linux's idle class gives way at once to any other. But it starves on a full machine,
//! and needs a privilege to leave that class. So it only ever has a copy of some pure work. If it
//! is late, the caller does the same work itself, and all other work for a while.
//!
//! The two share no lock: each side polls and parks. Heads, leases and all I/O stay on the
//! archive's [usual threads](crate::threads), so they never wait for the idle one.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender, TryRecvError};
use std::sync::{Arc, LazyLock, Mutex};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

/// The archive is up to a second behind anyway, so with this it has lagged by two.
const PATIENCE_MAX: Duration = Duration::from_secs(1);
const PATIENCE_MIN: Duration = Duration::from_millis(100);
/// A core packs about twenty times as fast.
const BYTES_PER_MS_MIN: usize = 10_000;
const REST: Duration = Duration::from_secs(60);

pub(crate) static SPARE_TIME: LazyLock<SpareTime> = LazyLock::new(SpareTime::new);

/// For a segment. Every cut waits for the slowest worker, and among hundreds one is always short of cores.
pub(crate) fn patience_for(bytes: usize) -> Duration {
    PATIENCE_MAX.min(PATIENCE_MIN + Duration::from_millis((bytes / BYTES_PER_MS_MIN) as u64))
}

type Job = Box<dyn FnOnce() + Send>;

pub(crate) struct SpareTime {
    /// `None` if no thread could be started.
    idle: Option<(Sender<Job>, Thread)>,
    /// When the idle thread was last late. Only callers lock it.
    late_at: Mutex<Option<Instant>>,
}

impl SpareTime {
    pub(crate) fn new() -> Self {
        let (jobs, queued) = mpsc::channel::<Job>();
        let thread = thread::Builder::new().name("archive-idle".into()).spawn(move || {
            leaseflow_net::scheduling::be_idle();
            loop {
                match queued.try_recv() {
                    Ok(job) => job(),
                    Err(TryRecvError::Empty) => thread::park(),
                    Err(TryRecvError::Disconnected) => return,
                }
            }
        });
        let idle = thread.ok().map(|thread| (jobs, thread.thread().clone()));
        Self { idle, late_at: Mutex::default() }
    }

    /// Blocks until `work` is done. It may be run twice at once, so it must have no effects. It may
    /// stop early once its argument is false, since its result is then dropped.
    pub(crate) fn run<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce(&AtomicBool) -> T + Clone + Send + 'static,
    ) -> T {
        self.try_idly(patience, work.clone()).unwrap_or_else(|| work(&true.into()))
    }

    fn try_idly<T: Send + 'static>(
        &self,
        patience: Duration,
        work: impl FnOnce(&AtomicBool) -> T + Send + 'static,
    ) -> Option<T> {
        let late_at = || self.late_at.lock().expect("a panic stops the process");
        let is_resting = late_at().is_some_and(|at| at.elapsed() < REST);
        let (jobs, idle) = self.idle.as_ref().filter(|_| !is_resting)?;
        let ((done, result), is_wanted) = (mpsc::channel(), Arc::new(AtomicBool::new(true)));
        let (caller, is_still_wanted) = (thread::current(), is_wanted.clone());
        let job = move || {
            done.send(work(&is_still_wanted)).ok();
            caller.unpark();
        };
        jobs.send(Box::new(job)).ok()?;
        idle.unpark();
        let deadline = Instant::now() + patience;
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            thread::park_timeout(left);
            if let Ok(result) = result.try_recv() {
                return Some(result);
            }
        }
        is_wanted.store(false, Ordering::Relaxed);
        *late_at() = Some(Instant::now());
        None
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    fn is_on_the_idle_thread() -> bool {
        thread::current().name() == Some("archive-idle")
    }

    #[test]
    fn work_is_done_in_the_idle_class() {
        const POLICY_AFTER_NAME: usize = 38;
        let stat = |_: &AtomicBool| fs::read_to_string("/proc/thread-self/stat").unwrap();
        let stat = SpareTime::new().run(HOUR, stat);
        let policy = stat.rsplit_once(") ").unwrap().1.split(' ').nth(POLICY_AFTER_NAME);
        assert_eq!(policy, Some("5"), "SCHED_IDLE");
    }

    #[test]
    fn the_caller_takes_over_from_a_starved_thread_and_then_gives_it_no_work() {
        let mut spare_time = SpareTime::new();
        let starving = |is_wanted: &AtomicBool| {
            while is_on_the_idle_thread() && is_wanted.load(Ordering::Relaxed) {
                thread::sleep(Duration::from_millis(1));
            }
            is_on_the_idle_thread()
        };
        assert!(!spare_time.run(Duration::from_millis(10), starving));
        assert!(!spare_time.run(HOUR, |_| is_on_the_idle_thread()));
        *spare_time.late_at.get_mut().unwrap() = Instant::now().checked_sub(REST);
        assert!(spare_time.run(HOUR, |_| is_on_the_idle_thread()));
    }
}
