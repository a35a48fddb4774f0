//! Getting a core at once for the threads that commits wait for. None of it needs a privilege.
//!
//! Linux often wakes a thread on a core that is busy, and leaves it there until the next tick, which
//! may be 4 ms away. A niceness does not help: it sets shares, not who goes first. So the threads
//! that commits wait for ask for short slices, and long work yields as it goes.

use std::cell::Cell;
use std::thread;
use std::time::{Duration, Instant};

/// The least that Linux allows. A thread with a shorter slice preempts one with a longer.
const PROMPT_SLICE_NS: u64 = 100_000;
const YIELD_INTERVAL: Duration = Duration::from_micros(150);
/// On a full machine each yield gives a whole slice away. So a thread then works for this many times
/// as long as it lost, and keeps most of its share.
const WORK_PER_LOSS: u32 = 4;
const STEPS_PER_LOOK: usize = 128;

thread_local! {
    static NEXT_YIELD: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// For a thread that does little each time that it wakes. Its share stays the same, and so do the
/// policy and the niceness that it was started with. Before Linux 6.12 this does nothing.
pub fn be_prompt() {
    let bytes = size_of::<libc::sched_attr>();
    // SAFETY: the attributes are plain numbers, and each call touches at most `bytes` of them.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, bytes, 0) == 0 {
            attributes.sched_runtime = PROMPT_SLICE_NS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

/// Call it often in long work that no commit waits for, with no lock held.
pub fn give_way() {
    let began = Instant::now();
    if NEXT_YIELD.get().is_none_or(|due| began >= due) {
        thread::yield_now();
        let lost = began.elapsed();
        NEXT_YIELD.set(Some(began + lost + YIELD_INTERVAL.max(lost * WORK_PER_LOSS)));
    }
}

/// For work whose steps take about as long as reading the clock.
#[derive(Default)]
pub struct SmallSteps(usize);

impl SmallSteps {
    #[inline]
    pub fn give_way(&mut self) {
        self.0 += 1;
        if self.0.is_multiple_of(STEPS_PER_LOOK) {
            give_way();
        }
    }
}

/// The same items, each a [small step](SmallSteps).
pub fn giving_way<T>(items: impl IntoIterator<Item = T>) -> impl Iterator<Item = T> {
    let mut steps = SmallSteps::default();
    items.into_iter().inspect(move |_| steps.give_way())
}

#[cfg(test)]
mod tests {
    use rustix::process::nice;

    use super::*;

    #[test]
    fn a_prompt_thread_keeps_its_niceness() {
        let thread = thread::spawn(|| {
            let before = nice(3).unwrap();
            be_prompt();
            assert_eq!(nice(0).unwrap(), before);
        });
        thread.join().unwrap();
    }
}
