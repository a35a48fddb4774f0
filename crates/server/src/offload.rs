//! Whether clients' connections and user code share the engine's thread, or have their own.
//!
//! Handing a request between threads costs more than running it: a wake-up each way, and cache
//! misses on all that it touches. So a worker does everything *inline*, on one thread, for as
//! long as one is enough. It *offloads* to its intake and executor threads:
//!
//! - while its work would fill most of one thread, and for a second afterwards;
//! - after anything that ran inline has stalled the engine, for 200 times the stall.
//!
//! The runtime's CPU limit bounds one stall, far below a lease. So user code can delay a
//! renewal only by that much, and hold the engine up for only 0.5% of the time.
//!
//! Work is the CPU time of the engine, of user code and of clients' connections. The process's
//! would not do: wake-ups and system calls expand to fill whatever threads it is using.
//!
//! Sockets stay registered with the engine's runtime either way. Only the tasks move.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::clock::thread_cpu_time;
use crate::tasks::Tasks;

/// Short, so that a spike is offloaded before it has built a long queue.
const WINDOW: Duration = Duration::from_millis(20);
const INLINE_CORES_MAX: f32 = 0.75;
const BUSY_HOLD: Duration = Duration::from_secs(1);
/// Work that can be divided gives the engine its thread back after this long.
pub(crate) const TIME_SLICE: Duration = Duration::from_millis(1);
const STALL_MIN: Duration = Duration::from_millis(3);
const HOLD_PER_STALL: u32 = 200;

pub(crate) struct Offload {
    engine: Handle,
    intake: Handle,
    tasks: Tasks,
    /// What `policy` last said.
    is_on: AtomicBool,
    policy: Mutex<Policy>,
}

impl Offload {
    /// Must be called on the engine's runtime.
    pub(crate) fn new(intake: Handle, tasks: Tasks) -> Self {
        let policy = Mutex::new(Policy::new(Instant::now()));
        Self { engine: Handle::current(), intake, tasks, is_on: false.into(), policy }
    }

    pub(crate) fn is_on(&self) -> bool {
        self.is_on.load(Relaxed)
    }

    /// Does `work`, on any thread, and counts it.
    pub(crate) fn measure<T>(&self, work: impl FnOnce() -> T) -> T {
        self.account(work, false)
    }

    /// The same, for work that could have been offloaded and so must not stall the engine.
    pub(crate) fn inline<T>(&self, work: impl FnOnce() -> T) -> T {
        self.account(work, true)
    }

    fn account<T>(&self, work: impl FnOnce() -> T, is_inline: bool) -> T {
        // CPU time, since waiting for a core is nothing that more threads would prevent.
        let began = thread_cpu_time();
        let result = work();
        let (cpu_time, now) = (thread_cpu_time() - began, Instant::now());
        let mut policy = self.policy.lock();
        policy.record(now, cpu_time, is_inline);
        self.is_on.store(now < policy.until, Relaxed);
        result
    }

    /// Runs a client's connection wherever it belongs. It moves when it is next woken.
    pub(crate) fn spawn(self: &Arc<Self>, mut task: BoxFuture<'static, ()>) {
        let (this, is_offloaded) = (self.clone(), self.is_on());
        let _entered = if is_offloaded { self.intake.enter() } else { self.engine.enter() };
        self.tasks.spawn(async move {
            let must_move = poll_fn(|context| match (is_offloaded, this.is_on()) {
                (true, true) => this.measure(|| task.as_mut().poll(context)).map(|()| false),
                (false, false) => this.inline(|| task.as_mut().poll(context)).map(|()| false),
                _ => Poll::Ready(true),
            });
            if must_move.await {
                this.spawn(task);
            }
        });
    }
}

struct Policy {
    /// Work is offloaded before this moment.
    until: Instant,
    window_began: Instant,
    window_work: Duration,
}

impl Policy {
    fn new(now: Instant) -> Self {
        Self { until: now, window_began: now, window_work: Duration::ZERO }
    }

    fn record(&mut self, now: Instant, work: Duration, is_inline: bool) {
        if is_inline && work >= STALL_MIN {
            self.until = self.until.max(now + work * HOLD_PER_STALL);
        }
        self.window_work += work;
        let window = now.saturating_duration_since(self.window_began);
        if window >= WINDOW {
            if self.window_work > window.mul_f32(INLINE_CORES_MAX) {
                self.until = self.until.max(now + BUSY_HOLD);
            }
            (self.window_began, self.window_work) = (now, Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_offloads_at_once_and_work_comes_back_after_a_calm_second() {
        let mut now = Instant::now();
        let mut policy = Policy::new(now);
        let mut is_on_after = |time: Duration, cores: f32| {
            now += time;
            policy.record(now, time.mul_f32(cores), false);
            now < policy.until
        };
        assert!(!is_on_after(WINDOW, 0.5));
        assert!(!is_on_after(WINDOW / 2, 1.0), "half a window is too little to go on");
        assert!(is_on_after(WINDOW / 2, 1.0));
        assert!(is_on_after(BUSY_HOLD / 2, 0.1));
        assert!(!is_on_after(BUSY_HOLD / 2, 0.1));
    }

    #[tokio::test]
    async fn a_task_that_stalls_the_engine_is_moved_off_its_thread() {
        let intake = tokio::runtime::Runtime::new().unwrap();
        let offload = Arc::new(Offload::new(intake.handle().clone(), Tasks::default()));
        // Only the stall may decide, and not the load.
        offload.policy.lock().window_began += Duration::from_secs(3600);
        let (sender, threads) = tokio::sync::oneshot::channel();
        offload.spawn(Box::pin(async move {
            let thread_after = async |work: &(dyn Fn() + Sync)| {
                work();
                tokio::task::yield_now().await;
                std::thread::current().id()
            };
            let spin = || {
                let until = thread_cpu_time() + 30 * STALL_MIN;
                while thread_cpu_time() < until {}
            };
            let after_waiting = thread_after(&|| std::thread::sleep(2 * STALL_MIN)).await;
            sender.send((after_waiting, thread_after(&spin).await)).unwrap();
        }));
        let (after_waiting, after_spinning) = threads.await.unwrap();
        assert_eq!(after_waiting, std::thread::current().id());
        assert_ne!(after_spinning, std::thread::current().id());
        intake.shutdown_background();
    }
}
