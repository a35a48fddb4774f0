//! The isolate's allocator, in the shape that QuickJS asks for.

use std::ffi::c_void;

use rquickjs_sys::{JSMallocFunctions, size_t};

use crate::isolate::Allocator;

/// QuickJS must be given a pointer to the [`Allocator`] along with these.
pub(super) static FUNCTIONS: JSMallocFunctions = JSMallocFunctions {
    js_calloc: Some(calloc),
    js_malloc: Some(malloc),
    js_free: Some(free),
    js_realloc: Some(realloc),
    js_malloc_usable_size: Some(usable_size),
};

unsafe extern "C" fn malloc(allocator: *mut c_void, bytes: size_t) -> *mut c_void {
    // SAFETY: QuickJS passes back the allocator that it was given.
    unsafe { (*allocator.cast::<Allocator>()).allocate(bytes as usize).cast() }
}

unsafe extern "C" fn calloc(allocator: *mut c_void, count: size_t, each: size_t) -> *mut c_void {
    let bytes = count.saturating_mul(each);
    // SAFETY: as in `malloc`, which returns only with a block of this size.
    unsafe {
        let block = malloc(allocator, bytes);
        block.write_bytes(0, bytes as usize);
        block
    }
}

unsafe extern "C" fn free(allocator: *mut c_void, block: *mut c_void) {
    // SAFETY: as in `malloc`, and QuickJS keeps C's rules for blocks.
    unsafe { (*allocator.cast::<Allocator>()).free(block.cast()) }
}

unsafe extern "C" fn realloc(
    allocator: *mut c_void,
    block: *mut c_void,
    bytes: size_t,
) -> *mut c_void {
    // SAFETY: as in `free`.
    unsafe { (*allocator.cast::<Allocator>()).reallocate(block.cast(), bytes as usize).cast() }
}

unsafe extern "C" fn usable_size(block: *const c_void) -> size_t {
    // SAFETY: as in `free`.
    unsafe { Allocator::capacity(block.cast()) as size_t }
}

pub(super) unsafe extern "C" fn garbage_allowed(allocator: *mut c_void) -> size_t {
    // SAFETY: as in `malloc`.
    unsafe { (*allocator.cast::<Allocator>()).garbage_allowed() as size_t }
}
