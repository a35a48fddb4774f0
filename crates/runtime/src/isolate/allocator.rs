//! `malloc` for the guest.
//!
//! The allocator's own state is the first thing in the heap, so rolling the
//! heap back rolls it back too. That, and never reusing a block of the
//! snapshot, is why no general allocator fits. QuickJS pools small objects
//! itself, so this sees few requests, mostly of 4 KiB.

use std::ptr;

/// Each block is preceded by its capacity.
const HEADER_BYTES: usize = size_of::<usize>();
const CAPACITY_MIN: usize = 64;
/// Capacities come in four steps to each doubling, so at most a fifth is wasted.
const CLASS_COUNT: usize = 4 * usize::BITS as usize;

pub(crate) struct Allocator {
    /// Blocks below this address are part of the snapshot.
    floor: usize,
    /// The first address never handed out.
    pub(super) top: usize,
    end: usize,
    /// How many bytes were last allowed.
    allowed: usize,
    /// Abandons a guest that has run out of memory.
    halt: fn() -> !,
    /// For each class, a list of free blocks linked through their first words.
    free: [*mut u8; CLASS_COUNT],
}

/// The class that holds `bytes`, and its capacity.
fn class_of(bytes: usize) -> (usize, usize) {
    let last_byte = bytes.max(CAPACITY_MIN) - 1;
    let step_bits = last_byte.ilog2() as usize - 2;
    let steps = last_byte >> step_bits;
    (4 * step_bits + steps % 4, (steps + 1) << step_bits)
}

impl Allocator {
    /// Hands out the addresses from `floor` to `end`, which must be writable.
    pub(super) fn new(floor: usize, end: usize, halt: fn() -> !) -> Self {
        Self {
            floor,
            top: floor,
            end,
            allowed: end - floor,
            halt,
            free: [ptr::null_mut(); CLASS_COUNT],
        }
    }

    /// Hands out this many more bytes, which must be writable, whatever was allowed before.
    pub(super) fn allow(&mut self, bytes: usize) {
        (self.end, self.allowed) = (self.top + bytes, bytes);
    }

    /// How much a guest may allocate before it must free its garbage. That is less as room runs
    /// out, but never so little that one which keeps everything does nothing but collect.
    pub(crate) fn garbage_allowed(&self) -> usize {
        ((self.end - self.top) / 2).clamp(self.allowed / 16, self.allowed / 4)
    }

    /// Never fails: with no room left the guest is halted, so it has no error to catch.
    pub(crate) fn allocate(&mut self, bytes: usize) -> *mut u8 {
        if bytes > self.end - self.floor {
            (self.halt)();
        }
        let (class, capacity) = class_of(bytes);
        let reused = self.free[class];
        if !reused.is_null() {
            // SAFETY: `free` put the link there.
            self.free[class] = unsafe { reused.cast::<*mut u8>().read() };
            return reused;
        }
        let block = (self.top + HEADER_BYTES) as *mut u8;
        self.extend(block, capacity);
        block
    }

    /// Makes `block` the last one, with this capacity.
    fn extend(&mut self, block: *mut u8, capacity: usize) {
        if block as usize + capacity > self.end {
            (self.halt)();
        }
        self.top = block as usize + capacity;
        // SAFETY: the header is aligned, and lies between `floor` and `end`.
        unsafe { block.cast::<usize>().sub(1).write(capacity) };
    }

    /// # Safety
    /// `block` is null or live, as for C's `malloc_usable_size`.
    pub(crate) unsafe fn capacity(block: *const u8) -> usize {
        // SAFETY: a live block has a header.
        if block.is_null() { 0 } else { unsafe { block.cast::<usize>().sub(1).read() } }
    }

    /// # Safety
    /// `block` is null or live, as for C's `free`.
    pub(crate) unsafe fn free(&mut self, block: *mut u8) {
        // Reusing part of the snapshot would only make more of it to restore.
        if block as usize >= self.floor {
            // SAFETY: the block is live, and has room for a link.
            unsafe {
                let (class, _) = class_of(Self::capacity(block));
                block.cast::<*mut u8>().write(self.free[class]);
                self.free[class] = block;
            }
        }
    }

    /// # Safety
    /// `block` is null or live, as for C's `realloc`.
    pub(crate) unsafe fn reallocate(&mut self, block: *mut u8, bytes: usize) -> *mut u8 {
        // SAFETY: the caller's promise.
        let capacity = unsafe { Self::capacity(block) };
        if block.is_null() {
            return self.allocate(bytes);
        }
        if bytes <= capacity {
            return block;
        }
        let is_last = block as usize >= self.floor && block as usize + capacity == self.top;
        if is_last && bytes <= self.end - self.floor {
            let (class, capacity) = class_of(bytes);
            // Otherwise a loop that grows an array would never reuse the one before.
            if self.free[class].is_null() {
                self.extend(block, capacity);
                return block;
            }
        }
        let larger = self.allocate(bytes);
        // SAFETY: two live blocks never overlap, and the new one is the larger.
        unsafe {
            larger.copy_from_nonoverlapping(block, capacity);
            self.free(block);
        }
        larger
    }
}
