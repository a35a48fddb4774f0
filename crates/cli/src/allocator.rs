//! The allocator, and a thread that gives its free memory back to the system.
//!
//! Left alone, mimalloc does that on whichever thread next frees a page. After a checkpoint it
//! takes some 20 ms, and the busiest threads, which commits wait for, are the likeliest to be asked.

use std::ffi::{c_int, c_long};
use std::thread;
use std::time::Duration;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Whatever is given back and then wanted again costs a page fault.
const PURGE_INTERVAL: Duration = Duration::from_secs(3);
/// `mi_option_purge_delay`, which the bindings leave out, and its default.
const PURGE_DELAY: c_int = 15;
const USUAL_DELAY_MS: c_long = 1000;
/// Long enough that it never comes. A negative one would also stop this thread's purges.
const ENDLESS_DELAY_MS: c_long = 3_600_000;

// SAFETY: these are as `mimalloc.h` has them, and may be called on any thread at any time.
unsafe extern "C" {
    safe fn mi_option_get(option: c_int) -> c_long;
    safe fn mi_option_set(option: c_int, value: c_long);
    safe fn mi_collect(force: bool);
}

/// Does nothing if `MIMALLOC_PURGE_DELAY` has been set.
pub(crate) fn purge_in_background() {
    let purge = || {
        mi_option_set(PURGE_DELAY, ENDLESS_DELAY_MS);
        loop {
            thread::sleep(PURGE_INTERVAL);
            if leaseflow_net::lab::get(14) == 0 { mi_collect(true); }
        }
    };
    if mi_option_get(PURGE_DELAY) == USUAL_DELAY_MS {
        // With no such thread, mimalloc goes on as usual.
        thread::Builder::new().name("purge".into()).spawn(purge).ok();
    }
}

#[test]
fn the_purge_delay_is_still_that_option() {
    assert_eq!(mi_option_get(PURGE_DELAY), USUAL_DELAY_MS);
}
