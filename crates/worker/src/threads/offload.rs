//! Which of a worker's stages share the network's thread, and which have their own.
//!
//! Handing a request between threads costs more than running it: a wake-up each way, and cache
//! misses on all that it touches. So a worker does everything *inline*, on one thread, for as
//! long as one is enough. It *offloads*, for at least a second:
//!
//! - the engine, with the workflows, while its work and the network's would fill most of one thread;
//! - the workflows to the executors, while that thread is as full, and they are much of its work;
//! - light workflows too, once the engine's own thread stays nearly full;
//! - clients' connections too, while they alone would fill half of one;
//! - the engine, and a stage whose user code has stalled its thread, for 200 times the stall.
//!
//! The runtime's CPU limit bounds one stall, far below a lease. So user code can delay a
//! renewal only by that much, and hold the network up for only 1% of the time.
//!
//! Work is the CPU time of the engine, of user code and of clients' connections. The process's
//! would not do: wake-ups and system calls expand to fill whatever threads it is using.
//!
//! Sockets stay registered with the network's runtime either way. Only the tasks move.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::clock::with_cpu_time;
use crate::threads::nap::Nap;
use crate::threads::tasks::Tasks;

/// Short, so that a spike is offloaded before it has built a long queue.
const WINDOW: Duration = Duration::from_millis(20);
/// The network's own work adds about two thirds to this, on the same thread. It is judged over
/// about this time, since single windows vary by half, and a second thread costs a third more CPU.
const INLINE_CORES_MAX: f32 = 0.5;
const INLINE_MEMORY: Duration = Duration::from_millis(400);
const ENGINE_CORES_MAX: f32 = 0.65;
const INTAKE_CORES_MAX: f32 = 0.5;
/// Beside the engine's own work, runs that take this share are worth a thread as soon as it is busy.
const HEAVY_SHARE: f32 = 0.75;
/// From this mean load on the engine's thread, waits grow sharply, and any relief is worth its CPU.
const FULL_CORES: f32 = 0.75;
/// Handing runs over adds about this share to the engine's own work, so lighter ones stay with it.
const HANDOVER_SHARE: f32 = 0.1;
const BUSY_HOLD: Duration = Duration::from_secs(1);
/// Work that can be divided gives the network its thread back after this long.
pub(crate) const TIME_SLICE: Duration = Duration::from_millis(1);
const STALL_MIN: Duration = Duration::from_millis(3);
const HOLD_PER_STALL: u32 = 200;

/// What can leave the network's thread.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    /// The driver.
    Engine,
    /// Clients' connections, with workflows' `keys`.
    Intake,
    /// Workflows' `run`. It has no tasks, and is with the driver unless it is offloaded.
    Runs,
}

#[derive(Clone)]
pub(crate) struct Offload {
    network: Handle,
    engine: Handle,
    /// Tasks are dealt out to these in turn. Each stays with one, and so in one core's cache.
    intake: Arc<[Handle]>,
    dealt: Arc<AtomicUsize>,
    pub(crate) nap: Nap,
    /// What `policy` last said of each stage.
    are_on: Arc<[AtomicBool; 3]>,
    tasks: Tasks,
    policy: Arc<Mutex<Policy>>,
}

impl Offload {
    /// Must be called on the network's runtime.
    pub(crate) fn new(engine: Handle, intake: Arc<[Handle]>, nap: Nap, tasks: Tasks) -> Self {
        let (dealt, are_on) = Default::default();
        let policy = Arc::new(Mutex::new(Policy::new(Instant::now())));
        Self { network: Handle::current(), engine, intake, dealt, nap, are_on, tasks, policy }
    }

    /// The same threads and policy, for tasks that are stopped at another time.
    pub(crate) fn for_tasks(&self, tasks: Tasks) -> Self {
        Self { tasks, ..self.clone() }
    }

    pub(crate) fn is_on(&self, stage: Stage) -> bool {
        self.are_on[stage as usize].load(Relaxed)
    }

    /// Does a stage's `work`, on any thread, and counts it.
    pub(crate) fn measure<T>(&self, stage: Stage, work: impl FnOnce() -> T) -> T {
        self.account(stage, false, work)
    }

    /// The same for workflows on the driver's thread, which they must not stall.
    pub(crate) fn inline<T>(&self, work: impl FnOnce() -> T) -> T {
        self.account(Stage::Runs, true, work)
    }

    fn account<T>(&self, stage: Stage, may_stall: bool, work: impl FnOnce() -> T) -> T {
        // CPU time, since waiting for a core is nothing that more threads would prevent.
        let ((result, cpu_time), now) = (with_cpu_time(work), Instant::now());
        let mut policy = self.policy.lock();
        policy.record(now, stage, cpu_time, may_stall);
        for (is_on, until) in self.are_on.iter().zip(policy.until) {
            // Every thread reads these, so a needless write would cost each a miss.
            if is_on.load(Relaxed) != (now < until) {
                is_on.store(now < until, Relaxed);
            }
        }
        result
    }

    /// Runs a task wherever its stage belongs. It moves when it is next woken.
    pub(crate) fn spawn(self: &Arc<Self>, stage: Stage, mut task: BoxFuture<'static, ()>) {
        let (this, is_offloaded) = (self.clone(), self.is_on(stage));
        let runtime = match stage {
            _ if !is_offloaded => &self.network,
            Stage::Intake => &self.intake[self.dealt.fetch_add(1, Relaxed) % self.intake.len()],
            Stage::Engine | Stage::Runs => &self.engine,
        };
        let _entered = runtime.enter();
        self.tasks.spawn(async move {
            let must_move = poll_fn(|context| {
                let mut poll = || task.as_mut().poll(context).map(|()| false);
                match stage {
                    _ if is_offloaded != this.is_on(stage) => Poll::Ready(true),
                    Stage::Intake => this.account(stage, !is_offloaded, poll),
                    // The driver measures its own turns.
                    Stage::Engine | Stage::Runs => poll(),
                }
            });
            if must_move.await {
                this.spawn(stage, task);
            }
        });
    }
}

struct Policy {
    /// Each stage is offloaded before this moment.
    until: [Instant; 3],
    window_began: Instant,
    window_work: [Duration; 3],
    /// Of all stages, and of the engine with its runs, wherever those are.
    mean_cores: f32,
    mean_engine_cores: f32,
}

impl Policy {
    fn new(now: Instant) -> Self {
        Self {
            until: [now; 3],
            window_began: now,
            window_work: Default::default(),
            mean_cores: 0.0,
            mean_engine_cores: 0.0,
        }
    }

    fn record(&mut self, now: Instant, stage: Stage, work: Duration, may_stall: bool) {
        if may_stall && work >= STALL_MIN {
            for stage in [stage, Stage::Engine] {
                let until = &mut self.until[stage as usize];
                *until = (now + work * HOLD_PER_STALL).max(*until);
            }
        }
        self.window_work[stage as usize] += work;
        let window = now.saturating_duration_since(self.window_began);
        if window >= WINDOW {
            let [engine, intake, runs] = self.window_work.map(|work| work.div_duration_f32(window));
            let cores = engine + intake + runs;
            let weight = window.div_duration_f32(INLINE_MEMORY).min(1.0);
            self.mean_cores += (cores - self.mean_cores) * weight;
            self.mean_engine_cores += (engine + runs - self.mean_engine_cores) * weight;
            let are_busy = [
                cores > ENGINE_CORES_MAX || self.mean_cores > INLINE_CORES_MAX,
                intake > INTAKE_CORES_MAX,
                engine + runs > ENGINE_CORES_MAX && runs > HEAVY_SHARE * engine
                    || self.mean_engine_cores > FULL_CORES && runs > HANDOVER_SHARE * engine,
            ];
            for (until, _) in self.until.iter_mut().zip(are_busy).filter(|(_, is_busy)| *is_busy) {
                *until = (now + BUSY_HOLD).max(*until);
            }
            (self.window_began, self.window_work) = (now, Default::default());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::thread_cpu_time;

    #[test]
    fn load_offloads_at_once_and_work_comes_back_after_a_calm_second() {
        let mut now = Instant::now();
        let mut policy = Policy::new(now);
        let mut is_on_after = |time: Duration, cores: f32| {
            now += time;
            policy.record(now, Stage::Engine, time.mul_f32(cores), false);
            assert!(now >= policy.until[Stage::Intake as usize], "connections had nothing to do");
            now < policy.until[Stage::Engine as usize]
        };
        assert!(!is_on_after(WINDOW, 0.4));
        assert!(!is_on_after(WINDOW / 2, 1.0), "half a window is too little to go on");
        assert!(is_on_after(WINDOW / 2, 1.0));
        assert!(is_on_after(BUSY_HOLD / 2, 0.1));
        assert!(!is_on_after(BUSY_HOLD / 2, 0.1));
        let mut uneven = [0.6, 0.2, 0.2].into_iter().cycle().take(300);
        assert!(!uneven.any(|cores| is_on_after(WINDOW, cores)), "one thread is enough for that");
        assert!(
            (0..25).any(|_| is_on_after(WINDOW, 0.6)),
            "with the network's own work, that is a full thread"
        );
    }

    #[test]
    fn only_heavy_runs_leave_a_busy_engines_thread_at_once() {
        let leave = |engine: f32, runs: f32| {
            let began = Instant::now();
            let (mut policy, now) = (Policy::new(began), began + WINDOW);
            policy.record(began, Stage::Runs, WINDOW.mul_f32(runs), false);
            policy.record(now, Stage::Engine, WINDOW.mul_f32(engine), false);
            now < policy.until[Stage::Runs as usize]
        };
        assert_eq!([leave(0.7, 0.25), leave(0.2, 0.4), leave(0.3, 0.6)], [false, false, true]);
    }

    #[test]
    fn light_runs_leave_only_a_thread_that_stays_nearly_full_and_then_come_back() {
        let mut now = Instant::now();
        let mut policy = Policy::new(now);
        let mut are_away_after = |windows: usize, engine: f32, runs: f32| {
            for _ in 0..windows {
                policy.record(now, Stage::Runs, WINDOW.mul_f32(runs), false);
                now += WINDOW;
                policy.record(now, Stage::Engine, WINDOW.mul_f32(engine), false);
            }
            now < policy.until[Stage::Runs as usize]
        };
        assert!(!are_away_after(100, 0.5, 0.15));
        assert!(!are_away_after(2, 0.75, 0.25), "a short burst is worked off where it is");
        assert!(are_away_after(10, 0.75, 0.25));
        assert!(are_away_after(200, 0.6, 0.25), "the thread has room only since they are away");
        assert!(!are_away_after(100, 0.5, 0.15));
        assert!(!are_away_after(100, 0.95, 0.05), "handing those over would cost more");
    }

    #[tokio::test]
    async fn a_task_that_stalls_the_network_is_moved_off_its_thread() {
        let intake = tokio::runtime::Runtime::new().unwrap();
        let offload = Arc::new(Offload::new(
            Handle::current(),
            [intake.handle().clone()].into(),
            Nap::default(),
            Tasks::default(),
        ));
        // Only the stall may decide, and not the load.
        offload.policy.lock().window_began += Duration::from_secs(3600);
        let (sender, threads) = tokio::sync::oneshot::channel();
        offload.spawn(
            Stage::Intake,
            Box::pin(async move {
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
            }),
        );
        let (after_waiting, after_spinning) = threads.await.unwrap();
        assert_eq!(after_waiting, std::thread::current().id());
        assert_ne!(after_spinning, std::thread::current().id());
        intake.shutdown_background();
    }
}
