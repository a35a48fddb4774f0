//! The clocks that the standard library lacks, or spells at length.

use std::time::Duration;

pub(crate) use leaseflow_net::unix_ms;
use rustix::time::{ClockId, clock_gettime};

/// What this thread has used so far. Reading it takes a system call.
pub(crate) fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is never negative")
}
