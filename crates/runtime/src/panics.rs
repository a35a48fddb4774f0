//! Surviving a library's panic on a user's input.
//!
//! Any other panic is a broken invariant, and stops the process.

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::thread;

thread_local! {
    static IS_CATCHING: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread, now, would become an error. It is for a panic hook.
pub fn handles_panic() -> bool {
    IS_CATCHING.get()
}

/// Runs `work`, which must change nothing that outlasts it. [`handles_panic`] holds meanwhile.
pub fn catching<T>(work: impl FnOnce() -> T) -> thread::Result<T> {
    IS_CATCHING.set(true);
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    IS_CATCHING.set(false);
    result
}
