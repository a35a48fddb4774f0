//! A log goes on while its process may start no more threads.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::io;

use super::log_faults::scratch;
use super::sabotage::folder_in;
use super::shortages::append;
use crate::shape::Group;

thread_local! {
    static IS_SHORT: Cell<bool> = const { Cell::new(false) };
}

type Pointer = *mut c_void;

/// Takes the place of the C library's, as those in [`super::inject`] do.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    thread: Pointer,
    attributes: Pointer,
    start: Pointer,
    argument: Pointer,
) -> c_int {
    type Real = unsafe extern "C" fn(Pointer, Pointer, Pointer, Pointer) -> c_int;
    if IS_SHORT.get() {
        return libc::EAGAIN;
    }
    // SAFETY: the arguments are those of the real function, which has this signature.
    unsafe {
        let real = libc::dlsym(libc::RTLD_NEXT, c"pthread_create".as_ptr());
        std::mem::transmute::<Pointer, Real>(real)(thread, attributes, start, argument)
    }
}

/// An error would stop the node, which could not start again without threads.
#[test]
fn old_log_files_wait_for_a_thread_to_reclaim_them() -> io::Result<()> {
    let first = scratch()?;
    let disk = folder_in(first.path()).open()?;
    let oldest = first.path().join("data/log/journals/0000000000000001.raftlog");
    let live = || (0..16).try_for_each(|_| append(&disk, Group::Meta, 20).and(disk.reclaim()));
    IS_SHORT.set(true);
    let lived = live();
    IS_SHORT.set(false);
    lived?;
    assert!(oldest.exists());
    live()?;
    assert!(!oldest.exists());
    Ok(())
}
