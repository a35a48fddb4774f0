//! The clocks that the standard library lacks, or spells at length.

use std::cell::Cell;
use std::time::{Duration, Instant};

pub(crate) use leaseflow_net::unix_ms;
use rustix::time::{ClockId, clock_gettime};

const CPU_TIME_PRECISION: Duration = Duration::from_micros(500);

/// The monotonic clock that runs on while the machine sleeps, as a number.
pub(crate) fn steady_ms() -> u64 {
    let time: Duration = clock_gettime(ClockId::Boottime).try_into().expect("it is never negative");
    time.as_millis() as u64
}

/// What this thread has used so far. Reading it takes a system call.
pub(crate) fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is never negative")
}

/// Does `work`, and gives its CPU time, or up to [`CPU_TIME_PRECISION`] more.
///
/// Two system calls would cost an HTTP request an eighth of its time. So short work is taken to
/// have had its core throughout, and long work is measured from a reading made just before it.
pub(crate) fn with_cpu_time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    thread_local! {
        static READING: Cell<(Instant, Duration)> = Cell::new((Instant::now(), thread_cpu_time()));
    }
    let began = Instant::now();
    if began.saturating_duration_since(READING.get().0) >= CPU_TIME_PRECISION {
        READING.set((began, thread_cpu_time()));
    }
    let (used_before, result) = (READING.get().1, work());
    match began.elapsed() {
        short if short < CPU_TIME_PRECISION => (result, short),
        long => (result, long.min(thread_cpu_time() - used_before)),
    }
}
