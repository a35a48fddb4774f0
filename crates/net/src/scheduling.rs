//! Telling Linux which threads a commit waits for, and which it never should. None of it needs a
//! privilege, and a thread that is refused goes on as it was.
//!
//! Linux often wakes a thread on a core that is busy, and leaves it there until the next tick, which
//! may be 4 ms away. A niceness does not help: it sets shares, not who goes first.

/// The least that Linux allows. A thread with a shorter slice preempts one with a longer.
const PROMPT_SLICE_NS: u64 = 100_000;

/// For a thread that does little each time that it wakes. Its share stays the same, and so do the
/// policy and the niceness that it was started with. Before Linux 6.12 this does nothing.
///
/// The threads that it starts are prompt too.
pub fn be_prompt() {
    change_own(|it| it.sched_runtime = PROMPT_SLICE_NS);
}

/// The same, for a thread that also starts threads for long work. They get the usual slices.
pub fn be_prompt_alone() {
    change_own(|it| {
        it.sched_runtime = PROMPT_SLICE_NS;
        // The flag would also take from them any priority that an operator gave the process.
        if it.sched_nice >= 0 && it.sched_priority == 0 {
            it.sched_flags |= libc::SCHED_FLAG_RESET_ON_FORK as u64;
        }
    });
}

/// Has this thread run only on a core that no other wants. There is no way back, and on a full
/// machine it hardly runs at all, so it must take no lock that another thread needs.
pub fn be_idle() {
    change_own(|it| (it.sched_policy, it.sched_priority) = (libc::SCHED_IDLE as u32, 0));
}

const ATTRIBUTES_BYTES: usize = size_of::<libc::sched_attr>();

fn own() -> Option<libc::sched_attr> {
    // SAFETY: the attributes are plain numbers, and the call writes at most their size.
    unsafe {
        let mut own: libc::sched_attr = std::mem::zeroed();
        let failed = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut own, ATTRIBUTES_BYTES, 0);
        (failed == 0).then_some(own)
    }
}

fn change_own(change: impl FnOnce(&mut libc::sched_attr)) {
    if let Some(mut attributes) = own() {
        change(&mut attributes);
        // SAFETY: the call only reads the attributes, which hold their own size.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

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

    #[test]
    fn a_thread_that_is_prompt_alone_passes_on_its_niceness_but_not_its_slice() {
        let seen = || own().map(|it| (it.sched_nice, it.sched_runtime));
        let thread = thread::spawn(move || {
            nice(20).unwrap();
            let before = seen();
            be_prompt_alone();
            assert_eq!(thread::spawn(seen).join().unwrap(), before);
        });
        thread.join().unwrap();
    }
}
