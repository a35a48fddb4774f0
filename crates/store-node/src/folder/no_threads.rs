//! For tests: no thread can be started while the parent module's `is_short` says so.

use std::ffi::{c_int, c_void};

type Pointer = *mut c_void;

/// Takes the place of the C library's, as those in `inject` do.
#[unsafe(no_mangle)]
unsafe extern "C" fn pthread_create(
    thread: Pointer,
    attributes: Pointer,
    start: Pointer,
    argument: Pointer,
) -> c_int {
    type Real = unsafe extern "C" fn(Pointer, Pointer, Pointer, Pointer) -> c_int;
    if super::is_short() {
        return libc::EAGAIN;
    }
    // SAFETY: the arguments are those of the real function, which has this signature.
    unsafe {
        let real = libc::dlsym(libc::RTLD_NEXT, c"pthread_create".as_ptr());
        std::mem::transmute::<Pointer, Real>(real)(thread, attributes, start, argument)
    }
}
